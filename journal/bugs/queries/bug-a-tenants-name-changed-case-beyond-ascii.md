# A tenant's name changed its case beyond ASCII

## The problem

In a database under the collation C, with the schemas `t_é` and `t_É`, take `lower(jobs.schema()) = lower(auth.parameter('s'))`. The first tenant got the rows of both, and the second got none. Postgres keeps the two apart.
0.4.1 does the same. It showed by chance, in a trial of holds whose tenant had an awkward name.

Whether `lower` keeps to ASCII is decided by the collation of the columns in its argument. A table's name is bound as a constant, which has none. So the claim kept to ASCII, and the name did not.

## Options

| Option | Verdict |
| --- | --- |
| Give a name the database's collation when it is bound | Exact. But binding knows only the columns' collations, and stored rows would have to be filed again. Not built. |
| Refuse `lower` and `upper` of any name | Breaks the many configs whose names are all ASCII |
| **A fault, only while some matched table's name has a letter on which the two readings differ** | Built. A deploy is refused. If such a table comes later, the definition is held and none of its rows is filed. |

That hold covers every tenant, since the tables at fault are told apart by their columns. Only keys and lookups' results are checked, and not a filter or a selected value.
