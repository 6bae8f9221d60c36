//! Keeps a copy of the [masked columns](MaskedColumn) in the source's record.
//!
//! Postgres keeps no former name of a column. Nodes that have lost their disks would take `'***' AS ssn` for a constant, and
//! send the renamed column through `*`.

use crate::schema::MaskedColumn;
use crate::writer::Writer;

#[derive(Default)]
pub struct RecordedMasks {
    /// What the record has, or is being given.
    recorded: Vec<MaskedColumn>,
    is_writing: bool,
}

impl RecordedMasks {
    /// At each connect, before any table is reviewed: adds to the state the masks that only the record has.
    pub fn take_up(&mut self, writer: &mut Writer, recorded: Vec<MaskedColumn>) {
        for column in &recorded {
            if !writer.state().schema.masked_columns().iter().any(|known| known.is_same(column)) {
                writer.state_mut().schema.add_masked_column(column.clone());
            }
        }
        *self = Self { recorded, is_writing: false };
    }

    /// The masks to write to the record, if it has others and no write is under way.
    pub fn take_write(&mut self, known: &[MaskedColumn]) -> Option<Vec<MaskedColumn>> {
        (!self.is_writing && self.recorded != known).then(|| {
            (self.recorded, self.is_writing) = (known.to_vec(), true);
            known.to_vec()
        })
    }

    pub fn note_written(&mut self) {
        self.is_writing = false;
    }
}
