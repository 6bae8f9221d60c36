# Behind the shipped HAProxy config, a node kept the stream of a tablet that had left

**Found by** a tester of 0.5.0, who also proved the cause.

**How it showed.** 60 tablets hung up and came back a second later. A node that takes 100 streams still had the 60, and refused 20.

**Cause.** Without `option abortonclose`, HAProxy passes on no hang-up until a write to the client fails.

**Fix.** deploy/haproxy.cfg has that option.

**Test.** `haproxy_passes_on_a_hang_up_at_once`. It failed before.
