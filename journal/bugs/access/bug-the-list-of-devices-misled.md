# The list of devices misled the support desk

**Found by** an independent test by a model, which read the code and then showed each fault.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One device with DEL or a C1 character in its `app_metadata` made `devices list --json` unreadable | JSON went through the terminal's escaping, which writes `\u{7f}`. serde escapes only the characters below a space. Every `--json` had this. | JSON is printed with JSON's escapes |
| A device was revoked, let back in, cut off in mid-download and revoked again. It was listed as `told to delete its rows` while it showed rows. | The state went by the last whole checkpoint, which was the first revocation's | The empty checkpoint must be of the latest connection |
| On a busy node, some streams were never listed | A node reported the first 100 that were due each second, always from the start of its table. Past 60,000 streams the first were due again before the last had a turn, and sooner if tokens are short. Ended streams were forgotten if over 100 a second kept ending. | Streams take turns. A call gives at least 1/180 of the open ones, and 1/30 of the ended ones that wait. |
| A stream that ends as it is being reported stays `connected` for 15 minutes | Its open report could have the later contact, or a later start, which was worked out anew from two clocks each time | The start is read once, and of one connection's reports the ended one stands |
| On a page 1,280 px wide, ordinary ids and an SDK's name pushed the app's metadata out of sight | No cell wrapped | Those cells wrap |

For the second, I considered comparing the checkpoint's time with the order's. But adding `--refuse-tokens` later makes a
new order, and a device that had been emptied would then look untold for good. The chosen rule errs the same way only
while a revoked device's latest connection has had no checkpoint. The list's lag still applies.

I looked for the fourth because, in one run on a machine at four times its cores' load, a Node SDK that had disconnected
was still listed as connected a minute later. **That run is not explained.** 627 more disconnects did not repeat it, and
two attempts to catch the start moving, with 400,000 reports and with 20,000 spaced ones, saw no change. A step of the
clock would do it. So would an SDK that left its socket open, or the pause in reporting on an overloaded node.

**Cost.** Two clock reads for each stream. Reporting is as before up to 18,000 open streams a node, and 3,000 ended ones waiting. Past that, reports grow with the streams.

**Tests.** "is listed with its metadata" and "is not listed as told" in `testing/sdk/devices.test.ts`;
"the support desk finds a user's devices" in `status-page.test.ts`;
`a_connection_that_ended_while_it_was_being_reported_as_open_has_ended`;
`news_keeps_up_with_many_streams_and_gives_each_its_turn`, in which 1 stream of 360 was reported before.
