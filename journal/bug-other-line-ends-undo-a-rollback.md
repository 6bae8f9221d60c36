# A file with other line ends undid a rollback

**Found by** a model, in the test of the operator's commands.

**How it showed.** With `sync_config: {content: !file rules.yaml}`, the file was deployed by the command and rolled back. A
restart, or a start on empty disks, served it again, with its private rows. So did a copy saved with CRLF.

**Cause.** Texts are known by the hash of their bytes. `!file` drops the last line break and `deploy` does not, so the file
passed for one that had never been deployed.

**Options.** Keeping the line break in `!file` leaves `!env` and CRLF. Hashing a normal form loses the stored hashes, whose
texts are gone, and disagrees with older nodes during an upgrade.

**Fix.** A file is looked up under each of its spellings: LF or CRLF, with or without a byte order mark, and up to 8 final
line breaks. That is 109 hashes for a lookup, when a node starts or a cluster is founded. No stored format changes.

**Test.** `a_file_that_differs_only_in_line_ends_does_not_undo_a_rollback`.
