# Staging joined production on MySQL and MongoDB

Found by a model, in the test of the connectors. Nodes that started on a copy of the database, with the same secret, became read replicas of production within a second.

A copy has the record, which names production's voters. A node calls those only if the record was written in the *instance* that it is read from.
MongoDB's instance was the server's run, with no database. MySQL's was the database's identity, which a copy is meant to share.

Both now name the database, the server and its run. MySQL's id alone was not enough, since a disk's snapshot keeps `auto.cnf`. Two servers with one id that start in the same second
are still taken for one. With no record there is nothing to copy, so the run is left out, and the archive's stamp outlasts a restart as before.

A record that 0.4.0 wrote counts as a possible copy until an upgraded leader writes it again, as after a restart of Postgres.

Tests: `a_copy_of_the_record_is_in_another_instance_on_mysql` and `on_mongodb_two_databases_of_one_server_are_two_instances`.
