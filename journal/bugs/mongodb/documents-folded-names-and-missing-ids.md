# Documents: names that fold, and rows with no id

With tables, the review finds a column that does not exist. With documents it had nothing to compare with, and so passed two
of the first mistakes that a user makes.

**`deletedAt` with no quotes reads `deletedat`.** `WHERE ownerId = auth.user_id()` synced nothing, and `validate` found no
fault. Worse, for `WHERE deletedAt IS NULL` it advised `# optional-fields: deletedat`. No document has that field, so following
the advice sent every deleted row.

| Option | Verdict |
| --- | --- |
| Keep the case, or match fields without regard to it | A config would give other rows than on PowerSync, and `id` and `ID` can both be fields. |
| Refuse every such name | A config that writes `Owner` for `owner` works on PowerSync. |
| Warn, and refuse it if the folded name is listed as optional | Taken. Only then can it give more. A name in capitals throughout is taken for a style of SQL. |

**No `id`.** `SELECT _id, title` and `SELECT *` gave every row the empty id, so a tablet kept one. The first is now refused, as
it is for tables. The second gets a warning, since documents may have a field `id`.
