//! Lets a copy keep its progress when the source has to give up its snapshot.
//!
//! Two snapshots differ only in rows that the stream writes between them, and the copy leaves those alone. Every other
//! row is the same in both, and in the same place. So a copy goes on under the later one, once the stream has passed it.
//!
//! That will not do for counting identical rows, for the totals of a verification or for incomplete rows. Those start
//! again, and then keep their snapshot however long another session waits for it.

use bucketsync_row_index::TableId;
use bucketsync_source_api::{Error, Position, WhenAwaited};
use itertools::Itertools;
use tokio::sync::oneshot;

use super::Copies;
use super::reconciliation::{Purpose, ReconciliationTable};
use super::step::ReconciliationId;
use crate::writer::SourceWriter;

impl Copies {
    pub(super) fn when_awaited(&self, purpose: &Purpose, tables: &[TableId]) -> WhenAwaited {
        let was_outlived = match purpose {
            Purpose::Verify(verification) => verification.was_outlived,
            _ => tables.iter().any(|id| self.backoffs.get(id).is_some_and(|backoff| backoff.was_outlived)),
        };
        if was_outlived { WhenAwaited::Keep } else { WhenAwaited::Renew }
    }

    pub(super) fn renew(
        &mut self,
        writer: &mut SourceWriter,
        id: ReconciliationId,
        end: Position,
        arrival: oneshot::Sender<()>,
    ) {
        let Some(reconciliation) = self.reconciliations.get_mut(&id) else { return };
        reconciliation.renewal = Some((end, arrival));
        let is_copy = matches!(reconciliation.purpose, Purpose::Copy | Purpose::Move(_));
        self.outlive(writer, id, |table| !is_copy || table.is_counted);
        self.wants_marker |= self.reconciliations.contains_key(&id);
    }

    /// Every transaction below `position` has been applied.
    pub(super) fn pass_renewals(&mut self, position: Position) {
        for reconciliation in self.reconciliations.values_mut() {
            if let Some((_, arrival)) = reconciliation.renewal.take_if(|(end, _)| *end <= position) {
                _ = arrival.send(());
            }
        }
    }

    /// Fails the unread tables that cannot do without the first snapshot.
    fn outlive(
        &mut self,
        writer: &mut SourceWriter,
        id: ReconciliationId,
        needs_it: impl Fn(&ReconciliationTable) -> bool,
    ) {
        let Some(reconciliation) = self.reconciliations.get_mut(&id) else { return };
        let tables =
            reconciliation.unread().filter(|table| needs_it(&reconciliation.tables[table])).collect_vec();
        if tables.is_empty() {
            return;
        }
        if let Some(verification) = reconciliation.verification() {
            verification.was_outlived = true;
        }
        let busy =
            Error::Busy("the snapshot was given up, because another session was waiting for it".into());
        self.fail_tables(writer, id, &tables, &busy.into());
        for table in tables {
            self.backoffs.entry(table).and_modify(|backoff| backoff.was_outlived = true);
        }
    }
}
