# Explain answered another question than the one asked

**Found by** an independent test of the status page in Chromium, by a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With `PRIMARY KEY (b, a)`, a key in that order got another row's verdict | A key is read in the table's order, and nothing said so | The answer names each column with its value, and the form and help state the order |
| A `sub` among the claims replaced the user | The user was only a default | A `sub` that differs is refused. One that is the same as a number is still allowed. |
| An empty key could not be asked about | The form took it for a missing one | It is sent |
| Signing out left the last user in the form | Only the answer was cleared | The form is reset |
| At 390 px, tables showed one chopped column, or lost their last row | Names did not wrap; the rankings had a height limit | Both are lifted |

Reading the key in the constraint's order would have changed the answer for scripts that follow today's order.

**Cost.** None.

**Tests.** `it_says_how_it_read_a_composite_key_and_refuses_a_second_user`; "an empty key can be asked about" and "on a phone, long bucket names" in
`status-page.test.ts`.
