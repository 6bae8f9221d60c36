# A new directory that was listed first was taken for the old database

**Found by** a tester of 0.5.0, a model.

**How it showed.** `status` asked for `adopt` twice, and tablets then had no rows. No message named the order.

**Cause.** The first connection was the first source whatever its id, and a cluster of one source had not stored an id.

**Fix.** The state has the id that the first source was last listed with. If that id is further down the list, the first connection is not read, so there is
nothing to adopt, and `status` names the order.

The cold start has still named the cluster as the directory's owner, so the directory was refused once the order was right. Having the witness check the order failed: after
a crash, the row index is filled only by the cold start. So a record that has an owner and has never been read no longer keeps a source out.

**Cost.** A new source cannot take the first source's former id in the same restart. Release 0.5.0 stored no id, so `default` is presumed until the first start.

**Test.** `a_new_source_that_is_listed_first_is_not_taken_for_the_old_one`.
