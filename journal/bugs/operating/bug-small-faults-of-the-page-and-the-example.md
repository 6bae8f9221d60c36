# Small faults of the status page and the browser example

**Found by** a model, in Chromium.

| How it showed | Cause | Fix |
| --- | --- | --- |
| At 390 px, nodes past the third were hidden | The table scrolled within 560 px, with no bar | It has no height limit |
| At 1,024 px, Nodes and Explain overflowed | Rows became blocks only up to 1,000 px | They do below 1,280 px |
| An old list of devices looked current | It is fetched once | It says when |
| The example showed raw errors for a foreign key and a hung upload | It passed on the messages of Postgres and the browser | It has plain words for both |

**Tests.** In `testing/sdk`: "on a phone, no table is cut off", "the support desk finds a user's devices" and "an upload that hangs".
