# `erase` missed some read replicas

**Found by** a model, in tests of real processes. Each time it said Done, and a replica still had the row.

**Two replicas advertised one name.** Only voters ever called their own name, so the second never learnt that it led to another process, and nobody knew of it. A replica now makes that call
before it follows, and then goes by its address, as a displaced voter does. Test: `a_replica_that_advertises_anothers_name_is_known_by_its_address`. One that starts before its twin is still missed until it restarts.
Calling every 2 s would find that, but costs hundreds of replicas a handshake each time. [It was done later](bug-erase-missed-the-earlier-twin.md).

**The voters were restored to before a replica joined, and it was down.** Their list of replicas is a file beside the log, which they write within half a second. [The list is now in the source too](bug-restored-voters-forgot-a-replica.md).
