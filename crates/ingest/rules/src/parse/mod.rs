//! From a config's text to flat queries, each split into branches that have no OR.
//!
//! ```text
//! yaml, config, sql, grammar               entries, with their queries parsed
//! lower, scope, condition, scalar, calls   each query flat: sources, a condition and columns
//! logic                                    what AND, OR and NOT make of NULL
//! time                                     dates, intervals, and comparisons with the clock
//! with                                     inline WITH, and the trees that recursive queries become
//! grouping                                 the first rows or the totals of each group
//! branch                                   its ORs multiplied out
//! shards                                   its sharded tables tied to one shard
//! ```

pub mod branch;
mod calls;
mod condition;
pub mod config;
mod constants;
mod grammar;
pub mod grouping;
pub mod logic;
pub mod lower;
pub mod queries;
pub mod query;
mod scalar;
mod scope;
pub mod shards;
pub mod sql;
mod supabase;
mod time;
mod with;
pub mod yaml;
