//! Stops a JavaScript SDK from syncing after a soft clear, which would otherwise leave it with rows that can never be removed.
//!
//! `disconnectAndClear({soft: true})` keeps the SDK's op log, but drops its note that the log's keys have been migrated. At the
//! next connect the migration runs again and sets every key to NULL, so that no later op supersedes an earlier one. Neither a
//! request nor a checksum shows that.
//!
//! The migration fails, and is rolled back, if it meets a key that is NULL already. So these SDKs are given a *guard*: a bucket
//! whose one op is a PUT with no key. Its op id is 0, which the SDK never applies to a table.

use bucketsync_model::Checksum;
use bucketsync_wire::{Body, BucketEntry, DEFAULT_PRIORITY, Line, StreamRequest};

use crate::bookmark::Bookmark;

const BUCKET: &str = "!guard[]";

/// Whether a tablet has the guard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SoftClearGuard {
    /// Checkpoints do not list it, so a tablet that has it deletes it.
    #[default]
    Unwanted,
    Missing,
    Stored,
}

impl SoftClearGuard {
    /// Takes the guard's position out of a request, where it would pass for that of a bucket with rows.
    pub fn take_from(request: &mut StreamRequest, is_wanted: bool) -> Self {
        let is_stored = request.buckets.extract_if(.., |it| it.name == BUCKET).count() > 0;
        match (is_wanted, is_stored) {
            (false, _) => Self::Unwanted,
            (true, false) => Self::Missing,
            (true, true) => Self::Stored,
        }
    }

    /// The guard shares the bookmark's priority, so that an app sees no priority that its config lacks.
    pub(crate) fn entry(self, bookmark: &Bookmark) -> Option<BucketEntry<'static>> {
        (self != Self::Unwanted).then_some(BucketEntry {
            bucket: BUCKET,
            checksum: Checksum(0),
            count: 1,
            priority: Some(bookmark.priority()).filter(|&it| it != DEFAULT_PRIORITY),
            subscriptions: &[],
            live: None,
        })
    }

    /// Follows the first checkpoint that lists the guard, and so comes before any row.
    pub(crate) fn send_if_missing(&mut self, body: &mut Body) {
        if *self == Self::Missing {
            body.line(&Line::KeylessPut { bucket: BUCKET });
            *self = Self::Stored;
        }
    }
}
