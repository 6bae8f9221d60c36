# A deploy lost count of identical rows, and a later delete removed a row that was still there

Found by the ingest simulation (seed 810518 at c7f968f), in a run by a model.

## How it showed

An edited definition gained a query on a table with no key, and kept its buckets, while the log was slow. Seconds later a
checkpoint had rows of no commit. The elections and deploys in between played no part. Release 0.2.0 has the same code.

## Cause

A takeover retires the heir's own buckets and has the table repaired, so tidying and a copy run on it at once. Tidying deletes a
record that has only retired outputs, and its count of identical rows goes with it. The copy then writes the record again, with a
count of one, and leaves the rest to its recount. That reads the row index, which shows only committed entries. If neither change
was committed yet, it saw the old record, whose count agreed with the snapshot, and corrected nothing. The first delete of one of
those rows then took the row from tablets.

## Fix

The recount sends every count above one to the pipeline, which compares it with the record as it is now. A count of one needs no
such care, since a record that is written again starts there. `verify --repair` puts right the counts that were lost earlier.

## Cost

A copy or a verification of a table with no key looks up one more record for each set of identical rows.

## Test

`takeovers::identical_rows_stay_counted_through_a_takeover_on_a_slow_log`
