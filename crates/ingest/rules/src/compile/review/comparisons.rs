//! Judges comparisons by their operands' types. One that can hold where it does not in Postgres, or fail under a `NOT`
//! where it holds there, would give out rows and is refused. One that can only miss rows gets a warning.

use bucketsync_model::Value;

use super::super::query::{Form, Test};
use super::super::report::{Problem, Report, Span};
use super::Role;
use super::spelling::{
    are_written_unlike, is_canonical_uuid, is_respelt_uuid, is_written_as_in, is_written_in_one_way,
    judge_as_text, judge_time,
};
use super::types::{BLOB, ColumnType, NUMBER, Nuance, TEXT, Type, Typed};
use crate::ValueOptions;
use crate::expr::{Expr, Function, Stake, json};
use crate::plan::Document;

/// How the first operand is compared with the second.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Comparison {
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
pub struct Operand<'a> {
    pub of: Type<'a>,
    pub constant: Option<&'a str>,
    pub is_claim: bool,
    /// Whether nothing is computed, so that it has only values that its column can have.
    is_bare: bool,
    /// Whether the whole comparison [is of one row](Typed::is_of_one_row).
    is_of_one_row: bool,
    /// The same for `nullif` and arrays too, which follow collations but convert no types.
    is_collated: bool,
    is_tie: bool,
    /// Whether `->` gives it.
    is_extracted: bool,
    has_empty_fallback: bool,
}

impl Operand<'_> {
    /// Whether `other` may stand for a string of this JSON, whose quotes it does not have.
    fn is_quoted_beside(&self, other: &Self) -> bool {
        let tests_presence = self.has_empty_fallback && other.constant == Some("");
        self.is_extracted
            && !tests_presence
            && other.of.may_be(TEXT)
            && !other.constant.is_some_and(json::is_valid)
    }
}

impl<'a> From<&'a Typed<'_, 'a>> for Operand<'a> {
    fn from(typed: &'a Typed) -> Self {
        let (is_claim, is_bare) = (typed.reads(Document::Claims), typed.function().is_none());
        Self {
            of: typed.of.tested(),
            constant: typed.constant_text(),
            is_claim,
            is_bare,
            is_of_one_row: false,
            is_collated: false,
            is_tie: false,
            has_empty_fallback: typed.choices().iter().any(|it| it.constant_text() == Some("")),
            is_extracted: (typed.choices().iter())
                .any(|it| matches!(it.function(), Some(Function::JsonField | Function::LegacyJsonField))),
        }
    }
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
            let message = "if JSON has this number as text, it equals no number, and the denial may not hold";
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
            if let Some((flaw, message, fix)) = judge_as_text(how, side, text, list)
                // A claim that is compared with text is most likely text.
                && !(stake == Stake::True && matches!(flaw, Flaw::Misses) && side.reads(Document::Claims))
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
                // MySQL makes text of it.
                _ if text.is_none() && matches!(own.of.nuance(), Nuance::Collated(_)) => {
                    matches!(how, Comparison::Below | Comparison::Above)
                        || other.of.sort() == Some(NUMBER)
                        || other.constant_text().is_some_and(|it| it.parse::<f64>().is_ok())
                }
                // As text, '09:30' is below '09:30:00'.
                _ if own.of.is(&ColumnType::Time) => text
                    .zip(other.constant_text())
                    .is_some_and(|(a, b)| a != b && (a.starts_with(b) || b.starts_with(a))),
                _ => own.of.is(&ColumnType::Uuid) && text.is_some_and(is_respelt_uuid),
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
                        && (how != Comparison::Equality
                            || other.of.is(&ColumnType::Json)
                            || side.is_quoted_beside(other))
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
        is_extracted: false,
        has_empty_fallback: false,
    }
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
        (C::Uuid, Below | Above, Some(text)) if is_respelt_uuid(text) => {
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
