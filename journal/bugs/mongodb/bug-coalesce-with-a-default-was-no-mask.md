# `coalesce` with a default was no mask

`ifnull(redacted, body)` was known as a mask, and `coalesce(redacted, body, '')` was not. On a real MongoDB, a document that lacked
`redacted` sent its body. The search for a table's masks misses it too, but there a value is left out once any of its columns has gone.

Each argument was taken for either a condition or a result. In the middle of a `coalesce` it is both: `body` counted only as a
condition, so the one result was a constant, and nothing seemed hidden. The search now asks what an argument can hide,
and in a `coalesce` that is every later one. So on MongoDB `coalesce(nickname, name, '')` needs `optional-fields`, as `ifnull(nickname, name)` did.
