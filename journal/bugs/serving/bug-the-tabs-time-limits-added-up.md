# The tabs' time limits for a snapshot added up

**Found by** a model, in the test of the access fixes.

**How it showed.** Six frames asked a paused node, with a limit of 5 s. They gave up after 5, 10, 15, 20, 25 and 30 s.

**Cause.** The wait for the lock had no limit, and each holder then began its own.

**Options.** A plain limit on the wait would have a tab open an empty database beside a long download that is going well.

**Fix.** The holder tells the other tabs of each chunk. Their limit runs from the last one, and on into their own download. All six now give up after 5 s.

**Test.** `tabs wait for the one that downloads, but their time limits do not add up`.
