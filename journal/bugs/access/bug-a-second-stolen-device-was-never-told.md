# Revoking one device kept the user's next from being emptied

**Found by** a model, in the test of the access fixes.

**How it showed.** Two stolen devices were revoked 6 s apart. The second kept every row. So did a device whose id was first mistyped.

**Cause.** The first order refused the user's tokens, so the other stream was asked to reconnect. That makes an SDK drop its token, and it could get no other.

**Options.** Emptying every device whose token is refused takes the honest tablets' rows too. Every way of asking an SDK for a new token makes it drop the old one.

**Fix.** No new token would do for 30 s anyway. So the stream is paused for that long, with keepalives only, and is asked to reconnect afterwards. An order within that time
empties it. A later one finds it without a token, like any device that is offline, and the list says so. The manual gives the steps for several devices.

**Test.** `a_stream_whose_token_is_refused_keeps_it_until_a_new_one_would_do_and_so_can_still_be_emptied`.
