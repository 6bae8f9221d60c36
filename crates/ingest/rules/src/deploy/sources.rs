//! The part of a plan that concerns one of several sources.

use bucketsync_model::{Catalog, Layout};

use crate::leaves::TablePattern;
use crate::plan::{Definition, Plan};

impl Plan {
    /// The most of the `current` sources, from the first on, for which a config compiles. Sources are added at the end.
    pub fn widest_layout(config: &str, current: &Layout) -> Option<Layout> {
        let first = |count| Layout { sources: current.sources[..if count > 1 { count } else { 0 }].into() };
        (1..=current.sources.len()).rev().map(first).find(|it| Self::compile_for(config, it).is_ok())
    }

    /// [`Self::of_source`] for each of the `current` sources.
    pub fn of_each_source(&self, current: &Layout) -> Vec<Self> {
        let catalog = Catalog {
            config: self.queries.config().into(),
            language_revision: self.revision as u32,
            joins: self.joins(),
            seals: self.seals.clone(),
            fit: self.fit(),
            layout: self.layout.clone(),
            ..Catalog::default()
        };
        let part =
            |nth| Self::compile_stored(&catalog).expect("it has compiled once").of_source(current, nth);
        (0..current.sources.len()).map(part).collect()
    }

    /// Whether the `current` sources feed one of its definitions as they do under a config that was deployed for `other`. Only then do
    /// equal fingerprints stand for equal rows.
    pub fn is_fed_as_under(&self, definition: &Definition, other: &Layout, current: &Layout) -> bool {
        definition.tables.iter().all(|it| self.layout.reads_alike(other, &it.tag.name, current))
    }

    /// The plan as the `nth` source of `current` is to apply it. Definitions and their queries keep their indexes and fingerprints, but
    /// [`Definition::tables`](crate::Definition::tables) lists only this source's, and no other source's table matches a name.
    #[must_use]
    pub fn of_source(mut self, current: &Layout, nth: usize) -> Self {
        let Some(source) = self.layout_within(current).sources.into_iter().nth(nth) else { return self };
        let mark = |table: &mut TablePattern| table.tag.is_foreign = !source.tags.contains(&table.tag.name);
        self.queries.tables_mut().for_each(mark);
        for definition in &mut self.definitions {
            definition.selections.iter_mut().for_each(|it| mark(&mut it.table));
            definition.tables.retain(|it| source.tags.contains(&it.tag.name));
        }
        // The first source may have been given another id while it was the only one.
        if nth == 0 && !self.layout.is_single() { self } else { Self { source_id: source.id, ..self } }
    }
}
