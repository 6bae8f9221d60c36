# A stale archive vouched for a restore

- **Found by** a model, in a test of restores.
- **Showed:** Postgres and the disks were restored to before a deploy that the archive had missed. Postgres showed the restore, and yet the earlier config was served.
- **Cause:** Any of the cluster's log in the archive turned [the guard](../restores/bug-a-restore-of-both-sides-passed-for-a-reboot.md) off, even if the archive had been away since long before the backups.
- **First fix, in 0.4.1:** It must be the latest of the three. It must hold all of the disks' log, and that must have a later write of the reservations than Postgres has. MySQL and MongoDB seem restored only to a log that is ahead of them.
- **Tests:** `an_archive_that_is_no_later_than_a_restored_postgres_does_not_vouch_for_it` and `an_archive_that_is_older_than_restored_disks_does_not_vouch_for_them`.
- **Cost:** One needless `deploy` if Postgres is restored to after the last write of the reservations, or if the source alone is restored beside killed voters whose last entries the archive lacks.

**What that left.** Take two histories. In one, everything is lost at noon. In the other, the archive goes away at noon, a deploy follows, and then everything is lost. The backups and the archive have the same bytes in both.
So a whole fix must either stop the first or forbid the second.

| Option | Outcome |
| --- | --- |
| **Let no archive vouch** | It is whole, and deletes code. But every restore of the source beside a sound archive would need an operator, where 0.4.0 promises that none does. |
| Activate no deploy until the archive has it | An outage of the store would keep access from being narrowed, and holds from being ended. Revocations could not wait at all. |
| Go by the age of the archive's last write | A timer would decide a loss, and every real restore takes longer than any useful bound |
| Require it to be later than both backups, as 0.4.1 does | An archive that has been away for longer than the gap between backups no longer counts, but one that went away after both still does |

**The whole fix, in 0.5.0.** No archive vouches. A cold start beside a source that seems restored always asks for a `deploy`. The first choice gave too much weight to needing no
operator: nobody restores a database without one, and the price is one command. The archive still brings back whatever it has, so tablets keep their buckets.
That deleted `is_archive_behind`, the record's `began_unarchived`, and the path by which a cold start told ingest about the archive.
Test: `an_archive_that_missed_a_deploy_does_not_vouch_for_earlier_backups`.
