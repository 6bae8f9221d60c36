//! The active sync config, the one being deployed, those on standby, and the name prefixes of their definitions.
//!
//! A definition keeps its prefix for as long as any of them has it, fed by the same sources. Once none does, the prefix is
//! retired for good, and the same definition would come back under a new one. An edited definition may take over the
//! prefix of the one that it replaces.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_model::{Catalog, Fingerprint, Layout, Seals};
use bucketsync_rules::{Definition, Plan};
use itertools::Itertools;
use rand::Rng;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::config::files::{ConfigFiles, is_same_text, remember, spellings};
use crate::config::meaning::{ConfigId, Defaults, Meaning, has_source_nulls};
use crate::index::record::DefinitionId;

/// Identifies a config file's text, for [`Request::OfferConfig`](crate::Request).
pub fn config_hash(config: &str) -> u64 {
    xxh3_64(config.as_bytes())
}

/// Two, so that a hasty second deploy does not cost the way back to the last good config.
const MAX_STANDBYS: usize = 2;
const TAKEOVERS_REMEMBERED: usize = 256;
/// A restored disk forgets the prefixes given out since its backup, so they are random: 36^6 is 2 billion.
const SUFFIX_CHARS: usize = 6;
const SUFFIX_ALPHABET: &[u8] = b"abcdefghijklmnopqrstuvwxyz0123456789";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Configs {
    pub active: Option<Catalog>,
    pub pending: Option<Catalog>,
    /// Newest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    standbys: Vec<Standby>,
    /// The standbys that are [partial](Standby::is_partial), newest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    partial_standbys: Vec<Standby>,
    /// Active definitions that are being built again, each with the one that will replace it in every config.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub rebuilds: BTreeMap<DefinitionId, DefinitionId>,
    /// What buckets held before an edited definition took them over, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    former_contents: Vec<(Fingerprint, DefinitionId)>,
    /// When the active config became so. The first release did not note it.
    #[serde(default)]
    pub activated_unix_ms: Option<u64>,
    /// The prefix of every definition of them all.
    pub definitions: BTreeMap<DefinitionId, String>,
    /// Prefixes whose buckets have yet to be dropped.
    pub retired: Vec<String>,
    /// Oldest first. Each replaced the one before it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unchecked_deploys: Vec<Unchecked>,
    /// The latest versions that were undone once they had been checked. The history leaves them out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub undone_versions: Vec<u64>,
    /// The config by which tablets have rows, while that is not the active one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    predecessor: Option<Predecessor>,
    /// The hashes of the texts that have had PowerSync's meaning of NULL without saying so.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    texts_with_earlier_nulls: Vec<u64>,
    /// The same for `matches`. These keep that meaning whenever they are deployed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    texts_with_earlier_matches: Vec<u64>,
    last_definition: DefinitionId,
    last_version: u64,
    #[serde(flatten)]
    pub files: ConfigFiles,
}

/// A deploy that came while the source's catalog was out of reach, with what it takes to undo it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unchecked {
    pub version: u64,
    pub may_wait: bool,
    /// Its hash, if it is a node's file.
    pub file: Option<u64>,
    /// The text of the pending config that it replaced.
    pub displaced: Option<String>,
    /// That config's meaning. Release 0.5.0 stored none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub displaced_meaning: Option<Meaning>,
    pub files_before: ConfigFiles,
}

/// A config whose buckets are lost.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Predecessor {
    /// Of its text, if that is known.
    hash: Option<u64>,
    /// As in its [`ConfigId`].
    #[serde(flatten)]
    defaults: Defaults,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    layout: Option<u64>,
}

/// A config that was replaced. Its buckets are served to nobody but kept up, so that going back to it needs no copy, and
/// a tablet that was offline meanwhile keeps them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Standby {
    pub catalog: Catalog,
    pub until_unix_ms: u64,
    /// Whether its catalog lacks definitions whose buckets have been taken over.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_partial: bool,
}

/// A definition of the pending config, and the one whose buckets it is to have in place of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Takeover {
    pub heir: DefinitionId,
    pub predecessor: DefinitionId,
}

impl Configs {
    /// The config that is active or will be.
    pub fn newest(&self) -> Option<&Catalog> {
        self.pending.as_ref().or(self.active.as_ref())
    }

    /// The prefix of each definition that tablets are served from.
    pub fn active_definitions(&self) -> BTreeMap<DefinitionId, &str> {
        let served: BTreeSet<_> = self.active.iter().flat_map(|it| it.prefixes.values()).collect();
        let active = self.definitions.iter().filter(|(_, prefix)| served.contains(prefix));
        active.map(|(&id, prefix)| (id, prefix.as_str())).collect()
    }

    /// These definitions, and those of the catalog whose contents depend on them.
    pub fn with_dependents(
        &self,
        catalog: Option<&Catalog>,
        mut ids: BTreeSet<DefinitionId>,
    ) -> BTreeSet<DefinitionId> {
        let Some(Catalog { prefixes, joins, .. }) = catalog.filter(|it| !it.joins.links.is_empty()) else {
            return ids;
        };
        let given = BTreeSet::from_iter(ids.iter().filter_map(|id| self.definitions.get(id)));
        let mut all =
            prefixes.iter().filter(|(_, prefix)| given.contains(prefix)).map(|(it, _)| *it).collect();
        joins.add_dependents(&mut all);
        let all = BTreeSet::from_iter(all.iter().filter_map(|it| prefixes.get(it)));
        ids.extend(self.definitions.iter().filter(|(_, prefix)| all.contains(prefix)).map(|(id, _)| id));
        ids
    }

    /// Has a plan that is to be deployed keep what it hides out of its buckets' names. All configs share one key, and so can share buckets.
    pub fn seal(&self, plan: Plan, rng: &mut impl Rng) -> Plan {
        let hidden = plan.hidden_parts(&self.catalogs().collect_vec());
        if hidden.is_empty() {
            return plan;
        }
        let known = self.catalogs().find(|it| !it.seals.is_empty()).map(|it| it.seals.key.clone());
        plan.sealed(Seals { key: known.unwrap_or_else(|| format!("{:032x}", rng.random::<u128>())), hidden })
    }

    /// Numbers later configs above this version.
    pub fn skip_versions(&mut self, version: u64) {
        self.last_version = self.last_version.max(version);
    }

    /// Makes this the pending config, in place of any other. Returns its version, and the indexes of the
    /// plan's definitions that get new buckets: those that no config had from the same `current` sources, and those in `renamed`.
    pub fn propose(
        &mut self,
        config: &str,
        (plan, current): (&Plan, &Layout),
        renamed: &[usize],
        rng: &mut impl Rng,
    ) -> (u64, Vec<usize>) {
        self.last_version += 1;
        (self.last_version, self.propose_as(self.last_version, config, (plan, current), renamed, rng))
    }

    /// [`Configs::propose`] with a version that has been given out.
    pub fn propose_as(
        &mut self,
        version: u64,
        config: &str,
        (plan, current): (&Plan, &Layout),
        renamed: &[usize],
        rng: &mut impl Rng,
    ) -> Vec<usize> {
        let mut catalog = Catalog {
            version,
            config: config.to_owned(),
            language_revision: plan.revision() as u32,
            prefixes: BTreeMap::new(),
            joins: plan.joins(),
            seals: plan.seals().clone(),
            fit: plan.fit(),
            layout: plan.layout().clone(),
        };
        let all = plan.definitions().iter().enumerate();
        let fresh =
            all.filter(|(index, it)| renamed.contains(index) || self.prefix_of(plan, it, current).is_none());
        let mut fresh = fresh.map(|(_, it)| it.fingerprint).collect();
        catalog.joins.add_dependents(&mut fresh);
        let mut new = Vec::new();
        for (index, definition) in plan.definitions().iter().enumerate() {
            let prefix = self
                .prefix_of(plan, definition, current)
                .filter(|_| !fresh.contains(&definition.fingerprint))
                .unwrap_or_else(|| {
                    new.push(index);
                    self.add_definition(&definition.name, rng)
                });
            catalog.prefixes.insert(definition.fingerprint, prefix);
        }
        self.note_text(config, catalog.language_revision);
        self.pending = Some(catalog);
        self.retire_unused();
        new
    }

    /// Gives these definitions of the pending config new buckets.
    pub fn rename(&mut self, definitions: &BTreeSet<DefinitionId>, rng: &mut impl Rng) {
        let Some(mut pending) = self.pending.take() else { return };
        let outdated: BTreeSet<_> =
            definitions.iter().flat_map(|id| self.definitions.get(id)).cloned().collect();
        for prefix in pending.prefixes.values_mut().filter(|prefix| outdated.contains(*prefix)) {
            *prefix = self.add_definition(definition_name(prefix), rng);
        }
        self.pending = Some(pending);
    }

    pub fn start_rebuild(&mut self, definition: DefinitionId, rng: &mut impl Rng) {
        let prefix = self.definitions[&definition].clone();
        self.add_definition(definition_name(&prefix), rng);
        self.rebuilds.insert(definition, self.last_definition);
    }

    /// The active config as it will be after its rebuilds, if it has any.
    pub fn rebuilt(&self) -> Option<Catalog> {
        let mut catalog = self.active.as_ref().filter(|_| !self.rebuilds.is_empty())?.clone();
        for (old, new) in &self.rebuilds {
            replace_prefix(&mut catalog, &self.definitions[old], &self.definitions[new]);
        }
        Some(catalog)
    }

    /// Switches every config to the new buckets of these definitions, and returns the active one. That gets a new
    /// version, unless the next is taken by a pending config.
    pub fn finish_rebuilds(&mut self, definitions: &[DefinitionId], now_ms: u64) -> Option<Catalog> {
        for old in definitions {
            let (old, new) = (&self.definitions[old], &self.definitions[&self.rebuilds[old]]);
            let standbys =
                self.standbys.iter_mut().chain(&mut self.partial_standbys).map(|it| &mut it.catalog);
            let catalogs = self.active.iter_mut().chain(&mut self.pending).chain(standbys);
            catalogs.for_each(|catalog| replace_prefix(catalog, old, new));
        }
        if self.pending.is_none() {
            self.last_version += 1;
            (self.active.as_mut()?.version, self.activated_unix_ms) = (self.last_version, Some(now_ms));
        }
        self.retire_unused();
        self.active.clone()
    }

    /// Newest first.
    pub fn standbys(&self) -> impl Iterator<Item = &Standby> {
        self.standbys.iter().merge_by(&self.partial_standbys, |a, b| a.catalog.version > b.catalog.version)
    }

    pub fn is_on_standby(&self, definition: DefinitionId) -> bool {
        self.standbys().any(|it| it.catalog.prefixes.values().contains(&self.definitions[&definition]))
    }

    /// The definition whose buckets had these contents until they were taken over.
    pub fn former_home(&self, contents: Fingerprint) -> Option<DefinitionId> {
        self.former_contents.iter().rev().find(|(it, _)| *it == contents).map(|&(_, definition)| definition)
    }

    pub fn is_in_newest(&self, definition: DefinitionId) -> bool {
        let mut prefixes = self.newest().into_iter().flat_map(|newest| newest.prefixes.values());
        self.definitions.get(&definition).is_some_and(|prefix| prefixes.any(|it| it == prefix))
    }

    /// Whether the pending config came as a node's file.
    pub fn is_from_file(&self) -> bool {
        self.pending.as_ref().is_some_and(|pending| self.files.has_deployed(config_hash(&pending.config)))
    }

    /// Whether the pending config is the first of all, as a node's file or in place of one. It takes no row from a tablet.
    pub fn is_starting(&self) -> bool {
        self.active.is_none() && self.predecessor.is_none() && (self.is_abandoned() || self.is_from_file())
    }

    /// Whether the pending config is the active one, with other seals or another fit.
    pub fn is_sealing(&self) -> bool {
        self.active.as_ref().zip(self.pending.as_ref()).is_some_and(|(active, pending)| {
            (&active.config, active.language_revision) == (&pending.config, pending.language_revision)
                && active.layout == pending.layout
                && (active.seals != pending.seals || active.fit != pending.fit)
        })
    }

    /// Whether the pending config is the one by which tablets have their rows, though its buckets are lost.
    pub fn is_resuming(&self) -> bool {
        let pending = self.pending.as_ref().map(|pending| config_hash(&pending.config));
        self.has_lost_predecessor() && self.predecessor.is_some_and(|it| it.hash == pending)
    }

    /// The same, and the pending config is for the very sources that the lost one was.
    pub fn is_resuming_for_its_sources(&self) -> bool {
        let pending = self.pending.as_ref().and_then(|it| ConfigId::of(it).layout);
        self.is_resuming() && self.predecessor.is_some_and(|it| it.layout == pending)
    }

    /// Tablets have rows by a config that these disks lack. Its text may not be the one that `id` has.
    pub fn note_predecessor(&mut self, id: ConfigId, is_its_text: bool) {
        self.predecessor = Some(Predecessor {
            hash: is_its_text.then_some(id.hash),
            defaults: id.defaults,
            layout: id.layout,
        });
    }

    /// An operator has said that the active config is the current one.
    pub fn forget_predecessor(&mut self) {
        self.predecessor = None;
    }

    /// The meaning among the `current` sources of the lost config by which tablets have rows, if that had this text.
    pub fn lost_meaning(&self, config: &str, current: &Layout) -> Option<Meaning> {
        let lost = self.predecessor.filter(|it| it.hash.is_some_and(|it| spellings(config).contains(&it)))?;
        Some(Meaning::recalled(lost.defaults, lost.layout, current))
    }

    /// Those of the lost config by which tablets have rows.
    pub fn lost_defaults(&self) -> Option<Defaults> {
        self.predecessor.map(|it| it.defaults)
    }

    /// The active config, unless another is known to have replaced it.
    pub fn in_service(&self) -> Option<&Catalog> {
        self.active.as_ref().filter(|_| self.predecessor.is_none_or(|it| it.hash.is_none()))
    }

    /// This text has been deployed under this revision of the language.
    pub fn note_text(&mut self, config: &str, language_revision: u32) {
        let (hash, defaults) = (config_hash(config), Defaults::of(language_revision));
        for (is_current, texts) in [
            (defaults.has_source_nulls, &mut self.texts_with_earlier_nulls),
            (defaults.has_source_matches, &mut self.texts_with_earlier_matches),
        ] {
            if !is_current && !texts.contains(&hash) {
                remember(texts, hash);
            }
        }
    }

    /// What a deploy gives a text. One that an earlier release deployed goes on matching as it did.
    pub fn defaults_for(&self, config: &str) -> Defaults {
        let earlier = &self.texts_with_earlier_matches;
        let is_stored = |it: &Catalog| {
            !Defaults::of(it.language_revision).has_source_matches && is_same_text(&it.config, config)
        };
        let is_earlier = self.catalogs().any(is_stored)
            || !earlier.is_empty() && spellings(config).iter().any(|it| earlier.contains(it));
        Defaults { has_source_matches: !is_earlier, ..Defaults::CURRENT }
    }

    /// Whether this text has had PowerSync's meaning of NULL without saying so, and is not in service with the source's.
    pub fn had_earlier_nulls(&self, config: &str) -> bool {
        let is_current =
            |it: &Catalog| has_source_nulls(it.language_revision) && is_same_text(&it.config, config);
        !self.texts_with_earlier_nulls.is_empty()
            && spellings(config).iter().any(|it| self.texts_with_earlier_nulls.contains(it))
            && !self.in_service().is_some_and(is_current)
            && self.lost_meaning(config, &Layout::default()).is_none()
    }

    /// Whether tablets have rows by a config that is not known here.
    pub fn has_lost_predecessor(&self) -> bool {
        self.active.is_none() && self.predecessor.is_some()
    }

    /// Makes the pending config the active one, and returns it. The replaced one goes on standby if given a time.
    pub fn activate(
        &mut self,
        takeovers: &[Takeover],
        now_ms: u64,
        standby_until_ms: Option<u64>,
    ) -> Option<Catalog> {
        let mut active = self.pending.take()?;
        let until_unix_ms = standby_until_ms.unwrap_or(0);
        let replaced =
            self.active.take().map(|catalog| Standby { catalog, until_unix_ms, is_partial: false });
        let mut standbys = replaced.into_iter().chain(self.standbys().cloned()).collect_vec();
        for &Takeover { heir, predecessor } in takeovers {
            let prefix = &self.definitions[&predecessor];
            assert!(!active.prefixes.values().contains(prefix), "{prefix} would have two definitions");
            replace_prefix(&mut active, &self.definitions[&heir], prefix);
            for standby in &mut standbys {
                for (contents, _) in standby.catalog.prefixes.extract_if(.., |_, it| it == prefix) {
                    self.former_contents.retain(|it| *it != (contents, predecessor));
                    self.former_contents.push((contents, predecessor));
                    standby.is_partial = true;
                }
            }
        }
        self.former_contents.drain(..self.former_contents.len().saturating_sub(TAKEOVERS_REMEMBERED));
        let mut covered: BTreeSet<_> = active.prefixes.values().cloned().collect();
        standbys.retain(|standby| {
            let before = covered.len();
            covered.extend(standby.catalog.prefixes.values().cloned());
            standby_until_ms.is_some() && covered.len() > before
        });
        standbys.truncate(MAX_STANDBYS);
        (self.active, self.activated_unix_ms) = (Some(active.clone()), Some(now_ms));
        self.predecessor = None;
        self.set_standbys(standbys);
        Some(active)
    }

    /// Gives up all but this many of the newest.
    pub fn keep_standbys(&mut self, count: usize) {
        self.set_standbys(self.standbys().take(count).cloned().collect());
    }

    fn set_standbys(&mut self, all: Vec<Standby>) {
        (self.partial_standbys, self.standbys) = all.into_iter().partition(|it| it.is_partial);
        self.retire_unused();
    }

    /// How many of the pending config's definitions have buckets that no other config has.
    pub fn count_new_definitions(&self) -> usize {
        let others = self.active.iter().chain(self.standbys().map(|it| &it.catalog));
        let built: BTreeSet<_> = others.flat_map(|it| it.prefixes.values()).collect();
        self.pending.iter().flat_map(|it| it.prefixes.values()).filter(|it| !built.contains(it)).count()
    }

    /// Gives up on every config. Nodes go on serving the active one's last checkpoint.
    pub fn abandon(&mut self) {
        if let Some(active) = self.active.take() {
            self.note_predecessor(ConfigId::of(&active), true);
        }
        self.pending = None;
        self.keep_standbys(0);
    }

    /// Whether nodes may be serving by a config that is no longer kept up.
    pub fn is_abandoned(&self) -> bool {
        self.active.is_none() && !self.retired.is_empty()
    }

    /// The active config, the pending one and the standbys.
    pub fn catalogs(&self) -> impl Iterator<Item = &Catalog> {
        self.active.iter().chain(&self.pending).chain(self.standbys().map(|it| &it.catalog))
    }

    fn prefix_of(&self, plan: &Plan, definition: &Definition, current: &Layout) -> Option<String> {
        let mut alike = self.catalogs().filter(|it| plan.is_fed_as_under(definition, &it.layout, current));
        alike.find_map(|catalog| catalog.prefixes.get(&definition.fingerprint)).cloned()
    }

    fn add_definition(&mut self, name: &str, rng: &mut impl Rng) -> String {
        let letter = || char::from(SUFFIX_ALPHABET[rng.random_range(..SUFFIX_ALPHABET.len())]);
        let prefix =
            format!("{name}#{}", std::iter::repeat_with(letter).take(SUFFIX_CHARS).collect::<String>());
        self.last_definition += 1;
        self.definitions.insert(self.last_definition, prefix.clone());
        prefix
    }

    pub fn has_unused_definitions(&self) -> bool {
        let used = self.used_prefixes();
        self.definitions.values().any(|prefix| !used.contains(prefix))
    }

    pub fn retire_unused(&mut self) {
        let active: BTreeSet<_> = self.active_definitions().into_keys().collect();
        self.rebuilds.retain(|old, _| active.contains(old));
        let used = self.used_prefixes();
        let unused = self.definitions.extract_if(.., |_, prefix| !used.contains(prefix));
        self.retired.extend(unused.map(|(_, prefix)| prefix));
        self.former_contents.retain(|(_, definition)| self.definitions.contains_key(definition));
    }

    fn used_prefixes(&self) -> BTreeSet<String> {
        let rebuilt = self.rebuilds.values().map(|id| &self.definitions[id]);
        self.catalogs().flat_map(|catalog| catalog.prefixes.values()).chain(rebuilt).cloned().collect()
    }
}

fn replace_prefix(catalog: &mut Catalog, old: &str, new: &str) {
    catalog.prefixes.values_mut().filter(|prefix| *prefix == old).for_each(|prefix| *prefix = new.to_owned());
}

pub fn definition_name(prefix: &str) -> &str {
    prefix.rsplit_once('#').map_or(prefix, |(name, _)| name)
}
