# One disk trait, and what torn writes found

## The problem

Only the log ran on the simulated disk. The store and the row index called `std::fs`, so no test had ever lost or torn one
of their unsynced writes: killing a process keeps the page cache. Durable file replacement was written four times (the log's
manifest, the store's root, the index's manifest and the data directory's notes), and two of the four did not sync the
directory before the rename.

## The design

The log's trait was one flat directory. The store needs folders, because an import fills one and renames it. There were two
ways to add them.

- A trait for a directory, with a method that returns a subdirectory. Each implementation then repeats the path handling, and
  errors do not know their file.
- A trait for a file system, by paths, under two concrete types, `Dir` and `File`. The trait stays at system calls, and all
  logic (replacement, parallel syncs, naming the file in an error) is written once, above it.

We took the second. The real disk pays one indirect call for each system call. `read_at` returns a new `Vec` and does not fill
a slice, so the store keeps its read into spare capacity, and the log and the index stop zeroing their buffers too.

An error says whether it came from a sync. After a failed sync the kernel may have dropped the writes, so the store stops.
After any other error it retries. `Dir::replace` therefore opens the directory before the rename: a process at its limit of open
files must not get a retryable error for a replacement that has already happened.

A simulation must repeat from its seed, which threads prevent. So a disk says how many syncs to issue at once (32, or 1 when
simulated), and the index has an option to spill and merge on the caller's thread.

## What torn writes found

`testing/drill/tests/torn_writes.rs` fails the disk at a random step, and then either cuts the power or only kills the process.
Both faults that it found need the second and then the first: a kill between a rename and its sync, a restart, and a power cut.

| Seed | Fault | Result |
| --- | --- | --- |
| 122 | Opening trusted a root whose rename was not durable, and deleted the segments that only the old root listed. | The old root came back: "segment-4: it is missing". |
| 1175 | Opening saw an import's `ready` folder, whose name was not durable, and began to delete `current`. | "current has lost its root file". |

Each fix is one sync of a directory when the store opens. Neither fault served a wrong row, but a single node would have lost
its store. The row index already synced its directory on opening, and its test of the same kind found nothing.
