# An outage just after a cascade left readers with no checkpoint

**Found by** a model that crashed MySQL under deletes with `ON DELETE CASCADE`. In 3 of 8 crashes at under 50 cascades a second, and 3 of 8 with minimal rows, the child table's readers got only keepalives until MySQL was back.

**Cause.** The commit was published with a hold on the table, for the few milliseconds until its rows were fetched by key. A held tablet is not given the checkpoint before the hold, and the fetch needs the source.
Postgres's left-out values take the same path, so the fix is in ingest's gate.

| Option | Verdict |
| --- | --- |
| Give held tablets the checkpoint before the hold | That was removed on purpose, and would touch serving and compaction. |
| Publish nothing until the rows are fetched | The first design. One locked table would then stop every tablet. |
| The same, until the fetch fails, as for a full repair | In a crash the fetch may fail before the stream does, and the hold would be published after all. |
| The same, for 2 s by the clock | A frozen source keeps its session for 15 s, so the timer runs out in the outage. |
| **The same, until the stream has gone on for 2 s** | Chosen. |

Heartbeats arrive each second from a live source, and not at all from one that is away. So one test serves as both the limit and the sign of life.

**Cost.** Other tablets wait for each fetch too. Under writes that keep outrunning the fetches, they get a checkpoint when that table's readers do, about twice a second. A stuck fetch stops them once, for two to four seconds.

**What is left.** An outage that begins after a fetch has been stuck that long, or during the comparison of a table, still finds those readers held.

Tests: `an_outage_during_a_fetch_leaves_the_last_checkpoint…` and `a_fetch_that_is_stuck_holds_only_its_own_readers…`. A table lock keeps the fetch waiting, so neither depends on luck.
