//! The names of the fields that a table's documents have had. They stand for its columns, which no catalog lists.

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::HashSet;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

/// Documents may have data for names. Those past these limits count as new for ever.
const MAX_NAMES: usize = 2000;
const MAX_NAME_BYTES: usize = 128;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FieldNames {
    stored: BTreeSet<String>,
    /// Whether a copy has met every document. Until then, a name that is missing may be an old one.
    is_complete: bool,
    #[serde(skip)]
    noted: NotedFields,
}

/// What the threads that evaluate rows have met under this leader.
#[derive(Clone, Debug, Default)]
pub struct NotedFields(Arc<RwLock<HashSet<Box<[u8]>>>>);

impl NotedFields {
    pub fn note<'a>(&self, names: impl Iterator<Item = &'a [u8]>) {
        let known = self.0.read();
        let is_new =
            |it: &&[u8]| known.len() < MAX_NAMES && it.len() <= MAX_NAME_BYTES && !known.contains(*it);
        let new = Vec::from_iter(names.filter(is_new));
        drop(known);
        if !new.is_empty() {
            let mut known = self.0.write();
            let room = MAX_NAMES.saturating_sub(known.len());
            known.extend(new.into_iter().take(room).map(Box::from));
        }
    }
}

impl FieldNames {
    pub fn noted(&self) -> NotedFields {
        self.noted.clone()
    }

    /// `None` until they are complete.
    pub fn all(&self) -> Option<impl Iterator<Item = String>> {
        self.is_complete.then(|| self.stored.iter().cloned().chain(self.unstored()))
    }

    /// Every document has been met. Returns whether that is for the first time.
    pub fn complete(&mut self) -> bool {
        self.store();
        !std::mem::replace(&mut self.is_complete, true)
    }

    pub fn has_unstored(&self) -> bool {
        !self.unstored().is_empty()
    }

    pub fn store(&mut self) {
        self.stored.extend(self.unstored());
    }

    fn unstored(&self) -> Vec<String> {
        let noted = self.noted.0.read();
        let new =
            noted.iter().filter_map(|it| str::from_utf8(it).ok()).filter(|it| !self.stored.contains(*it));
        new.take(MAX_NAMES.saturating_sub(self.stored.len())).map(Into::into).collect()
    }
}

/// By what is stored.
impl PartialEq for FieldNames {
    fn eq(&self, other: &Self) -> bool {
        (&self.stored, self.is_complete) == (&other.stored, other.is_complete)
    }
}
