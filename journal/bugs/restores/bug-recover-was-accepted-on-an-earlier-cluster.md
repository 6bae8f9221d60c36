# `voters recover` was accepted on an earlier cluster's disk

- **Found by** a model, in a recording of real processes under faults.
- **Showed:** All voters were emptied and began a new cluster. One was then restored to the earlier cluster's disk, and `voters recover` was accepted there, although a running voter held the cluster that the record names.
- **Cause:** The command looked for a better survivor only among nodes of its own history. A node of another history counted only if it led.
- **Fix:** It is refused while a node that answers could lead the recorded cluster, and the refusal names that node. To go back to the earlier cluster on purpose, stop those nodes first.
- **Tests:** `an_earlier_clusters_disk_is_not_recovered_beside_a_voter_of_the_present_one`, and a unit test beside `check_forced_start`.

One record does not count: that of an earlier generation, on a server that has restarted since it was written. A restore of the source has brought it back, and the node that asks holds the later cluster.
A running leader already takes such a record over, so both ask the one function `may_take_over`.
