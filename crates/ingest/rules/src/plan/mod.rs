//! The one compiled form of bucket definitions and streams.

pub mod anti_joins;
pub mod deadlines;
pub mod joins;
pub mod masks;
pub mod notes;
pub mod seal;
pub mod selection;
pub mod synced_query;
pub mod tenants;

use std::collections::BTreeSet;
use std::sync::Arc;

use bucketsync_model::{Fingerprint, Fit, Layout, Seals, Value};
use indexmap::IndexMap;
use serde::Serialize;

use self::selection::Selection;
use crate::diagnostic::Diagnostic;
use crate::dialect::{Dialect, Revision};
use crate::expr::{Expr, Function, json};
use crate::groups::GroupPlan;
use crate::leaves::{Document, TablePattern};
use crate::parse::queries::{Queries, Split};
use crate::parse::shards::SourceOptions;
use crate::source_types::ValueOptions;

/// A compiled sync config. Immutable, `Send` and `Sync`.
#[derive(Debug)]
pub struct Plan {
    pub(crate) dialect: Dialect,
    /// Whether a JSON null among the elements of an array is NULL, with or without `fixed_json_extract`.
    pub(crate) keeps_json_nulls: bool,
    pub(crate) revision: Revision,
    pub(crate) options: ValueOptions,
    pub(crate) warnings: Vec<Diagnostic>,
    pub(crate) definitions: Vec<Definition>,
    /// The streams by name, in the config's order. A bucket definition is a default stream.
    pub(crate) streams: IndexMap<String, Stream>,
    /// What streams read from the token and the connection's parameters.
    pub(crate) inputs: Vec<Input>,
    pub(crate) queries: Queries,
    pub(crate) ambiguous_keys: BTreeSet<String>,
    pub(crate) reads_clock: bool,
    pub(crate) seals: Seals,
    pub(crate) fit: Fit,
    pub(crate) layout: Layout,
    pub(crate) source_options: SourceOptions,
    pub(crate) tenants: Option<crate::Tenants>,
    /// The source that it is [the part of](Plan::of_source), or else the first of its layout, which is never removed.
    pub(crate) source_id: String,
}

impl Plan {
    /// The revision to store it with.
    pub fn revision(&self) -> Revision {
        self.revision
    }

    /// The config that it was compiled from.
    pub fn text(&self) -> &str {
        self.queries.config()
    }

    pub fn reads_clock(&self) -> bool {
        self.reads_clock
    }

    /// All that nodes follow: the streams, and then `of_user`.
    pub(crate) fn routed(&self) -> impl Iterator<Item = &Stream> + Clone {
        self.streams.values().chain(self.tenants.iter().map(|it| &it.of_user))
    }

    /// The [queries](Queries::all) of each of those. `homes` goes with `of_user`.
    pub(crate) fn reviewed(&self) -> impl Iterator<Item = (&Vec<Split>, &Stream)> {
        self.queries.all().zip(self.routed())
    }

    /// The definitions whose rows somebody gets through another table and the clock. Some may come twice.
    pub fn granted_for_a_time(&self) -> impl Iterator<Item = &Definition> {
        let grants = self.streams.values().filter(|_| self.reads_clock).flat_map(|stream| &stream.grants);
        let timed = grants.filter(|Grant { route, definition, .. }| {
            let mut deciding = self.definitions[*definition].links().chain(route.lookups());
            deciding.any(|lookup| self.definitions[lookup].reads_clock() || route.reads_clock())
        });
        timed.map(|grant| &self.definitions[grant.definition])
    }

    /// Puts the first part in a definition's place, and the others at the end. Whoever got its buckets gets those of each.
    pub(crate) fn split(&mut self, index: usize, parts: Vec<Definition>) {
        let (mut parts, start) = (parts.into_iter(), self.definitions.len());
        let Some(first) = parts.next() else { return };
        self.definitions[index] = first;
        self.definitions.extend(parts);
        for stream in self.streams.values_mut() {
            let own = Vec::from_iter(stream.grants.iter().filter(|it| it.definition == index).cloned());
            for definition in start..self.definitions.len() {
                stream.grants.extend(own.iter().map(|it| Grant {
                    definition,
                    is_split_off: true,
                    ..it.clone()
                }));
            }
        }
    }

    /// The definitions whose keys are matched with another's.
    pub fn tied_to_others(&self) -> impl Iterator<Item = usize> {
        let grants = self.streams.values().flat_map(|stream| &stream.grants);
        let read = grants.map(|Grant { route, definition, .. }| {
            Vec::from_iter(self.definitions[*definition].links().chain(route.lookups()).chain([*definition]))
        });
        read.filter(|all| all.len() > 1).flatten()
    }

    /// Whether a query makes a blob, as by `uuid_blob`. Releases before 0.5 then ignored the subtypes of MongoDB's binaries.
    pub fn makes_blobs(&self) -> bool {
        fn makes_blob<Leaf>(value: &Expr<Leaf>) -> bool {
            value.any_part(&Expr::is_made_blob)
        }
        let selections = self.definitions.iter().flat_map(|it| &it.selections);
        let mut inputs = self.streams.values().flat_map(|it| &it.subscription_inputs).chain(&self.inputs);
        let grants = self.streams.values().flat_map(|it| &it.grants);
        selections.flat_map(Selection::values).any(makes_blob)
            || inputs.any(|it| makes_blob(&it.value))
            || grants.flat_map(|it| it.route.values()).any(makes_blob)
    }

    pub fn warnings(&self) -> &[Diagnostic] {
        &self.warnings
    }

    pub fn accepted_warnings(&self) -> crate::Accepted<'_> {
        crate::Accepted::by(self.queries.config())
    }

    pub fn value_options(&self) -> ValueOptions {
        self.options
    }

    /// The plan's definitions, no two of which have the same fingerprint. A "definition index" is a position in this
    /// list.
    pub fn definitions(&self) -> &[Definition] {
        &self.definitions
    }

    /// For each definition, the names of the streams that give out its buckets.
    pub fn granting_streams(&self) -> Vec<Vec<&str>> {
        let mut names = vec![Vec::new(); self.definitions().len()];
        for (name, stream) in &self.streams {
            stream.grants.iter().for_each(|grant| names[grant.definition].push(name.as_str()));
        }
        names.iter_mut().for_each(Vec::dedup);
        names
    }

    pub fn stream_names(&self) -> impl Iterator<Item = &str> {
        self.streams.keys().map(String::as_str)
    }

    /// The sources that it was compiled for, to store with the config. It lists none if there was only one.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The `current` sources, with [the tags under which this plan reads them](Layout::within).
    pub fn layout_within(&self, current: &Layout) -> Layout {
        self.layout.within(current)
    }
}

/// As [`Plan::routed`], to be changed.
pub(crate) fn routed_mut<'p>(
    streams: &'p mut IndexMap<String, Stream>,
    tenants: &'p mut Option<crate::Tenants>,
) -> impl Iterator<Item = &'p mut Stream> {
    streams.values_mut().chain(tenants.iter_mut().map(|it| &mut it.of_user))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum DefinitionKind {
    /// Its buckets go to tablets.
    Data,
    /// Its buckets are read by the server, through [`Querier::resolve`](crate::Querier::resolve).
    Lookup,
}

/// A family of buckets that differ only in their parameters.
#[derive(Clone, Debug)]
pub struct Definition {
    /// The definition's name, for people. It holds only ASCII letters, digits, `_`, `-` and `.`, and is not part of the
    /// fingerprint.
    pub name: String,
    pub kind: DefinitionKind,
    pub fingerprint: Fingerprint,
    pub tables: Vec<TablePattern>,
    pub(crate) selections: Vec<Selection>,
}

impl Definition {
    /// A part of it, with some of its queries.
    pub(crate) fn with_only(&self, selections: Vec<Selection>, fingerprint: Fingerprint) -> Self {
        let mut tables = self.tables.clone();
        tables.retain(|table| selections.iter().any(|it| it.table.name() == table.name()));
        Self { name: self.name.clone(), kind: self.kind, fingerprint, tables, selections }
    }

    /// Whether its buckets can change with no write.
    pub fn reads_clock(&self) -> bool {
        self.selections.iter().any(Selection::reads_clock)
    }

    /// Whether a denial reads it. A row that such a lookup lacks can give somebody more buckets.
    pub fn denies(&self) -> bool {
        self.selections.iter().any(|selection| selection.denies)
    }

    /// A query that groups its rows is the only one of its definition.
    pub fn group_plan(&self) -> Option<GroupPlan> {
        self.selections.first()?.group_plan()
    }

    pub fn is_grouped(&self) -> bool {
        self.selections.iter().any(|it| it.grouping.is_some())
    }
}

#[derive(Debug)]
pub struct Stream {
    /// Where the config names it.
    pub line: usize,
    pub is_default: bool,
    pub is_bucket_definition: bool,
    pub grants: Vec<Grant>,
    /// Which of [`Plan::inputs`] it reads.
    pub connection_inputs: Vec<usize>,
    /// What it reads from a subscription's parameters.
    pub subscription_inputs: Vec<Input>,
    /// Those inputs' values for the default subscription, which has no parameters.
    pub default_values: Vec<InputValue>,
}

/// One way in which a stream gives out buckets of one definition.
#[derive(Clone, Debug)]
pub struct Grant {
    pub definition: usize,
    pub priority: u32,
    pub route: Route,
    pub origin: Origin,
    /// Its query has a value of the row equal several others. The route compares those with the one that it ends in.
    pub has_merged_keys: bool,
    /// It repeats another, for queries that [sealing](crate::plan::seal) took out of that one's buckets, or that match a [member](crate::fit::members).
    pub is_split_off: bool,
}

/// The query that something came from.
#[derive(Clone, Debug)]
pub struct Origin {
    pub query: Arc<str>,
    pub line: usize,
    /// All of a stream's queries that ask the same of the user, each with the table whose rows it gives.
    pub alike: Arc<[(TablePattern, Origin)]>,
}

impl Origin {
    /// The first of the queries that are alike and give rows of this table, or else itself.
    pub fn for_table(&self, (schema, table): (&str, &str)) -> &Self {
        self.alike.iter().find(|(it, _)| it.matches(schema, table)).map_or(self, |(_, origin)| origin)
    }
}

impl PartialEq for Origin {
    fn eq(&self, other: &Self) -> bool {
        (&self.query, self.line) == (&other.query, other.line)
    }
}

impl Eq for Origin {}

/// The request's half of a query: nested loops that end in a bucket's parameters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Route {
    pub steps: Vec<Step>,
    pub parameters: Vec<Expr<Slot>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// Goes on only if all of these hold.
    Require(Vec<Expr<Slot>>),
    /// Goes on once for each element of a JSON array.
    Each(Expr<Slot>),
    /// Goes on once for each distinct row of a lookup bucket. The rows of a [`Role::Denial`](crate::Role::Denial) are in its key instead.
    Lookup { definition: usize, key: Vec<Expr<Slot>> },
    /// Goes on once for each distinct row of a recursive query.
    Tree(Tree),
    /// Goes on only if none of these holds.
    Unless(Vec<Denial>),
}

/// A recursive query. Each of its routes ends in one of its rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Tree {
    pub seeds: Vec<Route>,
    /// These are followed from each row, whose columns are their arguments.
    pub rounds: Vec<Route>,
}

/// One branch of a negated subquery. It holds if its route ends in the `probe`, or if that cannot be told.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Denial {
    pub arguments: Vec<Expr<Slot>>,
    pub route: Route,
    pub probe: Vec<Expr<Slot>>,
}

impl Route {
    /// The definition of each lookup on it, and in its trees and denials.
    pub fn lookups(&self) -> Vec<usize> {
        let of_step = |step: &Step| match step {
            Step::Require(_) | Step::Each(_) => Vec::new(),
            Step::Lookup { definition, .. } => vec![*definition],
            Step::Tree(tree) => tree.lookups(),
            Step::Unless(denials) => denials.iter().flat_map(|it| it.route.lookups()).collect(),
        };
        self.steps.iter().flat_map(of_step).collect()
    }

    fn reads_clock(&self) -> bool {
        let any = |exprs: &[Expr<Slot>]| exprs.iter().any(Expr::reads_clock);
        let of_step = |step: &Step| match step {
            Step::Require(exprs) | Step::Lookup { key: exprs, .. } => any(exprs),
            Step::Each(array) => array.reads_clock(),
            Step::Tree(tree) => tree.seeds.iter().chain(&tree.rounds).any(Self::reads_clock),
            Step::Unless(denials) => {
                denials.iter().any(|it| any(&it.arguments) || any(&it.probe) || it.route.reads_clock())
            }
        };
        any(&self.parameters) || self.steps.iter().any(of_step)
    }

    /// All that is evaluated on the route itself, and not on one within it.
    pub(crate) fn own_values(&mut self) -> impl Iterator<Item = &mut Expr<Slot>> {
        let of_steps = self.steps.iter_mut().flat_map(|step| match step {
            Step::Require(values) | Step::Lookup { key: values, .. } => values.iter_mut().collect(),
            Step::Each(array) => vec![array],
            Step::Unless(denials) => denials
                .iter_mut()
                .flat_map(|Denial { arguments, probe, .. }| arguments.iter_mut().chain(probe))
                .collect(),
            Step::Tree(_) => Vec::new(),
        });
        of_steps.chain(&mut self.parameters)
    }

    /// Changes it, and the routes of its trees and denials.
    pub(crate) fn change_each(&mut self, change: &impl Fn(&mut Self)) {
        change(self);
        for step in &mut self.steps {
            match step {
                Step::Tree(tree) => {
                    tree.seeds.iter_mut().chain(&mut tree.rounds).for_each(|it| it.change_each(change))
                }
                Step::Unless(denials) => denials.iter_mut().for_each(|it| it.route.change_each(change)),
                Step::Require(_) | Step::Each(_) | Step::Lookup { .. } => {}
            }
        }
    }

    pub fn has_inner_routes(&self) -> bool {
        self.steps.iter().any(|step| matches!(step, Step::Tree(_) | Step::Unless(_)))
    }

    /// With those of its trees and denials.
    pub(crate) fn routes(&self) -> Vec<&Self> {
        let inner = self.steps.iter().flat_map(|step| match step {
            Step::Tree(tree) => tree.seeds.iter().chain(&tree.rounds).collect(),
            Step::Unless(denials) => denials.iter().map(|it| &it.route).collect(),
            _ => Vec::new(),
        });
        inner.flat_map(Self::routes).chain([self]).collect()
    }

    /// Each with the route that it is on.
    pub(crate) fn denials(&self) -> Vec<(&Self, &Denial)> {
        let mut all = Vec::new();
        for route in self.routes() {
            for step in &route.steps {
                if let Step::Unless(denials) = step {
                    all.extend(denials.iter().map(|it| (route, it)));
                }
            }
        }
        all
    }

    /// All that a node evaluates on it.
    pub(crate) fn values(&self) -> Vec<&Expr<Slot>> {
        let mut all = Vec::new();
        for route in self.routes() {
            all.extend(&route.parameters);
            for step in &route.steps {
                match step {
                    Step::Require(values) | Step::Lookup { key: values, .. } => all.extend(values),
                    Step::Each(array) => all.push(array),
                    Step::Unless(denials) => {
                        all.extend(denials.iter().flat_map(|it| it.arguments.iter().chain(&it.probe)))
                    }
                    Step::Tree(_) => {}
                }
            }
        }
        all
    }
}

impl Tree {
    pub fn lookups(&self) -> Vec<usize> {
        self.seeds.iter().chain(&self.rounds).flat_map(Route::lookups).collect()
    }
}

/// What an expression can read on a [`Route`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Slot {
    /// An index into [`Plan::inputs`].
    Connection(usize),
    /// An index into [`Stream::subscription_inputs`].
    Subscription(usize),
    /// A value that an earlier step produced.
    Produced { step: usize, column: usize },
    /// A value that the route of a [`Tree`] or a [`Denial`] is given.
    Argument(usize),
}

/// A part of a query that needs only the request. It is evaluated once, and the request is then dropped.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Input {
    pub value: Expr<Document>,
    /// Whether a [`Step::Each`] reads it, so that its being unfit can be reported up front.
    pub is_expanded: bool,
}

/// An error for which a deploy would refuse the plan, and one definition that cannot be served because of it.
#[derive(Clone, Debug)]
pub struct Fault {
    pub definition: usize,
    /// The definition's tables whose columns give rise to the error. There are none if the query alone does.
    pub tables: Vec<TablePattern>,
    pub error: Diagnostic,
}

/// A failed input is not NULL, which `NOT` would turn into a grant: whatever reads it gives no buckets.
pub type InputValue = Result<Value<'static>, Box<str>>;

impl Input {
    pub fn evaluate<'a>(&'a self, document: impl Fn(Document) -> &'a str) -> InputValue {
        let value = self.value.eval(&|name| Ok(Value::Text(document(*name).into()))).and_then(|value| {
            if self.is_expanded {
                json::elements(&value)?;
            }
            Ok(value.into_owned())
        });
        let written = match &self.value {
            Expr::Call(Function::JsonArray | Function::JsonOfNumber | Function::LegacyJsonNulls, operand) => {
                &operand[0]
            }
            value => value,
        };
        value.map_err(|reason| format!("cannot evaluate `{written}`: {reason}").into())
    }
}
