# After a new enum label, a backfill delayed every tablet

**Found by** a tester of 0.5.0.

**How it showed.** `ALTER TYPE … ADD VALUE` was followed by an update of 2 million rows, which every tablet waited for.

**Cause.** A commit that may be older than a label has its values checked, and so cannot be set aside. That was asked of the table, whose note of the label lasts until the next review, and not of the commit.

**Fix.** One function says whether the open commit is in doubt, both for the check and for setting it aside.

**Cost.** None. A commit that was open when the label was noticed is still applied in order.

**Test.** `a_backfill_with_a_new_enum_label_is_set_aside`.
