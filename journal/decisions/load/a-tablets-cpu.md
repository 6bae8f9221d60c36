# A tablet's CPU: four tries that gained little

On the fleet, a returning tablet took 1.5 ms on the download threads and 0.7 ms on the connections', and a live update 45 µs. Page
faults were the largest part that was not the work itself. [A tablet's memory](a-tablets-memory.md) has the benchmark, and what
took those from 17 a tablet to 7. **On that benchmark, where a fault is cheap, the wave's CPU did not change measurably.**

## The floor

At 5e751ae, a tablet's wave took 2.2 to 2.3 ms of the whole replica's CPU at a load average of 93, under 6,000 changes a second. Its
download was 0.66 ms. The profile is flat. Deflate is a third of a download, and then come unpacking, copies, and cache misses in
the table of followed buckets. The key exchange, the signature and the token are a library's. A live update is 35 to 50 µs, much of
it the kernel's write and the waking of a thread. We saw nothing left of a tenth of the whole.

## The tries

One build had a switch for each, and all ran at once, three times: 15,000 tablets in 45 s under 12,000 changes a second, at a load
average of 150 to 190. Milliseconds a tablet; the connections' threads include the wave's live updates.

| | Download threads | Connections' threads | Faults, thousands | Kept? |
| --- | --- | --- | --- | --- |
| All on | 0.89, 0.94, 0.88 | 1.01, 1.15, 1.02 | 88, 90, 86 | |
| Without waking the thread that worked last | 0.93, 0.92, 0.89 | 1.07, 1.01, 1.01 | 89, 89, 84 | No |
| Without a thread's own buffers for TLS | 0.95, 0.91, 0.91 | 1.12, 1.06, 1.03 | 101, 92, 87 | No |
| Without the list of unsettled buckets | 0.98, 0.98, 0.93 | 1.17, 1.14, 1.02 | 97, 89, 87 | Yes |
| With a fixed Huffman code for short updates | 0.93, 0.93, 0.91 | starved, 1.03, 1.03 | 94, 92, 87 | No |
| Without 5e751ae's fewer allocations for a line | 0.98, 0.94, 0.98 | 1.09, 1.14, 1.05 | 87, 95, 86 | Yes |

- **Waking the last thread** should keep its compressor in the processor's cache, and **reused TLS buffers** should save faults.
  Neither showed, with either allocator. A machine this busy may empty the cache anyway, so a quiet one could still differ. They are
  in "Wake the download thread that worked last" and "Join and encrypt every TLS write of a thread in the same memory".
- **The list of unsettled buckets** spares a live update seven passes over all of a tablet's buckets. With 44 it is within the noise.
  With 998 (`bench --launch 1 --shape many-buckets --only wave --rate 1000`, side by side), 20 s of steady writes took 5.9, 8.5 and
  8.6 CPU s against 7.5, 9.0 and 9.3. The switch put back only some of the passes.
- **A fixed code** saved 1 µs of a live update, within the noise, and added 1.4% to its bytes.
- **"Allocate less for each line of a download"** and **"Size a line's list of ops once"** had no figure. Switching off their spare
  buffer, their sized lists and the warming of a growing table added 0 to 11% to the download threads. Measured against the same
  runs' time for applying the log, which takes out the cores' differences, it is 0 to 6%. That is weak evidence, and they are small.
