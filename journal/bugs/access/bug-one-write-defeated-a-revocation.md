# One write kept a revoked device's rows through an outage

**Found by** a model, in the test of the clients and connectors.

**How it showed.** With the source stopped, an app made one write and was revoked. It showed every row 45 s later, and `devices list` said that it had been told to delete them.

**Cause.** At a write, the SDKs' SQLite core sets its target to 2^63-1. The answer to its request for a write checkpoint replaces that, and it applies no checkpoint that carries less.
Without the source we refused that request.

| Option | Judgement |
| --- | --- |
| The leader records a revoked device's number with no marker | Our first plan. Nothing can be published without the source, since the log may end inside a transaction. |
| The empty checkpoint has priority 0, which passes pending uploads | The core deletes no rows at a partial completion |
| The empty checkpoint carries 2^63-1 | By the core's source it would do in both modes, as the core keeps only the last number that it saw. But the number goes back at `--undo`. |
| Answer with the device's last number | Chosen. The empty checkpoint already carries it, and nothing is stored. |

**Fix.** The node does that once the leader has failed to record a number, and a read barrier has shown that the device is still revoked. So a write after `--undo` never gets it.
The number is the record's own and not the floor, whose rises are not sent. With no record it is 0, which a revoked device's checkpoints then carry, as older cores take no number for less than 0.

**Cost.** After an undo within the outage, the device's rows lack what it wrote before the undo, until the source is read again.

## What is left

- **Checkpoint requests.** The answer must be at least the number asked for, because the SDK sets its counter by it at a connect. A stream on another node would have to carry that, and
  nothing can be published. The list now marks such a device until the source answers.
- **Other clients,** and the Rust SDK, which sends no user agent. They were promised rising numbers, and we have not read how they would take a repeat. The list marks them too.
- **Timed grants** cannot be exact. The checkpoint without the grant still has other rows, and lacks the write. An SDK that applies it takes the user's edit off the screen, which is
  what a write checkpoint forbids. One that does not apply it deletes nothing.

**Tests.** `is emptied after a write while the source is away`, on each JavaScript SDK, and `only_a_revoked_sdk_gets_its_last_number_again_while_the_source_is_away`.
