//! Scalar expressions: one tree and one evaluator, for rows and for requests.
//!
//! What a leaf stands for changes as a query is compiled, so the tree is generic over it. The compiler bounds
//! the depth of every tree, and so everything here may recurse.

mod bson;
mod calendar;
mod clock;
mod collation;
mod decimal;
pub mod document;
pub mod encode;
mod eval;
mod far;
mod function;
mod geometry;
mod interval;
pub mod json;
mod polarity;
pub mod scalar;
mod sent;
mod spelling;
mod text;
mod time;
mod untyped;

use std::fmt;
use std::hash::{Hash, Hasher};

pub use bson::{members_of, rank_of, shape_of, sort_form};
use bucketsync_model::{FarTime, Value};
pub use calendar::{Kind, Time};
pub use clock::{COMMON_SLOT, Clock, LASTING_SLOT, MAX_STRETCHES, TOO_MANY_STRETCHES, check_constant};
pub use collation::{
    Collation, Folding, IcuRules, Tailoring, are_equal_by_default, as_in_older_tables, loose,
};
pub use document::ABSENT;
pub use function::{Function, Notation};
pub use interval::Interval;
pub use polarity::Polarity;
pub use scalar::{as_integer, as_real, as_text, compare, exact_integer, is_true, read};
pub use sent::Sending;
pub use spelling::Spelling;
pub use text::in_simple_case;
pub use untyped::{Looseness, as_boolean, leading_number, other_spellings, spelt_integer, spelt_number};

/// Why an expression has no value. It never quotes the data.
pub type Failure = &'static str;

pub type Outcome<'a> = Result<Value<'a>, Failure>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Expr<Leaf> {
    Literal(Literal),
    Leaf(Leaf),
    Call(Function, Vec<Self>),
}

/// A constant. It is never NaN, so it equals itself.
#[derive(Clone, Debug)]
pub struct Literal(pub Value<'static>, pub Mark);

/// How a constant was written. Only some sources heed that, so a mark changes neither equality nor the canonical form, and no
/// fingerprint depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mark {
    None,
    /// The 1 or 0 of true or false.
    Boolean,
    /// The path of a `json_extract`.
    Path,
    /// A NULL of the type `numeric`.
    Exact,
    /// A number such as 1e2, which is exact in Postgres and a real in MySQL.
    Exponent,
    /// A cast to `real`, which has 32 bits in Postgres.
    Single,
    /// A cast to any other type of real.
    Double,
}

impl Literal {
    pub fn is_boolean(&self) -> bool {
        self.1 == Mark::Boolean
    }
}

impl PartialEq for Literal {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl Eq for Literal {}

impl Hash for Literal {
    fn hash<H: Hasher>(&self, state: &mut H) {
        as_text(self.0.borrowed()).hash(state);
    }
}

impl<Leaf> Expr<Leaf> {
    pub const NULL: Self = Self::Literal(Literal(Value::Null, Mark::None));

    pub fn literal(value: Value) -> Self {
        Self::Literal(Literal(value.into_owned(), Mark::None))
    }

    pub fn boolean(flag: bool) -> Self {
        Self::Literal(Literal(Value::Integer(flag.into()), Mark::Boolean))
    }

    pub fn text(text: &str) -> Self {
        Self::literal(Value::Text(text.into()))
    }

    pub fn integer(integer: i64) -> Self {
        Self::literal(Value::Integer(integer))
    }

    pub fn as_literal(&self) -> Option<&Value<'static>> {
        match self {
            Self::Literal(Literal(value, ..)) => Some(value),
            _ => None,
        }
    }

    pub fn visit_leaves<'a>(&'a self, visit: &mut impl FnMut(&'a Leaf)) {
        match self {
            Self::Literal(_) => {}
            Self::Leaf(leaf) => visit(leaf),
            Self::Call(_, arguments) => arguments.iter().for_each(|argument| argument.visit_leaves(visit)),
        }
    }

    pub fn any_leaf(&self, test: impl Fn(&Leaf) -> bool) -> bool {
        let mut found = false;
        self.visit_leaves(&mut |leaf| found |= test(leaf));
        found
    }

    pub fn any_part(&self, test: &impl Fn(&Self) -> bool) -> bool {
        test(self) || matches!(self, Self::Call(_, arguments) if arguments.iter().any(|it| it.any_part(test)))
    }

    /// Whether `test` holds for a value that it can give, through `CASE`, `coalesce` and `nullif`.
    pub fn any_choice(&self, test: &impl Fn(&Self) -> bool) -> bool {
        match self.unwrapped() {
            Self::Call(function, all) if function.chooses() => all
                .iter()
                .enumerate()
                .any(|(nth, it)| function.may_choose(nth, all.len()) && it.any_choice(test)),
            _ => test(self),
        }
    }

    /// The call that the query has, within any that only [change its meaning](Function::wraps_a_comparison).
    pub fn unwrapped(&self) -> &Self {
        match self {
            Self::Call(function, wrapped) if function.wraps_a_comparison() => wrapped[0].unwrapped(),
            _ => self,
        }
    }

    /// Whether it is `object ->> 'name'`.
    pub fn is_member_named(&self, object: &Leaf, name: &str) -> bool
    where
        Leaf: PartialEq,
    {
        matches!(self, Self::Call(Function::JsonValue | Function::LegacyJsonValue, sides)
            if matches!(&sides[0], Self::Leaf(it) if it == object)
                && matches!(sides[1].as_literal(), Some(Value::Text(key)) if key.strip_prefix("$.").unwrap_or(key) == name))
    }

    /// Whether it is a member that the query reads by `json_extract`, which has become `->>`.
    pub fn is_json_extract(&self) -> bool {
        matches!(self, Self::Call(function, sides) if function.extraction().is_some() && sides[1].mark() == Mark::Path)
    }

    pub fn mark(&self) -> Mark {
        if let Self::Literal(Literal(_, mark)) = self { *mark } else { Mark::None }
    }

    pub fn is_real_constant(&self) -> bool {
        matches!(self.as_literal(), Some(Value::Real(_)))
    }

    /// Whether it is a constant whose type of number, which is no integer's, can decide that of a call.
    pub fn has_a_fractional_type(&self) -> bool {
        self.is_real_constant() || self.mark() >= Mark::Exact
    }

    /// That of each constant which can have one.
    pub fn marks(&self) -> Vec<Mark> {
        match self {
            Self::Literal(Literal(Value::Null | Value::Integer(0 | 1) | Value::Real(_), mark)) => vec![*mark],
            Self::Literal(Literal(Value::Text(path), mark)) if path.starts_with('$') => vec![*mark],
            Self::Call(_, arguments) => arguments.iter().flat_map(Self::marks).collect(),
            _ => Vec::new(),
        }
    }

    pub fn calls(&self, function: Function) -> bool {
        self.any_part(&|it| matches!(it, Self::Call(called, _) if *called == function))
    }

    /// Whether it is a blob of the query's own making.
    pub fn is_made_blob(&self) -> bool {
        matches!(self, Self::Call(Function::UuidBlob | Function::CastBlob, _))
            || matches!(self.as_literal(), Some(blob @ Value::Blob(_)) if FarTime::of(blob).is_none())
    }

    pub fn map_leaves<New>(&self, map: &mut impl FnMut(&Leaf) -> Expr<New>) -> Expr<New> {
        match self {
            Self::Literal(literal) => Expr::Literal(literal.clone()),
            Self::Leaf(leaf) => map(leaf),
            Self::Call(function, arguments) => {
                Expr::Call(*function, arguments.iter().map(|argument| argument.map_leaves(map)).collect())
            }
        }
    }

    /// Wraps each extraction from JSON in [`Function::Respelt`].
    pub fn respelt(self) -> Self {
        let Self::Call(function, arguments) = self else { return self };
        // That is only tested.
        if function == Function::TypedMember {
            return Self::Call(function, arguments);
        }
        let call = Self::Call(function, arguments.into_iter().map(Self::respelt).collect());
        if function.extraction().is_some() { Self::Call(Function::Respelt, vec![call]) } else { call }
    }

    /// Has a JSON null be NULL where it would be the text 'null' without `fixed_json_extract`. The compiler leaves those places as
    /// they are, since a fingerprint or the meaning of a config that names no `nulls` would change with them.
    pub fn keeping_json_nulls(self, in_extractions: bool) -> Self {
        let Self::Call(function, arguments) = self else { return self };
        let mut arguments =
            Vec::from_iter(arguments.into_iter().map(|it| it.keeping_json_nulls(in_extractions)));
        match function {
            // Its argument has lost the call that it wrapped.
            Function::TypedMember if !matches!(&arguments[0], Self::Call(it, _) if it.extraction().is_some() || it.prepares_an_array()) =>
            {
                return arguments.remove(0);
            }
            Function::LegacyJsonNulls => return arguments.remove(0),
            Function::LegacyJsonValue if in_extractions => {
                let flags = arguments.split_off(2).first().and_then(Self::as_literal).map_or(0, as_integer);
                arguments.push(Self::integer(flags | json::Extract::KEEPS_NULL));
            }
            _ => {}
        }
        Self::Call(function, arguments)
    }

    /// Has `lower` and `upper` change each letter by itself, into one other.
    pub fn simplify_case(&mut self) {
        self.simplify_case_unless(&|_| false);
    }

    pub fn simplify_case_unless(&mut self, has_full_case: &impl Fn(&Self) -> bool) {
        let Self::Call(function, arguments) = self else { return };
        // `ILIKE` has one collation for both sides.
        if *function == Function::Like && arguments.iter().any(has_full_case) {
            return;
        }
        arguments.iter_mut().for_each(|it| it.simplify_case_unless(has_full_case));
        if matches!(function, Function::Lower | Function::Upper)
            && arguments.len() == 1
            && !has_full_case(&arguments[0])
        {
            arguments.push(Self::integer(1));
        }
    }

    pub fn extracts_json(&self) -> bool {
        matches!(self, Self::Call(function, arguments)
            if function.extraction().is_some() || arguments.iter().any(Self::extracts_json))
    }

    /// A measure of the memory that it takes: its nodes, and one more for each 32 bytes of text.
    pub fn weight(&self) -> usize {
        match self {
            Self::Literal(Literal(Value::Text(text), ..)) => 1 + text.len() / 32,
            Self::Literal(Literal(Value::Blob(blob), ..)) => 1 + blob.len() / 32,
            Self::Call(_, arguments) => 1 + arguments.iter().map(Self::weight).sum::<usize>(),
            _ => 1,
        }
    }

    pub fn depth(&self) -> usize {
        match self {
            Self::Call(_, arguments) => 1 + arguments.iter().map(Self::depth).max().unwrap_or(0),
            _ => 1,
        }
    }
}

/// The canonical form: close to SQL, and different for different trees. Fingerprints are hashes of it.
impl<Leaf: fmt::Display> fmt::Display for Expr<Leaf> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Literal(Literal(Value::Text(text), ..)) => write!(f, "'{}'", text.replace('\'', "''")),
            Self::Literal(Literal(value, ..)) => {
                let mut json = String::new();
                crate::expr::encode::push_value(&mut json, value);
                f.write_str(&json)
            }
            Self::Leaf(leaf) => leaf.fmt(f),
            // These are only on routes and in bound queries, which have no fingerprint.
            Self::Call(
                Function::Numerically
                | Function::Loosely
                | Function::IsSet
                | Function::Whole
                | Function::InDecimals
                | Function::ByBsonTypes
                | Function::Tagged
                | Function::Untagged
                | Function::MarkedLookalike
                | Function::NoLookalike
                | Function::NumberOfUser
                | Function::TextOfElement
                | Function::NoBoolean
                | Function::NumberOfBoolean
                | Function::TaggedByShape,
                comparison,
            ) => comparison[0].fmt(f),
            Self::Call(Function::CompareTimes, parts)
                if let Some(Value::Text(operator)) = parts[1].as_literal() =>
            {
                let name = if parts[0].is_running() { "" } else { "as_times" };
                write!(f, "{name}({} {operator} {})", parts[0], parts[2])
            }
            Self::Call(function, arguments) => {
                let (name, notation) = function.spelling();
                let arguments = match function {
                    _ if function.extraction().is_some() => &arguments[..2],
                    Function::Lower | Function::Upper => &arguments[..1],
                    _ => arguments,
                };
                let infix = notation == Notation::Infix && arguments.len() > 1;
                write!(f, "{}(", if infix { "" } else { name })?;
                for (nth, argument) in arguments.iter().enumerate() {
                    match nth {
                        0 => write!(f, "{argument}")?,
                        _ if infix => write!(f, " {name} {argument}")?,
                        _ => write!(f, ", {argument}")?,
                    }
                }
                f.write_str(")")
            }
        }
    }
}
