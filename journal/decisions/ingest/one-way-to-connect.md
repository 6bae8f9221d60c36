# One way to connect

**The problem.** Postgres and the connectors each told their own story of connecting, with the driver and the pipeline in hand, and each had its own judge of whether a server is ours.
The two had drifted: only Postgres read the last published change again after it had waited for the server, although checkpoints go on meanwhile with any source.

| Option | Outcome |
| --- | --- |
| Have Postgres implement `Connector`, and delete `extension` | Not built. Its schema tracker, 2,700 lines, decides on holds and copies from inside the writer. To go behind `Connector` it would have to say all of that in events. Without that, the small API would only gain about 14 calls for slots and timelines, beside a second door that stays. |
| Move the tracker into the core | Deletes the module, but the core would import Postgres's types again |
| **One story and one judge in the core, and an `Approach` for each kind that only reports** | Chosen |

The driver, the pipeline's `Connecting`, the record's fields, `Evidence`, `Origin` and `Reservations` are no longer visible outside the core. Two judges became one, which has the unit tests of both kinds.
The rule for a slot that a restart would have kept is now a function with no I/O. No mechanism of the history was removed, and the code is no shorter.

Three orders changed. A later timeline is logged once its stream has resumed, and not just before. A publication that was made again is noticed after the record names our slot. And a connector's last
published change is read late, as Postgres's was.
