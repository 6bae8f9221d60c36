# A write that always timed out blocked its queue

**Found by.** Reading the list of errors that are retried, after the other errors had been made refusals.

**How it showed.** A deletion whose cascade outlasts `statement_timeout` was retried for ever, and nothing behind it on that device was uploaded.

**Cause.** One timeout does not tell a busy server from a write that can never pass, and the backend remembered nothing between attempts.

**Fix.** The first timeout leaves a row in `uploads`. If the same upload times out ten minutes or more after that, it is refused and kept, with that reason.

Refusing at once would hand the office every upload of a busy minute. Counting attempts would do the same, since a device retries every five seconds. A device that meets two busy spells, with no
attempt between them, has its upload kept needlessly. The office can apply it again.

**Test.** "a write that has timed out for ten minutes is kept…" in `testing/sdk/uploads/tables.test.ts`, which failed before the fix.
