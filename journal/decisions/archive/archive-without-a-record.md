# Restoring the archive when the source keeps no record

Empty voters restored the archive only if the record named its cluster. MySQL with a login that can only read has no record. So
after the loss of every disk they founded a new cluster beside a good archive: in the test, a tablet was sent 200 rows for one that had changed.

| Option | Verdict |
| --- | --- |
| Refuse `archive` without the record's table | Restarts from old disks already gain from it, and PowerSync's logins cannot write. |
| Wait for an operator | Safe, but the other sources restore by themselves. |
| Restore any archive that is there | A second cluster with a copied config would take the first one's history, and then its archive. |
| **Restore it if its writer read the same address, and its head stands still for 10 s** | Chosen. A live writer moves the head even when idle, and a leader already claims an archive by that sign. |

It adds 10 s to such a restore. A first start must now reach the archive, since nothing else says that it is the first. A copied config that
starts while the real cluster is down cannot be told from a restore, as with a clone of Postgres at the same address.
