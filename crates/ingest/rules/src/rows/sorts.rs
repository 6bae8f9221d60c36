//! The types of a bound expression's parts, as far as they choose among the meanings of an operator.

use bucketsync_model::Value;

use super::Cell;
use super::tested::Tester;
use crate::expr::{Expr, Function as F};
use crate::{Collation, ColumnType, Nuance};

/// Where several meet in one operation, the greatest decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sort {
    /// A constant that is NULL or text, and takes the type of what it meets.
    Open,
    Integer,
    Decimal,
    /// A real of 32 bits.
    Single,
    Real,
    Date,
    Timestamp {
        is_zoned: bool,
    },
    /// `char(n)`.
    Padded,
    Text(Collation),
    Blob,
    /// A member of JSON.
    Member,
    /// A document's field, or a member of one.
    Field,
    Other,
}

impl Sort {
    pub fn is_number(self) -> bool {
        matches!(self, Self::Integer | Self::Decimal | Self::Single | Self::Real)
    }

    pub fn is_untyped(self) -> bool {
        matches!(self, Self::Member | Self::Field)
    }
}

impl Tester<'_> {
    pub(super) fn nuance(&self, value: &Expr<Cell>) -> Nuance {
        let Expr::Leaf(Cell::Column(index) | Cell::Tested(index)) = value else { return Nuance::None };
        self.types.get(*index).map_or(Nuance::None, |(_, nuance)| *nuance)
    }

    /// That of a comparison of such values.
    pub(super) fn collation(&self, sort: Sort) -> Collation {
        match (sort, self.types.last()) {
            (Sort::Text(collation), _)
            | (Sort::Field | Sort::Member, Some(&(ColumnType::Document, Nuance::Collated(collation)))) => {
                collation
            }
            _ => Collation::default(),
        }
    }

    pub(super) fn sort_of_elements(&self, array: &Expr<Cell>) -> Sort {
        let mut sort = Sort::Member;
        array.visit_leaves(&mut |cell| {
            if let Nuance::Set(collation) = self.nuance(&Expr::Leaf(*cell)) {
                sort = Sort::Text(collation);
            }
        });
        sort
    }

    pub(super) fn sort(&self, value: &Expr<Cell>) -> Sort {
        let (function, arguments) = match value {
            _ if self.types.is_empty() => return Sort::Other,
            Expr::Call(function, arguments) => (*function, arguments),
            Expr::Leaf(Cell::Column(index) | Cell::Tested(index)) => return of_column(self.types[*index]),
            Expr::Leaf(Cell::Element(nth)) => return self.elements[*nth],
            Expr::Literal(literal) => {
                return match literal.0 {
                    Value::Integer(_) => Sort::Integer,
                    Value::Real(_) => Sort::Decimal,
                    _ => Sort::Open,
                };
            }
        };
        let greatest = || arguments.iter().map(|it| self.sort(it)).max().unwrap_or(Sort::Other);
        match function {
            F::Add | F::Subtract | F::Multiply | F::Divide | F::Remainder => {
                let sorts = [0, 1].map(|nth| self.sort(&arguments[nth]));
                match (of_dates(function, sorts), sorts[0].max(sorts[1])) {
                    (Some(F::DaysBetween), _) => Sort::Integer,
                    (Some(_), _) => Sort::Date,
                    (None, Sort::Single) if sorts[0] != sorts[1] => Sort::Real,
                    // MySQL reads text as a real.
                    (None, Sort::Text(_))
                        if value.any_leaf(|it| matches!(self.sort(&Expr::Leaf(*it)), Sort::Text(_)))
                            && !value.calls(F::Field) =>
                    {
                        Sort::Real
                    }
                    (None, sort) if sort.is_number() || sort.is_untyped() => sort,
                    _ => Sort::Other,
                }
            }
            F::Abs | F::Coalesce => greatest(),
            F::Nullif | F::Present | F::NullIfAbsent => self.sort(&arguments[0]),
            F::Case => arguments
                .chunks(2)
                .filter_map(<[_]>::last)
                .map(|it| self.sort(it))
                .max()
                .unwrap_or(Sort::Open),
            F::CastInteger | F::Length | F::Instr | F::JsonArrayLength => Sort::Integer,
            F::BitAnd | F::BitOr | F::ShiftLeft | F::ShiftRight => Sort::Integer,
            F::CastNumeric => Sort::Decimal,
            F::CastReal => Sort::Real,
            F::Field => Sort::Field,
            F::CastText => match self.sort(&arguments[0]) {
                Sort::Padded => Sort::Padded,
                sort => Sort::Text(self.collation(sort)),
            },
            F::JsonValue | F::LegacyJsonValue | F::JsonField | F::LegacyJsonField => {
                if self.sort(&arguments[0]) == Sort::Field { Sort::Field } else { Sort::Member }
            }
            _ if is_of_text(function) => {
                let collations = arguments.iter().map(|it| self.collation(self.sort(it)));
                Sort::Text(collations.max().unwrap_or_default())
            }
            _ => Sort::Other,
        }
    }
}

/// Whether it makes text of text.
pub fn is_of_text(function: F) -> bool {
    matches!(function, F::CastText | F::Concat | F::Upper | F::Lower | F::Substring | F::Replace)
        || matches!(function, F::Trim | F::Ltrim | F::Rtrim)
}

/// What an operator stands for if it counts days.
pub fn of_dates(function: F, operands: [Sort; 2]) -> Option<F> {
    use Sort::{Date, Integer, Open};
    match (function, operands) {
        (F::Subtract, [Date, Date | Open] | [Open, Date]) => Some(F::DaysBetween),
        (F::Subtract, [Date, Integer]) => Some(F::TimeSubtract),
        (F::Add, [Date, Integer] | [Integer, Date]) => Some(F::TimeAdd),
        _ => None,
    }
}

fn of_column(column: (&ColumnType, Nuance)) -> Sort {
    use ColumnType as C;
    match column {
        (C::BigInteger, Nuance::DividesExactly) => Sort::Decimal,
        (_, Nuance::Single) => Sort::Single,
        (C::Boolean | C::Integer | C::BigInteger, _) | (_, Nuance::Bits) => Sort::Integer,
        (C::Numeric, _) | (_, Nuance::Scale(_)) => Sort::Decimal,
        (C::Float, _) => Sort::Real,
        (C::Blob, _) => Sort::Blob,
        (C::Date, _) => Sort::Date,
        (C::Timestamp | C::IsoTimestamp, _) => Sort::Timestamp { is_zoned: true },
        (C::LocalTimestamp, _) => Sort::Timestamp { is_zoned: false },
        (C::PaddedText(_), _) => Sort::Padded,
        (_, Nuance::Collated(collation)) => Sort::Text(collation),
        _ => Sort::Other,
    }
}
