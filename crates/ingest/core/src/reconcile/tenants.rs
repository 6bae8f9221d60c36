//! Copies the rows of the tenants that are moving to this source. It runs beside any other copy, so a deploy delays no move.

use std::collections::BTreeMap;
use std::time::Duration;

use bucketsync_row_index::TableId;
use bucketsync_source_api::RowScope;
use tokio::time::Instant;

use super::Copies;
use super::reconciliation::{Purpose, Reconciliation};
use crate::index::tenancy::TenantId;
use crate::rows::layout::Layout;
use crate::stop::Stop;
use crate::table::SyncedTable;
use crate::writer::SourceWriter;

/// They are all named in one query.
const TENANTS_AT_ONCE: usize = 500;
const RETRY: Duration = Duration::from_millis(250);

/// Each tenant's name, and the [round](crate::writer::Move::round) of its move.
pub type Arrivals = BTreeMap<TenantId, (String, u64)>;

#[derive(Default)]
pub struct TenantCopies {
    /// Those whose copy has ended.
    pub copied: Arrivals,
    /// When the last attempt failed, and why.
    pub failure: Option<(Instant, String)>,
}

impl Copies {
    /// Starts a copy of the first of these tenants, unless one is under way or has to wait. The tables must have been reviewed.
    pub fn copy_tenants(
        &mut self,
        writer: &mut SourceWriter,
        tenants: impl Iterator<Item = (TenantId, (String, u64))>,
    ) {
        let is_by_tenant = |it: &SyncedTable| self.rules.readers(it.names()).any(|it| it.is_by_tenant);
        let tables =
            writer.source().tables.iter().filter(|(_, it)| it.description.is_some() && is_by_tenant(it));
        if self.reconciliations.values().any(Reconciliation::is_move)
            || self.tenants.failure.as_ref().is_some_and(|(at, _)| writer.now.instant < *at + RETRY)
            || writer.source().schema.restart_stream_at().is_some()
            || tables.clone().any(|(_, it)| it.changeover.is_some() || it.deferral.is_some())
        {
            return;
        }
        let (tables, tenants) =
            (Vec::from_iter(tables.map(|(id, _)| *id)), tenants.take(TENANTS_AT_ONCE).collect());
        match tables.is_empty() {
            true => self.tenants.copied = tenants,
            false => self.start_reconciliation(writer, Purpose::Move(tenants), tables),
        }
    }

    pub(super) fn fail_tenants(&mut self, now: Instant, stop: &Stop) {
        self.tenants.failure = Some((now, stop.to_string()));
    }

    pub(super) fn finish_tenants(&mut self, id: super::ReconciliationId, table: TableId) {
        let Some(reconciliation) = self.reconciliations.get_mut(&id) else { return };
        reconciliation.tables.remove(&table);
        if reconciliation.tables.is_empty()
            && let Some(Reconciliation { purpose: Purpose::Move(copied), .. }) =
                self.reconciliations.remove(&id)
        {
            self.tenants = TenantCopies { copied, failure: None };
        }
    }
}

/// No row of a table that lacks the tenant's column is wanted, and any condition will do.
pub(super) fn scope(layout: &Layout, tenants: &Arrivals) -> RowScope {
    let column = layout.tenant_column().unwrap_or(0);
    RowScope::Matching(tenants.values().map(|(name, _)| vec![(column, name.clone())]).collect())
}
