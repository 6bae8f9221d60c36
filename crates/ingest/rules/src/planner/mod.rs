//! Cuts one branch of a query into the parts of a plan.
//!
//! ```text
//! cut, order, route, output, buckets   the branch in two halves, for rows and for requests
//! whole_groups                         which rows a group may have, given that cut
//! denials                              negated subqueries, untied from the rows around them
//! anti_joins                           those that ingest keeps
//! joins, names                         the tables that ingest joins to the synced row
//! deadlines                            how nodes end the grants that are worked into a bucket's rows
//! repeats                              queries that need buckets of their own
//! ```

pub mod anti_joins;
pub mod buckets;
pub mod cut;
pub mod deadlines;
pub mod denials;
pub mod joins;
mod names;
pub mod order;
pub mod output;
pub mod repeats;
pub mod route;
pub mod whole_groups;
