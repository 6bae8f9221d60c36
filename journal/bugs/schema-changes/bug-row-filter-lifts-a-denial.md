# A row filter on a denial's table lifted the denial

## Cause

With `blocks WHERE (crew > 1)` in the publication, a user who was blocked from crew 1 got its 100 rows. A denial was held for a table or partition
that was not published at all. For a filter there was only a warning, and a sentence in the manual. A filter on any other table can only take rows away.

## Options

| Option | Why not |
| --- | --- |
| Prove that the query implies the filter | It needs Postgres's meaning for any expression |
| Read the hidden rows by a copy | Their changes are still not streamed |
| Count the table as not wholly published (chosen) | A harmless filter is refused too. It can move into the query. |

So `validate` fails, a deploy is refused, and the readers of an active denial are held until the filter goes.

## Tests

`trees_and_denials::a_denial_holds_while_a_row_filter_hides_some_of_its_table`.
