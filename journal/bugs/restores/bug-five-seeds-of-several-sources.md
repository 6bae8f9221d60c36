# Five seeds failed in disasters with several sources

**Found by** a tester of 0.5.0.

## How it showed

Five of 2,400 new seeds failed.

## Cause

| Seed | Cause | At fault |
| --- | --- | --- |
| 77100240149 | A rival on an older archive had accepted a restored server, and its later epoch excused the loss of our commits | The system |
| 77100120175 | A backup of a standby that had just been promoted had no slot, and the promotion explained that away | The system |
| 77100050168 | [The voters elected for ever](../cluster/bug-voters-elected-for-ever-beside-another-owner.md) | The system |
| 77100120182 | A second failover brought lost commits back, and the judge began no branch for that | The judge |
| 77100260103 | A tenant's problem quoted a shard's request for `adopt`, and the operator took it for the first source's | The judge |

## Fix

The record's origin keeps the last epoch that began by `adopt`, and only that excuses old disks. A promotion explains a missing slot only if the server has not recovered past it.
The judge begins a branch whenever the commits change, and the operator reads only problems of a source's identity.

## Cost

Old disks beside a server that was adopted under 0.5.0 ask for `adopt` again.

## Tests

`seeds_that_once_failed_hold`. A seed's story changes with the system's timing, so `a_backup_of_a_promoted_standby…` tells the second directly.
