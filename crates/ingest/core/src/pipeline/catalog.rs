//! Reads of the source's catalog, and the deploys and copies that wait for one. The source's tracker says when they are due.

use std::collections::BTreeMap;
use std::sync::Arc;

use bucketsync_rules::SourceTable;
use bucketsync_source_api::Wanted;
use tokio::time::Instant;

use super::Pipeline;
use super::event::SourceAction;
use super::tracker::{CatalogMessage, SchemaTracker};
use crate::api::sources::SourceId;
use crate::deploy::Proposal;
use crate::reconcile::Copies;
use crate::rows::rules::Rules;
use crate::schema::masks::Peers;
use crate::schema::source_tables::source_tables;
use crate::schema::{Judge, Review, SourceSchema, fits};
use crate::state::{SourceState, State};
use crate::stop::Result;
use crate::writer::{Confirmation, Intake, SourceWriter};
use crate::{ProblemKind, Refusal};

/// Every node of a large cluster may offer its file at once, and those that are refused ask again.
const QUEUED_PROPOSALS: usize = 64;

#[derive(Default)]
pub struct CatalogWatch {
    rules: Arc<Rules>,
    /// The read that is on its way. There is never more than one, so reads are accepted in order.
    reading: Option<Read>,
    /// Configs that wait for their tables to be described.
    proposals: Vec<(Proposal, Wanted)>,
}

struct Read {
    /// How many of the proposals it is for.
    proposals: usize,
    is_outdated: bool,
}

impl CatalogWatch {
    pub fn use_rules(&mut self, rules: Arc<Rules>) {
        self.rules = rules;
        self.outdate();
    }

    /// A read that is on its way will be ignored.
    pub fn outdate(&mut self) {
        self.reading.iter_mut().for_each(|it| it.is_outdated = true);
    }

    pub fn alarm(&self, tracker: &dyn SchemaTracker) -> Option<Instant> {
        self.reading.is_none().then(|| tracker.alarm())
    }

    /// The proposal comes back from [`Self::accept`], or else from [`Self::into_proposals`].
    pub fn describe_for(&mut self, proposal: Proposal, wanted: Wanted) {
        if self.proposals.len() >= QUEUED_PROPOSALS {
            _ = proposal.responder.send(Err(Refusal::busy()));
        } else {
            self.proposals.push((proposal, wanted));
        }
    }

    pub fn into_proposals(self) -> impl Iterator<Item = Proposal> {
        self.proposals.into_iter().map(|(proposal, _)| proposal)
    }

    /// Asks for a read if one is due, or if a copy or a proposal waits for one.
    pub fn tend(
        &mut self,
        tracker: &mut dyn SchemaTracker,
        writer: &SourceWriter,
        copies: &mut Copies,
    ) -> Option<SourceAction> {
        if self.reading.is_some() {
            return None;
        }
        let must_describe = !writer.is_reviewed() || !self.proposals.is_empty();
        let probe = tracker.probe(writer, must_describe, copies.awaits_catalog())?;
        self.reading = Some(Read { proposals: self.proposals.len(), is_outdated: false });
        copies.note_catalog_read_begun();
        let mut wanted = self.rules.wanted().clone();
        for (_, proposed) in &self.proposals {
            let Wanted { names, wildcards } = Arc::make_mut(&mut wanted);
            names.extend(proposed.names.iter().cloned());
            wildcards.extend(proposed.wildcards.iter().cloned());
        }
        Some(SourceAction::ReadCatalog { probe, wanted })
    }

    /// Returns the tables if they have been reviewed, and the proposals whose tables are now described.
    pub fn accept(
        &mut self,
        tracker: &mut dyn SchemaTracker,
        writer: &mut SourceWriter,
        copies: &mut Copies,
        answer: CatalogMessage,
    ) -> Result<(Option<Arc<SourceSchema>>, Vec<Proposal>)> {
        let Read { proposals, is_outdated } = self.reading.take().expect("only a read is answered");
        let schema = tracker.accept(writer, copies, (!is_outdated).then_some(&self.rules), answer)?;
        if is_outdated {
            return Ok((None, Vec::new()));
        }
        copies.note_catalog_checked();
        Ok((schema, self.proposals.drain(..proposals).map(|(proposal, _)| proposal).collect()))
    }
}

/// Brings the state and the copies in line with a description of the source.
pub fn review(
    writer: &mut SourceWriter,
    copies: &mut Copies,
    rules: &Rules,
    schema: &SourceSchema,
    judge: &dyn Judge,
) -> Result {
    let database = writer.recorded().logged_reservations().origin.database;
    if writer.id == SourceId::FIRST {
        writer.state_mut().upgrade_masks(rules, database);
    }
    inherit_pins(writer, rules, schema);
    let (others, before) = (tables_of_others(writer), described_for_others(writer.state(), writer.id));
    let ids_of_shards = &crate::schema::ids::rules_of_shards(writer.state(), writer.id);
    let is_config_lost = writer.state().identity.recorded.awaits_config();
    let needs = &fits::Needs::of(rules, schema);
    let peers = &peers(writer);
    let source = writer.source_mut();
    let review = Review {
        rules,
        schema,
        others: &others,
        ids_of_shards,
        peers,
        is_config_lost,
        needs,
        database,
        judge,
    };
    let outcome = review.apply(&mut source.schema, &mut source.tables)?;
    if peers.are_read || !outcome.unconfirmed.is_empty() {
        writer.intake_mut().confirmation = None;
    }
    // A new type here can raise or end a fault in a query that ties these tables to another source's.
    if !before.is_empty() && before != described_for_others(writer.state(), writer.id) {
        writer.intakes.iter_mut().for_each(Intake::await_review);
    }
    // Its keys may no longer match another source's, though no bucket has changed.
    if !needs.collated.is_empty()
        || writer.source().tables.values().any(|it| {
            it.evolution.faulty_readers.iter().any(|&id| rules.target(id).is_some_and(|it| it.is_active))
        })
    {
        let id = writer.id;
        writer.hold_whole(id);
    }
    writer.report(ProblemKind::MissingTable, outcome.missing_tables);
    outcome.outdated.into_iter().for_each(|id| copies.abandon_reconciliation_with(writer, id));
    outcome.grown.into_iter().for_each(|id| copies.note_new_partition(writer, id));
    let intake = writer.intake_mut();
    (intake.is_reviewed, intake.was_reviewed) = (true, false);
    Ok(())
}

/// A source may meet the table of a mask long after the others have. A mask that is new to tablets is pinned by each source for itself.
fn inherit_pins(writer: &mut SourceWriter, rules: &Rules, schema: &SourceSchema) {
    let state = writer.state();
    if !state.sources.are_several() {
        return;
    }
    let served = rules.definitions().filter(|(_, it)| it.is_active || state.configs.has_lost_predecessor());
    let served = Vec::from_iter(served.flat_map(|(it, _)| it.masks()).map(|it| it.id()));
    let mut masks = writer.source().schema.masks.clone();
    masks.inherit(state.sources.iter().map(|it| &it.schema.masks), |it| served.contains(it));
    let has_shifting_numbers = schema.tables().any(|it| it.has_shifting_numbers);
    masks.forget_names_like(state.sources.iter().map(|it| &it.schema.masks), has_shifting_numbers);
    writer.source_mut().schema.masks = masks;
}

fn peers(writer: &SourceWriter) -> Peers {
    let sources = &writer.state().sources;
    let others = sources.ids().filter(|it| *it != writer.id);
    let mut masks = Vec::from_iter(others.flat_map(|it| sources[it].schema.masks.losing_names()).cloned());
    if sources.ids().any(|it| it != writer.id && is_unmet(&sources[it], &writer.intakes[it])) {
        masks.extend(writer.source().schema.masks.pins().iter().map(|it| it.mask.clone()));
    }
    Peers { masks, are_read: writer.intake().confirmation == Some(Confirmation::Read) }
}

/// Whether a source's record may have pins that the state knows nothing of, as after a loss of the disks.
fn is_unmet(source: &SourceState, intake: &Intake) -> bool {
    !intake.is_reviewed && source.schema.masks.pins().is_empty() && source.tables.values().next().is_none()
}

impl Pipeline {
    /// Has the sources that an [unconfirmed](crate::schema::masks) table waits for read afresh, and then has that table reviewed.
    pub(super) fn confirm_masks(&mut self) {
        let Self { writer, sources, cluster, .. } = self;
        for id in sources.ids() {
            let (all, stage) = (&writer.state().sources, writer.intakes[id].confirmation);
            let masks = &all[id].schema.masks;
            if masks.unconfirmed().is_empty() || stage == Some(Confirmation::Read) {
                continue;
            }
            let is_awaited = |&it: &SourceId| {
                let (peer, intake) = (&all[it], &writer.intakes[it]);
                it != id && !intake.is_leaving && (masks.awaits(&peer.schema.masks) || is_unmet(peer, intake))
            };
            // Some renames show only in the stream. But a stream that depends on this source would wait for the hold to end.
            let may_await_streams = all.ids().all(|it| !cluster.deploys.dependencies(it).contains(&id));
            let needs_stream = |it: SourceId| {
                let mut tables = all[it].tables.values().flat_map(|it| &it.description);
                may_await_streams && tables.next().is_some_and(|it| it.has_shifting_numbers)
            };
            let peers = Vec::from_iter(all.ids().filter(is_awaited).map(|it| (it, needs_stream(it))));
            let since = match stage {
                Some(Confirmation::Asked(since)) => since,
                _ => writer.now.instant,
            };
            let mut are_read = true;
            for (peer, needs_stream) in peers {
                if stage.is_none() {
                    writer.intakes[peer].await_review();
                    sources[peer].session.iter_mut().for_each(|it| it.catalog.outdate());
                }
                if needs_stream {
                    are_read &= sources[peer].markers.read_past(since);
                }
                are_read &= writer.intakes[peer].is_reviewed;
            }
            let intake = &mut writer.intakes[id];
            intake.confirmation =
                Some(if are_read { Confirmation::Read } else { Confirmation::Asked(since) });
            if are_read {
                intake.await_review();
                sources[id].session.iter_mut().for_each(|it| it.catalog.outdate());
            }
        }
    }
}

/// A source's tables as it last described them. There are none if it is the only source.
fn described_for_others(state: &State, id: SourceId) -> Vec<SourceTable> {
    let tables = state.sources[id].tables.values().filter(|_| state.sources.are_several());
    source_tables(tables.filter_map(|it| it.description.as_deref()))
}

/// One of each kind, under each of their tags.
fn tables_of_others(writer: &SourceWriter) -> Vec<SourceTable> {
    let (state, mut all) = (writer.state(), BTreeMap::<_, Vec<_>>::new());
    for id in state.sources.ids().filter(|it| *it != writer.id) {
        for tag in &state.sources[id].tags {
            for table in described_for_others(state, id) {
                let table = SourceTable { tag: Some(tag.clone()), ..table };
                let kinds = all.entry((tag, table.schema.clone(), table.name.clone())).or_default();
                if !kinds.contains(&table) {
                    kinds.push(table);
                }
            }
        }
    }
    all.into_values().flatten().collect()
}
