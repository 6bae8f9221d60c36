# A restore passed over a sound archive

**Found by** models, in tests of the operator's tools. Each case lost checkpoints that the archive held, and two undid a deploy.

| The archive | Cause | Fix | Test |
| --- | --- | --- | --- |
| Took over 2 s | The record vouched for any disk of the latest start, however old. | It vouches only for one that has reached [its mark](../../decisions/restores/starting-only-on-evidence.md). | `restored_disks_wait_for_a_slow_archive_…` |
| Went away, and the restoring voter restarted | Only memory said that the restore was unfinished. | The head is noted on disk first. | `a_voter_that_restarts_at_any_moment_…` |
| Was not mounted | A missing folder lists as empty. | Each voter notes on disk that it has seen it written. | `an_archive_that_is_not_mounted_…` |
| Had a later start, under the source's old address | It was taken for a clone's, with no word. | The voters wait, and say how to take it. | `both_sides_that_are_restored_at_a_new_address_…` |

The note could have gone into the record. But a MySQL source may keep none, and a record can be lost. Treating every empty archive as a fault would stop the first start with a new one.

In the last case the voters could restore unasked. But if an operator had given the archive to staging, production would then serve staging's config.
A first version also stopped an old region whose archive the standby had taken over. A writer that is still running now ends the wait.

The simulation no longer excuses a cold start that skips an archive in trouble.
