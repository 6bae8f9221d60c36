# Commands gave no answer while a deploy was awaited

**Found by** a model, in a test of restores: restored nodes had lost a deploy and waited for it, and `erase` was silent for 60 s.

We then timed sixteen commands in that state, and in a cluster that had never had a sync config.

| Command | After the restore | Before the first deploy |
| --- | --- | --- |
| `erase` | Over 25 s | Over 25 s |
| `verify`, with or without `--repair` | Refused at once | Over 25 s. It has no time limit. |
| `compact --fold-all` | Refused at once | Over 25 s |
| `devices revoke` | At once | 10 s, and it blamed the source |
| `explain` of a user and a row | 5 s, as documented | The same |
| The rest | At once | At once |

**Causes.** `erase` polls the leader's status until ingest has caught up, and took a stop for one more delay. And the pipeline refuses requests during an outage, but with no config it has never tried to connect, so it queued them.

**Fix.** With no config, the pipeline refuses what it refuses in an outage. `erase` gives up once ingest has been stopped for 3 s, with the reason.

| Option for `erase` | Judgement |
| --- | --- |
| Refuse at the first stopped status | A change of leader or a lost connection would fail an erasure that used to succeed. |
| Refuse at once if the stop is `Stop::Blocked` | Our first plan. But some of those end by themselves, as when the last leader still holds the source's lock. And a source that is down would still cost a minute. |
| **Refuse after 3 s of any stop** | Chosen. Ingest tries again every second. |

**Tests.** `commands_refuse_while_restored_nodes_wait_for_a_deploy`, `commands_refuse_before_the_first_deploy` and `it_waits_out_a_reconnect_but_not_a_stop_that_lasts`.
