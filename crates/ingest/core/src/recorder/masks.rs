//! Keeps a copy of the masks' [pins](Pin) in the source's record.
//!
//! Nodes that have lost their disks would otherwise pin whatever columns a table has by then. So a definition is held until the
//! record has the pin of each of its masks.

use std::collections::BTreeSet;

use crate::rows::rules::Rules;
use crate::schema::masks::{MaskedColumn, Pin};
use crate::writer::Writer;

#[derive(Default)]
pub struct RecordedMasks {
    /// What the record is known to have.
    recorded: Vec<Pin>,
    /// What it is being given.
    writing: Option<Vec<Pin>>,
}

impl RecordedMasks {
    /// At each connect, before any table is reviewed: adds to the state what only the record has.
    pub fn take_up(&mut self, writer: &mut Writer, (recorded, earlier): (Vec<Pin>, Vec<MaskedColumn>)) {
        let mut masks = writer.state().schema.masks.clone();
        masks.merge(&recorded, earlier);
        if masks != writer.state().schema.masks {
            writer.state_mut().schema.masks = masks;
        }
        *self = Self { recorded, writing: None };
    }

    /// Holds and releases definitions, and must come between a review and the next entry. Returns the pins to write to the
    /// record, if it has others and no write is under way.
    pub fn tend(&mut self, writer: &mut Writer, rules: &Rules) -> Option<Vec<Pin>> {
        let pins = writer.state().schema.masks.pins();
        let (mut waiting, mut write) = (BTreeSet::new(), None);
        if self.recorded != pins {
            let tables = &writer.state().tables;
            let is_recorded = |pin| self.recorded.iter().any(|it| it == pin || it.stands_for(pin, tables));
            for pin in pins.iter().filter(|it| !is_recorded(*it)) {
                let masking = rules.definitions().filter(|(it, _)| it.masks().any(|it| it.id() == pin.mask));
                waiting.extend(masking.map(|(_, target)| target.id));
            }
            if self.writing.is_none() {
                write = Some(pins.to_vec());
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
