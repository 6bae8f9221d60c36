# A resumed MongoDB transaction outran its id

A transaction's id is the second in which it ends. A snapshot from after that second says that it surely contains the
transaction, and a copy then overwrites the rows that the transaction wrote.

A transaction that is partly in the log comes again with the same id. But it ended with whichever batch first passed that
second, and that batch can have any later write. So a snapshot could vouch for a write that it lacked, and the copy would put
the older document back, until its next write or a `verify`.

Found by reading. It needs a new leader or connection in the middle of a transaction, a copy under way, and a write to the
copied collection in the same batch as the end of that second. Two runs of about three minutes, with leaders killed, deploys and
transactions of 7,500 changes, did not hit it. The test makes it happen at the connector: it resumes a transaction, takes a
snapshot that vouches for it, and writes. That write came in the resumed transaction.

| Option | Verdict |
| --- | --- |
| Have snapshots not vouch for the resumed transaction | Their connection would have to share that with the stream's, and a snapshot that was taken before the stream broke could not know. |
| Give every transaction an unknown end | A copy would start again at each drop or rename that it already has. |
| Commit the resumed transaction at the end of its second | Taken. All that it brought before lies within that second. |

A lookup whose snapshot has expired also made a transaction longer. In a resumed one with a known end, it now has the
collection copied instead.
