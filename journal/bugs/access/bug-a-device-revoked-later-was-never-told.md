# A device that was revoked over 30 s after another kept its rows

**Found by** a model, in the test of the access fixes. It is what [the first fix](bug-a-second-stolen-device-was-never-told.md) left.

**Cause.** After its pause, a stream with a refused token was told to renew it, and was closed 4 s later. The SDK had dropped its token and could get no other, so nothing reached it again.

**A wrong guess.** We took dropping the token for leaving. The SDK's source shows that it keeps its stream for as long as `fetchCredentials` throws. It was our close that lost the device.

| Option | Judgement |
| --- | --- |
| Empty every such stream first | Honest tablets would lose their rows, perhaps just before they go offline |
| Ask for no new token until the old one expires | They would wait for up to a day |
| Repeat the notice with each keepalive, and leave the stream open and paused | Chosen. An honest tablet leaves by itself. |

Only stock SDKs with the Rust sync client are treated so. A client that ignores the notice would wait until its token expires, so any other's stream is ended as before.

**What is left.** An SDK whose `fetchCredentials` returns null closes the stream itself, and sends no request without a token. Until it is asked, it cannot be told from an honest one.

**Test.** `an_sdk_that_gets_no_new_token_is_asked_again_and_can_still_be_emptied`.
