//! Keeps the values that a query hides out of its buckets' names, which tablets are sent.
//!
//! A *sealed* part of a name is a keyed hash in place of the value. Ingest and the nodes that serve both know the values, so neither
//! needs to read a name back. A plan is compiled plain, and then [sealed](Plan::sealed) as its catalog says.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use aws_lc_rs::hmac;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use bucketsync_model::{Fingerprint, Seals};

use super::joins::{array, parts};
use super::{Definition, Plan};
use crate::expr::{COMMON_SLOT, LASTING_SLOT};

/// Two keys with one name would share their rows. Among 2^32 buckets, the odds of that are 2^-65.
const HASH_BYTES: usize = 16;

/// How one definition's buckets are named.
#[derive(Debug)]
pub struct Seal {
    key: hmac::Key,
    pub hidden: BTreeSet<usize>,
    /// The parts that are the slots of timed grants.
    slots: BTreeSet<usize>,
    /// Differs between seals that give other names.
    pub id: String,
}

impl Seal {
    /// Each hash covers the whole key, so a tablet cannot tell that two crews' buckets have one author. It leaves out other slots, since
    /// a spare bucket must differ from its common one in nothing else.
    pub fn apply(&self, parameters: &str) -> String {
        let parts = parts(parameters);
        let sealed = Vec::from_iter(parts.iter().enumerate().map(|(at, &part)| {
            let is_timeless =
                self.slots.contains(&at) && matches!(part.parse(), Ok(COMMON_SLOT | LASTING_SLOT));
            if is_timeless || !self.hidden.contains(&at) {
                return part.to_owned();
            }
            let covered = parts.iter().enumerate().filter(|(nth, _)| *nth == at || !self.slots.contains(nth));
            format!("\"{}\"", hash(&self.key, &format!("{at}{}", array(covered.map(|(_, it)| *it)))))
        }));
        array(sealed.iter().map(String::as_str))
    }
}

fn hash(key: &hmac::Key, text: &str) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(&hmac::sign(key, text.as_bytes()).as_ref()[..HASH_BYTES])
}

fn key_of(secret: &str) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes())
}

impl Plan {
    /// Queries that hide different parts get definitions of their own, or one's rows would tell what the other's name stands for.
    pub fn sealed(mut self, seals: Seals) -> Self {
        assert!(self.seals.is_empty(), "a plan is sealed once");
        for index in 0..self.definitions.len() {
            let Some(hidden) = seals.hidden.get(&self.definitions[index].fingerprint) else { continue };
            let (plain, slots) = (self.definitions[index].clone(), self.slots_of(index));
            let mut groups = BTreeMap::<_, Vec<_>>::new();
            for (query, parts) in (0..plain.selections.len()).zip(hidden) {
                groups.entry(parts).or_default().push(query);
            }
            let split = groups.iter().map(|(parts, queries)| plain.part(queries, &seals.key, parts, &slots));
            self.split(index, split.collect());
        }
        Self { seals, ..self }
    }

    /// The same definitions, which give a row's values in place of their hashes. No bucket has the names that it gives.
    #[must_use]
    pub fn showing_sealed_values(mut self) -> Self {
        for selection in self.definitions.iter_mut().flat_map(|it| &mut it.selections) {
            selection.seal = None;
            selection.hops.iter_mut().for_each(|hop| hop.seal = None);
        }
        self
    }

    /// What to store with the config.
    pub fn seals(&self) -> &Seals {
        &self.seals
    }
}

impl Definition {
    /// Some of its queries, with these parts of their names sealed.
    fn part(
        &self,
        queries: &[usize],
        secret: &str,
        hidden: &BTreeSet<usize>,
        slots: &BTreeSet<usize>,
    ) -> Self {
        let mut selections = Vec::from_iter(queries.iter().map(|&it| self.selections[it].clone()));
        // An edit of its columns or conditions keeps the names, and so may keep the buckets.
        let subject = selections.iter().map(|it| it.key_name()).min().unwrap_or_default();
        let key = key_of(&hash(&key_of(secret), &format!("{subject} {hidden:?}")));
        let id = hash(&key, "id");
        let fingerprint = format!("{} {queries:?} {id}", self.fingerprint.0);
        let seal = Arc::new(Seal { key, hidden: hidden.clone(), slots: slots.clone(), id });
        for selection in selections.iter_mut().filter(|_| !hidden.is_empty()) {
            selection.seal = Some(seal.clone());
            if let Some(last) = selection.hops.last_mut() {
                last.seal = Some(seal.clone());
            }
        }
        self.with_only(selections, Fingerprint(xxhash_rust::xxh3::xxh3_64(fingerprint.as_bytes())))
    }

    pub(crate) fn seal(&self) -> Option<&Seal> {
        self.selections.first()?.seal.as_deref()
    }

    pub fn is_sealed(&self) -> bool {
        self.seal().is_some()
    }

    /// The end of the name of its bucket with these values.
    pub fn name_for(&self, parameters: String) -> String {
        self.seal().map(|it| it.apply(&parameters)).unwrap_or(parameters)
    }
}
