# Documents in sync rules, and what an absent field may decide

## Rows with no columns

The rules bind each query to a table's columns once, and ingest stores each table's description. Documents have neither.

| Option | Verdict |
| --- | --- |
| Describe a collection by the fields that the config names | Every deploy would change descriptions, and so have collections copied. `*` would still need something else. |
| Let the rules read BSON | The rules would depend on one source, and on its mapping of values. |
| Two fixed columns, the key and the document, which the connector turns into a neutral blob of named values | Taken. Ingest, copies, `explain` and `verify` needed no change. |

A field is found by a scan of the blob, and its text is borrowed.

## Absent fields

In Postgres, a renamed column stops its queries. In MongoDB, `$rename` makes a field absent, and PowerSync reads that as
NULL. `WHERE private IS NOT TRUE` then gives out every private row, `iif(private, NULL, body)` every body, and
`SELECT *, '***' AS ssn` the number under its new name.

But absence is also ordinary: `deleted_at IS NULL` is how many apps say "not deleted". Nothing in the data tells the two apart.

| Option | Verdict |
| --- | --- |
| Read it as NULL, and warn | A warning is no fix for a leak. |
| Refuse every query that an absent field could open | It also refuses apps whose documents all have the field, for which the query is right. |
| Treat absence as unknown for each document, and let the config list the fields whose absence is meant | Taken. |

A condition that can make a value of a NULL is evaluated twice. If it is false with NULL, the row is out, quietly. If it is
true, it is evaluated again with absence as a failure, which `AND` and `OR` take for an unknown. A row that fails then is left
out and named in `status`. So `a IS NOT NULL` and `a = 1 OR b = 2` cost no report, and an explicit `null` passes `IS NULL`. A
denial gets only the strict form, since there it is a false condition that gives more. Members of nested documents count too.

A mask beside `*` is refused outright. Judging each document would miss a migration that copies the field first and removes
the old one later.

The list is a comment, so the same file still runs on PowerSync Service. It is part of a definition's fingerprint, or rows
would stay as the old reading left them. The first version forgot that a longer list gives more, so `deploy --dry-run` would
have called that edit harmless.

The price: an app that relies on absence gets fewer rows than on PowerSync until it adds the comment. `validate` prints it.
