# A row that can only leave keeps no draft

A row in a window kept a copy of its outputs, so that it could be placed again when its time came. Most such rows can only be removed, for which their
record is enough. They now have a mark with the time of their end, and nothing else. So a write stores one key less, and an edge reads one less.

A row keeps its drafts if it is joined, is yet to enter, changes with the time, or has rivals. One that an earlier build stored with drafts loses them when it is
next placed. If its query has lapsed, it stays as it was until its end, and then still leaves.

`cargo bench -p bucketsync --bench scale -- midnight ROWS CORES` deletes rows in a window, and then lets as many leave at one edge.

A wrong first version of that benchmark deployed the window over a plain config. The plain definition stayed on standby, so the `DELETE` removed each row twice, and
the edge once. It made the edge look cheaper than the `DELETE` in both builds.
