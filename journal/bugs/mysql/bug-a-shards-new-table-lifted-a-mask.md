# A MySQL shard's new table sent the values that another shard had renamed

**Found by** a model that read the code. The test below reproduced it.

**How it showed.** One shard dropped `a`, and gave that name to the masked column. Another shard then got a table in the migrated shape, and `*` sent the masked values from it as `a`.

**Cause.** A name that leaves its column in one source is taken off the other sources' pins. On MySQL one list serves both new tables and known ones, so that step was skipped there, or the shards that
had yet to be migrated would have lost a harmless column.

**Fix.** Such a pin keeps the name, and notes that it is lost elsewhere. The name goes as soon as a table that has it may have had the same migration: the table is new, or lacks the masked column. That second case
is a table that is swapped in under a known name, which leaked too.

**Cost.** From then on, none of that shard's tables gives the column beside the mask. `status` names it.

**Test.** `a_name_that_one_shard_gave_to_masked_values_is_left_out_of_anothers_new_table_on_mysql`.
