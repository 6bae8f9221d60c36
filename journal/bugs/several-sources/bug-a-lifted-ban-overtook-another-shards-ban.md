# A lifted ban overtook another shard's earlier ban

**Found by** a tester of the fixes that followed 0.5.0.

**How it showed.** The shards held bans of the directory's rows. A lagging `s1` banned Ann, and only then `s2` deleted its ban of her. She completed a checkpoint with the row, though she was banned at every moment.

**Cause.** A grant waited only for the sources of other tags. That is enough if some table outside every denial has the lookup's tag, since `same_shard` then ties the denial to that table's shard. Here none had.

**Fix.** Without such a table, the lookup's own tag has a say too.

**Test.** `a_lifted_ban_waits_for_the_other_shards_unless_only_its_own_could_ban_the_row`.
