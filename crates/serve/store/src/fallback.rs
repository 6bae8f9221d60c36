//! The checkpoints that held tablets fall back on. Compaction keeps them readable until their holds end.

use std::collections::BTreeSet;
use std::sync::Arc;

use bucketsync_model::{Catalog, Holds, OpId, WriteFloor};
use serde::{Deserialize, Serialize};

/// Each costs a copy of the sync config in the root, and up to one more version of each row.
const MAX_FALLBACKS: usize = 8;

/// A checkpoint, with all that tablets are served by at it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub id: OpId,
    pub catalog: Arc<Catalog>,
    pub holds: Arc<Holds>,
    pub write_floor: WriteFloor,
    /// Whether later ones without its hold may have been published, and lost.
    #[serde(default)]
    pub precedes_loss: bool,
}

/// The last checkpoint before each hold, oldest first. One of them may have holds itself, and then the last checkpoints
/// before those stay too, for the tablets that read both.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fallbacks(Vec<Checkpoint>);

impl Fallbacks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn all(&self) -> &[Checkpoint] {
        &self.0
    }

    pub fn ids(&self) -> impl Iterator<Item = OpId> {
        self.0.iter().map(|fallback| fallback.id)
    }

    pub fn read(&self, prefix: &str) -> bool {
        self.0.iter().any(|fallback| fallback.catalog.prefixes.values().any(|it| it == prefix))
    }

    /// A cold start has caught up with checkpoints that it may have lost.
    pub fn note_loss(&mut self) {
        self.0.iter_mut().for_each(|fallback| fallback.precedes_loss = true);
    }

    /// The checkpoint after `previous` has these `holds`.
    pub fn update(&mut self, previous: Option<Checkpoint>, holds: &Holds) {
        let (mut kept, mut held) = (Vec::new(), holds.0.clone());
        for fallback in self.0.drain(..).chain(previous).rev() {
            if !held.is_subset(&fallback.holds.0) {
                held = BTreeSet::clone(&fallback.holds.0);
                kept.push(fallback);
            }
        }
        kept.reverse();
        if kept.len() > MAX_FALLBACKS {
            // The oldest has the fewest holds, and so serves the most tablets.
            kept.remove(1);
        }
        self.0 = kept;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checkpoint n holds the definitions that the letters of the nth text name.
    fn fallbacks_after(history: &[&str]) -> Vec<u64> {
        let holds = |at: usize| Holds(history[at].chars().map(String::from).collect());
        let mut fallbacks = Fallbacks::default();
        for at in 1..history.len() {
            let (catalog, write_floor, precedes_loss) = Default::default();
            let previous = Checkpoint {
                id: OpId(at as u64 - 1),
                catalog,
                holds: holds(at - 1).into(),
                write_floor,
                precedes_loss,
            };
            fallbacks.update(Some(previous), &holds(at));
        }
        fallbacks.ids().map(|id| id.0).collect()
    }

    #[test]
    fn a_fallback_stays_while_a_tablet_may_need_it() {
        assert_eq!(fallbacks_after(&["", "", "a", "ab"]), [1, 2]);
        assert_eq!(fallbacks_after(&["", "a", "ab", "a", "ab", "a"]), [0]);
        assert_eq!(fallbacks_after(&["", "a", "ab", "b"]), [0, 1], "a tablet may read both");
        assert_eq!(fallbacks_after(&["", "a", "ab", "b", ""]), [0; 0]);
    }

    #[test]
    fn holds_that_overlap_for_ever_keep_few_fallbacks() {
        let history = [&[""][..], &["a", "b"].repeat(50)].concat();
        assert_eq!(fallbacks_after(&history), [0, 93, 94, 95, 96, 97, 98, 99]);
    }
}
