# The upgrade from 0.4.1 held tablets for a whole comparison, although no key had changed

**Found by** a tester of 0.5.0. Three voters were upgraded over a slow link. A tablet got no commit while a MySQL table with a selected `DECIMAL(19,4)` was read again, and the same happened to any MongoDB collection with a key.

**Causes.** On MySQL, the word that marks a table's revision for exact decimals passed for a migration. On MongoDB, the config is fitted again so that true is not 1, and each table whose key *might* be a boolean was repaired at the switch.

**Fix.** A revision that only gains that word has its table checked, which holds nobody until a row differs. A decimal among the keys still holds the readers.

A check cannot serve on MongoDB, since nodes look for `true` under its new name from the switch on. So a refit now goes the way of an edit: the definition is filled beside the served one, the two are compared in the row index, and the switch repairs only the tables that differ. Unlike an edit, a refit always keeps the served buckets.

**Cost.** Those definitions are stored twice until the switch, and the old fit serves for the time of one more copy. A definition that has joins at ingest, groups or tenants is still repaired whole.

**Tests.** `upgraded_rows::a_long_decimal_that_is_only_selected…` and `documents_hold_their_readers…`, on the real program of 0.4.1.
