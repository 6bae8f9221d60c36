# After a rollback and a quick deploy, the next move took a tenant's rows off its tablets

**Found by** a tester of 0.5.0. A pending deploy that added a table was rolled back, and another followed at once. After a later move, a connected tablet had 0 rows of 100.

**Cause.** The table was read again under a new number while its old records were still being tidied away. Each old record then removed the entry that lists the row under its tenant, although that named the new record by then. The move never found the row.

**Fix.** A record removes that entry only if the entry names it.

**Cost.** One read when a tenant's row is deleted.

**Test.** `writer::tenants::tests::a_record_that_is_tidied_away_leaves_its_successor_listed`.
