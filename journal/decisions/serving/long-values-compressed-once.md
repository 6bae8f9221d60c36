# Long values, compressed once

## The problem

[Every load](../../measurements/every-load-against-0-3.md) showed one plain loss against fd7b372: ingesting `big-rows` took about a third more CPU. The profile had zstd on the leader's packing and again on each thread of the flush.

A leader packs a row only if the dictionary has nothing to learn from it. It finds that out by packing the row, and throws the result away. A flush's helper does the same. A table of large rows takes very long to gather the 16 kB of
short text that symbols are trained on, so every row was such a row. Each megabyte was compressed four times: by the leader, with its entry, by a helper, and by the flush. fd7b372 had three of those.

`encrypted-vault` showed another waste, which fd7b372 has too. Making zstd's contexts, one for each value, took 12% of the whole node. Each asks for the processor's features, and we take that instruction's trap to the host to be the cost.

## The options

| Option | Outcome |
| --- | --- |
| Pack short values first, and give up before the long ones | Not built. The row would still travel plain, and be compressed with its entry and by each node. |
| Learn nothing from any row with a long value | Not built. A table with 3 kB of text beside 30 short columns would never get symbols. |
| **A leader or helper learns nothing from a row whose short values are under a 32nd of it** | Chosen. Symbols could save at most 3% of such a row's plain size. |
| **A context of each kind for each thread** | Chosen, as the log has. The frames are the same. |

## What they gained

The three builds ran at the same time on the same two cores, at a load average of about 90, with `scripts/every-load` on seeds 831 to 833. `big-rows` was at half its size, and the scenarios at twice theirs.

| CPU | fd7b372 | Before | After |
| --- | --- | --- | --- |
| `big-rows`: ingest, s | 1.72; 1.49; 2.17 | 2.43; 2.12; 2.24 | 1.42; 1.65; 1.77 |
| Its cold wave, s | 1.80; 1.83; 1.80 | 1.95; 1.86; 1.66 | 1.86; 1.55; 1.43 |
| `encrypted-vault`: a first sync, ms | 0.47; 1.49; 1.24 | 1.01; 1.19; 1.26 | 0.60; 0.98; 0.98 |
| Its warm return, ms | 0.32; 0.18; 0.17 | 0.25; 0.24; 0.28 | 0.19; 0.22; 0.19 |
| `shared-documents`: a commit, ms | 1.81; 2.55; 2.55 | 1.76; 2.74; 2.97 | 1.59; 2.41; 2.61 |

The two changes were timed in one build. By the profiles, the gain of `big-rows` is the first's, as a context is nothing beside a megabyte, and that of `encrypted-vault` the second's.
