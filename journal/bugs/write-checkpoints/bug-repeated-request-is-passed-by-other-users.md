# With `tenants`, other users' write checkpoints pass the answer to a repeated request, so a write is confirmed before it arrives

**Found by** a tester of 0.5.0, whose report follows. The ids are those of [that release's promises](../reviews/promises-of-0-5-0.md).

**Open.** No fix has been tried, and no test here shows it yet.

- **Promise:** W5 / H6, `write_checkpoints`: "A write checkpoint arrives no sooner than the write that it confirms." docs/protocol.md allows the sequence: "A new number then gets 503, but is answered if it comes to the same node again 2 s or more later. A client must repeat its number until a checkpoint carries it."
- **Steps:** a directory and shards `s1`, `s2` (Postgres) with the manual's `tenants`; Ann's tenant is on `s1`, Bob's on `s2`; one node, which reaches `s1` through a TCP proxy. Give Ann's client an *assigned* record: either call `write-checkpoint2.json` once (`assigned`), or just keep a stream open until the cluster gives it a number unasked (`unasked`). Close the proxy, so that the app can write to `s1` and the leader cannot read it. Ann's write: `UPDATE t SET n = 1` on `s1`. POST `/sync/checkpoint-request` with number 2: 503. Repeat the same number until it gets 200 (after 2 s), with answer A. Bob calls `write-checkpoint2.json`, which succeeds. Ann connects.
- **Seen:** Ann completes a checkpoint whose `write_checkpoint` is above A, with `n = 0`. Her edit is taken back on the device until the shard is read again. Both variants, every run.
- **Control:** if Bob does not ask, her checkpoint stays below A.
- **Takes:** a shard that the leader cannot read but the app can write (a cut link; by reading, also a shard that awaits `adopt`), a client that repeats a refused number and awaits the answer (or a proxy that retries after 2 s), and any other user's upload. By reading, the stock JS SDK counts up at each retry and so does not await such an answer.
- **Cause (read):** `repeated_request::answer` (crates/serve/server/src/write_checkpoints/repeated_request.rs, `RequestKind::New`) answers just above the present floor without the leader, and leaves the record `Assigned`, which carries the floor. That is safe only if a prompt refusal means that the floor cannot rise. With several sources it can: the first source is up, and `Meeting` lets through everybody who does not need the lost shard. Without `tenants`, a `Renew` or a cold start that spares an away source also raises it.
- **Passes if:** a new number of a client whose record is `Assigned` is not answered while the floor can still move, or the leader first freezes that record.
