# Moves that overlapped starved a deploy

**Seen.** It was a known issue of 0.5.0. While new tenants came faster than their moves ended, no deploy became active, and a cluster on empty disks never served.

**Cause.** A moving tenant's new buckets may lack rows, and not be touched. So a deploy waited for a moment with no move at all.

**Fix.** That is true only of a move that began before the deploy's copies had ended. A later one has found the new buckets full, and touches them. The deploy waits only for the earlier moves, and for any that is stuck.

**Wrong guess.** That new moves could queue behind the deploy, by stopping the directory's stream. But a move waits for a marker through its shard, whose commits wait for the directory.

**Cost.** None. A deploy that adds `tenants` still waits, since the nodes are told of no move until then. So do `verify` and `erase`.

**Test.** `a_deploy_ends_while_moves_overlap` and `a_cluster_starts_on_empty_disks_while_moves_overlap`.
