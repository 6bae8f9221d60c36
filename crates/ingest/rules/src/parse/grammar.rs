//! The grammar of queries: Postgres's, with PowerSync's precedence and its `IN` without parentheses.

use std::any::TypeId;

use sqlparser::ast::{BinaryOperator, CastKind, DataType, Expr, InTarget, Value};
use sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

use super::sql::keyword;
use crate::dialect::Revision;

// PowerSync's levels that Postgres lacks, on the parser's scale, where NOT is 30, BETWEEN is 60 and `+` is 80.
const EQUALITY: u8 = 35;
const ORDERING: u8 = 50;
const BITWISE: u8 = 65;
const MEMBERSHIP: u8 = 70;

/// `x IN array` is parsed as `x IN UNNEST(array)`.
#[derive(Debug)]
pub struct Grammar(pub Revision);

macro_rules! as_in_postgres {
    ($($method:ident($($argument:ident: $type:ty),*) -> $result:ty;)*) => {
        $(fn $method(&self, $($argument: $type),*) -> $result {
            PostgreSqlDialect {}.$method($($argument),*)
        })*
    };
}

impl Dialect for Grammar {
    as_in_postgres! {
        dialect() -> TypeId;
        is_delimited_identifier_start(character: char) -> bool;
        is_table_alias(keyword: &Keyword, parser: &mut Parser) -> bool;
        prec_value(precedence: Precedence) -> u8;
        supports_bitwise_shift_operators() -> bool;
        supports_comma_separated_trim() -> bool;
        supports_empty_projections() -> bool;
        supports_left_associative_joins_without_parens() -> bool;
        supports_nested_comments() -> bool;
        supports_notnull_operator() -> bool;
        supports_string_escape_constant() -> bool;
        supports_string_literal_column_alias(explicit: bool) -> bool;
        supports_string_literal_table_alias(explicit: bool) -> bool;
    }

    /// `a || b ->> 'k'` extracts first, and `a ->> 'k'::text` casts last. Postgres does the opposite in both.
    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        let is_negated = keyword(Some(parser.peek_token_ref())) == Keyword::NOT;
        Some(Ok(match &parser.peek_token_ref().token {
            _ if self.0 == Revision::Original => return PostgreSqlDialect {}.get_next_precedence(parser),
            _ if keyword(Some(parser.peek_nth_token_ref(is_negated.into()))) == Keyword::IN => MEMBERSHIP,
            Token::Eq | Token::Neq => EQUALITY,
            Token::ShiftLeft | Token::ShiftRight => ORDERING,
            Token::Ampersand | Token::Pipe => BITWISE,
            Token::StringConcat | Token::Overlap => self.prec_value(Precedence::PlusMinus),
            Token::Arrow | Token::LongArrow => self.prec_value(Precedence::DoubleColon),
            _ => return PostgreSqlDialect {}.get_next_precedence(parser),
        }))
    }

    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        let [first, second] = [0, 1].map(|nth| parser.peek_nth_token_ref(nth));
        match (&first.token, &second.token) {
            _ if self.0 == Revision::Original => None,
            // A minus sign is part of the number that follows it, so no operator comes between them.
            (Token::Minus, Token::Number(digits, is_long)) => {
                let number = Value::Number(format!("-{digits}"), *is_long);
                let value = number.with_span(first.span.union(&second.span));
                parser.advance_token();
                parser.advance_token();
                Some(Ok(Expr::Value(value)))
            }
            (_, Token::LParen) if keyword(Some(first)) == Keyword::POSITION => Some(position(parser)),
            _ => None,
        }
    }

    /// Postgres takes any non-ASCII character, which makes a column name of pasted ‘quotes’ or a no-break space.
    fn is_identifier_start(&self, character: char) -> bool {
        character.is_alphabetic() || character == '_'
    }

    fn is_identifier_part(&self, character: char) -> bool {
        character.is_alphanumeric() || character == '_' || character == '$'
    }

    /// The keywords that cannot name a column. Without this, a mistake after one of them makes the parser retry it as a
    /// column, and blame the next word.
    fn is_reserved_for_identifier(&self, keyword: Keyword) -> bool {
        matches!(keyword, Keyword::NOT | Keyword::CASE | Keyword::CAST | Keyword::ARRAY | Keyword::EXISTS)
    }

    fn parse_infix(
        &self,
        parser: &mut Parser,
        left: &Expr,
        precedence: u8,
    ) -> Option<Result<Expr, ParserError>> {
        let negated = keyword(Some(parser.peek_token_ref())) == Keyword::NOT;
        let [operator, next] = [0, 1].map(|nth| parser.peek_nth_token_ref(nth + usize::from(negated)));
        if keyword(Some(operator)) != Keyword::IN || next.token == Token::LParen {
            return None;
        }
        for _ in 0..=usize::from(negated) {
            parser.advance_token();
        }
        // Each link of a chain of these would copy all the links before it.
        if matches!(left, Expr::In { .. }) {
            return Some(parser.expected_ref("parentheses around the IN before", parser.get_current_token()));
        }
        Some(parser.parse_subexpr(precedence).map(|array| Expr::In {
            expr: Box::new(left.clone()),
            target: InTarget::Unnest(Box::new(array)),
            negated,
            global: false,
        }))
    }
}

/// `position(a IN b)`. The parser's own rule expects `IN` to bind as loosely as it does in Postgres.
fn position(parser: &mut Parser) -> Result<Expr, ParserError> {
    parser.advance_token();
    parser.advance_token();
    let needle = parser.parse_subexpr(MEMBERSHIP)?;
    parser.expect_keyword_is(Keyword::IN)?;
    let text = parser.parse_expr()?;
    parser.expect_token(&Token::RParen)?;
    Ok(Expr::Position { expr: Box::new(needle), r#in: Box::new(text) })
}

/// How tightly SQL binds an operator, from the loosest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Binding {
    Logic,
    Is,
    Equality,
    Ordering,
    Membership,
    Bitwise,
    /// This grammar agrees with Postgres, or else with SQLite, on all of these.
    Tighter,
}

/// An operator's binding, and the operands that nothing closes off on its left and on its right.
fn operator(expr: &Expr) -> Option<(Binding, &Expr, Option<&Expr>)> {
    use BinaryOperator as B;
    Some(match expr {
        Expr::BinaryOp { left, op, right } => {
            let binding = match op {
                B::And | B::Or => Binding::Logic,
                B::Eq | B::NotEq => Binding::Equality,
                B::Lt | B::LtEq | B::Gt | B::GtEq => Binding::Ordering,
                B::BitwiseAnd | B::BitwiseOr | B::PGBitwiseShiftLeft | B::PGBitwiseShiftRight => {
                    Binding::Bitwise
                }
                _ => Binding::Tighter,
            };
            (binding, left, Some(right))
        }
        Expr::IsDistinctFrom(left, right) | Expr::IsNotDistinctFrom(left, right) => {
            (Binding::Is, left, Some(right))
        }
        Expr::IsNull(left)
        | Expr::IsNotNull(left)
        | Expr::IsTrue(left)
        | Expr::IsNotTrue(left)
        | Expr::IsFalse(left)
        | Expr::IsNotFalse(left) => (Binding::Is, left, None),
        Expr::In { expr, target: InTarget::Unnest(array), .. } => (Binding::Membership, expr, Some(array)),
        Expr::In { expr, .. } => (Binding::Membership, expr, None),
        Expr::Between { expr, high: right, .. }
        | Expr::Like { expr, pattern: right, .. }
        | Expr::ILike { expr, pattern: right, .. } => (Binding::Membership, expr, Some(right)),
        _ => return None,
    })
}

/// Whether SQL would group this operator and one of its operands otherwise than this grammar has.
pub fn needs_parentheses(expr: &Expr) -> bool {
    let Some((own, left, right)) = operator(expr) else { return false };
    let loses_left = operator(left).is_some_and(|(inner, _, its_right)| inner < own && its_right.is_some());
    loses_left
        || right
            .and_then(operator)
            .is_some_and(|(inner, ..)| inner <= own && inner != Binding::Tighter && own != Binding::Logic)
}

/// The JSON, the operator and the key of an extraction that is this operator's left operand here, while Postgres has the operator work on
/// the key alone, as in `doc ->> n::text` and `doc ->> n + 1`. A key that is a word gives the same in Postgres, or an error.
pub fn key_that_postgres_takes(expr: &Expr) -> Option<(&Expr, &BinaryOperator, &Expr)> {
    use BinaryOperator as B;
    let operand = match expr {
        Expr::Cast { kind: CastKind::DoubleColon, expr, .. } => expr,
        Expr::BinaryOp { left, op: B::Plus | B::Minus | B::Multiply | B::Divide | B::Modulo, .. } => left,
        _ => return None,
    };
    let Expr::BinaryOp { left, op: op @ (B::Arrow | B::LongArrow), right } = &**operand else { return None };
    let is_word = match &**right {
        Expr::Value(key) if let Value::SingleQuotedString(key) = &key.value => {
            key.trim().parse::<i64>().is_err() || matches!(expr, Expr::Cast { data_type: DataType::Text, .. })
        }
        _ => false,
    };
    (!is_word).then_some((left, op, right))
}

/// Whether it is an equality with an order on its right, as in `a = b > c`. MySQL binds both alike, and Postgres allows neither.
pub fn has_an_order_after_an_equality(expr: &Expr) -> bool {
    matches!(operator(expr), Some((Binding::Equality | Binding::Is, _, Some(right)))
        if operator(right).is_some_and(|it| it.0 == Binding::Ordering))
}

/// Whether it has a looser operator on bits to its left, as in `flags & 1 << 3`. MySQL binds a shift before `&`, and that before `|`.
pub fn has_bits_of_two_ranks(expr: &Expr) -> bool {
    let rank = |it: &Expr| match it {
        Expr::BinaryOp { op: BinaryOperator::BitwiseOr, .. } => Some(0),
        Expr::BinaryOp { op: BinaryOperator::BitwiseAnd, .. } => Some(1),
        Expr::BinaryOp {
            op: BinaryOperator::PGBitwiseShiftLeft | BinaryOperator::PGBitwiseShiftRight,
            ..
        } => Some(2),
        _ => None,
    };
    matches!(expr, Expr::BinaryOp { left, .. } if rank(left).zip(rank(expr)).is_some_and(|(inner, own)| inner < own))
}
