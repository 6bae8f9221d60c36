# A wildcard's dropped match lifted its denials

With `crew NOT IN (SELECT crew FROM "bans_%")`, dropping `bans_1` sent the banned rows. It was seen on MongoDB, and the code is the same for every source.
A denial's named table holds its readers when it goes. A wildcard's match is allowed to go, as an old partition does, and its rows are simply removed.

| Option | Outcome |
| --- | --- |
| Hold readers when a match goes | It needs a way for the operator to say that the table was meant to go, and the list of former matches must survive the loss of every disk. A table that is made but not published would still deny nothing. |
| **Refuse a wildcard within a denial** | Denials are new in 0.4.0, so no released config has one. A partitioned table can be named by its root. |

The check covers subqueries and trees within the denial. The rest of the query may still read wildcards.
`a_denial_may_not_read_a_wildcard…` failed without it.

A second reading added seven forms to that test, such as joins, three nested denials and a parameter query, and all were refused already. A wildcard under two denials is allowed,
since its rows grant.
