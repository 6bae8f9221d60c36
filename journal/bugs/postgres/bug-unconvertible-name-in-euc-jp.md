# One name stopped every checkpoint in `EUC_JP`

[The first fix](bug-unconvertible-name.md) left out encodings with several bytes a character. A model listed that, in a review of the known stalls.

Those have too many characters to try at each login. Sending such names as hex would lose the good ones, since we cannot convert them ourselves. So when a query fails at such a
character, the connection tries those that are in its result, adds the bad ones to its gaps, and asks again. That costs two more runs of the query, once for each connection.

The test is `a_name_that_cannot_be_printed_stops_no_other_table`, which now has `EUC_JP` too.
