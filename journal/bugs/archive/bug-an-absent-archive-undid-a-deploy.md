# An archive that was away for 2 s undid a deploy

Postgres and the disks were restored to before a deploy, while the archive did not answer. The voters waited 2 s, started from their disks, and served the
earlier config. The wait was short because a power cut looks the same, and an absent archive must not hold up a restart.

| Option | Verdict |
| --- | --- |
| Wait longer | Any bound fails in the same way. |
| Always wait | An outage of the store would turn each restart of a majority into an outage of ours. |
| **Wait unless the record vouches for the disk** | Chosen |

The record remembers the last deploy. If Postgres has run ever since it was written, and the disk has reached the record's cold start, then the archive can know of
no deploy that the record does not. Otherwise it may be the only witness, and the voters wait for it. The price is that a reboot of both sides waits for an archive that is
away or damaged. `status` says so, and removing the setting ends the wait. An archive whose first upload has not finished holds nothing, and stops nobody.

That left restored disks to start by themselves beside an intact Postgres. [Now they always wait](bug-a-young-backup-passed-over-the-archive.md).

Test: `a_deploy_outlasts_a_restore_of_both_sides_while_the_archive_is_away`, which failed with "the earlier config is served again".
