# A verification wrote ids after an erasure

**Found by** a model, while it [made `erase` wait for scratch files](bug-a-verification-kept-erased-ids.md). It was a known issue.

**How it showed.** `erase` said Done during a `verify` of a large table of which little is synced. The verification then sorted its snapshot's keys in a file, the erased one among them.

**Cause.** An erasure waited only for the files that a verification had, or could foresee.

| Option | Verdict |
| --- | --- |
| Foresee more, by the source's estimate of the rows | Estimates can be far off, and say nothing of the rows that the stream writes meanwhile. |
| Start every verification again at each erasure | Most never write a file, and frequent erasures would starve them. |
| **Start it again when it first needs a file, if an era was requested since its snapshot** | Chosen. Erasures wait for the second attempt, so there is no third. |

The reader now waits for an answer before it writes. The pipeline's own notes are closed in the turn in which they overflow.

**Cost.** Ingest cannot tell an erasure's request from that of `compact --fold-all`, since an older node may send either. So that too can start a large verification again, once.

**Test.** `a_verification_from_before_an_erasure_starts_again_before_it_writes_a_file`.
