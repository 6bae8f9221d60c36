# A node whose tablets' threads hung passed its probes

**Found by** reading, as a part of K15 of the list of 0.5.0. No such hang has been seen.

**Cause.** The admin port has threads of its own, and its probes did not look at the others.

**Fix.** The tablets' threads beat four times a second, in the task that also accepts connections. The control threads count the seconds since. After 10 every probe fails, and after 30 the
node exits, since nothing else ends its streams. They count their own ticks and not the clock, so a pause of the whole process does not count.

**Test.** `a_node_whose_tablets_threads_hang_fails_its_probes_and_then_gives_up`. It fails without the check. The exit of the real program is not tested.
