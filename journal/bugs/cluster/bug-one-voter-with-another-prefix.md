# One voter's wrong slot prefix stopped the cluster

Found by an independent test of replication, by a model.

## How it showed

A voter with a mistyped `slot_name_prefix` led for a while, and made a second slot and record. Once its file was mended, every leader
refused the real source as a copy that had been left. A voter that named another publication would have changed what tablets get.

## Cause

Neither setting was in the replicated state. Under another prefix the source looked like one that had lost its slot, which begins an
epoch, and the real record kept the old one.

## Fix

The state holds both. A leader with others touches nothing, and so hands over the lead, unless it finds that most voters have the same.
Asking for `adopt` would have been simpler, but would have broken a deliberate change, which needed no command. A node that runs alone
is always most of the voters, so it must be able to take a typo back: after a change of prefix, the slot and the epoch that are found
under it count for nothing.

## Cost

A deliberate change waits up to 2 s for the voters' answers. It still leaves the old prefix's slot, which may be a clone's original.

## Tests

`leaving::another_slot_prefix_or_publication_is_used_only_once_most_voters_have_it`,
`source_settings::a_slot_prefix_that_every_voter_is_given_is_taken_up_unasked`
