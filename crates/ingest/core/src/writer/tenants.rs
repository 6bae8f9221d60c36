//! Writes the rows of [tenants](super::moves), which count only at their home.
//!
//! Each shard has its own records. While a tenant moves, the old home's keep their ops whatever that shard does. A row that the new
//! home writes takes over the ops of its namesake, so only a difference makes a new one. What is not taken over is removed last.

use std::ops::RangeInclusive;

use bucketsync_model::codec::Reader;
use bucketsync_row_index::Key;
use itertools::Itertools;

use super::backlog::ROWS_AT_ONCE;
use super::deletes::table_name;
use super::{SourceWriter, Writer};
use crate::api::sources::SourceId;
use crate::index::record::{DefinitionId, Live, RowRecord};
use crate::index::tenancy::{Tenancy, TenantId};
use crate::rows::new_row::NewRow;
use crate::rows::outputs::Output;
use crate::rows::rules::Rules;
use crate::stop::Result;

impl SourceWriter<'_> {
    /// [`Self::write`] for a row that is or was a tenant's.
    #[inline(never)]
    pub(super) fn write_for_tenant<'a>(
        &mut self,
        rules: &Rules,
        table: &str,
        key: Key,
        stored: &RowRecord<'a>,
        mut new: NewRow<'a, impl Iterator<Item = Output<'a>>>,
    ) -> Result<bool> {
        let (mut changed, mut is_visible) = (false, false);
        if stored.tenancy.zip(new.tenancy).is_some_and(|(was, is)| was != is) {
            (changed, is_visible) = (true, self.release(key, false)?);
        }
        let tenancy = new.tenancy.or(stored.tenancy).expect("the row is or was a tenant's");
        let (mut is_at_home, mut lapsed) = (true, Vec::new());
        match self.moves.all.get(&tenancy.tenant).map(|it| it.stage.heard()) {
            None if new.tenancy.is_some() => {
                is_at_home = self.home_of(tenancy.tenant, new.tenant)? == Some(self.id)
            }
            None => {}
            Some(heard) if heard == Some(self.id) => changed |= self.take_over(key, new.tenancy)?,
            // Nothing could name such rows later.
            Some(_) if self.intake().is_leaving => is_at_home = false,
            Some(_) => {
                is_at_home = false;
                lapsed.extend(self.tenants().into_iter().flat_map(|it| &it.definitions));
            }
        }
        let reread = if changed { Some(self.get(key)?) } else { None };
        let stored = reread.as_deref().map_or(Ok(stored.shortened()), RowRecord::decode)?;
        let is_frozen = !lapsed.is_empty();
        if is_frozen || new.tenancy.is_none() && new.lapsed.iter().any(|&it| is_by_tenant(rules, it)) {
            new.tenancy = stored.tenancy;
        } else if !is_at_home {
            new.tenancy = None;
        }
        let mut outputs = new.outputs.by_ref().collect::<smallvec::SmallVec<[_; 2]>>();
        if is_frozen {
            // The shard's commit is not shown whole in these.
            let added = outputs.iter().map(|it| &it.place);
            for place in stored.outputs.iter().map(|it| &it.place).chain(added) {
                if let Some(target) = rules.target(place.definition).filter(|it| it.is_by_tenant) {
                    self.touch_for_move(tenancy.tenant, [&target.prefix, place.parameters.as_str()].concat());
                }
            }
        }
        outputs.retain(|it| is_at_home || !is_by_tenant(rules, it.place.definition));
        lapsed.extend(new.lapsed);
        let outputs = outputs.iter().copied();
        let new = NewRow { lapsed: &lapsed, ..new.with_outputs(outputs) };
        Ok(self.write_row(rules, table, key, &stored, new)? || is_visible)
    }

    /// Whether a row of this source, with this tenant, is in the tenant's buckets. The tenant must not be moving.
    pub fn is_at_home(&mut self, tenant: &str) -> Result<bool> {
        let id = self.tenant_id(tenant);
        Ok(self.home_of(id, tenant)? == Some(self.id))
    }

    /// Moves the row's ops into its record, if another record has them. Returns whether one did.
    fn take_over(&mut self, key: Key, tenancy: Option<Tenancy>) -> Result<bool> {
        let Some(tenancy) = tenancy else { return Ok(false) };
        let Some(holder) = self.holder(tenancy)?.filter(|it| it.table() != key.table()) else {
            return Ok(false);
        };
        let (theirs, ours) = (self.get(holder)?, self.get(key)?);
        let (held, stored) = (RowRecord::decode(&theirs)?, RowRecord::decode(&ours)?);
        if held.tenancy != Some(tenancy) {
            return Ok(false);
        }
        let (rules, source) = (self.intake().rules.clone(), self.source_of(holder));
        self.of(source).release(holder, true)?;
        let taken = held.outputs.iter().filter(|it| is_by_tenant(&rules, it.place.definition));
        for Live { place, put, .. } in taken.clone() {
            let bucket = || {
                rules.target(place.definition).map_or("", |it| &it.prefix).to_owned()
                    + place.parameters.as_str()
            };
            for (id, old, new) in [(source, Some(put.digest), None), (self.id, None, Some(put.digest))] {
                if let Some(drift) = &mut self.intakes[id].since_verified {
                    drift.note(place.definition, &bucket(), old, new);
                }
            }
        }
        let outputs = stored.outputs.iter().merge_by(taken, |a, b| a.place < b.place).copied().collect();
        let record = RowRecord { outputs, tenancy: Some(tenancy), copies: 1, ..stored.clone() };
        self.note_earlier_record(key, &stored);
        self.replace(key, &stored, &record)?;
        Ok(true)
    }

    /// Takes a record out of the definitions by tenant. Unless its ops are `handed_over`, they are removed. Returns whether that
    /// changes a bucket that is being served.
    fn release(&mut self, key: Key, handed_over: bool) -> Result<bool> {
        let (rules, bytes) = (self.intake().rules.clone(), self.get(key)?);
        let (stored, mut is_visible) = (RowRecord::decode(&bytes)?, false);
        let (own, outputs): (Vec<Live>, Vec<Live>) =
            stored.outputs.iter().partition(|it| is_by_tenant(&rules, it.place.definition));
        let table = table_name(self.source(), key).unwrap_or_default().to_owned();
        self.moves.current = stored.tenancy.and_then(|it| self.moves.set_of(it.tenant));
        for live in own.iter().filter(|_| !handed_over) {
            let target = rules.target(live.place.definition).expect("it is by tenant");
            self.push_remove(target, &table, (key, stored.tenancy), live);
            self.progress.unpublished = true;
            is_visible |= target.is_active;
        }
        self.moves.current = None;
        self.note_earlier_record(key, &stored);
        self.replace(key, &stored, &RowRecord { outputs: outputs.into(), tenancy: None, ..stored.clone() })?;
        self.place_again_in(&rules, key, |it| !is_by_tenant(&rules, it))?;
        Ok(is_visible)
    }

    /// The record that holds a row's ops.
    fn holder(&self, tenancy: Tenancy) -> Result<Option<Key>> {
        let member = self.get(tenancy.member())?;
        Ok((!member.is_empty()).then(|| Key::read(&mut Reader(&member))).transpose()?)
    }

    /// Keeps the [members](Tenancy::member) in step with a record that is being replaced. A table that is read again may have taken over
    /// a member, before the records from its last time were tidied away.
    pub(super) fn store_member(&mut self, key: Key, stored: &RowRecord, record: &RowRecord) -> Result {
        let member = |it: &RowRecord| Some((it.tenancy.filter(|_| !it.is_empty())?, it.copies == 0));
        let (was, is) = (member(stored), member(record));
        if was != is {
            if let Some((tenancy, _)) = was
                && self.holder(tenancy)?.is_some_and(|it| it.table() == key.table())
            {
                self.overlay.put(tenancy.member(), &[]);
            }
            if let Some((tenancy, is_deleted)) = is {
                self.overlay.put(tenancy.member(), &[&key.to_bytes()[..], &[is_deleted.into()]].concat());
            }
        }
        Ok(())
    }
}

impl Writer {
    fn source_of(&self, record: Key) -> SourceId {
        let owns = |&id: &SourceId| self.state.sources[id].tables.owns(record.table());
        self.intakes.ids().find(owns).expect("a source's records go before it does")
    }

    /// Removes the rows among the first of these members that `home` does not have. Returns the rest of the members.
    pub fn clear_members(
        &mut self,
        tenant: TenantId,
        home: Option<SourceId>,
        members: RangeInclusive<Key>,
    ) -> Result<Option<RangeInclusive<Key>>> {
        let (found, rest) = self.overlay.scan(members.clone(), ROWS_AT_ONCE)?;
        for (member, value) in found {
            let mut reader = Reader(&value);
            let (key, is_deleted) = (Key::read(&mut reader)?, reader.u8()? != 0);
            let source = self.source_of(key);
            if Some(source) == home && !is_deleted {
                continue;
            } else if !self.pace() {
                return Ok(Some(member..=*members.end()));
            }
            if RowRecord::decode(&self.get(key)?)?.tenancy.is_some_and(|it| it.tenant == tenant) {
                self.of(source).release(key, false)?;
            }
        }
        Ok(rest)
    }
}

fn is_by_tenant(rules: &Rules, definition: DefinitionId) -> bool {
    rules.target(definition).is_some_and(|it| it.is_by_tenant)
}

#[cfg(test)]
mod tests {
    use bucketsync_row_index::TableId;

    use super::*;
    use crate::RowIndex;

    #[test]
    fn a_record_that_is_tidied_away_leaves_its_successor_listed() {
        let directory = tempfile::tempdir().unwrap();
        let mut writer = crate::writer::rows::tests::open(&RowIndex::open(directory.path()).unwrap());
        let (mut writer, none) = (writer.of(SourceId::FIRST), RowRecord::default());
        let tenancy = Tenancy { tenant: TenantId(1), row: 2 };
        let record = RowRecord { copies: 1, marks_key: true, tenancy: Some(tenancy), ..none.clone() };
        let [old, new] = [1, 2].map(|table| Key::record(TableId(table), 0, &[Some("7")]));
        for (key, stored, next, holder) in [
            (old, &none, &record, Some(old)),
            (new, &none, &record, Some(new)),
            (old, &record, &none, Some(new)),
            (new, &record, &none, None),
        ] {
            writer.replace(key, stored, next).unwrap();
            assert_eq!(writer.holder(tenancy).unwrap(), holder);
        }
    }
}
