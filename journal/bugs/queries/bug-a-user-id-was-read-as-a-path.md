# A user's id that starts with `$` read another user's entry

- **Found by** reading the manual's list of what differs from the source.
- **How it showed.** With `acl ->> auth.user_id() = 'read'`, the user `$.ann` got Ann's rows.
- **Cause.** `->>` and `json_extract` are one function, which takes any text that starts with `$` for a path.
- **Fix.** A selector that reads the token is a key, unless the query itself puts `'$…' ||` before it. Only routes have such selectors, so no bucket changes.
- **Still open.** A selector from a column or from a client's parameter is a path, since working configs may rely on that.
- **Test.** `user_ids::an_id_that_looks_like_a_path_reads_nobody_elses_member`
