# A known read replica with a new disk waited for the source

**Found by** a tester of 0.5.0.

## How it showed

Postgres was down and the lead had moved. A replica on an empty disk got no data, although its name was in the record.

## Cause

A new leader knew which names were recorded only from a read of the record. Its own list could not stand in, since a name went there before it was recorded.

## Fix

A name joins the list only once it is recorded, or has data. While the source is down, the list stands in.

## Cost

None.

## Tests

`a_known_replica_is_filled_while_the_witness_is_down`.
