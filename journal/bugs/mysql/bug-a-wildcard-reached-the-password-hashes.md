# A wildcard for the schema reached MySQL's own tables

**Found by** a tester of 0.5.0, as a lead.

**How it showed.** With a login that may read everything, `"%".user` synced `mysql.user` with its password hashes, and `"%".users` was refused because of `performance_schema.users`.

**Cause.** Only the record's table was kept from wildcards. MongoDB's connector already left out the server's databases.

**Fix.** A table in one of the four system schemas is synced only if a query names it.

**Test.** `no_wildcard_reaches_a_schema_of_the_servers_own_on_mysql`. It failed before.
