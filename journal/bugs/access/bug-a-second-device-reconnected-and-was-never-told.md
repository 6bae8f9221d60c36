# A second stolen device that had reconnected kept its rows

**Found by** a model, in the test of the access fixes. It is what [the last fix](bug-a-device-revoked-later-was-never-told.md) left.

**Cause.** The first order refuses the user's tokens. An open stream was paused, but a new one got 401, at which an SDK drops its token.

**Fix.** A stock SDK's new stream is let in and paused before its first step, like an open one. It is asked to renew no sooner than 3 s after it came, since an app that caches its token would otherwise reconnect in a tight loop.
A session now checks its standing at its first step even if the store has counted no change, as after a restart.

**What is left** cannot be fixed. An honest tablet must be asked for a new token, every way of asking makes an SDK drop the old one, and until the second order the two look alike.
With neither a token nor a stream it sends nothing, and after a write it cannot ask for the number that it awaits. A 503 for a checkpoint request would save the token, but it also ends the stream on which an honest tablet is asked.

**Tests.** `an_sdk_that_connects_with_a_refused_token_is_sent_nothing_and_can_still_be_emptied`, and `known_issue_a_second_stolen_device_drops_its_token`.
