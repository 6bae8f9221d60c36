# A list of hosts was taken for one address

Found by an independent test of the operator's tools, by a model.

## How it showed

With two hosts in `uri`, a restart of the first made the leader follow a stale snapshot on the second, with no `adopt`. And after a
failover, an old primary that had started again stopped every tablet: each new leader reached it first, refused it, and never tried
the other. `status` named both hosts, and advised `adopt`.

## Cause

The address by which a restore is told from a copy was the whole list. The search for a primary ended at the first that answered.

## Fix

The address is the host that answered. Only a promoted standby that lags still counts as known for being in the list. A host that is
refused goes to the back of the list, for the witness too. If two are refused in turn, `adopt` refuses, as it could mean either.

## Cost

A leader that tries a refused host first takes one more attempt to connect.

## Tests

`leaving::a_stale_copy_is_not_read_for_being_listed_beside_the_source`, `leaving::an_old_primary_that_is_listed_first_does_not_hide_the_new_one`
