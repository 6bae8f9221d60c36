# One zstd frame, from pieces that are compressed once

## The problem

Shared lines were each a zstd frame of their own, and a reply was a run of them. The format allows that, and Chromium and
reqwest decode it. Node.js 26.5 to 26.8 ask for zstd over HTTPS and stop after the first frame, so their SDK got no rows
and no error. Our tests ran only Node.js 20, and only over plain HTTP, where Node does not ask for zstd.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Never send zstd | Right, but zstd is our cheapest and smallest encoding: see [our deflate](a-deflate-of-our-own.md). |
| Send gzip to Node, by its `User-Agent` | Fixes the one decoder that we know of, until a proxy rewrites the header. |
| A compressor for each connection | Hundreds of kB for each tablet, and nothing is shared. |
| **Strip each piece's frame header and end mark, and send its blocks in one frame** | Chosen. |

Stripping is not enough. A block may name one of the last three match offsets, which a new frame takes to be 1, 4 and 8,
and which in a longer frame are whatever the piece before left. Text with a period of 1, 4 or 8 would then decode to
other bytes, with no error. zstd has the same problem between the jobs of its threaded mode, and solves it with
`ZSTD_invalidateRepCodes`. That function is not public, so we declare it and link zstd statically. If a later zstd drops
it, the build fails.

## How it is checked

Every ordered pair of such periodic blocks is decoded, and so are random mixes of lines and blocks. Each encoding has two
unrelated decoders: libzstd and ruzstd, and zlib-rs and miniz_oxide for our deflate. None may read past the first frame or
member. The SDK tests run Node.js 26.8 over TLS, and fail if it did not ask for zstd.
