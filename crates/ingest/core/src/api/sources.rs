//! Names a cluster's sources, and holds one value for each.

use std::ops::{Index, IndexMut};

/// A source's place among those of the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SourceId(usize);

impl SourceId {
    /// The source that the cluster was made with. It keeps the cluster's record.
    pub const FIRST: Self = Self(0);
}

/// One value for each source. There is always a first.
#[derive(Clone, Debug, PartialEq)]
pub struct Sources<T>(Vec<T>);

impl<T> Sources<T> {
    pub fn new(first: T) -> Self {
        Self(vec![first])
    }

    /// For work on the cluster's record, which the first source keeps.
    pub fn first(&self) -> &T {
        &self[SourceId::FIRST]
    }

    pub fn first_mut(&mut self) -> &mut T {
        &mut self[SourceId::FIRST]
    }

    /// For work that is right only while a cluster has one source.
    pub fn only(&self) -> &T {
        &self[self.only_id()]
    }

    pub fn only_mut(&mut self) -> &mut T {
        let id = self.only_id();
        &mut self[id]
    }

    pub fn only_id(&self) -> SourceId {
        assert_eq!(self.0.len(), 1, "this step knows only one source");
        SourceId::FIRST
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
