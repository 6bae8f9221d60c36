# Half of a transaction that MongoDB had lost was published

**Found by** a tester of 0.5.0.

## How it showed

MongoDB was restored to just before a transaction of 30,000 documents, of which the log had 8,000. Tablets got those 8,000.

## Cause

The stream reopened the unfinished transaction and committed it at the next barrier. Only the event before it had been proven.

## Fix

A cursor names the reign of its primary: a hash of the process and the election. An unfinished transaction is resumed only in the same reign, and is
otherwise a gap. To look for its first change again would not do, since one of our transactions can take in many of MongoDB's.

## Cost

An election or a restart in the middle of a transaction that spans entries costs a comparison.

## Tests

`a_restore_to_just_before_an_unfinished_transaction_needs_nobody`, in the contract of every source.
