# A collection that was gone lifted its denial

The manual promises that readers of a denial are held when its table is dropped or renamed. On MongoDB a collection that does
not exist is described as an empty table, since apps make theirs with the first insert. So renaming `bans` sent every banned
row, and a denial of a misspelt collection was deployed with a warning. Seen on a real server.

| Option | Verdict |
| --- | --- |
| Leave such a collection out of the catalog | Every first insert would cost a copy and a hold, and a drop would be a problem in `status`. |
| Say in its description that it is absent, and judge a denial of it like one of a table with a row filter | Taken. The flag is not stored, since each leader describes the tables before it reads. |

A description may be ahead of the stream. If the collection exists again by the time that its drop is read, nothing is held, and
a checkpoint may show the moment at which it had no documents.
