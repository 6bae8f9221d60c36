# The judge held an early barrier to the archive

Seed 400108641 of `--disasters` said that a cold start lacked the archive's entry 29. Nothing was lost: the new leader showed entry 40. A read replica had begun a
barrier at 1,280 ms, when entry 20 was the newest seen, and lost its feed. The barrier ended at 3,924 ms, after the cold start, and showed entry 23. The archive was
found to hold 29 only at 1,700 ms. The judge held an incarnation's first sighting to the archive, whenever that had begun.

| Option | Verdict |
| --- | --- |
| Skip every sighting that began before the cold start | Looser: most first sightings did. |
| **Skip one that began before the entry was found archived, lies on its chain, and has all that was seen by then** | Chosen |

The demand then stands for the next sighting, so a cold start that did lose the entry still fails. Test: `only_a_barrier_from_before_an_entry_was_archived_may_lack_it`.
