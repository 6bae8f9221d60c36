# A restored slot prefix undid a deploy

- **Found by** a model, in [a test of restores](bug-signs-of-a-restore-that-went-unused.md).
- **Showed:** The disks and service.yaml went back to before a change of `slot_name_prefix`, and the earlier config was served.
- **Cause:** Each prefix has its own record, and the earlier one knew of nothing later.
- **Fix:** A slot's name has the history in it. If our slot is gone or ahead of the log, and the furthest slot of this history is under another prefix, the leader refuses the source and names that prefix. `adopt` overrides it.
- **Test:** `disks_and_settings_from_before_a_change_of_prefix_undo_no_deploy`.
- **Cost:** A cluster whose disks were cloned to read the same database under another prefix needs `adopt` after a restore, or if it finds its slot gone as it connects.

| Option | Outcome |
| --- | --- |
| Mark the earlier record as left | A clone, or one mistyped file, would write to a running cluster's record |
| Ask for a deploy | The later revocations and op ids would still be forgotten. The other prefix's record has them all. |
| Refuse whenever another prefix has read further | Each restart of a clone's original would need an operator |

**What is left.** Disks from the very moment of the change, beside an earlier slot that was never dropped, are such an original: `known_issue_an_earlier_prefix_whose_slot_continues_the_disks_undoes_a_deploy`.
Nor is there a sign once a failover has lost both slots, or for empty disks, which look like a second deployment.
