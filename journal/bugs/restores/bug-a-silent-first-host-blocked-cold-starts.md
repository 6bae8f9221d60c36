# A silent first host blocked every cold start

- **Found by** a model, in a test of [the fix for old primaries](bug-lost-disks-followed-the-old-primary.md). 0.4.0 has it too.
- **Showed:** The first host in `uri` had died without closing its connections, and the cluster had followed the second. After a restart of most voters, nobody was served.
- **Cause:** A call to the record is given up after 10 s, which is also the default `connect_timeout`. So each call ended just before the second host's turn, and the next began at the first again.
- **Fix:** A host that has been silent for 5 s is tried last from then on, even if its attempt is given up.
- **Test:** `a_cold_start_gets_past_a_first_host_that_is_silent`.

A longer limit for the call would fail again with a third host or a longer `connect_timeout`. Trying all hosts at once would let a race choose between two primaries.
