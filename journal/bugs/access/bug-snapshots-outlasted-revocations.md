# Snapshots went on after a revocation, in two ways

**Found by** a model, in the test of the core.

**How it showed.** A resumed snapshot sent 20 joined rows that had been revoked before the resume. And a replica that was cut off sent a revoked user 10 MB more.

**Cause.** A kept part was judged by its buckets' names and meanings, but in a joined bucket a revocation is a REMOVE. A snapshot's lease never asked
whether the node may serve.

**Options.** Refusing any bucket that has changed is simplest, but no busy bucket would ever resume. Checking only joined buckets would miss a row that was given
to another owner. Counts of rows miss a removal beside an insert.

**Fix.** A resume reads each bucket from the part's head to the current one, and answers 404 at a REMOVE or a CLEAR. The device then does a plain sync. A row that
has only been updated still comes as of the snapshot's checkpoint. The lease ends when streams do.

**Tests.** `a_download_is_not_resumed_once_a_row_has_left_its_bucket` and `a_download_ends_with_its_token_with_its_key_or_at_an_erasure`.
