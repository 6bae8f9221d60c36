# `lower` changed letters that the collation C leaves alone

- **Found by** a model, in the test that has Postgres as its oracle.
- **Showed:** `lower(a) != b` gave the row with `ÉA` and `Éa`, and a denial by `lower(a)` missed `Éa`.
- **Cause:** The catalog did not say which letters have a case. `C.UTF-8` sorts as `C` does, but knows them all.
- **Fix:** It says so now. A comparison within one row keeps to ASCII, and a denial files its own values in both forms.
- **Test:** `only_ascii_has_a_case_under_the_collation_c`.

| Option | Outcome |
| --- | --- |
| ASCII everywhere | Nodes lower a claim with no types, so `lower(who) = lower(claim)` would stop matching `É` with `É`. That lifts more denials than it mends. |
| ASCII within a row, always | The compiler has lowered the constant of `NOT ILIKE 'É%'`, which would then give out `École`. Such comparisons keep Unicode. |
| ASCII for a key if the other side has no function | A bucket's rows would depend on more than its fingerprint |
| Refuse `lower` in a key | It is the manual's advice for addresses, and many databases have this collation |

**Left:** keys keep Unicode, as the manual of 0.4.0 promised. [Most have since been mended](bug-keys-under-collation-c.md).
