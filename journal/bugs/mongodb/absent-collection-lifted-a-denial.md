# A collection that was gone lifted its denial

The manual promises that readers of a denial are held when its table is dropped or renamed. On MongoDB a collection that does
not exist is described as an empty table, since apps make theirs with the first insert. So renaming `bans` sent every banned
row, and a denial of a misspelt collection was deployed with a warning. Seen on a real server.

| Option | Verdict |
| --- | --- |
| Leave such a collection out of the catalog | Every first insert would cost a copy and a hold, and a drop would be a problem in `status`. |
| Say in its description that it is absent, and judge a denial of it like one of a table with a row filter | Taken. |

## A description that is ahead of the stream

That left a hole. If the collection existed again by the time that its drop was read, nothing was held. A hold also ended as soon
as any description showed the collection, wherever the stream was. We had guessed at one checkpoint of exposure. It was every
checkpoint of the backlog between the drop and the new collection: a test that delays each batch of the stream got the banned rows.

| Option | Verdict |
| --- | --- |
| Follow existence by the stream's `drop` and `create` | A first copy, a gap and a rename each start from a description, so both would have to agree. |
| Store each collection's UUID | A collection that is renamed away and back keeps it. |
| Hold until the collection has a document | A refill of many inserts would still show in part, and nobody could say "no bans". |
| **Copy it after a drop, and again when a description finds it back** | Taken. A copy's snapshot is later than the description, and holds readers until the stream has reached it. |

The flag is now stored, since a new leader has to know that the collection was absent. A batch with a drop no longer claims an
exact end, or a copy whose snapshot fell in the gap would have been left to finish. A collection that exists and is empty lifts
the denial, as an empty table does in Postgres.
