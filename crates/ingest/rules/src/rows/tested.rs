//! Gives whatever decides a row, a key, an id or a mask the meaning that it has in the source.
//!
//! A config is compiled with no types, so its operators are SQLite's. Here the columns' types are known, and each operator is
//! replaced by the one that the source would choose. The [review](crate::Plan::review) refuses what this cannot make right.

use std::collections::BTreeSet;
use std::mem::replace;

use bucketsync_model::Value;

use super::choices::choices;
use super::sorts::{Sort, is_of_text, of_dates};
use super::{Bound, Cell};
use crate::expr::{Expr, Function as F, Stake, is_an_ordinary_day};
use crate::{ColumnType, Folding, Nuance, ValueOptions};

pub struct Tester<'a> {
    /// As [`View::types`](super::View::types).
    pub types: &'a [(&'a ColumnType, Nuance)],
    pub options: ValueOptions,
    /// For each array that the query expands.
    pub elements: Vec<Sort>,
    /// The same for [`Self::has_ascii_case`].
    pub ascii_elements: Vec<Option<bool>>,
    /// The fields that are matched without their subtypes.
    pub bare_fields: BTreeSet<&'a str>,
}

type Operands = Vec<Expr<Cell>>;

impl Tester<'_> {
    /// A value that is matched with those of other rows, or of a request.
    pub(super) fn key(&self, value: Expr<Cell>) -> Expr<Cell> {
        self.tested(value, Stake::Either)
    }

    pub(super) fn condition(&self, value: Expr<Cell>, stake: Stake) -> Expr<Cell> {
        // Text such as 'yes' would count as false.
        let is_flag = stake != Stake::True && self.sort(&value).is_untyped();
        wrapped_if(is_flag, F::IsSet, self.tested(value, stake))
    }

    /// A selected value. The conditions of a `CASE` may be masks, so they see columns as a `WHERE` does. So do functions of time,
    /// comparisons of collated text, and whatever takes bits for a number, as in `pay * (1 - hidden)`.
    pub(super) fn synced(&self, value: Expr<Cell>) -> Expr<Cell> {
        let Expr::Call(function, arguments) = value else { return value };
        let counts_days = matches!((function, &arguments[..]), (F::Add | F::Subtract, [a, b])
            if of_dates(function, [self.sort(a), self.sort(b)]).is_some());
        if function.is_of_time() || counts_days {
            return Expr::Call(F::AsSynced, vec![self.key(Expr::Call(function, arguments))]);
        }
        let collations = arguments
            .iter()
            .map(|it| if let Sort::Text(it) = self.sort(it) { it } else { Default::default() });
        let collation = collations.max().filter(|it| !it.is_exact());
        let is_bits = |it: &Expr<Cell>| self.nuance(it) == Nuance::Bits;
        let has_bits = |it: &Expr<Cell>| choices(&mut it.clone()).into_iter().any(|it| is_bits(it));
        let compares = function.is_comparison() || matches!(function, F::InList | F::Like);
        if compares && collation.is_some() {
            return self.key(Expr::Call(function, arguments));
        }
        let code = collation.filter(|_| function == F::Nullif).map(|it| Expr::integer(it.code()));
        let count = arguments.len();
        let arguments = arguments.into_iter().enumerate().map(|(nth, argument)| match function {
            F::Case if nth.is_multiple_of(2) && nth + 1 < count => self.condition(argument, Stake::Either),
            // Text has room for all of a number's digits.
            _ if is_of_text(function) && self.may_be_wide(&argument) => self.key(argument),
            _ if (compares || takes_numbers(function)) && has_bits(&argument) => self.key(argument),
            _ => self.synced(argument),
        });
        Expr::Call(function, arguments.chain(code).collect())
    }

    /// Has a [selected](Self::synced) id keep what tells it from the others.
    pub(super) fn id(&self, id: &Bound) -> Bound {
        Bound { expr: self.whole(id.expr.clone()), ..id.clone() }
    }

    fn whole(&self, value: Expr<Cell>) -> Expr<Cell> {
        match value {
            Expr::Call(F::Field, field) => Expr::Call(F::WholeField, field),
            Expr::Call(function, arguments) => {
                let is_decoded =
                    |it: &_| matches!(function, F::CastText | F::Concat) && self.sort(it) == Sort::Blob;
                Expr::Call(
                    function,
                    arguments
                        .into_iter()
                        .map(|it| wrapped_if(is_decoded(&it), F::Utf8, self.whole(it)))
                        .collect(),
                )
            }
            _ if self.may_be_wide(&value) || matches!(self.sort(&value), Sort::Text(_)) => self.key(value),
            // Tablets get NULL for a date that does not exist.
            Expr::Leaf(Cell::Column(index))
                if matches!(
                    self.types.get(index),
                    Some((ColumnType::IsoTimestamp, _) | (_, Nuance::DigitDate { .. }))
                ) =>
            {
                self.key(value)
            }
            _ => value,
        }
    }

    fn may_be_wide(&self, column: &Expr<Cell>) -> bool {
        matches!(self.nuance(column), Nuance::Scale(_) | Nuance::DividesExactly)
    }

    fn tested(&self, value: Expr<Cell>, stake: Stake) -> Expr<Cell> {
        let (function, mut arguments) = match value {
            Expr::Call(F::Field, field) => {
                let is_bare = matches!(field[1].as_literal(), Some(Value::Text(name)) if self.bare_fields.contains(&**name));
                return wrapped_if(is_bare, F::Bare, Expr::Call(F::TestedField, field));
            }
            Expr::Call(F::Hex | F::Base64, ref bits) if self.nuance(&bits[0]) == Nuance::Bits => {
                return value;
            }
            Expr::Call(function, arguments) => (function, arguments),
            Expr::Leaf(Cell::Column(index)) => {
                return wrapped_if(
                    self.nuance(&value) == Nuance::Bits,
                    F::Unsigned,
                    Expr::Leaf(Cell::Tested(index)),
                );
            }
            other => return other,
        };
        let reads_as_synced = tests_synced_text(function, &arguments);
        for argument in &mut arguments {
            if let Expr::Call(F::Finite, constant) = argument {
                *argument = constant.remove(0);
            }
        }
        if function.is_comparison() || function == F::InList {
            self.convert_choices(&mut arguments);
        }
        let sorts = Vec::from_iter(arguments.iter().enumerate().map(|(nth, it)| match (function, nth) {
            (F::InJson, 1) | (F::Overlaps, _) => self.sort_of_elements(it),
            _ => self.sort(it),
        }));
        let truncates = function == F::CastInteger && self.is_decimal_made_text(&mut arguments[0]);
        let constants = arguments.iter().filter_map(Expr::as_literal).count();
        self.at_midnight(function, &mut arguments);
        let stakes = Vec::from_iter((0..sorts.len()).map(|nth| stake.of_argument(function, &arguments, nth)));
        let arguments = arguments.into_iter().enumerate().map(|(nth, argument)| {
            let tested = match function {
                F::And | F::Or | F::Not | F::SqlAnd | F::SqlOr | F::SqlNot => {
                    self.condition(argument, stakes[nth])
                }
                F::Case if nth.is_multiple_of(2) && nth + 1 < sorts.len() => {
                    self.condition(argument, stakes[nth])
                }
                F::Case | F::Coalesce | F::Nullif
                    if sorts[nth] == Sort::Single && !sorts.contains(&Sort::Real) =>
                {
                    self.tested(argument, stakes[nth])
                }
                // Postgres gives a list of constants the type of what is looked for.
                F::InList if sorts[0] == Sort::Single && constants > 1 && argument.as_literal().is_some() => {
                    self.operand(function, argument, Sort::Single, stakes[nth])
                }
                _ => self.operand(function, argument, sorts[nth], stakes[nth]),
            };
            if reads_as_synced { as_synced(tested) } else { tested }
        });
        let arguments = arguments.collect();
        match function {
            F::InList | F::InJson | F::Overlaps | F::Like => {
                self.comparison(function, arguments, &sorts, stake)
            }
            F::Nullif => self.comparison(function, arguments, &sorts, Stake::Either),
            _ if function.is_comparison() => self.comparison(function, arguments, &sorts, stake),
            F::Instr if sorts.iter().any(|it| self.collation(*it).folding.ignores_case()) => {
                Expr::Call(function, each(F::Lower, arguments))
            }
            F::BitAnd | F::BitOr | F::ShiftLeft | F::ShiftRight
                if self.has_unsigned_bits(function, &arguments) =>
            {
                Expr::Call(function, each(F::Unsigned, arguments))
            }
            _ if truncates => Expr::Call(function, arguments),
            _ => arithmetic(function, arguments, &sorts),
        }
    }

    /// MySQL reads a negative number's bits as unsigned. A mask that clears the sign makes that moot.
    fn has_unsigned_bits(&self, function: F, operands: &[Expr<Cell>]) -> bool {
        let is_of_mysql =
            |it: &Cell| matches!(self.nuance(&Expr::Leaf(*it)), Nuance::DividesExactly | Nuance::Bits);
        let clears_sign =
            |it: &Expr<Cell>| function == F::BitAnd && matches!(it.as_literal(), Some(Value::Integer(0..)));
        operands.iter().any(|it| it.any_leaf(is_of_mysql)) && !operands.iter().any(clears_sign)
    }

    /// Converts a value as the source does before it applies `function`.
    fn operand(&self, function: F, value: Expr<Cell>, sort: Sort, stake: Stake) -> Expr<Cell> {
        let computes = exact(function).is_some() || matches!(function, F::Abs | F::CastReal | F::CastInteger);
        let takes_bits = matches!(function, F::BitAnd | F::BitOr | F::ShiftLeft | F::ShiftRight);
        let takes_text = is_of_text(function) || matches!(function, F::Length | F::Instr);
        let conversion = match sort {
            Sort::Single if !takes_text && !matches!(function, F::Abs | F::CastNumeric) => F::Single,
            Sort::Blob if matches!(function, F::CastText | F::Concat) => F::Utf8,
            Sort::Padded if takes_text && function != F::CastText => F::Rtrim,
            _ if sort.is_untyped() && (computes || takes_bits || function == F::CastNumeric) => F::Number,
            // A `numeric` is text, which would be read as 0 if it is no finite number.
            Sort::Decimal if computes => F::NonFinite,
            _ if matches!(function, F::CastReal | F::CastNumeric) => F::NonFinite,
            _ => return self.tested(value, stake),
        };
        Expr::Call(conversion, vec![self.tested(value, stake)])
    }

    /// As text, a day's first moment sorts after its date.
    fn at_midnight(&self, function: F, sides: &mut [Expr<Cell>]) {
        if let (F::Greater | F::LessOrEqual, [time, date]) | (F::Less | F::GreaterOrEqual, [date, time]) =
            (function, sides)
            && let Sort::Timestamp { is_zoned } = self.sort(time)
        {
            let (is_constant, mut has_day) = (date.as_literal().is_some(), false);
            for choice in choices(date) {
                if let Some(Value::Text(day)) = choice.as_literal()
                    && (is_an_ordinary_day(day) || is_constant && day.len() == "2024-03-06".len())
                {
                    *choice = Expr::text(&format!("{day}{}", self.options.midnight()));
                    has_day = true;
                }
            }
            if !has_day {
                return;
            }
            if !is_constant {
                *date = Expr::Call(F::Rtrim, vec![replace(date, Expr::NULL), Expr::text("Z")]);
            }
            // A zone would sort above a fraction of a second.
            if is_zoned {
                *time = Expr::Call(F::Rtrim, vec![replace(time, Expr::NULL), Expr::text("Z")]);
            }
        }
    }

    /// The source makes a real of an exact number that it compares with one. `None` if that changes nothing.
    fn beside_a_real(&self, function: F, sides: &[Expr<Cell>], sorts: &[Sort]) -> Option<Expr<Cell>> {
        let is_wide = |cell: &Cell| matches!(cell, Cell::Tested(index) if matches!(self.types[*index], (ColumnType::BigInteger | ColumnType::Numeric, _) | (_, Nuance::Scale(_))));
        let is_real = |nth: usize| matches!(sorts[nth], Sort::Single | Sort::Real);
        let is_rounded = |nth: usize, other| (is_real(nth) || is_real(other)) && sides[nth].any_leaf(is_wide);
        let side = |nth: usize, other| {
            let wrap = |value, function| wrapped_if(is_rounded(nth, other), function, value);
            [F::NonFinite, F::CastReal].into_iter().fold(sides[nth].clone(), wrap)
        };
        let pair = |function, nth| Expr::Call(function, vec![side(0, nth), side(nth, 0)]);
        if !sorts.iter().all(|it| *it <= Sort::Real)
            || !(1..sides.len()).any(|nth| is_rounded(0, nth) || is_rounded(nth, 0))
        {
            return None;
        }
        match function {
            F::InList => {
                Some(Expr::Call(F::SqlOr, (1..sides.len()).map(|nth| pair(F::Equal, nth)).collect()))
            }
            F::Nullif => Some(Expr::Call(F::Case, vec![pair(F::Equal, 1), Expr::NULL, sides[0].clone()])),
            _ => function.is_comparison().then(|| pair(function, 1)),
        }
    }

    fn comparison(&self, function: F, mut sides: Operands, sorts: &[Sort], stake: Stake) -> Expr<Cell> {
        self.heed_ascii_case(function, &mut sides);
        if let Some(rounded) = self.beside_a_real(function, &sides, sorts) {
            return rounded;
        }
        let sort = sorts.iter().copied().max().unwrap_or(Sort::Other);
        let collation = sorts.iter().map(|it| self.collation(*it)).max().unwrap_or_default();
        let code = Expr::integer(collation.code());
        let with_code = |sides: Operands| {
            sides.into_iter().chain((!collation.is_exact()).then(|| code.clone())).collect()
        };
        let guarded = |guard, sides, otherwise: Option<bool>| {
            let otherwise = otherwise.map(|it| Expr::integer(it.into()));
            Expr::Call(guard, [Expr::Call(function, sides)].into_iter().chain(otherwise).collect())
        };
        if matches!(function, F::Less | F::LessOrEqual | F::Greater | F::GreaterOrEqual) {
            return match () {
                _ if sorts.contains(&Sort::Field) => {
                    guarded(F::IfComparable, with_code(sides), stake.safe_outcome())
                }
                _ if sorts.contains(&Sort::Member) => {
                    guarded(F::Numerically, with_code(sides), stake.safe_outcome())
                }
                _ if self.collation(sort).ignores_padding => Expr::Call(function, each(F::Rtrim, sides)),
                _ => Expr::Call(function, sides),
            };
        }
        // An equality that grants stays exact, so that no user gets the rows of one with a like name.
        let grants = stake == if function == F::NotEqual { Stake::False } else { Stake::True };
        if function == F::Is && sides[1] == Expr::NULL {
            if grants && self.nuance(&sides[0]) == (Nuance::DigitDate { is_zero_null: true }) {
                let rest = Expr::Call(F::Trim, vec![sides.remove(0), Expr::text("0-T:.Z")]);
                return Expr::Call(F::Equal, vec![rest, Expr::text("")]);
            }
            return Expr::Call(function, sides);
        }
        if grants {
            return Expr::Call(function, sides);
        }
        if sort == Sort::Member && function.is_comparison() && sorts.iter().any(|it| it.is_number()) {
            return guarded(F::Numerically, sides, Some(function == F::NotEqual));
        }
        if function == F::InList && sorts[0] == Sort::Member && sorts[1..].iter().all(|it| it.is_number()) {
            sides[0] = Expr::Call(F::NumberIfSpelt, vec![replace(&mut sides[0], Expr::NULL)]);
        }
        match function {
            _ if collation.is_exact() => Expr::Call(function, sides),
            F::InJson | F::Overlaps | F::Nullif => Expr::Call(function, with_code(sides)),
            F::Like if collation.folding == Folding::None => Expr::Call(function, sides),
            F::Like => Expr::Call(F::CollatedLike, [vec![code], sides].concat()),
            _ if collation.folding == Folding::None => Expr::Call(function, each(F::Rtrim, sides)),
            _ => {
                let keys =
                    sides.into_iter().map(|it| folded(Expr::Call(F::Collated, vec![it, code.clone()])));
                Expr::Call(function, keys.collect())
            }
        }
    }
}

fn arithmetic(function: F, mut operands: Operands, sorts: &[Sort]) -> Expr<Cell> {
    let as_number = |mut operands: Operands| {
        operands.push(Expr::integer(0));
        Expr::Call(F::ExactAdd, operands)
    };
    let function = match (function, sorts) {
        (_, &[a, b]) if let Some(of_dates) = of_dates(function, [a, b]) => {
            operands.rotate_left((a == Sort::Integer).into());
            of_dates
        }
        (_, &[a, b]) if a.max(b) == Sort::Decimal => exact(function).unwrap_or(function),
        // MongoDB has no division of integers. Elsewhere an integer that is chosen in place of a real is one too.
        (F::Divide, &[a, b])
            if sorts.contains(&Sort::Field)
                || matches!(a.max(b), Sort::Single | Sort::Real)
                    && operands.iter().any(|it| it.calls(F::Coalesce) || it.calls(F::Case)) =>
        {
            operands[0] = Expr::Call(F::CastReal, vec![replace(&mut operands[0], Expr::NULL)]);
            function
        }
        (F::CastNumeric, [Sort::Integer | Sort::Decimal | Sort::Member | Sort::Field]) => {
            return as_number(operands);
        }
        (F::Abs, [Sort::Decimal]) => return Expr::Call(F::Abs, vec![as_number(operands)]),
        (F::CastInteger, [Sort::Integer | Sort::Decimal | Sort::Member]) => F::Round,
        (F::CastInteger, [Sort::Single | Sort::Real]) => F::RoundToEven,
        _ => function,
    };
    Expr::Call(function, operands)
}

fn takes_numbers(function: F) -> bool {
    exact(function).is_some()
        || matches!(function, F::Abs | F::CastInteger | F::CastReal | F::CastNumeric)
        || matches!(function, F::BitAnd | F::BitOr | F::ShiftLeft | F::ShiftRight)
        || matches!(function, F::And | F::Or | F::Not | F::SqlAnd | F::SqlOr | F::SqlNot)
}

fn exact(operator: F) -> Option<F> {
    Some(match operator {
        F::Add => F::ExactAdd,
        F::Subtract => F::ExactSubtract,
        F::Multiply => F::ExactMultiply,
        F::Divide => F::ExactDivide,
        F::Remainder => F::ExactRemainder,
        _ => return None,
    })
}

fn wrapped_if(is_wanted: bool, function: F, value: Expr<Cell>) -> Expr<Cell> {
    if is_wanted { Expr::Call(function, vec![value]) } else { value }
}

fn each(function: F, values: Operands) -> Operands {
    values.into_iter().map(|value| folded(Expr::Call(function, vec![value]))).collect()
}

/// Works it out now if it is a constant.
fn folded(value: Expr<Cell>) -> Expr<Cell> {
    if value.any_leaf(|_| true) {
        return value;
    }
    value.eval(&|_| Err("it is no constant")).map(Expr::literal).unwrap_or(value)
}

/// Whether a comparison has a constant that is meant for the text which tablets get for an infinity.
fn tests_synced_text(function: F, arguments: &[Expr<Cell>]) -> bool {
    let is_of_a_part = |it: &Expr<Cell>| matches!(it, Expr::Call(function, _) if *function != F::Finite && !function.knows_far_times());
    let starts = match function {
        // These have other operands, or pass one on, so a day that no infinity can equal must leave those as they are.
        F::InList | F::Nullif if !arguments.iter().any(is_of_a_part) => ["9999-12-31", "0000-01-01"],
        F::InList | F::Nullif | F::Like => ["9999", "0000"],
        _ if function.is_comparison() => ["9999", "0000"],
        _ => return false,
    };
    arguments.iter().any(
        |it| matches!(it.as_literal(), Some(Value::Text(text)) if starts.iter().any(|it| text.starts_with(it))),
    )
}

/// Has an operand see infinities as tablets do. The conditions within it still decide for themselves.
pub(super) fn as_synced(value: Expr<Cell>) -> Expr<Cell> {
    match value {
        Expr::Literal(_) => value,
        Expr::Call(function, arguments)
            if function == F::Rtrim || !function.knows_far_times() && !function.is_of_time() =>
        {
            Expr::Call(function, arguments.into_iter().map(as_synced).collect())
        }
        _ => Expr::Call(F::AsSynced, vec![value]),
    }
}
