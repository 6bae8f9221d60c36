# A writable old MySQL primary confirmed writes that it lacked

Found by a model, in the test of the fixes to failovers. The address moved, the app wrote on the new primary, and its write checkpoint came without the row, in 2 runs of 2.

Markers use a connection that is already open. Only a read-only server had its address checked at once, and any other every three seconds.

| Option | Verdict |
| --- | --- |
| Check more often | It only narrows the window. |
| Check only servers that have had replicas | In production that is all of them, and a copy of a disk was never one. |
| Connect for every marker | Beside an archive that is 67 logins a second, which nobody waits for. |
| **Connect before each marker that a write checkpoint waits for** | Built. It adds a login to each, and up to 25 ms when they follow each other. |

If the new connection is refused, the old server is still used. Otherwise reaching `max_connections` would end the session, and all sync with it.

## Replicas

The same call fails on a read-only replica that is connected to no source, since it may lack any number of writes. One that is connected cannot know what is still on its way.
Only its source can say, and asking would send our password to a host that the operator never named. Waiting for a later commit would never end on an idle database. So that stays a known issue.

Tests: `no_write_is_confirmed_by_a_server_that_the_address_has_left_on_mysql` and `no_write_is_confirmed_by_a_replica_that_is_cut_off_on_mysql`.

## Fenced servers

A later test found two exemptions too many. A fenced primary has no source at all, and confirmed 7 of 7 writes that its successor had taken. So did a member that had left its group. Now any read-only server must be
connected to a source or online in a group. The members' table needs a grant, so we call a function that fails outside a group. A primary that is read-only for maintenance therefore confirms nothing meanwhile.
