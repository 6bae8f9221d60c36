//! The table's rows for comparisons, by the types of their two sides.

use itertools::Itertools;

use super::super::letters::{
    depends_on_the_session, has_letters, is_any_text_of_the_session, is_in_one_case,
};
use super::super::types::{Case, Cast, Database, Origin, Sql, TextRules, Type};
use super::advice::{self, Advice};
use super::entry::{Comparison, Entry, Flaw, Harm, Method, Operand, Pair, Read, Tie, is_on_a_node};
use super::numbers::{AS_REAL, WIDENED, has_lost_digits, is_long_constant};
use super::text::as_text;
use super::{refusals, spelling, times};
use crate::expr::{Collation, Folding, Function as F, Spelling, as_real, is_true, spelt_number};
use crate::source_types::{ColumnType, SourceColumn, TypeModifier, ValueOptions};

const UNPADDED: Read = Read::Through(&[F::Rtrim]);
const EXACT: Option<Pair> = Some(Pair { reads: [Read::AsIs, Read::AsIs], method: Method::Plain, flaw: None });

fn by(method: Method) -> Option<Pair> {
    Some(Pair { method, ..Pair::default() })
}

fn reading(a: Read, b: Read) -> Option<Pair> {
    Some(Pair { reads: [a, b], ..Pair::default() })
}

pub fn entry<'t>(function: F, operands: &[Operand<'_, 't>], options: ValueOptions) -> Entry<'t> {
    let (how, first) = (Comparison::of(function), &operands[0]);
    let pair = |a: &Operand<'_, 't>, b: &Operand<'_, 't>, fixed| {
        Sides { how, a, b, is_on_a_node: is_on_a_node(operands), options }.pair(fixed)
    };
    let pairs = match function {
        F::InJson => vec![pair(first, &operands[1].element(), [false, true])],
        F::Overlaps => vec![pair(&first.element(), &operands[1].element(), [true, true])],
        F::InList => {
            // Postgres gives a list of several constants the type of what is looked for.
            let is_single =
                first.of.sql == Sql::Single && operands.iter().filter(|it| it.constant.is_some()).count() > 1;
            let of_item = |item: &Operand<'_, 't>| match pair(first, item, [false; 2]) {
                pair if is_single && item.constant.is_some() => Pair { reads: [WIDENED, WIDENED], ..pair },
                pair => pair,
            };
            operands[1..].iter().map(of_item).collect()
        }
        _ => vec![pair(first, &operands[1], [false; 2])],
    };
    let makes_a_real = function == F::Nullif
        && first.of.database == Database::Postgres
        && matches!(first.of.sql, Sql::Integer | Sql::Decimal | Sql::Numeric(_))
        && matches!(operands[1].of.sql, Sql::Single | Sql::Real);
    let gives = match (function, first.of.sql) {
        (F::Nullif, Sql::Timestamp { .. }) if first.of.is_of_mysql() => {
            Type { sql: Sql::TimestampText, ..first.of }
        }
        // The result has the collation of the comparison.
        (F::Nullif, Sql::Text | Sql::Quoted) => {
            Type { sql: Sql::Text, text: first.of.text.with(operands[1].of.text), ..first.of }
        }
        (F::Nullif, Sql::Untyped(Origin::Member)) if !first.of.is_of_mysql() => {
            let sorts_by_language = first.of.text.with(operands[1].of.text).sorts_by_language;
            Type { text: TextRules { sorts_by_language, ..first.of.text }, ..first.of }
        }
        // MySQL chooses between the member's collation and the column's.
        (F::Nullif, Sql::Untyped(Origin::Member)) if operands[1].of.text.collation.is_some() => {
            Type { sql: Sql::Mixed, ..first.of }
        }
        // Postgres converts the integer in order to compare it, and gives that.
        (F::Nullif, Sql::Integer)
            if first.of.database == Database::Postgres
                && matches!(operands[1].of.sql, Sql::Decimal | Sql::Numeric(_)) =>
        {
            Type { sql: Sql::Decimal, ..first.of }
        }
        (F::Nullif, _) if makes_a_real => Type::new(Sql::Real, 0),
        (F::Nullif, _) => first.of,
        _ => Type::new(Sql::Boolean, 0),
    };
    let is_time_of_day = first.of.is_of_mysql() && matches!(first.of.sql, Sql::Time | Sql::Other);
    let flaw = (function == F::InList && is_time_of_day && operands.iter().any(|it| it.of.sql == Sql::Null))
        .then(|| {
            Flaw::of(
                &first.of,
                Harm::Strays,
                "which MySQL does not find in a list with NULL",
                "leave the NULL out",
            )
        });
    // MySQL compares a whole list under one collation.
    let of_list = operands.iter().fold(first.of.text, |rules, it| rules.with(it.of.text));
    let flaw = flaw.or_else(|| {
        (function == F::InList && operands.len() > 2 && (of_list.has_two_collations || mixes_texts(operands)))
            .then(|| Flaw::of(&first.of, Harm::Strays, advice::TWO_COLLATIONS.0, advice::TWO_COLLATIONS.1))
    });
    let flaw = flaw.or_else(|| {
        (makes_a_real && (operands[1].constant.is_none() || is_on_a_node(operands))).then(|| {
            Flaw::of(
                &first.of,
                Harm::OtherValue,
                "of which this `nullif` makes a real",
                "cast both to one type",
            )
        })
    });
    let flaw = flaw.or_else(|| {
        (function == F::Nullif && first.of.is_quoted)
            .then(|| Flaw::of(&first.of, Harm::OtherValue, advice::QUOTED.0, advice::QUOTED.1))
    });
    let flaw = flaw.or_else(|| {
        let is_composite = matches!(first.of.sql, Sql::Other | Sql::Json(_))
            && first.of.column.is_some_and(|it| it.modifier == TypeModifier::Composite);
        (function == F::Is && is_composite && operands[1].of.sql == Sql::Null).then(|| {
            let what = "of which Postgres tests each field for NULL";
            Flaw::of(&first.of, Harm::Strays, what, "write `CAST(COLUMN AS text)`")
        })
    });
    let flaw = flaw.or_else(|| of_a_cast(operands));
    let reads = Vec::from_iter(makes_a_real.then_some(AS_REAL));
    Entry { pairs, reads, flaw, ..Entry::of_type(gives) }
}

/// What is wrong where MySQL compares under the collation of a cast, which is the session's, and queries would under another.
fn of_a_cast(operands: &[Operand]) -> Option<Flaw> {
    let is_of_the_session = |it: &&Operand| it.of.cast == Cast::Plain && it.of.text.collation.is_none();
    let yields_to = |cast: &Operand, collation: Collation| match collation.folding {
        // The session's character set prevails over any other.
        Folding::Tailored(it) => !it.name().starts_with("utf8mb4") && has_letters(cast),
        _ => collation == Collation::OF_MEMBERS && is_on_a_node(operands),
    };
    let prevails = |cast| operands.iter().filter_map(|it| it.of.text.collation).any(|it| yields_to(cast, it));
    let (blamed, (what, fix)) = match operands.iter().find(|it| it.of.cast == Cast::OfCollatedText) {
        _ if operands.iter().filter(|it| it.of.sql != Sql::Null).count() < 2 => return None,
        _ if !operands.iter().any(|it| it.of.is_of_mysql()) => return None,
        Some(cast) => (cast, advice::RECAST),
        None => (operands.iter().filter(is_of_the_session).find(|it| prevails(it))?, advice::TWO_COLLATIONS),
    };
    Some(Flaw::of(&blamed.of, Harm::SeldomDiffers, what, fix))
}

/// Whether MySQL would compare a constant under a collation that a member, a cast or a column elsewhere in the list brings along.
fn mixes_texts(list: &[Operand]) -> bool {
    let is_text = |it: &&Operand| matches!(it.of.sql, Sql::Text | Sql::Enum(_) | Sql::Untyped(_));
    let texts = list.iter().filter(is_text).filter(|it| it.of.is_of_mysql());
    !texts.map(|it| (matches!(it.of.sql, Sql::Untyped(_)), it.of.text.collation)).all_equal()
}

/// What is wrong with a value as a condition. An untyped one is a flag, which is set unless it plainly is not.
pub fn condition(of: &Type) -> Option<Flaw> {
    let what = match of.sql {
        Sql::Untyped(Origin::Member | Origin::Element) if of.is_of_mysql() && !of.is_requested => {
            let what = "whose text MySQL reads as a number, so 'true' counts as false";
            return Some(Flaw::of(of, Harm::Strays, what, "write `… = 'true'`"));
        }
        Sql::Unknown | Sql::Null | Sql::Untyped(_) | Sql::Json(Origin::Parameter) => return None,
        sql if sql.is_number() => return None,
        Sql::Mixed => "which is no flag",
        _ => "and text is true only if it starts with a number other than 0",
    };
    Some(Flaw::of(of, Harm::Strays, what, "compare it with a value"))
}

/// What is wrong with `BETWEEN` beyond its two comparisons. With a real for one bound, MySQL rounds what it compares with the other too.
pub fn between([value, low, high]: [&Type; 3]) -> Option<Flaw> {
    let is_wide = |it: &Type| {
        it.sql != Sql::Real && it.has_many_digits && it.column.is_none_or(SourceColumn::is_wide_in_mysql)
    };
    let has = |test: fn(Sql) -> bool| test(low.sql) || test(high.sql);
    if value.is_of_mysql()
        && matches!(value.sql, Sql::Untyped(_))
        && has(|it| it.is_number())
        && has(|it| !it.is_number() && it != Sql::Null)
    {
        let message = "one bound is a number, so MySQL reads the other as a number too";
        return Some(Flaw::new(Harm::Strays, message, "write `>=` and `<=`, joined by AND"));
    }
    let is_rounded =
        is_wide(value) && (low.sql == Sql::Real && is_wide(high) || is_wide(low) && high.sql == Sql::Real);
    (is_rounded && [value, low, high].iter().any(|it| it.is_of_mysql())).then(|| {
        let message = "one bound is no exact number, so MySQL rounds all three values";
        Flaw::new(Harm::Strays, message, "write `>=` and `<=`, joined by AND")
    })
}

/// Whether each of two texts or untyped values can be a number or spell one. A token's subject is always text.
fn may_be_read_as_numbers(sides: [&Operand; 2]) -> bool {
    sides.iter().all(|it| match it.text() {
        Some(constant) => spelt_number(constant).is_some(),
        None => !it.of.is_subject && it.function != Some(F::Datetime),
    })
}

fn is_a_year(value: &Operand) -> bool {
    value.function.is_none() && value.of.column.is_some_and(|it| it.type_name == "year")
}

fn is_an_element(value: &Operand) -> bool {
    value.of.column.is_some_and(|it| matches!(it.class, ColumnType::Array(_)))
}

/// Two values that are compared.
#[derive(Clone, Copy)]
struct Sides<'a, 'e, 't> {
    how: Comparison,
    a: &'a Operand<'e, 't>,
    b: &'a Operand<'e, 't>,
    is_on_a_node: bool,
    options: ValueOptions,
}

impl Sides<'_, '_, '_> {
    fn mirrored(self) -> Self {
        Self { how: self.how.mirrored(), a: self.b, b: self.a, ..self }
    }

    /// A side that is `fixed` is an array's element, which cannot be converted.
    fn pair(self, fixed: [bool; 2]) -> Pair {
        let swapped = |Pair { reads: [b, a], method, flaw }| Pair { reads: [a, b], method, flaw };
        let loses_digits = |it: &Operand, other: &Operand| {
            // MySQL may convert a constant real to the type of a column.
            (has_lost_digits(it) || other.of.is_of_mysql() && is_long_constant(it))
                && (other.of.has_many_digits || other.of.is_requested)
                && !matches!(other.of.sql, Sql::Single | Sql::Real)
        };
        let listed = match self.how {
            _ if [self.a, self.b].iter().any(|it| matches!(it.of.sql, Sql::Unknown | Sql::Null)) => EXACT,
            _ if loses_digits(self.a, self.b) || loses_digits(self.b, self.a) => None,
            Comparison::Pattern => self.pattern(),
            _ if let Some(sides) =
                [self, self.mirrored()].into_iter().find(|it| it.is_compared_to_a_scale()) =>
            {
                sides.strays(advice::TO_A_SCALE)
            }
            _ => self.row().or_else(|| self.mirrored().row().map(swapped)),
        };
        let can_read = |pair: &Pair| {
            (0..2).all(|nth| pair.reads[nth] == Read::AsIs || !fixed[nth] && !self.is_on_a_node)
        };
        let flaw = match listed {
            Some(pair) if can_read(&pair) => return pair,
            Some(pair) => refusals::on_a_node(&[self.a.clone(), self.b.clone()], &pair.reads),
            None => refusals::for_comparison(self.how, self.a, self.b, self.options),
        };
        Pair { flaw: Some(Flaw { harm: Harm::Strays, ..flaw }), ..Pair::default() }
    }

    /// Whether the first side's declaration can decide the outcome. It cannot beside a constant that the column would hold exactly.
    fn is_compared_to_a_scale(self) -> bool {
        let is_double = self.a.of.column.is_some_and(|it| it.type_name.starts_with("double"));
        let fits =
            |number: f64| is_double || self.b.of.sql == Sql::Integer || f64::from(number as f32) == number;
        let is_held = self.b.of.sql.is_number() && self.b.constant.map(as_real).is_some_and(fits);
        self.a.of.quirks.is_compared_otherwise && !(is_held && self.a.function.is_none())
    }

    /// An equality between rows, or with a request, that holds only for values of one type and spelling. That is safe where it grants.
    fn is_stricter(self, harm: Harm, (what, fix): Advice, unless: Option<Tie>) -> Option<Pair> {
        let flaw = Flaw { unless, ..Flaw::of(&self.a.of, harm, what, fix) };
        Some(Pair { flaw: Some(flaw), ..Pair::default() }).filter(|_| !self.how.is_order())
    }

    /// The same, where the source would surely match more, so that it is refused there too.
    fn misses(self, advice: Advice) -> Option<Pair> {
        self.is_stricter(Harm::Misses, advice, None)
    }

    /// A comparison that can be true where the source's is false.
    fn strays(self, (what, fix): Advice) -> Option<Pair> {
        Some(Pair { flaw: Some(Flaw::of(&self.a.of, Harm::Strays, what, fix)), ..Pair::default() })
    }

    /// The row for these sides in this order. Each pair of types is listed in one of its two orders.
    fn row(self) -> Option<Pair> {
        use Origin::{Claim, Element, Field, Member, Parameter};
        use Sql::*;
        let (a, b, is_equality) = (self.a.of, self.b.of, self.how == Comparison::Equality);
        let (constant, is_in_a_row) = (self.b.text().unwrap_or_default(), !self.is_on_a_node);
        match (a.sql, b.sql) {
            (Json(_), Quoted) if is_equality => self.json(constant),
            (Untyped(Field), _) => self.field(),
            (Untyped(Member | Element), _) => self.member(),
            // A node would put the two in the order of numbers if the request has a number, and the source in that of texts.
            (Text | Quoted, Untyped(Claim | Parameter)) | (Untyped(Claim | Parameter), Quoted)
                if self.how.is_order() && may_be_read_as_numbers([self.a, self.b]) =>
            {
                self.texts().and(self.strays(advice::TWO_ORDERS))
            }
            (Untyped(Claim | Parameter), Untyped(Claim | Parameter) | Quoted) => EXACT,

            _ if a.sql.is_number() && b.sql.is_number() => self.numbers(),
            // Whether the source rounds the claim to 32 bits depends on how it is asked.
            (Single, Untyped(Claim | Parameter)) if is_equality => None,
            (_, Untyped(Claim | Parameter)) if is_a_year(self.a) => {
                let grant = self.is_stricter(Harm::IsStricter, advice::YEAR, None);
                grant.filter(|_| self.b.choices.is_empty()).or_else(|| self.strays(advice::YEAR))
            }
            // The source would round the claim too.
            (Real, Untyped(Claim | Parameter))
                if self.a.function == Some(F::CastReal) && a.has_many_digits =>
            {
                self.strays(advice::ROUNDED)
            }
            (_, Untyped(Claim | Parameter))
                if a.sql.is_number() && self.b.choices.iter().any(|it| it.text().is_some()) =>
            {
                None
            }
            // A node looks an array's element up by the type that the id has in the token.
            (Integer, Untyped(Claim)) if b.is_subject && is_equality && !is_an_element(self.a) => EXACT,
            (_, Untyped(Claim)) if a.sql.is_number() && b.is_subject => self.misses(advice::SUBJECT),
            (_, Untyped(Claim | Parameter)) if a.sql.is_number() => EXACT,
            (Numeric(Some(ours)), Numeric(Some(theirs))) if is_equality && ours == theirs => EXACT,
            (Numeric(Some(scale)), Quoted)
                if is_equality && spelling::is_written_with_scale(constant, scale) =>
            {
                EXACT
            }
            (Numeric(_), Numeric(_)) if is_equality => reading(Read::Exact, Read::Exact),
            (Numeric(_), Quoted) if is_equality && spelling::is_a_decimal(constant) => {
                reading(Read::Exact, Read::Exact)
            }
            (Numeric(_), Integer | Decimal) if is_in_a_row => reading(Read::Exact, Read::AsIs),
            (Numeric(_), Real | Single) if is_in_a_row && self.b.constant.is_some() => {
                reading(AS_REAL, Read::AsIs)
            }
            (Numeric(_), Untyped(Claim | Parameter)) => self.misses(advice::SAME_DIGITS),

            (Enum(labels), Quoted) if !labels.iter().any(|it| it == constant) => {
                self.misses(advice::NO_LABEL)
            }
            (Enum(_), Enum(_) | Quoted | Text | Untyped(Claim | Parameter)) if is_equality => self.texts(),
            // The text of a document's true is '1'.
            (Text, Quoted)
                if a.database == Database::MongoDb
                    && self.a.function == Some(F::CastText)
                    && matches!(constant, "true" | "false") =>
            {
                self.misses(advice::IS_NO_TEXT)
            }
            (Text | Quoted, Text | Quoted | Untyped(Claim | Parameter)) => self.texts(),
            (Uuid, Quoted) if let Some(canonical) = spelling::respelt_uuid(constant) => {
                reading(Read::AsIs, Read::Respelt(canonical))
            }
            // A constant that is no UUID may be one of this side's own choices, or the start of a range.
            (Uuid, Quoted)
                if !is_equality || spelling::is_canonical_uuid(constant) || self.a.has_choice(constant) =>
            {
                EXACT
            }
            (Uuid, Uuid) => EXACT,
            (Uuid, Text | Untyped(Claim | Parameter)) if is_equality => self.texts(),
            (Padded(Some(ours)), Padded(Some(theirs))) if is_equality && ours == theirs => EXACT,
            (Padded(Some(length)), Quoted) if is_equality && constant.chars().count() == length => EXACT,
            (Padded(_), Padded(_) | Quoted) if is_equality && is_in_a_row => reading(UNPADDED, UNPADDED),
            (Padded(_), Padded(_) | Text | Untyped(Claim | Parameter)) if !is_in_a_row => {
                self.misses(advice::PADDED)
            }

            (Blob, Blob) | (Interval, Interval) => EXACT,
            // MySQL reads a number beside a time as that time's digits.
            (_, Untyped(Claim | Parameter))
                if a.sql.is_time() && self.b.choices.iter().any(|it| it.of.sql.is_number()) =>
            {
                self.strays((advice::MIXED.0, "write the time in quotes, as '2024-03-06'"))
            }
            (Date | Time | Timestamp { .. } | TimestampText | Moment, _) => self.times(),
            (Array(element), Quoted) if is_equality && spelling::is_written_as_array(constant, element) => {
                EXACT
            }
            (Array(ours), Array(theirs))
                if is_equality && ours == theirs && spelling::has_one_spelling(ours) =>
            {
                EXACT
            }
            (Other, Other | Text | Untyped(Claim | Parameter))
                if is_equality && spelling::are_written_in_one_way(&a, &b) =>
            {
                EXACT
            }
            (Other, Quoted) if is_equality && spelling::is_as_printed(constant, &a) => EXACT,
            (Other, Untyped(Claim | Parameter)) => self.misses(advice::SEVERAL_SPELLINGS),
            _ => None,
        }
    }

    fn numbers(self) -> Option<Pair> {
        // What is computed from a field may be NaN, which has no order in MongoDB.
        if self.a.of.database.max(self.b.of.database) == Database::MongoDb && !self.is_on_a_node {
            return by(Method::Fields(Collation::default()));
        }
        let is_real = |it: &Operand| matches!(it.of.sql, Sql::Single | Sql::Real);
        let is_misread = |it: &Operand, other: &Operand| {
            // MySQL reads a constant below 100 as a year from 1970 to 2069.
            is_a_year(other) && it.constant.map(as_real).is_some_and(|it| 0.0 < it && it < 100.0)
        };
        if is_misread(self.a, self.b) || is_misread(self.b, self.a) {
            return None;
        }
        let read = |it: &Operand, other: &Operand| match it.of.sql {
            // A node has the digits that tell it from other such reals, which is enough to compare two.
            Sql::Single if self.is_on_a_node && (other.of.sql == Sql::Single || other.of.is_requested) => {
                Read::AsIs
            }
            Sql::Single => WIDENED,
            // MySQL converts a constant to the type of the column.
            _ if it.of.is_of_mysql() && it.function.is_none() && other.constant.is_some() => Read::AsIs,
            // The source makes a real of an exact number that it compares with one.
            Sql::Integer | Sql::Decimal
                if it.of.has_many_digits && is_real(other) && !other.of.is_requested =>
            {
                AS_REAL
            }
            _ => Read::AsIs,
        };
        reading(read(self.a, self.b), read(self.b, self.a))
    }

    /// Two values that are text, or whose text is read.
    fn texts(self) -> Option<Pair> {
        let (mut rules, sides) = (self.a.of.text.with(self.b.of.text), [self.a, self.b]);
        rules.sorts_by_language |= sides.into_iter().any(is_any_text_of_the_session);
        let is_looser =
            |a: TextRules, b: TextRules| (a.case, a.inexact_collation()) > (b.case, b.inexact_collation());
        let blamed = if is_looser(self.b.of.text, self.a.of.text) { self.mirrored() } else { self };
        let constant = self.a.text().or(self.b.text());
        if depends_on_the_session([self.a, self.b], self.how) {
            let is_hex = [self.a, self.b].iter().any(|it| it.function == Some(F::Hex));
            let advice = if is_hex { advice::HEX_IN_CAPITALS } else { advice::OF_THE_SESSION };
            // A claim has to be spelt as a row's text is, where that is in one case.
            let is_plain = self.is_on_a_node
                && [self.a, self.b].iter().all(|it| it.of.is_requested || is_in_one_case(it));
            let harm = if is_plain { Harm::IsStricter } else { Harm::GoesByBytes };
            return self.is_stricter(harm, advice, None).or_else(|| self.strays(advice));
        }
        if self.how.is_order() {
            return self.order_of_texts(rules, constant);
        }
        let is_letter = |it: char| !it.is_ascii() || it.is_ascii_alphabetic();
        let unfollowed = if blamed.a.of.is_of_mysql() { Harm::GoesByBytes } else { Harm::IsStricter };
        match (rules.case, rules.inexact_collation()) {
            (Case::Loose, _) if self.is_on_a_node => blamed.misses(advice::LOOSE),
            (Case::Loose, _) => None,
            // Only letters have a case.
            (Case::Ignored, _) if constant.is_some_and(|it| !it.chars().any(is_letter)) => EXACT,
            (Case::Ignored, _) if self.is_on_a_node => blamed.misses(advice::CASELESS),
            // Postgres compares `citext` with plain text by its case.
            (Case::Ignored, _) => {
                let is_caseless = |it: &Operand| it.of.sql == Sql::Quoted || it.of.text.case == Case::Ignored;
                let is_bare = |it: &Operand| it.choices.is_empty();
                let lower = Read::Through(&[F::Lower]);
                reading(lower.clone(), lower)
                    .filter(|_| [self.a, self.b].into_iter().all(|it| is_caseless(it) && is_bare(it)))
            }
            _ if rules.has_two_collations && !self.is_on_a_node => blamed.misses(advice::TWO_COLLATIONS),
            _ if rules.has_two_collations => blamed.is_stricter(unfollowed, advice::TWO_COLLATIONS, None),
            // What MySQL casts to text has the collation of the session.
            (_, None) if self.a.of.is_cast_in_mysql() || self.b.of.is_cast_in_mysql() => {
                EXACT.filter(|_| constant.is_none_or(|it| !it.chars().any(is_letter)))
            }
            (_, None) => EXACT,
            (_, Some(collation)) if !self.is_on_a_node => by(Method::Collated(collation)),
            (_, Some(collation)) => {
                let tie = collation.folding.can_be_looked_up().then_some(Tie::Collation);
                let advice = if tie.is_some() { advice::COLLATED } else { advice::TAILORED };
                match Spelling::of(collation).is_some() || unfollowed == Harm::IsStricter {
                    // The plan's fit has a grant follow it.
                    true => blamed.is_stricter(Harm::IsStricter, advice, tie),
                    false => blamed.is_stricter(Harm::GoesByBytes, advice::TAILORED, tie),
                }
            }
        }
    }

    fn order_of_texts(self, rules: TextRules, constant: Option<&str>) -> Option<Pair> {
        let is_padded = rules.collation.is_some_and(|it| it.ignores_padding);
        let by_bytes = if is_padded { UNPADDED } else { Read::AsIs };
        let is_a_sign =
            |it: &Operand| it.text().is_some_and(|it| it.starts_with(|it: char| it.is_ascii_punctuation()));
        let read = |it: &Operand, constant: &str| match it.constant {
            None => Read::SortedAgainst { constant: constant.into(), is_padded },
            Some(_) => by_bytes.clone(),
        };
        match constant {
            _ if rules.case != Case::Exact || rules.has_two_collations => None,
            _ if !(rules.sorts_by_language || rules.is_part_of_a_time && constant.is_some()) => {
                reading(by_bytes.clone(), by_bytes)
            }
            _ if self.a.choices.iter().chain(&self.b.choices).any(is_a_sign) => None,
            Some("") => reading(by_bytes.clone(), by_bytes),
            // Digits sort alike in every language, so such a constant leaves few rows in doubt.
            Some(constant) if constant.starts_with(|it: char| it.is_ascii_digit()) => {
                match rules.sorts_by_language {
                    true => reading(read(self.a, constant), read(self.b, constant)),
                    false => reading(by_bytes.clone(), by_bytes),
                }
            }
            _ => None,
        }
    }

    fn pattern(self) -> Option<Pair> {
        let (a, pattern) = (self.a.of, self.b.text());
        match a.sql {
            // The padding counts, as it does in Postgres.
            Sql::Padded(Some(_)) if pattern.is_some() && self.a.choices.is_empty() => EXACT,
            Sql::Padded(_) => None,
            // Only the date is written alike everywhere.
            Sql::Timestamp { .. } | Sql::TimestampText => {
                EXACT.filter(|_| pattern.is_some_and(spelling::matches_only_a_date))
            }
            Sql::Json(_) if a.column.is_some() && !a.is_of_mysql() => EXACT.filter(|_| pattern.is_some()),
            _ => {
                let (pair, reads) = (self.texts()?, [as_text(&a)?, as_text(&self.b.of)?]);
                Some(if pair.reads[0] == Read::AsIs { Pair { reads, ..pair } } else { pair })
            }
        }
    }

    /// A whole column of JSON, or what `->` gives, and a constant. Only Postgres reads that as JSON.
    fn json(self, constant: &str) -> Option<Pair> {
        let tests_presence = constant.is_empty() && self.a.has_choice("");
        let is_json =
            self.a.of.database == Database::Postgres && spelling::is_json_with_one_spelling(constant);
        // Without `fixed_json_extract`, `->` gives NULL for a JSON null.
        let is_lost = constant == "null" && self.a.function == Some(F::LegacyJsonField);
        let has_one_spelling = self.a.choices.iter().filter_map(Operand::text).all(|it| !it.contains('\\'));
        EXACT.filter(|_| tests_presence || is_json && has_one_spelling && !is_lost)
    }

    /// What `->>` gives of a column, or an element of a column's JSON.
    fn member(self) -> Option<Pair> {
        use Origin::{Claim, Element, Member, Parameter};
        use Sql::*;
        let (a, b, is_equality) = (self.a.of, self.b.of, self.how == Comparison::Equality);
        let is_text = matches!(b.sql, Quoted | Text) || is_equality && matches!(b.sql, Uuid | Enum(_));
        let is_of_mysql = a.is_of_mysql() && !a.is_requested;
        let spelt = |needs_a_number| Method::Spelt { needs_a_number };
        let keeps_its_type = |harm| self.is_stricter(harm, advice::KEEPS_ITS_TYPE, Some(Tie::Member));
        match (a.sql, b.sql, self.is_on_a_node) {
            // JSON equals only a constant of its own type.
            (.., false)
                if a.is_quoted
                    && self.a.is_json_extract
                    && is_equality
                    && b.sql.is_number()
                    && let Some(constant) = self.b.constant =>
            {
                match self.b.is_boolean_constant {
                    true => reading(Read::MemberJson, Read::Respelt(is_true(constant).to_string())),
                    false => reading(Read::NoBoolean, Read::AsIs),
                }
            }
            // MySQL compares JSON by its type, and by no collation.
            _ if a.is_quoted && self.b.constant.is_none() => None,
            // JSON and its text agree only on a word.
            _ if a.is_quoted
                && (b.sql.is_number() || !(is_equality && self.b.text().is_none_or(spelling::is_a_word))) =>
            {
                None
            }
            // MySQL reads the text 'true' as 0, which is false.
            (Untyped(Member), ..)
                if is_of_mysql && (b.sql == Boolean && b.column.is_none() || self.b.is_boolean_constant) =>
            {
                let what = "whose text MySQL reads as a number, so 'true' counts as false";
                self.strays((what, "write `… = 'true'` or `… = 'false'`"))
            }
            // The source sorts a member as text, where a node would sort it by its JSON type.
            (Untyped(Member), Untyped(Claim | Parameter), _) if !is_equality => {
                self.strays(advice::UNTYPED_ORDER)
            }
            // The plan's fit has a member meet the claim's text.
            (_, Untyped(Claim | Parameter), _) => EXACT,
            (_, _, true) if b.sql.is_number() && b.is_requested && !is_equality => EXACT,
            (_, _, true)
                if is_text
                    && is_of_mysql
                    && b.text.inexact_collation().is_some_and(|it| !it.is_mysqls_default()) =>
            {
                self.misses(advice::TWO_COLLATIONS)
            }
            (_, _, true) if is_text && !b.text.is_exact() => self.misses(advice::KEEPS_ITS_TYPE),
            // The plan's fit has a node read the source's text of such a member.
            (Untyped(Member), Quoted, true)
                if is_equality && a.database == Database::Postgres && self.a.is_extracted_on_a_node() =>
            {
                EXACT
            }
            // Only a string has a word for its text, so the member's type cannot matter.
            (Untyped(Member), Quoted, true)
                if is_equality
                    && a.database == Database::Postgres
                    && self
                        .b
                        .text()
                        .is_some_and(|it| it.starts_with(char::is_alphabetic) && spelling::is_a_word(it)) =>
            {
                EXACT
            }
            // An array's elements have their own types in the source too.
            (Untyped(Element), Untyped(Element), true) => keeps_its_type(Harm::IsStricter),
            (Untyped(Element), Untyped(Member), true) => keeps_its_type(Harm::Misses),
            (Untyped(Element), _, true) if is_text || b.sql.is_number() => keeps_its_type(Harm::IsStricter),
            (_, _, true) if is_text && b.is_requested => keeps_its_type(Harm::IsStricter),
            // MySQL would read any word as 0.
            (_, _, true) if is_of_mysql && b.sql.is_number() => self.misses(advice::KEEPS_ITS_TYPE),
            (_, _, true) if is_text || b.sql.is_number() => keeps_its_type(Harm::Misses),
            (_, _, true) => None,

            // MySQL compares a member's text and a number as reals.
            (Untyped(Member), ..) if is_of_mysql && b.sql.is_number() => reading(
                Read::MemberReal,
                match b.sql {
                    Single => WIDENED,
                    _ if b.has_many_digits => AS_REAL,
                    _ => Read::AsIs,
                },
            ),
            _ if b.sql.is_number() => Some(Pair {
                reads: [Read::AsIs, if b.sql == Single { WIDENED } else { Read::AsIs }],
                method: spelt(a.is_of_mysql() && b.sql != Boolean),
                flaw: None,
            }),
            (Untyped(Element), Untyped(Element), _) if is_equality => EXACT,
            (Untyped(Element), Untyped(Member), _) if is_equality => by(spelt(false)),
            (Untyped(Element), ..) if is_text && is_equality && b.text.is_exact() => by(spelt(false)),
            (Untyped(Element), ..) if is_text && is_equality => self.texts(),
            // MySQL compares two by their text after `->>`, and by their value after `json_extract`. Queries take the two for one.
            (Untyped(Member), Untyped(Member), _) if is_equality && !a.is_of_mysql() => {
                reading(Read::MemberText, Read::MemberText)
            }
            (Untyped(Member), ..) if is_text => {
                let pair = self.texts()?;
                let read = match pair.reads[0].clone() {
                    Read::AsIs => Read::MemberText,
                    Read::SortedAgainst { constant, is_padded: false } => Read::MemberSortedAgainst(constant),
                    _ => return None,
                };
                // What `->>` gives has the collation `utf8mb4_bin`, which pads.
                let pads = is_of_mysql && !a.is_quoted && b.sql == Quoted;
                let method = if pads { Method::Collated(Collation::OF_MEMBERS) } else { pair.method };
                Some(Pair { reads: [read, Read::AsIs], method, ..pair })
            }
            _ => None,
        }
    }

    /// A document's field. [`crate::review::documents`] judges the collation of one that a node compares.
    fn field(self) -> Option<Pair> {
        let (a, b) = (self.a.of, self.b.of);
        let is_member = self.a.function.is_some_and(|it| it.extraction().is_some());
        let is_scalar = b.sql.is_number() || matches!(b.sql, Sql::Quoted | Sql::Text | Sql::Untyped(_));
        match self.is_on_a_node {
            _ if !is_scalar => None,
            // The same words would match 7 on the other sources, where `->>` gives text. Beside a boolean, 'true' fails the document.
            _ if is_member
                && self
                    .b
                    .text()
                    .filter(|it| !matches!(*it, "true" | "false"))
                    .and_then(spelt_number)
                    .is_some() =>
            {
                self.misses(advice::IS_NO_TEXT)
            }
            false => by(Method::Fields(a.text.with(b.text).collation.unwrap_or_default())),
            true => EXACT.filter(|_| !self.how.is_order() || a.is_requested || b.is_requested),
        }
    }

    /// Times are compared as text, so both sides must be written alike.
    fn times(self) -> Option<Pair> {
        use Sql::{Date, Moment, Quoted, Time, Timestamp, TimestampText, Untyped};
        let (a, b, how, options) = (self.a.of, self.b.of, self.how, self.options);
        let constant = self.b.text().unwrap_or_default();
        let is_cut = |it: &Type| it.is_cut_by_default(options);
        // In the older form, `…:00Z` sorts after `…:00.5Z`.
        let has_loose_zone =
            a.sql == Timestamp { is_zoned: true } && !spelling::options_of(&a, options).timestamps_iso8601;
        let unzoned = if has_loose_zone && how.is_order() { Read::WithoutZone } else { Read::AsIs };
        let as_instant = Read::Through(&[F::CastTimestamptz]);
        match (a.sql, b.sql) {
            (Date | Timestamp { .. }, Quoted) if matches!(constant, "infinity" | "-infinity") => EXACT,
            (Date, Quoted)
                if constant.len() <= spelling::DATE.len() && spelling::starts_with_a_date(constant, how) =>
            {
                EXACT
            }
            // A value sorts above the first part of its own text.
            (Timestamp { .. } | TimestampText, Quoted)
                if how == Comparison::Below && spelling::is_the_start_of_a_date(constant) =>
            {
                EXACT
            }
            (Timestamp { .. } | Time, Quoted) if spelling::is_rounded_up(constant) => {
                self.strays(advice::ROUNDED_TIME)
            }
            (Timestamp { .. } | Time, Quoted) => {
                let written = spelling::as_written(constant, &a, options)?;
                let written = if unzoned == Read::AsIs { &written } else { written.trim_end_matches('Z') };
                let pair = reading(
                    unzoned,
                    if written == constant { Read::AsIs } else { Read::Respelt(written.into()) },
                )?;
                // The digits that are cut off can put a value above the constant.
                let flaw = (is_cut(&a) && how != Comparison::Below)
                    .then(|| Flaw::of(&a, Harm::Strays, advice::CUT.0, advice::CUT.1));
                Some(Pair { flaw, ..pair })
            }
            (Date, Date) | (Time, Time) => EXACT,
            (Moment, Moment) if how == Comparison::Equality => {
                EXACT.filter(|_| times::are_instants([self.a, self.b]))
            }
            (_, Timestamp { .. }) if is_cut(&a) || is_cut(&b) => None,
            (TimestampText, Timestamp { .. }) if a.is_of_mysql() && self.b.function.is_none() => {
                EXACT.filter(|_| self.a.function != Some(F::Nullif))
            }
            (Timestamp { .. }, _) if a.sql == b.sql => reading(unzoned.clone(), unzoned),
            (Timestamp { .. }, Date) if how == Comparison::Below => EXACT,
            // MySQL makes text of a choice between a date and a constant, and `CASE … WHEN` compares it as that.
            (Timestamp { .. }, Date)
                if how == Comparison::Equality
                    && b.is_of_mysql()
                    && self.b.choices.iter().any(|it| it.text().is_some()) =>
            {
                None
            }
            (Timestamp { .. }, Date | Timestamp { .. }) => reading(as_instant.clone(), as_instant),
            // A constant that stands in for a claim is compared as text too.
            (Timestamp { .. }, Untyped(_))
                if (self.b.choices.iter().filter_map(Operand::text)).any(|it| {
                    how == Comparison::Equality
                        && spelling::as_written(it, &a, options).as_deref() != Some(it)
                }) =>
            {
                None
            }
            // MySQL compares one with text as a time or as text, depending on what else is in the query.
            (Time, Untyped(_)) if a.is_of_mysql() => None,
            (Date | Time | Timestamp { .. }, Untyped(Origin::Claim | Origin::Parameter)) => {
                self.is_stricter(Harm::IsStricter, (advice::TIME_AS_TEXT, advice::for_time(a.sql)), None)
            }
            _ => None,
        }
    }
}
