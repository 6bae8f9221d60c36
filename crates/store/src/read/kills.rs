//! Which PUTs are superseded. Each op names the one that it replaces, so this takes no row keys.

use bucketsync_model::{Era, OpId};
use roaring::RoaringTreemap;

use crate::disk::page::{Entry, Page};
use crate::disk::segment::Stored;
use crate::error::Result;

/// The ids that a stretch of ops superseded, by the era in which they did. It takes between a bit and a
/// few bytes for each.
#[derive(Clone, Debug, Default)]
pub(crate) struct Kills(Vec<(Era, RoaringTreemap)>);

impl Kills {
    /// Takes entries in id order, and counts those above `after` through `through`.
    pub fn add<'a>(&mut self, entries: impl IntoIterator<Item = &'a Entry>, after: OpId, through: OpId) {
        for entry in entries {
            if entry.replaces != OpId::ZERO && after < entry.id && entry.id <= through {
                self.insert(entry.id.era(), entry.replaces);
            }
        }
    }

    fn insert(&mut self, era: Era, victim: OpId) {
        match self.0.last_mut() {
            Some((last, victims)) if *last == era => drop(victims.insert(victim.0)),
            _ => self.0.push((era, RoaringTreemap::from_iter([victim.0]))),
        }
    }

    pub fn scan(&mut self, pages: &[Stored], after: OpId, through: OpId) -> Result<()> {
        for stored in pages.iter().filter(|stored| stored.page.last_op > after) {
            self.add(&Page::load(stored)?.entries, after, through);
            if stored.page.last_op >= through {
                break;
            }
        }
        Ok(())
    }

    pub fn era_of_death(&self, id: OpId) -> Option<Era> {
        let later = self.0.iter().skip_while(|(era, _)| *era < id.era());
        later.into_iter().find(|(_, victims)| victims.contains(id.0)).map(|(era, _)| *era)
    }

    pub fn len(&self) -> u64 {
        self.0.iter().map(|(_, victims)| victims.len()).sum()
    }
}
