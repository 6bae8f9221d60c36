# What masks, roles and clocks cannot do

A model listed these from the manual. One part had a fix, and the rest have none.

## A word as the mask of a missing column (KB43): fixed in part
`*, 'hidden' AS ssn` over a table that was loaded with `tax_id` sent `tax_id`, since only a blank counted as a sure mask. Words that say that a value is withheld now count too, and `*` then gives only `id`.
The test is `a_mask_of_a_name_that_was_never_seen_leaves_out_all_that_it_may_be_meant_for`.

Any other word is byte for byte `*, 'todo' AS kind`, which the manual of 0.4.0 allows. Refusing both would hold every such config at the upgrade.

## Values that a migration moves into a listed column (KB42, KB43)
After `UPDATE people SET nick = ssn`, or an unlogged swap of two names and places, the catalog is as it was. The rows are what an app's own writes to `nick` could have made.
We weighed refusing `*` beside a mask on MySQL. But its replacement, `SELECT id, nick`, sends the same values after the same swap, and so does the source itself for either query.
Comparing each value with the masked ones would need all of those kept, and would hide a nickname that happens to equal one.

## Two roles give less than one (KB27)
Nothing leaks, and each query's row reaches the tablet. The stock client shows one copy of a row, and a bucket is the same for all its readers. So a merged row needs a bucket for each set of roles.
That is the third query which [the warning](../../decisions/queries/two-roles-give-less-than-one.md) asks for. Adding it unasked would take 2^n definitions, and a guess where two queries give one column different values.

## Both clocks jump ahead together (KB123)
The source's `now()` has then jumped, and the source itself gives those rows. The leader's monotonic clock would show the jump. But it shows just the same when a slow clock is set right, or a machine wakes,
and then following the old time would keep ended grants alive. The other voters' clocks could tell the two apart only where they have another time server. We have not built that vote.
