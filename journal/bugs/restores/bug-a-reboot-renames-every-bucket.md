# A reboot of both sides makes every tablet download everything

Fixed by [bookmarks](../../decisions/restores/the-tablet-says-which-history-it-is-from.md). It was [a known cost](../../decisions/restores/a-download-that-outlived-its-checkpoint.md#when-both-sides-go-back-together), which an independent test by a model
reproduced.

## How it shows

Postgres restarts while the voters are down, as when one machine runs both. Nothing is lost, and every bucket gets a new name.

## The cause

A reboot and a restored cold backup leave the same bytes on both sides. After a restore, tablets may hold ids from a history that nobody
remembers, and the new history will use those ids for other ops. So whatever tells the two apart has to come from the tablet.

## The attempt

I wrote a small model of one bucket, with writes, backups, reboots, restores and a tablet that may be cut off at any line. Ids collide as
often as they can. Each design ran the same 50,000 seeds of 30 steps. The model has no tags, no compaction and one node.

| Design | Runs with a wrong row | With a failed checksum | With a download after a mere reboot |
| --- | --- | --- | --- |
| New names, as today | 0 | 0 | 16,715 |
| Keep the names, and trust the checksums | 357 | 7,955 | 0 |
| Also skip a random number of ids | 365 | 5,372 | 0 |
| A witness bucket, with CLEARs sent later | 55 | 1,876 | 0 |
| A witness bucket, with doubtful buckets dropped at once | 0 | 0 | 0 |

**Checksums follow content, which is their weakness here.** The lost history set a row to B and then C, and the new one to C and then B. The
sums are equal, and the tablet keeps C. That takes no luck.

**Fresh randomness has no room.** The model's skips are small, but no larger one mends this: a download that was cut off stands at an id
from *before* the backup, and only its tag shows that it aimed at a lost checkpoint. A tag is an era, and the new history passes through every
era in turn, an hour each, while tablets stay away for days. A finished position has 17 spare bits, which is a chance and no proof.

**Rename once some tablet shows a lost id.** That tablet may come after the new history has passed the id, and then shows nothing.

## The design that held

A request names every bucket that the tablet has stored, and a name can hold any number of random bits.

1. A cold start that is in doubt keeps the names. It draws 128 random bits, and logs them with the last id of the history so far.
2. Every checkpoint then lists one more bucket, named by those bits. It has no rows, and its one MOVE is sent before any other data, at the id of
   the checkpoint that is aimed at.
3. A request's positions count only if the log knows its witness, and neither they nor the witness's own position are past the id at which that
   witness's history ended. With no witness they count only up to the first such start, and only if they have no tag.
4. Otherwise the first checkpoint leaves those buckets out. A client deletes them, and the old witness, as that line arrives. Clearing them later
   is the fourth row of the table: a tablet that is cut off in between has the new witness and the old rows.

The witness was built under the name of bookmark, and is drawn at every cold start.

Test: `cold_starts::a_reboot_of_both_sides_costs_no_download`.
