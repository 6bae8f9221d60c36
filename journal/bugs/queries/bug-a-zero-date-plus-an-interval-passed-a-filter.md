# On MySQL, a zero date plus an interval passed a filter

A tester of 0.5.0 found it. `published + interval '1 day' <= now()` gave a draft whose date is `0000-00-00`. So did `9999-12-31` plus a day under `>
now()`. MySQL makes NULL of both sums.

**Cause.** A date that does not exist was given a place in time so that it could be compared, and sums started from that place. Nothing bounded a sum.

**Fix.** Any step from such a date gives NULL. On MySQL's rows, a sum after 9999 does too.

**Cost.** A node does not know its source, so a column of MySQL's plus an interval from a request or another table is refused. The interval can move
to the other side.

**Test.** The random comparison on MySQL now adds intervals, and has the last day of 9999.
