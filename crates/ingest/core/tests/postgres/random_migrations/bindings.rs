//! What ingest is sure to have seen a query's names stand for. It must follow exactly that through renames.
//!
//! A name that came and went between two reads of the catalog leaves no trace there, so only then may ingest do otherwise.

/// A table's OID, and the number of the query's one column that migrations rename or drop, if it has one.
pub type Owners = (String, Option<String>);

#[derive(Clone, Default)]
pub struct Binding {
    owners: Option<Owners>,
    /// The commit from which they have had the names, if they still do.
    since: Option<usize>,
    is_seen: bool,
}

impl Binding {
    /// A checkpoint holds a commit only once the catalog has been read after it.
    pub fn note_published(&mut self, number: usize) {
        self.is_seen |= self.since.is_some_and(|since| since <= number);
    }

    /// The stream may show a column that has the name only within a transaction.
    pub fn note_statement(&mut self, owners: Option<Owners>) {
        if owners.is_some() && owners != self.owners {
            *self = Self::default();
        }
    }

    /// `owners` have all of the names at this commit.
    pub fn note_commit(&mut self, number: usize, owners: Option<Owners>) {
        if owners.is_some() && owners != self.owners {
            *self = Self { owners, since: Some(number), is_seen: false };
        } else {
            self.since = owners.and(self.since.or(Some(number)));
        }
    }

    pub fn seen(&self) -> Option<Owners> {
        self.owners.clone().filter(|_| self.is_seen)
    }
}
