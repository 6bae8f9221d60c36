# A copy's notes on disk

## The problem

A copy leaves alone the rows that the stream has written since its snapshot, so it has to remember their keys. It kept them in a hash
set of at most 70 MiB, which is 3.5 million keys, and then stopped the stream until the table was done. At 40 million rows and 25,000
changes a second, a deploy stopped every tablet for 110 s, and `verify` for 24 s.

## Options

| Option | Outcome |
| --- | --- |
| Copy in key ranges, each under its own snapshot | Our keys are hashes, and Postgres reads cheaply only by pages, between which an update moves a row. `verify` needs one snapshot for its totals, and so does a table with no key. Not built. |
| A mark in the row's record | Every voter would store it and the log would carry it, also for deletes and for updates that change nothing. A new leader starts the copy again, so nobody else needs it. Not built. |
| Take a record whose op is newer than the snapshot for touched | It needs no memory, but a delete leaves no record, and a row that follows its parent gets ops without being written. Not built. |
| A Bloom filter | A false match would leave a wrong row. Not built. |
| **Let the set overflow into a small row index of its own** | Chosen. The buffers, merges, filters and batched lookups were all there. |

`ScratchMap` holds 1 MB in memory, and makes files only past that. There is one for a whole reconciliation, so a copy of 2,000 tables
takes no more. A copied chunk's keys are looked up together. A write that fails is remembered and fails every later read, so the copy
starts again and never takes a lost note for none.

Three more sets grew with the table and had no limit at all: the new keys of a table whose key is presumed, and a verification's rows
of tables with no key and its earlier records of joined rows. They are scratch maps too.

The files name deleted rows, and for a table with no key hold them whole. So while there are any, ingest reports leftovers and `erase`
waits. The simulation and the tests against Postgres shrink the memory to a few rows, so that their copies use the files.

## Measured

A proxy slowed the copy of 4.2 million rows while every one of them was updated, on four cores of a busy machine, once. An unrelated tablet
waited at most 0.9 s during a deploy and 0.6 s during `verify`. With as many writes to a million rows it waited 0.6 s.

On a quiet machine, with 5 million rows and 25,000 changes a second, the wait was 0.06 to 0.11 s both before and after, in three alternating
runs. Those copies are too short to reach the old limit, so they show only that the files cost nothing noticeable.

## What is left

Filters and fences of the scratch index take 2 to 4 bytes of memory for each noted key, against 20 before.
