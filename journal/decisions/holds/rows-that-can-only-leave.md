# A row that can only leave keeps no draft

A row in a window kept a copy of its outputs, so that it could be placed again when its time came. Most such rows can only be removed, for which their
record is enough. They now have a mark with the time of their end, and nothing else. So a write stores one key less, and an edge reads one less.

A row keeps its drafts if it is joined, is yet to enter, changes with the time, or has rivals. One that an earlier build stored with drafts loses them when it is
next placed. If its query has lapsed, it stays as it was until its end, and then still leaves.

`cargo bench -p bucketsync --bench scale -- midnight ROWS CORES` deletes rows in a window, and then lets as many leave at one edge.

A wrong first version of that benchmark deployed the window over a plain config. The plain definition stayed on standby, so the `DELETE` removed each row twice, and
the edge once. It made the edge look cheaper than the `DELETE` in both builds.

These are release builds, with 300,000 rows. Three runs of each went on at once, at a load average of about 85. Other changes to ingest lie between the two builds.

| | Before | After |
| --- | --- | --- |
| The insert, CPU s | 5.1, 5.3, 4.4 | 3.6, 3.7, 3.8 |
| The `DELETE`, CPU s | 3.0, 3.2, 3.4 | 3.0, 2.7, 2.9 |
| The edge, CPU s | 3.0, 2.6, 2.4 | 2.4, 2.7, 2.5 |
| Others' wait for the `DELETE`, s | 2.9, 3.5, 4.5 | 5.5, 4.9, 5.1 |
| Their wait at the edge, s | 1.8, 1.4, 3.0 | 2.1, 2.9, 2.8 |

The gain is in writing such rows. The edge itself gained nothing that these runs can show, and was no slower than the `DELETE` in either build. The waits are mostly the machine's.
