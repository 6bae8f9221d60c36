# A new replica did not follow old voters after a loss

**Found by** a recorder that mixed the steps of an upgrade from 0.4.1 with lost and restored disks.

**How it showed.** The read replica had been upgraded, and the voters had not. The voters then lost their disks, and founded a new cluster. A replica of 0.4.1 joins that by itself. The new one was still
not ready after 75 s. It said that it waited for the leader to record its name, and that the leader was "a node of another cluster".

**Cause.** A replica with none of its leader's data [has its name recorded](../erasure/bug-restored-voters-forgot-a-replica.md) first. The request is an old one with a new field, which a leader of 0.4.1 ignores, and so an empty replica got through.
But a node refuses most calls that name another cluster's history. The new release makes an exception for this request, and 0.4.1 does not. Each change had been tested, but not the two together.

| Option | Judgement |
| --- | --- |
| Empty the log first, so that the call names no history | The replica would give up its data before it knows that it may have any of the new cluster's. |
| Go on after that refusal | The same refusal means a wrong address elsewhere, and would be told apart by its text. |
| **Do not ask a leader of an earlier revision** | Chosen. Such a leader records no names, so nothing is lost. The first new leader records every replica that calls it. |

**Test.** `a_new_replica_follows_old_voters_that_have_begun_again_on_empty_disks`, which `scripts/test upgrade` runs.
