//! Decides which copy a tablet shows of a row that several queries give with different columns.
//!
//! A client shows the copy with the highest op id in any of its buckets, and that has to be the last query's. So a
//! row's copies are put in the config's order, and one that has not changed is put again after an earlier one that has.
//! Configs share buckets, so one order serves them all as far as it can.
//!
//! Each query's totals are in records of their own, so the writer keeps [those](Overlaps::rival_totals) in order across records.

use std::collections::BTreeSet;

use bucketsync_model::OpId;
use bucketsync_rules::{Plan, TablePattern};
use bucketsync_source_api::TableName;
use foldhash::HashMap;
use itertools::Itertools;

use crate::index::record::DefinitionId;
use crate::rows::outputs::{Output, Placed};
use crate::table::CopyReason;

/// A definition, and one of its queries.
type QueryId = (DefinitionId, usize);

/// The queries of one config whose rows tablets get, in its order.
#[derive(Default)]
pub struct Order {
    is_active: bool,
    queries: Vec<Query>,
}

struct Query {
    id: QueryId,
    table: TablePattern,
    alias: Option<String>,
    columns: u64,
    /// The same in every definition that has the query.
    contents: u64,
    has_totals: bool,
}

impl Order {
    /// `ids` has one for each of the plan's definitions that has buckets.
    pub fn new(plan: &Plan, ids: &[Option<DefinitionId>], is_active: bool) -> Self {
        let definitions = plan.definitions().iter().zip(ids).filter_map(|(it, id)| Some((it, (*id)?)));
        let queries = definitions.flat_map(|(it, id)| {
            let contents = it.query_plans().map(|it| it.id).collect_vec();
            it.synced_queries().map(move |query| (id, contents[query.query], query))
        });
        let queries = queries.sorted_by_key(|(.., query)| query.order).map(|(id, contents, query)| Query {
            id: (id, query.query),
            table: query.table.clone(),
            alias: query.alias.map(str::to_owned),
            columns: query.columns,
            contents,
            has_totals: query.has_totals,
        });
        Self { is_active, queries: queries.collect() }
    }

    /// The definitions of each two queries that count one table's rows into one table of the client. The earlier comes first.
    fn pairs_of_totals(&self) -> impl Iterator<Item = (DefinitionId, DefinitionId)> {
        let totals = self.queries.iter().filter(|it| it.has_totals);
        let alike = totals.into_group_map_by(|Query { table, alias, .. }| {
            (&table.tag.name, &table.schema, &table.table, alias.as_ref().unwrap_or(&table.table))
        });
        let pairs = alike.into_values().flat_map(|all| all.into_iter().tuple_combinations());
        // The branches of one query agree in every row.
        pairs
            .filter(|(a, b): &(&Query, &Query)| a.table.place != b.table.place)
            .map(|(a, b)| (a.id.0, b.id.0))
    }

    /// The queries on a table with these names that differ from another for the same table of the client.
    ///
    /// Each is known by its definition and its columns. Where that leaves several, their equal outputs are stored as one, in the place of
    /// the last. So a change to any of them can move the others' rows, and each is also known by its contents and theirs.
    fn rivals(&self, names: &[&TableName]) -> Vec<(DefinitionId, u64, Vec<u64>)> {
        let readers = self.queries.iter().filter_map(|query| {
            let name = names.iter().find(|name| query.table.matches(&name.schema, &name.name))?;
            Some((query.alias.as_ref().unwrap_or(&name.name), query))
        });
        let readers = readers.collect_vec();
        let has_rival = |(into, query): &&(_, &Query)| {
            readers.iter().any(|(also_into, other)| also_into == into && other.columns != query.columns)
        };
        let alike =
            readers.iter().map(|(_, it)| ((it.id.0, it.columns), it.contents)).sorted().into_group_map();
        let rivals = readers.iter().filter(has_rival).map(|(_, query)| {
            let all = &alike[&(query.id.0, query.columns)];
            (
                query.id.0,
                query.columns,
                if all.len() > 1 { [&[query.contents], &all[..]].concat() } else { Vec::new() },
            )
        });
        rivals.collect()
    }
}

#[derive(Clone, Copy, Default)]
struct Rank {
    /// From 1. A query that no order has gets 0.
    position: usize,
    /// One bit for each of [`Overlaps::orders`] that has the query.
    orders: u32,
}

#[derive(Default)]
pub struct Overlaps {
    /// Those that rows are kept in. Any that contradicts the ones before it is left out.
    orders: Vec<Order>,
    ranks: HashMap<QueryId, Rank>,
    totals: HashMap<DefinitionId, RivalTotals>,
}

/// The other definitions that may give a row of one's totals, by their places in the config.
#[derive(Default)]
pub struct RivalTotals {
    pub earlier: BTreeSet<DefinitionId>,
    pub later: BTreeSet<DefinitionId>,
}

impl Overlaps {
    /// The active config's order comes first.
    pub fn new(orders: impl Iterator<Item = Order>) -> Self {
        let (mut overlaps, mut merged) = (Self::default(), Vec::new());
        for order in orders {
            let ranks = &mut overlaps.ranks;
            let ids = || order.queries.iter().map(|query| query.id);
            if !ids().filter_map(|id| Some(ranks.get(&id)?.position)).is_sorted() {
                continue;
            }
            let mut rest = std::mem::take(&mut merged).into_iter();
            for id in ids() {
                match ranks.contains_key(&id) {
                    true => merged.extend(rest.by_ref().take_while_inclusive(|other| *other != id)),
                    false => merged.push(id),
                }
                ranks.entry(id).or_default().orders |= 1 << overlaps.orders.len();
            }
            merged.extend(rest);
            merged.iter().zip(1..).for_each(|(id, nth)| ranks.entry(*id).or_default().position = nth);
            for (earlier, later) in order.pairs_of_totals() {
                overlaps.totals.entry(earlier).or_default().later.insert(later);
                overlaps.totals.entry(later).or_default().earlier.insert(earlier);
            }
            overlaps.orders.push(order);
        }
        overlaps
    }

    pub fn rival_totals(&self, definition: DefinitionId) -> Option<&RivalTotals> {
        self.totals.get(&definition)
    }

    pub fn has_rival_totals(&self) -> bool {
        !self.totals.is_empty()
    }

    /// Whether some config gives the rows of a table with these names in more than one form.
    pub fn concern(&self, names: &[&TableName]) -> bool {
        self.orders.iter().any(|order| !order.rivals(names).is_empty())
    }

    /// How urgently a table has to be copied, if its rows have been kept in the `earlier` orders and not in all of these.
    pub fn urgency_after(&self, earlier: &Self, names: &[&TableName]) -> Option<CopyReason> {
        let is_kept = |rivals: &[_]| {
            rivals.is_empty()
                || earlier.orders.iter().any(|order| {
                    let mut kept = order.rivals(names).into_iter();
                    rivals.iter().all(|rival| kept.any(|it| it == *rival))
                })
        };
        let first = self.orders.iter().find(|order| !is_kept(&order.rivals(names)))?;
        Some(if first.is_active { CopyReason::Repair } else { CopyReason::Extend })
    }

    /// Sorts one row's copies into the order in which to put them, and marks those that are overtaken.
    pub fn arrange(&self, copies: &mut [Placed]) {
        let rank = |output: &Output| {
            self.ranks.get(&(output.place.definition, output.query)).copied().unwrap_or_default()
        };
        copies.sort_by_key(|Placed { output, .. }| {
            (output.row.object_type, output.row.object_id, rank(output).position)
        });
        let is_same_object = |a: &Placed, b: &Placed| {
            (a.output.row.object_type, a.output.row.object_id)
                == (b.output.row.object_type, b.output.row.object_id)
        };
        for object in
            copies.chunk_by_mut(is_same_object).filter(|it| !it[0].output.row.object_type.is_empty())
        {
            // For each query so far: its data, its orders, and its newest op.
            let mut earlier: Vec<(&str, u32, OpId)> = Vec::new();
            for query in object.chunk_by_mut(|a, b| rank(&a.output).position == rank(&b.output).position) {
                let (data, orders) = (query[0].output.row.data, rank(&query[0].output).orders);
                let rivals =
                    earlier.iter().filter(|(other, shared, _)| shared & orders != 0 && *other != data);
                let (to_beat, mut newest) = (rivals.map(|(.., id)| *id).max(), OpId::ZERO);
                for copy in query {
                    let id = copy.live.filter(|_| !copy.has_changed()).map(|live| live.put.id);
                    copy.is_overtaken = id.is_some() && id < to_beat;
                    newest = newest.max(id.filter(|_| !copy.is_overtaken).unwrap_or(OpId(u64::MAX)));
                }
                earlier.push((data, orders, newest));
            }
        }
    }
}
