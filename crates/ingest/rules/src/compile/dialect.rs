//! The same SQL means different things in different editions, and in configs that an earlier release stored.

use crate::Revision;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Dialect {
    /// Every edition, as bucketsync 0.1.0 read it. Only stored configs have this dialect.
    Original,
    /// Editions 1 and 2.
    #[default]
    Classic,
    Edition3,
    /// Edition 3 with `unstable_sqlite_expression_engine`: NULL follows SQL's three-valued logic.
    Sqlite,
}

impl Dialect {
    pub fn of(revision: Revision, edition: u32, has_sqlite_engine: bool) -> Self {
        match (revision, edition, has_sqlite_engine) {
            (Revision::Original, ..) => Self::Original,
            (_, 3, true) => Self::Sqlite,
            (_, 3, false) => Self::Edition3,
            _ => Self::Classic,
        }
    }

    /// Whether JSON that a synced column extracts is written anew, so that `1.50` becomes `1.5`.
    pub fn respells_numbers(self) -> bool {
        matches!(self, Self::Classic | Self::Edition3)
    }

    pub fn is_edition_3(self) -> bool {
        matches!(self, Self::Edition3 | Self::Sqlite)
    }
}
