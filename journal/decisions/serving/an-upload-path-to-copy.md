# An upload path to copy

## The problem

The example's backend wrote with the owner's rights, and let the last upload win. A tablet that came back after a week undid a supervisor's edit, and nobody was told.
Its `ON CONFLICT DO NOTHING` also brought a deleted row back if an insert was repeated.

## Conflicts

| Option | What breaks it |
| --- | --- |
| The device's time of editing | Clocks are wrong, and the loser is still not told |
| Compare each column's old value | A job is ticked off and reopened. The value is as it was, so a week-old tick closes it again. This was the first plan. |
| A version for each row | A device's second queued edit conflicts with its first, and edits of different columns conflict |
| A version that the app draws at each edit | Every `UPDATE` in the app must remember to |
| **A stamp for each column, of the device and the transaction** | Chosen. A trigger covers every writer, and the SDK's `trackPrevious` sends what was seen. |

The backend writes first and compares the stamps before and after, so Postgres decides whether a value changed, and two people who tick the same box do not conflict.
A stamp costs about 30 bytes a column.

## Repeats

The key is a hash of the user, the device, its sequence number and the writes, so a device that is restored from a backup cannot collide with itself. A high-water mark for each
device would be smaller, but would silently drop such a device's new writes. Refusals are stored too, or a repeat might succeed after the user was told that it had failed.

## Attachments

A second queue for files needs its own retries, and lets a row arrive before its file. One transaction avoids both, at the price of a slow image delaying later writes.
