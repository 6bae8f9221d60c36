//! Compiles a sync config, and decides which buckets hold a row and which a user may read.
//!
//! A query relates rows to requests, but the two are never at hand together. So the compiler cuts each query
//! along its equalities. One half runs on every source row and files it under the values that it has
//! ([`Plan::bind`]). The other runs for a tablet and lists the values that it may ask for
//! ([`Plan::querier`]). A tablet gets a row exactly when the query, run as SQL, would return it; a query that
//! cannot be cut this way is refused.
//!
//! ```
//! use bucketsync_model::Value;
//! use bucketsync_rules::{Limits, Plan, Scratch};
//!
//! let plan = Plan::compile(
//!     "config: {edition: 3}
//! streams:
//!   mine: {auto_subscribe: true, query: SELECT * FROM todos WHERE owner = auth.user_id()}",
//! )?;
//!
//! let mut filed_under = String::new();
//! let row = [Value::Integer(1), Value::Text("ada".into())];
//! let todos = plan.bind("public", "todos", &["id", "owner"]);
//! todos.evaluate(&row, &mut Scratch::default(), |output| filed_under = output.parameters.into())?;
//!
//! let querier = plan.querier(&serde_json::from_str(r#"{"sub": "ada"}"#)?, None, true, &[]);
//! let buckets = querier.resolve(&plan, Limits::default(), |_, _, _| {})?;
//! assert_eq!(buckets[0].parameters, filed_under);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! Each stage imports only those above it in this table. A test holds the code to it.
//!
//! | Stage | Job |
//! | --- | --- |
//! | `diagnostic` | Errors and warnings, each with its place and its fix |
//! | `dialect` | Which edition and release decide what a config means |
//! | `expr` | Scalar expressions, and how values are written |
//! | `source_types` | A source's tables and column types |
//! | `leaves` | What a query can read of a row and of a request |
//! | `typing` | What each operator means, given those types |
//! | `groups` | The first rows and the totals of a group |
//! | `parse` | From a config's text to flat queries with no OR |
//! | `plan` | The compiled form |
//! | `fit` | Adjusts a plan to its source, beyond one table's types |
//! | `planner` | Cuts a query into the parts of a plan |
//! | `review` | Finds what is valid but wrong or misleading |
//! | `compile` | Runs those stages, and assembles the plan |
//! | `rows` | Runs a plan on a source row |
//! | `resolve` | Runs a plan on a request |
//! | `wording` | Puts grants and refusals into words |
//! | `deploy` | Judges a plan, and compares it with another |

mod compile;
mod deploy;
mod diagnostic;
mod dialect;
mod expr;
mod fit;
mod groups;
mod leaves;
mod parse;
mod plan;
mod planner;
mod resolve;
mod review;
mod rows;
mod source_types;
mod typing;
mod wording;

pub use deploy::access::{Excess, Schema};
pub use deploy::upgrade::{ChangedDefinition, Upgrade};
pub use diagnostic::accepted::Accepted;
pub use diagnostic::contained::{contain_panic, is_panic_contained};
pub use diagnostic::{Diagnostic, Diagnostics, Place, Severity, sql_name};
pub use dialect::Revision;
pub use expr::encode::{MAX_PARAMETER_BYTES, UNKNOWN_KEY, UNKNOWN_ROW, push_string};
pub use expr::{Collation, Folding, IcuRules, Spelling, Tailoring};
pub use groups::{GroupMember, GroupPlan, RESIDUE_MODULUS, Totals, TotalsRow};
pub use leaves::{TablePattern, Tag};
pub use plan::anti_joins::{MAX_CLASS_BYTES, MAX_CLASS_ROWS};
pub use plan::joins::{Hop, QueryPlan, Role, as_key_parts};
pub use plan::masks::{Mask, MaskId, MaskKind, NewColumns, StarLimit};
pub use plan::synced_query::SyncedQuery;
pub use plan::tenants::{Tenants, home_key, read_home};
pub use plan::{Definition, DefinitionKind, Fault, Plan};
pub use resolve::querier::{
    Asker, JsonObject, Querier, Reference, StreamStatus, Subscription, SubscriptionError,
};
pub use resolve::spares::CommonBuckets;
pub use resolve::{Bucket, Explanation, LimitError, Limits, LookupRow, NearLimit, REFERENCE_BYTES, Reached};
pub use review::parameters::ParameterType;
pub use review::sources::GrantOrder;
pub use review::synced::ClientType;
pub use rows::groups_in_memory::Groups;
pub use rows::{
    BoundTable, EvalError, HiddenColumn, MissingColumn, NamedBy, Output, Remedy, Renamed, Scratch, Star, View,
};
pub use source_types::{ColumnType, SourceColumn, SourceTable, TypeModifier, ValueOptions};
pub use wording::RowPlace;
