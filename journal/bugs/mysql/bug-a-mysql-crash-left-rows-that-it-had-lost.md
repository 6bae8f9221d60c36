# A crash of MySQL left rows on tablets that it had lost

**Found by** a model that tested the settings of which `validate` only warned. With `innodb_flush_log_at_trx_commit = 0`, a `kill -9` lost a membership that the binlog kept.
40 s later a tablet, and a fresh one, had 20 jobs where MySQL gave 10, and `status` was clean.

**Cause.** The GTIDs and the binlog continue across such a crash, so the stream resumed. Tables were checked only when the server's id changed.

| Option | Verdict |
| --- | --- |
| Make lossy settings an error | It turns away many production servers, and does nothing about a `SET GLOBAL` during a bulk load. |
| Compare after a restart, if the settings are lossy then | The first design. A restart undoes a `SET GLOBAL`, so the settings afterwards say nothing of those at the crash. |
| Also remember what the last run's settings were | They are polled every 3 s, and the change may come just before the crash, or while no node reads. |
| Tell a clean shutdown from a crash, by the binlog's last event | It would spare lossy servers a wait. But a whole run may lie in between, as one with `--skip-log-bin`. Not built. |
| Report a gap | It throws away a good position, and with it the renames of columns that only the binlog shows. |
| **Compare after every restart, and hold readers if the settings were ever seen lossy** | Chosen. |

So being right in the end depends on no setting. The settings decide only whether readers wait from the start, or from the first row that differs, as after a failover.
The cursor keeps `was_lossy` for its run. The need for the comparison is in the log no later than the first cursor of the new run, so a change of leader cannot lose it.

**Cost.** One read of every synced table for each restart of MySQL. Tablets download only the rows that differ.

**What is left.** If the settings turn lossy and the server crashes within one poll, checkpoints may be published between the restart and the first difference.

## Other settings of the kind

| Setting | Verdict |
| --- | --- |
| `binlog_error_action = IGNORE_ERROR` | A full disk turns the binlog off until a restart, and commits go on. It now counts as lossy. |
| `binlog-do-db`, `binlog-ignore-db` | [Refused](bug-mysql-was-read-under-unsafe-settings.md). |
| A run with no binlog, or with `innodb_force_recovery` | The check after the next restart covers it. |
| `log_replica_updates` off, on a server that later becomes a replica | A marker already finds executed GTIDs that the binlog lacks, and every table is compared. |

Tests: `a_commit_that_a_crash_leaves_only_in_the_binlog…`, `nothing_is_published_over_what_a_lossy_restart…` and `a_restart_is_lossy_if_the_last_run…`.
