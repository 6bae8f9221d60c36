# A document that could not be read lifted its denial

MongoDB stores field names that are not valid UTF-8. Such a document cannot be decoded, and was left out before any query ran.
If it was a ban, read by `crew NOT IN (SELECT crew FROM bans)`, it then banned nobody. `status` named the row, and tablets got
what it should have kept from them. Found by inserting such a ban on a real server.

A column that cannot be read had been dealt with: the queries run with it marked as unknown, and a denial leaves a sign that
makes it hold. A document's error returned before that.

| Option | Verdict |
| --- | --- |
| Replace the bad bytes in names, as in strings | It mends one cause. Any other error in decoding would lift the denial still. |
| Run the queries with the document's column unknown | Taken. Nothing is known of the ban, so it holds for every row that it could concern. |
