//! Keeps a copy of the [masked columns](MaskedColumn) in the source's record.
//!
//! Postgres keeps no former name of a column. Nodes that have lost their disks would take `'***' AS ssn` for a constant, and
//! send the renamed column through `*`. So a definition is held until the record has each column that it masks.

use std::collections::BTreeSet;

use crate::rows::rules::Rules;
use crate::schema::MaskedColumn;
use crate::writer::Writer;

#[derive(Default)]
pub struct RecordedMasks {
    /// What the record is known to have.
    recorded: Vec<MaskedColumn>,
    /// What it is being given.
    writing: Option<Vec<MaskedColumn>>,
}

impl RecordedMasks {
    /// At each connect, before any table is reviewed: adds to the state the masks that only the record has.
    pub fn take_up(&mut self, writer: &mut Writer, recorded: Vec<MaskedColumn>) {
        for column in &recorded {
            if !writer.state().schema.masked_columns().iter().any(|known| known.covers(column)) {
                writer.state_mut().schema.add_masked_column(column.clone());
            }
        }
        *self = Self { recorded, writing: None };
    }

    /// Holds and releases definitions, and must come between a review and the next entry. Returns the masks to write to the
    /// record, if it has others and no write is under way.
    pub fn tend(&mut self, writer: &mut Writer, rules: &Rules) -> Option<Vec<MaskedColumn>> {
        let known = writer.state().schema.masked_columns();
        let (mut waiting, mut write) = (BTreeSet::new(), None);
        if self.recorded != known {
            let recorded: BTreeSet<_> = self.recorded.iter().flat_map(MaskedColumn::keys).collect();
            let unrecorded = known.iter().filter(|it| !recorded.contains(&it.key()));
            let names: BTreeSet<_> = unrecorded.map(MaskedColumn::masked_as).collect();
            let masking =
                rules.definitions().filter(|(it, _)| it.masked_names().any(|(_, it)| names.contains(it)));
            waiting.extend(masking.map(|(_, target)| target.id));
            if self.writing.is_none() {
                write = Some(known.to_vec());
                self.writing.clone_from(&write);
            }
        }
        if writer.state().schema.unrecorded_masks != waiting {
            writer.state_mut().schema.unrecorded_masks = waiting;
        }
        write
    }

    pub fn note_written(&mut self) {
        if let Some(written) = self.writing.take() {
            self.recorded = written;
        }
    }
}
