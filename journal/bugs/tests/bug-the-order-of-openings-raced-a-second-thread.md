# The test of the order of openings raced a second thread

**Found by** a run of the tests at a load average of 100. `a_tablet_that_has_just_lost_its_stream_goes_ahead…` had 68 of 100 tablets served before the reconnect.

**Cause,** by reading. The node had two threads for sessions, and the test compares when sessions end. A hundred empty sessions take a few milliseconds, so one thread can finish most of them while the other,
which has rightly taken the reconnect first, waits for a core.

**Fix.** The node has one thread, so sessions end in the queue's order. The assertion is the same. Nobody else has read the change.
