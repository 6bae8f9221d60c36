# A replicated transaction hid a restore of MySQL

**Found by** a tester of 0.5.0.

## How it showed

A primary that also replicated another team's database was restored. Once the application had used the lost GTIDs again, the lost row left the tablets unasked.

## Cause

Only the last transaction was compared, and replication had brought that one back with its GTID and time.

## Fix

A place keeps the last transaction of each origin, up to eight, and each that is still in the binlog must have the same time.

## Cost

One scan of a binlog file for each origin, after a restart or a failover.

## Tests

`a_reused_gtid_is_noticed_although_a_later_replicated_transaction_is_back`.
