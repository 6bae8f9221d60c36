# A device's next user waited for ever, if he had once chosen his numbers

**Found by** a model, in the test of clients and access.

**How it showed.** Ann's write was awaiting its number when Bob signed in. He had once connected there in `requests` mode, and saw none of 45 commits.

**Cause.** His record was a chosen 1, which never carries the floor, and only clients with no record were enrolled.

**Options.** A stream's request does not show the mode. Renewing every chosen record that is not rewritten soon after a connect would also hit clients whose post came
just before their stream, and release their later writes early. The buckets that a request names need not differ between users.

**Fix.** The leader notes for each client id whose record last asked, and forgets that with the record's slot. A chosen record that has not been rewritten since its
stream opened is enrolled, and is given the floor only if another user has asked since. That costs one more read of the row index for each request, and two small
entries for each client.

If the other user's number was a lifted one, and this user's record is assigned, he still waits until any client is next assigned a number.

**Test.** `a_user_who_once_chose_numbers_reaches_the_one_that_the_devices_last_user_awaited`.
