//! Judges what has become of each table between two descriptions of the publication.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_ingest::extension::{
    Changeover, CopyReason, Description, Judge, NewLabels, Rename, Rules, SchemaState, SyncedTable, Tables,
};
use bucketsync_postgres_api::{ObjectId, Position, Publication, Table, TableName};
use bucketsync_row_index::TableId;
use itertools::Itertools;

use crate::changeover::{self, OlderWriters};
use crate::drift::{self, Comparison, Upkeep};
use crate::evolution::{may_be_renumbered, note_renames};
use crate::unseen_names::Pasts;
use crate::{described, partition_names, successors, transient};

pub struct CatalogJudge<'a> {
    pub rules: &'a Rules,
    pub publication: &'a Publication,
    pub pasts: &'a Pasts,
    /// The session's last description.
    pub earlier: Option<&'a Publication>,
    /// Whether probes have shown that no table has come and gone since then.
    pub is_continuous: bool,
    pub older_writers: &'a OlderWriters,
    /// How far the stream has been applied.
    pub position: Position,
    /// Whether the stream has announced this relation, as it does only before the first write to it.
    pub is_announced: &'a dyn Fn(ObjectId) -> bool,
}

impl Judge for CatalogJudge<'_> {
    fn begin(&self, state: &mut SchemaState, tables: &Tables) {
        let earlier = self.earlier.filter(|_| self.is_continuous);
        let hold =
            transient::hold(state.transient_hold.as_ref(), tables, self.rules, earlier, self.publication);
        state.transient_hold = hold.filter(|it| self.position < it.until);
    }

    fn survivors(&self, state: &SchemaState, tables: &Tables) -> Box<dyn Fn(ObjectId) -> bool + '_> {
        let may_be_succeeded = self.has_renamed_a_stranger(state, tables);
        // A table that is followed may have been replaced under its new name.
        let is_read = |name: &TableName| self.rules.readers([name].into_iter()).any(|it| it.is_active);
        let named = state.served_before.identities.tables.iter().chain(&state.containers);
        let mut followed =
            BTreeSet::from_iter(named.filter(|(_, name, now)| now.is_some() && is_read(name)).map(|it| it.0));
        let tracked = tables.values().filter_map(described);
        followed.extend(tracked.filter(|it| it.renamed.iter().any(|it| is_read(&it.0))).map(|it| it.oid));
        Box::new(move |oid| {
            may_be_succeeded || followed.contains(&oid) || self.publication.existing.contains(&oid)
        })
    }

    fn follow_names(&self, tables: &mut Tables) -> Vec<TableId> {
        // `finish` takes it back from all but those that are parked by then.
        tables.iter_mut().for_each(|(_, tracked)| tracked.evolution.may_return = true);
        partition_names::follow(tables, &self.wanted(), self.rules)
    }

    /// Of the tables that are not sure to go on under the same name, with the same columns by number.
    fn former_names(&self, tables: &Tables) -> BTreeMap<ObjectId, Vec<Rename>> {
        let (wanted, mut found) = (self.wanted(), BTreeMap::new());
        let by_oid: BTreeMap<_, _> = wanted.values().map(|it| (it.oid, it)).collect();
        for (then, past) in tables.with_parked().filter_map(|(_, it)| Some((described(it)?, &it.evolution))) {
            if let Some(now) = by_oid
                .get(&then.oid)
                .filter(|now| now.name != then.name || may_be_renumbered(past, then, now))
            {
                let mut past = past.clone();
                note_renames(&mut past, then, now);
                found.entry(then.oid).or_insert(past.renames);
            }
        }
        found
    }

    fn first_changeover(&self, table: &Description) -> Option<Changeover> {
        table.decoder_as().map(|it| self.changeover_of_new(it))
    }

    /// A writer that is still open will commit above this description, and may have used a label's old name.
    fn advance(&self, tracked: &mut SyncedTable) {
        let as_of = self.publication.as_of;
        let labels = tracked.evolution.new_labels.clone().filter(|_| tracked.changeover.is_some());
        tracked.evolution.advance(self.position, as_of);
        if let Some(labels) = labels {
            tracked.evolution.new_labels = Some(NewLabels { before: as_of, ..labels });
        }
    }

    fn redescribe(
        &self,
        state: &mut SchemaState,
        tracked: &mut SyncedTable,
        now: Option<&Description>,
    ) -> bool {
        let rerouted = now
            .and_then(|it| it.decoder_as())
            .map_or_else(Vec::new, |now| self.note_changeover(tracked, now));
        let is_outdated = self.compare(state, tracked, now);
        if !rerouted.is_empty() {
            tracked.require_heaps(self.rules.urgency_of_fault(tracked), "a partition was attached", rerouted);
        }
        is_outdated
    }

    fn doubts(&self, table: ObjectId, column: &str) -> bool {
        let tables = &self.publication.tables;
        let found = tables.binary_search_by_key(&table, |it| it.oid).ok().map(|nth| &tables[nth]);
        found.and_then(|it| it.number_of(column)).is_some_and(|it| self.pasts.doubts_column(table, it))
    }

    fn finish(&self, state: &mut SchemaState, tables: &mut Tables) {
        self.end_changeovers(state, tables);
        self.note_absences(state, tables);
        state.seen_renames = Some(successors::seen_in(self.publication));
        tables.iter_mut().for_each(|(_, tracked)| self.note_empty_partitions(tracked));
    }
}

impl<'a> CatalogJudge<'a> {
    fn wanted(&self) -> BTreeMap<&'a TableName, &'a Table> {
        let wanted =
            self.publication.tables.iter().filter(|table| self.rules.readers(table.names()).next().is_some());
        wanted.map(|table| (&table.name, table)).collect()
    }

    fn changeover_of_new(&self, table: &Table) -> Changeover {
        changeover::of_new_table(table, self.older_writers, self.earlier, self.publication)
    }

    /// Returns the partitions whose changes the stream may leave out until it has started again.
    fn note_changeover(&self, tracked: &mut SyncedTable, now: &Table) -> Vec<ObjectId> {
        let then = described(tracked).filter(|then| then.oid == now.oid);
        let rerouted = self.rerouted_heaps(then, now);
        let changeover = match then {
            Some(then) => changeover::between(then, now, self.older_writers, self.publication),
            None => Some(self.changeover_of_new(now)),
        };
        let restart =
            (!rerouted.is_empty()).then(|| Changeover { restarts_stream: true, ..Changeover::default() });
        for changeover in changeover.into_iter().chain(restart) {
            tracked.changeover.get_or_insert_default().merge(changeover);
        }
        rerouted
    }

    /// Any new partition may have been written before it was attached, even by the transaction that created it.
    fn rerouted_heaps(&self, then: Option<&Table>, now: &Table) -> Vec<ObjectId> {
        if !self.publication.stale_routes.after_attach || !now.is_in_partition_tree() {
            return Vec::new();
        }
        let earlier =
            then.iter().filter(|then| then.membership == now.membership).flat_map(|then| &then.heaps);
        let earlier: BTreeSet<_> = earlier.map(|heap| (heap.oid, &heap.attachment)).collect();
        let attached = now.heaps.iter().filter(|it| !earlier.contains(&(it.oid, &it.attachment)));
        attached.map(|heap| heap.oid).collect()
    }

    /// A new stream decodes the last transaction again, so it starts only after one that is later than the writers.
    fn end_changeovers(&self, state: &mut SchemaState, tables: &mut Tables) {
        let as_of = self.publication.as_of;
        // After a failover, the description may be at a lower position.
        state.restart_stream_at = state.restart_stream_at.map(|at| at.min(as_of));
        for (_, tracked) in tables.iter_mut() {
            if tracked
                .changeover
                .take_if(|it| changeover::is_over(it, self.publication))
                .is_some_and(|it| it.restarts_stream)
            {
                state.restart_stream_at = Some(as_of);
            }
        }
    }

    /// A table that is out of the publication keeps its names for as long as no other may have had them.
    fn note_absences(&self, state: &SchemaState, tables: &mut Tables) {
        let Publication { tables: published, unpublished, partitioned, .. } = self.publication;
        let is_quiet = tables.parked().next().is_some() && !self.has_renamed_a_stranger(state, tables);
        let is_away = |table: &Table| {
            let is_taken = |name: &TableName| {
                let roots = partitioned.iter().filter(|(oid, _)| table.relations().all(|it| it.0 != *oid));
                unpublished.iter().map(|it| &it.name).chain(roots.map(|it| &it.1)).contains(name)
                    || published.iter().flat_map(Table::names).contains(name)
            };
            !table.renamed.is_empty()
                && !table.renamed.iter().any(|(former, _)| is_taken(former))
                && !published.iter().any(|it| it.oid == table.oid)
        };
        tables.iter_mut().for_each(|(_, tracked)| tracked.evolution.may_return = false);
        for (_, tracked) in tables.with_parked_mut() {
            tracked.evolution.may_return = !std::mem::take(&mut tracked.evolution.was_succeeded)
                && tracked.evolution.may_return
                && is_quiet
                && described(tracked).is_some_and(is_away);
        }
    }

    /// Whether a table that no query read or reads has a new name, and so [may have had](crate::successors) any other.
    fn has_renamed_a_stranger(&self, state: &SchemaState, tables: &Tables) -> bool {
        let followed = tables.with_parked().filter_map(|(_, it)| described(it));
        let heaps = |table: &Table| table.heaps.iter().map(|it| it.oid).chain([table.oid]).collect_vec();
        let known: BTreeSet<_> = followed.chain(&self.publication.tables).flat_map(heaps).collect();
        state
            .seen_renames
            .iter()
            .chain(
                state
                    .served_before
                    .seen_renames
                    .iter()
                    .filter(|_| !state.served_before.is_within(state, tables)),
            )
            .flat_map(|seen| successors::later(seen, self.publication))
            .any(|oid| !known.contains(&oid))
    }

    /// Returns whether a copy that is under way must start again.
    fn compare(&self, state: &mut SchemaState, tracked: &mut SyncedTable, now: Option<&Description>) -> bool {
        let urgency = self.rules.urgency_of_fault(tracked);
        let then = std::mem::replace(&mut tracked.description, now.cloned());
        let judged =
            match (then.and_then(|it| it.decoder_as::<Table>().cloned()), now.and_then(|it| it.decoder_as()))
            {
                (Some(mut then), Some(now)) => {
                    drift::upgrade(&mut then, now);
                    let Publication { as_of, empty_heaps, .. } = self.publication;
                    Comparison { rules: self.rules, then: &then, now, as_of: *as_of, empty_heaps }
                        .judge(&mut tracked.evolution)
                }
                (None, Some(_)) => Err("it is new to the publication"),
                (_, None) => Err("it was dropped or renamed, or is no longer published"),
            };
        let urgency = urgency.max(self.rules.urgency_of_fault(tracked));
        match judged {
            Ok(Upkeep { check, extends_pending, attached, outdates_copy, may_have_differed }) => {
                if may_have_differed && self.position < self.publication.as_of {
                    state.hold_until(self.publication.as_of, tracked.readers.clone());
                    state.hold_until(self.publication.as_of, self.rules.buckets_fed_by(tracked));
                }
                if extends_pending {
                    tracked.require(CopyReason::Extend, "a column was added");
                }
                if let Some(reason) = check {
                    tracked.require(CopyReason::Check, reason);
                }
                if !attached.is_empty() {
                    tracked.require_heaps(urgency, "a partition was attached", attached);
                }
                outdates_copy || extends_pending || check.is_some()
            }
            Err(drift) => {
                tracked.require(urgency, drift);
                true
            }
        }
    }

    /// A partition stays empty for as long as the stream does not announce it, unless the stream has had a gap.
    fn note_empty_partitions(&self, tracked: &mut SyncedTable) {
        let was_empty = std::mem::take(&mut tracked.evolution.empty_partitions);
        let is_empty = |oid: &ObjectId| {
            let is_still_empty = was_empty.contains(oid) && tracked.urgency() < Some(CopyReason::Check);
            (is_still_empty || self.publication.empty_heaps.contains(oid)) && !(self.is_announced)(*oid)
        };
        let heaps = tracked.description.iter().flat_map(|table| &table.parts);
        tracked.evolution.empty_partitions = heaps.copied().filter(is_empty).collect();
    }
}
