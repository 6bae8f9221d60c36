# The leads on serving of 0.5.0

The testers of 0.5.0 read these in the code, and had no time to try them.

| Lead | Outcome |
| --- | --- |
| A request of thousands of buckets that takes over 30 s on the uplink never arrives | **Fixed** for HTTP. Each byte that has come adds to the limit, at 4 kB a second. `a_large_request_may_take_longer…` shows it. The fix's tester sent most of a body at once, and trickled the rest to hold a stream's place, so no time can now be saved up. One user's unfinished bodies still cannot be shed, as in 0.5.0. A WebSocket's opening frame still has 30 s. |
| A compressed step keeps its buffer's whole capacity, and is charged only its length | **Fixed.** The buffer is cut down if over 16 kB is unused. `a_long_line_that_compresses_well…` shows it. |
| With TLS, the admin port's handshake waits in a batch that the tablets' threads send | **Fixed,** with no test. That port exists to answer while those threads are busy, and no longer batches. |
| A full disk answers a snapshot with 413, which a client takes as final | **Fixed.** Only a snapshot that no node could make gets 413, and this one gets 429. `disk_is_shared_between_users…` had asserted the 413. |
| Three or four slow tablets with a 10 MB row hold the pool for large lines | Stays. Their rows really are in memory until the socket has taken them, so a smaller charge would be false. Only other rows of over 1 MB wait, and a tablet that reads nothing for 10 s is dropped. |
| A row that takes longer on the link than a token lasts never arrives | Stays. A stream may not outlast its token. At 400 kbit/s and a token of five minutes, that is a row of 15 MB. |
| One user's invented position opens up to 256 eras | Stays. It takes a user who forges requests, and then a loss of both the source and the disks, and costs a download. |
| The first reader of a shared lookup is charged all of it | Not tried. That user is turned away first when memory is short. |
| Under a low limit on open files, one user's snapshot parts count as the node's own files | Not tried. |
