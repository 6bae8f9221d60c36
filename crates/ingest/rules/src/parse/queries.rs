//! The parsed queries, which a plan keeps so that they can be reviewed once the types of their columns are known.

use std::sync::Arc;

use super::branch::Branch;
use super::config::Matches;
use super::query::{Query, Source};
use crate::leaves::TablePattern;

/// A query, and the branches that its condition was split into.
#[derive(Debug)]
pub struct Split {
    pub query: Query,
    pub branches: Vec<Branch>,
}

/// What a plan keeps of its config for later reviews.
#[derive(Debug)]
pub struct Queries {
    pub config: Arc<str>,
    /// The queries of each stream or bucket definition, with parameter queries first.
    pub entries: Vec<Vec<Split>>,
    /// `homes` and `of_user`, if they are in force.
    pub of_tenants: Vec<Split>,
    /// Whether clients get each entry without subscribing.
    pub are_default: Vec<bool>,
    /// Whether the config has the key `nulls`.
    pub names_nulls: bool,
    pub matches: Option<Matches>,
}

impl Queries {
    pub fn config(&self) -> &str {
        &self.config
    }

    pub fn new(config: &str, names_nulls: bool, matches: Option<Matches>) -> Self {
        Self {
            config: config.into(),
            entries: Vec::new(),
            of_tenants: Vec::new(),
            are_default: Vec::new(),
            names_nulls,
            matches,
        }
    }

    pub fn add_entry(&mut self, queries: Vec<Split>, is_default: bool) {
        self.are_default.push(is_default);
        self.entries.push(queries);
    }

    /// Every query of the config, by entry. Each review reads this list.
    pub fn all(&self) -> impl Iterator<Item = &Vec<Split>> {
        self.entries.iter().chain([&self.of_tenants])
    }

    /// The table of each source of each query.
    pub(crate) fn tables_mut(&mut self) -> impl Iterator<Item = &mut TablePattern> {
        let sources = self
            .entries
            .iter_mut()
            .flatten()
            .chain(&mut self.of_tenants)
            .flat_map(|it| &mut it.query.sources.0);
        sources.filter_map(|it| if let Source::Table(table) = it { Some(&mut table.pattern) } else { None })
    }
}
