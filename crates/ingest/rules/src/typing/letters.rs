//! Text that MySQL makes of no column's text, as by `hex` or a `CASE` of constants, has the collation of the session.
//!
//! That is not known here. So such text is compared only where every collation agrees with its bytes.

use bucketsync_model::Value;
use itertools::Itertools;

use super::table::{Comparison, Operand};
use super::types::{Origin, Sql};
use crate::expr::{Collation, Function as F, loose};

/// The letters that a value's text may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Letters {
    small: bool,
    capital: bool,
    beyond_ascii: bool,
}

impl Default for Letters {
    fn default() -> Self {
        Self { small: true, capital: true, beyond_ascii: true }
    }
}

impl Letters {
    const NONE: Self = Self { small: false, capital: false, beyond_ascii: false };

    fn of(value: &Operand) -> Self {
        match value.constant {
            Some(Value::Text(text)) => Self {
                small: text.bytes().any(|it| it.is_ascii_lowercase()),
                capital: text.bytes().any(|it| it.is_ascii_uppercase()),
                beyond_ascii: !text.is_ascii(),
            },
            _ if value.of.sql.is_number() || value.of.sql.is_time() || value.of.sql == Sql::Null => {
                Self::NONE
            }
            // A claim that is spelt with accents would miss what it is granted too.
            _ if value.of.is_requested => Self { beyond_ascii: false, ..value.of.letters },
            _ => value.of.letters,
        }
    }

    pub(super) fn of_call(function: F, operands: &[Operand]) -> Self {
        let given =
            operands.iter().enumerate().filter(|(nth, _)| !function.tests_argument(*nth, operands.len()));
        let all = given.map(|(_, it)| Self::of(it)).fold(Self::NONE, Self::with);
        match function {
            F::Hex => Self { capital: true, ..Self::NONE },
            // MySQL lacks these, so they go by their bytes.
            _ if function.reads_synced_values() => Self::NONE,
            F::Lower => Self { small: all.small || all.capital, capital: false, ..all },
            F::Upper => Self { capital: all.small || all.capital, small: false, ..all },
            _ => all,
        }
    }

    fn are_of_one_case(self) -> bool {
        !(self.beyond_ascii || self.small && self.capital)
    }

    fn with(self, other: Self) -> Self {
        Self {
            small: self.small || other.small,
            capital: self.capital || other.capital,
            beyond_ascii: self.beyond_ascii || other.beyond_ascii,
        }
    }
}

/// Whether the session's collation can decide the comparison.
pub fn depends_on_the_session(sides: [&Operand; 2], how: Comparison) -> bool {
    let has_no_collation = |it: &&Operand| {
        it.of.text.collation.is_none()
            && matches!(it.of.sql, Sql::Text | Sql::Quoted | Sql::Untyped(Origin::Claim | Origin::Parameter))
    };
    // A member's collation yields to that of a cast.
    let yields = |it: &Operand| {
        it.of.text.collation == Some(Collation::OF_MEMBERS)
            || it.of.is_of_mysql() && it.of.sql == Sql::Untyped(Origin::Member)
    };
    if is_any_text_of_the_session(sides[0]) && yields(sides[1])
        || is_any_text_of_the_session(sides[1]) && yields(sides[0])
    {
        return true;
    }
    if !(sides.iter().all(has_no_collation)
        && sides.iter().any(|it| it.of.is_of_mysql() && it.of.sql == Sql::Text))
    {
        return false;
    }
    // Some collations put every sign before the digits, and bytes do not.
    let has_a_late_sign = |it: &Operand| {
        it.text().is_some_and(|it| it.contains(|it: char| it > ':' && it.is_ascii_punctuation()))
    };
    let is_beside_letters =
        |nth: usize| sides[nth].values().iter().any(has_a_late_sign) && has_letters(sides[1 - nth]);
    if how.is_order() && (is_beside_letters(0) || is_beside_letters(1)) {
        return true;
    }
    let constants = sides.map(|it| {
        it.values().iter().filter(|it| it.of.sql != Sql::Null).map(Operand::text).collect::<Option<Vec<_>>>()
    });
    if let [Some(ours), Some(theirs)] = constants
        && how != Comparison::Pattern
    {
        return ours.into_iter().cartesian_product(theirs).any(|(a, b)| {
            let (by_bytes, by_letters) = (a.cmp(b), loose(a).cmp(&loose(b)));
            if how.is_order() { by_bytes != by_letters } else { by_bytes.is_eq() != by_letters.is_eq() }
        });
    }
    let [a, b] = sides.map(Letters::of);
    a != Letters::NONE && b != Letters::NONE && !a.with(b).are_of_one_case()
}

/// Whether it has the session's collation and may have any characters, as the cast of a member does.
pub fn is_any_text_of_the_session(value: &Operand) -> bool {
    value.of.is_of_mysql()
        && value.of.sql == Sql::Text
        && value.of.text.collation.is_none()
        && !is_in_one_case(value)
        && value.values().iter().any(|it| it.constant.is_none())
}

pub fn has_letters(value: &Operand) -> bool {
    Letters::of(value) != Letters::NONE
}

pub fn is_in_one_case(value: &Operand) -> bool {
    Letters::of(value).are_of_one_case()
}
