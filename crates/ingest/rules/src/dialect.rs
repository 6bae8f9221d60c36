//! The same SQL means different things in different editions, and in configs that an earlier release stored.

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

/// Which release's reading of the language a config gets. A stored config keeps the one that it was deployed with,
/// so an upgrade never changes its meaning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Revision {
    /// As in bucketsync 0.1.0.
    Original = 0,
    /// Follows PowerSync's editions.
    Editions = 1,
    /// Adds joins at ingest, time, trees, denials, `with` entries that use others, `fixed_booleans_in_json`, and buckets of its own for a repeated query.
    Joins = 2,
    /// Joins more forms, lets nodes end a synced row that is a grant, and tells the end of 9999 from `infinity` in constants.
    Deadlines = 3,
    /// Keeps a spare copy of each row that is granted for a time.
    Spares = 4,
    /// Gives NULL the source's meaning, unless the config says `nulls: powersync`. Keeps denials at ingest.
    Nulls = 5,
    /// Matches values as the source does, unless the config says `matches: powersync`.
    #[default]
    Current = 6,
}

impl Revision {
    /// The revision that a catalog's `language_revision` stands for. `None` if it is a later release's.
    pub fn numbered(number: u32) -> Option<Self> {
        let all = [
            Self::Original,
            Self::Editions,
            Self::Joins,
            Self::Deadlines,
            Self::Spares,
            Self::Nulls,
            Self::Current,
        ];
        all.into_iter().find(|it| *it as u32 == number)
    }

    /// Whether NULL has the source's meaning in a config that does not set `nulls`.
    pub fn has_source_nulls(self) -> bool {
        self > Self::Spares
    }

    /// The same for `matches`.
    pub fn has_source_matches(self) -> bool {
        self > Self::Nulls
    }
}
