# Deflate with vectors, and cheaper rows

## The problem

Of a cold tablet's 989 µs at 0.4.1, compression took 172, and choosing, unpacking and encoding rows took 175. In a profile of a herd, finding
matches was 10.0% of the whole replica, writing the codes 4.7%, unpacking 4.3%, checking UTF-8 and splitting rows 1.9%, and formatting numbers 0.6%.
The target was twice the cold tablets a second, with at most 5% more bytes from a node that has CPU to spare, and 25% from one that has not.

[The portable encoder](a-deflate-of-our-own.md) asks at each word whether there is a match. The answer is close to random, so its time goes to
mispredicted branches. A download of 135 kB has about 20,000 words and 35,000 literals. With no such branches, a count of instructions came to about
280,000 cycles, or 100 µs.

All times here are thread CPU time on a 32-core Xeon with AVX-512 VBMI2, **at a load average of 40 to 120**. They are about twice a quiet machine's, and a
loop's median varies by 1.5 times from one minute to the next. So old and new ran in turn, and ratios are to be trusted more than times.
The samples are generated: 30 downloads of each kind, each a checkpoint and 42 lines of about six rows. "Fieldline" copies the benchmark's columns and words.

## The options

For a Fieldline download in BSON. gzip's CRC takes 12 µs, and the vector encoder's figure includes it. Best of 15 to 40.

| Way | µs | Bytes | |
| --- | --- | --- | --- |
| The portable encoder | 312 to 329, and the CRC | 39,918 | |
| **The vector encoder** | **149** | **38,933** | Chosen |
| zstd, level 1 | 364 | 34,713 | Still used when a client offers it |
| zstd, level -3 | 263 | 48,354 | Slower and larger than the vector encoder |
| Stored bits: names are prepared matches, and values are bits in one fixed code | 46, and the CRC | 47,397 (+19%) | |
| The same, with 200 frequent words as prepared matches | 78, and the CRC | 43,598 (+9%) | |

Stored bits were measured as a prototype only: see the commit "Keep the prototype of deflate from stored bits". On real downloads it had taken 22 to 38 µs where the
portable encoder took 125, for 21 to 30% more bytes. Its figures flatter it. Its code and words are trained on the sample that it is timed on, and it starts from bits that are
already stored. So it needs a new stored format, with a code for each shape that would have to follow the data. It needs a second set of bits for NDJSON, whose escapes differ.
And gzip's CRC is of the plain text, so either the rows are still unpacked, or each stores a CRC to be combined.

It would save another 60 to 90 of these µs, about 4% of a tablet, and perhaps part of the unpacking. But its bytes are allowed only on a node that is short of CPU, so a fast search is needed
beside it in any case. The vector encoder gains on every node, sends fewer bytes, stores nothing, and serves NDJSON, BSON, WebSocket and checkpoints alike. Stored bits remain the
next lever for a node in a herd, and the only one for a processor without AVX-512.

## The vector encoder

It is in `crates/serve/wire/src/deflate/avx512`, and is chosen when the program runs. Snapshots' parts and `Effort::Thorough` keep their encoders.

Matching is a series of passes, each of which shortens a list: words, candidates, comparisons, matches. Greedy choice is serial, so a running maximum of the matches' ends replaces it, and a later pass
drops a match whose neighbours cover it. For writing, each literal and each piece of a match becomes a token of at most 12 bits, and 64 tokens are looked up, joined and packed at once.
No step gathers or scatters, since those instructions are slow on some processors.

| Rows | Times as fast: the median in each of three runs | Bytes |
| --- | --- | --- |
| Fieldline, BSON | 2.34, 2.40, 2.48 | -2.5% |
| Fieldline, NDJSON | 2.06, 1.97, 2.12 | -0.9% |
| Fieldline, a WebSocket message for each line | 2.12, 1.88, 1.85 | -4.1% |
| A to-do list with timestamps, NDJSON | 1.77, 1.74, 1.74 | -0.5% |
| Prose | 3.44, 3.30, 3.11 | -1.0% |
| 60 columns | 3.19, 2.92, 2.63 | -5.3% |
| Numbers | 2.99, 2.77, 2.91 | -0.3% |
| Cyrillic words | 3.57, 3.56, 3.53 | +0.9% |
| Chinese | 2.61, 2.41, 2.51 | +3.1% |
| Base64 | 2.13, 2.27, 2.00 | +1.1% |
| A checkpoint alone | 1.67, 1.70, 1.67 | -1.9% |
| A live update of 2.5 kB | 1.69, 1.58, 1.70 | -3.3% |
| **60 columns, 98% NULL, BSON** | **0.93, 0.89, 0.88** | -15% |
| **The same, NDJSON** | **0.76, 0.75, 0.76** | -19% |

The last two are slower. The portable encoder skips the inside of a long match, and this one looks up every word. It stays, since those rows are the cheapest for each byte, and it sends a sixth less of them.
Cyrillic and Chinese were tuned on too, in that the rule for where their words start was changed after the first result. No kind of row was kept back from the sweeps below.

| Tried | Result |
| --- | --- |
| Choosing matches in a scalar loop with no branch | 1.9 times as fast for Fieldline, and 0.44 for NULLs. The loop was a third of the time, and wide rows grew by 7%. Replaced by the running maximum. |
| A word starts at each character that is not ASCII, as in the portable encoder | Cyrillic grew by 19%: a vector holds only 16 of a stride's 29 words. Now only characters of three bytes or more start one. |
| 4,096 slots, in place of 8,192 | Up to 3% more bytes, and no faster |
| Comparing 8, 16 or 20 bytes before a word | To-do lists +3.5%, 0.0% and -1.3%. The guess was that 8 would do, as it does for the portable encoder. |
| Colons and backslashes as breaks; skipping words of one or two letters | Fewer words, but 1 to 18% more bytes, and no gain in time beyond the noise |
| Hashing 5 or 8 bytes, in place of 6 | Up to 11% more bytes |
| Dropping needless matches twice | 0.2% at most |
| Skipping the candidates within a long match, in batches | NULLs in NDJSON went from about 0.72 to 0.81, within the noise. Removed. |
| Building the Huffman tree again until it fits in 12 bits | 8% of the time. Now the tree is built once and then mended, which takes 4%. |

What is left is spread evenly: laying out tokens 15%, packing them 12%, listing words 10%, and 8 to 9% each for the table, the comparisons, listing matches and counting symbols.

## Rows

Nanoseconds for a row, the best of 41 in each of three runs, old and new in turn. Each line includes unpacking. The text's CRC was the same before and after.

| | Fieldline, before | After | 60 columns, before | After |
| --- | --- | --- | --- | --- |
| Unpacking | 306, 306, 329 | 233, 231, 247 | 1,649, 1,648, 1,798 | 1,234, 1,257, 1,298 |
| And checking UTF-8 | 424, 396, 641 | 311, 288, 301 | 1,740, 1,894, 1,830 | 1,788, 1,400, 1,439 |
| And writing BSON | 536, 480, 495 | 452, 581, 358 | 1,866, 1,980, 2,117 | 1,432, 1,471, 2,247 |
| Or writing NDJSON | 797, 797, 870 | 661, 506, 459 | 2,937, 3,050, 2,887 | 1,818, 1,855, 2,096 |

- **Unpacking.** Numbers were formatted two digits at a time into a buffer and then copied, and the copy waited for those small stores. Now eight digits are made in one word, in place. Two closures
  borrowed the decoder and were not inlined, which kept its place in memory. These were measured only together.
- **UTF-8.** The library checks a text under 64 bytes byte by byte, and a row has three. Checking for ASCII by words took the step from about 100 ns to 60.
- **NDJSON.** AVX-512 puts a backslash before every byte and then removes those that are not needed. Writing a row went from about 400 ns to 190.

Choosing rows, which is reading pages' directories and the cursor, was not changed.

## The whole tablet

`bucketsync-fleet share --only herd --seed 7 --tablets 8000 --replica-builds FILE`, with the same commit before and after both changes, in turn, at a load average of about 100. The sampled tablets' 607,830 rows matched Postgres.
The handshakes' curve arithmetic did not change, so the last two lines give the profile's samples as multiples of it. That takes out most of the machine's noise.

| | Before | After |
| --- | --- | --- |
| µs for a cold tablet | 2,738, 2,926, 2,570 | 1,887, 2,147, 2,148 |
| Cold tablets a second, on two cores that other programs shared | 172, 143, 262 | 302, 245, 298 |
| Deflate, as a share of the replica | 14.7%, 14.5%, 16.4% | 7.6%, 7.8%, 8.1% |
| Deflate, over the curves | 2.07, 2.14, 2.17 | 0.80, 0.83, 0.86 |
| Unpacking and encoding, over the curves | 1.17, 1.24, 1.20 | 0.87, 0.92, 0.97 |

So deflate takes 0.39 of its time, and rows 0.76. Together that is 1.6 of the replica's 14 such units: **about 12% of a tablet's CPU, and far from the half that the target needs.** The first line shows 16 to 31%, but a slower herd
also lasts longer, and so carries more writes. The second line mostly measures the other programs. Deflate and rows are now a sixth of the replica, so even if both were free, it would serve only 1.2 times as many again.

## Not done

The first, and AVX2, [came later](a-tablets-reads-and-avx2.md).

- **gzip in place of zstd on a busy node.** gzip now takes 0.4 of zstd's time, for 12% more bytes. A client that offers both could be given gzip in a herd. But a stream keeps its encoding for hours, and the
  node would hold each shared line in both.
- **AVX2 and NEON.** Those processors gain only the cheaper rows. The passes lean on instructions that compress a vector, which neither has.

## On a quiet machine, without the vectors

`share --only herd --seed 21` ran 0.4.1 and 9f51dabf in turn, on an AMD EPYC that lacks AVX-512 VBMI2, so only the cheaper rows counted. Cold tablets a second were 1,252, 1,382 and 1,453 before, and 1,619, 1,382 and 1,416 after.
CPU for each was 1,496, 1,397 and 1,318 µs before, and 1,197, 1,358 and 1,347 after. The medians differ by 2 to 4%, which is within the old build's range. So on such processors no gain is shown.
