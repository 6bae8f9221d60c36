//! Draws queries, and compares what a tablet would get with what the real source answers.
//!
//! On Postgres and MySQL, each query is also tried with fewer parentheses, and with what a refusal advises. Some are tried as Postgres
//! prints a view of them.
//!
//! | Variable | Meaning |
//! | --- | --- |
//! | `MEANING_SEEDS` | A range such as `100..120`, or `new` for seeds that nobody has run. Each seed draws a table and its queries. |
//! | `MEANING_DRAWS` | How many queries each seed draws |
//! | `MEANING_TRY` | Conditions to judge in place of the drawn ones, separated by `;`. On Postgres and MySQL only. |
//! | `MEANING_LOG` | A folder that gets every query with its verdict |

mod forms;
mod known_issues;
pub mod mongodb;
pub mod mysql;
pub mod postgres;
mod rare_values;
mod reals;
mod respelling;
mod sql;
mod types_of_values;
mod verdict;

use std::env;
use std::ops::Range;

fn seeds() -> Range<u64> {
    let Ok(text) = env::var("MEANING_SEEDS") else { return 1..5 };
    if text == "new" {
        let first = u64::from(rand::random::<u32>());
        return first..first + 4;
    }
    let (first, end) = text.split_once("..").expect("MEANING_SEEDS is `new`, or a range such as 100..120");
    first.parse().unwrap()..end.parse().unwrap()
}

fn draws() -> usize {
    env::var("MEANING_DRAWS").map_or(4000, |it| it.parse().unwrap())
}

/// How many threads serve queries, and how many connections ask the source.
const WORKERS: usize = 4;
pub const ROWS: usize = 40;
