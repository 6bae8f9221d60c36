# A held tablet gets a checkpoint below one that was announced to it

**Found by.** Two recorders of a tester. 0.5.0 has the same code.

**How it showed.** A tablet completed one checkpoint, got the first line of the next, and was cut off. A hold began, and one of its timed grants ended. When it came back, it was sent its completed checkpoint again,
without that grant's rows. No row was wrong, and no completed checkpoint went back.

**Cause.** A node ends a held tablet's timed grants by repeating the checkpoint that its bookmark names. The request has no trace of the later announcement.

**Open.** The only fix that we see is never to repeat a checkpoint for a returning tablet, which would leave it the rows of an ended grant. That is worse. There is no test.
