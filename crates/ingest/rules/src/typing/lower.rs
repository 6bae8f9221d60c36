//! Writes the operators that the table has chosen into an expression that is evaluated on one row.

use bucketsync_model::Value;

use super::table::{Comparison, Method, Pair, Read};
use super::tree::Typed;
use super::types::{Origin, Sql};
use crate::expr::json::Extract;
use crate::expr::{Collation, Expr, Folding, Function as F, Polarity, Time, as_integer, spelt_number};

impl<Leaf: Clone + PartialEq> Typed<'_, '_, Leaf> {
    /// The expression with the source's meaning. `tested` gives a leaf as conditions and keys read it.
    pub fn lowered(&self, polarity: Polarity, tested: &impl Fn(&Leaf) -> Leaf) -> Expr<Leaf> {
        let (function, arguments) = match self.expr {
            Expr::Literal(_) => return self.expr.clone(),
            Expr::Leaf(leaf) if self.of.is_bits => return call(F::Unsigned, [Expr::Leaf(tested(leaf))]),
            Expr::Leaf(leaf) if self.is_of_a_document() => {
                return call(F::Untagged, [Expr::Leaf(tested(leaf))]);
            }
            Expr::Leaf(leaf) => return Expr::Leaf(tested(leaf)),
            Expr::Call(F::HasField, _) => return self.expr.clone(),
            Expr::Call(F::Field, field) => return Expr::Call(F::TestedField, field.clone()),
            Expr::Call(F::Hex | F::Base64, bits)
                if self.arguments[0].of.is_bits && matches!(bits[0], Expr::Leaf(_)) =>
            {
                return self.expr.clone();
            }
            Expr::Call(function, arguments) => (*function, arguments),
        };
        if let Some(test) = self.comparison_by_bson_types(function, polarity, tested) {
            return test;
        }
        let reads_as_synced = tests_synced_text(function, arguments);
        let lowered = self.arguments.iter().enumerate().map(|(nth, argument)| {
            let polarity = polarity.of_argument(function, arguments, nth);
            let value = match function.tests_argument(nth, arguments.len()) {
                true => argument.lowered_condition(polarity, tested),
                false => argument.lowered(polarity, tested),
            };
            let value = read(self.entry.reads.get(nth).unwrap_or(&Read::AsIs), value);
            let is_searched =
                function == F::Overlaps || matches!(function, F::InJson | F::IfNotFound) && nth == 1;
            let value =
                if is_searched && argument.of.has_dimensions() { call(F::Flat, [value]) } else { value };
            if reads_as_synced { as_synced(value) } else { value }
        });
        let mut lowered = Vec::from_iter(lowered);
        if function.compares() {
            return self.comparison(function, lowered, polarity, tested);
        }
        match (function, self.entry.operator) {
            (F::Add, Some(F::TimeAdd)) if self.arguments[0].of.sql == Sql::Integer => lowered.reverse(),
            // A constant that is chosen in place of a real may be an integer.
            (F::Divide, None) if matches!(self.of.sql, Sql::Single | Sql::Real) && has_choices(&lowered) => {
                lowered[0] = call(F::CastReal, [lowered[0].clone()]);
            }
            _ => {}
        }
        lowered.extend(self.entry.appends.map(Expr::integer));
        let value = Expr::Call(self.entry.operator.unwrap_or(function), lowered);
        self.heeding_decimals(
            self.entry.finish.into_iter().fold(value, |value, it| call(it, [value])),
            tested,
        )
    }

    /// The same for a value of which only the truth matters.
    pub fn lowered_condition(&self, polarity: Polarity, tested: &impl Fn(&Leaf) -> Leaf) -> Expr<Leaf> {
        if let Some(truth) = self.bson_truth(tested) {
            return truth;
        }
        let value = self.lowered(polarity, tested);
        // Text such as 'yes' would count as false.
        if polarity != Polarity::True && matches!(self.of.sql, Sql::Untyped(_)) {
            call(F::IsSet, [value])
        } else {
            value
        }
    }

    /// For a JSON member or element: its text if it is no string, and the number that it spells if it is one.
    pub fn other_spelling(&self, tested: &impl Fn(&Leaf) -> Leaf) -> Option<Expr<Leaf>> {
        matches!(self.of.sql, Sql::Untyped(Origin::Member | Origin::Element)).then(|| {
            let value = self.lowered(Polarity::Either, tested);
            let text = read(&Read::MemberText, value.clone());
            call(
                F::Case,
                [call(F::Equal, [text.clone(), value.clone()]), call(F::NumberIfSpelt, [value]), text],
            )
        })
    }

    /// Whether it makes a new value. Any other call passes an operand on, or reads it as tablets get it.
    pub fn computes_a_value(&self) -> bool {
        self.function().is_some_and(|it| {
            it.is_test()
                || it.gives_number()
                || it.makes_text()
                || it == F::AsKey && !self.entry.reads.is_empty()
                || it == F::Hex && self.has_another_operator()
        })
    }

    /// Such another call, with these operands in the form that tablets get.
    pub fn passing_on(&self, operands: Vec<Expr<Leaf>>) -> Expr<Leaf> {
        let function = self.function().expect("it is a call");
        let converted = operands.into_iter().enumerate().map(|(nth, it)| match self.entry.reads.get(nth) {
            // Apps look for the end of time as the query spells it.
            Some(Read::Respelt(time)) if time.starts_with("9999-") => it,
            // An exact number has its value as text too, and a real of 32 bits gains digits beside a wider one.
            Some(how @ (Read::Respelt(_) | Read::Through([F::Single]))) => read(how, it),
            _ => it,
        });
        let operands = converted.chain(self.entry.appends.map(Expr::integer));
        Expr::Call(self.entry.operator.unwrap_or(function), operands.collect())
    }

    /// Whether the source's value can differ from the one that SQLite's operator gives for the values that tablets get.
    pub fn has_another_operator(&self) -> bool {
        let is_converted =
            |it: &Read| !matches!(it, Read::AsIs | Read::Through([F::NonFinite, ..] | [F::Number]));
        self.entry.operator.is_some_and(|it| it != F::SubstringWithin)
            || self.entry.appends.is_some()
            || self.entry.reads.iter().any(is_converted)
    }

    /// Whether it is a comparison that surely has other results for the values that tablets get.
    pub fn is_read_otherwise_than_as_synced(&self) -> bool {
        let spells_a_number = |it: &Self| it.constant_text().and_then(spelt_number).is_some();
        self.entry.pairs.iter().zip(self.arguments.iter().skip(1)).any(|(pair, other)| {
            pair.reads.iter().any(|read| match read {
                Read::MemberText | Read::MemberSortedAgainst(_) => {
                    spells_a_number(other) || spells_a_number(&self.arguments[0])
                }
                Read::Through(functions) => matches!(functions, [F::Lower | F::Rtrim | F::CastTimestamptz]),
                Read::Exact | Read::Respelt(_) => true,
                Read::SortedAgainst { is_padded, .. } => *is_padded,
                Read::AsIs
                | Read::ShiftCount(_)
                | Read::WithoutZone
                | Read::NoBoolean
                | Read::MemberReal
                | Read::MemberJson => false,
            })
        })
    }

    pub fn counts_days(&self) -> bool {
        matches!(self.entry.operator, Some(F::DaysBetween | F::TimeAdd | F::TimeSubtract))
    }

    fn comparison(
        &self,
        function: F,
        sides: Vec<Expr<Leaf>>,
        polarity: Polarity,
        tested: &impl Fn(&Leaf) -> Leaf,
    ) -> Expr<Leaf> {
        let pairs = &self.entry.pairs;
        let test = |function, nth: usize, polarity| {
            let Pair { reads, method, .. } = &pairs[nth - 1];
            let both = [read(&reads[0], sides[0].clone()), read(&reads[1], sides[nth].clone())];
            let escape = sides.get(2).filter(|_| function == F::Like).cloned();
            let untyped = compare(function, both.into_iter().chain(escape).collect(), *method, polarity);
            self.by_bson_types(function, nth, &untyped, polarity, tested).unwrap_or(untyped)
        };
        match function {
            F::Is
                if sides[1] == Expr::NULL
                    && polarity == Polarity::True
                    && self.arguments[0].of.is_zero_null =>
            {
                call(F::Equal, [call(F::Trim, [sides[0].clone(), Expr::text("0-T:.Z")]), Expr::text("")])
            }
            F::Nullif => match test(F::Equal, 1, Polarity::Either) {
                Expr::Call(F::Equal, same) if same == sides => Expr::Call(F::Nullif, sides),
                is_equal => call(F::Case, [is_equal, Expr::NULL, sides[0].clone()]),
            },
            F::InList if sides.len() > 1 => {
                any_of((1..sides.len()).map(|nth| test(F::Equal, nth, polarity)).collect())
            }
            F::InList => Expr::Call(function, sides),
            _ => test(function, 1, polarity),
        }
    }
}

fn read<Leaf: Clone>(read: &Read, value: Expr<Leaf>) -> Expr<Leaf> {
    match read {
        Read::AsIs => value,
        Read::Through(functions) => functions.iter().fold(value, |value, it| folded(call(*it, [value]))),
        Read::ShiftCount(bits) => call(F::ShiftCount, [value, Expr::integer(*bits)]),
        Read::WithoutZone => call(F::Rtrim, [value, Expr::text("Z")]),
        Read::MemberText => member_text(value),
        Read::MemberJson => match value {
            Expr::Call(_, operands) => Expr::Call(F::JsonField, operands),
            _ => unreachable!("it is an extraction"),
        },
        Read::NoBoolean => {
            let text = member_text(value.clone());
            let is_boolean = call(F::InList, [text.clone(), Expr::text("true"), Expr::text("false")]);
            call(F::Case, [is_boolean, call(F::Number, [text]), value])
        }
        Read::MemberReal => call(F::CastReal, [self::read(&Read::NoBoolean, value)]),
        Read::Exact => folded(call(F::ExactAdd, [value, Expr::integer(0)])),
        Read::SortedAgainst { constant, is_padded: true } => {
            call(F::SortedByBytes, [call(F::Rtrim, [value]), Expr::text(constant.trim_end_matches(' '))])
        }
        Read::SortedAgainst { constant, .. } => call(F::SortedByBytes, [value, Expr::text(constant)]),
        Read::MemberSortedAgainst(constant) => {
            call(F::SortedByBytes, [member_text(value), Expr::text(constant)])
        }
        Read::Respelt(text) => Expr::text(text),
    }
}

fn compare<Leaf: Clone>(
    function: F,
    sides: Vec<Expr<Leaf>>,
    method: Method,
    polarity: Polarity,
) -> Expr<Leaf> {
    let grants = polarity == if function == F::NotEqual { Polarity::False } else { Polarity::True };
    let is_order = Comparison::of(function).is_order();
    let safe = || polarity.safe_outcome().map(|it| Expr::integer(it.into()));
    let guarded = |guard, sides, otherwise: Option<_>| {
        Expr::Call(guard, [Expr::Call(function, sides)].into_iter().chain(otherwise).collect())
    };
    match method {
        Method::Spelt { .. } if is_order => guarded(F::Numerically, sides, safe()),
        Method::Spelt { needs_a_number } if !grants => {
            loosely(Expr::Call(function, sides), [true; 2], safe().filter(|_| needs_a_number))
        }
        Method::Collated(collation) => collated(function, sides, collation),
        Method::Fields(collation) => {
            let as_dates =
                as_instants(&sides, is_order).filter(|_| function.is_comparison()).map(|instants| {
                    match is_order {
                        true => guarded(F::IfComparable, instants, safe()),
                        false => Expr::Call(if function == F::Is { F::Equal } else { function }, instants),
                    }
                });
            let otherwise = match is_order {
                true => guarded(F::IfComparable, with_code(sides, collation), safe()),
                false => collated(function, sides, collation),
            };
            as_dates
                .into_iter()
                .fold(otherwise, |otherwise, as_dates| call(F::Coalesce, [as_dates, otherwise]))
        }
        _ => Expr::Call(function, sides),
    }
}

/// A field and a constant as microseconds since 1970. The field's are NULL unless it is a date. A constant that only looks like a time
/// stays text, and so has no order beside a date.
fn as_instants<Leaf: Clone>(sides: &[Expr<Leaf>], is_order: bool) -> Option<Vec<Expr<Leaf>>> {
    let nth = sides.iter().position(|it| it.as_literal().is_some())?;
    let Some(Value::Text(text)) = sides[nth].as_literal() else { return None };
    // A year or a month is enough to sort by.
    let whole =
        |rest: &str| Time::parse(&format!("{text}{rest}")).ok().filter(|_| is_order || rest.is_empty());
    let time = ["", "-01", "-01-01"].into_iter().find_map(whole);
    if !text.starts_with(|it: char| it.is_ascii_digit()) || time.is_none() && !is_order {
        return None;
    }
    let mut instants = vec![call(F::DateMicros, [sides[1 - nth].clone()])];
    instants.insert(nth, time.map_or_else(|| sides[nth].clone(), |it| Expr::integer(it.saturated_micros())));
    Some(instants)
}

/// `is_untyped` is for the test's first operand, and for its others.
pub(super) fn loosely<Leaf>(
    test: Expr<Leaf>,
    is_untyped: [bool; 2],
    otherwise: Option<Expr<Leaf>>,
) -> Expr<Leaf> {
    let flags = is_untyped.map(|it| Expr::integer(it.into()));
    Expr::Call(F::Loosely, [test].into_iter().chain(flags).chain(otherwise).collect())
}

fn with_code<Leaf>(mut sides: Vec<Expr<Leaf>>, collation: Collation) -> Vec<Expr<Leaf>> {
    sides.extend((!collation.is_exact()).then(|| Expr::integer(collation.code())));
    sides
}

fn collated<Leaf>(function: F, sides: Vec<Expr<Leaf>>, collation: Collation) -> Expr<Leaf> {
    let code = || Expr::integer(collation.code());
    let each = |key: &dyn Fn(Expr<Leaf>) -> Expr<Leaf>, sides: Vec<_>| {
        Expr::Call(function, sides.into_iter().map(|it| folded(key(it))).collect())
    };
    match function {
        _ if collation.is_exact() => Expr::Call(function, sides),
        F::InJson | F::Overlaps => Expr::Call(function, with_code(sides, collation)),
        F::Like if collation.folding == Folding::None => Expr::Call(function, sides),
        F::Like => Expr::Call(F::CollatedLike, [code()].into_iter().chain(sides).collect()),
        _ if collation.folding == Folding::None => each(&|it| call(F::Rtrim, [it]), sides),
        _ => each(&|it| call(F::Collated, [it, code()]), sides),
    }
}

/// Joins the equalities of an `IN`. It stays a list if they all read its first operand alike.
fn any_of<Leaf: Clone + PartialEq>(tests: Vec<Expr<Leaf>>) -> Expr<Leaf> {
    let mut list = Vec::new();
    for test in &tests {
        match test {
            Expr::Call(F::Equal, sides) if list.is_empty() => list.clone_from(sides),
            Expr::Call(F::Equal, sides) if sides[0] == list[0] => list.push(sides[1].clone()),
            _ => return Expr::Call(F::SqlOr, tests),
        }
    }
    Expr::Call(F::InList, list)
}

/// Has each member among a value's choices give the source's text.
pub fn member_text<Leaf>(value: Expr<Leaf>) -> Expr<Leaf> {
    match value {
        Expr::Call(function, arguments) if function.extraction().is_some() => as_written(function, arguments),
        Expr::Call(function @ (F::Case | F::Coalesce | F::Nullif), arguments) => {
            let count = arguments.len();
            let each = arguments.into_iter().enumerate();
            let texts =
                each.map(|(nth, it)| if function.tests_argument(nth, count) { it } else { member_text(it) });
            Expr::Call(function, texts.collect())
        }
        other => folded(call(F::CastText, [other])),
    }
}

fn as_written<Leaf>(function: F, mut arguments: Vec<Expr<Leaf>>) -> Expr<Leaf> {
    arguments[0] = match std::mem::replace(&mut arguments[0], Expr::NULL) {
        Expr::Call(inner, operands) if inner.extraction().is_some() => as_written(inner, operands),
        json => json,
    };
    with_flag(&mut arguments, Extract::AS_WRITTEN);
    Expr::Call(function, arguments)
}

/// Adds one of [`Extract`]'s flags to the arguments of an extraction.
pub fn with_flag<Leaf>(arguments: &mut Vec<Expr<Leaf>>, flag: i64) {
    let flags = arguments.split_off(2).first().and_then(Expr::as_literal).map_or(0, as_integer);
    arguments.push(Expr::integer(flags | flag));
}

fn has_choices<Leaf>(values: &[Expr<Leaf>]) -> bool {
    values.iter().any(|it| it.calls(F::Coalesce) || it.calls(F::Case))
}

fn call<Leaf, const N: usize>(function: F, arguments: [Expr<Leaf>; N]) -> Expr<Leaf> {
    Expr::Call(function, arguments.into())
}

/// Works it out now if it is a constant.
fn folded<Leaf>(value: Expr<Leaf>) -> Expr<Leaf> {
    if value.any_leaf(|_| true) {
        return value;
    }
    value.eval(&|_| Err("it is no constant")).map(Expr::literal).unwrap_or(value)
}

/// Whether a comparison has a constant that is meant for the text which tablets get for an infinity.
fn tests_synced_text<Leaf>(function: F, arguments: &[Expr<Leaf>]) -> bool {
    let is_of_a_part = |it: &Expr<Leaf>| matches!(it, Expr::Call(function, _) if *function != F::Finite && !function.knows_far_times());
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
pub fn as_synced<Leaf>(value: Expr<Leaf>) -> Expr<Leaf> {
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
