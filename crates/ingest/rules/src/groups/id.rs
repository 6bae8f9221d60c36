//! Takes the id of a row of totals apart, to tell whether two groups could share it.

use super::{Grouping, without_hex};
use crate::expr::{Expr, Function, as_text};
use crate::typing::Sql;

/// One operand of the id's `||`, or the whole id.
pub struct IdPart<'e, Leaf> {
    pub value: &'e Expr<Leaf>,
    /// The grouped value that the part spells, with nothing lost.
    pub grouped: Option<&'e Expr<Leaf>>,
    /// What `coalesce` puts in the place of that value's NULL.
    pub stand_in: Option<&'e Expr<Leaf>>,
    /// The constant text between the part and the last one that is not constant.
    pub separator: String,
}

/// How a part's text shows where it ends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Width {
    Fixed,
    /// Anything but a digit ends it.
    Digits,
    /// It may contain any separator.
    Free,
}

impl Width {
    pub fn of(sql: Sql) -> Self {
        match sql {
            Sql::Uuid | Sql::Boolean | Sql::Time => Self::Fixed,
            Sql::Integer => Self::Digits,
            _ if sql.is_time() => Self::Fixed,
            _ => Self::Free,
        }
    }
}

impl<Leaf> IdPart<'_, Leaf> {
    pub fn is_constant(&self) -> bool {
        self.value.as_literal().is_some()
    }

    /// What gives the part its [`Width`].
    pub fn measured(&self) -> &Expr<Leaf> {
        self.grouped.filter(|_| self.stand_in.is_none()).unwrap_or(self.value)
    }
}

impl<Leaf: PartialEq> Grouping<Leaf> {
    pub(crate) fn parts_of_id<'e>(&self, id: &'e Expr<Leaf>) -> Vec<IdPart<'e, Leaf>> {
        let (mut parts, mut separator, mut left) = (Vec::new(), String::new(), vec![id]);
        while let Some(value) = left.pop() {
            match value {
                Expr::Call(Function::Concat, operands) if !self.is_grouped(value) => {
                    left.extend(operands.iter().rev())
                }
                Expr::Literal(constant) => {
                    separator.push_str(&as_text(constant.0.borrowed()).unwrap_or_default());
                    parts.push(IdPart { value, grouped: None, stand_in: None, separator: String::new() });
                }
                _ => {
                    let (grouped, stand_in) = self.spelt_by(value).unzip();
                    let separator = std::mem::take(&mut separator);
                    parts.push(IdPart { value, grouped, stand_in: stand_in.flatten(), separator });
                }
            }
        }
        parts
    }

    fn is_grouped(&self, value: &Expr<Leaf>) -> bool {
        self.by.iter().any(|it| it == value || without_hex(it) == value)
    }

    /// The grouped value within a part, and the constant that stands for its NULL.
    fn spelt_by<'e>(&self, part: &'e Expr<Leaf>) -> Option<(&'e Expr<Leaf>, Option<&'e Expr<Leaf>>)> {
        match part {
            _ if self.is_grouped(part) => Some((part, None)),
            Expr::Call(Function::CastText | Function::Hex | Function::Base64, operand) => {
                self.spelt_by(&operand[0])
            }
            Expr::Call(Function::Coalesce, operands)
                if let [value, constant @ Expr::Literal(_)] = &operands[..] =>
            {
                self.spelt_by(value).map(|(grouped, earlier)| (grouped, earlier.or(Some(constant))))
            }
            _ => None,
        }
    }
}
