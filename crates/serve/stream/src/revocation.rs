//! Takes lost buckets off a tablet that is held.
//!
//! It may not move to a newer checkpoint, where the held buckets would lack their half of a commit. So it completes its last
//! checkpoint again, without the buckets that it has lost since. A tablet that stands between two checkpoints has none to
//! complete, and waits for the hold to end.

use std::collections::BTreeMap;

use bucketsync_model::{Checksum, Era, Holds, OpId, WireId, bucket_prefix};
use bucketsync_rules::{Bucket, REFERENCE_BYTES, Reference};
use bucketsync_store::{BucketKey, PastChecksum, View};
use bucketsync_wire::{Body, BucketEntry, Line, Reason};

use crate::announcement::write_whole;
use crate::buckets::{ENTRY_BYTES, priority_of, reason_of};
use crate::grants::Grants;
use crate::{Error, Hub};

/// A tablet's position in each bucket that it has.
pub(crate) type Positions = BTreeMap<String, WireId>;
type Granted = BTreeMap<String, Bucket>;

pub(crate) struct Revocation {
    pub checkpoint: OpId,
    pub lost: Vec<String>,
    /// Only for a tablet that has yet to be sent a checkpoint on this connection.
    kept: Option<Vec<Kept>>,
}

impl Revocation {
    /// About the size of its lines.
    pub fn bytes(&self) -> usize {
        let kept = self.kept.iter().flatten().map(|it| it.name.len() + REFERENCE_BYTES * it.reasons.len());
        kept.chain(self.lost.iter().map(String::len)).map(|bytes| ENTRY_BYTES + bytes).sum()
    }

    pub fn write(&self, body: &mut Body, write_checkpoint: Option<u64>, grants: &Grants) {
        let last_op_id = self.checkpoint.wire();
        if let Some(kept) = &self.kept {
            write_whole(
                body,
                last_op_id,
                write_checkpoint,
                &Vec::from_iter(kept.iter().map(Kept::entry)),
                grants,
            );
        } else {
            let removed: Vec<_> = self.lost.iter().map(String::as_str).collect();
            body.line(&Line::CheckpointDiff {
                last_op_id,
                write_checkpoint,
                updated: &[],
                removed: &removed,
            });
        }
        body.line(&Line::Complete { last_op_id });
    }
}

/// A bucket as it was at the tablet's checkpoint.
struct Kept {
    name: String,
    checksum: Checksum,
    count: u64,
    priority: u8,
    reasons: Vec<Reason>,
}

impl Kept {
    fn entry(&self) -> BucketEntry<'_> {
        let &Self { checksum, count, priority, .. } = self;
        let (bucket, subscriptions) = (&*self.name, &*self.reasons);
        BucketEntry { bucket, checksum, count, priority: Some(priority), subscriptions, live: None }
    }
}

/// A held tablet's rules, and the newest checkpoint.
pub(crate) struct Review<'a> {
    pub hub: &'a Hub,
    pub grants: &'a Grants,
    pub view: &'a View,
    pub holds: &'a Holds,
}

impl Review<'_> {
    /// For a tablet that has completed `checkpoint` on this connection.
    pub fn of_connected(&self, positions: &Positions, checkpoint: OpId) -> Result<Option<Revocation>, Error> {
        let lost = self.lost(positions, &self.granted(checkpoint, OpId::MAX)?)?;
        Ok((!lost.is_empty()).then_some(Revocation { checkpoint, lost, kept: None }))
    }

    /// For a tablet of which only its request tells where it stands. A completed checkpoint leaves its id in every bucket.
    pub fn of_returning(&self, claims: &Positions) -> Result<Option<Revocation>, Error> {
        let mut positions = claims.values().copied();
        let Some(position) =
            positions.next().filter(|first| first.tag() == Era(0) && positions.all(|it| it == *first))
        else {
            return Ok(None);
        };
        let (checkpoint, store) = (position.op(), self.hub.store());
        let granted = self.granted(checkpoint, OpId::MAX)?;
        let lost = self.lost(claims, &granted)?;
        if lost.is_empty() || store.checksum_at(&lost[0], checkpoint)? == PastChecksum::Unpublished {
            return Ok(None);
        }
        let mut kept = Vec::new();
        for name in claims.keys().filter(|name| lost.binary_search(name).is_err()) {
            // A request can name any bucket, so not even a checksum goes out without a grant.
            let Some(grant) = granted.get(name) else { return Ok(None) };
            let PastChecksum::Known(checksum) = store.checksum_at(name, checkpoint)? else { return Ok(None) };
            let (count, reasons) =
                (store.head(name)?.fresh_op_count(), grant.references.iter().map(reason_of).collect());
            kept.push(Kept { name: name.clone(), checksum, count, priority: priority_of(grant), reasons });
        }
        // A completion would report a new subscription as synced, or the priorities that a first download had yet to reach.
        let reached = kept.iter().map(|bucket| bucket.priority).max();
        let is_awaited = |grant: &Bucket| {
            Some(priority_of(grant)) > reached
                || grant.references.iter().any(|it| matches!(it, Reference::Sub(_)))
        };
        let granted_then = self.granted(checkpoint, checkpoint)?;
        let lacks_some =
            self.lacks_any(claims, granted_then.iter().filter(|(_, grant)| is_awaited(grant)))?;
        Ok((!lacks_some).then_some(Revocation { checkpoint, lost, kept: Some(kept) }))
    }

    /// What the lookups' rows through op `through` grant. A held lookup counts only rows from the tablet's `checkpoint`.
    fn granted(&self, checkpoint: OpId, through: OpId) -> Result<Granted, Error> {
        let (rules, querier) = (self.grants.rules(), self.grants.querier());
        let through = |lookup| if self.is_held(lookup) { checkpoint } else { through };
        let granted = self.hub.with_lookups(rules, self.view, through, |lookup| {
            querier.resolve(&rules.plan, self.hub.limits, lookup)
        })??;
        Ok(granted.into_iter().map(|it| (rules.bucket_name(it.definition, &it.parameters), it)).collect())
    }

    /// In name order. None unless the tablet has certainly lost access to one.
    fn lost(&self, positions: &Positions, granted: &Granted) -> Result<Vec<String>, Error> {
        let rules = self.grants.rules();
        let undecided = self.grants.querier().granted_through(&rules.plan, |it| self.is_held(it));
        let definition = |name: &str| rules.definition_of(bucket_prefix(name));
        let is_lost = |name: &&String| {
            !granted.contains_key(*name) && definition(name).is_none_or(|it| !undecided.contains(&it))
        };
        let lost: Vec<_> = positions.keys().filter(is_lost).cloned().collect();
        // A deploy may only have given a bucket's rows another name.
        let is_certain = lost.iter().any(|name| definition(name).is_some())
            || (1..positions.len()).contains(&lost.len())
                && undecided.is_empty()
                && !self.lacks_any(positions, granted.iter())?;
        Ok(if is_certain { lost } else { Vec::new() })
    }

    /// Whether one of these buckets has rows, and the tablet has nothing of it.
    fn lacks_any<'a>(
        &self,
        positions: &Positions,
        buckets: impl Iterator<Item = (&'a String, &'a Bucket)>,
    ) -> Result<bool, Error> {
        for (name, _) in buckets.filter(|(name, _)| !positions.contains_key(*name)) {
            if self.view.head(self.hub.store(), &BucketKey::new(&**name))?.live_rows > 0 {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn is_held(&self, definition: usize) -> bool {
        self.holds.covers(&self.grants.rules().bucket_name(definition, ""))
    }
}
