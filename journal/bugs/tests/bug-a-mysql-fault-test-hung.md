# A MySQL fault test hung

**Found by** CI on a busy machine, once, in `on_mysql_tablets_keep_their_buckets_through_every_fault_of_the_source`.
`LosePosition` began at 24.9 s, just after `FreezeSource`. Tablets got their last data at 25.9 s. For the next 540 s the
writer's commits went on, open streams got keepalives, new streams got no checkpoint in their 3 s, and no deadline fired.

**The cause is not known**, and the hang has not been reproduced. The waits in `heal` have deadlines, and `MySql::sql` had
none, so a statement of `lose_position` probably never returned. The service takes no explicit table or instance lock, but
it has not been ruled out.

**The change** is no fix. `MySql::sql` now fails after 300 s with the script, the server's sessions and its log, and the rig
then keeps the nodes' logs.

## A likely cause

A later probe, with no bucketsync, killed busy TLS sessions of MySQL 8.4.2. In 14 of 3,158 `KILL`s, TLS bytes went to the next new connection, and the `mysql` program then waits for ever.
`lose_position` started that program just after each `KILL`. Now one connection sends all the kills and waits for the sessions to end, and only then is another opened.
The whole test was never made to hang, so this is not proven to be the cause.
