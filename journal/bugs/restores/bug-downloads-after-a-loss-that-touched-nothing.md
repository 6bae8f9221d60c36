# Tablets download again after a loss that did not touch them

The first is fixed by [bookmarks](../../decisions/restores/the-tablet-says-which-history-it-is-from.md), and the second is open. The first was a known cost, and an independent check of clients' records, by a model, found the second. Neither gives a wrong row.
The designs below were worked through on paper.

## A cold start without the slot restarts cut downloads

The slot is the only thing that shows what came after the log. Without it, nodes that were merely stopped look just like disks from
before a checkpoint at which some download aimed.

| Design | Counter-example |
| --- | --- |
| Resume if the repair finds no difference | A row went from A to B and back. The download passed over A, and the repair sees nothing. |
| Resume if the record's watermarks equal the log's | They are written once for many ids, so a backup from a minute ago has the same. |
| Write the last id to the record at a clean stop | It would serve for clean stops alone, and only with a leader that stops last. A kill leaves nothing. |
| Write it before each checkpoint | Safe, but every checkpoint then waits for a commit in Postgres. |
| Have the tablet carry the checkpoint that it aimed at | A tag has 17 bits. The [witness bucket](bug-a-reboot-renames-every-bucket.md#the-design-that-held) carries it, and was built. |

Test: `cold_starts::a_cut_download_resumes_after_a_cold_start_without_the_slot`.

## A lost checkpoint resets all of a tablet's buckets

At a completion, a stock client moves every bucket's position to the checkpoint's id. If that checkpoint is lost, each of its buckets
is downloaded again. The manual promised less than that, and now says it.

Take two lost histories with one op each, in Ann's bucket in the first and in Bob's in the second, and let Postgres change the row back. The
disks, Postgres's tables and Ann's request are the same in both, and the slot has passed the change. In the first she holds a wrong row.

| Design | Counter-example |
| --- | --- |
| Resume from the last id before the loss, and let the checksum decide | Every touched bucket fails its check, which the brief forbids, and one in 2^32 passes with wrong rows. |
| Reset only the buckets that the repair changes | The two histories above. |
| Keep the slot far behind, and replay it | It would have to hold the WAL since the oldest backup, and a repair's ops are in no commit. |
| Give each bucket's own last op as the checkpoint | A checkpoint has one id for all buckets. |
| Put a digest of the tablet's heads in its bookmark's name | It would prove that none of them moved. But each live update would rename the bookmark, which is two more lines and two more transactions on the device, and one touched bucket would still cost them all. |
| Remember which buckets the lost stretch touched | None, if something outlives the restore to remember it. `Provenance::vouches_for` already judges each bucket by itself. |

Test: `cold_starts::known_issue_a_lost_checkpoint_resets_buckets_that_it_did_not_touch`.
