# One node's share, beside 0.5.0

The bug fixes since 0.5.0 could have slowed the wave unseen. `share --only wave,herd,reconnect --seconds 6` took turns on a quiet 32-core AMD EPYC, between 2c2c0f79 and d4c25c7b.
The latter also has [the wave's own changes](../decisions/load/who-goes-first-on-a-full-node.md). Each run compared 768,000 rows with Postgres, and none differed.

| | 0.5.0 | d4c25c7b | Floor |
| --- | --- | --- | --- |
| Cold tablets finished a second | 1,574; 1,563; 1,531 | 1,691; 1,481; 1,666 | |
| The herd's p99, s | 4.6; 4.7; 4.8 | 3.9; 5.1; 4.0 | |
| The wave's p99, ms | 46; 49; 44 | 47; 49; 46 | |
| Commit to tablet p99 in the wave, ms | 42; 42; 46 | 42; 52; 42 | |
| The same in the herd | 240; 239; 237 | 249; 295; 237 | |
| A cold tablet, µs | 1,223; 1,243; 1,266 | 1,176; 1,317; 1,180 | 460 |
| A reconnect, µs | 566; 571; 575 | 594; 602; 524 | 230 |
| A live update, µs | 31; 33; 29 | 32; 35; 24 | 8 |
| A change on a replica, µs | 4.1; 5.4; 4.4 | 4.4; 4.3; 2.9 | 1 |
| A change on the leader, µs | 18.1; 16.8; 17.4 | 17.7; 17.5; 20.4 | |
| First copy, s | 13.0; 11.4; 10.9 | 12.1; 11.0; 11.7 | |
| Memory in the wave, MB | 477; 457; 487 | 483; 489; 491 | |

**Nothing differs by more than the runs' spread.** The median of cold tablets is 7% higher, but one run is below all of 0.5.0's, so we claim no gain. An earlier series, of 42577572 with the fixes alone, showed no loss either.
So no fix was timed by itself. The load is one Postgres with no tenants, so it does not price the fixes for MySQL, MongoDB or several sources.
