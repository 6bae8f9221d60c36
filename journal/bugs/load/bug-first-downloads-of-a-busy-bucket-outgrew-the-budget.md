# First downloads of a busy bucket took a node far past its memory budget

**Found by** a tester of 0.5.0.

**How it showed.** 16,000 new tablets slowly downloaded one bucket of two million rows, with 20,000 edits a second. A node of 1,024 MB passed 1,500, while it counted 226.

**Cause.** A download needs the set of PUTs that are superseded at its checkpoint. Whole records shared theirs. For the memtables, and for a record that went past the checkpoint,
each cursor built its own, and nothing charged for it. Two siblings showed while it was being fixed: a shared set that the cache had dropped was built again beside the copies
still in use, and a stretch of up to 16 pages of small rows kept a private list of up to 700 kB.

**Fix.** [Shared pieces](../../decisions/load/what-downloads-know-to-be-superseded.md), with one copy of each, all counted in the sessions' part.

**Cost.** A download of a bucket that is being edited tests each PUT against about six more bitmaps. It no longer scans the memtables for itself. Neither was timed.

**Test.** `downloads_share_and_are_charged_for_what_they_know_to_be_superseded`, under a counting allocator, with each tablet's rows compared. 300 downloads held 8.5 MB before, and hold 1.5.
