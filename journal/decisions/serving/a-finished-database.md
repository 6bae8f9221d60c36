# A finished database

## The problem

[Long lines](lines-for-the-device.md) leave the device with three index inserts for each row, and a copy into the app's
table. In a browser's IndexedDB, 200,000 rows still take over a minute. A server can do that work in bulk, in sorted order.

## Decisions

| Question | Chosen | Otherwise |
| --- | --- | --- |
| Which version of the SDKs' storage? | Version 9, which each SDK migrates forward by its own code. None of those migrations reads the rows. | The newest would need down-migrations for older SDKs, and a release of ours for each of theirs. |
| Who writes the pages? | SQLite, with no journal, and with the indexes made last | A writer of our own could stream pages while it sorts, for less CPU. It would be a second implementation of the file format. Not built. |
| Cache files between devices? | No. Each has its own client id, and the newest checkpoint. | A shared file needs its id patched, and hardly any two users have the same buckets. |
| Where do rows go without a schema? | In `ps_untyped`, and marked to be applied again | In tables named after ours, an app whose table differs only in case could not open the file. Unmarked, a raw table would stay empty under a valid checksum. |
| How does a client know that it has all of it? | From the page count in SQLite's own header | Through nginx's default HTTP/1.0, a cut reply ends like a whole one. |
| What does a busy node do? | It refuses, and the app syncs as usual | |

Three things would have gone wrong without a sign, and were found by reading the SDKs and SQLite:

- The JavaScript SDKs rewrite every key in the op log when they first connect, unless a flag says that this is done.
- A `-wal` file that outlived its database would be applied to a snapshot that takes the name. The package then does nothing.
- The default web storage is not a file, but a record for each page. The package writes the file's own record last, so a closed
  tab leaves no database. It gives its pages version 0, because that storage takes a pending version of 0 for none, and
  starting at 1 would have disabled the rollback of the first transaction.

## Where the time went

200,000 rows make a file of 190 MB, or 42 MB with gzip. CPU seconds, on a machine with a load average near 150:

| | First version | Now | Change |
| --- | --- | --- | --- |
| Server, to build and compress | 2.9 | 2.1 | Rows go in as sorted runs of 12 MiB, which makes the sorts cheaper and the copy into the app's table nearly sequential. |
| Device, to receive and save | 2.3 | 1.0 | Node's `fetch` inflates in pieces of 16 kB, and inflating was only 6% of its profile. The package uses `node:http`, with pieces of 1 MB. |

Mapping the file into memory, or sorting the rows again in place of reading them through the index, saved a tenth or less
of the build. The first version was only 4.2 times as fast as a sync from PowerSync Service in Node, against an aim of five.

The server now writes the pages itself, and keeps them: see [Snapshots in parts, and packed](snapshots-in-parts.md).
