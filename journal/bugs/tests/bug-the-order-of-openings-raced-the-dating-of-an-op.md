# The test of the order of openings raced the dating of an op

**Found by** a run of the tests at a load average of 100. `a_tablet_that_has_just_lost_its_stream_goes_ahead…` had 68 of 100 tablets served before the reconnect.

**Our first guess was wrong.** The node had two threads for sessions, and the test compares when sessions end. A hundred empty sessions take a few milliseconds, so one thread can finish most of them while the other,
which has rightly taken the reconnect first, waits for a core.

With one thread it failed again, with 98.

**Cause.** A node dates its checkpoints ten times a second. The other tablets could connect before the reconnect's op had its date, and were then rightly ahead.

**Fix.** The test waits for that date. It keeps the one thread. Of 40 copies at once, 7 failed before, and none of 80 does now. The assertion is the same. Nobody else has read the change.
