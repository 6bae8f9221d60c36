//! Refuses a join of wildcards that does not say which of their tables belong together.
//!
//! A wildcard stands for all of its tables at once. With a schema for each tenant, `crew = 1` in one tenant's `members` would then
//! match crew 1 in every tenant's `jobs`. Equalities must lead from the name of one table to the name of the other.

use std::collections::HashMap;

use itertools::{Itertools, iproduct};

use super::faults::patterns;
use crate::diagnostic::report::{Problem, Report};
use crate::expr::{Expr, Function};
use crate::leaves::Field;
use crate::parse::branch::Branch;
use crate::parse::lower::Language;
use crate::parse::queries::Split;
use crate::parse::query::{ItemKind, Scalar, SourceId, Sources, Table, Term};

/// The most ways to take one arm of each kind from each tree that are checked.
const MAX_JOINS: usize = 4096;

/// `parameters` are the parameter queries of a data query's bucket definition.
pub fn check(split: &Split, parameters: &[&Split], report: &mut Report) {
    let wildcards = |split| patterns(split).filter(|it| it.is_wildcard()).count();
    let parameters = Vec::from_iter(parameters.iter().filter(|it| wildcards(it) > 0));
    if wildcards(split) + parameters.len().min(1) < 2 {
        return;
    }
    let mut givers = Vec::from_iter(parameters.into_iter().flat_map(|it| joins_of_query(it)));
    if givers.is_empty() {
        givers.push(Join::default());
    }
    let joins = product(joins_of_query(split), &givers);
    if joins.len() > MAX_JOINS {
        let message = "the query joins wildcards in too many ways to check that each is tied";
        return report.error(Problem::new(split.query.span.clone(), message, "name the tables"));
    }
    if let Some(problem) = joins.iter().find_map(Join::untied) {
        report.error(problem);
    }
}

/// The part of a table's name that a wildcard leaves open.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Part {
    Schema,
    Suffix,
}

/// A table of a query. The flag says that this is a parameter query.
type TableId = (bool, SourceId);

/// One side of an equality.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Side {
    Name(TableId, Part),
    Constant,
    /// Any other value. The flag is as in a [`TableId`], and is false if it reads no row.
    Value(bool, Scalar),
}

impl Side {
    fn of(is_of_parameters: bool, value: &Scalar) -> Self {
        let mut names = Vec::new();
        value.visit_leaves(&mut |term| {
            names.push(match term {
                Term::Field(id, Field::Schema) => Some((*id, Part::Schema)),
                Term::Field(id, Field::TableName | Field::TableSuffix) => Some((*id, Part::Suffix)),
                _ => None,
            })
        });
        match names.into_iter().all_equal_value() {
            Ok(Some((id, part))) => Self::Name((is_of_parameters, id), part),
            Err(None) => Self::Constant,
            _ => Self::Value(is_of_parameters && value.any_leaf(|it| it.source().is_some()), value.clone()),
        }
    }

    fn is_a_column_of(&self, table: TableId) -> bool {
        matches!(self, Self::Value(flag, value) if *flag == table.0
            && !value.any_leaf(|it| !matches!(it, Term::Field(id, _) if *id == table.1)))
    }
}

/// Wildcards whose rows meet, and the equalities that hold there.
#[derive(Clone, Default)]
struct Join<'q> {
    wildcards: Vec<(TableId, &'q Table)>,
    equalities: Vec<[Side; 2]>,
}

/// It has at most one more than [`MAX_JOINS`].
fn product<'q>(joins: Vec<Join<'q>>, others: &[Join<'q>]) -> Vec<Join<'q>> {
    let both = iproduct!(joins, others).take(MAX_JOINS + 1).map(|(mut join, other)| {
        join.wildcards.extend(&other.wildcards);
        join.equalities.extend_from_slice(&other.equalities);
        join
    });
    both.collect()
}

fn joins_of_query(Split { query, branches }: &Split) -> Vec<Join<'_>> {
    let flag = query.language == Language::Parameters;
    let mut given = Join::default();
    for item in query.items.iter().filter(|_| flag) {
        if let ItemKind::Value { name, value, .. } = &item.kind {
            let parameter = Expr::Leaf(Term::Parameter(name.clone()));
            given.equalities.push([Side::of(false, &parameter), Side::of(flag, value)]);
        }
    }
    product(branches.iter().flat_map(|it| joins_of(it, &query.sources, flag, None)).collect(), &[given])
}

/// `within` is the tree of which the branch is a round. A denial reads no wildcard.
fn joins_of<'q>(
    branch: &Branch,
    sources: &'q Sources,
    flag: bool,
    within: Option<SourceId>,
) -> Vec<Join<'q>> {
    let tables = branch.sources.iter().filter_map(|&id| Some(((flag, id), sources.table(id)?)));
    let equalities = branch.tests.iter().filter_map(|test| match &test.value {
        Expr::Call(Function::Equal | Function::Is, sides) => {
            Some([0, 1].map(|it| Side::of(flag, &sides[it])))
        }
        _ => None,
    });
    let wildcards = tables.filter(|(_, it)| it.pattern.is_wildcard()).collect();
    let mut joins = vec![Join { wildcards, equalities: equalities.collect() }];
    for &id in branch.sources.iter().filter(|&&it| Some(it) != within) {
        let Some(tree) = sources.tree(id) else { continue };
        let cell = |column| Side::of(flag, &Expr::Leaf(Term::Cell(id, column)));
        let rounds =
            Vec::from_iter(tree.rounds.iter().map(|it| (it, joins_of(&it.branch, sources, flag, Some(id)))));
        // Only a column that every round hands on unchanged still has its seed's value.
        let is_kept = |column: usize| {
            let mut all = rounds.iter().flat_map(|(arm, joins)| joins.iter().map(move |it| (arm, it)));
            all.all(|(arm, join)| {
                join.equals_of(&cell(column)).contains(&&Side::of(flag, &arm.values[column]))
            })
        };
        let seeds = tree.seeds.iter().flat_map(|arm| {
            let kept = arm.values.iter().enumerate().filter(|(column, _)| is_kept(*column));
            let equalities = kept.map(|(column, value)| [cell(column), Side::of(flag, value)]).collect();
            product(joins_of(&arm.branch, sources, flag, None), &[Join { equalities, ..Join::default() }])
        });
        joins = product(joins, &Vec::from_iter(seeds));
        let rounds = rounds.iter().flat_map(|(arm, joins)| joins.iter().map(move |it| (arm, it.clone())));
        let rounds = rounds.map(|(arm, mut join)| {
            let changing = Vec::from_iter((0..arm.values.len()).filter(|&it| !is_kept(it)).map(cell));
            join.equalities.retain(|sides| !sides.iter().any(|it| changing.contains(it)));
            join
        });
        joins = product(joins, &Vec::from_iter(rounds.chain([Join::default()])));
    }
    joins
}

impl Join<'_> {
    /// All that must equal this side. A constant ties nothing to another constant.
    fn equals_of<'a>(&'a self, side: &'a Side) -> Vec<&'a Side> {
        let mut neighbours = HashMap::<_, Vec<_>>::new();
        for (a, b) in self.equalities.iter().flat_map(|[a, b]| [(a, b), (b, a)]) {
            neighbours.entry(a).or_default().push(b);
        }
        neighbours.remove(&Side::Constant);
        let (mut found, mut nth) = (vec![side], 0);
        while let Some(next) = found.get(nth) {
            found.extend(neighbours.remove(next).into_iter().flatten());
            nth += 1;
        }
        found
    }

    fn untied(&self) -> Option<Problem> {
        self.wildcards.iter().tuple_combinations().find_map(|(&(a, first), &(b, second))| {
            let is_tied = |&(ours, theirs): &(Part, Part)| {
                let names = [Side::Name(a, ours), Side::Name(b, theirs)];
                let [of_a, of_b] = [0, 1].map(|nth| self.equals_of(&names[nth]));
                // If a row names the other table, or constants name both, the query has said which tables it means.
                of_a.contains(&&names[1])
                    || of_a.iter().any(|it| it.is_a_column_of(b))
                    || of_b.iter().any(|it| it.is_a_column_of(a))
                    || [of_a, of_b].iter().all(|it| it.contains(&&Side::Constant))
            };
            let mut pairs = iproduct!(open_parts(first), open_parts(second)).collect_vec();
            if pairs.iter().any(|(ours, theirs)| ours == theirs) {
                pairs.retain(|(ours, theirs)| ours == theirs);
            }
            let (ours, theirs) = pairs.into_iter().find(|it| !is_tied(it))?;
            let (ours, theirs) = (spelling(first, ours), spelling(second, theirs));
            let fix = match a.0 == b.0 {
                true => format!("tie them by `{ours} = {theirs}`"),
                false => format!("select `{theirs} AS tenant` in the parameter query, and add `{ours} = bucket.tenant` here"),
            };
            let message = format!(
                "nothing ties the wildcard `{}` to the wildcard `{}`, so one tenant's rows would grant another's",
                first.pattern, second.pattern
            );
            Some(Problem::new(first.pattern.place.bytes.clone(), message, fix))
        })
    }
}

fn open_parts(Table { pattern, .. }: &Table) -> Vec<Part> {
    let parts = [(&pattern.schema, Part::Schema), (&pattern.table, Part::Suffix)];
    parts.into_iter().filter(|(name, _)| name.ends_with('%')).map(|(_, part)| part).collect()
}

fn spelling(table: &Table, part: Part) -> String {
    let name = table.alias.as_ref().unwrap_or(&table.pattern.table);
    let quote = if name.chars().all(|it| it.is_ascii_lowercase() || it.is_ascii_digit() || it == '_') {
        ""
    } else {
        "\""
    };
    format!("{quote}{name}{quote}.{}()", if part == Part::Schema { "schema" } else { "table_suffix" })
}
