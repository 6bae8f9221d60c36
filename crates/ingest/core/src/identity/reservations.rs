//! What must never go back, and how a leader takes it up from the log's copy and the source's.
//!
//! Each value is raised in the source first, then in the log, and only then acted on. So whichever of the two is rolled
//! back, the other is ahead of all that tablets have seen. Both may be rolled back at once, and a standby may lack the
//! last writes. Where that cannot be ruled out, only a tablet's bookmark tells which history its ids are from.

use std::time::Duration;

use bucketsync_model::{Catalog, Era, OpId};
use serde::{Deserialize, Serialize};

use super::limits::afford;
use super::roster::Roster;
use super::source::Origin;
use crate::config::deployed::Configs;
use crate::config::files::spellings;
use crate::config::files::{TEXTS_REMEMBERED, remember};
use crate::config::meaning::ConfigId;

/// The clock's floor for ids rises at 64,000 a second, which is under half of an era in an hour.
const IDS_PER_MS: u64 = 64;
/// However wrong the clock is, one cold start skips no more eras than this.
const MAX_ERAS_SKIPPED: u64 = 1000;
/// Bookmarks make any ids safe. Checkpoint ids keep rising too, if a lost history opened no more eras on request
/// than this. The clock accounts for its hourly ones.
const ERAS_SKIPPED_IN_DOUBT: u64 = 16;
/// No row is begun at or above the ceiling, but one that was begun below it may have this many ops.
const OVERRUN: u64 = 16 * OpId::BLOCK;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservations {
    /// Rises with each write.
    pub serial: u64,
    #[serde(rename = "history")] // Its stored name.
    pub dataset: u64,
    pub incarnation: u64,
    pub origin: Origin,
    /// When the server that was given these had started.
    #[serde(default)]
    pub server_started_us: u64,
    /// Every published id is below this. It is the start of a block.
    pub id_ceiling: OpId,
    /// When the ceiling's era was opened.
    pub era_opened_ms: u64,
    /// How many cold starts were in doubt before the buckets got their names.
    pub renamings: u64,
    /// How many have been since.
    #[serde(default)]
    pub doubts: u64,
    /// How often a node of release 0.1 had turned up after all were known to be later ones. None can join any more.
    #[serde(default)]
    pub old_node_sightings: u64,
    pub config: ConfigMark,
    /// The hashes of the latest texts that were deployed, or that a deploy has overtaken.
    pub files: Vec<u64>,
    /// Only the first source's has any.
    #[serde(default, skip_serializing_if = "Roster::is_empty")]
    pub roster: Roster,
}

/// The latest deploy. Later ones compare as greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ConfigMark {
    pub version: u64,
    pub is_active: bool,
    #[serde(flatten)]
    pub id: ConfigId,
}

impl ConfigMark {
    /// Of a deploy that nothing remembers. No file has it, so only an operator can stand in for it.
    pub const UNKNOWN_HASH: u64 = 0;

    /// The mark once `catalog` is the newest config.
    pub fn advanced(self, catalog: &Catalog, is_active: bool) -> Self {
        let id = ConfigId::of(catalog);
        let is_same = id.hash == self.id.hash && self.id.admits(id);
        let version = catalog.version.max(self.version + u64::from(!is_same));
        Self { version, is_active: is_active || is_same && self.is_active, id }
    }

    pub fn is_of(&self, catalog: Option<&Catalog>) -> bool {
        catalog.is_some_and(|catalog| self.id.is_of(catalog))
    }
}

impl Reservations {
    /// No log has an op at or above this id, even in entries that were never committed.
    fn first_free_id(&self) -> OpId {
        self.id_ceiling.plus(OVERRUN)
    }

    /// Whether a cluster went from the server with `earlier` in its record to the one with these, and did not come back. Epochs count
    /// within one dataset. Op ids go on from one to the next, and follow the clock where writes of the record were lost.
    pub fn succeeds(&self, earlier: &Self) -> bool {
        if self.dataset == earlier.dataset {
            return self.origin.epoch > earlier.origin.epoch;
        }
        let timelines = self.origin.database.timeline().zip(earlier.origin.database.timeline());
        self.id_ceiling > earlier.id_ceiling
            && timelines.is_some_and(|(ours, theirs)| {
                ours.system_id == theirs.system_id && ours.timeline > theirs.timeline
            })
    }

    fn all_doubts(&self) -> u64 {
        self.renamings + self.doubts
    }

    /// As the source's record has them, where `renamings` counts the doubts too.
    pub fn to_record(&self) -> Self {
        Self { renamings: self.all_doubts(), ..self.clone() }
    }

    pub fn from_record(found: Self) -> Self {
        Self { renamings: found.renamings.saturating_sub(found.doubts), ..found }
    }

    /// If ids have nearly run out: the reservations with which a new cluster starts them again. They prove nothing to old disks.
    pub fn with_ids_renewed(&self) -> Option<Self> {
        let is_spent = u64::from(self.id_ceiling.era().0) + 2 * MAX_ERAS_SKIPPED > Era::LAST.0.into();
        is_spent.then(|| Self { id_ceiling: Era::FIRST.start(), server_started_us: 0, ..self.clone() })
    }

    pub fn note_configs(&mut self, configs: &Configs) {
        if let Some(newest) = configs.newest() {
            self.config = self.config.advanced(newest, configs.pending.is_none());
        }
        configs.files.known().iter().for_each(|&file| remember(&mut self.files, file));
    }
}

/// A leader that has reached a source which it may read.
pub struct Successor<'a> {
    pub dataset: u64,
    pub incarnation: u64,
    pub origin: Origin,
    /// `None` if nothing tells one run of the server from another.
    pub server_started_us: Option<u64>,
    pub logged: Option<&'a Reservations>,
    pub configs: &'a Configs,
    /// The log's, with all that it has taken from the record.
    pub roster: Roster,
    /// The config marks, as in [`Recorded`](super::Recorded).
    pub known_config: Option<ConfigMark>,
    pub required_config: Option<ConfigMark>,
    /// The hash of a config that an operator has deployed since the cold start.
    pub early_deploy: Option<u64>,
    pub last_id: OpId,
    pub era_opened_ms: u64,
    pub eras_paid_ms: u64,
    /// Whether the log has never read a source.
    pub is_founder: bool,
    /// As in [`Loss::may_lack_tags`](super::Loss::may_lack_tags), for the end of the log.
    pub may_lack_tags: bool,
    /// Whether the slot has been acknowledged past the log, or is gone and may have been.
    pub is_slot_ahead: bool,
    /// Whether an earlier cold start has yet to see its stream continue, so that its ids may have been used before.
    pub is_unproven: bool,
    /// Whether the source seems to be a backup. The log may then be one too, even if it came from an archive.
    pub seems_restored: bool,
    /// Whether this leader has yet to number an op.
    pub is_new_term: bool,
    /// What release 0.1 left on this server.
    pub era_mark: Option<Era>,
    pub now_ms: u64,
    pub era_length: Duration,
}

/// What a leader has to do before it publishes.
#[derive(Debug)]
pub struct RecoveryPlan {
    /// The new reservations. They must be written to the source, and only then to the log.
    pub reservations: Reservations,
    /// Ids go on from here, if that is ahead.
    pub next_id: OpId,
    /// Eras that are skipped are paid for as requests are, so that no loop of restarts can use them up.
    pub eras_paid_ms: u64,
    /// If tablets may have seen ids that will be used again: the last position that counts without a bookmark.
    pub doubted_after: Option<OpId>,
    /// Whether the log had never read a source, so that no tablet has its bucket names.
    pub is_founding: bool,
    /// A config that the log has lost. The log must say so before the reservations are written.
    pub required_config: Option<ConfigMark>,
}

impl Successor<'_> {
    /// `found` is the source's copy, of whichever dataset.
    pub fn succeed(&self, found: Option<&Reservations>) -> RecoveryPlan {
        let copies = || self.logged.into_iter().chain(found);
        let is_cold_start = self.logged.is_none_or(|logged| logged.incarnation != self.incarnation);
        let is_in_doubt =
            is_cold_start && !self.is_founder && (!self.proves_ids(found) || self.hides_cut_downloads(found));
        let wanted = if is_in_doubt { ERAS_SKIPPED_IN_DOUBT } else { 0 };
        let (skipped, eras_paid_ms) = afford(wanted, self.eras_paid_ms, self.now_ms);
        let (next_id, era_opened_ms) = match is_cold_start {
            true => self.first_unused_id(found, skipped),
            // The last leader's disk may hold ops that were never committed, and the cluster may yet go on from that disk.
            false => {
                let others = copies().filter(|it| self.is_new_term || it.incarnation != self.incarnation);
                let free = others.map(|it| (it.first_free_id(), it.era_opened_ms));
                free.fold((self.last_id, self.era_opened_ms), Ord::max)
            }
        };
        let theirs = found.filter(|_| is_cold_start).map(|found| (found, self.comparable_mark(found)));
        let forgotten = self.forgotten_config(found).filter(|_| is_cold_start);
        let required_config = forgotten.or_else(|| {
            theirs.map_or(self.required_config, |(found, mark)| self.required_config(found, mark))
        });
        let all_doubts = copies().map(Reservations::all_doubts).max().unwrap_or(0) + u64::from(is_in_doubt);
        let renamings = if self.is_founder { all_doubts } else { self.logged.map_or(0, |it| it.renamings) };
        let reservations = Reservations {
            serial: copies().map(|it| it.serial).max().unwrap_or(0),
            dataset: self.dataset,
            incarnation: self.incarnation,
            origin: self.origin,
            server_started_us: self.server_started_us.unwrap_or(0),
            id_ceiling: copies().map(|it| it.id_ceiling).fold(next_id.next_block(), OpId::max),
            era_opened_ms,
            renamings,
            doubts: all_doubts - renamings,
            old_node_sightings: copies().map(|it| it.old_node_sightings).max().unwrap_or(0),
            config: copies()
                .map(|it| it.config)
                .chain(theirs.map(|(_, mark)| mark))
                .chain(forgotten)
                .max()
                .unwrap_or_default(),
            files: copies().max_by_key(|it| it.serial).map(|it| it.files.clone()).unwrap_or_default(),
            roster: self.roster.clone(),
        };
        let is_log_sound = is_cold_start && !self.is_unproven && !self.may_lack_tags(found);
        let doubted_after = (reservations.doubts > self.logged.map_or(0, |logged| logged.doubts))
            .then_some(if is_log_sound { self.last_id } else { OpId::ZERO });
        let is_founding = self.is_founder;
        RecoveryPlan { reservations, next_id, eras_paid_ms, doubted_after, is_founding, required_config }
    }

    /// Whether the source's ceiling is known to be the last that was written. A server that has started again since may
    /// have been restored, and if the log was restored to the same moment, the two agree in every way.
    fn proves_ids(&self, found: Option<&Reservations>) -> bool {
        let Some(found) = found else { return self.logged.is_none() && self.era_mark.is_some() };
        (found.origin.database, Some(found.server_started_us))
            == (self.origin.database, self.server_started_us)
            && self.logged.is_none_or(|logged| found.serial >= logged.serial)
    }

    /// Whether the log has lost checkpoints, and nothing tells which tablets were cut off on their way to those. One write
    /// to the source may be missing from a log that has lost nothing.
    fn hides_cut_downloads(&self, found: Option<&Reservations>) -> bool {
        let is_record_ahead =
            found.zip(self.logged).is_some_and(|(found, logged)| found.serial > logged.serial + 1);
        self.may_lack_tags(found) && (self.is_slot_ahead || is_record_ahead)
    }

    fn may_lack_tags(&self, found: Option<&Reservations>) -> bool {
        let sightings = |marks: Option<&Reservations>| marks.map_or(0, |it| it.old_node_sightings);
        self.may_lack_tags || sightings(found) > sightings(self.logged)
    }

    /// An id above all that may have been published, and when its era counts as opened.
    ///
    /// It is also no lower than a leader that had never stopped could have got by now, at a modest rate and with no
    /// era opened on request. That keeps checkpoints rising where both copies were rolled back, but proves nothing.
    fn first_unused_id(&self, found: Option<&Reservations>, further_eras: u64) -> (OpId, u64) {
        let copies = self.logged.into_iter().chain(found).map(|it| (it.first_free_id(), it.era_opened_ms));
        let marked = self.era_mark.map(|era| (Era(era.0.saturating_add(1)).start(), self.now_ms));
        let own = (!self.is_founder).then_some((self.last_id.next_block(), self.era_opened_ms));
        let Some((ceiling, opened_ms)) = copies.chain(marked).chain(own).max() else {
            return (self.last_id, self.now_ms);
        };
        let (age, length) =
            (self.now_ms.saturating_sub(opened_ms), (self.era_length.as_millis() as u64).max(1));
        let era = Era(ceiling.era().0.saturating_add((age / length).min(MAX_ERAS_SKIPPED) as u32));
        if further_eras > 0 {
            return (Era(era.0.saturating_add(further_eras as u32)).start(), self.now_ms);
        }
        let by_clock = era.start().plus((age % length * IDS_PER_MS).min(Era::FIRST.start().0 / 2));
        (ceiling.max(by_clock.next_block()), self.now_ms - age % length)
    }

    /// The latest deploy that the log accounts for.
    fn own_mark(&self) -> ConfigMark {
        // Release 0.1 kept no mark.
        let inferred =
            self.configs.active.as_ref().map(|active| ConfigMark::default().advanced(active, true));
        self.known_config.or(inferred).unwrap_or_default()
    }

    /// The source's mark, in the log's numbers. Another dataset may have begun again at 1, so its versions say nothing of
    /// the order, and its deploy counts as the later one.
    fn comparable_mark(&self, found: &Reservations) -> ConfigMark {
        let (theirs, ours) = (found.config, self.own_mark());
        if self.is_founder || found.dataset == self.dataset || theirs == ConfigMark::default() {
            return theirs;
        }
        let is_same = theirs.id.hash == ours.id.hash && theirs.id.admits(ours.id);
        let version = if is_same { ours.version } else { theirs.version.max(ours.version + 1) };
        ConfigMark { version, ..theirs }
    }

    /// Stands for any deploy that both sides have lost, if no cluster has run on this server since it may have been restored.
    fn forgotten_config(&self, found: Option<&Reservations>) -> Option<ConfigMark> {
        let is_new_run = self
            .logged
            .into_iter()
            .chain(found)
            .all(|it| Some(it.server_started_us) != self.server_started_us);
        let hash = self.early_deploy.unwrap_or(ConfigMark::UNKNOWN_HASH);
        let last = self.own_mark().max(found.map(|it| it.config).unwrap_or_default());
        (self.seems_restored && is_new_run).then(|| ConfigMark {
            version: last.version + 1,
            is_active: true,
            id: last.id.succeeded_by(hash),
        })
    }

    /// The config that must be active before anything is published, given the source's mark.
    fn required_config(&self, found: &Reservations, theirs: ConfigMark) -> Option<ConfigMark> {
        let (ours, configs) = (self.own_mark(), self.configs);
        if (theirs.version, theirs.id.hash) == (ours.version, ours.id.hash) && theirs.id.admits(ours.id) {
            // The log has that deploy, but may have lost the switch to it. Its newest config is that one or a later.
            let has_lost_switch = theirs.is_active && !theirs.is_of(configs.active.as_ref());
            let newest = configs
                .newest()
                .map(|newest| ConfigMark { id: ConfigId::of_text(ConfigId::of(newest).hash), ..theirs });
            return self.required_config.or(newest.filter(|_| has_lost_switch));
        }
        let is_lost = if self.is_founder && found.dataset != self.dataset {
            // A file that the last cluster never saw is an edit, and is deployed as it would have been there.
            let may_be_old = |hash| found.files.contains(&hash) || found.files.len() >= TEXTS_REMEMBERED;
            let hashes = configs.newest().map_or(Vec::new(), |newest| spellings(&newest.config));
            configs.is_from_file()
                && hashes.iter().copied().any(may_be_old)
                && !hashes.contains(&theirs.id.hash)
        } else {
            theirs.version >= ours.version
        };
        let required = ConfigMark { id: self.early_deploy.map_or(theirs.id, ConfigId::of_text), ..theirs };
        is_lost.then_some(required).or(self.required_config)
    }
}
