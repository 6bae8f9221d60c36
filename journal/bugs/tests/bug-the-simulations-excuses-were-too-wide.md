# The simulation's judges excused too much, and three times too little

**Found by** a reader of 0.5.0, and by 3,000 new seeds with `--disasters --tenants`.

## Narrowed

| Excuse | Was | Is |
| --- | --- | --- |
| An op id is used again, or an announced checkpoint goes back | Any id, after any loss of the source's | Only the ids whose reservations the source lost |
| `adopt` or `deploy` is asked for | For the rest of the run, after any loss or any sign of one | Until a leader has read on for 3 s, unless some disk has gone back |

A quarter of the promoted standbys have now been restarted just before, which is the hard case for a proof. That counts as a sign.

## Kept

| Excuse | Why it is needed |
| --- | --- |
| A backup from before the first slot undoes a deploy | Beside empty disks, that is exactly a first start |
| A second start hides a restore | The backup may have the last write of the record. `a_second_recovery_hides_no_restore…` demands the other case |

## Widened

| Seed | What the judge had wrong |
| --- | --- |
| 88205001284 | The operator had adopted the loss. A backup with the commit then came and went while no leader ran, and the judge wanted a second `adopt`. |
| 88205001158 | A leader dropped its own slot to make it again, and was then replaced by older disks. That looks like a base backup, as when a successor drops the slot. |
| 88205000616 | A node held a damaged log of an earlier cluster, and rightly asked to be emptied. The operator waited for it to take the later cluster's archive instead. |

## Read again, and narrowed

A model that had written none of them checked those three, and the excuse for a restarted standby, which was a fourth widening.

| Excuse | Verdict | Now |
| --- | --- | --- |
| Commits go back after `adopt` (88205001284) | Too wide. After one `adopt`, any later restore could take any commit back. | The new rows must be of a branch that keeps all which the adopted one had kept. |
| `adopt` is asked for beside a slot that a leader had dropped (88205001158) | Too wide. The guarantees say that a lost slot needs nobody. | Only if some disk has gone back or been lost |
| A node with another cluster's data is emptied (88205000616) | Right. It excuses only a stall after a disaster, and no node may overwrite another cluster's data unasked. | The same |
| `adopt` is asked for after a restarted standby was promoted | Too wide. It hid the loss of two of the three proofs. | Only if the leader that asks was not reading the source at the promotion, and there is no slot or some disk has gone back. It lapses once a leader has read on. |

The third proof is a write of the record after the last change, for which a storm's application never pauses. `nor_does_it_if_the_standby_has_just_been_restarted` demands each of the three.
