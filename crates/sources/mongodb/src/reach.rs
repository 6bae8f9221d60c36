//! The databases that a connection can sync. One that its user may not read must stop only its own readers.

use bucketsync_source_api::{TableName, Unusable, Wanted};

use crate::privileges::Privileges;
use crate::validate::grant;

const WATCH: [&str; 2] = ["find", "changeStream"];
const LIST: [&str; 1] = ["listCollections"];

/// It is fixed for a connection, so that its stream and its descriptions agree.
#[derive(Clone, PartialEq)]
pub struct Reach {
    own: String,
    /// One stream has to cover all the databases, to keep their order. MongoDB has none between one database and all.
    may_watch_all: bool,
}

impl Reach {
    pub fn of(privileges: &Privileges, own: &str) -> Self {
        Self { own: own.into(), may_watch_all: privileges.missing("", "", &WATCH).is_empty() }
    }

    pub fn watches(&self, database: &str) -> bool {
        self.may_watch_all || database == self.own
    }

    /// What is wanted within it, and the rest. A wildcard that is out of reach goes by its own text.
    pub fn divide(&self, privileges: &Privileges, wanted: &Wanted) -> (Wanted, Vec<Unusable>) {
        let (mut within, mut beyond) = (wanted.clone(), Vec::new());
        let mut admit = |database: &str, collection: &str| {
            let listed = if database.ends_with('%') { "" } else { database };
            let (problem, fix) = if !self.watches(database) {
                (
                    "is in another database, and the user may not watch every database",
                    grant(privileges, "", "", &WATCH),
                )
            } else if !privileges.missing(listed, "", &LIST).is_empty() {
                ("is in a database that the user may not list", grant(privileges, listed, "", &LIST))
            } else {
                return true;
            };
            let name = TableName { schema: database.into(), name: collection.into() };
            beyond.push(Unusable { name, problem: problem.into(), fix, is_view: false });
            false
        };
        within.names.retain(|it| admit(&it.schema, &it.name));
        within.wildcards.retain(|it| admit(&it.schema, &it.table));
        (within, beyond)
    }
}
