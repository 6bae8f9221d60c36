# Compaction in a hold keeps an ended grant on a returning tablet

A model found it, in a random test of holds on real nodes. It is open.

- **Showed:** A tablet missed a change to its lookups. A hold began, `compact` ran, and the tablet returned. It kept the rows of a timed grant that had ended.
- **Cause, by reading:** Compaction keeps lookups as they were at the last checkpoint before the hold. The tablet's own is earlier, and can no longer be read.
- **Test:** `known_issue_compaction_in_a_hold_passes_an_absent_tablets_checkpoint`.

| Option | Why it was not built |
| --- | --- |
| Compact no lookup during a hold | A hold can last until an operator acts. Lookups would grow without limit, and `erase` could not purge them. |
| Keep only the versions that were there when the hold began | A bucket's header has one horizon and a list of kept checkpoints, and this needs a range. That is a new format. |

Neither would help if compaction ran a moment before the hold.
