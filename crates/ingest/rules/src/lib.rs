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

mod accepted;
mod access;
mod anti_joins;
mod booleans;
mod compile;
mod diagnostic;
mod documents;
mod edit;
mod encode;
mod expr;
mod fit;
mod groups;
mod hidden;
mod joins;
mod letter_case;
mod masks;
mod members;
mod notes;
mod plan;
mod querier;
mod resolve;
mod rows;
mod seal;
mod selection;
mod source_types;
mod sources;
mod spares;
mod synced_query;
mod tenants;
mod typing;
mod upgrade;
mod wording;

pub use accepted::Accepted;
pub use access::{Excess, Schema};
pub use anti_joins::{MAX_CLASS_BYTES, MAX_CLASS_ROWS};
pub use compile::{ClientType, Fault, ParameterType};
pub use diagnostic::{Diagnostic, Diagnostics, Place, Severity};
pub use encode::{MAX_PARAMETER_BYTES, UNKNOWN_KEY, UNKNOWN_ROW, push_string};
pub use expr::{IcuRules, Tailoring};
pub use groups::{GroupMember, GroupPlan, Groups, Totals, TotalsRow};
pub use joins::{Hop, QueryPlan, Role, as_key_parts};
pub use masks::{Mask, MaskId, MaskKind, StarLimit};
pub use plan::{Definition, DefinitionKind, Plan, Revision};
pub use querier::{Asker, JsonObject, Querier, Reference, StreamStatus, Subscription, SubscriptionError};
pub use resolve::{Bucket, Explanation, LimitError, Limits, LookupRow, NearLimit, REFERENCE_BYTES, Reached};
pub use rows::{
    BoundTable, EvalError, HiddenColumn, MissingColumn, NamedBy, Output, Remedy, Renamed, Scratch, Star, View,
};
pub use selection::{TablePattern, Tag};
pub use source_types::{Collation, ColumnType, Folding, Nuance, SourceColumn, SourceTable, ValueOptions};
pub use spares::CommonBuckets;
pub use synced_query::SyncedQuery;
pub use tenants::{Tenants, home_key, read_home};
pub use upgrade::{ChangedDefinition, Upgrade};
