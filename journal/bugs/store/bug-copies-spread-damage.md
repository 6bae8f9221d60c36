# Copies spread one flipped bit to every node

Found by independent tests of the store and of replication, by models.

## How it showed

- The leader had a flipped bit in rows that nobody was reading, and the followers' disks were replaced. Both copied it. One
  tablet then made all three voters give up their data.
- With the bit in a run's footer, an emptied voter fetched and refused the same copy 80 times in 45 s. The leader never
  learnt of it, and the sound third voter was never asked.
- A node that found damage within 200 ms of a repair stayed broken until it was restarted.

## Cause

A copy read every byte and checked only the footers, after the receiver had given up its own data. A failure changed nothing
about the next attempt. And the node asked for a repair only on the change from sound to damaged, which a poll could miss.

## Fix

- The receiver scrubs the staged store and row index before it gives anything up.
- It tells the sender of damage. The sender scrubs itself, and offers no copy meanwhile. It does the same if it cannot read
  a piece. A file that has lost its name counts as damage, and so does EIO in the row index.
- The index's scrub now also reads the manifest and the runs' trailers, which only a copy or a restart used to read.
- A peer whose copy failed is asked last for two minutes. A voter turns to another voter, whose copy it takes only if that
  holds all that its own log did.
- A repair is asked for whenever the store has failed.

The sender keeps its log for two minutes after the last request. A large copy takes longer than that to check, and would then
be useless. So the receiver asks for an empty piece every 40 s until it has imported.

A replica still passes pieces on before it has checked them. Each receiver makes its own check.

## Cost

Every join or repair by copy takes one scrub longer, on one core. `EndCopy` gains an optional field. An older sender ignores
it, and is only avoided.

## Tests

`crates/bucketsync/tests/operating/damage.rs`.
