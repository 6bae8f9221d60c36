# A swap of columns under another table name lifted a mask

**Found by** a tester of 0.5.0, a model.

**How it showed.** The table was renamed, a masked column swapped its name and place with another, and the table was renamed back. Tablets got the masked values.

**Cause.** Only DDL under the table's own name took names off a pin.

**Fix.** The connector reports each renamed column's old name too. A statement on any table counts if it renames a name that masked values may have, and its other
names may have them from then on. That also covers a copy that is altered and then swapped in. To refuse `*` beside a mask would have closed unlogged DDL too,
but would have held configs that are in service.

**Cost.** Renaming a namesake of the masked column in an unrelated table can take a column from `*`. `status` names it.

**Test.** `renames_under_another_name_of_the_table_lift_no_mask_on_mysql`. A swap that the binlog does not show stays a known issue.
