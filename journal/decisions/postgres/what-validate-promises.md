# If `validate` passes, the node becomes ready

## The problem

`validate` exited 0, and the node then never became ready, under three roles that a careful administrator might make:
one with `SELECT` on some columns only, one with `CONNECTION LIMIT 5`, and one on a server where
`pg_logical_emit_message` was revoked. It also passed a publication under which Postgres 18 rejects the application's
own updates.

Each is one of a kind: a right or a resource that a node uses and `validate` did not know of.

## Options

| Option | Verdict |
| --- | --- |
| Rehearse a start: make a slot, write a marker, copy a page | Not built. Making a slot waits for open transactions, and takes one from a node that is running. An error would name one missing right a run. |
| Add the three checks | The next function that our SQL calls opens the gap again. |
| Read the catalog, with the list of built-ins taken from our own source | Chosen. |

`build.rs` lists every word of the crate that starts with `pg_` or stands before a bracket. The check keeps those that
name something in `pg_catalog`, and asks whether the role may use it. Two details matter:

- A view calls its functions as the caller. Revoking `pg_lock_status` breaks `pg_locks` although we never name it, so
  the check also reads each view's definition.
- Some functions are private from the start. A word that happens to name one must not become a demand, so
  `pg_init_privs` filters them out.

A replication connection is the one thing that is tried and not read, since `pg_hba.conf` and poolers treat it apart.

Capacity leaves out what a running bucketsync holds. Otherwise `validate` would pass before the first start and fail
beside the node that it had approved.

## How it is checked

One test starts from a role that may only log in, on a server with one WAL sender and no slot, with hostile defaults
such as `statement_timeout = 1` and `client_encoding = SJIS`. It applies only the fixes that `validate` prints, until
there are none, then starts a node and compares a tablet's rows with the source.

For replica identities, Postgres is the oracle: 17 pairs of a table and a publication, where `validate` must report an
error exactly when a real `UPDATE` is rejected. Both tests pass on Postgres 14, 15 and 18.
