# A filling replica waited longer for each dead peer

## How it showed

A read replica whose peers were killed in turn once took over 20 s to serve again.

## Cause

A replica that gives up on a silent peer doubles its patience, since the link or the disks may only be slow. A killed peer counted as silent too, although each request to it failed at once.
So the waits were 5, 10 and 20 s, until a fill had succeeded.

## Fix

The patience doubles only if no request has failed since the last piece. Giving up at the first failure was the other option. But a change of peers loses all that has been fetched,
and a connection that merely broke is back within the 5 s.
