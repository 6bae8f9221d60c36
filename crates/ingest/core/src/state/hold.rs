//! Why tablets that read a definition get no new checkpoint.
//!
//! A hold freezes every table on those tablets, so it is only for the buckets that may be wrong. Each
//! cause is stored by the part that raises it. This is the one place that lists them.

use std::collections::BTreeMap;

use bucketsync_row_index::TableId;
use itertools::Itertools;

use super::State;
use crate::api::sources::SourceId;
use crate::config::deployed::definition_name;
use crate::index::record::DefinitionId;
use crate::table::{CopyReason, Readers};
use crate::{Problem, ProblemKind};

const PATTERNS_NAMED: usize = 5;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hold {
    /// This release reads the definition otherwise than the one that deployed it. A deploy ends it.
    Suspended { why: String },
    /// A table or a deciding column is out of reach, or a deploy would refuse the query. A migration or a deploy ends it.
    Unresolved { why: String },
    /// A row has failed, and is a [gap](crate::groups::gaps) in totals or among first rows. A change to the row, or a deploy, ends it.
    Gap { why: String },
    /// The source has stopped at a place where any of its rows may be wrong. `status` names this before a copy that cannot go on.
    Stalled { why: String },
    /// The table's rows may be wrong until it has been copied.
    Repair { table: TableId, why: String },
    /// Some of the table's changes have yet to be applied.
    Deferral { table: TableId, why: String },
    /// A table is [unconfirmed](crate::schema::masks) beside a mask.
    Unconfirmed { why: String },
    /// A table or a column may have joined the definition and left it again, at a place that the stream has yet to pass.
    Transient,
    /// The definition masks a column that would be forgotten if the nodes lost their disks.
    UnrecordedMask,
    /// The stream may already follow DDL that the catalog does not show yet.
    Unsettled,
    /// The definition reads the clock, and nothing tells what the time is.
    Clocks,
    /// A repair of `homes` cannot see that a tenant has left a shard and come back. That shard's backlog then has the operator's copying.
    Homes,
}

/// Each hold, with the buckets of active definitions that it holds.
pub type Held = BTreeMap<Hold, Readers>;

impl Hold {
    /// Ends each problem that names a hold.
    pub const REVOCATIONS_WAIT: &str =
        "Revocations wait too; to empty a tablet now, use `bucketsync devices revoke`";

    /// Whether the hold lasts until an operator acts. The others end by themselves.
    pub fn needs_operator(&self) -> bool {
        matches!(self, Self::Suspended { .. } | Self::Unresolved { .. } | Self::Gap { .. })
    }

    /// Whether it also doubts rows that a shard wrote before it was last cleared, which keeping the shard open does not hide.
    fn reaches_back(&self) -> bool {
        match self {
            Self::UnrecordedMask | Self::Clocks | Self::Homes | Self::Stalled { .. } => true,
            Self::Suspended { .. }
            | Self::Unresolved { .. }
            | Self::Gap { .. }
            | Self::Repair { .. }
            | Self::Deferral { .. }
            | Self::Unconfirmed { .. }
            | Self::Transient
            | Self::Unsettled => false,
        }
    }

    pub fn why(&self) -> &str {
        match self {
            Self::Suspended { why }
            | Self::Unresolved { why }
            | Self::Gap { why }
            | Self::Repair { why, .. }
            | Self::Deferral { why, .. }
            | Self::Unconfirmed { why }
            | Self::Stalled { why } => why,
            Self::Transient => {
                "the stream has yet to pass DDL that may have given a definition another table or column"
            }
            Self::UnrecordedMask => {
                "a masked column is noted in our record in the source; look for a lock or a missing standby"
            }
            Self::Clocks => {
                "the clocks of the source and the leader are too far apart; set the one that is wrong"
            }
            Self::Homes => "`homes` had to be copied again, and a shard has yet to be read up to that copy",
            Self::Unsettled => {
                "a transaction that changes their tables' publication or types is open, or waits for a synchronous standby"
            }
        }
    }
}

impl State {
    pub fn held(&self) -> Held {
        self.held_except(|_| false)
    }

    /// Leaves out each whole definition that a source's tables call for, if `is_left_out` says so of that source.
    pub fn held_except(&self, mut is_left_out: impl FnMut(SourceId) -> bool) -> Held {
        let (active, mut held) = (self.configs.active_definitions(), Held::new());
        let mut hold = |hold, mut readers: Readers| {
            readers.retain(|id| active.contains_key(&id));
            held.entry(hold).or_default().extend(readers);
        };
        for (&id, why) in &self.suspended {
            hold(Hold::Suspended { why: why.clone() }, Readers::from_iter([id]));
        }
        for (of, source) in self.sources.ids().zip(self.sources.iter()) {
            let mut hold = |mut kind: Hold, mut readers: Readers| {
                let is_whole =
                    readers.iter().any(|(id, pattern)| pattern.is_all() && active.contains_key(id));
                if is_whole && !kind.reaches_back() && is_left_out(of) {
                    readers = readers.into_iter().filter(|(_, pattern)| !pattern.is_all()).collect();
                }
                if let Hold::Unresolved { why } | Hold::Repair { why, .. } = &mut kind
                    && self.sources.are_several()
                {
                    *why = format!("in source `{}`, {why}", source.name);
                }
                hold(kind, readers)
            };
            for (id, patterns, why) in
                source.schema.unresolved().filter(|it| !self.suspended.contains_key(&it.0))
            {
                hold(
                    Hold::Unresolved { why: why.to_owned() },
                    patterns.iter().map(|it| (id, it.clone())).collect(),
                );
            }
            if source.is_stalled {
                let why = format!(
                    "source `{}` has stopped inside a commit, or before its tables were checked for DDL",
                    source.name
                );
                hold(
                    Hold::Stalled { why },
                    source.tables.with_parked().flat_map(|it| it.1.readers.clone()).collect(),
                );
            }
            for (buckets, why) in source.left_out.gaps() {
                let why = format!(
                    "its totals or first rows cannot be told, since {why}. Fix: mend or delete the row"
                );
                hold(Hold::Gap { why }, buckets.clone());
            }
            for (&id, table) in source.tables.iter() {
                if source.trails_homes {
                    hold(Hold::Homes, table.readers.clone());
                }
                if table
                    .description
                    .as_ref()
                    .is_some_and(|it| source.schema.masks.unconfirmed().contains(&it.id))
                {
                    let why = format!(
                        "{} of source `{}` is new beside a mask, and another shard may have renamed the masked column; \
                         look for a shard that is down",
                        table.name, source.name
                    );
                    hold(Hold::Unconfirmed { why }, table.readers.clone());
                }
                if let Some(deferral) = table.deferral
                    && !(deferral.is_void && table.urgency() == Some(CopyReason::Repair))
                {
                    let what = if deferral.is_spooled { "a huge commit" } else { "a bulk change" };
                    let why = format!("{what} to {} is applied in the background", table.name);
                    hold(Hold::Deferral { table: id, why }, table.readers.clone());
                }
                let Some(need) = table.most_urgent().filter(|need| need.urgency == CopyReason::Repair) else {
                    continue;
                };
                let why = format!("{} is being copied, because {}", table.name, need.reason);
                hold(Hold::Repair { table: id, why }, table.readers.clone());
            }
            if let Some(transient) = source.schema.transient_hold() {
                let why = if transient.is_unsettled() { Hold::Unsettled } else { Hold::Transient };
                hold(why, transient.definitions.clone());
            }
            if !source.schema.unrecorded_masks.is_empty() {
                hold(Hold::UnrecordedMask, source.schema.unrecorded_masks.iter().copied().collect());
            }
            if !source.held_for_clocks.is_empty() {
                hold(Hold::Clocks, source.held_for_clocks.iter().copied().collect());
            }
        }
        for readers in held.values_mut() {
            let all = self.configs.with_dependents(self.configs.active.as_ref(), readers.ids().collect());
            // A definition that has joins has no patterns, so each dependent is held whole.
            readers.extend(Readers::from_iter(all.into_iter().filter(|id| !readers.contains(*id))));
        }
        held
    }

    /// Names some of a definition's buckets for people, as in "`jobs` for "birch"".
    pub fn describe(&self, id: DefinitionId, readers: &Readers) -> String {
        let name = definition_name(&self.configs.definitions[&id]);
        if readers.patterns(id).any(|it| it.is_all()) {
            return format!("`{name}`");
        }
        let named = readers.patterns(id).take(PATTERNS_NAMED).map(|it| it.values()).join(" or ");
        match readers.patterns(id).skip(PATTERNS_NAMED).count() {
            0 => format!("`{name}` for {named}"),
            more => format!("`{name}` for {named} or {more} more"),
        }
    }

    /// Whether a definition is held until an operator acts.
    pub fn awaits_operator(&self, id: DefinitionId) -> bool {
        self.suspended.contains_key(&id) || self.sources.iter().any(|it| it.schema.is_unresolved(id))
    }

    /// One problem for each definition that is held until an operator acts.
    pub fn hold_problems(&self) -> Vec<Problem> {
        let mut problems = Vec::new();
        for (hold, definitions) in self.held().into_iter().filter(|(hold, _)| hold.needs_operator()) {
            problems.extend(definitions.ids().map(|id| {
                let name = self.describe(id, &definitions);
                Problem::new(
                    ProblemKind::HeldDefinition,
                    format!("tablets that read {name} wait: {}. {}", hold.why(), Hold::REVOCATIONS_WAIT),
                )
            }));
        }
        problems
    }
}

#[cfg(test)]
mod tests {
    use bucketsync_model::{Catalog, Fingerprint};
    use bucketsync_source_api::TableName;

    use super::*;
    use crate::table::SyncedTable;

    /// A tenant that left while `homes` was out of reach had its rows deleted on the shard before that was kept open.
    #[test]
    fn a_shard_that_trails_homes_is_held_though_it_is_kept_open() {
        let (mut state, id, prefix) = (State::default(), TableId(1), "jobs.1".to_owned());
        let prefixes = [(Fingerprint(1), prefix.clone())].into();
        state.configs.active = Some(Catalog { prefixes, ..Catalog::default() });
        state.configs.definitions.insert(1, prefix);
        let mut table = SyncedTable::new(TableName { schema: "public".into(), name: "jobs".into() }, None);
        table.readers = Readers::from_iter([1]);
        table.require(CopyReason::Repair, "a test says so");
        state.sources.first_mut().tables.restore([(id, table)].into(), BTreeMap::new());
        let holding =
            |held: Held| Vec::from_iter(held.into_iter().filter(|it| it.1.contains(1)).map(|it| it.0));

        assert!(matches!(holding(state.held())[..], [Hold::Repair { .. }]));
        assert_eq!(holding(state.held_except(|_| true)), []);
        state.sources.first_mut().trails_homes = true;
        assert_eq!(holding(state.held_except(|_| true)), [Hold::Homes]);
    }
}
