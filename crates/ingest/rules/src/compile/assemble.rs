//! Gathers the halves of every query into definitions and streams.
//!
//! A definition is identified by its contents alone. Equal ones are stored once, whichever streams they come
//! from. Unequal ones are merged only within one stream, so editing a stream never touches another's buckets.

mod denied;
mod joined;
mod tenants;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use indexmap::{IndexMap, IndexSet};

use self::joined::{Shares, with_deadlines};
use crate::TablePattern;
use crate::diagnostic::report::{Checked, Problem, Report};
use crate::dialect::Revision;
use crate::expr::{Expr, Function};
use crate::leaves::Document;
use crate::parse::branch::{Branch, branches};
use crate::parse::config::{Body, Buckets, Config, Entry, Joining, NamedQueries};
use crate::parse::logic::Logic;
use crate::parse::lower::{Context, Language, lower};
use crate::parse::queries::{Queries, Split};
use crate::parse::query::{Query, Scalar, Sources, Term};
use crate::parse::sql::Sql;
use crate::plan::selection::{Selection, fingerprint};
use crate::plan::{Definition, DefinitionKind, Grant, Input, Origin, Plan, Route, Slot, Stream};
use crate::planner::anti_joins::Case;
use crate::planner::buckets::{bucket_parameters, data_selection};
use crate::planner::cut::Part;
use crate::planner::denials::untie_from_output;
use crate::planner::order::bridge;
use crate::planner::output::Output;
use crate::planner::repeats::{Repeats, Use};
use crate::planner::route::{self, Registry};
use crate::planner::whole_groups::{self, Picked};

const MAX_NAME_BYTES: usize = 48;

/// The plan is only fit for use if `report` has no errors.
pub fn assemble(config: &Config, planning: Revision, report: &mut Report) -> Plan {
    let (before, mut repeats) = (report.clone(), Repeats::default());
    let mut shares = Shares::default();
    loop {
        let plan = attempt(config, planning, (&mut repeats, &mut shares), report);
        if !std::mem::take(&mut shares.joined).is_disjoint(&shares.coarse) && !report.has_errors() {
            (*report, repeats) = (before.clone(), Repeats::default());
            continue;
        }
        if config.revision < Revision::Joins || report.has_errors() || !repeats.set_apart(&plan.definitions) {
            return plan;
        }
        *report = before.clone();
    }
}

fn attempt(
    config: &Config,
    planning: Revision,
    (repeats, shares): (&mut Repeats, &mut Shares),
    report: &mut Report,
) -> Plan {
    let mut shared = Shared {
        repeats: std::mem::take(repeats),
        shares: std::mem::take(shares),
        buckets: config.buckets,
        ..Shared::default()
    };
    let mut streams = IndexMap::new();
    let mut queries = Queries::new(report.text, config.nulls.is_some(), config.matches);
    check_named_queries(config, &[&config.with], report);
    for entry in &config.entries {
        let mut builder = Builder {
            config,
            planning,
            entry,
            shared: &mut shared,
            grants: Vec::new(),
            connection_inputs: BTreeSet::new(),
            subscription_inputs: IndexSet::new(),
        };
        let mut split = match &entry.body {
            Body::Buckets { parameters, data } => builder.bucket_definition(parameters, data, report),
            Body::Stream { with, queries, .. } => builder.stream(with, queries, report),
        };
        // A stored config must still compile, so that each of its queries can be held.
        split.iter_mut().for_each(|it| it.query.refusals.extend(config.refusal.clone()));
        queries.add_entry(split, !matches!(entry.body, Body::Stream { auto_subscribe: false, .. }));
        if streams.insert(entry.name.clone(), builder.finish(report)).is_some() {
            let message = format!("`{}` names both a stream and a bucket definition", entry.name);
            report.error(Problem::new(entry.span.clone(), message, "rename one of them"));
        }
    }
    let tenants = tenants::compile(config, planning, &mut shared, &mut queries.of_tenants, report);
    queries.review_offline(report);
    let definitions = Vec::from_iter(shared.definitions.into_values());
    (*repeats, *shares) = (shared.repeats, shared.shares);
    Plan {
        revision: config.revision,
        reads_clock: report.reads_clock,
        seals: Default::default(),
        fit: Default::default(),
        layout: config.layout.clone(),
        source_options: config.source_options.clone(),
        tenants,
        source_id: config.layout.sources.first().map(|it| it.id.clone()).unwrap_or_default(),
        queries,
        ambiguous_keys: config.ambiguous_keys.clone(),
        dialect: config.dialect,
        keeps_json_nulls: config.logic == Logic::Source,
        options: config.options,
        warnings: Vec::new(),
        definitions,
        streams,
        inputs: shared.inputs.into_iter().collect(),
    }
}

/// Checks the first set of `with` entries, even those that nothing uses.
fn check_named_queries(config: &Config, with: &[&NamedQueries], report: &mut Report) {
    let context = Context { is_named: true, ..Context::new(config, Language::Stream, with) };
    for sql in with[0].values() {
        each_branch(sql, context, report, |_, _, _| Ok(()));
    }
}

/// Lowers and splits a query, and reports the first problem with it or from `visit`.
fn each_branch(
    sql: &Sql,
    context: Context,
    report: &mut Report,
    mut visit: impl FnMut(&Query, Branch, &mut Report) -> Checked<()>,
) -> Option<Split> {
    if report.is_exhausted() {
        return None;
    }
    let result = lower(sql, context, report).and_then(|mut query| {
        let mut branches = branches(&query.condition, &query.span, query.logic, &mut query.sources, report)?;
        query.settle_values(report)?;
        branches.iter_mut().for_each(|it| context.config.keep_to_one_shard(it, &query.sources));
        for branch in &branches {
            report.spend(query.weight_of_a_branch(), &query.span)?;
            visit(&query, branch.clone(), report)?;
        }
        Ok(Split { query, branches })
    });
    report.check(result)
}

#[derive(Default)]
struct Shared {
    /// The definitions so far, by their canonical form.
    definitions: IndexMap<String, Definition>,
    inputs: IndexSet<Input>,
    /// How many selections of synced rows there have been.
    selected: usize,
    repeats: Repeats,
    shares: Shares,
    buckets: Buckets,
}

impl Shared {
    fn numbered(&mut self, selection: Selection) -> Selection {
        self.selected += 1;
        let repeat = match self.buckets {
            Buckets::ByLine => selection.table.place.line,
            _ => self.repeats.count(&selection),
        };
        Selection { order: self.selected, repeat, ..selection }
    }
}

/// Builds one stream or bucket definition.
struct Builder<'a> {
    config: &'a Config,
    planning: Revision,
    entry: &'a Entry,
    shared: &'a mut Shared,
    grants: Vec<Grant>,
    connection_inputs: BTreeSet<usize>,
    subscription_inputs: IndexSet<Input>,
}

/// Selections by their canonical form, which also puts them in the order that fingerprints need.
type Selections = BTreeMap<String, Selection>;

impl Registry for Builder<'_> {
    fn lookup(&mut self, selection: Selection) -> usize {
        let name = format!("{}.{}", self.entry.name, selection.table.table);
        self.define(&name, DefinitionKind::Lookup, [(selection.canonical(), selection)].into())
    }

    fn input(&mut self, mut input: Input) -> Slot {
        if self.config.logic == Logic::Source {
            input.value = input.value.keeping_json_nulls(true);
        }
        if input.value.any_leaf(|document| *document == Document::Subscription) {
            return Slot::Subscription(self.subscription_inputs.insert_full(input).0);
        }
        let (index, _) = self.shared.inputs.insert_full(input);
        self.connection_inputs.insert(index);
        Slot::Connection(index)
    }
}

impl<'a> Builder<'a> {
    fn context<'w>(&self, language: Language, with: &'w [&'w NamedQueries]) -> Context<'w>
    where
        'a: 'w,
    {
        Context::new(self.config, language, with)
    }

    fn define(&mut self, name: &str, kind: DefinitionKind, selections: Selections) -> usize {
        let entry = self.shared.definitions.entry(selections.keys().map(String::as_str).collect());
        let index = entry.index();
        entry.or_insert_with_key(|canonical| {
            let allowed = |character: char| character.is_ascii_alphanumeric() || "_-.".contains(character);
            let mut name = name.replace(|character| !allowed(character), "_");
            name.truncate(MAX_NAME_BYTES);
            let tables = selections.values().map(|selection| &selection.table);
            let tables: BTreeMap<_, _> = tables.map(|table| (table.name(), table.clone())).collect();
            let tables = tables.into_values().collect();
            let fingerprint = fingerprint(self.config.options, canonical);
            Definition { name, kind, fingerprint, tables, selections: selections.into_values().collect() }
        });
        index
    }

    fn define_data(&mut self, selections: Selections, routes: HashSet<Route>) -> usize {
        let orders = selections.values().map(|selection| selection.order).collect();
        let definition = self.define(&self.entry.name, DefinitionKind::Data, selections);
        let is_automatic = self.is_default() && self.subscription_inputs.is_empty();
        let used = Use { definition, orders, routes, is_automatic };
        self.shared.repeats.add(&mut self.shared.definitions[definition], used);
        definition
    }

    fn is_default(&self) -> bool {
        !matches!(self.entry.body, Body::Stream { auto_subscribe: false, .. })
    }

    fn check_trust(
        &self,
        query: &Query,
        sources: &Sources,
        branch: &Branch,
        parameters: &[Scalar],
        report: &mut Report,
    ) {
        // A denial protects nothing from a user whom it does not name.
        let inner = Vec::from_iter(branch.inner(sources).into_iter().filter(|it| !it.is_negated));
        let branches = || inner.iter().map(|it| it.branch).chain([branch]);
        let arrays = branches().flat_map(|it| &it.sources).filter_map(|id| sources.array(*id));
        let selected =
            inner.iter().filter_map(|it| it.selected).flat_map(|(values, _)| values).chain(parameters);
        let values = Vec::from_iter(
            branches().flat_map(|it| &it.tests).map(|test| &test.value).chain(arrays).chain(selected),
        );
        let trusts_client =
            values.iter().any(|it| reads_the_client(it)) && !values.iter().any(|it| needs_a_claim(it));
        if trusts_client && !self.entry.accepts_danger {
            report.warn(Problem::new(
                query.span.clone(),
                "any user can get these rows, because only parameters that the client chooses filter them",
                "also filter by the token, or set `accept_potentially_dangerous_queries: true` if the rows are public",
            ));
        }
    }

    fn route(&mut self, sources: &Sources, branch: Branch, parameters: &[Scalar]) -> Route {
        route::route(branch, parameters, sources, self.planning, self)
    }

    /// The selections that give a case's rows, each with a route to them. `could_keep` says whether ingest could keep its denials.
    fn halves(
        &mut self,
        query: &Query,
        output: &Output,
        Case { output: mut part, mut branch, anti_joins }: Case,
        could_keep: bool,
        picked: &mut Option<Picked>,
        report: &mut Report,
    ) -> Checked<Vec<(Selection, Route)>> {
        let keys = part.keys.len();
        let untied = (!branch.denials.is_empty()).then(|| {
            untie_from_output(&mut part, &mut branch, &query.sources, (!could_keep).then_some(&mut *report))
        });
        let sources = untied.as_ref().unwrap_or(&query.sources);
        whole_groups::check(query, &part, picked)?;
        let selection = output.selection(&part, query);
        let parameters: Vec<_> = part.keys.iter().map(|key| key.other.value.clone()).collect();
        self.check_trust(query, sources, &branch, &parameters, report);
        // Keys for denials come with a bridge.
        let is_bridged = part.keys.len() > keys;
        let mut halves = if is_bridged {
            Vec::new()
        } else {
            self.join(&selection, &part, &branch, sources, anti_joins.is_empty())
        };
        if halves.is_empty() {
            let may_bridge = self.planning != Revision::Original && !is_bridged;
            let bridged = may_bridge.then(|| bridge(&part, &mut branch, sources)).flatten();
            halves.push((selection, self.route(bridged.as_ref().unwrap_or(sources), branch, &parameters)));
        }
        self.check_groups_have_no_deadline(query, &halves, &parameters)?;
        let halves =
            Vec::from_iter(halves.into_iter().flat_map(|half| self.deny(half, query, &part, &anti_joins)));
        let halves = halves.into_iter().flat_map(|(selection, route)| {
            let mut selection = [selection];
            let routes = with_deadlines(route, self.add_deadlines(&mut selection, &parameters));
            routes.into_iter().map(move |route| (selection[0].clone(), route))
        });
        Ok(halves.collect())
    }

    /// Selections that are reached by the same routes go to the same tablets, so they share buckets.
    fn stream(&mut self, with: &NamedQueries, queries: &[Sql], report: &mut Report) -> Vec<Split> {
        let with = [with, &self.config.with];
        check_named_queries(self.config, &with, report);
        let mut routes: IndexMap<Route, (Vec<(TablePattern, Origin)>, bool)> = IndexMap::new();
        let mut reached: IndexMap<String, (Selection, BTreeSet<usize>)> = IndexMap::new();
        // Where each selection is given last.
        let mut last = BTreeMap::new();
        let mut split = Vec::new();
        for sql in queries {
            let mut picked = None;
            split.extend(each_branch(
                sql,
                self.context(Language::Stream, &with),
                report,
                |query, mut branch, report| {
                    let output = Output::of(query, report)?;
                    let mut part = Part::take_output(output.table, &mut branch, &query.sources)?;
                    let has_merged_keys = part.merge_keys(&mut branch);
                    let cases = self.cases(query, &output.selection(&part, query), &part, &branch);
                    let could_keep = cases.is_some();
                    let whole = || vec![Case { output: part, branch, anti_joins: Vec::new() }];
                    let mut halves = Vec::new();
                    for case in cases.filter(|_| self.joining() != Joining::Never).unwrap_or_else(whole) {
                        halves.extend(self.halves(query, &output, case, could_keep, &mut picked, report)?);
                    }
                    for (selection, route) in halves {
                        let (selection, route) = (self.shared.numbered(selection), routes.entry(route));
                        let order = selection.order;
                        let (selection, reached_by) =
                            reached.entry(selection.canonical()).or_insert((selection, BTreeSet::new()));
                        reached_by.insert(route.index());
                        if reached_by.len() == 1 {
                            selection.order = order;
                        }
                        last.insert(selection.order, order);
                        let (alike, has_merged) = route.or_default();
                        alike.push((selection.table.clone(), origin(sql, report)));
                        *has_merged |= has_merged_keys;
                    }
                    Ok(())
                },
            ));
        }
        let mut groups: IndexMap<_, Selections> = IndexMap::new();
        for (canonical, (selection, reached_by)) in reached {
            // A hold may take a joined bucket away whole, so it has no other rows.
            // Nor has one whose rows are grouped, so that editing another query leaves it alone.
            let apart = selection.grouping.is_some().then(|| canonical.clone());
            // Only some of a source's rows count in a definition by tenant, so it has no other tag's.
            let kind = [selection.hops.is_empty(), selection.table.tag.tenant_column.is_some()];
            groups.entry((reached_by, kind, apart)).or_default().insert(canonical, selection);
        }
        let routes = routes
            .into_iter()
            .map(|(route, (alike, has_merged))| (route, (Arc::<[_]>::from(alike), has_merged)));
        let routes: IndexMap<_, _> = routes.collect();
        for ((reached_by, ..), selections) in groups {
            let TablePattern { schema, table, .. } =
                selections.values().next().expect("a group has a query").table.clone();
            let reached_by =
                Vec::from_iter(reached_by.into_iter().filter_map(|index| routes.get_index(index)));
            let last = Vec::from_iter(selections.values().map(|selection| last[&selection.order]));
            let definition = self.define_data(selections, reached_by.iter().map(|it| it.0.clone()).collect());
            for (query, order) in last.into_iter().enumerate() {
                self.shared.repeats.displace(definition, query, order);
            }
            for (route, &(ref alike, has_merged_keys)) in reached_by {
                let first = Origin { alike: alike.clone(), ..alike[0].1.clone() };
                let origin = Origin { alike: alike.clone(), ..first.for_table((&schema, &table)).clone() };
                let (route, priority) = (route.clone(), self.entry.priority);
                self.grants.push(Grant {
                    definition,
                    priority,
                    route,
                    origin,
                    has_merged_keys,
                    is_split_off: false,
                });
            }
        }
        split
    }

    fn bucket_definition(&mut self, parameters: &[Sql], data: &[Sql], report: &mut Report) -> Vec<Split> {
        let with = [&self.config.with];
        let mut given = Vec::new();
        // The first parameter query decides the names. Keys are in their order, however the columns are listed.
        let mut names: Option<Vec<String>> = parameters.is_empty().then(Vec::new);
        let mut routes = Vec::new();
        if let ([], [first, ..]) = (parameters, data) {
            routes.push((Route::default(), None, origin(first, report)));
        }
        let mut split = Vec::new();
        for sql in parameters {
            split.extend(each_branch(
                sql,
                self.context(Language::Parameters, &with),
                report,
                |query, branch, report| {
                    let (values, priority) = bucket_parameters(query)?;
                    let names = names.get_or_insert_with(|| values.keys().cloned().collect());
                    if !values.keys().eq(names.iter()) {
                        let message = "this query has other columns than the first parameter query";
                        return Err(Problem::new(
                            query.span.clone(),
                            message,
                            format!("select: {}", names.join(", ")),
                        ));
                    }
                    let values: Vec<_> = values.into_values().collect();
                    self.check_trust(query, &query.sources, &branch, &values, report);
                    routes.push((self.route(&query.sources, branch, &values), priority, origin(sql, report)));
                    given.extend(values);
                    Ok(())
                },
            ));
        }

        let Some(names) = names else { return split };
        let mut selections = Selections::new();
        for sql in data {
            split.extend(each_branch(
                sql,
                self.context(Language::Data, &with),
                report,
                |query, branch, report| {
                    let selection = self.shared.numbered(data_selection(query, branch, &names, report)?);
                    let order = selection.order;
                    selections.entry(selection.canonical()).or_insert(selection).order = order;
                    Ok(())
                },
            ));
        }
        let by_tenant = selections.values().filter(|it| it.table.tag.tenant_column.is_some()).count();
        if (1..selections.len()).contains(&by_tenant) {
            let message = "with `tenants`, a bucket definition cannot sync both sharded tables and others";
            report.error(Problem::new(self.entry.span.clone(), message, "split it in two"));
        }
        if !selections.is_empty() {
            let mut selections = Vec::from_iter(selections.into_values());
            let deadlines = self.add_deadlines(&mut selections, &given);
            let routes = Vec::from_iter(routes.into_iter().flat_map(|(route, priority, origin)| {
                with_deadlines(route, deadlines)
                    .into_iter()
                    .map(move |route| (route, priority, origin.clone()))
            }));
            let selections = selections.into_iter().map(|it| (it.canonical(), it)).collect();
            let definition = self.define_data(selections, routes.iter().map(|it| it.0.clone()).collect());
            self.grants.extend(routes.into_iter().map(|(route, priority, origin)| Grant {
                definition,
                priority: priority.unwrap_or(self.entry.priority),
                route,
                origin,
                has_merged_keys: false,
                is_split_off: false,
            }));
        }
        split
    }

    fn finish(self, report: &Report) -> Stream {
        let is_default = self.is_default();
        let subscription_inputs: Vec<_> = self.subscription_inputs.into_iter().collect();
        Stream {
            line: report.place(&self.entry.span).line,
            is_default,
            is_bucket_definition: !matches!(self.entry.body, Body::Stream { .. }),
            grants: self.grants,
            connection_inputs: self.connection_inputs.into_iter().collect(),
            default_values: subscription_inputs.iter().map(|input| input.evaluate(|_| "{}")).collect(),
            subscription_inputs,
        }
    }
}

fn origin(sql: &Sql, report: &Report) -> Origin {
    Origin { query: sql.text.clone(), line: report.place(&sql.whole()).line, alike: Arc::new([]) }
}

fn reads_the_client(value: &Scalar) -> bool {
    value.any_leaf(|term| matches!(term, Term::Document(Document::Connection | Document::Subscription)))
}

/// Whether it reads the token, and no choice within it lets a client's parameter do instead.
fn needs_a_claim(value: &Scalar) -> bool {
    let Expr::Call(function, arguments) = value else {
        return *value == Expr::Leaf(Term::Document(Document::Claims));
    };
    let choices = match function {
        Function::Or | Function::SqlOr | Function::Coalesce => &arguments[..],
        Function::InList if !needs_a_claim(&arguments[0]) => &arguments[1..],
        _ => return arguments.iter().any(needs_a_claim),
    };
    let (needing, others): (Vec<_>, Vec<_>) = choices.iter().partition(|it| needs_a_claim(it));
    !needing.is_empty() && !others.into_iter().any(reads_the_client)
}
