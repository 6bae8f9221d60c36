# A user's id gained rows with no warning

- **Found by** the differential test against PowerSync's rules package, in 47 of 20,000 configs.
- **How it showed.** Since the id `"1"` equals the integer 1, that user has rows which PowerSync Service does not sync. `validate` said nothing.
  It matters most where one bucket parameter is a user's id in one query and a team's number in another: user `"1"` gets team 1's rows.
- **Cause.** The review had no warning for the new meaning. It also forgot that a bucket parameter is the id, unless every parameter query said so.
- **Fix.** The review names each equality of a number with a value that may be the id. It names no difference in `homes` and `of_user`, which PowerSync lacks.
- **A warning was not enough** for the shared parameter, since an upgrade gave those rows with no deploy. There a text id no longer stands for a number, as in 0.5.0.
  The review names the two casts. To refuse it would have held working configs, since a config has one verdict in service and at a deploy. `user_ids::an_id_does_not_stand_for_the_number…` shows it.
- **A wrong guess** was that a row's arrays need no warning, since a text id does not look under the integer there. A definition's data queries share
  their buckets, so `owner = bucket.p` gives the integer's bucket to `bucket.p IN nums` too.
- **What no warning can name.** `auth.user_id() IN auth.parameter('admins')` differs only if that array has numbers. The test then asks PowerSync again,
  with the id's text beside its integer in the request's arrays, and demands those very rows. As everywhere, `true` in an array counts as 1.
- **The excuse for a NULL id** held for any config with `AS id`. It now holds only if a row was left out with the error "the id is NULL".
- **Cost.** One more warning for each such comparison.
- **Tests.** `review::a_user_id_that_meets_a_number_is_named_as_a_difference`, and `against_powersync`.
