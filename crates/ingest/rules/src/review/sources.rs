//! How a config's queries cross from one source to another: which sources must wait for which, and what cannot be served.

mod grants;

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_model::{DEFAULT_TAG, Layout};

pub use self::grants::GrantOrder;
use crate::diagnostic::Diagnostic;
use crate::diagnostic::report::{Problem, Report, suggest};
use crate::leaves::TablePattern;
use crate::parse::branch::Branch;
use crate::parse::lower::Language;
use crate::parse::queries::{Queries, Split};
use crate::parse::query::Source;
use crate::plan::Plan;
use crate::planner::output::Output;

/// One way in which a user gets a table's rows.
struct Way<'q> {
    row: &'q TablePattern,
    /// The other tables that grant or deny them. One that a recursive query follows comes twice.
    deciders: Vec<Decider<'q>>,
}

#[derive(Clone, Copy)]
struct Decider<'q> {
    table: &'q TablePattern,
    /// False in a recursive query and in a bucket definition, which `same_shard` does not reach.
    can_keep_to_a_shard: bool,
}

/// For each source, the others that it depends on, each with a table that is the reason.
type Dependencies<'q> = Vec<BTreeMap<usize, &'q TablePattern>>;

impl Plan {
    /// For each source of `current`, the others whose lookups grant or deny its rows. It leaves out the tags that are `unordered`.
    pub fn dependencies(&self, current: &Layout) -> Vec<BTreeSet<usize>> {
        let all = self.depend(&self.queries.ways(), &self.layout_within(current));
        all.into_iter().map(|it| it.into_keys().collect()).collect()
    }

    /// Why the plan cannot be served from these sources, some of which may have been added since it was compiled.
    pub fn layout_errors(&self, current: &Layout) -> Vec<Diagnostic> {
        let mut report = Report::new(&self.queries.config);
        self.check_layout(current, &mut report);
        report.finish()
    }

    pub(crate) fn check_layout(&self, current: &Layout, report: &mut Report) {
        if current.is_single() {
            return;
        }
        let (layout, ways) = (self.layout_within(current), self.queries.ways());
        let tags = layout.tags();
        let unordered = self.source_options.unordered.iter().filter(|_| !self.layout.is_single());
        let tables = self.definitions.iter().flat_map(|it| &it.selections).map(|it| &it.table);
        let named = tables.clone().map(|it| (&it.tag.name, &it.place.bytes));
        for (tag, span) in named.chain(unordered.map(|(tag, span)| (tag, span))) {
            if !tags.contains(tag.as_str()) {
                let fix = match tag.as_str() {
                    DEFAULT_TAG => {
                        "write the table as `\"tag.schema\".table`, or give a connection `tag: default`"
                            .into()
                    }
                    _ => suggest(tag, tags.iter().copied()),
                };
                report.error(Problem::new(span.clone(), format!("no connection has the tag `{tag}`"), fix));
            }
        }
        for table in tables.filter(|it| it.tag.is_ignored && layout.is_sharded(&it.tag.name)) {
            let message = "this config was deployed for one connection, so this table's tag is ignored";
            report.error(Problem::new(table.place.bytes.clone(), message, DEPLOY_AGAIN));
        }
        self.check_tenants(&layout, report);
        ways.iter().for_each(|way| self.check_shards(way, &layout, report));
        for link in
            self.definitions.iter().flat_map(|it| it.links()).map(|it| &self.definitions[it].selections[0])
        {
            let tag = &link.table.tag.name;
            if layout.is_sharded(tag) && !self.layout.is_sharded(tag) {
                let message =
                    format!("this table is joined at ingest, as was right before `{tag}` had shards");
                report.error(Problem::new(link.table.place.bytes.clone(), message, DEPLOY_AGAIN));
            }
        }
        let grouped =
            self.definitions.iter().flat_map(|it| &it.selections).filter(|it| it.grouping.is_some());
        for table in grouped
            .map(|it| &it.table)
            .filter(|it| it.tag.tenant_column.is_some() || layout.is_sharded(&it.tag.name))
        {
            let message = "this table is divided among shards, so its rows cannot be ranked or counted";
            let fix =
                "sync its rows with a plain query, or keep the table in one source with a tag of its own";
            report.error(Problem::new(table.place.bytes.clone(), message, fix));
        }
        if let Some(problem) = find_circle(&self.depend(&ways, &layout), &layout) {
            report.error(problem);
        }
    }

    fn check_tenants(&self, layout: &Layout, report: &mut Report) {
        let Some(span) = &self.source_options.tenants_key else { return };
        if self.layout.is_single() && layout.is_sharded(DEFAULT_TAG) {
            let message = "this config was deployed for one connection, so `tenants` is ignored";
            report.error(Problem::new(span.clone(), message, DEPLOY_AGAIN));
        }
        for table in self.definitions.iter().filter(|it| it.locates_tenants()).flat_map(|it| &it.tables) {
            if layout.is_sharded(&table.tag.name) {
                let message = "`homes` and `of_user` cannot read a sharded table";
                report.error(Problem::new(
                    table.place.bytes.clone(),
                    message,
                    "give the new source another tag",
                ));
            }
        }
        let unordered = &self.source_options.unordered;
        if let Some((tag, span)) =
            self.homes().and_then(|it| unordered.iter().find(|(tag, _)| *tag == it.tag.name))
        {
            let message = format!("`{tag}` says where tenants are, so the shards have to wait for it");
            report.error(Problem::new(
                span.clone(),
                message,
                "remove it from `unordered`, or remove `tenants`",
            ));
        }
    }

    fn homes(&self) -> Option<&TablePattern> {
        Some(&self.definitions[self.tenants()?.homes].selections[0].table)
    }

    /// Equal keys on two shards may stand for different things, so the config has to say whether they match.
    fn check_shards(&self, way: &Way, layout: &Layout, report: &mut Report) {
        let (options, mut seen) = (&self.source_options, BTreeMap::from([(&way.row.tag.name, true)]));
        for Decider { table, can_keep_to_a_shard } in &way.deciders {
            let tag = &table.tag.name;
            let Some(could) = seen.insert(tag, *can_keep_to_a_shard).filter(|_| layout.is_sharded(tag))
            else {
                continue;
            };
            let across = format!(
                "to match across shards, where a row may overtake a revocation, set `sources: {{unordered: [{tag}]}}`"
            );
            let (message, fix) = match options.same_shard {
                false if options.is_unordered(tag) => continue,
                false => (
                    format!(
                        "this matches the rows of sharded tables, whose tag is `{tag}`, and does not say in which shards"
                    ),
                    format!("to match only within a shard, set `sources: {{same_shard: true}}`; {across}"),
                ),
                true if !(could && *can_keep_to_a_shard) => (
                    "`same_shard` cannot keep a recursive query or a bucket definition to one shard".into(),
                    format!("use a stream with plain subqueries; or remove `same_shard` and, {across}"),
                ),
                true if self.layout.is_sharded(tag) || table.tag.tenant_column.is_some() => continue,
                true => (format!("this config was deployed before `{tag}` had shards"), DEPLOY_AGAIN.into()),
            };
            report.error(Problem::new(table.place.bytes.clone(), message, fix));
        }
    }

    fn depend<'q>(&'q self, ways: &[Way<'q>], layout: &Layout) -> Dependencies<'q> {
        let shards = DEFAULT_TAG.to_owned();
        let mut by_tags = BTreeMap::from_iter(self.homes().map(|it| ((&shards, &it.tag.name), it)));
        for Way { row, deciders } in ways {
            for Decider { table, .. } in deciders {
                if table.tag.name != row.tag.name && !self.source_options.is_unordered(&table.tag.name) {
                    by_tags.entry((&row.tag.name, &table.tag.name)).or_insert(*table);
                    // A tenant that loses its home loses its grants.
                    if let Some(homes) = self.homes().filter(|_| table.tag.tenant_column.is_some()) {
                        by_tags.entry((&row.tag.name, &homes.tag.name)).or_insert(homes);
                    }
                }
            }
        }
        let mut all = vec![BTreeMap::new(); layout.sources.len().max(1)];
        for ((of_rows, of_lookups), table) in by_tags {
            for source in layout.tagged(of_rows) {
                all[source]
                    .extend(layout.tagged(of_lookups).filter(|it| *it != source).map(|it| (it, table)));
            }
        }
        all
    }
}

const DEPLOY_AGAIN: &str = "deploy the sync config again, now that the connection has been added";

/// Sources that wait for each other would never go on.
fn find_circle(dependencies: &Dependencies, layout: &Layout) -> Option<Problem> {
    let mut waiting = BTreeSet::from_iter(0..dependencies.len());
    let awaited = |source: usize, waiting: &BTreeSet<usize>| {
        dependencies[source].iter().find(|(it, _)| waiting.contains(it)).map(|(it, table)| (*it, *table))
    };
    while let Some(&free) = waiting.iter().find(|it| awaited(**it, &waiting).is_none()) {
        waiting.remove(&free);
    }
    // Each that is left waits for another, so following them comes back to one.
    let mut path = vec![*waiting.first()?];
    loop {
        let (next, table) = awaited(*path.last()?, &waiting)?;
        if let Some(start) = path.iter().position(|it| *it == next) {
            let ids = path[start..].iter().chain([&next]).map(|it| format!("`{}`", layout.sources[*it].id));
            let message = format!(
                "each source's rows wait for the revocations of those whose tables grant them, and these would wait in a circle: {}",
                Vec::from_iter(ids).join(" for ")
            );
            let tag = &table.tag.name;
            let fix = format!(
                "keep the tables that grant rows in one of them, or let rows overtake revocations with `sources: {{unordered: [{tag}]}}`"
            );
            return Some(Problem::new(table.place.bytes.clone(), message, fix));
        }
        path.push(next);
    }
}

impl Queries {
    fn ways(&self) -> Vec<Way<'_>> {
        let (mut ways, mut unused) = (Vec::new(), Report::new(&self.config));
        for entry in &self.entries {
            let (givers, synced): (Vec<_>, Vec<_>) =
                entry.iter().partition(|it| it.query.language == Language::Parameters);
            let given =
                givers.iter().flat_map(|it| it.branches.iter().map(|branch| deciders(it, branch, None)));
            let given = Vec::from_iter(given);
            for split in synced {
                let Ok(Output { table: id }) = Output::of(&split.query, &mut unused) else { continue };
                let Some(row) = split.query.sources.table(id).map(|it| &it.pattern) else { continue };
                let own = split.branches.iter().map(|branch| deciders(split, branch, Some(id)));
                ways.extend(own.chain(given.iter().cloned()).map(|deciders| Way { row, deciders }));
            }
        }
        ways
    }
}

/// A branch's tables at any depth, but for the synced one.
fn deciders<'q>(split: &'q Split, branch: &Branch, synced: Option<usize>) -> Vec<Decider<'q>> {
    let (sources, mut found) = (&split.query.sources, Vec::new());
    // Each branch comes with whether it is outside every recursive query, and how many times its tables count.
    let mut pending = vec![(branch, split.query.language == Language::Stream, 1)];
    while let Some((branch, can_keep_to_a_shard, times)) = pending.pop() {
        for &id in branch.sources.iter().filter(|it| Some(**it) != synced) {
            match &sources.0[id] {
                Source::Table(table) => {
                    found.extend(std::iter::repeat_n(
                        Decider { table: &table.pattern, can_keep_to_a_shard },
                        times,
                    ));
                }
                Source::Tree(tree) => {
                    pending.extend(tree.seeds.iter().map(|arm| (&arm.branch, false, times)));
                    pending.extend(tree.rounds.iter().map(|arm| (&arm.branch, false, 2)));
                }
                Source::Each { .. } => {}
            }
        }
        pending.extend(branch.denials.iter().map(|it| (it, can_keep_to_a_shard, times)));
    }
    found
}
