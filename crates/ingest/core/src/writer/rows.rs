//! Turns the difference between a row's record and its outputs into ops, and into its next record.

use bucketsync_model::{Change, OpId, Replaced, Row};
use bucketsync_row_index::{Key, TableId};

use super::grants::RowChange;
use super::{SourceWriter, Writer};
use crate::Deposed;
use crate::index::progress::Progress;
use crate::index::record::{Live, RowRecord};
use crate::index::tenancy::Tenancy;
use crate::rows::left_out::Omission;
use crate::rows::new_row::NewRow;
use crate::rows::outputs::{Comparison, Output, Target, compare};
use crate::rows::rules::Rules;
use crate::stop::Result;

impl SourceWriter<'_> {
    /// Appends the ops that take a row from its `stored` record to `new`, which may be none. Returns whether
    /// any changes a bucket that is being served. Outputs of retired definitions are forgotten without an op.
    pub fn write<'a>(
        &mut self,
        rules: &Rules,
        table: &str,
        key: Key,
        stored: &RowRecord<'a>,
        new: NewRow<'a, impl Iterator<Item = Output<'a>>>,
    ) -> Result<bool> {
        self.forget_delete(key)?;
        match stored.tenancy.is_some() || new.tenancy.is_some() {
            true => self.write_for_tenant(rules, table, key, stored, new),
            false => self.write_row(rules, table, key, stored, new),
        }
    }

    pub(super) fn write_row<'a>(
        &mut self,
        rules: &Rules,
        table: &str,
        key: Key,
        stored: &RowRecord<'a>,
        new: NewRow<'a, impl Iterator<Item = Output<'a>>>,
    ) -> Result<bool> {
        if new.is_conditional || !stored.marks.is_empty() {
            return self.place_and_write(rules, table, key, stored, new);
        }
        self.write_outputs(rules, table, key, stored, new.record(), new)
    }

    /// The outputs must be in their places. `record` is the row's next one, but for them.
    pub(super) fn write_outputs<'a>(
        &mut self,
        rules: &Rules,
        table: &str,
        key: Key,
        stored: &RowRecord<'a>,
        mut record: RowRecord<'a>,
        new: NewRow<'a, impl Iterator<Item = Output<'a>>>,
    ) -> Result<bool> {
        self.check_is_ours(stored)?;
        self.moves.current = record.tenancy.or(stored.tenancy).and_then(|it| self.moves.set_of(it.tenant));
        let (mut is_visible, ops_before) = (false, self.batch.op_count());
        let is_served =
            |it: &Output| rules.target(it.place.definition).is_some_and(|target| target.is_active);
        let (mut contested, is_totals) = (Vec::new(), key.table() == TableId::TOTALS);
        let to_beat = if is_totals { self.newest_rival(rules, stored)? } else { OpId::ZERO };
        for comparison in compare(stored, new.outputs) {
            if let Some(copy) = comparison.contested() {
                contested.push(copy);
                continue;
            }
            let (old, output) = match comparison {
                Comparison::Same(live, output) if live.put.id < to_beat => (Some(live), output),
                Comparison::Same(live, _) => {
                    record.outputs.push(live);
                    continue;
                }
                Comparison::Gone(live) if new.lapsed.contains(&live.place.definition) => {
                    record.outputs.push(live);
                    continue;
                }
                Comparison::Gone(live) => {
                    if let Some(target) = rules.target(live.place.definition) {
                        self.push_remove(target, table, (key, stored.tenancy), &live);
                        is_visible |= target.is_active;
                    }
                    continue;
                }
                Comparison::Changed(live, output) => (Some(live), output),
                Comparison::Added(output) => (None, output),
            };
            is_visible |= is_served(&output);
            record.outputs.push(self.push_put(old, output));
        }
        if !contested.is_empty() {
            rules.overlaps().arrange(&mut contested);
            for copy in contested {
                is_visible |= copy.has_changed() && is_served(&copy.output);
                record.outputs.push(match copy.live {
                    Some(live) if !copy.has_changed() && !copy.is_overtaken => live,
                    old => self.push_put(old, copy.output),
                });
            }
            record.outputs.sort_unstable_by_key(|live| live.place);
        }
        debug_assert!(
            record.outputs.is_sorted_by(|a, b| a.place < b.place),
            "a row has two outputs in one place"
        );
        self.moves.current = None;
        let has_ops = self.batch.op_count() != ops_before;
        self.progress.unpublished |= has_ops;
        if record.kept.is_some() && record.kept != stored.kept {
            self.overlay.put(key.kept(), new.kept);
        }
        if is_totals {
            self.note_totals(rules, key, stored, &record)?;
        }
        self.store(key, stored, &record, new.omission)?;
        Ok(is_visible)
    }

    /// An op that named a later one would have the nodes take a live row for garbage. A record has such an op if this node has
    /// applied the next leader's entries, which it may do before the step at hand has ended.
    fn check_is_ours(&self, stored: &RowRecord) -> Result {
        let last_id = self.batch.last_id();
        let Some(later) = stored.outputs.iter().map(|it| it.put.id).find(|id| *id > last_id) else {
            return Ok(());
        };
        let applied = Progress::load(self.overlay.index())?.last_id;
        assert!(later <= applied, "a row names op {later}, which no entry has: the last is {applied}");
        Err(Deposed.into())
    }

    /// Records whether a row is left out, and changes nothing else about it.
    pub fn note_omission(&mut self, key: Key, stored: &RowRecord, omission: Option<&Omission>) -> Result {
        let record =
            RowRecord { is_left_out: omission.is_some(), copies: stored.copies.max(1), ..stored.clone() };
        self.store(key, stored, &record, omission)
    }

    /// [`Self::write`] for a row that no longer exists.
    pub fn remove(&mut self, rules: &Rules, table: &str, key: Key, stored: &RowRecord) -> Result<bool> {
        self.write(rules, table, key, stored, NewRow::none())
    }

    /// Changes a row's kept values. Its record must then be given their hash.
    pub fn replace_kept(&mut self, key: Key, kept: &[u8]) {
        self.overlay.put(key.kept(), kept);
    }

    /// Changes a record, with no op.
    pub fn replace<'a>(&mut self, key: Key, stored: &RowRecord<'a>, record: &RowRecord<'a>) -> Result {
        self.store(key, stored, record, None)
    }

    fn store<'a>(
        &mut self,
        key: Key,
        stored: &RowRecord<'a>,
        record: &RowRecord<'a>,
        omission: Option<&Omission>,
    ) -> Result {
        self.takeover_watch.note(key.table(), record);
        if omission.is_some() || stored.is_left_out && !record.is_left_out {
            self.counters.poison_rows += u64::from(omission.is_some());
            let id = self.id;
            self.state_changed |= self.state.sources[id].left_out.update(key, stored.is_left_out, omission);
        }
        if stored.tenancy.is_some() || record.tenancy.is_some() {
            self.store_member(key, stored, record)?;
        }
        if stored.kept.is_some() && record.kept.is_none() {
            self.overlay.put(key.kept(), &[]);
        }
        // Outputs nearly always differ, and are the cheapest to tell apart.
        if (record.outputs != stored.outputs || record != stored) && !(record.is_empty() && stored.is_empty())
        {
            let Writer { scratch: (bytes, _), overlay, .. } = &mut **self;
            bytes.clear();
            record.encode(bytes);
            overlay.put(key, bytes);
        }
        Ok(())
    }

    fn push_put<'a>(&mut self, old: Option<Live<'a>>, output: Output<'a>) -> Live<'a> {
        let Output { place, bucket, row, digest, .. } = output;
        let id = self.batch.push(bucket, Change::Put { replaces: old.map(|old| old.put) }, &row, digest);
        self.note_op(RowChange { place: &place, replaced: old.as_ref(), new: Some(row.data) });
        if let Some(drift) = &mut self.intake_mut().since_verified {
            drift.note(place.definition, bucket, old.map(|old| old.put.digest), Some(digest));
        }
        // The record's own names are the same, and need not be parsed again.
        let (place, born) = old.map_or((place, id), |old| (old.place, old.born));
        Live { place, put: Replaced { id, digest, size: row.size() }, born }
    }

    pub(super) fn push_remove(
        &mut self,
        target: &Target,
        table: &str,
        row: (Key, Option<Tenancy>),
        live @ Live { place, put, born }: &Live,
    ) {
        let (prefix, key) = (target.prefix.as_str(), target.subkey(row, place.hides_key, self.state.seed));
        if let Some(drift) = &mut self.intake_mut().since_verified {
            drift.note(
                place.definition,
                &[prefix, place.parameters.as_str()].concat(),
                Some(put.digest),
                None,
            );
        }
        let Writer { scratch: (bytes, text), batch, .. } = &mut **self;
        text.clear();
        text.extend([prefix, place.parameters.as_str()]);
        let bucket_len = text.len();
        key.write_subkey(place.discriminator, bytes, text);
        let (bucket, subkey) = text.split_at(bucket_len);
        let row = Row {
            object_type: place.object_type.unwrap_or(table),
            object_id: place.object_id.as_str(),
            subkey,
            data: "",
        };
        batch.push(bucket, Change::Remove { replaces: *put, born: *born }, &row, row.digest());
        self.note_op(RowChange { place, replaced: Some(live), new: None });
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::sync::Arc;

    use bucketsync_row_index::Changes;
    use rand::SeedableRng;

    use super::*;
    use crate::api::sources::SourceId;
    use crate::clock::Now;
    use crate::index::record::{Name, OutputKey};
    use crate::shared_status::SharedStatus;
    use crate::stop::Stop;
    use crate::{Options, RowIndex};

    fn key() -> Key {
        Key::record(TableId(1), 0, &[Some("1")])
    }

    pub fn open(index: &Arc<RowIndex>) -> Writer {
        let now = Now { instant: tokio::time::Instant::now(), unix: Default::default() };
        let (status, mut rng) = (Arc::new(SharedStatus::new(1)), SeedableRng::seed_from_u64(1));
        let only = crate::state::Listed { id: "default", tags: &Default::default() };
        Writer::open(index, (&[only], None), status, &Options::default(), &mut rng, now).unwrap()
    }

    fn put(writer: &mut Writer, data: &str) -> Result<bool> {
        let (parameters, object_id) = (Name::Borrowed("[]"), Name::Borrowed("1"));
        let row = Row { object_type: "t", object_id: "1", subkey: "", data };
        let output = Output {
            place: OutputKey {
                definition: 1,
                parameters,
                object_type: None,
                object_id,
                discriminator: 0,
                hides_key: false,
            },
            bucket: "all[]",
            digest: row.digest(),
            row,
            query: 0,
            is_contested: false,
            is_joined: false,
            period: bucketsync_model::Period::ALWAYS,
        };
        let (stored, new) = (writer.get(key())?, NewRow::none().with_outputs([output].into_iter()));
        writer.of(SourceId::FIRST).write(&Rules::default(), "t", key(), &RowRecord::decode(&stored)?, new)
    }

    #[test]
    fn a_leader_that_reads_a_row_of_its_successors_ends_its_term() {
        let directory = tempfile::tempdir().unwrap();
        let index = RowIndex::open(directory.path()).unwrap();
        let (mut deposed, mut successor) = (open(&index), open(&index));
        put(&mut successor, "new").unwrap();
        successor.close_entry();
        for (number, (_, changes)) in (1..).zip(successor.take_closed().flatten()) {
            index.apply(number, &changes).unwrap();
        }
        assert!(matches!(put(&mut deposed, "old"), Err(Stop::Deposed(_))));
    }

    #[test]
    #[should_panic = "which no entry has"]
    fn a_row_whose_op_no_leader_has_written_is_a_bug() {
        let directory = tempfile::tempdir().unwrap();
        let index = RowIndex::open(directory.path()).unwrap();
        let (mut leader, mut other, mut changes) = (open(&index), open(&index), Changes::default());
        put(&mut other, "new").unwrap();
        changes.put(key(), &other.get(key()).unwrap());
        index.apply(1, &changes.finish()).unwrap();
        _ = put(&mut leader, "old");
    }
}
