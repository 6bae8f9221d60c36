//! Names the expressions whose values differ on PowerSync Service 1.25, because it departs from SQL there.
//!
//! `docs/migration.md` lists them, and the differential test fails on a difference that is not named.

use std::collections::HashSet;

use bucketsync_model::Value;

use super::super::dialect::Dialect;
use super::Role;
use super::types::{BLOB, INTEGER, NULL, NUMBER, REAL, SourceTable, Sql, TEXT, Type, Typed, Typing};
use crate::diagnostic::report::{Problem, Report, Span};
use crate::expr::{Expr, Function, Polarity, spelt_number};
use crate::leaves::Document;
use crate::parse::logic::Logic;
use crate::parse::lower::Language;
use crate::parse::query::{Form, ItemKind, Query, Scalar, Term};
use crate::typing::heeding_claims;

/// What PowerSync does, and how to write it so that both agree.
pub type Difference = (&'static str, &'static str);

pub const CHECK: &str = "check that the app does not rely on that";

const NULL_IN_NO_ARRAY: Difference =
    ("a NULL is in nothing, and here what is no array is an error even then", CHECK);

const AT_MIDNIGHT: Difference =
    ("it takes a day's midnight for later than its date", "use `>=` and `<`, which both read alike");

/// JavaScript finds these in an array, a string or any object.
const BUILT_IN_MEMBERS: [&str; 2] = ["length", "constructor"];

pub fn check_query(query: &Query, typing: &Typing, report: &mut Report) {
    let (mut names, mut follows_a_star) = (HashSet::new(), false);
    for item in &query.items {
        match &item.kind {
            ItemKind::AllOf(_) => follows_a_star = true,
            ItemKind::Value { name, value, .. } => {
                let mut tables = (0..query.sources.0.len()).flat_map(|source| typing.tables(source));
                let is_of_the_star = follows_a_star && tables.any(|table| table.column(name).is_some());
                if (!names.insert(name) || is_of_the_star) && typing.of(value).of.may_be(BLOB) {
                    let there = "a blob does not replace an earlier column of the same name";
                    report.differs(&item.span, there, "use `hex`, or remove this column");
                }
            }
        }
    }
    for (form, operand) in &query.notes {
        let of = typing.of(&operand.value).of;
        let (there, fix) = match form {
            Form::TruthTest if query.dialect.is_edition_3() && of.is_known() && of.sql != Sql::Boolean => (
                "IS TRUE holds only for 1, and IS FALSE only for the number 0",
                "write `= true` or `= false`",
            ),
            Form::SubqueryColumn
                if (query.dialect, query.language) == (Dialect::Classic, Language::Stream)
                    && !is_simple(&operand.value) =>
            {
                (
                    "if edition 2 cannot compile a subquery's column, it drops the whole test and syncs more",
                    "use edition 3",
                )
            }
            _ => continue,
        };
        report.differs(&operand.span, there, fix);
    }
}

/// Whether it has only forms that every edition can compile, however they were written.
fn is_simple(value: &Scalar) -> bool {
    use Function as F;
    let Expr::Call(function, arguments) = value else { return true };
    let is_cast = matches!(function, F::CastText | F::CastInteger | F::CastReal | F::CastNumeric);
    (is_cast || is_extraction(*function) || matches!(function, F::Lower | F::Upper | F::Concat | F::Hex))
        && arguments.iter().all(is_simple)
}

/// `is_optional` if a row can sync although this expression is not evaluated.
pub fn check_expression(
    typed: &Typed,
    role: Role,
    is_optional: bool,
    query: &Query,
    span: &Span,
    report: &mut Report,
) {
    Walk { query, span, report, is_selected: role == Role::Value }.visit(typed, role, is_optional);
}

struct Walk<'a, 'r> {
    query: &'a Query,
    span: &'a Span,
    is_selected: bool,
    report: &'a mut Report<'r>,
}

impl Walk<'_, '_> {
    fn visit(&mut self, typed: &Typed, role: Role, is_optional: bool) {
        use Function as F;
        // PowerSync has none of these, so it cannot differ in them.
        if typed.function().is_some_and(F::is_of_time) {
            return;
        }
        let by_engine = match self.query.dialect {
            Dialect::Sqlite => {
                with_sqlite(typed, role).or(failure(typed).filter(|_| is_optional && role == Role::Value))
            }
            _ => with_javascript(typed, role).or(failure(typed).filter(|_| is_optional)),
        };
        if let Some((there, fix)) = by_engine.or_else(|| with_either(typed, role, self.query)) {
            self.report.differs(self.span, there, fix);
        }
        if may_order_a_claim_as_text(typed) {
            let there = "text sorts above every number, and here it counts as the number that it spells";
            self.report.differs(
                self.span,
                there,
                "cast the claim, as in `CAST(auth.parameter('level') AS integer)`",
            );
        }
        let is_shared = |it: &Typed| {
            matches!(it.expr, Expr::Leaf(Term::Parameter(_))) && it.of.may_be_subject && !it.of.is_subject
        };
        if equates_the_user_with_a_number(typed) && typed.arguments.iter().any(is_shared) {
            let problem = Problem::new(
                self.span.clone(),
                "this parameter is the user's id in one query and another value in the next, so the id '7' does not equal the number 7",
                "if it should, write `CAST(request.user_id() AS integer)`; if not, `CAST(request.user_id() AS text)`",
            );
            let is_refused = self.report.has_source_matches()
                && typed.arguments.iter().any(|it| it.of.sort() == Some(NUMBER) && !is_shared(it));
            if is_refused { self.report.error(problem) } else { self.report.warn(problem) }
        } else if equates_the_user_with_a_number(typed) {
            let there = "a user's id of '7' differs from 7, and here it equals the integer that it spells";
            self.report.differs(self.span, there, "check that these rows are meant to sync");
        }
        if typed.is_read_otherwise_than_as_synced() {
            let there =
                "it compares the two sides as it syncs them, and here they are compared as in the source";
            self.report.differs(self.span, there, "check that these rows are meant to sync");
        }
        if self.is_selected && typed.has_another_operator() {
            let there = "it computes this as SQLite does, and here it has the source's value";
            self.report.differs(self.span, there, CHECK);
        }
        let is_lazy = matches!(typed.function(), Some(F::And | F::Or | F::Coalesce | F::Case))
            || self.query.logic == Logic::Source && matches!(typed.function(), Some(F::SqlAnd | F::SqlOr));
        for (nth, argument) in typed.arguments.iter().enumerate() {
            self.visit(argument, Role::of_argument(typed, nth, role), is_optional || is_lazy && nth > 0);
        }
    }
}

fn is_extraction(function: Function) -> bool {
    function.extraction().is_some()
}

fn reads_the_request(typed: &Typed) -> bool {
    typed.expr.any_leaf(|term| matches!(term, Term::Document(_)))
}

/// Whether it may hold characters that UTF-16 takes two units for.
fn is_free_text(typed: &Typed) -> bool {
    match (typed.function(), typed.of.sql) {
        _ if let Some(text) = typed.constant_text() => text.chars().any(|it| it.len_utf16() > 1),
        (
            Some(
                Function::CastText
                | Function::Concat
                | Function::Upper
                | Function::Lower
                | Function::Substring,
            ),
            _,
        ) => typed.arguments.iter().any(is_free_text),
        (Some(Function::Hex | Function::Base64 | Function::Typeof), _) => false,
        (_, sql) if sql.is_time() || matches!(sql, Sql::Numeric(_) | Sql::Uuid | Sql::Time) => false,
        _ => typed.of.may_be(TEXT | BLOB),
    }
}

/// A call that fails for some values of its type.
fn failure(typed: &Typed) -> Option<Difference> {
    use Function as F;
    let (function, operand) = (typed.function()?, &typed.arguments[0]);
    let is_json = operand.of.is_json() || operand.of.is_array();
    let may_fail = match function {
        F::JsonArray => !operand.of.is_array(),
        F::JsonArrayLength => !is_json,
        F::UuidBlob => operand.of.sql != Sql::Uuid,
        F::JsonKeys | F::StAsGeoJson | F::StAsText | F::StX | F::StY => true,
        _ => is_extraction(function) && !is_json && operand.of.may_be(TEXT | BLOB | REAL),
    };
    (may_fail && operand.of.is_known()).then_some((
        "it evaluates every part of a query, and syncs nothing of a row or request for which this part fails",
        CHECK,
    ))
}

/// The default engine, which is written in JavaScript.
fn with_javascript(typed: &Typed, role: Role) -> Option<Difference> {
    use Function as F;
    let is_constant = typed.expr.as_literal().is_some();
    if role == Role::Condition
        && (typed.of.may_be(BLOB) || typed.of.may_be(TEXT) && !reads_the_request(typed) && !is_constant)
        && !matches!(typed.function(), Some(F::Case | F::Coalesce | F::JsonValue | F::LegacyJsonValue))
    {
        return Some(("it takes text such as '0.5', and any blob, for false", "compare it with a value"));
    }
    let (function, arguments) = (typed.function()?, &typed.arguments[..]);
    let first = &arguments[0];
    let is_positive = |argument: &Typed| argument.constant_integer().is_some_and(|it| it > 0);
    Some(match function {
        F::CastInteger if first.of.may_be(REAL) && !is_a_request_value(first) => {
            ("it rounds a negative fraction down, and not towards zero", CHECK)
        }
        F::CastNumeric if first.of.may_be(TEXT | BLOB) && role != Role::Compared => {
            ("it casts text such as '5.0' to a real, and not to an integer", "cast to `double precision`")
        }
        F::Substring if first.of.may_be(BLOB) => ("it takes a blob for text", "use `hex` first"),
        F::Substring
            if !is_positive(&arguments[1])
                && arguments[1]
                    .constant_integer()
                    .is_none_or(|it| it < 0 && arguments.len() > 2 || it == 0) =>
        {
            ("a start before the beginning of the text does not use up the length", CHECK)
        }
        F::Length if first.of.sort() == Some(BLOB) => return None,
        F::Length | F::Substring | F::Instr if is_free_text(first) => {
            ("it counts an emoji, or any other character above U+FFFF, as two", CHECK)
        }
        F::JsonKeys if role != Role::Searched => ("it lists keys that are whole numbers first", CHECK),
        F::Add | F::Subtract | F::Multiply
            if arguments.iter().any(|it| it.of.is_wide) && typed.of.may_be(INTEGER) =>
        {
            ("a result that overflows 64 bits stays an integer", "cast one side to `double precision`")
        }
        F::Equal | F::NotEqual | F::Less | F::LessOrEqual | F::Greater | F::GreaterOrEqual | F::InList
            if arguments.iter().filter(|it| it.of.may_be(BLOB)).count() > 1 =>
        {
            ("it cannot compare two blobs, and syncs nothing", "put both sides in `hex(…)`")
        }
        F::Equal | F::NotEqual | F::Less | F::LessOrEqual | F::Greater | F::GreaterOrEqual | F::Is => {
            // The text 'null' for NULL matters to `=` only if the other side may be that text too.
            let may_match =
                |it: &Typed| is_entry(it) || it.of.is_json() || it.function() == Some(F::LegacyJsonValue);
            return [(first, &arguments[1]), (&arguments[1], first)].into_iter().find_map(|(side, other)| {
                let extraction =
                    side.function().filter(|it| is_extraction(*it) && !is_entry(&side.arguments[0]))?;
                let role =
                    if function != F::Equal || may_match(other) { Role::Value } else { Role::Compared };
                path(extraction, &side.arguments[0], &side.arguments[1], role)
            });
        }
        _ if is_extraction(function) && !is_entry(first) => {
            return path(function, first, &arguments[1], role);
        }
        _ => return None,
    })
}

/// A claim or parameter as it is. One that a query casts to an integer is meant to be whole.
fn is_a_request_value(typed: &Typed) -> bool {
    typed.function().is_some_and(is_extraction) && reads_the_request(typed)
}

/// A pair that stands for a row of `json_each`, or an element that a query looks into.
fn is_entry(typed: &Typed) -> bool {
    matches!(typed.expr, Expr::Leaf(Term::Element(_)))
}

fn path(function: Function, json: &Typed, selector: &Typed, role: Role) -> Option<Difference> {
    use Function as F;
    const PLAIN: &str = "write one `->` for each step, with a key or an index from 0";
    if let Some(index) = selector.constant_integer() {
        let there =
            "an index is also a key of an object or a place in a string, and never counts from the end";
        return (index < 0 || json.of.is_known() && !json.of.is_array()).then_some((there, CHECK));
    }
    let Some(path) = selector.constant_text() else {
        return Some(("it reads some paths otherwise, and this one is computed", "use a constant"));
    };
    let is_legacy = matches!(function, F::LegacyJsonField | F::LegacyJsonValue);
    let steps: Vec<_> = match path.strip_prefix('$') {
        Some(rest) if rest.contains(['[', '"']) => {
            return Some(("it splits a path at dots alone, so brackets and quotes find nothing", PLAIN));
        }
        Some(rest) => rest.split('.').skip(1).collect(),
        None if is_legacy => path.split('.').collect(),
        None => vec![path],
    };
    let is_index = |step: &&str| step.parse::<i64>().is_ok() && !json.of.is_array();
    // A request's top level is always an object.
    let is_request = matches!(json.expr, Expr::Leaf(Term::Document(_)));
    let mut of_any_json = steps.iter().skip(is_request.into());
    if of_any_json.any(|step| BUILT_IN_MEMBERS.contains(step) || is_index(step)) {
        return Some(("it also finds this key in an array or a string, as JavaScript does", CHECK));
    }
    let shows_null = matches!(function, F::JsonField | F::LegacyJsonValue);
    let is_harmless = is_request && matches!(role, Role::Searched | Role::Compared);
    (shows_null && steps.len() != 1 && !is_harmless)
        .then_some(("a path that passes through a JSON null gives the text 'null'", PLAIN))
}

/// Whether this looks for what may be NULL in what may be no array.
fn fails_for_a_null(typed: &Typed) -> bool {
    matches!((typed.function(), &typed.arguments[..]), (Some(Function::InJson), [needle, array])
        if needle.of.may_be(NULL) && array.of.is_known() && !array.of.is_array())
}

/// Whether some part looks for a value in what may be no array.
fn may_search_in_vain(typed: &Typed) -> bool {
    let arrays = match typed.function() {
        Some(Function::InJson) => &typed.arguments[1..],
        Some(Function::Overlaps) => &typed.arguments[..],
        _ => &[],
    };
    let may_fail = |it: &Typed| it.of.is_known() && !it.of.is_array() && it.expr.as_literal().is_none();
    arrays.iter().any(may_fail) || typed.arguments.iter().any(may_search_in_vain)
}

/// `unstable_sqlite_expression_engine`.
fn with_sqlite(typed: &Typed, role: Role) -> Option<Difference> {
    use Function as F;
    let (function, arguments) = (typed.function()?, &typed.arguments[..]);
    let is_real = |of: &Type| of.may_be(REAL) || of.is_double && of.may_be(INTEGER);
    let is_cast = |typed: &Typed| {
        matches!(typed.function(), Some(F::CastText | F::CastInteger | F::CastReal | F::CastNumeric))
    };
    Some(match function {
        F::CastText | F::CastBlob | F::Concat | F::Length | F::Hex | F::Instr | F::Substring
            if arguments
                .iter()
                .take(if function == F::Substring { 1 } else { 2 })
                .any(|it| is_real(&it.of)) =>
        {
            ("SQLite writes a real as '3.0', with up to 15 digits", "cast it to an integer first")
        }
        F::Concat | F::CastText if arguments.iter().any(|it| it.of.may_be(BLOB)) => {
            ("SQLite's text functions stop at a zero byte of a blob", "use `hex` first")
        }
        _ if Role::of_argument(typed, 0, role) == Role::Compared
            && arguments.iter().any(is_cast)
            && arguments.iter().any(|it| it.of.may_be(TEXT))
            && arguments.iter().any(|it| it.of.may_be(NUMBER)) =>
        {
            ("SQLite converts what is compared with a CAST to the same type", "cast both sides")
        }
        _ if is_extraction(function) && !is_entry(&arguments[0]) => {
            let is_plain = |key: &str| {
                key.parse::<i64>().is_err() && !key.split('.').skip(1).any(|step| step.parse::<i64>().is_ok())
            };
            if arguments[1].expr.as_literal().is_none()
                || arguments[1].constant_text().is_some_and(|key| !is_plain(key))
            {
                (
                    "SQLite does not take a key for an index",
                    "write `[0]` in a path, or an index without quotes",
                )
            } else {
                return None;
            }
        }
        _ => return None,
    })
}

fn is_a_timestamp_and_a_date(time: &Typed, date: &Typed) -> bool {
    matches!((time.expr, time.of.sql), (Expr::Leaf(Term::Field(..)), Sql::Timestamp { .. }))
        && date.constant_text().is_some_and(|text| text.len() == "2024-03-06".len())
}

fn with_either(typed: &Typed, role: Role, query: &Query) -> Option<Difference> {
    use Function as F;
    let (function, arguments) = (typed.function()?, &typed.arguments[..]);
    let first = &arguments[0];
    let has_a_double = arguments.iter().any(|it| it.of.is_double && it.of.may_be(INTEGER));
    let is_time = |it: &Typed| it.of.sql.is_time();
    let is_last_day = |it: &Typed| matches!(it.constant_text(), Some(text) if text.ends_with("infinity") || text.starts_with("9999-12-31"));
    Some(match function {
        _ if function != F::Coalesce
            && function != F::Case
            && arguments.iter().any(is_time)
            && arguments.iter().any(is_last_day) =>
        {
            (
                "`infinity` is the end of 9999, and `-infinity` the start of the year 0",
                "for both, write `>= '9999-12-31'`",
            )
        }
        F::Divide | F::Remainder
            if has_a_double && arguments.iter().all(|it| it.of.may_be(INTEGER | TEXT)) =>
        {
            (
                "it takes numbers from requests and arrays for reals, so 3 / 2 is 1.5",
                "cast to integer or `double precision` first",
            )
        }
        F::Typeof if has_a_double => ("it takes numbers from requests and arrays for reals", CHECK),
        F::JsonField | F::LegacyJsonField if first.of.is_double && role != Role::Searched => {
            ("it writes a request's whole numbers as 3.0", "use `->>`")
        }
        F::JsonField | F::LegacyJsonField if role == Role::Compared && first.of.is_known() => {
            ("it writes the numbers in the JSON anew before it compares them", "use `->>`")
        }
        F::Or | F::SqlOr
            if query.language == Language::Stream
                && arguments.iter().rev().skip(1).any(may_search_in_vain) =>
        {
            (
                "the later sides of this OR still sync if what follows IN is no array",
                "put the test with IN last",
            )
        }
        F::InJson if role != Role::Condition && fails_for_a_null(typed) => NULL_IN_NO_ARRAY,
        F::Equal if has_a_double && arguments.iter().any(|it| it.of.is_wide && it.of.may_be(INTEGER)) => (
            "it rounds a number above 2^53 in a request or an array, which can match another's rows",
            "if the numbers can be that large, send them as text and cast them to integer",
        ),
        F::Greater | F::LessOrEqual if is_a_timestamp_and_a_date(first, &arguments[1]) => AT_MIDNIGHT,
        F::Less | F::GreaterOrEqual if is_a_timestamp_and_a_date(&arguments[1], first) => AT_MIDNIGHT,
        F::Datetime | F::Unixepoch => {
            let modifiers: Vec<_> = arguments[1..].iter().filter_map(Typed::constant_text).collect();
            let is_ordered =
                modifiers.len() < 2 || modifiers[0] == "unixepoch" && modifiers[1] != "unixepoch";
            let is_safe = is_time(first)
                || first.function() == Some(F::Datetime)
                || !first.of.may_be(TEXT | REAL) && modifiers.first() == Some(&"unixepoch");
            if is_ordered && (is_safe || !first.of.is_known()) {
                return None;
            }
            ("it reads text and fractions as times by JavaScript's rules, and wants 'unixepoch' first", CHECK)
        }
        F::StX | F::StY | F::StAsText | F::StAsGeoJson if first.of.may_be(NUMBER) => {
            ("it gives NULL for a number, and here the row fails and is left out", "pass a geometry")
        }
        F::Not | F::SqlNot if fails_for_a_null(first) => NULL_IN_NO_ARRAY,
        F::Overlaps
            if query.dialect == Dialect::Classic
                && arguments.iter().all(|it| it.expr.as_literal().is_none()) =>
        {
            ("a null in one array matches a null in the other", "keep nulls out of one of them")
        }
        F::JsonValue
            if query.dialect == Dialect::Classic
                && query.language != Language::Data
                && first.expr == &Expr::Leaf(Term::Document(Document::Connection))
                && arguments[1]
                    .constant_text()
                    .is_some_and(|path| path.starts_with('$') && path.matches('.').count() > 1) =>
        {
            (
                "`parameter` of a connection finds nothing below the top level",
                "write `parameters() -> 'a' ->> 'b'`",
            )
        }
        _ => return None,
    })
}

fn may_order_a_claim_as_text(typed: &Typed) -> bool {
    use Function::{Greater, GreaterOrEqual, Less, LessOrEqual};
    let (Some(Less | LessOrEqual | Greater | GreaterOrEqual), [a, b]) =
        (typed.function(), &typed.arguments[..])
    else {
        return false;
    };
    reads_the_request(typed)
        && (a.of.may_be(TEXT) && b.of.may_be(NUMBER) || a.of.may_be(NUMBER) && b.of.may_be(TEXT))
}

fn equates_the_user_with_a_number(typed: &Typed) -> bool {
    let (Some(Function::Equal | Function::Is | Function::InList), [first, rest @ ..]) =
        (typed.function(), &typed.arguments[..])
    else {
        return false;
    };
    let meets = |id: &Typed, other: &Typed| {
        // A definition's queries share their buckets, so one of them can give the integer's bucket to all.
        let is_shared = matches!(id.expr, Expr::Leaf(Term::Parameter(_))) && is_entry(other);
        id.choices().iter().any(|it| it.of.may_be_subject)
            && (other.of.sort() == Some(NUMBER)
                || is_shared && other.of.is_known() && other.of.may_be(NUMBER))
    };
    rest.iter().any(|other| meets(first, other) || meets(other, first))
}

/// `polarity` is `None` unless `test` is a condition.
pub fn check_claims(test: &Scalar, polarity: Option<Polarity>, span: &Span, report: &mut Report) {
    let is_word =
        |it: &Scalar| matches!(it.as_literal(), Some(Value::Text(word)) if spelt_number(word).is_none());
    let converts = |it: &Scalar| match it {
        Expr::Call(Function::Loosely, arguments) if let Expr::Call(_, sides) = &arguments[0] => {
            !is_word(&sides[0]) && !sides[1..].iter().all(is_word)
        }
        _ => false,
    };
    let is_claim = |term: &Term| matches!(term, Term::Document(_));
    let heeding = heeding_claims(test, polarity, &is_claim, Scalar::is_subject);
    if heeding.calls(Function::IsSet) {
        let there = "a flag that is text, such as 'true', is false, and here it is set";
        report.differs(span, there, "check that the flag is sent as true or false");
    }
    if heeding.any_part(&converts) {
        let there = "a claim of '1' differs from 1, and here text counts as the number that it spells";
        report.differs(span, there, "cast the claim, as in `CAST(auth.parameter('level') AS integer)`");
    }
}

pub fn check_entry_names(query: &Query, tables: &[&SourceTable], report: &mut Report) {
    for (_, name) in query.notes.iter().filter(|(form, _)| *form == Form::EntryInEntry) {
        if tables.iter().any(|it| it.schema == "public" && name.value == Expr::text(&it.name)) {
            let there = "inside a `with` entry, it reads the table of this name, and not the other entry";
            report.differs(
                &name.span,
                there,
                "for the table, put `public.` before it; otherwise rename the entry",
            );
        }
    }
}
