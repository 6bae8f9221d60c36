//! Which rule a table has under a name. It is the first of these:
//!
//! 1. The rule by which tablets know its rows: in the table's own state, or in the source's record if that is the later.
//! 2. The rule that the config had when it was last active, or before its table went away.
//! 3. The rule of the rows that it replaces: the same table's under another name, another table's in the same table of the client,
//!    or those of the same name in another source.
//! 4. That of another shard.
//! 5. What a first deploy makes of it.
//!
//! Only a config that returns can change the first, since the ids are part of what it meant.

use std::collections::BTreeMap;

use bucketsync_rules::{Plan, SyncedQuery};
use bucketsync_source_api::TableName;
use itertools::Itertools;

use super::memory::{IdMemory, IdRules};
use super::{IdReview, Known, Reader, starred, unpinned};
use crate::schema::tables::Tables;
use crate::table::{Description, Evolution, IdRule};

type Member<'t> = (&'t Description, &'t Evolution);

/// The rule of each name, and the tables that keep another order of its columns.
#[derive(Default)]
pub(super) struct Choice {
    pub by_name: BTreeMap<TableName, IdRule>,
    pub odd_members: BTreeMap<(TableName, TableName), IdRule>,
}

impl Choice {
    pub fn of(&self, table: &Description, name: &TableName) -> Option<&IdRule> {
        self.odd_members.get(&(name.clone(), table.name.clone())).or_else(|| self.by_name.get(name))
    }
}

pub(super) struct Chooser<'a> {
    review: &'a IdReview<'a>,
    known: &'a Known<'a>,
    /// What is remembered of each config.
    stored: Vec<(&'a Plan, Option<&'a IdRules>)>,
    is_returning: bool,
    /// The active config's queries that the pending one lacks.
    outgoing: Vec<SyncedQuery<'a>>,
}

impl<'a> Chooser<'a> {
    pub fn new(review: &'a IdReview<'a>, known: &'a Known<'a>, memory: &'a IdMemory) -> Self {
        let rules = review.rules;
        let plans = rules.plans().chain(rules.standby_plans()).filter(|_| !review.queries.is_empty());
        let next = Vec::from_iter(rules.pending_plan().into_iter().flat_map(starred));
        let is_kept = |query: &SyncedQuery| {
            next.iter()
                .any(|it| (&it.table.schema, &it.table.table) == (&query.table.schema, &query.table.table))
        };
        let active = rules.active_plan().filter(|_| !next.is_empty());
        Self {
            review,
            known,
            stored: plans.map(|it| (it, memory.of(it.text()))).collect(),
            is_returning: rules.active_plan().is_some_and(|it| memory.is_return_of(it.text())),
            outgoing: active.into_iter().flat_map(starred).filter(|it| !is_kept(it)).collect(),
        }
    }

    pub fn choose(&self, tables: &Tables) -> Choice {
        let described =
            tables.with_parked().filter_map(|(_, it)| Some((it.description.as_ref()?, &it.evolution)));
        let named = described.flat_map(|member| {
            self.review.readers(member.0).map(|(name, _)| name).unique().map(move |name| (name, member))
        });
        let mut choice = Choice::default();
        let named = named.into_group_map();
        let sharing = named.keys().counts_by(|name| self.client_table(name));
        for (&name, members) in &named {
            let held = Vec::from_iter(members.iter().map(|it| self.held_by_tablets(name, it)));
            let is_alone = sharing[&self.client_table(name)] == 1;
            let Some(rule) = self.of_name(name, members, &held, is_alone) else { continue };
            let held = Vec::from_iter(
                members.iter().zip(held).map(|(it, held)| held.or_else(|| self.former_order(name, it))),
            );
            // Release 0.5.0 went by each table's own order of columns. That order stays if no other table can make the same id.
            let orders = Vec::from_iter(held.iter().flatten().copied().chain([&rule]).unique());
            for ((table, _), own) in members.iter().zip(held) {
                let is_apart = |own: &&IdRule| {
                    orders.iter().all(|it| it == own || it.has_columns_of(own) && !it.may_clash(own, table))
                };
                if let Some(own) = own.filter(|it| **it != rule).filter(is_apart) {
                    choice.odd_members.insert((name.clone(), table.name.clone()), own.clone());
                }
            }
            choice.by_name.insert(name.clone(), rule);
        }
        choice
    }

    /// Where the rows that are read under a name go: in which config, to which table of the client, and whether to users of their own.
    fn client_table<'n>(
        &'n self,
        name: &'n TableName,
    ) -> Option<(*const Plan, &'n str, Option<&'n TableName>)> {
        let Reader { plan, query, .. } = self.review.reader_of(name)?;
        Some((*plan, query.alias.unwrap_or(&name.name), query.is_divided_by_name.then_some(name)))
    }

    /// The rule that a table had apart from its relatives, when this config last served it or under another name.
    fn former_order<'t>(&'t self, name: &TableName, (table, evolution): &Member<'t>) -> Option<&'t IdRule> {
        let stored =
            self.review.reader_of(name).and_then(|it| self.of_plan(it.plan)?.of_member(name, &table.name));
        stored.or_else(|| evolution.id_rules.iter().find(|it| self.review.is_served(&it.0)).map(|it| &it.1))
    }

    fn held_by_tablets<'t>(
        &'t self,
        name: &TableName,
        (table, evolution): &Member<'t>,
    ) -> Option<&'t IdRule> {
        let recorded = self.known.recorded;
        let recorded =
            recorded.of_member(name, &table.name).or_else(|| recorded.get(&name.schema, &name.name));
        match self.known.is_config_lost {
            true => recorded.filter(|it| it.fits(table, name)),
            false => None,
        }
        .or_else(|| evolution.id_rule(name).filter(|_| self.review.is_served(name)))
        .or_else(|| self.known.recorded.of_member(name, &table.name))
    }

    /// A name takes over the rule of other rows only if it `is_alone` in its table of the client. Keys could clash there otherwise.
    fn of_name(
        &self,
        name: &TableName,
        members: &[Member],
        held: &[Option<&IdRule>],
        is_alone: bool,
    ) -> Option<IdRule> {
        let fits = |rule: &IdRule| members.iter().all(|(table, _)| rule.fits(table, name));
        let ancestors = members.iter().map(|(table, _)| IdRule(table.key_of_ancestor(name).to_vec()));
        let recorded = self.known.recorded.get(&name.schema, &name.name);
        let (is_whole, mut held) = (held.iter().all(Option::is_some), held.iter().flatten().copied());
        let served = match held.clone().all_equal_value() {
            Ok(rule) if is_whole => Some(rule.clone()),
            Ok(rule) => Some(recorded.filter(|it| it.has_columns_of(rule)).unwrap_or(rule).clone()),
            Err(None) => recorded.cloned(),
            Err(Some(_)) => ancestors.clone().find(|it| held.clone().contains(it)).or(held.next().cloned()),
        };
        let stored = self.stored_for(name, members[0].0).filter(|it| fits(&it.0));
        let own = match (served, stored) {
            // That most of a wildcard's tables went by `id` says nothing of one that has come since.
            (Some(served), Some((stored, is_its_own)))
                if self.is_returning
                    && served.is_column() != stored.is_column()
                    && (is_its_own || served.is_column()) =>
            {
                Some(stored)
            }
            (Some(rule), _) | (None, Some((rule, _))) => Some(rule),
            (None, None) => self.replaced_by(name, members).into_iter().find(|it| is_alone && fits(it)),
        };
        Some(match (own, self.known.shards.of_tables.get(name)) {
            (Some(own), Some((theirs, true)))
                if theirs.has_columns_of(&own) && theirs.may_clash(&own, members[0].0) =>
            {
                theirs.clone()
            }
            (Some(own), _) => own,
            (None, theirs) => {
                let first = members.iter().find_map(|(table, evolution)| unpinned(table, name, evolution))?;
                let first = ancestors.clone().find(|it| it.has_columns_of(&first)).unwrap_or(first);
                let is_alike = |it: &IdRule| self.review.is_served(name) || it.has_columns_of(&first);
                theirs.map(|it| it.0.clone()).filter(fits).filter(is_alike).unwrap_or(first)
            }
        })
    }

    /// The rule that is stored with the first config to read this name, and whether it is the name's own and not its wildcard's.
    fn stored_for(&self, name: &TableName, table: &Description) -> Option<(IdRule, bool)> {
        let reader = self.review.reader_of(name)?;
        let stored = self.of_plan(reader.plan)?;
        match stored.get(&name.schema, &name.name) {
            // The key's columns may have been renamed while no query made ids of them.
            Some(rule) => Some((
                rule.as_key_of(table).filter(|_| !rule.is_column()).unwrap_or_else(|| rule.clone()),
                true,
            )),
            None => Some((stored.get(&reader.query.table.schema, &reader.query.table.table)?.clone(), false)),
        }
    }

    /// The rules of the rows that a pending config's name takes the place of.
    fn replaced_by(&self, name: &TableName, members: &[Member]) -> Vec<IdRule> {
        let renamed =
            members.iter().flat_map(|(_, it)| &it.id_rules).filter(|it| self.review.is_served(&it.0));
        let into = self.review.reader_of(name).map(|it| it.query.alias.unwrap_or(&name.name));
        let is_replaced = move |it: &&SyncedQuery| Some(it.alias.unwrap_or(&it.table.table)) == into;
        let active = self.review.rules.active_plan().and_then(|it| self.of_plan(it));
        let replaced = self.outgoing.iter().filter(is_replaced);
        let replaced = replaced.filter_map(move |it| active?.get(&it.table.schema, &it.table.table));
        let moved = self.known.shards.served.iter().filter_map(|it| it.get(&name.schema, &name.name));
        renamed.map(|it| &it.1).chain(replaced).chain(moved).cloned().collect()
    }

    fn of_plan(&self, plan: &Plan) -> Option<&'a IdRules> {
        self.stored.iter().find(|it| it.0.text() == plan.text())?.1
    }
}
