# `erase` missed the earlier of two replicas with one name

- **Found by** a model, in [a test of erasures](bug-erase-missed-replicas.md).
- **Showed:** A replica advertised a name that later led to another. The voters never learnt of it, so `erase` did not reach it.
- **Cause:** It called its own name only once, when nobody answered to that.
- **Fix:** A replica with `--advertise` calls it every 2 s, as a voter does. The cost had been overrated: each handshake is with itself, so none falls on a voter. Calling only until the first answer would miss a name that moves.
- **Test:** `a_replica_that_advertises_the_name_of_a_later_one_is_known_by_its_address`.

An erasure in the few seconds after the second one starts can still miss the first.
