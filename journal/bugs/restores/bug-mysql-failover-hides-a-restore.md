# On MySQL, a move to a clone hid a restore, even one for which `status` had asked for `adopt`

**Found by** a tester of the fixes that followed 0.5.0.

**How it showed.** A backup was restored and written to, which used the lost GTIDs again. The address then led to a clone of it, with a UUID of its own and no binlog.
A published row left the tablet with no `adopt`.

**Cause.** The connector counted "the GTIDs are another server's" as a proof. But their origin may have given them out twice. Postgres had the same weak sign, with
guards of its own, which MySQL's copy lacked.

**Fix.** A connector now reports such a sign as an *inference*, and [one table](../../decisions/restores/inferences-and-follow-ups.md) weighs it for every source.
A first copy from a server that has written nothing now takes landmarks of the other origins, so that its restart still has a proof.

**Cost.** A move to a clone whose binlog lacks the last published commit needs `adopt` if the nodes were down meanwhile.

**Tests.** `a_clone_without_binlogs_hides_no_restore_on_mysql`, `an_inference_yields_to_any_sign_of_a_restore`.
