# A start waits for a lost shard if the directory has restarted too

**Found by** a tester of 0.5.0.

## How it showed

A shard was down. The node and the directory's Postgres were restarted, and nobody was served, against the manual.

## Cause

That is just what a restore of both from images looks like. A lost log may then have read the shard, and the marker that said so is lost too.

## Fix

None is possible: to serve would break `saved` for the shard after such a restore. The manual now names the case.

## Cost

The wait stays. `sources remove` ends it.

## Tests

None.
