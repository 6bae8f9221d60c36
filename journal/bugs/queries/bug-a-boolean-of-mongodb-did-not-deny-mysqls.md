# A MongoDB boolean did not deny a MySQL `bool`

**Found by** a tester, with several sources. `NOT EXISTS (… bans.flag = t.flag)` was accepted, and denied nothing.

**Cause.** MongoDB's keys tell true from 1. The review refused Postgres's `boolean` beside a field for that reason, but MySQL describes a `bool` as `tinyint(1)`, which passed for an integer.

**Fix.** That type counts as a boolean there. The refusal now applies only beside a field that has no cast, so its advice works: put both sides in `CAST(… AS integer)`.

**Cost.** A config in service has such a denial held. A grant gives no extra row, so it is served until the next deploy.

**Test.** `a_bool_of_mysql_meets_a_documents_field_only_as_an_integer`.
