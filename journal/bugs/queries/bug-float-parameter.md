# A double in a request was read one unit off

Found by independent tests of the clients and of rules and access, by models.

## How it showed

`x = subscription.parameter('x')` with 121.52807123852625 gave the row that has the double just below. So did one random double in
six.

## Cause

By default `serde_json` parses floats quickly rather than exactly. Postgres's values were parsed exactly.

## Fix

The workspace turns on its `float_roundtrip` feature, which covers tokens, requests, and an asker that is printed and parsed again.
Nothing stored depends on it.

## Cost

Floats in requests parse more slowly. Rows do not take that path.

## Tests

`expressions::a_double_in_a_request_finds_the_row_that_has_it`
