# A standby was offered for adoption before its promotion

**Found by** a model's run of random faults on three voters, before [the wait for `adopt`](../restores/bug-published-commits-were-taken-back-unasked.md) was released. In one of two lossy failovers, `adopt` failed after 30 s, and a second `adopt` worked at once.

**A wrong guess** was that the command had been lost in a change of leader. The log showed none. The leader had connected in the moment before the promotion, and refused the server on its old timeline. `adopt` named that timeline, so it did
not cover the promoted server.

**The wider fault.** A lone host is connected to even if it is a standby, and the search for the last published change took it for a primary. An address often moves before the promotion, and a recovery to a point in time can run for hours.
All that while `status` said that published commits were lost, and named `adopt`. It said so even of a standby that had every commit, since that has "restarted without bucketsync's slot".

| Option | Verdict |
| --- | --- |
| Let `adopt` cover any later timeline | The false alarm stays, and one order would cover a loss that the operator has not seen. |
| Judge a standby, and call a lack "behind", as for MySQL | MySQL's replicas can be read. A Postgres standby never can, so no verdict on it is of use. |
| **Refuse a standby before it is judged** | Chosen. `status` says to promote it, and the leader tries again each second. |

Test: `a_standby_at_the_address_is_not_judged_until_it_is_promoted`.

## Two primaries, and a clean `status`

The same trials promoted a listed standby while the app went on writing to the old primary. The leader moved, as the manual says, and tablets got none of those writes. `status` said nothing.

| Option | Verdict |
| --- | --- |
| Withhold write checkpoints while two listed hosts are writable | Every failover whose old primary starts again would need a person, although it lost nothing. |
| Withhold once the old primary's transaction ids advance | Autovacuum advances them too, and a new leader has no earlier reading. |
| **Name both hosts in `status` and `validate`** | Chosen. No wait brings a write that went to the old primary, so it is lost like any other that a failover leaves behind. Only an operator can say which server is the right one. |

Test: `status_names_a_listed_old_primary_that_runs_on`.
