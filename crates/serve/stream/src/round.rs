//! Sends what a tablet lacks of one checkpoint: bucket by bucket, the most urgent first.

use bucketsync_model::OpId;
use bucketsync_store::TabletPosition;
use bucketsync_wire::Line;

use crate::Error;
use crate::buckets::Buckets;
use crate::download::Download;
use crate::following::Following;
use crate::lines::{Sender, WORTH_COMPRESSING_ALONE};

/// A client shows this priority while its own writes are pending, but only at a partial completion. So it gets one even
/// if the full completion comes next.
const PASSES_UPLOADS: u8 = 0;

pub(crate) enum Sent {
    /// Some work was done, and more is left.
    Part,
    /// The next step may take seconds.
    BeforeScan,
    /// The next line takes this much, which was not to be had.
    NeedsMemory(usize),
    All,
    /// Compaction has passed the checkpoint.
    Overtaken,
}

pub(crate) struct Round {
    /// Indexes of the buckets that are left. The last is the one being sent.
    queue: Vec<usize>,
    download: Option<Download>,
    pub ops_sent: usize,
}

impl Round {
    /// Takes the buckets that changed too, so that a priority with nothing to send is still completed.
    pub fn new(buckets: &Buckets) -> Self {
        let all = &buckets.all;
        let due = buckets.unsettled().filter(|(_, bucket)| bucket.is_changed || bucket.is_behind());
        let mut queue: Vec<_> = due.map(|(at, _)| at).collect();
        // A shared line ends the text that is being compressed, so buckets that may have one come last.
        queue.sort_by_key(|&at| {
            (all[at].priority, all[at].watched.head.live_bytes >= WORTH_COMPRESSING_ALONE as u64)
        });
        queue.reverse();
        Self { queue, download: None, ops_sent: 0 }
    }

    /// The oldest id after which the tablet still needs a REMOVE.
    pub fn floor(&self, buckets: &Buckets) -> OpId {
        let behind = self.queue.iter().map(|&at| &buckets.all[at]).filter(|bucket| bucket.is_behind());
        behind.map(|bucket| bucket.position.floor()).min().unwrap_or(OpId::MAX)
    }

    pub fn priority(&self, buckets: &Buckets) -> Option<u8> {
        self.queue.last().map(|&at| buckets.all[at].priority)
    }

    /// Has the next round complete each priority that this one has not, even if it then has nothing to send of it.
    pub fn give_up(self, buckets: &mut Buckets) {
        let mut last = None;
        for at in self.queue {
            let bucket = &mut buckets.all[at];
            bucket.is_changed |= last.replace(bucket.priority) != Some(bucket.priority);
        }
    }

    /// Sends one data line, as a rule.
    pub fn step(&mut self, buckets: &mut Buckets, mut sender: Sender) -> Result<Sent, Error> {
        let following = sender.following;
        let Following { checkpoint, .. } = following;
        while let Some(&at) = self.queue.last() {
            let bucket = &mut buckets.all[at];
            let (head, priority) = (bucket.watched.head, bucket.priority);
            if !bucket.position.has(&head) {
                // Before, so that the cursor does not take missing ops for damage.
                following.ensure_not_rewound()?;
                let download = self.download.get_or_insert_with(|| Download::new(bucket, *checkpoint));
                let (sent, op_count) = download.send_next(bucket, &buckets.prefetched, &mut sender)?;
                self.ops_sent += op_count;
                return Ok(sent);
            }
            bucket.position = TabletPosition::at(&head);
            self.download = None;
            self.queue.pop();
            if self.priority(buckets).map_or(priority == PASSES_UPLOADS, |next| next > priority) {
                sender.body.line(&Line::PartialComplete { last_op_id: checkpoint.wire(), priority });
            }
        }
        sender.body.line(&Line::Complete { last_op_id: checkpoint.wire() });
        buckets.settle();
        Ok(Sent::All)
    }
}
