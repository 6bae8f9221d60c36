# A row with a JSON map of its members' roles was left out

Found by an independent test of the rules, by a model. The [limit on one row's work](bug-one-row-stops-the-cluster.md) caused it.

`roles ->> m.value` parsed the whole map for each member. With 3,000 members, a row of 250 kB passed the limit of 256 MiB read
again, though release 0.2 had served it.

A loop now indexes each object that it looks into, once, and counts only the member that it finds. A higher limit would have
brought the stall back. The index lives as long as the row's evaluation, and a query without arrays has none.

`large_rows::what_needs_no_element_is_worked_out_once` tests it.
