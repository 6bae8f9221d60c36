# A restored slot prefix undid a deploy

- **Found by** a model, in [a test of restores](bug-signs-of-a-restore-that-went-unused.md).
- **Showed:** The disks and service.yaml went back to before a change of `slot_name_prefix`, and the earlier config was served.
- **Cause:** Each prefix has its own record, and the earlier one knew of nothing later.
- **First fix, in 0.4.1:** A slot's name has the history in it. If our slot is gone or ahead of the log, and the furthest slot of this history is under another prefix, the leader refuses the source and names that prefix. `adopt` overrides it.
- **Test:** `disks_and_settings_from_before_a_change_of_prefix_undo_no_deploy`.
- **Cost:** A cluster whose disks were cloned to read the same database under another prefix needs `adopt` after a restore, or if it finds its slot gone as it connects.

| Option | Outcome |
| --- | --- |
| Mark the earlier record as left | A clone, or one mistyped file, would write to a running cluster's record |
| Ask for a deploy | The later revocations and op ids would still be forgotten. The other prefix's record has them all. |
| Refuse whenever another prefix has read further | Each restart of a clone's original would need an operator |

**What that left.** Disks from the very moment of the change, beside an earlier slot that was never dropped, look like such an original, and the deploy was undone.

**The whole fix, in 0.5.0.** A cold start refuses whenever another prefix has read further in this history, whatever its own slot says. A clone of the disks that reads the same database
is rare, and can start its own history on empty disks. Test: `an_earlier_prefix_whose_slot_continues_the_disks_undoes_no_deploy`.
Refusing at every connect was the first idea. But a log can only lose the change in a cold start, and the wider rule would let a clone stop a running cluster at its next election.

There is still no sign once a failover has lost both slots, or for empty disks, which look like a second deployment.
