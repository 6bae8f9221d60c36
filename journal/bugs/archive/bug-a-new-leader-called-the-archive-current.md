# A new leader called the archive current

**Found by** a model, in a test of the operator's tools. After each election in an outage of the store, `status` said Healthy for 20 s, and the lag began at 0.

**Cause.** A leader counted from its own start.

**Fix.** It counts from the head's time. Until it has read one, the lag is unknown: the metric is absent, which the example alert covers, and `status` lists a problem at the first failure or after 3 s of silence.
An infinite lag would not pass through JSON. Passing the lag between nodes would not outlast a restart of all.

**Test.** `a_new_leader_claims_no_lag_for_an_archive_that_it_has_not_reached`
