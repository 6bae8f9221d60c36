# A revoked device got rows that were written after its revocation

**Found by** an independent test with the stock Node SDK, by a model.

The tablet's node was paused. The user was revoked, five rows were written seconds later, the leader was killed and the
node resumed. The tablet was sent all five rows, and only then emptied. The manual says that such a node serves no new data.

## Cause

Open streams were ended by a loop that looked at the revocations every 250 ms, and by the command's own call to each node.
A node that misses the call and is behind applies the revocation and all later commits in one go. Its sessions woke at
once and had up to 250 ms to send them. So the 2 s limit held by the node's clock, while the rows could be of any age.

## Options

| Option | Verdict |
| --- | --- |
| Look more often | Still a race. |
| The store calls the server as it applies a revocation | A step that has begun or is queued still reads the newer checkpoint, and its lines go out with the goodbye. Applying would also wait for a pass over every stream. |
| **Each step checks a counter of changes, before and after it reads** | Chosen. |

The counter rises under the store's lock, with a revocation and with every import. If it has moved before the step, the
stream is judged again and dismissed in the usual way, so the SDK reconnects at once. If it moves during the step, the step
fails and its lines are withheld, which costs that one client its retry delay. The loop stays, for idle streams.

**Cost.** Two atomic loads a step, and 24 bytes a stream. It was not timed.

**Tests.** `a_revoked_user_is_sent_nothing_that_comes_after_the_revocation_in_the_log`, and "a revocation holds when the
leader dies" in `testing/sdk/devices.test.ts`. Both failed before.

## A needless reconnect

The scan for changed streams also judged those that were still at the read barrier, and so not yet marked as revoked. It took such a stream for one whose standing
had changed. After a restart, the log's replay counts as a change, so a revoked device that connected in the first quarter second was asked to connect again. A test met
that once in a full run. A stream is now judged only once it has been checked. `a_revoked_device_that_waits_at_the_read_barrier_is_not_asked_to_connect_again` forces the race.
