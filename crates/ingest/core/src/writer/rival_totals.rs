//! Keeps the last query's row of totals on top, where [several queries](crate::rows::overlaps) give one with the same id.
//!
//! The row index finds each such row by its definition and its id. When one is put, the groups of the later queries are settled again, and
//! a row that an earlier query's has overtaken is put again.

use bucketsync_model::OpId;
use bucketsync_model::codec::Reader;
use bucketsync_row_index::{Key, TableId};

use super::SourceWriter;
use crate::index::record::{DefinitionId, Live, Name, RowRecord};
use crate::rows::rules::Rules;
use crate::stop::Result;

/// Whether the value under a link's key only says where a row of totals is.
pub fn is_listing(value: &[u8]) -> bool {
    let reader = &mut Reader(value);
    Key::read(reader).is_ok_and(|it| TableId::TOTALS.records().contains(&it)) && reader.is_empty()
}

impl SourceWriter<'_> {
    /// The newest op of the rows of totals that this one must come after.
    pub fn newest_rival(&self, rules: &Rules, totals: &RowRecord) -> Result<OpId> {
        let mut newest = OpId::ZERO;
        let Some(Live { place, .. }) = totals.outputs.first() else { return Ok(newest) };
        for &earlier in rules.overlaps().rival_totals(place.definition).into_iter().flat_map(|it| &it.earlier)
        {
            if let Some(rival) = self.find_totals(earlier, place.object_id)? {
                let bytes = self.get(rival)?;
                newest =
                    RowRecord::decode(&bytes)?.outputs.iter().map(|it| it.put.id).fold(newest, OpId::max);
            }
        }
        Ok(newest)
    }

    /// Follows a row of totals from its `stored` record to the next.
    pub(super) fn note_totals<'a>(
        &mut self,
        rules: &Rules,
        key: Key,
        stored: &RowRecord<'a>,
        next: &RowRecord<'a>,
    ) -> Result {
        let Some(Live { place, .. }) = next.outputs.first().or(stored.outputs.first()) else { return Ok(()) };
        let (definition, id) = (place.definition, place.object_id);
        if next.outputs.is_empty() {
            if self.find_totals(definition, id)? == Some(key) {
                let listing = self.listing(definition, id);
                self.overlay.put(listing, &[]);
            }
            return Ok(());
        }
        let Some(rivals) = rules.overlaps().rival_totals(definition) else { return Ok(()) };
        let is_listed = self.find_totals(definition, id)? == Some(key);
        if !is_listed {
            let listing = self.listing(definition, id);
            self.overlay.put(listing, &key.to_bytes());
        }
        for &later in rivals.later.iter().filter(|_| !is_listed || next.outputs != stored.outputs) {
            if let Some((rival, target)) = self.find_totals(later, id)?.zip(rules.target(later)) {
                self.intake_mut().backlog.add(rival.group_of_totals(), target.is_active);
            }
        }
        Ok(())
    }

    /// Has a group that a copy has left as it was settled all the same, if it has rivals. A deploy may have added them, or changed their order.
    pub(super) fn note_copied_member(&mut self, rules: &Rules, group: Key) -> Result {
        let definition =
            self.groups.get(group, &|key: Key| self.overlay.get(key.into()))?.map(|it| it.definition);
        if let Some(target) = definition
            .filter(|&it| rules.overlaps().rival_totals(it).is_some())
            .and_then(|it| rules.target(it))
        {
            self.intake_mut().backlog.add(group, target.is_active);
        }
        Ok(())
    }

    fn find_totals(&self, definition: DefinitionId, id: Name) -> Result<Option<Key>> {
        let bytes = self.get(self.listing(definition, id))?;
        Ok((!bytes.is_empty()).then(|| Key::read(&mut Reader(&bytes))).transpose()?)
    }

    /// A definition that has totals is no link, so its links' keys are free.
    fn listing(&self, definition: DefinitionId, id: Name) -> Key {
        Key::link(self.state.seed, definition, id.as_str())
    }
}
