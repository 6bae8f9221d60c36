# A user's id that starts with `$` read another user's entry

- **Found by** reading the manual's list of what differs from the source.
- **How it showed.** With `acl ->> auth.user_id() = 'read'`, the user `$.ann` got Ann's rows.
- **Cause.** `->>` and `json_extract` are one function, which takes any text that starts with `$` for a path.
- **Fix.** A selector that gives the user's id is a key. Only routes have such selectors, so no bucket changes.
- **A wrong guess** was to do so for any selector that reads the token. A tester showed that a `CASE` on a claim, which chooses among paths, then lifted a denial.
- **Still open.** A selector from a column, another claim or a client's parameter can be a path, since working configs may rely on that.
- **Test.** `user_ids::an_id_that_looks_like_a_path_reads_nobody_elses_member`
