# Sealing took a user past her limit of buckets

- **Found by** a model, in a test of the upgrade from 0.4.0 with [sealed names](../queries/bug-names-showed-hidden-values.md).
- **Showed:** Two queries went by a user's 5,100 crews, and one masked the crew. She had 5,101 buckets on 0.4.0. The upgrade made that 10,200, so she was refused for good, and kept rows that were then revoked.
- **Cause:** Queries that hide different parts get definitions of their own, and each one's buckets counted against the limit.
- **Fix:** The buckets that sealing splits off count only towards the limit in bytes, as those of ends do.
- **Test:** `buckets_that_sealing_splits_count_as_one`.

| Option | Outcome |
| --- | --- |
| Tell operators to raise the limit first | That was the first answer. It is a warning, and a loss of the disks can split buckets with no upgrade. |
| Do not split | A row that shows the value would tell what the sealed name stands for |
| Multiply the limit by the number of parts | Users of unsplit streams would get more than the operator allowed |
| **Count the first part only** | Whoever was within the count still is |

**What is left:** a split-off bucket past the count takes about 100 of the 400 bytes that each allowed bucket has. So a user at the very limit can have about four parts.
