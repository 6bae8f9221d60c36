//! Who waits for the reads and writes that a thread makes.

use std::cell::Cell;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// The stream of changes, or anything that it may come to wait for. A thread is in this class unless it says otherwise.
    Commit,
    /// A tablet that is being served.
    Tablet,
    /// A merge that makes the reads of those two fewer. It gives way only to a [backlog](crate::Gate::backlog), and not for long.
    Upkeep,
    /// Nobody in particular, as for a merge or a scrub.
    Background,
    /// The same, for a copy. It has many threads and makes work for merges, so it has a share of its own.
    Copy,
}

thread_local! {
    static CURRENT: Cell<Class> = const { Cell::new(Class::Commit) };
}

impl Class {
    pub fn current() -> Self {
        CURRENT.get()
    }

    /// Whether it always gives way to the others.
    pub fn is_background(self) -> bool {
        matches!(self, Self::Background | Self::Copy)
    }

    /// Puts the calling thread in this class until `work` returns.
    pub fn run<T>(self, work: impl FnOnce() -> T) -> T {
        struct Restore(Class);
        impl Drop for Restore {
            fn drop(&mut self) {
                CURRENT.set(self.0);
            }
        }
        let _restore = Restore(CURRENT.replace(self));
        work()
    }
}
