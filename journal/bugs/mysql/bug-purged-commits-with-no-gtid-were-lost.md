# Purged commits that had no GTID never arrived

**Found by** a tester of 0.5.0.

## How it showed

GTIDs were turned off for a delete and on again, and the binlogs were purged. The stream resumed, and tablets kept the row.

## Cause

A purge was judged by `gtid_purged` alone, which has no such commit.

## Fix

A place keeps the number of the binlog file that the stream has reached. If its last transaction is purged, the stream resumes only if at most one
file has begun since. Each change of `gtid_mode` begins a file, so to leave `ON` and come back takes two.

## Cost

An idle database whose last transaction is purged is compared if its binlog rotates twice while no leader reads.

## Tests

`a_purged_commit_that_had_no_gtid_is_a_gap`.
