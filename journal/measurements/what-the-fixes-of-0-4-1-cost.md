# What the fixes of 0.4.1 cost

c89234af and dd1808f2 took turns, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else. No run had a refusal or a wrong row. The fixes were timed together, so no cost below is pinned on one of them.

## The main job

The newer build's simulator drove both, with `bucketsync-fleet share --only wave,herd --seconds 6 --seed 417`.

| | c89234af | dd1808f2 |
| --- | --- | --- |
| Wave p50, ms | 37; 36; 35 | 36; 35; 37 |
| Wave p99, ms | 71; 63; 63 | 57; 55; 63 |
| Commit to tablet p99 in it, ms | 112; 112; 115 | 117; 115; 113 |
| With all connected | 106; 100; 104 | 101; 99; 109 |
| Millicores at the wave's end | 855; 813; 792 | 853; 755; 833 |
| Memory in the wave, MB | 495; 481; 488 | 482; 465; 487 |
| Cold tablets a second | 1,199; 1,365; 1,186 | 1,390; 1,295; 1,295 |
| A live update, µs | 35.7; 40.0; 39.9 | 37.4; 39.2; 39.9 |
| A change on a replica, µs | 5.1; 4.9; 4.2 | 4.7; 4.2; 4.7 |
| On the leader | 14.1; 16.9; 17.2 | 15.5; 13.8; 18.2 |
| First copy, thousand rows/s | 620; 685; 661 | 647; 654; 648 |

Every pair of ranges overlaps. This load has no sealed name, collation, standby or archive, so it says nothing of the fixes for those.

## MySQL and MongoDB

The method is [the manual's](figures-of-0-4-0.md#mysql-and-mongodb). Figures are in thousands.

| | c89234af | dd1808f2 |
| --- | --- | --- |
| MySQL's first copy, rows/s | 324; 275; 277 | 243; 177; 140 |
| For each CPU second | 105; 99; 97 | 99; 91; 105 |
| Its backlog, changes/s | 330; 330; 306 | 242; 228; 224 |
| For each CPU second | 75; 89; 73 | 71; 93; 66 |
| MongoDB's first copy, rows/s | 242; 243; 243 | 217; 243; 194 |
| For each CPU second | 81; 91; 87 | 87; 84; 86 |
| Its backlog, changes/s | 35; 33; 32 | 34; 28; 24 |
| For each CPU second | 66; 68; 69 | 72; 61; 58 |

**MySQL is slower.** By the medians, its copy takes 1.13 s where it took 0.72, and its backlog 0.44 s where it took 0.30. The CPU is the same, so these are probably added waits, and not work for each row.
MongoDB's ranges overlap, though its medians are 11% and 17% lower.

### The waits

We later read the code, and ran the same load with MySQL's totals for each statement. That machine was busy, so only the counts are exact.

| Run | Wait | Why it stays |
| --- | --- | --- |
| The copy | A stream that starts afresh sleeps until the server's next whole second: 0.5 s on average, once. The three runs above were 0.1, 0.4 and 0.7 s over the earlier median. | The catalog's times are whole seconds. Without it, a table that was loaded in that second would be missed, or copied twice. |
| The backlog | Before each batch of up to 1 MB, the stream asks the catalog for the tables' columns. Two runs had 51 such queries in 65 ms, and 44 in 210 ms. | It keeps unlogged DDL from sending one column's values under another's name. |

Both sources also seek their last change twice in a connect, MySQL only after it has restarted. We left that. The first answer is needed before the record is taken up, and the second reader only after
that, with the wanted tables.

## Two stalls

These are a bystander's longest waits, in seconds. Each build took turns with c89234af on such a machine.

| Case | Limit | c89234af | b281efb5 | c89234af again | d71c2a3e |
| --- | --- | --- | --- | --- | --- |
| [load/many-tables](../bugs/ingest/bug-a-migration-of-many-tables-stalled-longer.md) | 1 | 0.54; 0.76; 0.76 | 1.25; 1.11; 1.83 | 0.82; 0.58; 0.84 | 0.44; 0.45; 0.50 |
| [scale/copy-beside-many-writes:verify](../bugs/ingest/bug-the-records-write-queued-behind-a-copy.md) | 3 | 1.2; 1.2; 1.3 | 2.5; over 3; 2.5 | 1.3; 1.3; 1.4 | 1.1; 1.3; 1.3 |
