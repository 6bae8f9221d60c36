# The judge nearly ran out of time

**Found by** full runs of the tests on a busy host. The two tests that lose every disk beside a lagging archive took 539 and 596 s, where a test is ended after 600. On a still busier one they were ended.

**Cause.** Most of that was the judging. A slower run has more commits, so more changes of team, each of which has a whole tablet compared: 30 million rows, on one thread.

**Fix.** The checker is built with full optimisation, parses a row once, and shares a whole tablet among six threads. It compares the same rows by the same rules, and no limit was raised.
The tests with planted bugs still find each. Nobody else has read the change.
