# A write in an outage kept a revoked device's rows

It is what [an earlier fix](bug-one-write-defeated-a-revocation.md) left, and this one replaces that.

**How it showed.** With the source stopped, an app in `checkpointMode: 'requests'` wrote a row and was revoked. It showed every row until the source came back. So did the Rust SDK, and any other client.

**Cause.** A client that has written applies no checkpoint until one carries the number that it awaits, and no number can be published without the source. The earlier fix answered
`write-checkpoint2.json` with the device's last number. That took a stock user agent, and could not serve a client that chooses its numbers, whose answer must be at least what it asked for.

| Option | Judgement |
| --- | --- |
| Repeat the last number, as before | It covers one of two modes, and only some SDKs. It needed a module, a second rule for SDKs that have dropped their token, and a warning in `devices list`. |
| Carry 2⁶³ − 1 only while the source is away | Numbers would rise in the usual case. But a node would have to guess that the client cannot get its number, and an SDK with no token cannot get one at any time. |
| Carry it only for stock SDKs | Other clients would keep their rows, which is the bug. |
| **Carry it in every empty checkpoint, unrecorded** | Chosen. One rule, and the three special cases go. |

The earlier entry turned this down because the number goes back at `--undo`. By their source, the SQLite core and the standalone JavaScript client both compare against the last number that they saw,
not the highest. The core also forgets that number at each local write.

**Two things that the first plan missed.**

- The core passes over a checkpoint that arrives while an upload is queued. The JavaScript SDKs try it again only after they have been given a number. So a device whose upload ended after its empty
  checkpoint kept its rows for the whole outage, which the old answer had prevented in one mode. The empty checkpoint is now repeated every 10 s, as a diff and a completion.
- The core overwrites its last number only if a checkpoint has one. So after an undo, a device with no record carries 0. The node knows such a device by the undone order, which the list keeps.

**Cost.** A client of one's own that remembers the highest number must stop doing so, or its edits flicker after an undo. Between an undo and the next complete checkpoint, an SDK may apply a partial one that
lacks a write which it made while it was revoked. Those rows are a true state of the source.

**Tests.** In `testing/sdk/devices.test.ts`, `every SDK is emptied after a write while the source is away…` runs all ten clients, in each mode that they have, and `a device whose upload ends after its empty checkpoint…`
needs the repeat. `a_revoked_devices_checkpoints_release_every_write_and_an_undo_brings_its_own_number_back` checks the numbers.
