//! The line that begins a round, and tells the tablet what its checkpoint holds.

use std::sync::atomic::Ordering::Relaxed;

use bucketsync_model::{Era, OpId, WireId};
use bucketsync_wire::{Body, BucketEntry, Line, StreamEntry, StreamError};

use crate::bookmark::{Bookmark, Handover};
use crate::buckets::Buckets;
use crate::grants::Grants;
use crate::soft_clear::SoftClearGuard;
use crate::stats::Counters;

/// What the tablet has yet to hear of the checkpoint aimed at.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum News {
    /// Only its buckets' entries, if any changed.
    Entries,
    /// That it exists, even if no entry changed.
    Checkpoint,
    /// Everything, with the list of streams.
    Everything,
}

pub(crate) struct Announcement<'a> {
    pub news: News,
    pub checkpoint: OpId,
    pub write_checkpoint: Option<u64>,
    pub buckets: &'a Buckets,
    pub lost: &'a [String],
    pub grants: &'a Grants,
    pub guard: &'a mut SoftClearGuard,
}

impl Announcement<'_> {
    /// Returns false if there is nothing to say.
    pub fn write(self, body: &mut Body, bookmark: &mut Bookmark, counters: &Counters) -> bool {
        let Self { news, checkpoint, write_checkpoint, buckets, lost, grants, guard } = self;
        let (last_op_id, named) = (checkpoint.wire(), buckets.to_announce(news == News::Everything));
        if news == News::Entries && named.is_empty() && lost.is_empty() {
            return false;
        }
        let mut entries = Vec::with_capacity(named.len() + 3);
        entries.extend(named.iter().map(|(bucket, name)| buckets.entry(bucket, name)));
        let write_diff = |body: &mut Body, updated: &[BucketEntry], removed: &[String]| {
            let removed = &Vec::from_iter(removed.iter().map(String::as_str));
            body.line(&Line::CheckpointDiff { last_op_id, write_checkpoint, updated, removed });
        };
        let (moved_from, has_new_count) = (bookmark.move_early(checkpoint), bookmark.mark_told());
        if news != News::Everything {
            let has_new_priority = bookmark.rank_after(&entries);
            entries.extend((has_new_priority || has_new_count).then(|| bookmark.entry()));
            entries.extend(has_new_priority.then(|| guard.entry(bookmark)).flatten());
            write_diff(body, &entries, lost);
            moved_from.inspect(|from| bookmark.send_move(*from, body));
            return true;
        }

        bookmark.rank_among(&entries);
        let Handover { old_bookmark, doubted } = bookmark.take_handover();
        let withheld: Vec<_> = entries.extract_if(.., |it| doubted.contains_key(it.bucket)).collect();
        entries.push(bookmark.entry());
        entries.extend(old_bookmark.as_deref().map(|bucket| BucketEntry { bucket, ..bookmark.entry() }));
        entries.extend(guard.entry(bookmark));
        write_whole(body, last_op_id, write_checkpoint, &entries, grants);
        guard.send_if_missing(body);
        moved_from.inspect(|from| bookmark.send_move(*from, body));
        if old_bookmark.is_some() || !withheld.is_empty() {
            write_diff(body, &withheld, old_bookmark.as_slice());
            let unfinished = withheld.iter().filter(|it| doubted[it.bucket].tag() != Era(0));
            counters.resets.fetch_add(withheld.len() as u64, Relaxed);
            counters.restarted_downloads.fetch_add(unfinished.count() as u64, Relaxed);
        }
        true
    }
}

/// The line that replaces all that the tablet has been told.
pub(crate) fn write_whole(
    body: &mut Body,
    last_op_id: WireId,
    write_checkpoint: Option<u64>,
    buckets: &[BucketEntry],
    grants: &Grants,
) {
    let statuses = grants.streams();
    let error = |each: &_| {
        let &bucketsync_rules::SubscriptionError { subscription, message } = each;
        StreamError { subscription, message }
    };
    let errors: Vec<Vec<_>> =
        statuses.iter().map(|status| status.errors.iter().map(error).collect()).collect();
    let streams = statuses.iter().zip(&errors);
    let streams: Vec<_> = streams
        .map(|(status, errors)| StreamEntry { name: status.name, is_default: status.is_default, errors })
        .collect();
    body.line(&Line::Checkpoint { last_op_id, write_checkpoint, buckets, streams: &streams });
}
