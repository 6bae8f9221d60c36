//! The write checkpoint that a session's checkpoints carry.

use bucketsync_model::{OpId, WriteCheckpoint, WriteFloor, last_chosen_bucket};
use bucketsync_store::{BucketKey, ChangedBuckets, CheckpointGuard, EarlierCheckpoint, View};

use crate::Error;
use crate::following::{Following, Watched};

/// Follows one client's record.
pub(crate) struct WriteRecord {
    /// The bucket's name, until it is first read.
    name: String,
    client_id: Box<str>,
    bucket: Option<Watched>,
    /// The op of the bucket that `record` was read at.
    read_at: OpId,
    /// It stays when the leader forgets it, so that a number is never taken back.
    record: Option<WriteCheckpoint>,
    floor: WriteFloor,
    /// What is carried at least, even with no record.
    pub least: Option<u64>,
}

impl WriteRecord {
    pub fn new(name: String, client_id: &str) -> Self {
        Self {
            name,
            client_id: client_id.into(),
            bucket: None,
            read_at: OpId::ZERO,
            record: None,
            floor: WriteFloor::default(),
            least: None,
        }
    }

    pub fn refresh(&mut self, snapshot: &CheckpointGuard, changes: ChangedBuckets) {
        self.bucket.iter_mut().for_each(|bucket| _ = bucket.refresh(snapshot, changes));
        self.floor = snapshot.write_floor();
    }

    /// Goes back to an earlier checkpoint, which must be no older than the last that it was read at.
    pub fn rewind(&mut self, following: &Following, view: &View, floor: WriteFloor) -> Result<(), Error> {
        self.floor = floor;
        self.bucket.iter_mut().try_for_each(|bucket| bucket.rewind(following, view).map(drop))
    }

    /// Whether [`WriteRecord::read`] has anything to do.
    pub fn is_unread(&self) -> bool {
        self.bucket.as_ref().is_none_or(|bucket| bucket.head.last_op != self.read_at)
    }

    /// Reads the record at the session's checkpoint, and returns whether it changed. That calls for a checkpoint, which
    /// a rise of the floor alone does not.
    pub fn read(&mut self, following: &Following, view: &View) -> Result<bool, Error> {
        let bucket = match &mut self.bucket {
            Some(bucket) => bucket,
            unwatched => {
                unwatched.insert(following.watch(BucketKey::new(std::mem::take(&mut self.name)), view)?)
            }
        };
        let before = self.record;
        if self.read_at != bucket.head.last_op {
            let mut found = None;
            following.read(bucket, view, |row| found = row.data.parse().ok())?;
            (self.record, self.read_at) = (found.or(before), bucket.head.last_op);
        }
        Ok(self.record != before)
    }

    pub fn leave(&mut self, following: &Following) {
        self.bucket.take().into_iter().for_each(|bucket| following.unwatch(bucket));
    }

    /// A number for an earlier checkpoint. Its own floor is not kept, but a later one will do if the client asked for nothing between.
    pub fn carried_at(
        &self,
        following: &Following,
        view: &View,
        earlier: &EarlierCheckpoint,
    ) -> Result<Option<u64>, Error> {
        let Some(bucket) = &self.bucket else { return Ok(None) };
        let read = |checkpoint| {
            let mut record = None::<WriteCheckpoint>;
            view.rows_at(following.hub.store(), &bucket.key(), checkpoint, |row| {
                record = row.data.parse().ok()
            })?;
            Ok::<_, Error>(record)
        };
        let (record, (last, last_floor)) = (read(earlier.id)?, earlier.last);
        let floor = if record == read(last)? { last_floor } else { earlier.write_floor };
        // The device's last user may have chosen a lower number since, for a write that the checkpoint lacks.
        let mut chosen = None::<WriteCheckpoint>;
        let head = (following.hub.store())
            .live_rows(&last_chosen_bucket(&self.client_id), |row| chosen = row.data.parse().ok())?;
        let awaited = chosen.filter(|_| head.last_op > earlier.id).map(|it| it.carried(WriteFloor(None)));
        Ok(record.map(|record| record.carried(floor)).filter(|&number| awaited.is_none_or(|it| number <= it)))
    }

    pub fn carried(&self) -> Option<u64> {
        self.record.map(|record| record.carried(self.floor)).max(self.least)
    }

    /// Whether it has read an assigned number, and the record has not changed since.
    pub fn is_assigned(&self, snapshot: &CheckpointGuard) -> bool {
        matches!(self.record, Some(WriteCheckpoint::Assigned(_)))
            && self.bucket.as_ref().is_some_and(|bucket| !bucket.has_moved(snapshot, ChangedBuckets::ALL))
    }
}
