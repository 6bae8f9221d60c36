# A node that could verify no token said that it was ready

**Found by** the project itself, which had written it down as a limit. An independent test by a model then showed it on real processes.

**How it showed.** A node whose only JWKS could not be reached passed its probe, so a balancer sent it tablets, and it refused them all.

**Cause.** Readiness asked only the cluster.

**Fix.** The probes, and the load that other nodes steer by, also need one usable key. A node with any other key stays ready, so one issuer's
outage does not shut out another's users. A tablet that comes all the same is still told why its token fails.

**Cost.** If the only issuer is down for over an hour, or at the start, every node fails its probe. They could serve no new tablet then anyway.

**Test.** `a_node_is_ready_only_once_it_has_a_key`.
