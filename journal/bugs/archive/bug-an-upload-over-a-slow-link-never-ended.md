# An upload over a slow link never ended, and a download could change objects

Both were found by reading `Archive`'s calls.

## The upload

The client gave every request 30 s. A chunk has 4 MiB and four go at once, so below about 560 kB/s no image could be uploaded. A segment of 8 MiB is repeated
until it is stored, so below 280 kB/s the log stopped for good.

| Option | Verdict |
| --- | --- |
| Give up only when no byte has moved for 30 s | The right rule, but `object_store` does not show an upload's progress, and its read timeout runs from the start of the request. |
| No limit. TCP already ends a connection that is not acknowledged. | A proxy that takes the whole body and never answers would stop the archive for good. |
| Multipart uploads | Their abandoned parts are why the archive [has chunks](../../decisions/archive/an-archive-in-object-storage.md#the-layout), and a part has 5 MiB at least. |
| 30 s, and a second for each 8 kB | One hung request for a segment would cost 18 minutes of lag on any link. |
| **30 s, and a time for each byte that follows the link** | Built. It starts at 250 kB/s, and is then twice what the last large object took or had. |

At 10 kB/s the fourth attempt succeeds, and so does each later one. The client's limit belongs to the client, so uploads have a second one.

## The download

A download that was broken off asked for the rest by name alone. A segment's name can be used again once it has been deleted, so two objects could be joined.
Their checksums would have shown that, but as damage, which is retried slowly and stops a node that is filling. The rest is now asked for with `If-Match`, and
a mismatch counts as an archive that is away.
