//! Gives whatever decides a row, a key, an id or a mask the meaning that it has in the source, by the [table of types](crate::typing).

use bucketsync_model::Tag;

use super::{Bound, Cell};
use crate::expr::{Collation, Expr, Function as F, Polarity};
use crate::plan::Plan;
use crate::source_types::{ColumnType, TypeModifier, ValueOptions};
use crate::typing::{Database, Leaves, Place, Sql, Type, member_text};

pub(super) type Typed<'e, 't> = crate::typing::Typed<'e, 't, Cell>;

pub struct Tester<'a> {
    /// As [`View::types`](super::View::types).
    pub types: &'a [(&'a ColumnType, TypeModifier)],
    pub(super) database: Database,
    options: ValueOptions,
    keeps_json_nulls: bool,
    pub(super) has_simple_case: bool,
    /// Earlier releases had a selected `coalesce` pass over a date that does not exist.
    pub(super) chooses_zero_dates: bool,
    /// For each array that the query expands.
    elements: Vec<Type<'a>>,
    /// The same for [`Self::has_ascii_case`].
    pub ascii_elements: Vec<Option<bool>>,
    /// The same for [`Self::has_full_case`].
    full_elements: Vec<bool>,
}

impl<'a> Leaves<'a, Cell> for Tester<'a> {
    fn type_of(&self, cell: &Cell) -> Type<'a> {
        let known = match *cell {
            Cell::Column(index) | Cell::Tested(index) => {
                self.types.get(index).map(|&(class, modifier)| Type::of_class(class, modifier, self.database))
            }
            Cell::Element(nth) => self.elements.get(nth).copied(),
        };
        known.unwrap_or(Type::unknown()).at(Place::Row(0))
    }

    fn options(&self) -> ValueOptions {
        self.options
    }

    fn has_types(&self) -> bool {
        !self.types.is_empty()
    }
}

pub(super) fn tested(cell: &Cell) -> Cell {
    if let Cell::Column(index) = *cell { Cell::Tested(index) } else { *cell }
}

impl<'a> Tester<'a> {
    pub(super) fn new(types: &'a [(&'a ColumnType, TypeModifier)], plan: &Plan) -> Self {
        let (database, has_simple_case) = (Database::of(types.iter().copied()), plan.fit.has_simple_case);
        let Plan { options, keeps_json_nulls, .. } = *plan;
        Self {
            types,
            database,
            options,
            keeps_json_nulls,
            has_simple_case,
            chooses_zero_dates: plan.has_source_matches(),
            elements: Vec::new(),
            ascii_elements: Vec::new(),
            full_elements: Vec::new(),
        }
    }

    /// Notes the next array that the query expands.
    pub(super) fn expand(&mut self, array: &Expr<Cell>) {
        self.elements.push(Typed::new(array, self).of.element());
        self.ascii_elements.push(self.has_ascii_case(array));
        self.full_elements.push(self.has_full_case(array));
    }

    /// Whether it is made of text whose own collation has Unicode's special cases. That prevails over the database's.
    fn has_full_case(&self, value: &Expr<Cell>) -> bool {
        value.any_choice(&|it| match *it {
            Expr::Leaf(Cell::Column(index) | Cell::Tested(index)) => {
                self.types.get(index).is_some_and(|it| it.1 == TypeModifier::FullCase)
            }
            Expr::Leaf(Cell::Element(nth)) => self.full_elements[nth],
            Expr::Call(function, ref operands) => {
                !function.gives_number() && operands.iter().any(|it| self.has_full_case(it))
            }
            Expr::Literal(_) => false,
        })
    }

    pub(super) fn type_of_value(&self, value: &Expr<Cell>) -> Type<'a> {
        Typed::new(value, self).of
    }

    /// A value that is matched with those of other rows, or of a request.
    pub(super) fn key(&self, value: &Expr<Cell>) -> Expr<Cell> {
        self.lowered(&Typed::new(value, self))
    }

    /// The same in a plan whose keys tell true from 1.
    pub(super) fn typed_key(&self, value: &Expr<Cell>) -> Expr<Cell> {
        Typed::new(value, self).as_typed_key(&tested).map_or_else(|| self.key(value), |it| self.finished(it))
    }

    /// The same for a [member](crate::fit::members).
    pub(super) fn text_key(&self, value: &Expr<Cell>) -> Expr<Cell> {
        self.finished(member_text(Typed::new(value, self).lowered(Polarity::Either, &tested)))
    }

    /// What else a denial's member is filed under, so that the claim 1 finds 1.0.
    pub(super) fn fraction_or_text(&self, member: &Expr<Cell>) -> Expr<Cell> {
        let is_real =
            Expr::Call(F::Equal, vec![Expr::Call(F::Typeof, vec![self.key(member)]), Expr::text("real")]);
        Expr::Call(F::Case, vec![is_real, self.key(member), self.text_key(member)])
    }

    /// What else a SQL source's boolean is filed under, in buckets whose keys tell true from 1.
    pub(super) fn as_boolean_key(&self, value: &Expr<Cell>) -> Option<Expr<Cell>> {
        let tagged = || Expr::Call(F::Tagged, vec![self.key(value), Expr::integer(Tag::Boolean as i64)]);
        (self.type_of_value(value).sql == Sql::Boolean).then(tagged)
    }

    /// An array that the query expands.
    pub(super) fn array(&self, value: &Expr<Cell>) -> Expr<Cell> {
        let typed = Typed::new(value, self);
        let array =
            typed.with_typed_elements(&tested).map_or_else(|| self.key(value), |it| self.finished(it));
        if typed.of.has_dimensions() { Expr::Call(F::Flat, vec![array]) } else { array }
    }

    pub(super) fn condition(&self, value: &Expr<Cell>, polarity: Polarity) -> Expr<Cell> {
        self.lowered_condition(&Typed::new(value, self), polarity)
    }

    /// What else a denial's row is filed under, if this key is a JSON member.
    pub(super) fn other_spelling(&self, key: &Expr<Cell>) -> Option<Expr<Cell>> {
        Typed::new(key, self).other_spelling(&tested)
    }

    pub(super) fn collation(&self, value: &Expr<Cell>) -> Collation {
        let of = Typed::new(value, self).of;
        of.text.collation.filter(|_| of.sql != Sql::Set).unwrap_or_default()
    }

    pub(super) fn lowered(&self, value: &Typed) -> Expr<Cell> {
        self.finished(value.lowered(Polarity::Either, &tested))
    }

    pub(super) fn lowered_condition(&self, value: &Typed, polarity: Polarity) -> Expr<Cell> {
        self.finished(value.lowered_condition(polarity, &tested))
    }

    fn finished(&self, mut lowered: Expr<Cell>) -> Expr<Cell> {
        if self.has_simple_case {
            lowered.simplify_case_unless(&|it| self.has_full_case(it));
        }
        self.heeding_ascii_case(if self.keeps_json_nulls {
            lowered.keeping_json_nulls(false)
        } else {
            lowered
        })
    }

    /// Has a [selected](Self::synced) id keep what tells it from the others.
    pub(super) fn id(&self, id: &Bound) -> Bound {
        Bound { expr: self.whole(&Typed::new(&id.expr, self)), ..id.clone() }
    }

    fn whole(&self, value: &Typed) -> Expr<Cell> {
        match value.expr {
            Expr::Call(F::Field, field) => Expr::Call(F::WholeField, field.clone()),
            Expr::Call(function, _) => {
                let arguments = value.arguments.iter().map(|it| match function {
                    F::CastText | F::Concat if it.of.sql == Sql::Blob => {
                        Expr::Call(F::Utf8, vec![self.whole(it)])
                    }
                    _ => self.whole(it),
                });
                Expr::Call(*function, arguments.collect())
            }
            // Tablets get fewer digits of MySQL's numbers, one character for several of its codes, and NULL or the end of 9999 for many times.
            Expr::Leaf(cell)
                if is_wide_column(value)
                    || value.of.sql.is_time()
                    || value.of.database == Database::MySql
                        && matches!(value.of.sql, Sql::Text | Sql::Enum(_)) =>
            {
                Expr::Leaf(tested(cell))
            }
            other => other.clone(),
        }
    }
}

/// Whether it is a column of exact numbers, of which conditions may see more digits than tablets get.
fn is_wide_column(value: &Typed) -> bool {
    let is_exact = match value.of.sql {
        Sql::Integer => value.of.database == Database::MySql && !value.of.is_bits,
        sql => matches!(sql, Sql::Decimal | Sql::Numeric(Some(_))),
    };
    is_exact && matches!(value.expr, Expr::Leaf(_))
}
