# `bucketsync test` read an absent field as NULL

- **Found by** a model, in a review of the manual.
- **Showed:** A test passed that expected a note's body, which a node masks since the document lacks `private`.
- **Cause:** The command bound every table as one with columns.
- **Fix:** Rows that all have an `_id` and no `id` are bound as documents. A key in the file would be surer, but every existing file would keep the wrong answer.
- **Test:** `a_test_reads_a_field_that_a_document_lacks_as_a_node_does`.

The same review doubted that joined text is no mask. But `ifnull(title, '') || body` shows all of `body` whatever `title` is, so its absence reveals nothing.
