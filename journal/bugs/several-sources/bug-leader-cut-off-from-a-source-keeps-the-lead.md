# A leader that alone could not reach one of several sources kept the lead for good

**Found by** a tester of 0.5.0.

**How it showed.** A firewall rule cut only the leader off from a shard, or from the directory. Both followers could reach every source, and after 45 s the same node led. With one database the lead moved in 2 s.

**Cause.** The trial of connections began only if the cluster's phase was *stopped*, and that is *streaming* while any source has a session. The trial also tried only the first source.

**Fix.** Any source that is not being read begins the trial, which tries them all. A voter does better if it reaches the first source and the leader does not, or else if it reaches more of the cluster's other sources. That order has no circle, so the lead
cannot go round. A leader whose `service.yaml` lacks a source does not reach it, and so hands over too.

**Cost.** While a source is down for everyone, each voter connects to every source every 5 s.

**A wrong guess.** At first, reaching more shards was enough. A tester had the leader hand over for a shard while the first source was down, and no successor could begin. A successor must now reach the first source.

**Test.** `the_lead_goes_to_a_voter_that_reaches_a_shard_or_a_directory_which_the_leader_cannot`.
