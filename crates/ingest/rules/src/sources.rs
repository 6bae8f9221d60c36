//! The part of a plan that concerns one of several sources.

use bucketsync_model::{Catalog, DEFAULT_TAG, Layout};

use crate::{Plan, TablePattern};

impl Plan {
    /// The sources that it was compiled for, to store with the config. It lists none if there was only one.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The `current` sources, with the tags under which this plan reads them. A source keeps the tags that it had at the deploy.
    ///
    /// A plan for one connection reads the first source whatever its tags, and takes another for a shard if both have `default`.
    pub fn layout_within(&self, current: &Layout) -> Layout {
        let mut layout = current.clone();
        let takes_shards = current.tagged(DEFAULT_TAG).next() == Some(0);
        for (nth, source) in layout.sources.iter_mut().enumerate() {
            if self.layout.is_single() {
                let is_read = nth == 0 || takes_shards && source.tags.contains(DEFAULT_TAG);
                source.tags = is_read.then(|| DEFAULT_TAG.into()).into_iter().collect();
            } else if let Some(at) = self.layout.position(&source.id) {
                source.tags.clone_from(&self.layout.sources[at].tags);
            }
        }
        layout
    }

    /// [`Self::of_source`] for each of the `current` sources.
    pub fn of_each_source(&self, current: &Layout) -> Vec<Self> {
        let catalog = Catalog {
            config: self.queries.config().into(),
            language_revision: self.revision as u32,
            joins: self.joins(),
            seals: self.seals.clone(),
            fit: self.fit,
            layout: self.layout.clone(),
            ..Catalog::default()
        };
        let part =
            |nth| Self::compile_stored(&catalog).expect("it has compiled once").of_source(current, nth);
        (0..current.sources.len()).map(part).collect()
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
        Self { source_id: source.id, ..self }
    }
}
