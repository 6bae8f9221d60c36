# A deploy read its records twice, on the stream's thread

**Found by.** Our own benchmark of 0.5.0, in which a deploy on a slow disk kept every tablet waiting for 9 s.

**How it showed.** Once the deploy began to compare rows, the ordered stage spent most of its time in single reads of the row index.

**Cause.** A worker reads a chunk's records, and then waits its turn at the gate. The overlay keeps only 128 kB of writes unless the last entry used an old read, and a busy stream closes many entries between two
chunks. So the copy's reads were out of date when they arrived, and each was made again by itself. Deferred tables had met the same thing, and had a remedy that copies did not use.

**Fix.** A copy's outdated reads are made again together, and the overlay then keeps 4 MB for the next 256 entries. The stream alone never turns that on, so its overlay still fits the processor's cache.

Beside a deploy over five million rows and 20,000 changes a second, the longest wait in the first 45 s went from 2.6 s and rising, in one run, to 1.2, 1.2 and 1.9.

**Test.** `a_copys_read_stays_good_while_the_stream_writes_entry_after_entry` covers the overlay. Only the benchmark shows the whole.
