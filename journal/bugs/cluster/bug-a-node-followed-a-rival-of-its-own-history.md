# A node followed a rival of its own history

**Found by** a model, in a test of the operator's tools.

**How it showed.** Staging restored production's archive, and production's voters became its replicas at their next restart. A recovered standby region went back to
the old one, and threw away all that it had published.

**Cause.** A node joined the highest leader of its history. And a restored log names the archive's voters, so staging called them, after which each side kept calling the other.

| Option | Verdict |
| --- | --- |
| A new history at each forced start | The history names the slot and binds the replicas, so a standby region would lose both. |
| Always ask the record | No voter could be admitted while the source is away, and hundreds of replicas would log in after each cold start. |
| **Ask it only about a start with other voters** | Chosen. A leader that the node's log or its record shows to be replaced counts as silent. |

Nor does a node call the members of a log that it has only inherited, if they include neither itself nor a seed.

**Tests.** `a_recovered_learner_never_goes_back_to_the_region_that_was_given_up` and `staging_that_restores_productions_archive_never_calls_production`. The random
runs' second cluster is now on the network.
