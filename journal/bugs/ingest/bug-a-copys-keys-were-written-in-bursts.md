# A copy's keys were written in bursts

**Found by.** [The first run of 150 million rows](../../measurements/at-the-limits-of-0-5-1.md) on a capped disk.

**How it showed.** Every half minute of `verify`, all tablets waited for 2 to 8 s. The log's sync stood still while the disk wrote at its limit.

**Cause.** A copy writes 24 bytes a row to a scratch file, and never synced it. The kernel wrote hundreds of megabytes at once, and the log's sync waited behind them. The copy's other scratch file had its own remedy.

**Fix.** Every scratch file that background work writes is synced a megabyte at a time, and that remedy is gone. The longest wait in the same `verify` fell from 8.4 s to 0.8, in one run each.
An open transaction's spool is still not synced, since it usually goes before it is written, and the stream would wait for the syncs.

**Test.** None. It takes a slow disk and gigabytes of keys.
