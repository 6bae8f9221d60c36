//! Runs the compared configs on each source's snapshot, one table at a time.

use std::collections::BTreeSet;
use std::sync::Arc;

use bucketsync_model::{Fingerprint, Layout, Value};
use bucketsync_rules::{Output, Plan, Scratch, read_home};
use bucketsync_source_api::{Field, ObjectId, RowScope, Selection, Snapshot, Table, TableName, Tuple};
use foldhash::HashMap;
use futures::TryStreamExt;
use itertools::Itertools;
use tokio::task::yield_now;

use super::Queries;
use super::readers::Side;
use crate::Refusal;
use crate::api::sources::{SourceId, Sources};
use crate::rows::rules::ReaderIndex;
use crate::schema::SourceSchema;
use crate::table::Evolution;

/// The configs that are compared, the active one first if there is one.
pub(super) struct Comparison<'a> {
    pub plans: Vec<Compared<'a>>,
    pub sources: Sources<Scanned<'a>>,
    former: Former,
    /// By side, the id of each tenant's home.
    homes: [HashMap<String, String>; 2],
    /// The definitions that both configs have, and that may have other rows in each.
    pub unlike: BTreeSet<Fingerprint>,
}

pub(super) struct Compared<'a> {
    pub side: Side,
    pub plan: &'a Plan,
    /// For each source, if there are several.
    parts: Vec<Plan>,
    readers: Vec<ReaderIndex>,
}

pub(super) struct Scanned<'a> {
    pub id: String,
    pub schema: Arc<SourceSchema>,
    pub snapshot: Box<dyn Snapshot>,
    pub now: i64,
    /// By table, for the renamed columns that the active config follows, and the ids that `*` makes.
    pub evolutions: HashMap<ObjectId, &'a Evolution>,
}

/// The renamed tables as queries still know them, by the number of their source and their id.
pub(super) type Former = HashMap<(usize, ObjectId), Table>;

/// The table under both its former and its present names, if it has any of the `renames`. Those are each a former name and the present one.
pub(super) fn under_former_names(table: &Table, renames: &[&(TableName, TableName)]) -> Option<Table> {
    let (mut known, mut present) = (table.clone(), Vec::new());
    for name in std::iter::once(&mut known.name).chain(&mut known.aliases) {
        if let Some((former, _)) = renames.iter().find(|(_, now)| now == name) {
            present.push(std::mem::replace(name, former.clone()));
        }
    }
    known.aliases.extend_from_slice(&present);
    (!present.is_empty()).then_some(known)
}

/// A definition, and whether these are the rows that only the new config gives it.
pub(super) type LookupId = (Fingerprint, bool);
pub(super) type TableOf<'t> = (SourceId, &'t Table);

impl<'a> Compared<'a> {
    pub fn new(side: Side, plan: &'a Plan, layout: &Layout) -> Self {
        Self::with_parts(side, plan, plan.of_each_source(layout))
    }

    /// For a plan that a catalog cannot describe. `again` compiles it once more.
    pub fn derived(side: Side, plan: &'a Plan, layout: &Layout, again: impl Fn() -> Plan) -> Self {
        let parts = (0..layout.sources.len()).map(|nth| again().of_source(layout, nth));
        Self::with_parts(side, plan, parts.collect())
    }

    fn with_parts(side: Side, plan: &'a Plan, parts: Vec<Plan>) -> Self {
        let readers = parts.iter().chain(parts.is_empty().then_some(plan)).map(ReaderIndex::new).collect();
        Self { side, plan, parts, readers }
    }

    pub fn part(&self, id: SourceId) -> &Plan {
        self.parts.get(id.nth()).unwrap_or(self.plan)
    }

    pub fn readers(&self, id: SourceId) -> &ReaderIndex {
        &self.readers[id.nth()]
    }
}

impl<'a> Comparison<'a> {
    pub async fn new(plans: Vec<Compared<'a>>, sources: Sources<Scanned<'a>>) -> Result<Self, Refusal> {
        Self::across_renames(plans, sources, Former::default()).await
    }

    pub async fn across_renames(
        plans: Vec<Compared<'a>>,
        sources: Sources<Scanned<'a>>,
        former: Former,
    ) -> Result<Self, Refusal> {
        let comparison = Self { plans, sources, former, homes: Default::default(), unlike: BTreeSet::new() };
        let of_homes = comparison.plans.iter().filter_map(|it| Some((it.side, it.plan.tenancy()?.1)));
        let (wanted, mut homes) = (of_homes.collect_vec(), <[HashMap<String, String>; 2]>::default());
        let note = |homes: &mut [HashMap<_, _>; 2], side: Side, definition, output: Output| {
            if wanted.contains(&(side, definition))
                && let Some((tenant, Some(home))) = read_home(output.data)
            {
                homes[side as usize].insert(tenant, home);
            }
        };
        for table in comparison.tables().filter(|_| !wanted.is_empty()) {
            comparison
                .scan(table, |it| wanted.iter().any(|(_, of)| *of == it), &mut homes, note, |_, _| {})
                .await?;
        }
        Ok(Self { homes, ..comparison })
    }

    /// With the names under which queries read it.
    pub fn as_known<'t>(&'t self, (id, table): TableOf<'t>) -> &'t Table {
        self.former.get(&(id.nth(), table.id)).unwrap_or(table)
    }

    /// Both sides share a lookup's rows, unless it is unlike.
    pub fn lookup(&self, side: Side, definition: Fingerprint) -> LookupId {
        (definition, side == Side::New && self.unlike.contains(&definition))
    }

    pub fn tables(&self) -> impl Iterator<Item = TableOf<'_>> {
        self.sources.ids().flat_map(|id| self.sources[id].schema.tables().map(move |table| (id, table)))
    }

    /// Gives each row's outputs in the wanted definitions, and then ends the row.
    pub async fn scan<T>(
        &self,
        (id, table): TableOf<'_>,
        is_wanted: impl Fn(Fingerprint) -> bool,
        state: &mut T,
        visit: impl Fn(&mut T, Side, Fingerprint, Output),
        end_row: impl Fn(&mut T, &Tuple),
    ) -> Result<(), Refusal> {
        let (source, mut sides) = (&self.sources[id], Vec::new());
        let unchanged = Evolution::default();
        let evolution = source.evolutions.get(&table.id).copied().unwrap_or(&unchanged);
        for compared in &self.plans {
            let plan = compared.part(id);
            let queries =
                Queries::following(plan, compared.readers(id), self.as_known((id, table)), evolution, |it| {
                    is_wanted(plan.definitions()[it].fingerprint)
                });
            let tenant = queries.bound.iter().find_map(|it| it.tenant_column());
            sides.extend((!queries.bound.is_empty()).then_some((compared.side, plan, queries, tenant)));
        }
        if sides.is_empty() {
            return Ok(());
        }
        let is_needed =
            |it| sides.iter().any(|(.., queries, tenant)| queries.reads(it) || *tenant == Some(it));
        let needed = (0..table.columns.len()).map(is_needed).collect_vec();
        let selection = Selection { table, needed: &needed, extent: &RowScope::Whole };
        let (mut chunks, mut scratch) = (source.snapshot.read(&selection, 1).await?, Scratch::at(source.now));
        while let Some(tuples) = chunks.try_next().await? {
            for tuple in &tuples {
                for (side, plan, queries, tenant) in &sides {
                    let row: Vec<Value> = queries.decode(table, tuple)?;
                    let is_at_home = tenant.is_none_or(|column| {
                        matches!(tuple.fields().nth(column), Some(Ok(Field::Text(tenant)))
                            if self.homes[*side as usize].get(tenant) == Some(&source.id))
                    });
                    for bound in &queries.bound {
                        // An output that fails is left out, as it would be from its bucket.
                        _ = bound.evaluate(&row, &mut scratch, |output| {
                            let definition = &plan.definitions()[output.definition];
                            if is_at_home || !definition.is_by_tenant() {
                                visit(state, *side, definition.fingerprint, output);
                            }
                        });
                    }
                }
                end_row(state, tuple);
            }
            yield_now().await;
        }
        Ok(())
    }
}
