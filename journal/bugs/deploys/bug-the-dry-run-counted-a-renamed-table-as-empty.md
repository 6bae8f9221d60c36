# The dry run counted no loss for a deploy that empties a renamed table

**Found by** a tester of 0.5.0. After `households` became `families`, `status` advised a config that names `families`. That deploy took all 50 rows
out of the app's table, and its dry run said "Rows gained 50, Rows lost 0". The harmless `families AS households` got the same figures.

**Cause.** The dry run looked for the active config's tables by their names in the config, and so found that one empty.

**Fix.** The dry run describes a renamed table under its present name, and binds queries to it under both names. The advice in `status` now
gives the alias.

**Test.** `a_renamed_table_leaves_the_app_unless_it_gets_its_former_name_as_an_alias`.

**Open.** On MySQL the count is still wrong, and nothing says so. After `RENAME TABLE jobs TO tasks`, a config that reads `tasks` got "Rows
gained 20, Rows lost 0", and the tablet lost 20. By reading, the table is there only missing, so the dry run has no present name to read it by.
It should at least say that a missing table's rows were not counted.
