//! Each source's part of the rules, and the other sources that it waits for.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::api::sources::{SourceId, Sources};
use crate::rows::rules::Rules;
use crate::state::State;

pub struct SourceRules {
    pub rules: Sources<Arc<Rules>>,
    /// Under the active config or the pending one.
    pub dependencies: Sources<BTreeSet<SourceId>>,
}

impl SourceRules {
    /// `whole` has been compiled from the state's configs.
    pub fn compile(state: &State, whole: &Arc<Rules>) -> Self {
        Self {
            rules: state.sources.map(|_| whole.clone()),
            dependencies: state.sources.map(|_| BTreeSet::new()),
        }
    }
}
