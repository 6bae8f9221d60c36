# Dropping a moved tenant's old partition made tablets download the tenant again

**Found by** a tester of 0.5.0. A move of 5,000 unchanged rows cost 10,002 ops if the old partition was dropped, and 1 if it was truncated.

**Cause.** A moving tenant's records keep their ops for the new home. But a table that has gone is forgotten once its rows are removed, and a REMOVE needs the table's name. So its records were not kept.

**Fix.** They are kept, and the table *lingers* until no tenant is moving. It is then emptied once more, and forgotten.

**Cost.** A dropped table stays in the state for as long as moves go on.

**Test.** `tenancies::a_move_costs_no_op_although_the_old_partition_is_dropped`.
