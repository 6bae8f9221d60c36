//! One source's part of the [`Pipeline`](super::Pipeline): its stream, its copies and its markers.

use std::collections::BTreeSet;
use std::sync::Arc;

use bucketsync_row_index::TableId;
use bucketsync_source_api::{Error, Position};
use tokio::time::Instant;

use super::catalog::CatalogWatch;
use super::event::{SourceAction, SourceEvent};
use super::markers::Markers;
use super::order::Clearance;
use super::recurrence::Recurrence;
use super::stream::StreamReader;
use super::{ClusterParts, time};
use crate::deploy::Proposal;
use crate::index::overlay::EntryNumber;
use crate::index_gc::IndexGc;
use crate::reconcile::{Copies, Step};
use crate::recorder::{FollowUps, SchemaRecorder, Vetting};
use crate::rows::rules::Rules;
use crate::stop::{Result, Stop};
use crate::writer::SourceWriter;
use crate::{Options, RowIndex};

pub struct SourcePipeline {
    /// Its place among the connections of this node's service config, unless they lack it.
    pub connection: Option<usize>,
    pub vetting: Vetting,
    pub follow_ups: FollowUps,
    pub markers: Markers,
    /// The writer has all that the source had committed before this moment. It is [`Markers::complete_as_of`], but stands still
    /// while the source is [kept open](crate::writer::Writer::is_kept_open).
    pub complete_as_of: Option<Instant>,
    /// No tablet can be served by what the source had revoked before this moment. It is the same, but a shard's stands still while
    /// moves [are exposed](crate::writer::Moves::are_exposed).
    pub revoked_as_of: Option<Instant>,
    /// Since when it has had no session, once one has ended or failed to begin.
    pub down_since: Option<Instant>,
    pub copies: Copies,
    pub schema: SchemaRecorder,
    pub session: Option<StreamParts>,
    /// Why the last session ended, until the next has begun.
    pub outage: Option<String>,
    /// Those that the driver has yet to take.
    pub actions: Vec<SourceAction>,
    pub index: Arc<RowIndex>,
    keeps_key_order: bool,
    pub recurrence: Recurrence,
}

pub struct StreamParts {
    /// The rules that its parts were last told of.
    rules: Option<Arc<Rules>>,
    /// The last entry from before it, whose position may be of another slot.
    began_after: EntryNumber,
    /// When the stream last brought something.
    pub heard_at: Instant,
    pub catalog: CatalogWatch,
    pub stream: StreamReader,
    pub index_gc: IndexGc,
}

impl SourcePipeline {
    pub fn new(
        index: Arc<RowIndex>,
        connection: Option<usize>,
        vetting: Vetting,
        markers: Markers,
        copies: Copies,
        options: &Options,
    ) -> Self {
        let (schema, session, outage, actions, recurrence) = Default::default();
        Self {
            connection,
            vetting,
            follow_ups: FollowUps::default(),
            markers,
            complete_as_of: None,
            down_since: None,
            revoked_as_of: None,
            copies,
            schema,
            session,
            outage,
            actions,
            index,
            keeps_key_order: options.keeps_key_order,
            recurrence,
        }
    }

    pub fn alarm(&self, now: Instant, has_turns: bool) -> Option<Instant> {
        let session = self.session.as_ref()?;
        let catalog = session.catalog.alarm(&*session.stream.tracker);
        // Only a turn would put these off.
        let in_turn = [catalog, session.stream.deferrals.alarm(now)].into_iter().filter(|_| has_turns);
        in_turn
            .chain([self.markers.alarm(now), self.copies.alarm(now), self.follow_ups.alarm(now)])
            .flatten()
            .min()
    }

    pub fn has_changes_in_hand(&self) -> bool {
        self.session.as_ref().is_some_and(|session| !session.stream.wants_changes())
    }

    /// The log has committed this entry, in which the source was at this position.
    pub fn acknowledge(&mut self, entry: EntryNumber, position: Position) {
        if self.session.as_ref().is_some_and(|session| entry > session.began_after) {
            self.actions.push(SourceAction::Acknowledge(position));
        }
    }

    /// Returns the proposals that were waiting for the session's catalog.
    pub fn end_session(&mut self, writer: &mut SourceWriter, rules: &Rules, stop: &Stop) -> Vec<Proposal> {
        let reason = stop.to_string();
        writer.intake_mut().await_review();
        writer.intake_mut().is_within_read = false;
        if self.outage.as_ref() != Some(&reason) {
            match writer.state().sources.are_several() {
                true => tracing::warn!(source = writer.source().name, reason, "a source is not being read"),
                false => tracing::warn!(reason, "no checkpoints can be published"),
            }
        }
        self.copies.end_session(&reason);
        self.markers.end_session();
        writer.intake().status.note_failure(stop);
        let is_harmless_reload = matches!(stop, Stop::Source(Error::Reloaded(sign)) if !writer.intake_mut().last_change.note_reload(sign));
        if is_harmless_reload || self.recurrence.is_gap(stop, writer.progress().position) {
            abandon_slot(writer, rules, &reason);
        }
        self.outage = Some(reason);
        self.down_since.get_or_insert(writer.now.instant);
        self.session.take().into_iter().flat_map(|session| session.catalog.into_proposals()).collect()
    }

    /// Returns the proposals whose tables this source has now described.
    pub(super) fn accept(
        &mut self,
        writer: &mut SourceWriter,
        cluster: &mut ClusterParts,
        event: SourceEvent,
    ) -> Result<Vec<Proposal>> {
        let now = writer.now.instant;
        let (markers, copies, deploys) = (&mut self.markers, &mut self.copies, &mut cluster.deploys);
        match (event, &mut self.session) {
            (SourceEvent::Connected(tracker), session) => {
                let catalog = CatalogWatch::default();
                let (stream, index_gc) = (StreamReader::new(self.index.clone(), tracker), IndexGc::default());
                *session = Some(StreamParts {
                    rules: None,
                    began_after: writer.close_entry(),
                    heard_at: now,
                    catalog,
                    stream,
                    index_gc,
                });
                (self.outage, self.down_since) = (None, None);
                if !self.keeps_key_order {
                    writer.source_mut().tables.hashes_new_tables = true;
                }
            }
            (_, None) => unreachable!("other events come only during a session"),
            (SourceEvent::Changes(changes, arrived), Some(session)) => {
                writer.note_arrival();
                writer.warm(changes.keys());
                session.stream.offer(changes, arrived);
                session.heard_at = now;
            }
            (SourceEvent::Spooled(changes), Some(session)) => {
                changes.iter().for_each(|it| writer.warm(it.keys()));
                session.stream.offer_spooled(changes);
                session.heard_at = now;
            }
            (SourceEvent::PassStep(step), Some(session)) => session.stream.deferrals.accept_step(step),
            (SourceEvent::Reconciliation(reconciliation, step), Some(session)) => {
                if let Step::Snapshot { .. } | Step::Renewed { .. } = step {
                    session.stream.order.note_snapshot(now);
                }
                copies.take_step(writer, reconciliation, step)?
            }
            (SourceEvent::Scanned(keys), Some(session)) => session.index_gc.accept(writer, keys),
            (SourceEvent::Catalog(answer), Some(session)) => {
                let (schema, mut proposals) =
                    session.catalog.accept(&mut *session.stream.tracker, writer, copies, answer)?;
                if let Some(schema) = schema {
                    session.stream.note_review(writer, deploys.rules_of(writer.id));
                    deploys.note_review(writer, schema);
                    self.schema.note_review();
                    // It takes even an idle stream past the description.
                    if writer.source().schema.transient_hold().is_some() {
                        markers.request();
                    }
                }
                proposals.iter_mut().for_each(|it| it.schemas.extend(deploys.schema_of(writer.id)));
                return Ok(proposals);
            }
            (SourceEvent::Counted(count), _) => deploys.accept_count(count),
            (SourceEvent::MarkerSent, Some(session)) => {
                let (number, named) = markers.note_sent();
                session.stream.note_marker_committed(number, now);
                copies.note_marked(named)
            }
            (SourceEvent::PrimaryChecked { confirmation, spacing }, _) => {
                markers.note_checked(confirmation, spacing)
            }
            (SourceEvent::ReservationsWritten(marks), _) => {
                self.note_reservations(writer, &mut cluster.recorder, marks)
            }
            (SourceEvent::WriteCeilingRaised(ceiling), _) => cluster.write_checkpoints.note_raised(ceiling),
            (SourceEvent::ChosenCeilingRaised(recorded), _) => {
                let released = cluster.write_checkpoints.chosen.note_recorded(recorded);
                released.for_each(|pending| markers.await_write(pending));
            }
            (SourceEvent::RevocationsWritten { keeps_record }, _) => {
                cluster.revoker.note_written(keeps_record)
            }
            (SourceEvent::SchemaWritten, _) => self.schema.note_written(),
            (SourceEvent::ChangedTables(tables), Some(session)) => {
                return Err(session.stream.skip_transaction(writer, copies, tables));
            }
        }
        Ok(Vec::new())
    }

    pub fn record_schema(&mut self, writer: &mut SourceWriter, rules: &Rules) {
        if writer.is_reviewed() {
            self.actions.extend(self.schema.tend(writer, rules).map(SourceAction::WriteSchema));
        }
    }

    /// Tells the session's parts of new rules.
    pub fn follow_rules(&mut self, rules: &Arc<Rules>, now: Instant) {
        let Some(session) = &mut self.session else { return };
        if session.rules.as_ref().is_none_or(|earlier| !Arc::ptr_eq(earlier, rules)) {
            session.rules = Some(rules.clone());
            self.actions.push(SourceAction::UseRules(rules.clone()));
            self.copies.use_rules(rules.clone(), now);
            session.catalog.use_rules(rules.clone());
            self.actions.extend(session.index_gc.abandon().then_some(SourceAction::Scan(None)));
        }
    }

    /// Applies as much of the stream as it may. The tables must have been reviewed under the present rules. Returns the moment that
    /// the `clearance` has to pass, if something waits for that.
    pub(super) fn read(
        &mut self,
        writer: &mut SourceWriter,
        cluster: &mut ClusterParts,
        clearance: Clearance,
        may_begin: bool,
    ) -> Result<Option<Instant>> {
        let Self { session: Some(session), markers, copies, actions, .. } = self else { return Ok(None) };
        let ClusterParts { recorder, write_checkpoints, deploys, .. } = cluster;
        let (rules, stream) = (deploys.rules_of(writer.id), &mut session.stream);
        actions.extend(session.index_gc.tend(writer, rules).map(|scan| SourceAction::Scan(Some(scan))));
        (stream.order.clearance, stream.order.awaited, stream.may_begin) = (clearance, None, may_begin);
        let pass_marker = |writer: &mut SourceWriter, copies: &mut _, content: &_| {
            markers.pass(writer, rules, recorder, write_checkpoints, copies, content)
        };
        stream.read(writer, copies, &mut session.catalog, pass_marker, actions).map_err(Stop::in_stream)?;
        writer.defer_unserved_groups(copies.is_extending(writer));
        writer.place_unserved_rows()?;
        if writer.source().schema.transient_hold().is_some_and(|it| it.until <= writer.progress().position) {
            writer.source_mut().schema.end_transient_hold();
        }
        Ok(stream.order.awaited)
    }

    /// The tables must have been reviewed under the present rules.
    pub(super) fn start_copies(
        &mut self,
        writer: &mut SourceWriter,
        cluster: &ClusterParts,
        postponed: &BTreeSet<TableId>,
    ) {
        if !time::is_awaited(writer, cluster.deploys.rules_of(writer.id)) {
            self.actions.extend(self.copies.take_outrun_tables(writer).map(SourceAction::CompleteRows));
            let started = self.copies.start_reconciliations(writer, postponed);
            self.actions.extend(started.into_iter().map(SourceAction::StartReconciliation));
            if self.keeps_key_order {
                self.copies.start_migrations(writer);
            }
        }
    }

    /// The steps that need no review of the tables, among them asking for one.
    pub fn tend(&mut self, writer: &mut SourceWriter, rules: &Arc<Rules>) -> Result {
        let Self { session: Some(session), markers, copies, actions, .. } = self else { return Ok(()) };
        session.index_gc.write(writer, rules)?;
        session.stream.tend(writer, copies, actions)?;
        if copies.take_marker_request() {
            copies.note_marker_requested(markers.request());
        }
        actions.extend(session.catalog.tend(&mut *session.stream.tracker, writer, copies));
        Ok(())
    }

    pub fn send_marker(&mut self, writer: &SourceWriter, incarnation: u64) {
        if self.session.is_some() {
            let marker = self.markers.tend(writer, incarnation, self.copies.id_to_mark());
            self.actions.extend(marker.into_iter().flatten());
            self.actions.extend(self.markers.check_primary(writer.now.instant));
        }
    }
}

/// Gives up on our position. A transaction that is partly in the log stays unpublished until the tables have been
/// repaired, whether or not the source still has it.
pub fn abandon_slot(writer: &mut SourceWriter, rules: &Rules, reason: &str) {
    let source = writer.source_mut();
    source.slot = None;
    source.schema.forget_unseen();
    for (_, table) in source.tables.iter_mut() {
        table.require(rules.urgency_of_fault(table), reason);
    }
    let intake = writer.intake_mut();
    (intake.progress.transaction, intake.progress.last_commit, intake.cursor) = (None, None, None);
    intake.last_change.note_gap();
}
