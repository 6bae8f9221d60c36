# What `explain` may claim

`explain` said that a row was sent whenever some connection had a checkpoint later than the row's last change. That is
wrong if the user gained the bucket afterwards. It also built the request from its flags alone, so it denied rows that
a subscription had just delivered.

A connection's record now shares the session's JSON of its claims, parameters and subscriptions, which costs an open
stream one pointer. An ended stream keeps it up to 4 KiB.

| To know whether a connection had a bucket at its checkpoint | Outcome |
| --- | --- |
| Record its buckets at each checkpoint | Not built. It costs every tablet time and memory for each bucket, for a rare question. |
| Compare the checkpoint with the lookup buckets' last ops | Not built. Any other change to the user's memberships would hide a row that was sent. |
| Resolve the request again, through only the lookup rows whose PUT is no later than the checkpoint | Chosen. Fewer lookup rows only ever grant fewer buckets, so it never claims too much, and serving pays nothing. |

The row index cannot tell a missing row from a filtered one, since neither has a record, and it knows keys only as
Postgres prints them. Imitating each type's input syntax would never be complete. So the leader reads the row from
Postgres with the query that already fetches rows by key, takes the key from the answer, and runs the queries on it to
find the condition that fails. Without Postgres, it answers from the index and says so.
