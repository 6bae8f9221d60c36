# A new collation left stored rows with the old meaning

- **Found by** a model, in a test of the fix for [`lower` under the collation C](../queries/bug-lower-under-collation-c.md), which caused it.
- **Showed:** After `ALTER … COLLATE` to or from C, `lower(a) != lower(b)` kept its old answer for stored rows, and gave new rows the right one.
- **Cause:** Postgres rewrites no row for that, and a column counted as the same if its values printed alike.
- **Fix:** When a column is altered, the table's queries are bound to its old type and to its new one. If any expression differs, the table is repaired.
- **Test:** `stored_rows_follow_a_change_of_collation`.

| Option | Outcome |
| --- | --- |
| Repair at any change of collation | It holds readers that never look at the text, and the next property of a type would be forgotten too |
| **Compare the bound queries** | It covers whatever a type decides, and costs others nothing |

On MySQL and MongoDB, all that decides a meaning is in the description, any change of which has the table compared.
