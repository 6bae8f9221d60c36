# Every load against release 0.3

No load may be worse than with fd7b372. `scripts/every-load` plays them all.

## On a busy machine

We first ran the builds in turn, at a load average of over 100. CPU time then differed by up to 40% between neighbouring runs, in both directions. Running both at once, with the nodes on the same two cores, was steadier. That and the profiles found
[long values](../decisions/serving/long-values-compressed-once.md), [laps on an idle node](../decisions/load/laps-only-when-busy.md) and [crowds with their own subsets](../decisions/load/crowds-with-their-own-subsets.md). `global` had looked 60% worse, and side by side it was level.

A profile of `share` found nothing new. Beside deflate, cryptography and the kernel, no module took over 50 µs of a cold tablet, so [its costs and floors](../decisions/load/laps-and-thread-switches.md#the-floors) stand.
More arenas for the allocator could not be judged there, since eight cores finished no more tablets than two.

## On a quiet machine

fd7b372 and 54e9aeb1 took turns, on seeds 871 to 873, on a 32-core AMD EPYC virtual machine that ran nothing else. Eight loads ran at once, each with its node, Postgres and tablets on four cores. Shapes have TLS. The seven encodings are
Fieldline's, and every other load has half of its tablets on WebSocket. Scenarios have no seed, and ran at their own size only. No run found a wrong answer.

**The host held back the cores in fd7b372's first run,** which flatters the new build. So the geometric means are given both of the medians, and of the other two pairs. Most p99s differ twofold between runs.

| Loads | Figure | Over fd7b372 | Without the first pair | Worse in every run |
| --- | --- | --- | --- | --- |
| 17 shapes | Ingest, CPU s | 0.91 | 0.99 | None |
| 17 shapes | Cold wave, CPU s | 0.98 | 1.01 | None |
| 17 shapes | Steady writes, CPU s | 0.90 | 0.95 | None |
| 17 shapes | Wave p99, ms | 0.95 | 1.15 | None |
| 17 shapes | Its commits' p99, ms | 1.05 | 1.15 | `queue` (30 against 24) |
| 22 scenarios | First sync, CPU ms | 0.72 | 0.75 | None |
| 22 scenarios | Commit, CPU ms | 0.76 | 0.80 | None |
| 22 scenarios | Warm return, CPU ms | 0.66 | 0.68 | None |
| 22 scenarios | Cold return, CPU ms | 0.66 | 0.68 | `encrypted-vault` (0.57 against 0.49) |
| 22 scenarios | First sync p99, ms | 0.63 | 0.75 | None |
| 22 scenarios | Cold p99, ms | 0.60 | 0.56 | None |
| 22 scenarios | Until all had the last commit, ms | 0.80 | 0.83 | `reorganisation` (66 against 62) |
| 22 scenarios | Unrelated tablet's worst wait, ms | 0.74 | 0.90 | None |

**So the aim is narrowly missed.** Three figures of 261 are worse in every run, which chance alone could give. A cold return to `encrypted-vault` may have a cause: its long values are now compressed in the memtable too.
The shapes' CPU is level, and their waits were 15% longer in the two undisturbed pairs. Serving threads [no longer preempt](../decisions/load/laps-and-thread-switches.md) others, and here they share their cores with the tablets. We have not tested that as the cause.

### Crowds on two cores

The node had two cores to itself, and these ran beside each other and the sweep. With ten commits a second, each of 150 also moved the fence.

| Load | Figure | fd7b372 | 54e9aeb1 |
| --- | --- | --- | --- |
| `assortments`, 4,000 tablets, ten commits a second | Longest wait for any commit, s | 10.5; 9.8; 12.1 | 2.0; 2.3; 1.9 |
| | Unrelated tablet's worst wait, ms | 222; 189; 202 | 142; 132; 133 |
| | Peak MB | 550; 533; 537 | 627; 659; 642 |
| The same, all over HTTP | Longest wait for any commit, s | 9.7; 13.1; 11.9 | 2.2; 2.2; 2.3 |
| `assortments`, 3,000 tablets, a commit a second | CPU ms a commit | 2,008; 2,043; 2,074 | 1,475; 1,570; 1,559 |
| `price-lists`, the same | CPU ms a commit | 2,301; 2,395; 2,330 | 135; 140; 144 |
| | Until all had the last, ms | 2,517; 2,676; 2,442 | 177; 165; 154 |

So the 15 s that [the busy machine](../decisions/load/crowds-with-their-own-subsets.md) showed for WebSocket's tablets was probably in large part the simulator's own.

### The sweep past capacity

`bench --launch 1 --only overload --tablets 4000 --night 2000 --away-nights 1 --wire bson-gzip,websocket`, with the node on two cores. Each build's rates are multiples of its own measured capacity: 1,660, 1,567 and 1,539 a second for fd7b372,
and **1,363, 1,500 and 1,452** now. That is the rate for 64 tablets at a time, which also depends on each one's wait. It is 7% lower, and we have not found out why. Neither build collapses.

| Times capacity | Finished a second | Wave p99, ms | Commit p99, ms |
| --- | --- | --- | --- |
| 0.5 | 811; 778; 762 → 682; 747; 729 | 67; 48; 49 → 43; 40; 46 | 137; 119; 115 → 121; 123; 111 |
| 1 | 1,660; 1,567; 1,539 → 1,363; 1,500; 1,452 | 109; 71; 84 → 43; 48; 44 | 131; 139; 133 → 121; 123; 119 |
| 2 | 2,457; 2,225; 2,533 → 2,166; 2,316; 2,228 | 750; 672; 582 → 754; 659; 709 | 305; 195; 261 → 281; 203; 330 |
| 5 | 2,555; 2,325; 2,356 → 2,103; 2,374; 2,405 | 1,556; 1,614; 1,638 → 1,704; 1,434; 1,401 | 167; 831; 631 → 211; 733; 434 |
| 10 | 2,696; 2,405; 2,631 → 2,313; 2,795; 2,764 | 1,630; 1,769; 1,802 → 1,835; 1,589; 1,622 | 250; 631; 256 → 243; 500; 259 |

### Every run

fd7b372's three, and then those of 54e9aeb1.

| Load | Ingest, CPU s | Cold wave, CPU s | Steady writes, CPU s | Wave p99, ms | Its commits' p99, ms |
| --- | --- | --- | --- | --- | --- |
| `big-rows` | 2.66; 2.7; 2.11 → 1.7; 1.75; 1.67 | 2.47; 2.13; 2.14 → 1.96; 2.41; 2.31 | 0.43; 0.25; 0.21 → 0.34; 0.28; 0.26 | 181; 106; 109 → 144; 126; 164 | 326; 377; 223 → 261; 307; 237 |
| `bson` | 2.32; 2.03; 2.24 → 1.99; 1.98; 2.19 | 3.74; 3.36; 3.42 → 3.29; 3.32; 3.42 | 0.34; 0.35; 0.29 → 0.33; 0.3; 0.3 | 37; 17; 27 → 17; 19; 30 | 21; 11; 27 → 18; 13; 35 |
| `bson-gzip` | 2.43; 1.92; 2.24 → 1.97; 2.05; 2.29 | 4.26; 3.65; 3.78 → 3.67; 3.74; 3.81 | 0.36; 0.31; 0.28 → 0.29; 0.27; 0.28 | 49; 17; 29 → 25; 33; 51 | 28; 13; 17 → 18; 15; 24 |
| `bson-zstd` | 2.44; 2.14; 1.97 → 1.93; 2.04; 2.29 | 4.37; 3.85; 4.02 → 3.69; 3.93; 4.21 | 0.38; 0.32; 0.25 → 0.26; 0.3; 0.26 | 24; 22; 33 → 20; 31; 30 | 23; 12; 17 → 21; 16; 22 |
| `claims` | 2.51; 2.06; 2.05 → 2.35; 2.57; 2.06 | 4.54; 3.93; 4.19 → 4.01; 4.18; 4.24 | 0.35; 0.36; 0.3 → 0.33; 0.35; 0.29 | 39; 23; 45 → 36; 41; 46 | 22; 15; 16 → 22; 24; 17 |
| `global` | 3.3; 2.79; 2.78 → 2.35; 2.62; 2.21 | 1.8; 1.61; 1.61 → 1.47; 1.53; 1.51 | 0.28; 0.27; 0.23 → 0.17; 0.24; 0.22 | 46; 75; 83 → 33; 47; 51 | 54; 47; 40 → 39; 30; 57 |
| `many-buckets` | 2.63; 2.06; 1.78 → 1.77; 2.08; 1.94 | 2.27; 1.71; 1.66 → 1.64; 1.7; 1.72 | 0.25; 0.19; 0.18 → 0.17; 0.18; 0.17 | 371; 77; 68 → 76; 80; 80 | 89; 19; 15 → 18; 26; 20 |
| `ndjson` | 2.49; 1.99; 2.21 → 2; 1.74; 2.15 | 3.95; 3.5; 3.63 → 3.2; 3.47; 3.67 | 0.36; 0.36; 0.3 → 0.29; 0.33; 0.28 | 46; 19; 29 → 22; 25; 33 | 20; 18; 17 → 17; 17; 16 |
| `ndjson-gzip` | 2.42; 1.97; 2.12 → 1.95; 1.95; 2.05 | 4.24; 3.7; 3.94 → 3.55; 3.58; 3.79 | 0.37; 0.33; 0.31 → 0.31; 0.28; 0.27 | 45; 27; 33 → 35; 28; 49 | 49; 15; 15 → 18; 18; 18 |
| `ndjson-zstd` | 2.5; 1.97; 1.91 → 2.08; 2.01; 2.21 | 4.35; 3.9; 4.31 → 3.63; 3.95; 4.21 | 0.36; 0.31; 0.28 → 0.28; 0.3; 0.31 | 47; 25; 37 → 18; 29; 61 | 29; 16; 19 → 19; 13; 20 |
| `nested` | 2.34; 2.43; 2.28 → 1.86; 2.24; 2.01 | 5.23; 5.09; 5.31 → 4.78; 5.28; 4.82 | 0.43; 0.39; 0.33 → 0.46; 0.4; 0.3 | 63; 51; 43 → 42; 52; 55 | 32; 15; 18 → 24; 17; 28 |
| `one-row` | 1.37; 1.07; 1.04 → 0.96; 1.14; 1.23 | 5.21; 5.22; 4.93 → 5.01; 5.49; 5.54 | 0.77; 0.85; 0.74 → 0.77; 0.74; 0.65 | 77; 44; 23 → 40; 56; 45 | 145; 20; 23 → 26; 26; 28 |
| `queue` | 2.08; 1.72; 1.78 → 1.39; 1.71; 1.47 | 1.29; 1.16; 1.11 → 1.28; 1.16; 1.17 | 0.26; 0.26; 0.24 → 0.19; 0.21; 0.2 | 95; 29; 87 → 37; 36; 32 | 22; 25; 24 → 31; 27; 30 |
| `scattered` | 2.44; 2.09; 2.11 → 1.96; 2.48; 1.91 | 4.52; 4.14; 4.04 → 3.93; 4.38; 4.34 | 0.41; 0.39; 0.34 → 0.35; 0.36; 0.29 | 117; 25; 23 → 29; 39; 36 | 23; 15; 17 → 17; 19; 22 |
| `streams` | 2.59; 1.96; 2.28 → 1.83; 1.9; 2.31 | 4.75; 4.47; 4.18 → 3.92; 4.3; 4.5 | 0.4; 0.36; 0.32 → 0.33; 0.37; 0.29 | 59; 25; 31 → 33; 42; 38 | 32; 17; 14 → 17; 15; 21 |
| `subscriptions` | 2.5; 1.9; 2.39 → 2.35; 2.64; 2.25 | 4.57; 4.34; 4.1 → 3.98; 4.4; 4.2 | 0.39; 0.35; 0.31 → 0.3; 0.35; 0.32 | 43; 30; 61 → 35; 35; 39 | 23; 15; 18 → 19; 15; 15 |
| `websocket` | 2.35; 1.87; 2.17 → 2.07; 1.88; 2.25 | 4.39; 4.18; 4 → 3.77; 3.98; 3.92 | 0.37; 0.39; 0.36 → 0.33; 0.33; 0.35 | 51; 27; 28 → 32; 27; 24 | 34; 14; 18 → 19; 16; 18 |

| Load | First sync, CPU ms | Commit, CPU ms | Warm return, CPU ms | Cold return, CPU ms | First sync p99, ms | Cold p99, ms | Until all had the last commit, ms | Unrelated tablet's worst wait, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `assortments` | 1.8; 1.67; 1.25 → 1.29; 1.58; 1.48 | 258; 217; 197 → 140; 156; 135 | 1.85; 1.78; 1.32 → 1.41; 1.4; 1.42 | 2.09; 1.99; 1.7 → 1.64; 1.61; 1.68 | 182; 178; 125 → 154; 155; 156 | 218; 201; 175 → 175; 174; 164 | 140; 116; 114 → 104; 103; 108 | 97; 50; 27 → 29; 21; 63 |
| `back-office` | 0.81; 0.75; 0.74 → 0.66; 0.75; 0.64 | 2.21; 1.71; 1.7 → 1.62; 1.88; 1.51 | 0.6; 0.5; 0.47 → 0.45; 0.47; 0.52 | 0.62; 0.49; 0.5 → 0.5; 0.54; 0.51 | 40; 10; 12 → 9; 44; 6 | 3; 4; 3 → 3; 3; 4 | 25; 22; 24 → 22; 21; 23 | 67; 11; 9 → 17; 27; 13 |
| `bulk-update` | 1.24; 1.12; 1.02 → 1.44; 1.3; 1.05 | 113; 88; 95 → 102; 101; 83 | 0.81; 0.75; 0.84 → 0.79; 0.78; 0.78 | 1.42; 1.05; 1.21 → 1.28; 0.92; 1.02 | 16; 15; 13 → 15; 13; 10 | 14; 9; 12 → 14; 8; 11 | 99; 79; 72 → 82; 87; 86 | 59; 72; 30 → 100; 55; 59 |
| `company-wide-grant` | 0.62; 0.47; 0.5 → 0.26; 0.28; 0.23 | 131; 119; 119 → 79; 83; 80 | 0.62; 0.5; 0.46 → 0.22; 0.26; 0.25 | 0.59; 0.45; 0.46 → 0.24; 0.25; 0.27 | 5; 3; 4 → 3; 3; 2 | 4; 3; 3 → 2; 2; 2 | 40; 32; 40 → 26; 28; 35 | 12; 13; 11 → 4; 4; 16 |
| `dispatchers` | 9.81; 7.89; 6.47 → 1.54; 1.57; 1.43 | 4.54; 3.49; 3.53 → 2.78; 3.05; 3.2 | 3.72; 4.15; 3.75 → 0.63; 0.58; 0.96 | 6.03; 5.08; 4.6 → 0.94; 1.02; 0.98 | 73; 59; 49 → 17; 14; 13 | 33; 31; 30 → 7; 9; 12 | 5; 7; 6 → 3; 5; 5 | 11; 10; 8 → 10; 13; 5 |
| `encrypted-vault` | 1.08; 1.07; 1.05 → 0.96; 1.02; 0.96 | 4.89; 4.14; 3.63 → 3.02; 3.51; 2.87 | 0.55; 0.57; 0.52 → 0.46; 0.45; 0.47 | 0.41; 0.49; 0.5 → 0.52; 0.57; 0.58 | 28; 13; 9 → 11; 10; 10 | 3; 3; 3 → 4; 3; 4 | 27; 25; 28 → 27; 25; 26 | 150; 147; 138 → 125; 125; 117 |
| `folder-tree` | 15; 12; 12 → 1.66; 2.18; 2.02 | 4.48; 3.77; 3.48 → 2.95; 2.6; 2.56 | 14; 9.2; 7.93 → 0.69; 0.49; 0.48 | 15; 13; 11 → 0.69; 0.44; 0.63 | 70; 47; 55 → 11; 19; 13 | 53; 46; 35 → 2; 1; 3 | 7; 5; 6 → 3; 6; 2 | 15; 9; 5 → 20; 5; 6 |
| `hot-row` | 10; 9.93; 9.51 → 10; 9.93; 8.62 | 1.58; 1.09; 1.24 → 1.09; 1.22; 1.15 | 0.79; 0.53; 0.44 → 0.5; 0.56; 0.52 | 0.6; 0.56; 0.7 → 0.52; 0.61; 1.2 | 166; 160; 147 → 137; 171; 151 | 2; 2; 2 → 3; 2; 3 | 26; 29; 11 → 26; 13; 17 | 14; 15; 9 → 17; 11; 16 |
| `kiosks` | 0.44; 0.38; 0.31 → 0.32; 0.3; 0.37 | 72; 62; 53 → 45; 47; 57 | 0.33; 0.29; 0.26 → 0.23; 0.23; 0.23 | 0.26; 0.29; 0.26 → 0.26; 0.23; 0.23 | 5; 4; 3 → 3; 3; 3 | 2; 2; 2 → 2; 2; 2 | 30; 24; 21 → 25; 22; 24 | 11; 8; 13 → 9; 4; 10 |
| `large-lookup` | 0.66; 0.61; 0.52 → 0.42; 0.47; 0.41 | 1.89; 1.8; 1.69 → 1.56; 1.55; 1.81 | 0.46; 0.44; 0.52 → 0.35; 0.4; 0.38 | 0.44; 0.46; 0.47 → 0.38; 0.43; 0.39 | 63; 36; 35 → 4; 5; 4 | 75; 60; 51 → 4; 6; 3 | 10; 11; 11 → 9; 9; 9 | 9; 10; 7 → 6; 10; 10 |
| `long-token` | 3.02; 2.34; 2.25 → 1.66; 2.01; 2.01 | 3.74; 3.78; 3.92 → 3.26; 3.06; 3.43 | 1.51; 1.46; 1.64 → 1.51; 1.6; 1.48 | 1.91; 2.22; 1.92 → 2.05; 1.8; 1.49 | 104; 71; 63 → 63; 74; 66 | 49; 58; 49 → 58; 48; 50 | 4; 6; 5 → 6; 7; 8 | 21; 9; 25 → 10; 12; 18 |
| `mailing-list` | 0.56; 0.39; 0.47 → 0.42; 0.46; 0.48 | 4.74; 4.54; 4.34 → 3.44; 3.55; 3.37 | 0.47; 0.47; 0.51 → 0.45; 0.44; 0.44 | 0.55; 0.5; 0.44 → 0.54; 0.56; 0.6 | 3; 3; 2 → 2; 2; 4 | 4; 3; 4 → 3; 3; 4 | 22; 14; 16 → 13; 6; 18 | 9; 3; 8 → 28; 14; 7 |
| `many-partitions` | 0.71; 0.74; 0.78 → 0.68; 0.75; 0.8 | 2.83; 2.84; 2.73 → 2.91; 2.38; 2.91 | 0.3; 0.41; 0.36 → 0.35; 0.37; 0.34 | 0.55; 0.5; 0.55 → 0.57; 0.5; 0.48 | 3; 7; 7 → 13; 3; 7 | 3; 14; 3 → 3; 3; 3 | 4; 6; 4 → 4; 5; 3 | 11; 7; 11 → 6; 9; 19 |
| `many-subscriptions` | 2.96; 3.19; 2.96 → 2.32; 2.59; 2.92 | 3.79; 3.91; 3.45 → 2.99; 3.07; 3.09 | 2.26; 1.81; 2.32 → 1.96; 2.1; 2.01 | 2.31; 2.46; 2.46 → 2.4; 2.54; 2.44 | 96; 96; 76 → 78; 72; 99 | 58; 66; 55 → 62; 61; 62 | 5; 6; 5 → 5; 7; 7 | 8; 10; 6 → 8; 14; 25 |
| `price-lists` | 1.46; 1.49; 1.42 → 0.28; 0.35; 0.3 | 364; 350; 343 → 45; 49; 54 | 2.22; 1.63; 1.56 → 0.32; 0.32; 0.31 | 2.23; 2.04; 1.78 → 0.31; 0.32; 0.32 | 243; 249; 249 → 40; 18; 19 | 374; 321; 292 → 31; 11; 26 | 264; 212; 218 → 41; 44; 44 | 92; 127; 95 → 17; 15; 8 |
| `reorganisation` | 0.28; 0.3; 0.32 → 0.24; 0.27; 0.3 | 125; 137; 132 → 108; 132; 145 | 0.36; 0.29; 0.28 → 0.25; 0.28; 0.29 | 0.41; 0.29; 0.31 → 0.31; 0.26; 0.33 | 3; 2; 3 → 2; 3; 3 | 5; 2; 2 → 3; 2; 3 | 62; 60; 65 → 66; 66; 87 | 32; 13; 17 → 10; 21; 31 |
| `shared-documents` | 1.18; 0.88; 0.87 → 0.88; 0.74; 1.03 | 3.6; 3.16; 3.07 → 3.04; 3.08; 3.02 | 0.6; 0.61; 0.6 → 0.52; 0.56; 0.61 | 1.11; 0.92; 1.03 → 0.6; 0.6; 0.65 | 148; 58; 55 → 48; 35; 94 | 36; 43; 27 → 32; 20; 26 | 16; 13; 14 → 15; 15; 14 | 73; 49; 51 → 48; 13; 20 |
| `social-graph` | 0.95; 0.83; 0.92 → 0.82; 0.85; 0.82 | 3.28; 2.58; 2.8 → 2.45; 2.71; 2.56 | 0.76; 0.66; 0.62 → 0.56; 0.66; 0.6 | 0.86; 0.65; 0.74 → 0.71; 0.75; 0.72 | 11; 9; 12 → 7; 10; 8 | 61; 91; 52 → 31; 33; 30 | 30; 27; 29 → 21; 30; 27 | 73; 17; 67 → 17; 28; 19 |
| `team-chat` | 0.64; 0.72; 0.66 → 0.63; 0.69; 0.64 | 4.55; 3.62; 3.73 → 2.62; 2.81; 2.67 | 0.66; 0.56; 0.54 → 0.43; 0.41; 0.44 | 0.6; 0.5; 0.53 → 0.49; 0.42; 0.45 | 5; 6; 8 → 6; 12; 7 | 9; 5; 5 → 6; 5; 5 | 32; 27; 31 → 22; 26; 24 | 16; 15; 14 → 10; 10; 10 |
| `turnover` | 0.35; 0.5; 0.47 → 0.4; 0.46; 0.38 | 25; 26; 24 → 20; 25; 22 | 0.85; 1.65; 1.09 → 1.1; 0.82; 0.86 | 1.56; 2.29; 1.72 → 1.44; 0.89; 0.81 | 3; 2; 3 → 4; 2; 3 | 12; 21; 7 → 5; 5; 3 | 181; 146; 119 → 32; 35; 26 | 145; 105; 71 → 46; 38; 44 |
| `vehicle-tracking` | 0.46; 0.41; 0.39 → 0.38; 0.46; 0.42 | 13; 9.8; 9.69 → 5.65; 5.62; 5.97 | 0.52; 0.44; 0.46 → 0.42; 0.36; 0.44 | 0.53; 0.45; 0.45 → 0.47; 0.46; 0.49 | 7; 5; 7 → 7; 11; 6 | 28; 14; 15 → 18; 11; 20 | 26; 31; 23 → 33; 25; 28 | 16; 8; 18 → 12; 14; 11 |
| `wide-table` | 1.13; 0.78; 0.82 → 0.66; 0.74; 0.63 | 3.8; 3.2; 3.05 → 2.7; 2.83; 2.94 | 0.65; 0.45; 0.52 → 0.45; 0.43; 0.47 | 0.75; 0.51; 0.43 → 0.5; 0.51; 0.55 | 33; 7; 8 → 5; 10; 7 | 7; 4; 3 → 3; 3; 4 | 12; 5; 3 → 4; 5; 3 | 14; 9; 4 → 9; 5; 12 |
