# A device with no token was listed as told, and kept its rows

- **Found by** a model, in a test of [the last fix](bug-a-second-device-reconnected-and-was-never-told.md).
- **Showed:** One of a user's devices was revoked. A second wrote, got 401 for its write checkpoint, and dropped its token. When it was revoked too, it was sent the empty checkpoint and did not apply it.
- **Cause:** After a write, the SDKs' core awaits 2⁶³ − 1 until it is given a number. We had taken that for beyond repair, since it can ask for none.
- **Fix:** That stream's empty checkpoints carry 2⁶³ − 1. It takes a stock SDK whose stream was paused, or whose token another device's order refuses.
- **Test:** `is emptied after it has dropped its token and written, and gets its rows back`.
- **Cost:** The device's next stream carries a lower number. The core keeps only the last that it saw. By their source, so do the JavaScript, Dart, Kotlin and Swift SDKs.

| Option | Judgement |
| --- | --- |
| Mark such a device in the list | True, but the thief keeps the rows, and the list needs a new format |
| The highest number for every revoked SDK | It would also empty one that writes while the source is away. But every undo would take a number back, from clients that could have asked for one. |
| **Only where the token may be gone** | Plain revocations are as before |

An SDK still applies nothing while it has uploads waiting.
