# The product's lines in 0.5.0

This release was meant to simplify as well as to add. It grew by 18%, from 141,470 lines to 167,243.

## How they were counted

The product is every `.rs` file under a `src` folder of `crates/`, without files of tests and without each file's closing `#[cfg(test)]` module. Comments and blank lines count. Before is 722acd5b (0.4.1), and after is 1c3a5ea8, shortly before the release.

Many files moved, so a diff overstates both sides. *Added* and *deleted* compare each crate's lines as a multiset, ignoring indentation. A line that moved within its crate is in neither. One that was edited, renamed or moved to another crate is in both.

| Crate | Before | After | Added | Deleted | Most of what was added |
| --- | --- | --- | --- | --- | --- |
| `ingest/core` | 23,527 | 34,207 | 12,820 | 2,140 | Several sources and tenants, bulk jobs, the first rows and totals of groups |
| `ingest/rules` | 20,778 | 29,736 | 11,449 | 2,491 | The table of types, denials at ingest, groups, shards |
| `serve/wire` | 2,136 | 3,648 | 1,587 | 75 | Deflate on vector instructions |
| `serve/store` | 13,300 | 14,053 | 1,111 | 358 | |
| `sources/postgres` | 9,636 | 10,232 | 695 | 99 | |
| `ingest/row-index` | 3,810 | 4,408 | 859 | 261 | |
| `base/model` | 1,577 | 2,018 | 488 | 47 | |
| `bucketsync` | 9,724 | 10,067 | 926 | 583 | |
| `cluster/raft` | 11,694 | 11,989 | 638 | 343 | |
| The other 19 | 45,288 | 46,885 | 2,738 | 1,141 | |
| **All** | 141,470 | 167,243 | 33,311 | 7,538 | |

## What was deleted

Most of the deleted lines were replaced by others. These commits shrank the `src` folders most, with their unit tests:

| Commit | Net lines | |
| --- | --- | --- |
| 65cb6a5e | -465 | Every token's signature is left to AWS-LC |
| 242ea75c | -218 | AVX2 uses the portable writer of deflate's codes |
| 8adf0707, 715b46d0 | -291 | One gate between releases, and no code that writes for older peers |

We had estimated 900 lines for that gate, and 3,000 to 4,000 for binding a config once, at deploy. The binding was not built. It changes what is stored with a config and how masks and renames follow columns, and a mistake there serves
wrong rows, so it was not begun close to a release. The rules crate now has [stages](../decisions/code/circles-of-imports-that-came-back.md#the-rules-crate-and-the-row-index), and it would go between `parse` and `planner`.
