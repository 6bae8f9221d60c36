//! An expression with the type of each of its parts, and the table's entry for each call.

use bucketsync_model::Value;

use super::letters::{Letters, depends_on_the_session, is_any_text_of_the_session};
use super::storage;
use super::table::{self, Entry, Operand};
use super::types::{Cast, Database, NULL, NUMBER, Origin, Sql, TEXT, Type};
use crate::expr::{Expr, Function as F, Mark};
use crate::source_types::{Quirks, ValueOptions};

/// What an expression's leaves stand for.
pub trait Leaves<'t, Leaf> {
    fn type_of(&self, leaf: &Leaf) -> Type<'t>;

    fn options(&self) -> ValueOptions;

    /// Whether the query wrote `json_extract` for this `->>`, whose path is computed and so has no mark. Only refusals depend on that.
    fn is_json_extract(&self, _member: &Expr<Leaf>) -> bool {
        false
    }

    /// If this is false, every operator keeps the meaning that it has in SQLite.
    fn has_types(&self) -> bool {
        true
    }
}

pub struct Typed<'e, 't, Leaf> {
    pub expr: &'e Expr<Leaf>,
    pub of: Type<'t>,
    pub arguments: Vec<Self>,
    pub(super) entry: Entry<'t>,
}

impl<'e, 't, Leaf> Typed<'e, 't, Leaf> {
    pub fn new(expr: &'e Expr<Leaf>, leaves: &impl Leaves<'t, Leaf>) -> Self {
        let leaf = |of| Self { expr, of, arguments: Vec::new(), entry: Entry::default() };
        let mut typed = match expr {
            Expr::Literal(literal) => leaf(Type::of_constant(&literal.0)),
            Expr::Leaf(term) => leaf(leaves.type_of(term)),
            Expr::Call(F::Finite, constant) => return Self::new(&constant[0], leaves),
            Expr::Call(function, arguments) => {
                let mut arguments = Vec::from_iter(arguments.iter().map(|it| Self::new(it, leaves)));
                Self::heed_marks(*function, &mut arguments);
                let operands = Vec::from_iter(arguments.iter().map(Self::operand));
                let entry = table::look_up(*function, &operands, leaves.options());
                Self { expr, of: of_call(*function, &operands, entry.gives), arguments, entry }
            }
        };
        if typed.of.is_of_mysql()
            && typed.of.sql == Sql::Untyped(Origin::Member)
            && (expr.is_json_extract() || leaves.is_json_extract(expr))
        {
            typed.of.is_quoted = true;
        }
        if !leaves.has_types() {
            typed.of.sql = Sql::Unknown;
        }
        typed
    }

    /// Gives each constant that was written as a real that type. A constant is of no source, so the other operands tell whose rules apply.
    fn heed_marks(function: F, operands: &mut [Self]) {
        let database = operands.iter().map(|it| it.of.database).max().unwrap_or_default();
        // Beside any other number, Postgres widens a real of 32 bits.
        let stays_single = function.chooses() || operands.iter().any(|it| it.of.sql == Sql::Single);
        // A NULL's type matters only where it widens another choice.
        let has = |test: fn(Sql) -> bool| operands.iter().any(|it| test(it.of.sql));
        let (has_an_integer, has_a_numeric) =
            (has(|it| it == Sql::Integer), has(|it| matches!(it, Sql::Numeric(_))));
        let has_a_number = has_a_numeric || has(|it| matches!(it, Sql::Integer | Sql::Decimal | Sql::Single));
        let is_heeded = |it: &&mut Self| match (it.of.sql, it.expr.mark()) {
            (Sql::Null, Mark::Exact) => function.chooses() && has_an_integer && !has_a_numeric,
            (Sql::Null, mark) => function.chooses() && has_a_number && mark > Mark::Exact,
            (sql, _) => sql == Sql::Decimal,
        };
        for operand in operands.iter_mut().filter(is_heeded) {
            operand.of.sql = match (operand.expr.mark(), database) {
                (Mark::Single, Database::Postgres) if stays_single => Sql::Single,
                (Mark::Single | Mark::Double, Database::Postgres | Database::MySql)
                | (Mark::Exponent, Database::MySql) => Sql::Real,
                _ => Sql::Decimal,
            };
        }
    }

    pub(super) fn operand(&self) -> Operand<'e, 't> {
        let has_choices = matches!(self.function(), Some(F::Case | F::Coalesce | F::Nullif));
        let choices = if has_choices { self.choices() } else { Vec::new() };
        Operand {
            of: self.of,
            constant: self.expr.as_literal(),
            is_boolean_constant: matches!(self.expr, Expr::Literal(it) if it.is_boolean()),
            is_json_extract: self.expr.is_json_extract(),
            function: self.function(),
            choices: choices.into_iter().map(Self::operand).collect(),
            cast_from: matches!(self.function(), Some(F::CastTimestamptz | F::CastDate | F::CastReal))
                .then(|| self.arguments[0].operand().into()),
        }
    }

    /// Whether MySQL sorts its values by the collation of the session.
    pub fn is_sorted_by_the_session(&self) -> bool {
        let operand = self.operand();
        depends_on_the_session([&operand; 2], table::Comparison::Below)
    }

    /// Whether MySQL takes its values for equal by that collation.
    pub fn is_grouped_by_the_session(&self) -> bool {
        is_any_text_of_the_session(&self.operand())
    }

    pub fn function(&self) -> Option<F> {
        if let Expr::Call(function, _) = self.expr { Some(*function) } else { None }
    }

    pub fn constant_text(&self) -> Option<&'e str> {
        if let Some(Value::Text(text)) = self.expr.as_literal() { Some(text) } else { None }
    }

    pub fn constant_integer(&self) -> Option<i64> {
        if let Some(Value::Integer(integer)) = self.expr.as_literal() { Some(*integer) } else { None }
    }

    /// The values that it can give, through `CASE`, `coalesce` and `nullif`.
    pub fn choices(&self) -> Vec<&Self> {
        match self.function() {
            Some(F::Coalesce) => self.arguments.iter().flat_map(Self::choices).collect(),
            Some(F::Case) => {
                self.arguments.chunks(2).filter_map(<[_]>::last).flat_map(Self::choices).collect()
            }
            Some(F::Nullif) => self.arguments[0].choices(),
            _ => vec![self],
        }
    }
}

/// Adds to the type that the table `gives` whatever any call has from its operands.
fn of_call<'t>(function: F, operands: &[Operand<'_, 't>], gives: Type<'t>) -> Type<'t> {
    let types = Vec::from_iter(operands.iter().map(|it| it.of));
    let values = types.iter().enumerate().filter(|(nth, _)| !function.tests_argument(*nth, types.len()));
    let any = |test: fn(&Type) -> bool| values.clone().any(|(_, it)| test(it));
    let passes_on =
        matches!(function, F::Case | F::Coalesce | F::Nullif | F::CastNumeric) || function.computes();
    let reads_json = function.extraction().is_some() || function.prepares_an_array();
    let mut of = Type {
        kinds: storage::of_call(function, &types, gives.sql),
        database: types.iter().map(|it| it.database).max().unwrap_or_default(),
        place: types.iter().fold(Default::default(), |place, it| it.place.with(place)),
        is_requested: types.iter().any(|it| it.is_requested),
        is_double: (passes_on || reads_json) && any(|it| it.is_double),
        is_wide: (passes_on || matches!(function, F::CastInteger | F::CastText | F::Concat))
            && any(|it| it.is_wide),
        has_many_digits: gives.has_many_digits
            || (passes_on || function == F::CastInteger) && any(|it| it.has_many_digits),
        is_quoted: matches!(function, F::Case | F::Coalesce | F::Nullif) && any(|it| it.is_quoted),
        is_binary_json: matches!(gives.sql, Sql::Json(_))
            && function != F::JsonEntries
            && any(|it| it.is_binary_json),
        quirks: {
            let all = values.clone().fold(Quirks::default(), |all, (_, it)| all.with(it.quirks));
            Quirks {
                is_compared_otherwise: passes_on && function != F::CastNumeric && all.is_compared_otherwise,
                has_other_text: function.chooses() && all.has_other_text,
            }
        },
        letters: Letters::of_call(function, operands),
        cast: match function {
            F::CastText if types[0].is_of_mysql() => match types[0].text.collation {
                Some(collation) if !collation.is_mysqls_default() => Cast::OfCollatedText,
                _ => types[0].cast.max(Cast::Plain),
            },
            // A request is of no database, so what it meets tells whose cast this is.
            F::CastText if types[0].is_requested => Cast::Plain,
            _ if function.makes_text() || function.chooses() => {
                values.clone().map(|(_, it)| it.cast).max().unwrap_or_default()
            }
            _ => Cast::Nothing,
        },
        is_subject: false,
        may_be_subject: false,
        is_zero_null: false,
        is_year: function.chooses()
            && gives.is_year
            && (function == F::Nullif || !any(|it| !it.is_year && it.sql != Sql::Null)),
        is_running: function == F::Now || gives.sql.is_time() && any(|it| it.is_running),
        subsecond_digits: match (function, gives.sql) {
            (F::Nullif, _) => types[0].subsecond_digits,
            (F::DateTrunc, _)
                if !operands[1].text().is_none_or(|it| it.contains("micro") || it.contains("milli")) =>
            {
                0
            }
            // Whole seconds are the same.
            (F::Unixepoch, Sql::Integer) | (_, Sql::Date) => 0,
            (F::Epoch | F::Unixepoch, _)
            | (
                _,
                Sql::Time
                | Sql::Timestamp { .. }
                | Sql::TimestampText
                | Sql::Moment
                | Sql::Untyped(_)
                | Sql::Json(_),
            ) => values.clone().map(|(_, it)| it.subsecond_digits).max().unwrap_or(0),
            _ => 0,
        },
        ..gives
    };
    // The standard for tokens gives these claims their types. A node makes text of a `sub` that is a number.
    if let (F::JsonValue | F::LegacyJsonValue, [claims, key]) = (function, operands)
        && (claims.of.sql, claims.function) == (Sql::Json(Origin::Claim), None)
    {
        match key.text().map(|it| it.strip_prefix("$.").unwrap_or(it)) {
            Some("sub") => {
                (of.is_subject, of.may_be_subject, of.kinds, of.is_double) = (true, true, TEXT, false)
            }
            Some("iat" | "exp" | "nbf") => (of.sql, of.kinds) = (Sql::Number, NUMBER | NULL),
            _ => {}
        }
    }
    of
}
