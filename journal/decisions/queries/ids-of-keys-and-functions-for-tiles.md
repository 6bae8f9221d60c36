# A table with a key and no `id` gets ids of its key, and queries can round

Two things stopped newcomers. `SELECT *` of a table such as `order_lines (order_id, line)` was refused, and the advice, `a || '.' || b AS id`, gives two rows one id if
a value has a dot. And a map's tile, `floor(lat * 20)`, could not be written.

## The id

| Option | Trouble |
| --- | --- |
| A hash of the key | The app cannot work it out for a row that it inserts, and the backend cannot find the row by it. |
| The row index's key | The same, and it changes with the cluster's seed. |
| The values joined by a separator | It needs a scheme of escapes that every app would have to copy. |
| A JSON array, or the value itself for one column (chosen) | It is longer. |

Only `*` makes one, since a list of columns may leave the key out on purpose. A mask on a part of the key is still refused, because the id would spell that part out. A nullable column that
is added usually needs no copy. One named `id` now does, or rows that were written since would have ids of another kind than the rest.

## The functions

Each is a row of the closed table of types, and the random comparison with Postgres and MySQL draws them.

- Postgres has no `floor` of an integer, and takes the one for reals. So `floor(n) / 2` keeps its fraction there, and the table says so.
- An exact half goes away from zero, and a real's goes to the even neighbour, on both. `round(x, 2)` of a real is refused: Postgres has none, and MySQL multiplies first.
- `concat` skips NULL on Postgres and gives NULL on the others. It is compiled to `coalesce` and `||`, which the analyses of NULL and of masks already know, and refused on the others.
- `date_trunc(…) IN array` is compiled as a subquery over `json_each`, so that each element is compared as a time and not as text.
