# An unknown key in `service.yaml` is a notice, unless it guards access

## The problem

Every unknown key was an error, which catches typing mistakes. But PowerSync Service ignores such keys, so deployed
files have collected them: its own CLI writes `_type`, and people write `allow_local_jwks`, `issuer` and `log_level`.
We refused 9 of 22 real files. For `allow_local_jwks` we even suggested `block_local_jwks`, its opposite.

## Options

| Option | Verdict |
| --- | --- |
| List the keys that were seen, and refuse the rest | The next real file has another. |
| A notice for every unknown key | `block_local_jwk: true` would start a node with that guard off. |
| A notice, but an error for a near miss of a key that guards access | Chosen. |

A near miss is one edit, and one more for each six letters, ignoring case and separators. A guard that is spelt right
but indented under the wrong section is an error too, where nothing else would reveal its absence.

The file is read into a tree first, and the sections from that, so that a wrong shape in one place no longer hides
the findings in the others.

We then wrote one file again in 31 ways that people save or paste text. 25 loaded, and 6 were refused: a code fence, a
full stop after a value, full-width letters, a no-break space, tabs, and an empty file.
