//! The source's tables at one moment, as reviews, deploys and checks need them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bucketsync_model::{Catalog, Fit, Layout};
use bucketsync_rules::{Plan, SourceTable, TablePattern};
use bucketsync_source_api::{Absence, ObjectId, Table, TableName};

use super::source_tables::source_tables;
use crate::api::sources::{SourceId, Sources};
use crate::table::Description;

/// What the rules make the schema of a table that a query names without one.
pub const UNQUALIFIED: &str = "public";

#[derive(Default)]
pub struct SourceSchema {
    /// Those that are wanted, and streamed.
    pub tables: Vec<Description>,
    pub excluded: Vec<Excluded>,
    /// The tables that exist and hold no rows of their own. One that is followed comes again, under its former name.
    pub containers: Vec<(ObjectId, TableName)>,
    /// Every table that is known to exist, wanted or not.
    pub existing: BTreeSet<ObjectId>,
    /// As [`Catalog::absent`](bucketsync_source_api::Catalog::absent), by the source's names.
    pub absent: BTreeMap<TableName, Absence>,
    /// From statistics, so it may be far off.
    pub estimated_rows: BTreeMap<ObjectId, u64>,

    /// The tables whose rows the source keeps from some of its users.
    pub row_secured: BTreeSet<TableName>,
    /// Why a column of a table is not streamed, and the fix.
    pub unstreamed: BTreeMap<(ObjectId, String), (&'static str, &'static str)>,
    /// The schema that [`UNQUALIFIED`] stands for, if it is another. Its tables have an alias there.
    pub default_schema: Option<String>,
    /// Whether only the letters of ASCII have a case under the database's default collation.
    pub has_ascii_case: bool,
    /// Whether a wildcard also stands for the excluded tables. Where a publication chooses the tables, it does not.
    pub wildcards_match_excluded: bool,
    /// What to do about a table that does not exist.
    pub missing_table_fix: &'static str,
}

/// A description from each source.
pub struct Schemas {
    pub each: Sources<Arc<SourceSchema>>,
    pub layout: Layout,
}

impl Schemas {
    /// Asks something of each source's description, and its part of the plan.
    pub fn ask<T>(
        &self,
        plan: &Plan,
        mut ask: impl FnMut(SourceId, &SourceSchema, &Plan) -> T,
    ) -> Sources<T> {
        let parts = if self.layout.is_single() { Vec::new() } else { plan.of_each_source(&self.layout) };
        self.each.map_ids(|id| ask(id, &self.each[id], parts.get(id.nth()).unwrap_or(plan)))
    }

    /// Each kind of table once, under each tag of its source.
    pub fn source_tables(&self) -> Vec<SourceTable> {
        let mut all = Vec::new();
        for id in self.each.ids() {
            let tables = source_tables(self.each[id].tables());
            let Some(source) = self.layout.sources.get(id.nth()) else { return tables };
            for tag in &source.tags {
                let tagged = tables.iter().map(|it| SourceTable { tag: Some(tag.clone()), ..it.clone() });
                all.extend(Vec::from_iter(tagged.filter(|it| !all.contains(it))));
            }
        }
        all
    }

    /// If the sources need different fits, the check of each refuses the queries that would be wrong on it.
    pub fn best_fit(&self, plan: &Plan) -> Fit {
        let fits = self.ask(plan, |_, schema, part| schema.best_fit(part));
        fits.iter().fold(Fit::default(), Fit::beside)
    }

    pub fn fitted(&self, plan: Plan, active: Option<&Catalog>) -> Plan {
        let fit = self.best_fit(&plan).following(active);
        plan.fitted(fit)
    }
}

/// A relation that holds rows, and whose changes do not arrive as its own.
#[derive(PartialEq)]
pub struct Excluded {
    pub name: TableName,
    /// As [`Table::aliases`].
    pub aliases: Vec<TableName>,
    /// It follows the name.
    pub problem: String,
    pub fix: String,
    /// The table as whose changes they arrive.
    pub part_of: Option<TableName>,
    pub is_view: bool,
}

impl SourceSchema {
    pub fn best_fit(&self, plan: &Plan) -> Fit {
        plan.best_fit(&source_tables(self.tables()), self.has_ascii_case)
    }

    pub fn fitted(&self, plan: Plan) -> Plan {
        let fit = self.best_fit(&plan);
        plan.fitted(fit)
    }

    pub fn tables(&self) -> impl Iterator<Item = &Table> + Clone {
        self.tables.iter().map(|it| &it.0)
    }

    /// Whether queries of these patterns would lack rows, were they served without this excluded table.
    pub fn is_needed(&self, excluded: &TableName, patterns: &[TablePattern]) -> bool {
        let mut patterns = patterns.iter().filter(|it| self.wildcards_match_excluded || !it.is_wildcard());
        patterns.any(|it| it.matches(&excluded.schema, &excluded.name))
    }

    /// A name from a query, as the source knows it.
    pub fn resolved(&self, name: TableName) -> TableName {
        match self.default_schema.clone().filter(|_| name.schema == UNQUALIFIED) {
            Some(schema) => TableName { schema, ..name },
            None => name,
        }
    }
}
