//! Tells the reads that are under way of the stream's changes.
//!
//! A read takes each row of its snapshot to be as new as the stream, unless that row has been *touched*. A move or a fetch then has the
//! table's copy leave the row alone. So **a change that touches no row ends every read of its table whose snapshot lacks it**, even if
//! another read is sure to bring that change. The stream takes changes in two ways, and each sees to that:
//!
//! | Changes come | They pass |
//! | --- | --- |
//! | One by one | [`Copies::account_for`], whatever has been done about them |
//! | As the outline of a spooled commit | [`Copies::leave_to_copy`], unless their table is deferred, and so has no copy or move |

use bucketsync_row_index::{Key, TableId};

use super::Copies;
use super::reconciliation::{Purpose, Reconciliation};
use super::touched::Write;
use crate::rows::layout::Layout;
use crate::rows::prepare::RowMessage;
use crate::stop::Result;
use crate::table::SyncedTable;
use crate::writer::SourceWriter;

/// What [`Copies::account_for`] needs of the moment before a change.
pub struct Touches(u64);

impl Copies {
    /// Notes that the stream's transaction has written a row.
    pub fn touch(&mut self, key: Key, write: Write) {
        self.touches += 1;
        for reconciliation in
            self.reconciliations.values_mut().filter(|reconciliation| !reconciliation.is_refetch())
        {
            let is_in_snapshot = reconciliation.holds(self.transaction);
            if let Some(table) =
                reconciliation.tables.get(&key.table()).filter(|table| table.read_before.is_none())
            {
                reconciliation.touched.note(table.notes, key, write, is_in_snapshot);
            }
        }
    }

    pub fn touches(&self) -> Touches {
        Touches(self.touches)
    }

    /// Call it after each of the stream's changes.
    pub fn account_for(
        &mut self,
        writer: &mut SourceWriter,
        layout: &Layout,
        row: RowMessage,
        before: Touches,
    ) -> Result {
        let is_outdated = |it: &Reconciliation| {
            it.tables[&layout.table].read_before.is_none() && !it.holds(self.transaction)
        };
        if self.touches == before.0 && self.copies_and_moves(layout.table).any(is_outdated) {
            // Without a key, an update may change no row's count.
            let change = layout.change(row.old, row.new)?;
            if change.removed.or(change.written).is_some() {
                self.outdate_snapshot_of(writer, layout.table);
            }
        }
        Ok(())
    }

    /// Whether a copy or a move counts on being told of every row that is written, since a row moves even if no value changes.
    pub fn is_copying(&self, id: TableId) -> bool {
        self.copies_and_moves(id).next().is_some()
    }

    fn copies_and_moves(&self, id: TableId) -> impl Iterator<Item = &Reconciliation> {
        let writes = |it: &&Reconciliation| matches!(it.purpose, Purpose::Copy | Purpose::Move(_));
        self.reconciliations.values().filter(writes).filter(move |it| it.tables.contains_key(&id))
    }

    /// Whether the transaction's changes to this table may be dropped, because its readers wait for a copy of all of it, whose snapshot
    /// has them or is yet to be taken. If so, no other read goes on without them.
    pub fn leave_to_copy(&mut self, writer: &mut SourceWriter, id: TableId) -> bool {
        let is_due = |it: &SyncedTable| {
            it.needs_whole_copy() && it.need_urgency() >= Some(self.rules.urgency_of_fault(it))
                || it.deferral.is_some_and(|it| it.is_void)
        };
        let is_covered = writer.source().tables.get(&id).is_some_and(is_due)
            && self.copy_of(id).is_none_or(|(reconciliation, _)| reconciliation.holds(self.transaction));
        if is_covered {
            self.outdate_snapshot_of(writer, id);
        }
        is_covered
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use bucketsync_model::Value;
    use bucketsync_rules::Plan;
    use bucketsync_source_api::{
        Column, ColumnType, Field, RowDecoder, Table, TableName, Tuple, ValueOptions,
    };
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::RowIndex;
    use crate::api::sources::SourceId;
    use crate::config::deployed::Configs;
    use crate::pipeline::time::check_clocks;
    use crate::reconcile::reconciliation::Stage;
    use crate::rows::rules::Rules;
    use crate::table::{CopyReason, Description};

    const JOBS: TableId = TableId(1);

    #[derive(Debug)]
    struct Nulls;

    impl RowDecoder for Nulls {
        fn value<'a>(&self, _: usize, _: &'a str, _: ValueOptions) -> Value<'a> {
            Value::Null
        }
    }

    /// Whether a read of a table that waits for a repair would still write its snapshot's row, after this `change` to that row.
    fn is_old_row_written(
        purpose: Purpose,
        change: impl FnOnce(&mut Copies, &mut SourceWriter, &Layout, &Tuple),
    ) -> bool {
        let directory = tempfile::tempdir().unwrap();
        let mut writer = crate::writer::open_for_tests(&RowIndex::open(directory.path()).unwrap());
        let (writer, mut copies) = (&mut writer.of(SourceId::FIRST), Copies::new(1, 0));
        let name = TableName { schema: "public".into(), name: "jobs".into() };
        let id = Column {
            name: "id".into(),
            number: 1,
            type_name: "text".into(),
            class: ColumnType::Text,
            not_null: true,
            may_be_renamed: false,
        };
        let description = Table::new(1, name.clone(), String::new(), vec![id], vec![0], Arc::new(Nulls));
        let mut table = SyncedTable::new(name, Some(Description::plain(description.clone())));
        table.require(CopyReason::Repair, "a test says so");
        let layout = Layout::new(JOBS, &table, &description, &copies.rules, writer.state().seed);
        writer.source_mut().tables.restore([(JOBS, table)].into(), Default::default());
        copies.start_reconciliation(writer, purpose, vec![JOBS]);
        copies.reconciliations.values_mut().for_each(|it| it.stage = Stage::Reading);

        let row = Tuple::from_fields([Field::Text("7")]);
        change(&mut copies, writer, &layout, &row);
        let key = layout.key(&layout.fields(&row).unwrap());
        copies.reconciliations.values().any(|it| !it.touched.contains(key).unwrap())
    }

    fn a_move() -> Purpose {
        Purpose::Move(Default::default())
    }

    #[test]
    fn a_move_learns_of_a_row_that_is_left_to_a_repair() {
        assert!(!is_old_row_written(a_move(), |copies, writer, layout, row| {
            copies.refetch(writer, layout, row).unwrap();
            assert!(copies.is_copying(JOBS), "one row is no reason to begin again");
        }));
    }

    #[test]
    fn a_move_ends_if_a_huge_commit_is_left_to_a_repair() {
        assert!(!is_old_row_written(a_move(), |copies, writer, _, _| assert!(
            copies.leave_to_copy(writer, JOBS)
        )));
    }

    #[test]
    fn a_move_ends_at_a_change_that_touches_no_row() {
        assert!(is_old_row_written(a_move(), |_, _, _, _| {}));
        assert!(!is_old_row_written(a_move(), |copies, writer, layout, new| {
            let row = RowMessage { table: 1, old: None, new: Some(new), is_insert: true, is_fetched: false };
            copies.account_for(writer, layout, row, copies.touches()).unwrap();
        }));
    }

    #[test]
    fn a_fetch_ends_if_a_huge_commit_is_left_to_a_repair() {
        assert!(!is_old_row_written(Purpose::Refetch, |copies, writer, _, _| {
            assert!(copies.leave_to_copy(writer, JOBS))
        }));
    }

    /// Otherwise a small table that is truncated more often than a large one can be read would end every attempt.
    #[test]
    fn a_table_that_has_ended_a_move_or_a_verification_is_read_first_in_the_next() {
        let (responder, _asker) = tokio::sync::oneshot::channel();
        let verification =
            crate::reconcile::verify::Verification::new(false, responder, tokio::time::Instant::now());
        for purpose in [a_move(), Purpose::Verify(verification.into())] {
            let directory = tempfile::tempdir().unwrap();
            let mut writer = crate::writer::open_for_tests(&RowIndex::open(directory.path()).unwrap());
            let (writer, mut copies) = (&mut writer.of(SourceId::FIRST), Copies::new(1, 0));
            let ids = [1, 2, 3].map(TableId);
            let table = |id| {
                (id, SyncedTable::new(TableName { schema: "public".into(), name: format!("{id:?}") }, None))
            };
            writer.source_mut().tables.restore(ids.map(table).into(), Default::default());
            let read = |copies: &mut Copies, writer: &mut SourceWriter, purpose| {
                copies.start_reconciliation(writer, purpose, ids.into());
                copies.reconciliations.values_mut().for_each(|it| it.stage = Stage::Reading);
                Vec::from_iter(copies.reconciliations[&copies.last_reconciliation].unread().map(|it| it.0))
            };
            assert_eq!(read(&mut copies, writer, purpose), [1, 2, 3]);
            copies.outdate_snapshot_of(writer, ids[2]);
            let again = copies.verifications.pop_front().map_or_else(a_move, |it| Purpose::Verify(it.into()));
            assert_eq!(read(&mut copies, writer, again), [3, 1, 2]);
            // The source's reader can be the first to see the truncation.
            let rewritten = bucketsync_source_api::Error::Transient("it was rewritten".into()).into();
            copies.fail_tables(writer, copies.last_reconciliation, &ids[1..2], &rewritten);
            assert_eq!(read(&mut copies, writer, a_move()), [2, 3, 1]);

            copies.consider_precedence(writer, copies.last_reconciliation);
            assert!(copies.precedence.is_none());
            copies.outdate_snapshot_of(writer, ids[2]);
            assert_eq!(read(&mut copies, writer, a_move()), [3, 2, 1]);
            copies.consider_precedence(writer, copies.last_reconciliation);
            assert!(copies.precedence.is_some(), "the stream has ended it twice by one table");
        }
    }

    #[test]
    fn a_verification_yields_only_once_to_the_copy_of_a_table_that_is_done() {
        let directory = tempfile::tempdir().unwrap();
        let mut writer = crate::writer::open_for_tests(&RowIndex::open(directory.path()).unwrap());
        let (writer, mut copies) = (&mut writer.of(SourceId::FIRST), Copies::new(1, 0));
        let (ids, (responder, _asker)) = ([JOBS, TableId(2)], tokio::sync::oneshot::channel());
        let table =
            |id| (id, SyncedTable::new(TableName { schema: "public".into(), name: format!("{id:?}") }, None));
        let mut tables = ids.map(table);
        tables.iter_mut().for_each(|it| it.1.need = None);
        writer.source_mut().tables.restore(tables.into(), Default::default());
        copies.has_no_lingering_table = true;
        copies.request_verification(false, responder, writer.now.instant);
        let went_on = [JOBS, JOBS, ids[1]].map(|in_need| {
            if let Some(verification) = copies.verifications.pop_front() {
                copies.start_reconciliation(writer, Purpose::Verify(verification.into()), ids.into());
            }
            copies.reconciliations.values_mut().for_each(|it| _ = it.tables.shift_remove(&JOBS));
            writer.source_mut().tables.edit(in_need).require(CopyReason::Repair, "it was truncated");
            copies.tend(writer).unwrap();
            !copies.reconciliations.is_empty()
        });
        assert_eq!(went_on, [false, true, false]);
    }

    /// It has left out the rows whose time seemed to be over.
    #[test]
    fn a_copy_ends_if_the_clocks_go_back() {
        let config = "bucket_definitions: {all: {data: ['SELECT id FROM jobs WHERE now() < until']}}";
        let mut configs = Configs::default();
        let (plan, rng) = (Plan::compile(config).unwrap(), &mut StdRng::seed_from_u64(0));
        configs.propose(config, (&plan, &Default::default()), &[], rng);
        let rules = Rules::compile(&configs).unwrap();
        assert!(!is_old_row_written(Purpose::Copy, |copies, writer, _, _| {
            (writer.intake_mut().source_clock, writer.progress_mut().clock) = (Some(0), 3_600_000_000);
            check_clocks(writer, copies, &rules, Duration::ZERO);
        }));
    }
}
