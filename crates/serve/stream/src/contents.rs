//! All that a tablet which holds nothing would download, for a reader that is not a stream.

use bucketsync_model::{OpId, WireOp, bucket_prefix};
use bucketsync_store::{BucketKey, Cursor, Head, Step, TabletPosition};

use crate::{Error, Footprint, Session};

/// A request's buckets at one checkpoint. Compaction keeps their rows until this is released or dropped.
pub struct Contents(Session);

/// Which rows and columns the sync config puts in a bucket. A deploy can change that and keep the bucket's name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Meaning(pub u64);

impl Contents {
    /// The session must be newly opened.
    pub(crate) fn of(mut session: Session) -> Result<Self, Error> {
        session.drop_prefetched();
        if session.is_held() { Err(Error::Held) } else { Ok(Self(session)) }
    }

    /// Lets compaction pass. If it does, a later read fails with [`Error::Overtaken`].
    pub fn release(&self) {
        self.0.follower().release();
    }

    /// Undoes [`Contents::release`].
    pub fn pin(&self) {
        self.0.follower().pin(self.0.following().checkpoint);
    }

    pub fn footprint(&self) -> Footprint {
        self.0.footprint()
    }

    /// The name of the bucket that says which history they are from, and their checkpoint.
    pub fn bookmark(&self) -> (String, OpId) {
        (self.0.bookmark().history().bookmark.clone(), self.0.following().checkpoint)
    }

    /// Of one of the [buckets](Contents::buckets).
    pub fn meaning(&self, key: &BucketKey) -> Meaning {
        let rules = self.0.rules();
        let definition = rules.definition_of(bucket_prefix(key.name())).expect("these rules granted it");
        Meaning(
            rules.plan.definitions()[definition].fingerprint.0
                ^ u64::from(rules.plan.hides_private_columns()),
        )
    }

    /// Those that have ever had an op.
    pub fn buckets(&self) -> impl Iterator<Item = (BucketKey, Head)> {
        self.0.heads().filter(|(_, head)| !TabletPosition::EMPTY.has(head))
    }

    /// Visits one of the [buckets](Contents::buckets), a line at a time.
    pub fn read<E: From<Error>>(
        &self,
        key: &BucketKey,
        head: Head,
        visit: impl FnMut(&[WireOp]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.read_from(TabletPosition::EMPTY, key, head, visit)
    }

    /// Whether a row may have left one of the [buckets](Contents::buckets) since it had an `earlier` head.
    pub fn has_lost_rows(&self, key: &BucketKey, earlier: &Head, head: Head) -> Result<bool, Error> {
        let mut has_lost = false;
        self.read_from(TabletPosition::at(earlier), key, head, |ops| {
            has_lost |= ops.iter().any(|op| matches!(op, WireOp::Remove { .. } | WireOp::Clear { .. }));
            Ok::<_, Error>(())
        })?;
        Ok(has_lost)
    }

    fn read_from<E: From<Error>>(
        &self,
        position: TabletPosition,
        key: &BucketKey,
        head: Head,
        mut visit: impl FnMut(&[WireOp]) -> Result<(), E>,
    ) -> Result<(), E> {
        let following = self.0.following();
        let (store, mut cursor) = (following.hub.store(), Cursor::new(position, head, following.checkpoint));
        loop {
            following.ensure_not_rewound()?;
            let step = cursor.step(store, key).map_err(Error::from)?;
            following.ensure_not_rewound()?;
            match step {
                Step::Line(line) => {
                    let mut ops = Vec::with_capacity(line.op_count());
                    line.ops(store, |op| ops.push(op)).map_err(Error::from)?;
                    visit(&ops)?;
                }
                Step::Skipped => {}
                Step::Overtaken => return Err(Error::Overtaken.into()),
                Step::Done => return Ok(()),
            }
        }
    }
}
