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

## Masks, from a list of forms to a list of exceptions

Masks were first known by a list of forms, which spared `pay * ifnull(hours, 1)`. But that is also the form of
`pay * ifnull(shown, 1)`, and `lat + ifnull(jitter, 0)` and `iif(private, NULL, '') || body` were not on the list either. Now any field
whose default is worked into another field's value counts. The one exception is text that is only joined, where the other part shows
whole in any case. The search also compared top-level fields, so in `iif(meta ->> 'private', NULL, meta ->> 'body')` it saw one field, and
no mask. It compares paths now.

Beside `*`, `last_digits AS ssn` is a mask if documents have a field `ssn`. Postgres's catalog says so, and nothing here does.

| Option | Verdict |
| --- | --- |
| Sample the documents at the deploy | It misses a rare field, and an empty collection. |
| Leave out each document that has the field | The renamed document has it no longer, and is sent. |
| Refuse every value beside `*` but `id`, as constants already were | Taken. More of PowerSync's configs need the comment. |

## Could `deleted_at IS NULL` do without the comment?

| Option | Verdict |
| --- | --- |
| Read absence as NULL, unless an update has removed the field | `$unset` is how such apps undelete. A copy, a replacement and a new version of the app show no removal. |
| Read it as NULL while some document has the field | A migration renames one document at a time, so all but the last would leak. |
| Trust names such as `deleted_at` | Renaming that one sends every deleted row. |

So the comment stays. `validate` prints it with the field's name, and `status` now points there.
