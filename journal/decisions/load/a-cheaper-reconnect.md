# A cheaper reconnect

## The problem

For a lost zone's tablets to be back in 9 s, a reconnect would have to be 2.5 times cheaper. [An earlier count](../../measurements/where-the-time-goes.md#a-zone-is-cut-off-at-the-peak) put that past the floor, and had not been tested.

## The answer

It cannot be done. In a profile of `share --only reconnect`, the TLS handshake, the token's signature and the socket calls were 43% of a reconnect. So if sessions, reads and lines were free, it would be 2.3 times cheaper.
On the fleet the network's cost comes on top. Only this summary of the profile was kept.

## What was tried

| Change | Outcome |
| --- | --- |
| An RSA key is parsed once, and not for each token | Kept |
| A small block is resized by jemalloc's fast paths for allocating and freeing | Kept |
| A session's write checkpoint is read once | Kept |
| A table of a busy ES256 key's multiples, which turns 256 doublings and 52 additions into 32 additions (882ae603, ba80b64e) | Removed |

From the profile, the four together should have saved about 7% of a reconnect and 4% of a cold tablet. That is within the spread of `share`, so none was timed alone.

The table agreed with AWS-LC on every signature that its tests tried. But it was our own ECDSA check, with a hundred lines of unsafe calls, on the path that decides whose rows a request gets.
The process is only half of a busy machine on the fleet, so it could gain 2% there at most. That is too little for such a risk.
