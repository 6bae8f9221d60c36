//! The table's rows for functions of text, blobs and geometries.

use bucketsync_model::Value;

use super::super::letters::depends_on_the_session;
use super::super::types::{Case, Database, Origin, Sql, TextRules, Type};
use super::advice;
use super::entry::{Comparison, Entry, Flaw, Harm, Operand, Read, is_on_a_node};
use crate::expr::{Collation, Function as F};
use crate::source_types::{TypeModifier, ValueOptions};

pub fn entry<'t>(function: F, operands: &[Operand<'_, 't>], options: ValueOptions) -> Option<Entry<'t>> {
    let first = &operands[0];
    let is_text = matches!(first.of.sql, Sql::Null | Sql::Text | Sql::Untyped(_));
    match (function, first.of.sql) {
        (F::Hex, sql) if first.of.is_of_mysql() && sql.is_number() && !first.of.is_bits => {
            Some(Entry::giving(Sql::Text).by(F::HexOfNumber).appending((sql == Sql::Decimal).into()))
        }
        (F::Hex, sql)
            if first.of.is_of_mysql()
                && (first.of.is_bits || sql.is_time() && sql != Sql::Date || first.of.is_json()) =>
        {
            let what = "of which MySQL's `hex` makes other digits than queries do";
            let fix =
                if first.of.is_bits { "write `CAST(COLUMN AS integer)`" } else { "use the value itself" };
            Some(Entry {
                flaw: Some(Flaw::of(&first.of, Harm::OtherSpelling, what, fix)),
                ..Entry::giving(Sql::Text)
            })
        }
        // MySQL encodes the text that it makes of the choices.
        (F::Hex, Sql::Mixed) if first.of.is_of_mysql() => None,
        (F::Hex, _) if first.of.is_quoted => Some(Entry {
            flaw: Some(Flaw::of(&first.of, Harm::OtherSpelling, advice::QUOTED.0, advice::QUOTED.1)),
            ..Entry::giving(Sql::Text)
        }),
        (F::Hex, Sql::Untyped(Origin::Member)) if first.of.is_of_mysql() => {
            Some(Entry::giving(Sql::Text).reading([Read::MemberText]))
        }
        // No source has these with this meaning. They read a value as tablets get it.
        (F::Hex | F::Base64 | F::Typeof, _) => Some(Entry::giving(Sql::Text)),
        (F::StX | F::StY, _) => Some(Entry::giving(Sql::Real)),
        (F::StAsText | F::StAsGeoJson, _) => Some(Entry::giving(Sql::Text)),
        (F::CastBlob | F::UuidBlob, Sql::Blob | Sql::Uuid | Sql::Integer) => Some(Entry::giving(Sql::Blob)),
        (F::CastBlob | F::UuidBlob, _) => is_text.then(|| Entry::giving(Sql::Blob)),
        (F::Length, Sql::Blob) => Some(Entry::giving(Sql::Integer)),
        (F::Substring, Sql::Blob) => substring(Entry::of_type(first.of), operands),
        (F::CastText, Sql::Blob) => {
            let is_bytea = first.of.database == Database::Postgres && first.of.column.is_some();
            let what =
                "which Postgres writes in a form that depends on the session, and queries read as UTF-8";
            let flaw = is_bytea.then(|| {
                Flaw::of(&first.of, Harm::IsOfPowerSync, what, "write `hex(COLUMN)` or `base64(COLUMN)`")
            });
            Some(Entry { flaw, ..Entry::giving(Sql::Text).reading([Read::Through(&[F::Utf8])]) })
        }
        // The plan's fit has a node read the source's text of a member that it extracts.
        (F::CastText, Sql::Untyped(Origin::Member)) if first.is_extracted_on_a_node() => {
            of_texts(function, operands).map(|entry| entry.reading([]))
        }
        (F::Trim | F::Ltrim | F::Rtrim, _)
            if operands.iter().any(|it| it.of.is_of_mysql())
                && operands
                    .get(1)
                    .is_some_and(|it| it.text().is_none_or(|text| text.chars().count() != 1)) =>
        {
            let what = "from which MySQL trims a whole word, and queries each of its letters";
            let fix = "trim one letter, or write `CASE WHEN COLUMN LIKE 'word%' THEN substring(COLUMN, 5) ELSE COLUMN END`";
            Some(Entry {
                flaw: Some(Flaw::of(&first.of, Harm::OtherValue, what, fix)),
                ..of_texts(function, operands)?
            })
        }
        (F::CastText, Sql::Timestamp { .. }) => {
            Some(Entry::of_type(Type { sql: Sql::TimestampText, ..first.of }))
        }
        // Only a whole column of JSON has the source's spaces.
        (F::CastText, Sql::Json(_)) if first.of.column.is_some() && !first.of.is_of_mysql() => {
            Some(Entry::giving(Sql::Text))
        }
        (F::CastText, Sql::Other | Sql::Interval) => {
            let has_other_text = first.of.column.is_some_and(|it| it.has_other_text_when_cast(options));
            let flaw = has_other_text.then(|| {
                let what = "of which the source makes other text than queries do";
                let fix = "to sync it, leave the cast out; to compare the text that tablets get, put both sides in `hex(…)`";
                Flaw::of(&first.of, Harm::OtherSpelling, what, fix)
            });
            Some(Entry { flaw, ..Entry::giving(Sql::Text) })
        }
        (F::Substring, Sql::Timestamp { .. } | Sql::TimestampText | Sql::Moment)
            if is_within_a_date_or_time(&operands[1..]) =>
        {
            let text = TextRules { is_part_of_a_time: true, ..TextRules::default() };
            Some(Entry::of_type(Type { text, ..Type::new(Sql::Text, 0) }))
        }
        (F::Substring, _) => substring(of_texts(function, &operands[..1])?, operands),
        (F::SplitPart, _) if is_a_count(&operands[2]) => of_texts(function, &operands[..2]),
        (F::SplitPart, _) => None,
        _ if function.makes_text() || matches!(function, F::Length | F::Instr) => {
            of_texts(function, operands)
        }
        _ => None,
    }
}

/// Postgres's casts to `boolean` and `uuid`. The other sources lack them, so there they take only a request's values.
pub fn parsed<'t>(function: F, of: &Type<'t>) -> Option<Entry<'t>> {
    let gives = if function == F::CastUuid { Sql::Uuid } else { Sql::Boolean };
    let read = match of.sql {
        _ if of.database != Database::Postgres => return None,
        Sql::Untyped(Origin::Member) => Read::MemberText,
        Sql::Null | Sql::Text | Sql::Padded(_) | Sql::Untyped(_) => Read::AsIs,
        Sql::Integer if gives == Sql::Boolean => Read::AsIs,
        sql if sql == gives => Read::AsIs,
        _ => return None,
    };
    Some(Entry::giving(gives).reading([read]))
}

/// The sources agree on a start from 1 and a length from 0. For any other, each has an operator of its own, and a node has none.
fn substring<'t>(entry: Entry<'t>, operands: &[Operand<'_, 't>]) -> Option<Entry<'t>> {
    let (database, start) = (operands.iter().map(|it| it.of.database).max()?, operands[1].constant);
    let is_plain =
        |(count, least): (&Operand, i64)| matches!(count.constant, Some(Value::Integer(it)) if *it >= least);
    match (database, start) {
        _ if !operands[1..].iter().all(is_a_count) => None,
        _ if operands[1..].iter().zip([1, 0]).all(is_plain) || is_on_a_node(operands) => Some(entry),
        // The query was most likely written for SQLite, which counts these otherwise.
        (Database::Postgres, Some(Value::Integer(..0))) | (Database::MySql, Some(Value::Integer(0))) => None,
        (Database::Postgres, _) => Some(entry.by(F::SubstringOfPostgres)),
        (Database::MySql, _) => Some(entry.by(F::SubstringOfMySql)),
        (Database::MongoDb, _) if operands[1..].iter().all(|it| it.constant.is_some()) => Some(entry),
        (Database::MongoDb, _) => Some(entry.by(F::SubstringWithin)),
    }
}

/// Whether this start and length keep to the date of a timestamp, or to its hours, minutes and seconds. Those are written alike everywhere.
fn is_within_a_date_or_time(range: &[Operand]) -> bool {
    let [Some(&Value::Integer(start @ 1..=19)), Some(&Value::Integer(length @ 0..=19))] =
        Vec::from_iter(range.iter().map(|it| it.constant))[..]
    else {
        return false;
    };
    start + length <= 11 || start >= 12 && start + length <= 20
}

fn is_a_count(operand: &Operand) -> bool {
    matches!(operand.of.sql, Sql::Null | Sql::Integer | Sql::Number | Sql::Untyped(_))
}

/// How a function of text gets an operand's text, if that is the text that the source has or that tablets get.
pub fn as_text(of: &Type) -> Option<Read> {
    Some(match of.sql {
        _ if of.is_bits || of.is_quoted || of.quirks.has_other_text => return None,
        Sql::Null | Sql::Quoted | Sql::Text | Sql::Uuid | Sql::Enum(_) | Sql::Integer | Sql::Numeric(_) => {
            Read::AsIs
        }
        Sql::Decimal if of.is_year => Read::Through(&[F::YearAsText]),
        Sql::Date => Read::AsIs,
        Sql::Boolean if of.is_of_mysql() => Read::AsIs,
        Sql::Padded(_) => Read::Through(&[F::Rtrim]),
        Sql::Untyped(Origin::Member) => Read::MemberText,
        Sql::Untyped(_) => Read::AsIs,
        // MySQL's decimals lose the zeros at their ends.
        Sql::Decimal
            if of
                .column
                .is_some_and(|it| matches!(it.modifier, TypeModifier::Scale(0) | TypeModifier::Year)) =>
        {
            Read::AsIs
        }
        _ => return None,
    })
}

/// Whether MySQL would choose between a column's collation and that of the session, which a cast has, and only one of them pads.
pub fn mixes_paddings<'a, 'e: 'a, 't: 'a>(
    mut texts: impl Iterator<Item = &'a Operand<'e, 't>> + Clone,
) -> bool {
    texts.clone().any(|it| it.of.is_cast_in_mysql())
        && texts.any(|it| it.of.text.collation.is_some_and(|it| it.ignores_padding))
}

fn of_texts<'t>(function: F, texts: &[Operand<'_, 't>]) -> Option<Entry<'t>> {
    let mut rules = texts.iter().fold(TextRules::default(), |rules, it| rules.with(it.of.text));
    rules.has_two_collations |= function == F::Concat && mixes_paddings(texts.iter());
    let mut reads = Vec::from_iter(texts.iter().map(|it| as_text(&it.of).unwrap_or_default()));
    let unlisted = texts.iter().find(|it| as_text(&it.of).is_none());
    // A constant such as 5.0 has lost its zeros.
    let has_a_fraction =
        |it: &Operand| it.choices.iter().any(|it| matches!(it.constant, Some(Value::Real(_))));
    if texts.iter().any(|it| matches!(it.of.sql, Sql::Numeric(_)) && has_a_fraction(it)) {
        return None;
    }
    let folds = rules.collation.is_some_and(|it| it.folding.ignores_case());
    match function {
        F::Instr | F::Replace | F::SplitPart if rules.case != Case::Exact => return None,
        F::Instr if folds && texts.iter().any(|it| it.of.database == Database::MongoDb) => {
            reads.fill(Read::Through(&[F::Lower]))
        }
        F::Instr if depends_on_the_session([&texts[0], &texts[1]], Comparison::Pattern) => return None,
        F::Instr if folds || rules.has_two_collations => return None,
        // What MySQL casts to text has the collation of the session.
        F::Instr
            if rules.sorts_by_language
                && rules.collation.is_none()
                && texts.iter().any(|it| it.of.is_of_mysql()) =>
        {
            return None;
        }
        _ => {}
    }
    let flaw = match unlisted.map(|it| it.of) {
        None => None,
        Some(of) if of.is_quoted => {
            Some(Flaw::of(&of, Harm::OtherSpelling, advice::QUOTED.0, advice::QUOTED.1))
        }
        // A time's or a real's text depends on the session, so an id may have the one that tablets get. A boolean's does not.
        Some(of) if of.sql == Sql::Boolean && of.database == Database::Postgres => Some(Flaw::of(
            &of,
            Harm::OtherValue,
            "of which the source makes other text than queries do",
            "for 1 and 0, write `CAST(COLUMN AS integer)`; for words, `CASE WHEN COLUMN THEN 'true' ELSE 'false' END`",
        )),
        Some(of) if of.sql.is_number() || of.sql.is_time() || matches!(of.sql, Sql::Mixed | Sql::Time) => {
            Some(Flaw::of(
                &of,
                Harm::OtherSpelling,
                "of which the source makes other text than queries do",
                match of.sql {
                    Sql::Mixed => "cast each of the choices to text",
                    sql if sql.is_time() => {
                        "use the time itself, or a part such as `substring(COLUMN, 1, 10)`"
                    }
                    _ => "use the value itself, or cast it to integer first",
                },
            ))
        }
        Some(_) => return None,
    };
    // Text that is made of another type has the default collation.
    let is_made = |it: &Operand| it.constant.is_none() && !matches!(it.of.sql, Sql::Text | Sql::Untyped(_));
    rules.sorts_by_language |= texts.iter().any(is_made);
    // What MySQL's `->>` gives has the collation `utf8mb4_bin`, which pads. A column's own prevails.
    let is_member = |it: &Operand| it.of.is_of_mysql() && it.of.sql == Sql::Untyped(Origin::Member);
    if function != F::CastText && texts.iter().any(is_member) {
        rules.collation.get_or_insert(Collation::OF_MEMBERS);
    }
    // A cast has the session's collation. One that ignores case is near that, and stays for the configs that may have such a cast.
    if function == F::CastText && texts[0].of.is_of_mysql() {
        rules.collation.take_if(|it| !it.folding.ignores_case());
    }
    // Functions of `citext` give plain text.
    if rules.case == Case::Ignored {
        rules.case = Case::Exact;
    }
    let gives = match function {
        F::Length | F::Instr => Type::new(Sql::Integer, 0),
        _ => {
            let has_rules = |it: &&Operand| it.of.text != TextRules::default();
            let blamed = texts.iter().rev().filter(has_rules).max_by_key(|it| it.of.text.case);
            Type { text: rules, column: blamed.and_then(|it| it.of.column), ..Type::new(Sql::Text, 0) }
        }
    };
    Some(Entry { flaw, ..Entry::of_type(gives).reading(reads) })
}
