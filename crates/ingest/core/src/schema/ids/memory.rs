//! The id rules that belong to each config.
//!
//! A table has a rule only while some query reads it by `*`. The config keeps that rule for longer: while the table is gone, and after a
//! later deploy, for a rollback.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_rules::TablePattern;
use bucketsync_source_api::TableName;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::config::files::spellings;
use crate::config::history::VERSIONS_KEPT;
use crate::config_hash;
use crate::schema::served::hash_of;
use crate::table::IdRule;

/// Each rule, with the hashes of the names that have it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct IdRules(Box<[(IdRule, BTreeSet<u32>)]>);

impl IdRules {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The rule under a name, or under a wildcard.
    pub(super) fn get(&self, schema: &str, table: &str) -> Option<&IdRule> {
        self.by_hash(hash_of(&[schema, table]))
    }

    /// The rule of a partition that differs from its relatives.
    pub(super) fn of_member(&self, name: &TableName, member: &TableName) -> Option<&IdRule> {
        self.by_hash(member_hash(name, member))
    }

    fn by_hash(&self, hash: u32) -> Option<&IdRule> {
        self.0.iter().find(|(_, names)| names.contains(&hash)).map(|(rule, _)| rule)
    }

    fn entries(&self) -> impl Iterator<Item = (u32, &IdRule)> {
        self.0.iter().flat_map(|(rule, names)| names.iter().map(move |&it| (it, rule)))
    }
}

/// Of two rules for one hash, the later counts.
impl<'a> FromIterator<(u32, &'a IdRule)> for IdRules {
    fn from_iter<I: IntoIterator<Item = (u32, &'a IdRule)>>(entries: I) -> Self {
        let mut by_rule = BTreeMap::<_, BTreeSet<_>>::new();
        for (hash, rule) in BTreeMap::from_iter(entries) {
            by_rule.entry(rule).or_default().insert(hash);
        }
        Self(by_rule.into_iter().map(|(rule, names)| (rule.clone(), names)).collect())
    }
}

pub(super) fn member_hash(name: &TableName, member: &TableName) -> u32 {
    hash_of(&[&name.schema, &name.name, &member.schema, &member.name])
}

/// By the hash of each config's text. The config that was active last comes last.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct IdMemory(Vec<(u64, IdRules)>);

impl IdMemory {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn of(&self, config: &str) -> Option<&IdRules> {
        self.position(config).map(|it| &self.0[it].1)
    }

    /// Whether this config has been active before, and another has since.
    pub(super) fn is_return_of(&self, config: &str) -> bool {
        self.position(config).is_some_and(|it| it + 1 < self.0.len())
    }

    /// Notes the rules of the active config: for each table or wildcard that it reads by `*`, those of the names that exist now.
    pub(super) fn note(
        &mut self,
        config: &str,
        read: &[(&TablePattern, Vec<(&TableName, &IdRule)>)],
        odd_members: &BTreeMap<(TableName, TableName), IdRule>,
    ) {
        if self.is_empty() && read.is_empty() {
            return;
        }
        let previous = self.0.last().map(|it| it.1.clone()).unwrap_or_default();
        let own = self.position(config).map(|it| self.0.remove(it).1).unwrap_or_default();
        let mut entries = Vec::new();
        for (TablePattern { schema, table, .. }, named) in read {
            // A wildcard can stand for thousands of tables, so only those that differ from most are listed.
            let counts = named.iter().map(|it| it.1).counts();
            let usual = counts.into_iter().max_by_key(|&(rule, count)| (count, rule)).map(|it| it.0);
            let usual = usual.or_else(|| own.get(schema, table)).or_else(|| previous.get(schema, table));
            entries.extend(usual.map(|it| (hash_of(&[schema, table]), it)));
            let odd = named.iter().filter(|it| Some(it.1) != usual);
            entries.extend(odd.map(|(name, rule)| (hash_of(&[&name.schema, &name.name]), *rule)));
        }
        let is_read = |name: &TableName| read.iter().any(|it| it.0.matches(&name.schema, &name.name));
        let odd = odd_members.iter().filter(|((name, _), _)| is_read(name));
        entries.extend(odd.map(|((name, member), rule)| (member_hash(name, member), rule)));
        let present = read.iter().flat_map(|it| &it.1).map(|(it, _)| hash_of(&[&it.schema, &it.name]));
        let present = BTreeSet::from_iter(present);
        let absent = own.entries().filter(|it| !present.contains(&it.0));
        self.0.push((config_hash(config), absent.chain(entries).collect()));
        self.0.drain(..self.0.len().saturating_sub(VERSIONS_KEPT));
    }

    fn position(&self, config: &str) -> Option<usize> {
        let exact = config_hash(config);
        self.0.iter().position(|it| it.0 == exact).or_else(|| {
            let spellings = spellings(config);
            self.0.iter().position(|it| spellings.contains(&it.0))
        })
    }
}
