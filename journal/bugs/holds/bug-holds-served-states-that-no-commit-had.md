# Held tablets were served states that no commit had

**Found by** a model, in a record of tablets' checkpoints under migrations and faults.

**How it showed.** In a hold that needed an operator or lasted 10 s:

- One delete emptied a joined bucket, and a deploy that added a column emptied its table.
- A move between crews showed the rows of neither.
- A revocation emptied a table that was still granted, or left out a stream that the tablet had subscribed to.
- A new user was sent a row that had been made private before she connected.
- A timed grant ended 11 to 36 s late, since each new leader counted the hold's 10 s afresh.

**Cause.** A held tablet got its buckets from the checkpoint before the hold, and its revocations from the newest. The checker and the drill had been taught to excuse that.

**Fix.** [A held tablet waits](../../decisions/holds/held-tablets-wait.md), and the judges have no excuse for holds.

**Tests.** `a_tablet_whose_rows_are_held_sees_no_part_of_a_commit_before_the_rest` and its twin for lookups, `every_checkpoint_is_exact_and_only_the_readers_of_a_held_definition_wait`,
`held_tablets_get_no_wrong_state_and_no_reset_from_restarted_and_new_nodes`, and the `a_held_tablet_…` tests of timed grants.
