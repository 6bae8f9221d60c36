# Other users' write checkpoints passed the answer to a repeated request

**Found by** a tester of 0.5.0. Another had read that a renewal and a cold start do the same beside an old primary.

**How it showed.** With `tenants`, the leader could not read Ann's shard. Her client's record was an assigned one. It repeated a refused number, and the node answered. Bob, on another shard, then got a write checkpoint, and Ann's next checkpoint carried a
number above her answer, without her write.

**Cause.** A node answers a number that comes back, so that an SDK can connect during an outage. It put the answer just above the floor, and took the refusal to mean that the floor could not rise. An assigned record carries the floor, and three things raise that
without this client's write: another user's request, a renewal and a cold start.

| Option | Against |
| --- | --- |
| Have the leader freeze the record first | The leader may be what is away |
| Confirm the primary, and wait for every source, before any rise | One shard would stop all uploads, and [returning tablets would wait](../mysql/bug-returning-tablets-waited-for-a-read-only-mysql.md) for a read-only source |
| **Answer alone only for a record that cannot come to carry the floor** | Such a client cannot connect until its source is back |

**Fix.** The node answers only if the record is a chosen one that needs no renewal, or if there is none and the cluster has lost nothing.

**What is left.** If the disks are lost or restored after such an answer, and the nodes then follow an old primary, a renewal can still pass it.
[An attempt to close that](bug-returning-tablets-were-refused-after-lost-disks.md) was undone.

**Test.** `a_refused_number_is_not_answered_while_its_client_carries_the_floor`, `known_issue_empty_disks_beside_an_old_primary_renew_a_number`.
