//! Warns where a user with two queries sees less of a row than with the first alone, since the last query's columns win.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use indexmap::IndexMap;

use super::super::dialect::Dialect;
use super::SourceTable;
use crate::diagnostic::report::{Problem, Report};
use crate::expr::{Expr, Function};
use crate::leaves::Field;
use crate::parse::branch::Branch;
use crate::parse::lower::Language;
use crate::parse::queries::{Queries, Split};
use crate::parse::query::{ItemKind, Query, Scalar, SourceId, Term};
use crate::planner::output::Output;

/// These bound the work. A query is compared with this many before it, and past this many branches it may give any row.
const MAX_RIVALS: usize = 64;
const MAX_BRANCHES: usize = 16;
const COLUMNS_NAMED: usize = 5;

/// One query, as it reads one table.
struct Reader<'q> {
    query: &'q Query,
    /// The index of its stream, if clients have to subscribe to that.
    subscription: Option<usize>,
    has_star: bool,
    columns: IndexMap<String, Expr<Field>>,
    branches: Vec<Conditions>,
}

/// A branch's tests, in a form that can be compared between queries.
#[derive(Default)]
struct Conditions {
    /// Those that read one row of another table are a group, since two queries may find two rows. Any other is a group by itself.
    tests: Vec<BTreeSet<String>>,
    /// Expressions of the row or of the token, each with the one value that it may have.
    pinned: HashMap<String, String>,
}

/// With no `tables`, queries with `*` are passed over.
pub fn check(queries: &Queries, tables: &[&SourceTable], report: &mut Report) {
    // By the source's table and the client's.
    let mut readers = IndexMap::<_, Vec<_>>::new();
    let all = queries.entries.iter().enumerate().flat_map(|(entry, splits)| {
        splits.iter().map(move |it| (it, (!queries.are_default[entry]).then_some(entry)))
    });
    for (split, subscription) in all.filter(|(it, _)| it.query.language != Language::Parameters) {
        let Ok(Output { table: id }) = Output::of(&split.query, report) else { continue };
        let Some(source) = split.query.sources.table(id) else { continue };
        let known = tables.iter().filter(|it| source.pattern.reads(it));
        let unknown = tables.is_empty().then_some((&source.pattern.schema, &source.pattern.table, None));
        for (schema, name, table) in known.map(|it| (&it.schema, &it.name, Some(*it))).chain(unknown) {
            let into = source.alias.as_ref().unwrap_or(name);
            readers.entry((&source.pattern.tag.name, schema, name, into)).or_default().push((
                split,
                subscription,
                id,
                table,
            ));
        }
    }
    for readers in readers.into_values().filter(|it| it.len() > 1) {
        let readers = readers
            .into_iter()
            .map(|(split, subscription, id, table)| Reader::new(split, subscription, id, table));
        let readers = Vec::from_iter(readers.filter(|it| !it.has_star || !tables.is_empty()));
        for (nth, later) in readers.iter().enumerate() {
            for earlier in readers[..nth].iter().rev().take(MAX_RIVALS) {
                if later.lacks_of(earlier).next().is_some() && may_win(later, earlier, &readers[nth + 1..]) {
                    warn(later, earlier, report);
                }
            }
        }
    }
}

/// Whether a user may get a row from both, and from none of the `rest` that has the columns of both.
fn may_win(later: &Reader, earlier: &Reader, rest: &[Reader]) -> bool {
    let has_all = |it: &&Reader| it.lacks_of(later).chain(it.lacks_of(earlier)).next().is_none();
    let comes_too =
        |it: &&Reader| [None, later.subscription, earlier.subscription].contains(&it.subscription);
    let covering = Vec::from_iter(
        rest.iter().take(MAX_RIVALS).filter(comes_too).filter(has_all).flat_map(|it| &it.branches),
    );
    let mut pairs = later.branches.iter().flat_map(|a| earlier.branches.iter().map(move |b| (a, b)));
    pairs.any(|(a, b)| {
        a.pinned.iter().all(|(expr, value)| b.pinned.get(expr).is_none_or(|other| other == value))
            && !covering.iter().any(|it| {
                it.tests.iter().all(|it| a.tests.iter().chain(&b.tests).any(|group| it.is_subset(group)))
            })
    })
}

fn warn(later: &Reader, earlier: &Reader, report: &mut Report) {
    let mut lost = Vec::from_iter(later.lacks_of(earlier).map(|name| format!("`{name}`")));
    if lost.len() > COLUMNS_NAMED {
        lost.splice(COLUMNS_NAMED.., ["and more".to_owned()]);
    }
    let has_totals = |it: &Reader| it.query.grouping.as_ref().is_some_and(|it| it.grouping.has_totals());
    // The review of totals reports those.
    if has_totals(later) != has_totals(earlier) {
        return;
    }
    let message = format!(
        "a user who gets a row from this query and from the one in line {} loses {}, since the last query's columns win",
        report.place(&earlier.query.span).line,
        lost.join(", ")
    );
    let fix = match earlier.lacks_of(later).next() {
        None => "put this query before that one",
        Some(_) => {
            "after both, add a query with the columns of both and their conditions joined by AND; or sync one of them to a \
             table of its own, with `FROM table AS other_name`"
        }
    };
    report.warn(Problem::new(later.query.span.clone(), message, fix));
}

impl<'q> Reader<'q> {
    fn new(
        Split { query, branches }: &'q Split,
        subscription: Option<usize>,
        id: SourceId,
        table: Option<&SourceTable>,
    ) -> Self {
        let (mut columns, mut has_star) = (IndexMap::new(), false);
        for item in &query.items {
            let ItemKind::Value { name, value, .. } = &item.kind else {
                has_star = true;
                for name in table.iter().flat_map(|it| &it.columns).map(|it| &it.name) {
                    if query.dialect != Dialect::Classic
                        || !(name.starts_with('_') || columns.contains_key(name))
                    {
                        columns.insert(name.clone(), Expr::Leaf(Field::Column(name.clone())));
                    }
                }
                continue;
            };
            let value = value.map_leaves(&mut |term| match term {
                Term::Field(_, field) => Expr::Leaf(field.clone()),
                _ => Expr::NULL,
            });
            columns.insert(name.clone(), value);
        }
        let branches = match branches.len() {
            ..=MAX_BRANCHES => branches.iter().map(|it| Conditions::new(query, id, it)).collect(),
            _ => vec![Conditions {
                tests: vec![[format!("{:?}", query.span)].into()],
                ..Conditions::default()
            }],
        };
        Self { query, subscription, has_star, columns, branches }
    }

    /// The other's columns that this one leaves out, or shows less of. A column as it is shows all that a mask of it does.
    fn lacks_of<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a String> {
        let is_lacking = |&(name, theirs): &(&String, &Expr<Field>)| match self.columns.get(name) {
            None => true,
            Some(Expr::Leaf(Field::Column(column))) if column == name => false,
            Some(ours) => name != "id" && ours != theirs && theirs.as_literal().is_none(),
        };
        other.columns.iter().filter(is_lacking).map(|(name, _)| name)
    }
}

impl Conditions {
    fn new(query: &Query, synced: SourceId, branch: &Branch) -> Self {
        let spell = |value: &Scalar| {
            let named = value.map_leaves(&mut |term| {
                Expr::Leaf(match term {
                    Term::Field(id, field) if *id == synced => field.to_string(),
                    Term::Field(id, field) if let Some(it) = query.sources.table(*id) => {
                        format!("{}.{field}", it.pattern)
                    }
                    Term::Document(document) => document.to_string(),
                    _ => "?".into(),
                })
            });
            named.to_string()
        };
        let may_vary = |term: &Term| match term {
            Term::Field(id, _) => *id != synced,
            term => *term != Term::Document(crate::leaves::Document::Claims),
        };
        let tests = || branch.tests.iter().map(|test| &test.value);
        let pinned = tests().filter(|it| !it.any_leaf(may_vary)).flat_map(|test| match test {
            Expr::Call(Function::Not | Function::SqlNot, inner) => vec![(spell(&inner[0]), "0".into())],
            Expr::Call(Function::Equal, sides) if sides[1].as_literal().is_some() => {
                vec![(spell(&sides[0]), spell(&sides[1])), (spell(test), "1".into())]
            }
            _ => vec![(spell(test), "1".into())],
        });
        let inner = branch.inner(&query.sources).into_iter().map(|it| {
            format!(
                "{} {:?}",
                it.is_negated,
                Vec::from_iter(it.branch.tests.iter().map(|test| spell(&test.value)))
            )
        });
        let (mut alone, mut by_row) = (Vec::from_iter(inner), BTreeMap::<_, BTreeSet<_>>::new());
        for test in tests() {
            let is_read =
                |id: &&SourceId| **id != synced && test.any_leaf(|term| term.source() == Some(**id));
            let rows = Vec::from_iter(branch.sources.iter().filter(is_read));
            alone.extend(rows.is_empty().then(|| spell(test)));
            rows.into_iter().for_each(|id| _ = by_row.entry(id).or_default().insert(spell(test)));
        }
        Self {
            tests: alone.into_iter().map(|it| [it].into()).chain(by_row.into_values()).collect(),
            pinned: pinned.collect(),
        }
    }
}
