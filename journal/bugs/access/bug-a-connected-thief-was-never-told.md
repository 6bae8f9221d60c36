# A revoked tablet was made to drop its token before it was told

**Found by** a model, in the test of clients and access.

**How it showed.** The backend ended a stolen tablet's session, and then it was revoked. It stayed online and kept every row.

**Cause.** The node ended the stream with a referral, which makes an SDK fetch a token. The empty checkpoint came only on the next connection.

**Options.** Ending the stream without the referral works only for SDKs that cache their token. A second session on the same connection would need
the first one's bookmark.

**Fix.** The session drops its subscriptions in place, and announces a whole checkpoint, as after a deploy. If the order is applied in the middle of
a step, that step may have read past it. Its lines are withheld, and the stream ends with an error that is not about the token. A device is listed as told
only once such a checkpoint has been completed.

`explain` had taken the emptied request for what the device asks for, and so blamed a subscription after an undo. It is no longer noted.

**Tests.** `a_revoked_device_is_emptied_on_the_stream_that_it_has_open`, and for `explain`, `a_revoked_device_is_cut_off_and_emptied_on_every_node_until_that_is_undone`.
