# A lifted write checkpoint stood still, and released writes early

**Found by** a model, in the test of the access fixes.

**How it showed.** An app in `requests` mode connected while the source was away. Afterwards its own write was undone on screen and came back, and `waitForSync` ended without
the commit before it.

**Cause.** We took an SDK to count on from each answer. It does so only from the one at connect. A client that was enrolled later went on with its own numbers, and from
1,024 up those were all lifted to the same one. Answering a connect without the leader made that enrolment likely.

**Options.** Undoing that answer stops such apps in every outage. Ending the stream at an enrolment costs every other client a reconnect, and a request can still come first.
A higher answer to every request would let a late duplicate release the next write.

**Fix.** A lifted number always equals the chosen one modulo 1,024, and follows it forwards. A request that is up to 16 behind counts as overtaken. So a client that
has not reconnected since its lift, and has 1,007 to 1,023 requests fail in a row, can still have up to 17 answered early.

**Test.** `a_client_that_never_takes_up_its_lifted_number_gets_a_higher_one_for_each_new_request`.
