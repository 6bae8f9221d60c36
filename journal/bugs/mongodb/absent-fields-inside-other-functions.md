# Absent fields inside other functions

69 queries were run on a real server, against documents that lacked every field that guards them. 13 were refused for other
reasons, 47 gave nothing, and 9 gave the row or the masked value.

**Under `->>`.** An extraction asked only whether its own member was there, and read its operands leniently. So
`iif(private, NULL, meta) ->> 'body'` showed the body once `private` was renamed, even though `validate` had warned that it
would not. The same held in filters, and in the selector. Operands are now strict unless they are a plain path. A member that
is listed as optional no longer excuses the fields under it.

**Masks that are not a choice between two fields.** `substring(body, 1, ifnull(shown, 99))`,
`replace(body, ifnull(secret, ''), '')` and `meta ->> iif(private, 'none', 'body')` were not known for masks. With columns that
does not matter, since a value that lacks any of its columns is left out. Documents have no such backstop.

| Option | Verdict |
| --- | --- |
| Make every value NULL that reads an absent field | `ifnull(title, '') \|\| body` and `pay * ifnull(hours, 1)` are ordinary, and would differ from PowerSync's. |
| Count what picks a part of another field, and a condition that multiplies one | Taken. The manual says where this ends. |
