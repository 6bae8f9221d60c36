//! Copies the rows of the tenants that are moving to this source. It runs beside any other copy, so a deploy delays no move.
//!
//! Tenants are copied in batches. A batch that is slow gets another beside it, and one that fails is halved, so that no tenant keeps
//! the others waiting.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_row_index::TableId;
use bucketsync_source_api::RowScope;
use itertools::Itertools;
use tokio::time::Instant;

use super::Copies;
use super::copies::SLOW_TABLE;
use super::reconciliation::{Purpose, Reconciliation, Stage};
use super::touched::{Notes, Write};
use crate::index::tenancy::TenantId;
use crate::rows::layout::Layout;
use crate::stop::{Result, Stop};
use crate::table::SyncedTable;
use crate::writer::SourceWriter;

/// They are all named in one query.
const TENANTS_AT_ONCE: usize = 500;
/// The stream waits while their records are read.
const MOST_ROWS_UNVERIFIED: usize = 20_000;
const MOST_BATCHES: usize = 3;
const RETRY: Duration = Duration::from_millis(250);

/// Each tenant's name, and the [round](crate::writer::Move::round) of its move.
pub type Arrivals = BTreeMap<TenantId, (String, u64)>;

#[derive(Default)]
pub struct TenantCopies {
    /// Those whose copy has ended.
    pub copied: Arrivals,
    failures: BTreeMap<TenantId, Failure>,
}

struct Failure {
    times: u32,
    not_before: Instant,
    why: Arc<str>,
}

impl TenantCopies {
    /// Why the last attempt to copy this tenant failed, if it did.
    pub fn failure(&self, tenant: TenantId) -> Option<&str> {
        self.failures.get(&tenant).map(|it| &*it.why)
    }

    pub(super) fn note_failure(&mut self, batch: &Arrivals, now: Instant, stop: &Stop) {
        let why = Arc::<str>::from(stop.to_string());
        for &tenant in batch.keys() {
            let times = self.failures.get(&tenant).map_or(0, |it| it.times) + 1;
            self.failures.insert(tenant, Failure { times, not_before: now + RETRY, why: why.clone() });
        }
    }

    /// Newcomers have the pause after each failure. Then the others go first, by how seldom they have failed. The pause is common to all,
    /// since a fault of the source fails them all, and must not bring one attempt for each.
    fn next_batch(&self, waiting: impl Iterator<Item = (TenantId, (String, u64))>, now: Instant) -> Arrivals {
        let times = |tenant: &TenantId| self.failures.get(tenant).map_or(0, |it| it.times);
        let is_retry_due = self.failures.values().all(|it| it.not_before <= now);
        let due = waiting.filter(|(tenant, _)| is_retry_due || times(tenant) == 0);
        let first = due.min_set_by_key(|(tenant, _)| (times(tenant) == 0, times(tenant)));
        let size = first.first().and_then(|(tenant, _)| TENANTS_AT_ONCE.checked_shr(times(tenant)));
        first.into_iter().take(size.unwrap_or(0).max(1)).collect()
    }
}

impl Copies {
    /// Starts a copy of some of these tenants, unless it has to wait. The tables must have been reviewed.
    pub fn copy_tenants(
        &mut self,
        writer: &mut SourceWriter,
        tenants: impl Iterator<Item = (TenantId, (String, u64))>,
    ) {
        let is_by_tenant = |it: &SyncedTable| self.rules.readers(it.names()).any(|it| it.is_by_tenant);
        let tables =
            writer.source().tables.iter().filter(|(_, it)| it.description.is_some() && is_by_tenant(it));
        let (now, moves) = (writer.now.instant, self.reconciliations.values().filter(|it| it.is_move()));
        let is_slow =
            |it: &Reconciliation| matches!(it.stage, Stage::Reading) && it.began_at + SLOW_TABLE <= now;
        if moves.clone().count() >= MOST_BATCHES
            || !moves.clone().all(is_slow)
            || writer.source().schema.restart_stream_at().is_some()
            || tables.clone().any(|(_, it)| it.changeover.is_some() || it.deferral.is_some())
        {
            return;
        }
        let is_taken = |tenant: &TenantId| {
            moves.clone().any(|it| matches!(&it.purpose, Purpose::Move(batch) if batch.contains_key(tenant)))
        };
        self.tenants.failures.retain(|tenant, _| writer.moves.all.contains_key(tenant));
        let tenants = self.tenants.next_batch(tenants.filter(|(tenant, _)| !is_taken(tenant)), now);
        let tables = Vec::from_iter(tables.map(|(id, _)| *id));
        match tables.is_empty() {
            _ if tenants.is_empty() => {}
            true => self.tenants.copied.extend(tenants),
            false => self.start_reconciliation(writer, Purpose::Move(tenants), tables),
        }
    }

    /// Has a verification count the moving tenants' rows from their records, as it does rows that are newer than its snapshot. Returns false
    /// if it should wait for those moves instead.
    pub(super) fn set_moves_aside(
        &mut self,
        writer: &SourceWriter,
        id: super::ReconciliationId,
    ) -> Result<bool> {
        let Some(Reconciliation { purpose: Purpose::Verify(verification), tables, touched, .. }) =
            self.reconciliations.get_mut(&id).filter(|_| writer.moves.are_under_way())
        else {
            return Ok(true);
        };
        if !verification.may_begin_beside_moves(writer.now.instant) {
            return Ok(false);
        }
        let Some(records) = writer.records_of_moving_tenants(MOST_ROWS_UNVERIFIED)? else {
            verification.met_moves_at = writer.now.instant;
            return Ok(false);
        };
        for key in records.into_iter().filter(|key| tables.contains_key(&key.table())) {
            touched.note(Notes::Keys, key, Write::Put, false);
        }
        Ok(true)
    }

    pub(super) fn finish_tenants(&mut self, id: super::ReconciliationId, table: TableId) {
        let Some(reconciliation) = self.reconciliations.get_mut(&id) else { return };
        reconciliation.tables.shift_remove(&table);
        if reconciliation.tables.is_empty()
            && let Some(Reconciliation { purpose: Purpose::Move(copied), .. }) =
                self.reconciliations.remove(&id)
        {
            self.tenants.failures.retain(|tenant, _| !copied.contains_key(tenant));
            self.tenants.copied.extend(copied);
        }
    }
}

/// No row of a table that lacks the tenant's column is wanted, and any condition will do.
pub(super) fn scope(layout: &Layout, tenants: &Arrivals) -> RowScope {
    let column = layout.tenant_column().unwrap_or(0);
    RowScope::Matching(tenants.values().map(|(name, _)| vec![(column, name.clone())]).collect())
}

#[cfg(test)]
mod tests {
    use bucketsync_source_api::Error;

    use super::*;

    #[test]
    fn a_tenant_whose_copy_always_fails_keeps_no_other_from_being_copied() {
        let (mut copies, mut now) = (TenantCopies::default(), Instant::now());
        let mut waiting = Arrivals::from_iter((0..600).map(|it| (TenantId(it), (it.to_string(), 1))));
        for _ in 0..60 {
            let batch = copies.next_batch(waiting.clone().into_iter(), now);
            match batch.contains_key(&TenantId(7)) {
                true => copies.note_failure(&batch, now, &Error::Transient("no".into()).into()),
                false => waiting.retain(|tenant, _| !batch.contains_key(tenant)),
            }
            now += RETRY / 2;
        }
        assert_eq!(Vec::from_iter(waiting.into_keys()), [TenantId(7)]);
    }

    #[test]
    fn a_tenant_that_has_failed_is_tried_again_although_newcomers_wait() {
        let (mut copies, now) = (TenantCopies::default(), Instant::now());
        let [failed, newcomer] = [1, 2].map(|it| Arrivals::from([(TenantId(it), (it.to_string(), 1))]));
        copies.note_failure(&failed, now, &Error::Transient("no".into()).into());
        let next = |at| copies.next_batch(failed.clone().into_iter().chain(newcomer.clone()), at);
        assert_eq!([next(now), next(now + RETRY)], [newcomer.clone(), failed.clone()]);
    }
}
