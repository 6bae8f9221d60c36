# Emptied voters started afresh beside a learner that had everything

Three voters came back with empty disks, and a learner was intact. Within seconds they had founded a new cluster, so every tablet
downloaded everything, and the learner said that its data was another cluster's. A founder looks only at voters, which was right while
a learner lasted only for a change of voters. With an archive they restored, but founded with their own list, so the learner silently became a read replica.

| Option | Verdict |
| --- | --- |
| Count a learner that answers as a holder of data | Empty voters do not know its name, so this is a race with its next call. It fails whenever the far link is down. |
| Recover from the learner unasked | It would become the only voter, in the wrong region, and nobody has fenced anything. |
| **Postgres's record names the learners** | Chosen |

Empty voters whose record names a learner found nothing. They restore the archive if there is one, whose log keeps the learner, and otherwise wait for
`voters recover`. The price is that they wait for an operator even if the learner is gone too. The leader writes the record about a second after a learner is added.

Another fault of the same command: a leader of release 0.3 ignores the request, so `voters add-learner` reported success and made no learner. Such a leader
also drops every learner at a change of voters. The command is now refused until all nodes are upgraded.

Tests, each of which failed without its fix: `emptied_voters_wait_for_the_learner_that_has_their_data`, `emptied_voters_restore_unasked_beside_a_learner_and_keep_it`
and `a_leader_that_would_ignore_it_is_not_asked_for_a_learner`.
