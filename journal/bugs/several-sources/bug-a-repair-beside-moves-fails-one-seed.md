# A repair beside moving tenants fails one seed

**Found by.** New seeds of the simulation: `--ingest --tenants --seed 99300000155`, at 19f12701.

**How it showed.** The lone shard's table was unpublished for a moment, and a new leader repaired it while tenants moved. Two were stuck on a shard that was not listed. The first checkpoint after the hold had the
rows of no commit of that shard.

**Open.** We do not know whether the product or the judge is wrong.
