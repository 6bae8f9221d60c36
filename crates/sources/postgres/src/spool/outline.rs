//! What ingest must know of a spooled transaction in order to let later commits go first.

use std::collections::BTreeMap;
use std::sync::Arc;

use bucketsync_postgres_api::{ObjectId, SpooledTable};
use bytes::{Buf, Bytes};

use crate::pgoutput::parse_body;
use crate::{Message, Relation, Result};

/// The changes of small tables are kept up to these limits. Ingest applies them in one step, and may read the disk for each.
const FEW_OF_A_TABLE: u64 = 64;
const FEW_CHANGES: usize = 512;
const FEW_BYTES: usize = 1 << 20;
const MOST_DECLARATIONS: usize = 100_000;

/// Each part is noted with its place in the spool, so that a rollback can drop it.
#[derive(Default)]
pub struct Outline {
    declarations: Vec<(u64, Arc<Relation>)>,
    /// With the place of each one's first change.
    tables: BTreeMap<ObjectId, (u64, SpooledTable)>,
    truncations: Vec<(u64, ObjectId)>,
    few: Vec<(u64, ObjectId, Message)>,
    few_bytes: usize,
    /// Whether it has a marker, or has outgrown a limit.
    is_incomplete: bool,
}

impl Outline {
    pub fn declare(&mut self, place: u64, relation: &Arc<Relation>) {
        match self.declarations.len() < MOST_DECLARATIONS {
            true => self.declarations.push((place, relation.clone())),
            false => self.is_incomplete = true,
        }
    }

    /// Takes any message but a declaration.
    pub fn add(&mut self, place: u64, tag: u8, body: &Bytes) -> Result<()> {
        if tag == b'M' {
            self.is_incomplete = true;
        } else if tag != b'T' {
            let id = (&body[..]).try_get_u32()?;
            let has_room = self.few.len() < FEW_CHANGES && self.few_bytes + body.len() <= FEW_BYTES;
            let table = self.table(place, id);
            table.changes += 1;
            table.is_large |= table.changes > FEW_OF_A_TABLE || !has_room;
            if !table.is_large {
                self.few_bytes += body.len();
                // The body is a part of the receive buffer.
                self.few.extend(parse_body(tag, Bytes::copy_from_slice(body))?.map(|it| (place, id, it)));
            }
        } else if let Some(Message::Truncate { tables }) = parse_body(tag, body.clone())? {
            for id in tables {
                self.table(place, id).is_large = true;
                self.truncations.push((place, id));
            }
        }
        Ok(())
    }

    fn table(&mut self, place: u64, id: ObjectId) -> &mut SpooledTable {
        &mut self.tables.entry(id).or_insert((place, SpooledTable { id, ..SpooledTable::default() })).1
    }

    /// Forgets the message at `place`, and all after it.
    pub fn truncate(&mut self, place: u64) {
        self.declarations.truncate(self.declarations.partition_point(|it| it.0 < place));
        self.truncations.truncate(self.truncations.partition_point(|it| it.0 < place));
        self.few.truncate(self.few.partition_point(|it| it.0 < place));
        self.tables.retain(|_, (first, _)| *first < place);
    }

    pub fn changes(&self) -> u64 {
        self.tables.values().map(|(_, table)| table.changes).sum()
    }

    /// Whether the declarations can all go before the changes. They cannot if a table has had two shapes.
    pub fn stands_for_the_whole(&self) -> bool {
        let mut shapes = BTreeMap::new();
        !self.is_incomplete
            && self.declarations.iter().all(|(_, it)| *shapes.entry(it.oid).or_insert(it) == it)
    }

    /// The declarations, the tables, and the changes of those that are not large.
    pub fn finish(mut self) -> (Vec<Arc<Relation>>, Vec<SpooledTable>, Vec<Message>) {
        for (place, id) in std::mem::take(&mut self.truncations) {
            self.table(place, id).is_truncated = true;
        }
        let few = self.few.into_iter().filter(|(_, id, _)| !self.tables[id].1.is_large);
        (
            self.declarations.into_iter().map(|(_, relation)| relation).collect(),
            self.tables.values().map(|(_, table)| *table).collect(),
            few.map(|(.., message)| message).collect(),
        )
    }
}
