# `status` and `explain` showed an unknown lag as none

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** During a stall, an operator restarted the nodes one by one. `status` then said Healthy and the metric of staleness was gone,
so its alert resolved. In another stall, `explain` said that a device "was sent the row as it is now", though Postgres had changed it.

**Cause.** Staleness was absent until a process had once been fresh, and absent counted as zero. `explain` compared only the names of the row's
buckets with Postgres, and never asked how far behind it was.

**Fix.** A node that has never been fresh reports the time since it became ready, which is a lower bound. Before a verdict, `explain` waits until
the node has every commit from before the question. If that takes over 5 s, it says so and calls no row current. Comparing the row's data instead
would have had to repeat ingest's handling of masks and renamed columns, and would miss a stale lookup.

**Cost.** A verdict waits for the next heartbeat, about a second.

**Tests.** `a_node_that_starts_during_a_stall_reports_that_it_is_behind`, `a_row_is_not_called_current_while_its_change_may_be_waiting`.
