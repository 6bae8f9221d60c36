//! Gives the names in a query their types.

use std::collections::{BTreeMap, HashSet};
use std::rc::Rc;

use bucketsync_model::Value;

use crate::expr::{Expr, Function, Literal};
use crate::leaves::{Document, Field};
use crate::parse::branch::Branch;
use crate::parse::query::{Form, Query, Scalar, Source, SourceId, Term};
use crate::source_types::ValueOptions;
pub use crate::source_types::{ColumnType, SourceTable};
pub use crate::typing::{BLOB, INTEGER, NULL, NUMBER, REAL, Sql, TEXT, Type};
use crate::typing::{Database, Leaves, Origin, Place};

pub type Typed<'e, 't> = crate::typing::Typed<'e, 't, Term>;

/// The types of one query's names.
#[derive(Clone)]
pub struct Typing<'t, 'p> {
    /// For each source, the tables that match it.
    tables: Vec<Vec<&'t SourceTable>>,
    /// For each source that is an array, the type of its elements. For a tree, those of its columns.
    elements: Vec<Vec<Type<'t>>>,
    parameters: &'p BTreeMap<&'p str, Type<'t>>,
    not_null: HashSet<Term>,
    options: ValueOptions,
    /// The members that the query reads by `json_extract` with a computed path.
    extracted: Rc<HashSet<Scalar>>,
}

impl<'t, 'p> Typing<'t, 'p> {
    pub fn new(query: &Query, all: &[&'t SourceTable], parameters: &'p BTreeMap<&'p str, Type<'t>>) -> Self {
        let (not_null, options) = (HashSet::new(), query.options);
        let extracted = query
            .notes
            .iter()
            .filter(|(form, _)| *form == Form::JsonExtract)
            .filter(|(_, it)| !it.value.is_json_extract());
        let extracted = Rc::new(extracted.map(|(_, it)| it.value.clone()).collect());
        let mut typing =
            Self { tables: Vec::new(), elements: Vec::new(), parameters, not_null, options, extracted };
        for source in &query.sources.0 {
            let (tables, element) = match source {
                Source::Table(table) => {
                    let matching = all.iter().copied().filter(|it| table.pattern.reads(it));
                    (matching.collect(), Vec::new())
                }
                Source::Each { array, .. } => {
                    let mut element = typing.of(array).of.element();
                    element.is_double = true;
                    if element.place == Place::Constant {
                        element.place = Place::Node;
                    }
                    (Vec::new(), vec![element])
                }
                // As in Postgres, the first side of the UNION decides them.
                Source::Tree(tree) => {
                    let first = tree.seeds.first().into_iter().flat_map(|arm| &arm.values);
                    (Vec::new(), first.map(|value| typing.of(value).of.selected()).collect())
                }
            };
            typing.tables.push(tables);
            typing.elements.push(element);
        }
        typing
    }

    /// The types of the names in expressions whose only source is this table.
    pub fn of_table(table: &'t SourceTable, parameters: &'p BTreeMap<&'p str, Type<'t>>) -> Self {
        let (not_null, options, extracted) = Default::default();
        Self { tables: vec![vec![table]], elements: Vec::new(), parameters, not_null, options, extracted }
    }

    /// The types within `branch`, which may test columns with `IS NOT NULL`.
    pub fn within(&self, branch: &Branch) -> Self {
        let mut typing = self.clone();
        for test in &branch.tests {
            if let Expr::Call(Function::Not | Function::SqlNot, negated) = &test.value
                && let Expr::Call(Function::Is, sides) = &negated[0]
                && let [Expr::Leaf(term), Expr::Literal(Literal(Value::Null, ..))] = &sides[..]
            {
                typing.not_null.insert(term.clone());
            }
        }
        typing
    }

    pub fn assuming_not_null(&self, term: Term) -> Self {
        let mut typing = self.clone();
        typing.not_null.insert(term);
        typing
    }

    /// The tables with columns that match a source. A collection of documents has none to check.
    pub fn tables(&self, source: SourceId) -> impl Iterator<Item = &'t SourceTable> {
        self.tables[source].iter().copied().filter(|it| !it.has_documents())
    }

    /// That of the query's tables, if any of them is known.
    pub fn database(&self) -> Option<Database> {
        let columns = self.tables.iter().flatten().flat_map(|it| &it.columns);
        columns.map(|it| Database::of([(&it.class, it.modifier)])).max()
    }

    /// Whether the tables come from a review of several sources together.
    pub fn has_several_sources(&self) -> bool {
        self.tables.iter().flatten().any(|it| it.tag.is_some())
    }

    /// Whether the tables that match a source differ in this column's type, other than by its width.
    pub fn has_several_sorts(&self, source: SourceId, column: &str) -> bool {
        let mut types = self.tables[source].iter().filter_map(|table| of_column(table, column));
        types.next().is_some_and(|first| types.any(|it| it.sql != first.sql))
    }

    pub fn of<'e>(&self, expr: &'e Scalar) -> Typed<'e, 't> {
        Typed::new(expr, self)
    }
}

impl<'t> Leaves<'t, Term> for Typing<'t, '_> {
    fn type_of(&self, term: &Term) -> Type<'t> {
        let known = match term {
            Term::Field(id, Field::Column(name)) => {
                let types = self.tables[*id].iter().filter_map(|table| of_column(table, name));
                Some(types.reduce(Type::or).unwrap_or(Type::unknown()).at(Place::Row(*id)))
            }
            Term::Field(id, _) => Some(Type::plain_text().at(Place::Row(*id))),
            Term::Element(id) => Some(self.elements[*id][0]),
            Term::Cell(id, column) => self.elements.get(*id).and_then(|it| it.get(*column)).copied(),
            Term::Argument(_) => None,
            Term::Document(Document::Claims) => Some(Type::of_request(Origin::Claim)),
            Term::Document(_) => Some(Type::of_request(Origin::Parameter)),
            Term::Parameter(name) => self.parameters.get(name.as_str()).copied(),
        };
        let of = known.unwrap_or(Type::unknown().at(Place::Node));
        if self.not_null.contains(term) { of.never_null() } else { of }
    }

    fn is_json_extract(&self, member: &Scalar) -> bool {
        self.extracted.contains(member)
    }

    fn options(&self) -> ValueOptions {
        self.options
    }
}

fn of_column<'t>(table: &'t SourceTable, name: &str) -> Option<Type<'t>> {
    let database = Database::of(table.columns.iter().map(|it| (&it.class, it.modifier)));
    match table.columns.iter().find(|it| it.class == ColumnType::Document) {
        Some(document) => Some(Type::of_class(&document.class, document.modifier, database)),
        None => table.column(name).map(|column| Type::of_column(column, database)),
    }
}
