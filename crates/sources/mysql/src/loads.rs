//! Recognizes the load of a whole dump by the record's table, which a dump makes again and a migration does not.
//!
//! The binlog shows that in any `sql_mode`. If the binlog was off or is purged, the catalog still has the second at which each table was made.
//! Either counts only together with a table that a query names, since an operator may make the record's table again too.

use bucketsync_source_api::{TableName, Wanted};
use serde::{Deserialize, Serialize};

use crate::unlogged::{LOAD_SECONDS, Times};
use crate::{Error, Result};

/// A dump creates a table just after it has dropped it.
const REMAKE_SECONDS: u64 = 5;

/// It is stored with the cursor. Times are in seconds since 1970.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct RecordPast {
    /// A server's id, and a time by which the table had been made there, but for DDL that has yet to be read.
    #[serde(skip_serializing_if = "Option::is_none")]
    made_by: Option<(String, u64)>,
    #[serde(skip_serializing_if = "Option::is_none")]
    dropped: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    remade: Option<u64>,
}

/// What a logged statement does to the record's table.
#[derive(Clone, Copy, PartialEq)]
pub enum Ddl {
    Drop,
    /// A plain `CREATE TABLE` is among these, and the statement that `validate` prints is not.
    Change,
    Other,
}

impl RecordPast {
    /// `second` is when it committed on its first server, and `now` is by this server's clock.
    pub fn note_ddl(&mut self, ddl: Ddl, second: u64, now: u64) {
        let dropped = std::mem::replace(&mut self.dropped, (ddl == Ddl::Drop).then_some(second));
        if ddl == Ddl::Change && dropped.is_some_and(|it| second <= it + REMAKE_SECONDS) {
            self.remade = Some(second);
        }
        self.made_by.iter_mut().for_each(|it| it.1 = now);
    }

    /// Whether the binlog has shown the start of a load that may still be under way at this second.
    pub fn is_loading(&self, second: u64) -> bool {
        self.remade.is_some_and(|it| second <= it + LOAD_SECONDS)
    }

    /// Fails if the record's table is newer than the binlog explains, and a named table is among the `unlogged` ones too.
    pub fn check<'a>(
        &mut self,
        server: &str,
        times: &Times,
        mut unlogged: impl Iterator<Item = &'a TableName>,
        wanted: &Wanted,
    ) -> Result<()> {
        let Some(made) = times.record_made else { return Ok(()) };
        match self.made_by.as_ref().filter(|it| it.0 == server) {
            Some(&(_, known)) if made <= known => {}
            Some(_) if let Some(name) = unlogged.find(|it| wanted.names.contains(it)) => {
                return Err(Error::Reloaded(format!(
                    "{name} and the table of bucketsync's record were made again, where the binlog does not show it"
                )));
            }
            Some(_) if times.now <= made + LOAD_SECONDS => {}
            _ => self.made_by = Some((server.into(), made)),
        }
        Ok(())
    }
}
