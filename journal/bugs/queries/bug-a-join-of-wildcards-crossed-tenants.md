# A join of wildcards crossed tenants

`SELECT * FROM "t_%".jobs WHERE crew IN (SELECT crew FROM "t_%".members WHERE login = auth.user_id())` gave a member of crew 1 the jobs of every tenant's crew 1.
That is what the SQL means if a wildcard is the union of its tables, but nobody who writes it means that.

| Option | Verdict |
| --- | --- |
| Add the tie silently | It guesses, and changes the rows and buckets of configs in service. |
| Demand that each wildcard's name is tested somehow | `jobs.schema() IN claim AND m.schema() IN claim` would pass, and crosses between one user's tenants. So would a tie on one side of an `OR`. |
| **Demand a chain of equalities from one name to the other, in each branch** | Taken. The error spells the tie. |

Two more forms count as ties, since they cannot be slips: a row that names the other table, and a constant for each name.

The same leak had two other routes, which the report did not have. A bucket definition joins its parameter query to its data queries, so the chain goes through the bucket's parameters.
And a tree joins its seed to its rounds. Our first sketch took each arm's column for equal to the tree's. Then a round that selects its own `schema()` and never tests it would have counted as tied.
A column carries a tie only if every round hands it on unchanged.

One wildcard that is joined to a named table is still accepted. A table that all tenants share is the usual reason for that.
