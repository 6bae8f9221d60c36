# Priority 0 waited for pending uploads on an open stream

**Found by** an independent test, by a model.

**How it showed.** A device with a stuck upload showed an urgent row only after it reconnected.

**Cause.** The core lets priority 0 pass local writes only at a partial completion. A round sent one only between two priorities, and a live round
holds only the buckets that changed. So an urgent change alone got just the full completion.

**Fix.** A round that has a bucket of priority 0 always completes that priority. Doing so for 1 and 2 as well would cost the device a
transaction and gain nothing, since those wait for uploads anyway.

**Cost.** One short line, and one more transaction on the device, for a round that has only priority 0. As at any partial completion, the app sees
the inserts and updates just before the deletions.

**Tests.** `a_change_to_priority_0_alone_gets_a_partial_completion`, and with the stock SDKs, "shows a change at priority 0 while an upload is stuck".
