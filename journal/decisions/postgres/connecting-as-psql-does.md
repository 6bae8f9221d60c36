# One login for every Postgres connection, under a pinned search path

## Connection strings

People paste the string that their provider gives them. We read only user, password, host, port and database from it.
Several hosts and Unix sockets did not work, a parameter such as `channel_binding=require` was dropped in silence, and
a role with more than 100,000 SCRAM iterations could not log in, which is the SQL driver's own limit.

| Option | Verdict |
| --- | --- |
| Use the driver's parser and login | It has no replication connections, so those would still log in by other code, with other abilities. Its SCRAM limit stays. |
| Link libpq | A C library to install, for a program that otherwise needs none. |
| Log in by our own code, then hand the socket to the driver | Chosen. The driver's own startup message is dropped and answered locally. |

Each parameter is used, refused by name, or named in a notice, and one that asks for a protection is never merely
noted. `sslmode` is the exception: providers' strings carry `sslmode=require`, which would turn off the verification
that is on by default here. It gets a notice, and only the key beside the URI counts.

## The search path

With the role's default path, a function that another role created in `public` could be a better match for our call
than the built-in one, and then ran as our role. Naming the schema at every call and operator would have to be
remembered for ever, so each connection starts with `search_path=pg_catalog,pg_temp`, and its first query checks that.

Pinning it changed two things that had depended on the path:

- A bare `=` no longer finds an extension's operator. For `ltree` a lookup by key failed. For `citext` it compared as
  `text` and read the whole table. The operator now comes from the key's index.
- `regclass` and its like print the schema of anything off the path, so `jobs` became `public.jobs`. Such columns got
  a type of their own, so that their tables are compared with the source once after an upgrade.
