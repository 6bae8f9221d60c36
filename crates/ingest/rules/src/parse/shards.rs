//! What a query means where sources share a tag, and so each has a part of every table.

use std::collections::BTreeSet;

use super::branch::Branch;
use super::config::Config;
use super::query::{Dependency, SourceId, Sources, Term, Test, equal};
use super::sql::Sql;
use crate::diagnostic::report::Span;
use crate::expr::Expr;
use crate::leaves::{Field, TablePattern};

/// A config's `sources` key.
#[derive(Clone, Debug, Default)]
pub struct SourceOptions {
    /// Whether the sharded tables of a query match only within a shard.
    pub same_shard: bool,
    /// The tags whose revocations rows may overtake, each with its place.
    pub unordered: Vec<(String, Span)>,
    /// The place of `tenants`, if it is given.
    pub tenants_key: Option<Span>,
}

pub struct TenantQueries {
    pub column: String,
    pub span: Span,
    pub homes: Sql,
    pub of_user: Sql,
}

impl SourceOptions {
    pub fn is_unordered(&self, tag: &str) -> bool {
        self.unordered.iter().any(|(it, _)| it == tag)
    }
}

impl Config {
    /// With one connection they are ignored, like tags.
    pub fn tenants(&self) -> Option<&TenantQueries> {
        self.tenant_queries.as_ref().filter(|_| !self.layout.is_single())
    }

    /// Whether any two rows of these tables that a query matches are in one source, so that ingest can match them. A tenant's rows
    /// are in two while it moves.
    pub fn stays_in_one_source(&self, a: &TablePattern, b: &TablePattern) -> bool {
        a.tag.name == b.tag.name
            && a.tag.tenant_column.is_none()
            && (self.source_options.same_shard || !self.layout.is_sharded(&a.tag.name))
    }

    /// Under `same_shard`, has all of a branch's tables of a sharded tag come from one shard, or with `tenants` from one tenant.
    pub fn keep_to_one_shard(&self, branch: &mut Branch, sources: &Sources) {
        if !self.source_options.same_shard {
            return;
        }
        let tags = (0..sources.0.len()).filter_map(|id| sources.table(id)).map(|it| &it.pattern.tag);
        for (tag, column) in BTreeSet::from_iter(tags.map(|it| (&it.name, &it.tenant_column))) {
            if column.is_some() || self.layout.is_sharded(tag) {
                tie_shards(
                    branch,
                    sources,
                    (tag, &column.as_deref().cloned().map_or(Field::Shard, Field::Column)),
                    &[],
                );
            }
        }
    }
}

/// Equates the shards of the branch's tables with each other, and with that of the `outer` tables around it. The new equalities lie
/// beside the query's own where they can, so that the shard only lengthens a key and opens no new way to a table.
fn tie_shards(branch: &mut Branch, sources: &Sources, (tag, by): (&str, &Field), outer: &[SourceId]) {
    let is_tagged = |id: &SourceId| sources.table(*id).is_some_and(|it| it.pattern.tag.name == tag);
    let own = Vec::from_iter(branch.sources.iter().copied().filter(is_tagged));
    let all = [outer, &own].concat();
    let mut pairs = Vec::new();
    for test in &branch.tests {
        let owners = sources.owners(&test.value);
        let read = Vec::from_iter(all.iter().filter(|id| owners.contains(&Dependency::Source(**id))));
        pairs.extend(read.windows(2).map(|it| (*it[0], *it[1])));
    }
    pairs.extend(own.iter().map(|id| (all[0], *id)));

    // Tables with one number here are already known to share a shard.
    let mut groups = Vec::from_iter(0..sources.0.len());
    outer.iter().for_each(|id| groups[*id] = outer[0]);
    let shard = |id| Expr::Leaf(Term::Field(id, by.clone()));
    for (a, b) in pairs {
        let (kept, merged) = (groups[a], groups[b]);
        if kept != merged {
            groups.iter_mut().filter(|it| **it == merged).for_each(|it| *it = kept);
            branch.tests.push(Test { value: equal(shard(a), shard(b)), span: sources.span(b) });
        }
    }
    branch.denials.iter_mut().for_each(|denial| tie_shards(denial, sources, (tag, by), &all));
}
