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
