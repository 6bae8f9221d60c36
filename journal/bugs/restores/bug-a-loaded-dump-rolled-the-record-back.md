# A loaded dump rolled the record back

**Found by** a model, with `mysqldump` and `mongorestore` beside a running cluster.

**How it showed.** After a dump, a deploy and a revocation, the dump was loaded. Tablets followed rightly, but the record stayed as the dump had it. When the disks were
lost later, the revoked user got rows under the earlier config.

**Cause.** The leader checked twice a second that the record named its incarnation, and an older copy of its own record does. A load is ordinary writes, so the stream saw no rollback.

| Option | Verdict |
| --- | --- |
| Compare each field with the log | Every new field would need a rule. |
| Have the watcher remember the last revision that it read | It misses a load within 0.5 s of the only write since the dump. |
| **Remember the highest revision that the connection has read or written** | Chosen. Writes check it too, so none builds on the old copy and hides the fall. |

**Fix.** A lower revision ends the session. The next connect already merges the log into the record. There is no further request.

**Test.** `a_record_that_a_dump_has_rolled_back_is_written_again_on_mysql`. The code is shared by all sources.
