//! The one compiled form of bucket definitions and streams.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use bucketsync_model::{Catalog, Fingerprint, Fit, Layout, Seals};
use indexmap::IndexMap;
use serde::Serialize;

use crate::compile::{Dialect, Joining, Queries, SourceOptions};
use crate::expr::Expr;
use crate::querier::InputValue;
use crate::selection::Selection;
use crate::{Diagnostic, Diagnostics, SourceTable, TablePattern, ValueOptions};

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
    /// The source that it is [the part of](Plan::of_source), if any.
    pub(crate) source_id: String,
}

/// Which release's reading of the language a config gets. A stored config keeps the one that it was deployed with,
/// so an upgrade never changes its meaning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Revision {
    /// As in bucketsync 0.1.0.
    Original = 0,
    /// Follows PowerSync's editions.
    Editions = 1,
    /// Adds joins at ingest, time, trees, denials, `with` entries that use others, `fixed_booleans_in_json`, and buckets of its own for a repeated query.
    Joins = 2,
    /// Joins more forms, lets nodes end a synced row that is a grant, and tells the end of 9999 from `infinity` in constants.
    Deadlines = 3,
    /// Keeps a spare copy of each row that is granted for a time.
    Spares = 4,
    /// Gives NULL the source's meaning, unless the config says `nulls: powersync`. Keeps denials at ingest.
    #[default]
    Current = 5,
}

impl Revision {
    /// The revision that a catalog's `language_revision` stands for. `None` if it is a later release's.
    pub fn numbered(number: u32) -> Option<Self> {
        let all = [Self::Original, Self::Editions, Self::Joins, Self::Deadlines, Self::Spares, Self::Current];
        all.into_iter().find(|it| *it as u32 == number)
    }

    /// Whether NULL has the source's meaning in a config that does not set `nulls`.
    pub fn has_source_nulls(self) -> bool {
        self > Self::Spares
    }
}

impl Plan {
    /// Reports every problem that it finds, not only the first. It joins only the streams that ask for that.
    pub fn compile(config: &str) -> Result<Self, Diagnostics> {
        Self::compile_for(config, &Layout::default())
    }

    /// As [`Plan::compile`], which is for one connection, but for these sources.
    pub fn compile_for(config: &str, layout: &Layout) -> Result<Self, Diagnostics> {
        crate::compile::compile(config, None, &|_, asked| asked.unwrap_or(Joining::Never), layout)
    }

    /// Compiles a config that has been deployed, as it was compiled then. What a deploy would now refuse is among its
    /// [`Plan::faults`].
    pub fn compile_stored(catalog: &Catalog) -> Result<Self, Diagnostics> {
        Ok(Self::compile_unsealed(catalog)?.sealed(catalog.seals.clone()))
    }

    /// The same, with every value in its buckets' names.
    pub fn compile_unsealed(catalog: &Catalog) -> Result<Self, Diagnostics> {
        match Revision::numbered(catalog.language_revision) {
            Some(revision) => {
                Self::compile_with(&catalog.config, Some(revision), &catalog.joins, &catalog.layout)
                    .map(|it| it.fitted(catalog.fit))
            }
            None => Err(Diagnostics(vec![Diagnostic {
                severity: crate::Severity::Error,
                message: "a newer release deployed this config".into(),
                fix: "upgrade this node".into(),
                place: crate::Place { line: 1, column: 1, bytes: 0..0 },
            }])),
        }
    }

    /// The errors and warnings that only the columns' types reveal. None repeats one of [`Plan::warnings`].
    pub fn review(&self, tables: &[SourceTable]) -> Vec<Diagnostic> {
        let faults = [self.clock_faults(), self.spelling_faults(tables), self.tenant_faults(tables)].concat();
        let mut found = Vec::from_iter(faults.into_iter().map(|it| it.error));
        found.dedup();
        if tables.iter().any(SourceTable::has_documents) {
            found.extend(self.review_for_documents(tables));
        }
        found.extend(self.queries.review(tables).into_iter().filter(|it| !self.warnings.contains(it)));
        found.extend(self.queries.review_nulls(tables).into_iter().filter(|it| !self.warnings.contains(it)));
        found.extend(self.earlier_nulls());
        found
    }

    /// The revision to store it with.
    pub fn revision(&self) -> Revision {
        self.revision
    }

    pub fn reads_clock(&self) -> bool {
        self.reads_clock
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
    /// Whether its buckets can change with no write.
    pub fn reads_clock(&self) -> bool {
        self.selections.iter().any(Selection::reads_clock)
    }

    /// Whether a denial reads it. A row that such a lookup lacks can give somebody more buckets.
    pub fn denies(&self) -> bool {
        self.selections.iter().any(|selection| selection.denies)
    }
}

#[derive(Debug)]
pub struct Stream {
    /// Where the config names it.
    pub line: usize,
    pub is_default: bool,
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
    /// It repeats another, for queries that [sealing](crate::seal) took out of that one's buckets, or that match a [member](crate::members).
    pub is_split_off: bool,
}

/// The query that something came from.
#[derive(Clone, Debug)]
pub struct Origin {
    pub query: Arc<str>,
    pub line: usize,
}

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

    pub fn has_inner_routes(&self) -> bool {
        self.steps.iter().any(|step| matches!(step, Step::Tree(_) | Step::Unless(_)))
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

/// A JSON object that comes with a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Document {
    Claims,
    Connection,
    Subscription,
}

impl fmt::Display for Document {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Claims => "auth.parameters()",
            Self::Connection => "connection.parameters()",
            Self::Subscription => "subscription.parameters()",
        })
    }
}
