# A voter and a former one waited for each other after a restore

**Found by** the simulation, with `--disasters --seed 740016007` at b281efb5. Nothing was lost, but the cluster never started.

## Cause

A voter had been removed, and then all three disks were restored. The removed one held the most. Of the other two, one was empty, and the other's log ended in the middle of an earlier try at that removal.

That log still counted the former voter, saw that it held more, and waited for it. The former voter steps in only if no recorded voter can lead, so it waited too.

## Options

| Option | Outcome |
| --- | --- |
| The voter starts without the former one | With no archive, that loses what only the former voter holds. Not built. |
| **The former voter steps in if each voter that could lead is waiting for it** | Chosen. It hands over by joint consensus, as before. |

## Test

`a_former_voter_steps_in_for_a_voter_that_waits_for_it`. The seed passes too.
