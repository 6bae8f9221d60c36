//! Works out which kinds of value an expression can have.

use std::collections::{BTreeMap, HashSet};

use bucketsync_model::Value;

use super::super::branch::Branch;
use super::super::query::{Query, Scalar, Source, SourceId, Term};
use crate::expr::{Expr, Function, Kind, Literal, Time};
use crate::plan::Document;
use crate::selection::Field;
pub use crate::source_types::{ColumnType, Nuance, SourceColumn, SourceTable};

/// A set of SQLite's storage classes.
pub type Kinds = u8;
pub const NULL: Kinds = 1;
pub const INTEGER: Kinds = 2;
pub const REAL: Kinds = 4;
pub const TEXT: Kinds = 8;
pub const BLOB: Kinds = 16;
/// The value depends on a column that is not known.
const UNKNOWN: Kinds = 32;
pub const NUMBER: Kinds = INTEGER | REAL;
const JSON_MEMBER: Kinds = NULL | NUMBER | TEXT;

#[derive(Clone, Copy, Default)]
pub struct Type<'t> {
    kinds: Kinds,
    /// The column that the value is, or is an element of.
    pub column: Option<&'t SourceColumn>,
    pub class: Option<&'t ColumnType>,
    pub is_subject: bool,
    /// Whether PowerSync holds it as a double even if it is whole, as it does a request's numbers.
    pub is_double: bool,
    /// Whether it is a `bigint`, or computed from one.
    pub is_wide: bool,
}

impl<'t> Type<'t> {
    fn plain(kinds: Kinds) -> Self {
        Self { kinds, ..Self::default() }
    }

    fn of_class(class: &'t ColumnType, is_nullable: bool) -> Self {
        let kind = match class {
            ColumnType::Boolean | ColumnType::Integer | ColumnType::BigInteger => INTEGER,
            ColumnType::Float => REAL,
            ColumnType::Blob => BLOB,
            _ => TEXT,
        };
        Self {
            class: Some(if *class == ColumnType::IsoTimestamp { &ColumnType::Timestamp } else { class }),
            is_wide: *class == ColumnType::BigInteger,
            ..Self::plain(if is_nullable { kind | NULL } else { kind })
        }
    }

    pub fn may_be(&self, kinds: Kinds) -> bool {
        self.kinds & kinds != 0
    }

    pub fn is_known(&self) -> bool {
        !self.may_be(UNKNOWN)
    }

    /// [`NUMBER`], [`TEXT`] or [`BLOB`], if all its values but NULL are of one of them. No two of these compare equal.
    pub fn sort(&self) -> Option<Kinds> {
        let kinds = self.kinds & !NULL;
        [NUMBER, TEXT, BLOB].into_iter().find(|sort| kinds != 0 && kinds & !sort == 0)
    }

    pub fn is(&self, class: &ColumnType) -> bool {
        self.class == Some(class)
    }

    pub fn is_array(&self) -> bool {
        matches!(self.class, Some(ColumnType::Array(_)))
    }

    pub fn nuance(&self) -> Nuance {
        self.column.map_or(Nuance::None, |column| column.nuance)
    }

    /// As conditions and keys read it.
    pub fn tested(self) -> Self {
        if self.nuance() != Nuance::Bits {
            return self;
        }
        Self { kinds: self.kinds & !BLOB | INTEGER, class: Some(&ColumnType::Integer), ..self }
    }

    /// The type of a value that has one type or the other.
    pub fn or(self, other: Self) -> Self {
        let (kinds, is_double) = (self.kinds | other.kinds, self.is_double || other.is_double);
        let is_alike = self.class == other.class && self.is_subject == other.is_subject;
        let common = match self.looseness().zip(other.looseness()) {
            _ if is_alike && self.is(&ColumnType::Json) && self.column.is_none() => other,
            _ if is_alike => self,
            Some((ours, theirs)) => {
                if ours < theirs {
                    other
                } else {
                    self
                }
            }
            None => Self::default(),
        };
        Self { kinds, is_double, is_wide: self.is_wide || other.is_wide, ..common }
    }

    /// How far text is from being compared by its bytes. Where several meet, the furthest may decide.
    fn looseness(&self) -> Option<usize> {
        use ColumnType as C;
        let is_text =
            matches!(self.class?, C::Text | C::CollatedText | C::FoldedText | C::CaselessText | C::LooseText);
        // `lower` leaves a collation in force.
        let class = self.column.map(|it| &it.class).filter(|it| **it == C::LooseText).or(self.class)?;
        [C::Text, C::CollatedText, C::FoldedText, C::CaselessText, C::LooseText]
            .iter()
            .position(|it| is_text && it == class)
    }

    /// The type of this array's elements.
    pub fn element(self) -> Self {
        match self.class {
            Some(ColumnType::Array(class)) if **class != ColumnType::Json => {
                Self { column: self.column, ..Self::of_class(class, true) }
            }
            Some(ColumnType::Json) if matches!(self.nuance(), Nuance::Set(_)) => {
                Self { column: self.column, ..Self::of_class(&ColumnType::CollatedText, true) }
            }
            _ if !self.is_known() => Self::plain(UNKNOWN),
            _ => Self { is_double: self.is_double, ..Self::plain(JSON_MEMBER) },
        }
    }
}

/// An expression with the type of each of its parts.
pub struct Typed<'e, 't> {
    pub expr: &'e Scalar,
    pub of: Type<'t>,
    pub arguments: Vec<Self>,
}

impl Typed<'_, '_> {
    pub fn function(&self) -> Option<Function> {
        if let Expr::Call(function, _) = self.expr { Some(*function) } else { None }
    }

    pub fn constant_text(&self) -> Option<&str> {
        if let Some(Value::Text(text)) = self.expr.as_literal() { Some(text) } else { None }
    }

    pub fn reads(&self, document: Document) -> bool {
        self.expr.any_leaf(|term| *term == Term::Document(document))
    }

    /// The values that it can give, through `CASE` and `coalesce`.
    pub fn choices(&self) -> Vec<&Self> {
        match self.function() {
            Some(Function::Coalesce) => self.arguments.iter().flat_map(Self::choices).collect(),
            Some(Function::Case) => {
                self.arguments.chunks(2).filter_map(<[_]>::last).flat_map(Self::choices).collect()
            }
            Some(Function::Nullif) => self.arguments[0].choices(),
            _ => vec![self],
        }
    }

    fn has_numeric_beside_a_number(&self) -> bool {
        let (numerics, others): (Vec<_>, Vec<_>) = self
            .choices()
            .into_iter()
            .partition(|it| it.function().is_none() && it.of.is(&ColumnType::Numeric));
        let is_number = |it: &&Self| it.of.kinds & !(NUMBER | NULL) == 0;
        !numerics.is_empty()
            && others.iter().all(is_number)
            && others.iter().any(|it| it.expr.as_literal().is_none())
            && !self.expr.calls(Function::Nullif)
            && self.find_column(&|it| it.nuance == Nuance::Single).is_none()
    }

    /// Gives its choices the types that they have once it is bound.
    fn convert_numerics(&mut self) {
        let arm = match self.function() {
            None if self.of.is(&ColumnType::Numeric) => 1,
            Some(Function::Coalesce) => 1,
            Some(Function::Case) => 2,
            _ => return,
        };
        self.of = Type { is_wide: self.of.is_wide, ..Type::plain(self.of.kinds & NULL | NUMBER) };
        self.arguments.chunks_mut(arm).filter_map(<[_]>::last_mut).for_each(Self::convert_numerics);
    }

    /// The first column that it is computed from and that passes `test`.
    pub fn find_column(&self, test: &impl Fn(&SourceColumn) -> bool) -> Option<&SourceColumn> {
        self.of
            .column
            .filter(|it| test(it))
            .or_else(|| self.arguments.iter().find_map(|it| it.find_column(test)))
    }

    /// Whether one table's row is all that it reads. Only then is it [given the source's meaning](crate::Plan::bind_views).
    pub fn is_of_one_row(&self) -> bool {
        let (mut table, mut is_one) = (None, true);
        self.expr.visit_leaves(&mut |term| {
            is_one &= matches!(term, Term::Field(id, _) if table.get_or_insert(*id) == id);
        });
        is_one
    }

    pub fn constant_integer(&self) -> Option<i64> {
        if let Some(Value::Integer(integer)) = self.expr.as_literal() { Some(*integer) } else { None }
    }
}

/// The types of one query's names.
#[derive(Clone)]
pub struct Typing<'t, 'p> {
    /// For each source, the tables that match it.
    tables: Vec<Vec<&'t SourceTable>>,
    /// For each source that is an array, the type of its elements. For a tree, those of its columns.
    elements: Vec<Vec<Type<'t>>>,
    parameters: &'p BTreeMap<&'p str, Type<'t>>,
    not_null: HashSet<Term>,
}

impl<'t, 'p> Typing<'t, 'p> {
    pub fn new(query: &Query, all: &[&'t SourceTable], parameters: &'p BTreeMap<&'p str, Type<'t>>) -> Self {
        let mut typing =
            Self { tables: Vec::new(), elements: Vec::new(), parameters, not_null: HashSet::new() };
        for source in &query.sources.0 {
            let (tables, element) = match source {
                Source::Table(table) => {
                    let matching =
                        all.iter().copied().filter(|it| table.pattern.matches(&it.schema, &it.name));
                    (matching.collect(), Vec::new())
                }
                Source::Each { array, .. } => {
                    (Vec::new(), vec![Type { is_double: true, ..typing.of(array).of.element() }])
                }
                // As in Postgres, the first side of the UNION decides them.
                Source::Tree(tree) => {
                    let first = tree.seeds.first().into_iter().flat_map(|arm| &arm.values);
                    (Vec::new(), first.map(|value| typing.of(value).of).collect())
                }
            };
            typing.tables.push(tables);
            typing.elements.push(element);
        }
        typing
    }

    /// The types of the names in expressions whose only source is this table.
    pub fn of_table(table: &'t SourceTable, parameters: &'p BTreeMap<&'p str, Type<'t>>) -> Self {
        Self { tables: vec![vec![table]], elements: Vec::new(), parameters, not_null: HashSet::new() }
    }

    /// The types within `branch`, which may test columns with `IS NOT NULL`.
    pub fn within(&self, branch: &Branch) -> Self {
        let mut typing = self.clone();
        for test in &branch.tests {
            if let Expr::Call(Function::Not | Function::SqlNot, negated) = &test.value
                && let Expr::Call(Function::Is, sides) = &negated[0]
                && let [Expr::Leaf(term), Expr::Literal(Literal(Value::Null))] = &sides[..]
            {
                typing.not_null.insert(term.clone());
            }
        }
        typing
    }

    pub fn assuming_not_null(&self, term: Term) -> Self {
        let mut typing = self.clone();
        typing.not_null.insert(term);
        typing
    }

    pub fn tables(&self, source: SourceId) -> &[&'t SourceTable] {
        &self.tables[source]
    }

    pub fn of<'e>(&self, expr: &'e Scalar) -> Typed<'e, 't> {
        let (of, arguments) = match expr {
            Expr::Literal(literal) => (of_constant(&literal.0), Vec::new()),
            Expr::Leaf(term) => (self.of_term(term), Vec::new()),
            Expr::Call(Function::Finite, constant) => return self.of(&constant[0]),
            Expr::Call(function, arguments) => {
                let arguments: Vec<_> = arguments.iter().map(|argument| self.of(argument)).collect();
                (Type { is_subject: expr.is_subject(), ..of_call(expr, *function, &arguments) }, arguments)
            }
        };
        let mut typed = Typed { expr, of, arguments };
        if typed.function().is_some_and(|it| it.is_comparison() || it == Function::InList)
            && typed.is_of_one_row()
        {
            typed
                .arguments
                .iter_mut()
                .filter(|it| it.has_numeric_beside_a_number())
                .for_each(Typed::convert_numerics);
        }
        typed
    }

    fn of_term(&self, term: &Term) -> Type<'t> {
        let known = match term {
            Term::Field(id, Field::Column(name)) => {
                let columns = self.tables[*id].iter().filter_map(|table| table.column(name));
                let of = |column: &'t SourceColumn| Type {
                    column: Some(column),
                    ..Type::of_class(&column.class, column.is_nullable)
                };
                columns.map(of).reduce(Type::or)
            }
            Term::Field(..) => Some(Type::plain(TEXT)),
            Term::Element(id) => Some(self.elements[*id][0]),
            Term::Cell(id, column) => self.elements[*id].get(*column).copied(),
            Term::Argument(_) => None,
            Term::Document(_) => Some(Type { is_double: true, ..Type::of_class(&ColumnType::Json, false) }),
            Term::Parameter(name) => self.parameters.get(name.as_str()).copied(),
        };
        let of = known.unwrap_or(Type::plain(UNKNOWN));
        if self.not_null.contains(term) { Type { kinds: of.kinds & !NULL, ..of } } else { of }
    }
}

fn of_constant(value: &Value) -> Type<'static> {
    Type::plain(match value {
        Value::Null => NULL,
        Value::Integer(_) => INTEGER,
        Value::Real(_) => REAL,
        Value::Text(_) => TEXT,
        Value::Blob(_) => BLOB,
    })
}

fn of_call<'t>(expr: &Scalar, function: Function, arguments: &[Typed<'_, 't>]) -> Type<'t> {
    use Function as F;
    let first = arguments.first().map(|it| it.of).unwrap_or_default();
    let any = |test: fn(&Type) -> bool| arguments.iter().any(|argument| test(&argument.of));
    let null = if any(|it| it.may_be(NULL)) { NULL } else { 0 };
    let is_double = any(|it| it.is_double);
    let kinds = match function {
        F::And | F::Or | F::Not | F::Is | F::JsonValid => return Type::of_class(&ColumnType::Boolean, false),
        F::SqlAnd | F::SqlOr | F::SqlNot | F::InList | F::InJson | F::Overlaps | F::Like => {
            return Type::of_class(&ColumnType::Boolean, null != 0);
        }
        F::Equal | F::NotEqual | F::Less | F::LessOrEqual | F::Greater | F::GreaterOrEqual => {
            return Type::of_class(&ColumnType::Boolean, null != 0);
        }
        F::JsonArray | F::JsonOfNumber | F::LegacyJsonNulls | F::Respelt | F::NonFinite | F::Numerically => {
            return first;
        }
        F::CompareTimes => return Type::of_class(&ColumnType::Boolean, null != 0),
        F::AsFiled | F::AsSynced | F::Finite => return first,
        F::TrueIfUnknown | F::AboutNow | F::JustNow | F::NowOrLater => {
            return Type::of_class(&ColumnType::Boolean, false);
        }
        F::Now | F::ToTimestamp | F::CastTimestamptz | F::DateTrunc | F::AtTimeZone => {
            return Type::of_class(&ColumnType::Timestamp, null != 0);
        }
        F::CastTimestamp => return Type::of_class(&ColumnType::LocalTimestamp, null != 0),
        F::CastDate => return Type::of_class(&ColumnType::Date, null != 0),
        F::TimeAdd | F::TimeSubtract => return Type { class: first.class, ..Type::plain(TEXT | null) },
        F::CastInterval | F::IntervalAdd | F::IntervalTimes | F::IntervalLength => {
            return Type::of_class(&ColumnType::Other, null != 0);
        }
        F::IfNotFound => return Type::of_class(&ColumnType::Boolean, true),
        F::Epoch => REAL | null,
        F::EndOf | F::OwnSlotOf | F::DeadlineOf | F::WantsSpares => NUMBER | NULL,
        F::LegacySlotOf | F::LegacyDeadlineOf => NUMBER | NULL,
        F::SlotsOf => TEXT,
        F::Nullif
            if first.sort() == Some(TEXT)
                && (first.class.is_none() || first.looseness().is_some())
                && first.looseness().unwrap_or(0) < arguments[1].of.looseness().unwrap_or(0) =>
        {
            return Type { kinds: first.kinds | NULL, ..arguments[1].of };
        }
        F::Nullif => return Type { kinds: first.kinds | NULL, ..first },
        F::Coalesce => {
            let either = one_of(arguments.iter());
            let is_never_null = any(|it| it.is_known() && !it.may_be(NULL));
            return Type { kinds: if is_never_null { either.kinds & !NULL } else { either.kinds }, ..either };
        }
        F::Case => {
            let (arms, otherwise) = arguments.as_chunks();
            let either = one_of(arms.iter().map(|[_, result]| result).chain(otherwise));
            return Type { kinds: either.kinds | if otherwise.is_empty() { NULL } else { 0 }, ..either };
        }
        F::JsonField | F::LegacyJsonField | F::JsonEntries => {
            return Type { is_double, ..Type::of_class(&ColumnType::Json, true) };
        }
        F::JsonValue | F::LegacyJsonValue if expr.is_subject() => TEXT,
        F::JsonValue | F::LegacyJsonValue if ["iat", "exp", "nbf"].iter().any(|it| expr.is_claim(it)) => {
            return Type { is_double, ..Type::plain(NUMBER | NULL) };
        }
        // These arise only once a table is bound.
        F::Field | F::TestedField | F::WholeField | F::HasField | F::Present | F::NullIfAbsent => UNKNOWN,
        F::ExactAdd | F::ExactSubtract | F::ExactMultiply | F::ExactDivide | F::ExactRemainder => UNKNOWN,
        F::Round | F::RoundToEven | F::Single | F::Unsigned | F::Utf8 | F::DaysBetween => UNKNOWN,
        F::IfComparable | F::Number | F::NumberIfSpelt | F::IsSet => UNKNOWN,
        F::Collated | F::CollatedLike | F::AsciiLower | F::AsciiUpper | F::Bare => UNKNOWN,
        F::JsonValue | F::LegacyJsonValue if !first.is_known() => UNKNOWN,
        F::JsonValue | F::LegacyJsonValue => {
            return Type { is_double, ..Type::plain(JSON_MEMBER) };
        }
        F::Abs if first.nuance() == Nuance::Single => return first,
        F::Add | F::Subtract if let Some(days) = of_days(function, arguments) => {
            return Type { kinds: days.kinds | null, ..days };
        }
        F::Add | F::Subtract | F::Multiply | F::Divide | F::Remainder | F::Abs | F::CastNumeric => {
            let whole = if any(|it| !it.may_be(!REAL & !NULL)) { 0 } else { INTEGER };
            let real = if any(|it| it.may_be(REAL | TEXT | BLOB)) { REAL } else { 0 };
            let null = if matches!(function, F::Divide | F::Remainder) { NULL } else { null };
            let kinds = if any(|it| !it.is_known()) { UNKNOWN } else { whole | real | null };
            return Type { is_double, is_wide: any(|it| it.is_wide), ..Type::plain(kinds) };
        }
        F::CastInteger => return Type { is_wide: first.is_wide, ..Type::plain(INTEGER | null) },
        F::BitAnd | F::BitOr | F::ShiftLeft | F::ShiftRight => INTEGER | null,
        F::Instr | F::Length | F::JsonArrayLength => INTEGER | null,
        F::CastReal => REAL | null,
        F::StX | F::StY => REAL | NULL,
        F::Unixepoch if arguments[1..].iter().any(|it| it.constant_text() != Some("unixepoch")) => {
            REAL | NULL
        }
        F::Unixepoch => INTEGER | NULL,
        F::CastBlob | F::UuidBlob => BLOB | null,
        // Postgres would take the padding off.
        F::CastText if matches!(first.class, Some(ColumnType::PaddedText(_))) => return first,
        F::CastText if matches!(first.class, Some(ColumnType::Timestamp | ColumnType::LocalTimestamp)) => {
            return first;
        }
        F::Upper
        | F::Lower
        | F::Substring
        | F::Trim
        | F::Ltrim
        | F::Rtrim
        | F::Replace
        | F::Concat
        | F::CastText
            if let Some(collated) = arguments
                .iter()
                .rev()
                .flat_map(|it| it.choices().into_iter().chain([it]))
                .filter_map(|it| collation_through(function, it.of))
                .max_by_key(Type::looseness) =>
        {
            return Type { kinds: TEXT | null, is_wide: any(|it| it.is_wide), ..collated };
        }
        F::Substring if first.may_be(BLOB) => return Type { kinds: first.kinds | null, ..first },
        F::Hex | F::Base64 | F::Typeof => return Type::of_class(&ColumnType::Other, false),
        F::Datetime => return Type::of_class(&ColumnType::LocalTimestamp, true),
        F::JsonKeys => return Type::of_class(&ColumnType::Json, true),
        F::CastText | F::Concat => return Type { is_wide: any(|it| it.is_wide), ..Type::plain(TEXT | null) },
        F::Upper | F::Lower | F::Substring | F::Replace => TEXT | null,
        F::Trim | F::Ltrim | F::Rtrim | F::StAsGeoJson | F::StAsText => TEXT | null,
    };
    Type::plain(kinds)
}

/// The type of a date less a date, or of a date and a number of days.
pub fn of_days<'t>(function: Function, operands: &[Typed<'_, 't>]) -> Option<Type<'t>> {
    let is_date = |it: &Typed| it.of.is(&ColumnType::Date);
    let is_constant = |it: &Typed| {
        it.constant_text().is_some_and(|it| Time::parse(it).is_ok_and(|it| it.kind == Kind::Date))
    };
    let is_days = |it: &Typed| it.of.kinds & !NULL == INTEGER;
    match (function, operands) {
        (Function::Subtract, [a, b])
            if is_date(a) && (is_date(b) || is_constant(b)) || is_constant(a) && is_date(b) =>
        {
            Some(Type::plain(INTEGER))
        }
        (Function::Add | Function::Subtract, [date, days]) | (Function::Add, [days, date])
            if is_date(date) && is_days(days) =>
        {
            Some(date.of)
        }
        _ => None,
    }
}

/// Text that is made of collated text has that collation too. Whoever changes its case has said how it is to be compared.
fn collation_through(function: Function, of: Type) -> Option<Type> {
    use ColumnType as C;
    let class = match of.class? {
        C::LooseText | C::FoldedText if !matches!(function, Function::Upper | Function::Lower) => of.class,
        C::CollatedText | C::CaselessText | C::LooseText | C::FoldedText | C::PaddedText(_) | C::Enum(_) => {
            Some(&C::CollatedText)
        }
        C::Text if matches!(of.nuance(), Nuance::Collated(_)) => of.class,
        _ => return None,
    };
    Some(Type { class, ..of })
}

/// A constant among the choices does not hide what the others are.
fn one_of<'a, 't: 'a>(choices: impl Iterator<Item = &'a Typed<'a, 't>> + Clone) -> Type<'t> {
    let kinds = choices.clone().fold(0, |kinds, choice| kinds | choice.of.kinds);
    let varying = choices.filter(|choice| choice.expr.as_literal().is_none());
    Type { kinds, ..varying.map(|choice| choice.of).reduce(Type::or).unwrap_or_default() }
}
