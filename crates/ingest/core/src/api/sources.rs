//! Names a cluster's sources, and holds one value for each.

use std::ops::{Index, IndexMut};

/// A source's place among those of the cluster, for one term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SourceId(usize);

impl SourceId {
    /// The source that the cluster was made with. It keeps the cluster's record.
    pub const FIRST: Self = Self(0);

    pub fn nth(self) -> usize {
        self.0
    }
}

/// One value for each source. There is always a first.
#[derive(Clone, Debug, PartialEq)]
pub struct Sources<T>(Vec<T>);

impl<T> Sources<T> {
    pub fn new(first: T) -> Self {
        Self(vec![first])
    }

    /// It must not be empty.
    pub fn from_list(all: Vec<T>) -> Self {
        assert!(!all.is_empty());
        Self(all)
    }

    /// For work on the cluster's record, which the first source keeps.
    pub fn first(&self) -> &T {
        &self[SourceId::FIRST]
    }

    pub fn first_mut(&mut self) -> &mut T {
        &mut self[SourceId::FIRST]
    }

    pub fn are_several(&self) -> bool {
        self.0.len() > 1
    }

    pub fn push(&mut self, value: T) {
        self.0.push(value);
    }

    /// The first stays in any case.
    pub fn retain(&mut self, mut is_kept: impl FnMut(&T) -> bool) {
        let mut is_first = true;
        self.0.retain(|value| std::mem::take(&mut is_first) || is_kept(value));
    }

    /// The ids of all but the first.
    pub fn other_ids(&self) -> impl Iterator<Item = SourceId> + use<T> {
        self.ids().skip(1)
    }

    pub fn ids(&self) -> impl Iterator<Item = SourceId> + use<T> {
        (0..self.0.len()).map(SourceId)
    }

    pub fn iter(&self) -> std::slice::Iter<'_, T> {
        self.0.iter()
    }

    pub fn iter_mut(&mut self) -> std::slice::IterMut<'_, T> {
        self.0.iter_mut()
    }

    pub fn map<U>(&self, convert: impl FnMut(&T) -> U) -> Sources<U> {
        Sources(self.iter().map(convert).collect())
    }

    pub fn map_ids<U>(&self, make: impl FnMut(SourceId) -> U) -> Sources<U> {
        Sources(self.ids().map(make).collect())
    }

    pub fn try_map_ids<U, E>(&self, make: impl FnMut(SourceId) -> Result<U, E>) -> Result<Sources<U>, E> {
        self.ids().map(make).collect::<Result<_, _>>().map(Sources)
    }
}

impl<T: Default> Default for Sources<T> {
    fn default() -> Self {
        Self::new(T::default())
    }
}

impl<T> Index<SourceId> for Sources<T> {
    type Output = T;

    fn index(&self, id: SourceId) -> &T {
        &self.0[id.0]
    }
}

impl<T> IndexMut<SourceId> for Sources<T> {
    fn index_mut(&mut self, id: SourceId) -> &mut T {
        &mut self.0[id.0]
    }
}
