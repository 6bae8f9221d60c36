//! Judges comparisons by their operands' types. One that can hold where it does not in Postgres, or fail under a `NOT`
//! where it holds there, would give out rows and is refused. One that can only miss rows gets a warning.

use bucketsync_model::Value;

use super::super::query::{Form, Term, Test};
use super::super::report::{Problem, Report, Span};
use super::Role;
use super::types::{BLOB, ColumnType, NUMBER, Nuance, TEXT, Type, Typed};
use crate::ValueOptions;
use crate::expr::{Expr, Function, Stake, json, like};
use crate::plan::Document;

/// How the first operand is compared with the second.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Comparison {
    Equality,
    /// `<` or `>=`, which both put equal values with the greater ones.
    Below,
    /// `>` or `<=`.
    Above,
    Pattern,
}

impl Comparison {
    fn mirrored(self) -> Self {
        match self {
            Self::Below => Self::Above,
            Self::Above => Self::Below,
            other => other,
        }
    }
}

#[derive(Clone, Copy)]
struct Operand<'a> {
    of: Type<'a>,
    constant: Option<&'a str>,
    is_claim: bool,
    /// Whether nothing is computed, so that it has only values that its column can have.
    is_bare: bool,
    /// Whether the whole comparison [is of one row](Typed::is_of_one_row).
    is_of_one_row: bool,
    /// The same for `nullif` and arrays too, which follow collations but convert no types.
    is_collated: bool,
    is_tie: bool,
}

impl<'a> From<&'a Typed<'_, 'a>> for Operand<'a> {
    fn from(typed: &'a Typed) -> Self {
        let (is_claim, is_bare) = (reads(typed, Document::Claims), typed.function().is_none());
        Self {
            of: typed.of.tested(),
            constant: typed.constant_text(),
            is_claim,
            is_bare,
            is_of_one_row: false,
            is_collated: false,
            is_tie: false,
        }
    }
}

fn reads(typed: &Typed, document: Document) -> bool {
    typed.expr.any_leaf(|term| *term == Term::Document(document))
}

/// How a comparison departs from Postgres's.
#[derive(Clone, Copy)]
pub enum Flaw {
    /// It cannot mean what it says.
    Always,
    /// It may be false where it is true there.
    Misses,
    /// It may be true where it is false there.
    Exceeds,
    /// It may be either.
    Strays,
}

/// The flaw, what is wrong to follow a column's name and type, and the fix.
pub type Verdict = (Flaw, &'static str, &'static str);

pub struct Judge<'a, 'r> {
    pub options: ValueOptions,
    pub notes: &'a [(Form, Test)],
    pub span: &'a Span,
    /// Whether the next comparison ties a denial to a lookup's row, and so heeds that one's collation.
    pub is_tie: bool,
    pub report: &'a mut Report<'r>,
}

impl Judge<'_, '_> {
    pub fn check(&mut self, typed: &Typed, role: Role, stake: Stake) {
        use Comparison::*;
        use Function as F;
        if let (Role::Condition, Some(TEXT | BLOB)) = (role, typed.of.tested().sort()) {
            // A flag that says 'true' or 'yes' counts as false, so `NOT flag` would pass every row.
            let what = "and text is true only if it starts with a number other than 0";
            let is_numeric = typed.of.is(&ColumnType::Numeric);
            let (flaw, stake) = if is_numeric { (Flaw::Misses, Stake::True) } else { (Flaw::Always, stake) };
            self.blame(typed.of, (flaw, what, "compare it with a value"), stake);
        }
        let &Expr::Call(function, ref operands) = typed.expr else { return };
        self.check_operands(typed, stake);
        super::times::check(typed, self.span, self.report);
        let (how, at_stake) = match function {
            F::NotEqual => (Equality, stake.opposite()),
            F::Nullif => (Equality, stake.of_argument(function, operands, 0)),
            F::Less => (Below, stake),
            F::GreaterOrEqual => (Below, stake.opposite()),
            F::Greater => (Above, stake),
            F::LessOrEqual => (Above, stake.opposite()),
            F::Like => (Pattern, stake),
            _ => (Equality, stake),
        };
        let is_collated = typed.is_of_one_row();
        let scope = (is_collated && function != F::Nullif, is_collated);
        let within = |operand| Operand { is_collated, ..operand };
        match (function, &typed.arguments[..]) {
            (F::Equal | F::NotEqual | F::Is | F::InList | F::Nullif, [a, others @ ..]) => {
                for other in others.iter().filter(|other| other.expr.as_literal() != Some(&Value::Null)) {
                    self.compare_values(how, at_stake, [a, other], others, scope);
                }
            }
            (F::Less | F::LessOrEqual | F::Greater | F::GreaterOrEqual | F::Like, [a, b, ..]) => {
                self.compare_values(how, at_stake, [a, b], &[], scope);
            }
            (F::InJson, [a, array]) => {
                self.compare(how, at_stake, within(a.into()), within(element_of(array)))
            }
            (F::Overlaps, [a, b]) => {
                self.compare(how, at_stake, within(element_of(a)), within(element_of(b)))
            }
            _ => {}
        }
        for (nth, argument) in typed.arguments.iter().enumerate() {
            self.check(
                argument,
                Role::of_argument(typed, nth, role),
                stake.of_argument(function, operands, nth),
            );
        }
    }

    /// A test of a denial lets rows through if a claim or a JSON member spells its number as text.
    pub fn check_denying(&mut self, test: &Typed) {
        if let (Some(Function::Equal), [a, b]) = (test.function(), &test.arguments[..])
            && [(a.of, b.of), (b.of, a.of)].iter().any(|(a, b)| {
                a.sort() == Some(NUMBER) && a.column.is_some() && b.may_be(TEXT) && b.may_be(NUMBER)
            })
        {
            let message =
                "if JSON has this number as text, it equals no number, and the denial does not hold";
            self.report.warn(Problem::new(self.span.clone(), message, "write `CAST(… AS integer)`"));
        }
    }

    /// `list` is all that the first side is compared with.
    fn compare_values(
        &mut self,
        how: Comparison,
        stake: Stake,
        [a, b]: [&Typed; 2],
        list: &[Typed],
        (is_of_one_row, is_collated): (bool, bool),
    ) {
        let is_tie = std::mem::take(&mut self.is_tie);
        let [firsts, seconds] = [a, b].map(|side| {
            // Choices of several types have none together.
            let mut columns = side.choices();
            columns.retain(|it| side.of.class.is_none() && it.of.column.is_some());
            columns.sort_by_key(|it| it.of.column.map(std::ptr::from_ref));
            columns.dedup_by_key(|it| (it.of.column.map(std::ptr::from_ref), it.of.class));
            Vec::from_iter(columns.into_iter().chain([side]).map(|it| Operand {
                is_of_one_row,
                is_collated,
                is_tie,
                ..it.into()
            }))
        });
        for &first in &firsts {
            seconds.iter().for_each(|&second| self.compare(how, stake, first, second));
        }
        for (side, other) in [(a, b), (b, a)] {
            self.check_fallbacks(
                if std::ptr::eq(side, b) { how } else { how.mirrored() },
                stake,
                side,
                other,
            );
            let Some(text) = other.constant_text() else { continue };
            if let Some((flaw, message, fix)) = judge_spelling(how, side, text, list)
                // A claim that is compared with text is most likely text.
                && !(stake == Stake::True && matches!(flaw, Flaw::Misses) && reads(side, Document::Claims))
            {
                self.record(message.into(), fix.into(), flaw, stake);
            }
        }
    }

    /// The source gives a constant among the choices of `side` their type. `how` compares `other` with `side`.
    fn check_fallbacks(&mut self, how: Comparison, stake: Stake, side: &Typed, other: &Typed) {
        let (constants, varying): (Vec<_>, Vec<_>) =
            side.choices().into_iter().partition(|it| it.expr.as_literal().is_some());
        let Some(own) = varying.iter().find(|it| it.find_column(&|_| true).is_some()) else { return };
        let inexact = if how == Comparison::Equality { Flaw::Misses } else { Flaw::Strays };
        // MySQL makes text of these beside a constant, and a timestamp's text sorts after its date.
        let becomes_text = own.of.is(&ColumnType::Json) && own.of.nuance().is_unlike_its_text()
            || how == Comparison::Below
                && other.constant_text().is_some()
                && own.of.column.is_some_and(|it| it.class == ColumnType::IsoTimestamp);
        if varying.iter().any(|it| are_written_unlike(own.of, it.of) || are_written_unlike(it.of, own.of))
            || becomes_text && constants.iter().any(|it| it.of.sort().is_some())
        {
            let message = "the source would convert these choices to one type, and queries do not";
            self.record(message.into(), "compare each by itself".into(), Flaw::Strays, stake);
        }
        if varying.iter().all(|it| it.of.is(&ColumnType::Numeric))
            && varying.iter().any(|it| it.of.nuance() != own.of.nuance())
        {
            let message = "queries see these choices as text, with other digits after the point";
            self.record(message.into(), "write `CAST(… AS numeric)` on both sides".into(), inexact, stake);
        }
        for constant in constants.into_iter().filter(|it| it.of.sort().is_some()) {
            let (text, operand) = (
                constant.constant_text(),
                Operand { is_of_one_row: true, is_collated: true, ..constant.into() },
            );
            let is_unlike = match own.of.sort() {
                Some(NUMBER | BLOB) => text.is_some(),
                // As text, '09:30' is below '09:30:00'.
                _ if own.of.is(&ColumnType::Time) => text
                    .zip(other.constant_text())
                    .is_some_and(|(a, b)| a != b && (a.starts_with(b) || b.starts_with(a))),
                _ => {
                    own.of.is(&ColumnType::Uuid)
                        && text.is_some_and(|it| uuid::Uuid::try_parse(it).is_ok() && !is_canonical_uuid(it))
                }
            };
            if is_unlike {
                let message = "a constant is not written as the values that it stands in for are";
                self.record(message.into(), "write it as synced rows show those".into(), inexact, stake);
            }
            let verdict = judge(how, other.into(), operand)
                .or_else(|| judge_time(how, other.of, operand, self.options));
            if let Some((flaw, what, fix)) = verdict {
                self.blame(
                    other.of,
                    (if matches!(flaw, Flaw::Always) { inexact } else { flaw }, what, fix),
                    stake,
                );
            }
        }
    }

    fn compare(&mut self, how: Comparison, stake: Stake, a: Operand, b: Operand) {
        let mut sides = [(how, a, b), (how.mirrored(), b, a)];
        // Blame the side whose type is the surprise.
        sides.sort_by_key(|(_, side, _)| !side.of.is(&ColumnType::Numeric));
        let mut of_columns = sides.iter().filter(|(_, side, _)| side.of.column.is_some());
        let found = of_columns.find_map(|&(how, side, other)| {
            let verdict = judge(how, side, other).or_else(|| judge_time(how, side.of, other, self.options));
            Some((side.of, verdict?))
        });
        match (found, a.of.sort().zip(b.of.sort())) {
            // An equality that grants is exact by design.
            (Some((column, (Flaw::Misses, ..))), _)
                if is_folded(column) && matches!(stake, Stake::True | Stake::Neither) => {}
            (Some((column, verdict)), _) => self.blame(column, verdict, stake),
            (None, Some((a, b))) if a != b && how != Comparison::Pattern => self.record(
                "this compares values of two types, which are never equal and sort by type alone".into(),
                "cast one side to the other's type; `->` gives text, and `->>` a value".into(),
                if how == Comparison::Equality { Flaw::Misses } else { Flaw::Strays },
                stake,
            ),
            _ if how != Comparison::Pattern
                && [(a, b), (b, a)].iter().any(|(side, other)| {
                    side.of.is(&ColumnType::Json)
                        && !side.of.is_double
                        && (how != Comparison::Equality || other.of.is(&ColumnType::Json))
                }) =>
            {
                let flaw = if how == Comparison::Equality { Flaw::Misses } else { Flaw::Strays };
                self.record(
                    "`->` gives JSON, which queries compare as text".into(),
                    "write `->>`".into(),
                    flaw,
                    stake,
                )
            }
            _ => {}
        }
    }

    pub fn blame(&mut self, of: Type, (flaw, what, fix): Verdict, stake: Stake) {
        let Some(column) = of.column else { return };
        let message = format!("`{}` has the type {}, {what}", column.name, column.type_name);
        self.record(message, fix.replace("COLUMN", &column.name), flaw, stake);
    }

    pub fn record(&mut self, message: String, fix: String, flaw: Flaw, stake: Stake) {
        let problem = Problem::new(self.span.clone(), message, fix);
        match (flaw, stake) {
            (Flaw::Always, _) => self.report.error(problem),
            (_, Stake::Neither) | (Flaw::Misses, Stake::True) | (Flaw::Exceeds, Stake::False) => {
                self.report.warn(problem)
            }
            _ => self.report.error(problem),
        }
    }
}

fn element_of<'a>(array: &Typed<'_, 'a>) -> Operand<'a> {
    Operand {
        of: array.of.element(),
        constant: None,
        is_claim: false,
        is_bare: false,
        is_collated: false,
        is_of_one_row: false,
        is_tie: false,
    }
}

/// Postgres gives a JSON member, or a boolean that is cast, as its text. Here each is a number, where it can be one.
fn judge_spelling(how: Comparison, mut value: &Typed, text: &str, list: &[Typed]) -> Option<Verdict> {
    use Function as F;
    let mut is_text = how == Comparison::Pattern;
    while let Some(function @ (F::CastText | F::Lower | F::Upper | F::Trim | F::Coalesce | F::Nullif)) =
        value.function()
    {
        is_text |= !matches!(function, F::Coalesce | F::Nullif);
        value = &value.arguments[0];
    }
    let is_like =
        |word: &str| like(Value::Text(word.into()), &Value::Text(text.into()), Value::Null) == Ok(true);
    let matched = [(true, "1"), (false, "0")].into_iter().find(|(flag, digit)| {
        let word = flag.to_string();
        how == Comparison::Pattern && (is_like(&word) || is_like(&word.to_uppercase())) && !is_like(digit)
    });
    let flag = text.to_ascii_lowercase().parse::<bool>().ok().or(matched.map(|(flag, _)| flag));
    let number = flag.map(f64::from).or_else(|| serde_json::from_str(text).ok());
    let as_number = |it: &Typed| match it.expr.as_literal()? {
        Value::Integer(integer) => Some(*integer as f64),
        Value::Real(real) => Some(*real),
        _ => None,
    };
    // What a client chooses protects nothing.
    let is_member = matches!(value.function(), Some(F::JsonValue | F::LegacyJsonValue))
        && !value.of.is_subject
        && ![Document::Connection, Document::Subscription].iter().any(|it| reads(value, *it));
    let is_ordering = matches!(how, Comparison::Below | Comparison::Above);
    let flaw = if is_ordering { Flaw::Strays } else { Flaw::Misses };
    Some(match (flag, number) {
        (Some(_), _) if is_text && value.of.is(&ColumnType::Boolean) => (
            Flaw::Always,
            "a boolean is '1' or '0' as text, so it never equals 'true' or 'false'",
            "compare the boolean itself with true or false, without quotes",
        ),
        _ if !is_member || !is_text && list.iter().any(|it| number.is_some() && as_number(it) == number) => {
            return None;
        }
        (Some(_), _) => (
            flaw,
            "JSON's true and false are read as 1 and 0, so they never equal 'true' or 'false'",
            "write true or false without quotes; if the JSON may have text too, write `IN (true, 'true')`",
        ),
        (None, Some(_)) if !is_text => (
            flaw,
            "a number in JSON is read as a number, which never equals text and sorts below it",
            "write the number without quotes, or cast the member to text",
        ),
        _ => return None,
    })
}

fn judge(how: Comparison, Operand { of: column, is_bare, .. }: Operand, other: Operand) -> Option<Verdict> {
    use ColumnType as C;
    use Comparison::*;
    use Flaw::*;
    const AS_REAL: &str = "write `CAST(COLUMN AS real)`";
    let (class, sorts) = (column.class?, (column.sort(), other.of.sort()));
    let is_ordering = matches!(how, Below | Above);
    let inexact = if is_ordering { Strays } else { Misses };
    const IN_LOWER_CASE: &str = "write `lower(COLUMN)`, and put the other side in lower case too";
    let heeds_collation = other.is_collated
        || other.is_tie && column.nuance().collation().is_some_and(|it| it.folding.can_be_looked_up());
    let has_the_same_digits =
        || matches!(column.nuance(), Nuance::Scale(_)) && column.nuance() == other.of.nuance();
    Some(match (class, how, other.constant) {
        // Only letters have a case.
        (C::CaselessText, Equality | Pattern, Some(text))
            if text.chars().all(|it| it.is_ascii() && !it.is_ascii_alphabetic()) =>
        {
            return None;
        }
        // `lower` keeps the collation.
        (C::LooseText | C::CollatedText, ..) if column.column?.class == C::LooseText => (
            inexact,
            "whose collation ignores case and may ignore accents, but queries compare it exactly",
            "to ignore case alone, put both sides in `hex(lower(…))`",
        ),
        (C::CaselessText, ..) => {
            (inexact, "which ignores case, but queries compare it case-sensitively", IN_LOWER_CASE)
        }
        (_, Equality | Pattern, text)
            if is_folded(column)
                && !heeds_collation
                && !matches!(sorts.1, Some(NUMBER | BLOB))
                && text.is_none_or(|text| text.chars().any(char::is_alphabetic)) =>
        {
            let fix = match other.is_tie {
                true => {
                    "give the column one of utf8mb4's `0900`, `unicode` or `general` collations, or a `_bin` one"
                }
                false => {
                    "write a denial whose own column equals the other side, as in `NOT EXISTS (… WHERE COLUMN = …)`; \
                          to compare bytes, put both sides in `hex(…)`"
                }
            };
            (Misses, "whose collation takes several spellings for equal, but this compares it exactly", fix)
        }
        (C::PaddedText(length), Equality | Pattern, Some(text)) if text.chars().count() == *length => {
            return None;
        }
        (C::PaddedText(_), ..) if other.of.class != Some(class) && sorts.1 != Some(NUMBER) => {
            (inexact, "and queries compare the spaces that pad it too", "write `rtrim(COLUMN)`")
        }
        (C::Json, Pattern, _) if column.column?.type_name.starts_with("set(") => {
            (Misses, "which queries see as a JSON array", "write `'label' IN COLUMN`")
        }
        (_, Pattern, _) => return None,
        (C::Numeric, Below | Above, _) => {
            (Always, "which queries see as text, so it does not sort as a number", AS_REAL)
        }
        (C::Numeric, ..) if sorts.1 == Some(NUMBER) => {
            (Always, "which queries see as text, so it equals no number", AS_REAL)
        }
        (C::Numeric, _, Some(text)) if is_bare && is_written_as_in(&column.column?.type_name, text) => {
            return None;
        }
        (C::Numeric, ..) if !has_the_same_digits() => (
            Misses,
            "which queries see as text, so it equals only text with the same digits",
            "write `CAST(… AS numeric)` on both sides",
        ),
        _ if sorts.0 == Some(NUMBER) && other.of.is_subject => {
            (inexact, "so it never equals a token's subject that is text", "write `CAST(COLUMN AS text)`")
        }
        _ if sorts.0 == Some(NUMBER) && matches!(sorts.1, Some(TEXT | BLOB)) => (
            Always,
            "which queries see as a number, and never convert to compare it with text",
            match class {
                C::Boolean => "write true or false without quotes",
                _ => "write a number without quotes, or `CAST(COLUMN AS text)`",
            },
        ),
        _ if sorts.0 == Some(TEXT) && matches!(sorts.1, Some(NUMBER | BLOB)) => (
            Always,
            "which queries see as text, and never convert to compare it with another type",
            match class {
                C::Date | C::Timestamp | C::LocalTimestamp => "write `unixepoch(COLUMN)`",
                _ => "put the other side in quotes or cast it to text; for a time, write `unixepoch(COLUMN)`",
            },
        ),
        _ if sorts.0 == Some(BLOB) && matches!(sorts.1, Some(NUMBER | TEXT)) => {
            (Always, "which queries never convert to compare it with another type", "write `hex(COLUMN)`")
        }
        (C::Uuid, Below | Above, Some(text))
            if uuid::Uuid::try_parse(text).is_ok() && !is_canonical_uuid(text) =>
        {
            (Strays, "which queries sort as text", "write the UUID in lower case, with hyphens")
        }
        (C::Float, ..)
            if column.nuance() == Nuance::Single
                && !(other.is_of_one_row || other.of.is_double || other.of.nuance() == Nuance::Single) =>
        {
            (Strays, "which has other digits once it is compared with another type", AS_REAL)
        }
        (C::Uuid, Equality, Some(text)) if !is_canonical_uuid(text) => {
            (Always, "so it never equals this text", "write the UUID in lower case, with hyphens")
        }
        (C::Array(_), Equality, Some(text)) if !text.starts_with('[') => (
            Always,
            "which queries see as JSON, so it never equals this text",
            "write a JSON array such as '[]', or use IN",
        ),
        (C::Json, Equality, Some(text)) if !json::is_valid(text) => {
            (Always, "so it never equals text that is not JSON", "compare one member, using `->>`")
        }
        (C::Json, Equality, Some(_)) if column.nuance().is_unlike_its_text() => (
            Exceeds,
            "which MySQL never takes for equal to its JSON",
            "compare one member, using `->>` or IN",
        ),
        (C::Json, Equality, Some(text)) if text.contains([',', ':']) => (
            Misses,
            "which queries compare as text, spaces and order included",
            "compare its members, using `->>`",
        ),
        (C::Enum(labels), Equality, Some(text)) if !labels.iter().any(|label| label == text) => {
            (Misses, "which has no such label", "use one of its labels")
        }
        (C::Other, Equality, Some(text))
            if column.column?.type_name.starts_with("time") && !text.contains(':') =>
        {
            (Strays, "and the source would read this text as some time", "write it as '09:30:00'")
        }
        (C::Other, Equality, Some(_)) => (
            Misses,
            "which queries compare as text, so it equals only the text that Postgres prints",
            "write `CAST(COLUMN AS text)` and that text",
        ),
        (C::Other | C::Json | C::Array(_), Equality, None) if !is_written_in_one_way(column, other.of) => (
            Misses,
            "which queries compare as text, though equal values may be written in several ways",
            "compare one part of it, or write `CAST(COLUMN AS text)` if its text is meant",
        ),
        (C::Enum(_) | C::Other | C::Json | C::Array(_), Below | Above, _) => {
            (Strays, "but queries sort it as text", "list the values with IN, or compare a number")
        }
        // Digits sort alike in every language.
        (C::CollatedText | C::FoldedText | C::PaddedText(_), Below | Above, text)
            if text.is_none_or(|it| it.starts_with(|it: char| !it.is_ascii_digit())) =>
        {
            (
                Strays,
                "which its collation sorts, but queries sort it by its bytes",
                "list the values with IN; for a time, write `unixepoch(COLUMN)`; to sort by bytes, put both sides in `hex(…)`",
            )
        }
        _ => return None,
    })
}

/// In MySQL, `lower` keeps the collation, which may ignore more than case.
fn is_folded(of: Type) -> bool {
    use ColumnType as C;
    matches!(of.class, Some(C::FoldedText | C::CollatedText | C::Text | C::Enum(_)))
        && of.nuance().collation().is_some()
}

fn are_written_unlike(a: Type, b: Type) -> bool {
    use ColumnType as C;
    match (a.class, b.class) {
        (Some(C::Timestamp | C::LocalTimestamp), Some(C::Text | C::CollatedText | C::FoldedText)) => true,
        (Some(C::Other), _) => a.column.zip(b.column).is_some_and(|(a, b)| a.type_name != b.type_name),
        _ => false,
    }
}

/// Whether the two have the same text whenever the source takes them for equal.
fn is_written_in_one_way(column: Type, other: Type) -> bool {
    use ColumnType as C;
    const PLAIN: [&str; 10] = [
        "inet",
        "cidr",
        "macaddr",
        "macaddr8",
        "money",
        "bit",
        "time",
        "int4range",
        "int8range",
        "daterange",
    ];
    let [own, others] = [column, other].map(|it| it.column.map_or("", |it| &it.type_name));
    let base = own.split('(').next().and_then(|it| it.rsplit('.').next()).unwrap_or(own);
    match column.class {
        Some(C::Array(element)) => {
            let is_plain = matches!(
                **element,
                C::Integer | C::BigInteger | C::Text | C::CollatedText | C::Uuid | C::Enum(_)
            );
            is_plain && own == others
        }
        _ => base == "ltree" || PLAIN.contains(&base) && own == others,
    }
}

/// Whether a column of a type such as `numeric(10,2)` would have this very text for the number.
fn is_written_as_in(type_name: &str, number: &str) -> bool {
    let scale = type_name.strip_suffix(')').and_then(|it| it.rsplit_once(',')?.1.parse::<usize>().ok());
    let size = number.strip_prefix('-').unwrap_or(number);
    let (whole, fraction) = size.split_once('.').unwrap_or((size, ""));
    let is_zero = size.bytes().all(|it| b"0.".contains(&it));
    scale == Some(fraction.len())
        && whole.bytes().chain(fraction.bytes()).all(|it| it.is_ascii_digit())
        && (whole == "0" || whole.starts_with(|it| it != '0'))
        && !number.ends_with('.')
        && !(is_zero && size != number)
}

fn is_canonical_uuid(text: &str) -> bool {
    uuid::Uuid::try_parse(text).is_ok_and(|uuid| uuid.hyphenated().to_string() == text)
}

const DATE: &str = "0000-00-00";

/// Times are compared as text, which is right only if both sides are written alike.
fn judge_time(how: Comparison, column: Type, other: Operand, options: ValueOptions) -> Option<Verdict> {
    use ColumnType as C;
    use Comparison::*;
    use Flaw::*;
    const AS_TEXT: &str =
        "which queries compare as text, so the zone, the separator and the digits must be as in synced rows";
    let class = column.class?;
    if how != Pattern
        && other.constant.is_none()
        && column.column.is_some_and(|it| it.is_cut_to_milliseconds(options))
        && other.of.is(class)
    {
        let fix = "set `timestamp_max_precision: microseconds`";
        return Some((
            if how == Equality { Exceeds } else { Misses },
            "which queries see only to the millisecond",
            fix,
        ));
    }
    let options = match column.column.is_some_and(|it| it.class == C::IsoTimestamp) {
        true => options.always_iso_8601(),
        false => options,
    };
    let form = form_of(class, options).filter(|_| how != Pattern)?;
    let fix = match class {
        C::Time => "use `>=` and `<`, with a time such as '09:30'",
        _ => "put both sides in `unixepoch(…)`, with 'subsec' if fractions of a second matter",
    };
    // A value sorts above the first part of its own text.
    let against_a_part = match how {
        Below => None,
        Above => Some((Exceeds, AS_TEXT, fix)),
        _ => Some((Misses, AS_TEXT, fix)),
    };
    let otherwise = Some((if how == Equality { Misses } else { Strays }, AS_TEXT, fix));
    let other_class = other.of.class.filter(|it| form_of(it, options).is_some());
    match (other.constant, other_class) {
        (Some("infinity" | "-infinity"), _) if *class != C::Time => None,
        (Some(text), _) if *class != C::Time && !starts_with_a_date(text, how) => Some((
            Always,
            "which queries compare as text, and this text is no date of the same form",
            "write it as '2024-03-06'",
        )),
        // `…:00Z` sorts after the rest of its second, and nothing else is out of place.
        (Some(text), _) if *class == C::Timestamp && is_a_second_before_a_fraction(text, &form) => {
            Some((if how == Below { Exceeds } else { Misses }, AS_TEXT, fix))
        }
        (Some(text), _) if text.len() > form.len() || !starts_like(text, &form) => otherwise,
        (Some(text), _)
            if text.len() == form.len() && (options.timestamps_iso8601 || *class != C::Timestamp) =>
        {
            None
        }
        (Some(text), _) if *class != C::Time && text.len() <= DATE.len() && how != Equality => None,
        (Some(_), _) => against_a_part,
        (None, None) if other.is_claim && other.of.may_be(NUMBER) && how != Equality => Some((
            Strays,
            "which queries see as text, so it sorts above any claim that is a number",
            "write `unixepoch(COLUMN)`, and put the claim in `unixepoch(…)` too if it is text",
        )),
        // MySQL reads the text as a time.
        (None, None) => otherwise.filter(|_| matches!(other.of.nuance(), Nuance::Collated(_))),
        (None, Some(C::Date)) if *class != C::Date => against_a_part,
        // The other side is judged in its turn, if it is a column.
        (None, Some(other_class)) if *class == C::Date => {
            otherwise.filter(|_| *other_class != C::Date && other.of.column.is_none())
        }
        (None, Some(other_class)) if other_class != class => otherwise,
        (None, Some(_)) if options.timestamps_iso8601 => otherwise.filter(|_| other.of.column.is_none()),
        // `…:00Z` sorts after `…:00.5Z`.
        (None, Some(_)) => otherwise.filter(|_| *class == C::Timestamp && how != Equality),
    }
}

/// How a whole second of this type is written, with `0` for each digit. An older timestamp's zone is left out, since a
/// fraction may come before it.
fn form_of(class: &ColumnType, options: ValueOptions) -> Option<String> {
    let midnight = options.midnight();
    Some(match class {
        ColumnType::Date => DATE.into(),
        ColumnType::Time => midnight[1..].into(),
        ColumnType::Timestamp if options.timestamps_iso8601 => format!("{DATE}{midnight}Z"),
        ColumnType::Timestamp | ColumnType::LocalTimestamp => format!("{DATE}{midnight}"),
        _ => return None,
    })
}

/// Whether it is a whole second in UTC, where values of this form may have a fraction.
fn is_a_second_before_a_fraction(text: &str, form: &str) -> bool {
    let length = "2024-03-06T12:00:00".len();
    !form[length..].starts_with('Z')
        && text.strip_suffix('Z').is_some_and(|second| second.len() == length && starts_like(second, form))
}

fn starts_like(text: &str, form: &str) -> bool {
    let fits =
        |(found, wanted): (u8, u8)| if wanted == b'0' { found.is_ascii_digit() } else { found == wanted };
    text.bytes().zip(form.bytes()).all(fits)
}

/// A year or a month is enough to sort by.
fn starts_with_a_date(text: &str, how: Comparison) -> bool {
    let is_whole = text.len() >= DATE.len() || how != Comparison::Equality && [0, 4, 7].contains(&text.len());
    is_whole && starts_like(text, DATE)
}
