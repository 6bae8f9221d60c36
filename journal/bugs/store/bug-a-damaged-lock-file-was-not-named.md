# A damaged lock file was not named

**Found by** a model, who wrote random bytes into a data directory's `lock`. The node exited with a complaint about UTF-8 that named no file.

That file holds the directory's layout, so other contents may be a later release's, and rewriting it unasked could spoil that data. The node still refuses, and now names the file and says to empty it.

**Test.** `a_damaged_lock_file_is_named_with_its_remedy`.
