# One DELETE of rows with many readers took each leader past twice its budget

**Found by** a tester of 0.5.0.

**How it showed.** `DELETE` of 600 rows with 15,000 readers each took leader after leader past 512 MB, under a budget of 256 MB.

**Cause.** A deleted row is noted with its whole record, here 1 MB. The notes were read 512 at a time, whatever their size.

**Fix.** Every scan of the row index's ordered keys also ends at 4 MB, in each buffer and on the disk.

**Cost.** One more lookup for each key that a scan finds in a buffer, which was not timed.

**Test.** `a_scan_takes_few_wide_values_at_once_wherever_they_are`.
