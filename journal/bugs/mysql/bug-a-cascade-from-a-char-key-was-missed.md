# A cascade from a `CHAR` key to a `VARCHAR` column left deleted rows on tablets

**Found by** a tester of 0.5.0.

**How it showed.** A `CHAR(8)` key became `west-1`, and InnoDB gave the children that text with two spaces. The parent was then deleted, and tablets kept the children.

**Cause.** Any two text columns passed for alike, so the children were looked up by the binlog's spelling of the key, which has no padding. The default collation counts trailing spaces.

**Fix.** Two text columns are alike only if both pad or neither does, or if the collation ignores padding. Otherwise the children's table is compared, as for any unlike types.

**Cost.** Each cascade over such a pair costs a comparison of the table.

**Test.** `a_deleted_parents_children_are_found_whichever_side_pads_the_key_on_mysql` tries 18 pairs. It failed before.
