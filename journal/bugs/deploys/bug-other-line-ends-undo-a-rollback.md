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

## What that fix missed
A model that tested it found three gaps. It had taught only a node's offer about spellings.

- `deploy` and the history still compared bytes. A restart with `!file` and a deploy of the same file made two versions, and `rollback` went from one to the other. Both now use `is_same_text`.
- The fix made a leak of its own. An ignored respelling became the node's previous file, which then no longer matched the last deploy, so an edit back was ignored. The cluster now notes such spellings.
- A lost config was matched by its exact hash if the offer came before the recovery's plan. `ConfigMark::is_of` knows spellings, so the offer no longer rewrites the hash.

Hashing a normal form everywhere would be simpler, but nodes and the source's record keep the hashes of released versions. The test is `another_spelling_is_no_new_version_and_can_be_edited_back`.

The next tester found that `spellings` cannot list a text with mixed line ends, which `is_same_text` accepts. Respellings now go by the latter, and such a text is also known by its even form
(`evening_out_mixed_line_ends…`).
