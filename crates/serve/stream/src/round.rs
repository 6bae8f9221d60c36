//! Sends what a tablet lacks of one checkpoint: bucket by bucket, the most urgent first.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use bucketsync_model::OpId;
use bucketsync_store::TabletPosition;
use bucketsync_wire::Line;

use crate::buckets::{Bucket, Buckets};
use crate::download::Download;
use crate::line_batches::{Found, Kind, Recipe};
use crate::lines::{Sender, WORTH_COMPRESSING_ALONE};
use crate::rivals::Rivals;
use crate::traffic::Tally;
use crate::{Error, Hub};

/// A client shows this priority while its own writes are pending, but only at a partial completion. So it gets one even
/// if the full completion comes next.
const PASSES_UPLOADS: u8 = 0;

/// How many consecutive buckets' lines make a line batch.
const RUN: RangeInclusive<usize> = 8..=64;
/// A run is given up once its lines come to this much, which bounds a step.
const MAX_RUN_BYTES: u64 = 256 << 10;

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
    /// The length of the queue at which the next run begins.
    next_run: usize,
    /// Whether it has enough buckets for a run.
    is_large: bool,
    pub ops_sent: usize,
    /// Of all its data lines.
    pub tally: Tally,
    /// Of those since the last run began.
    run_tally: Tally,
    /// Whether a step has left its bucket unfinished. It has then moved the tablet's own bookmark, or begun a reset, which
    /// each tablet must count.
    pub has_split_bucket: bool,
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
        Self {
            next_run: queue.len(),
            is_large: queue.len() >= *RUN.start(),
            queue,
            download: None,
            ops_sent: 0,
            tally: Tally::default(),
            run_tally: Tally::default(),
            has_split_bucket: false,
        }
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

    /// Sends one data line as a rule, or those of one run.
    pub fn step(
        &mut self,
        buckets: &mut Buckets,
        rivals: &Rivals,
        mut sender: Sender,
    ) -> Result<Sent, Error> {
        let checkpoint = sender.following.checkpoint;
        while let Some(&at) = self.queue.last() {
            if self.queue.len() == self.next_run
                && let Some(sent) = self.send_run(buckets, &mut sender)?
            {
                return Ok(sent);
            }
            let bucket = &mut buckets.all[at];
            let (head, priority) = (bucket.watched.head, bucket.priority);
            if !bucket.position.has(&head) {
                return self.send_line(buckets, at, &mut sender);
            }
            self.pass(buckets);
            if ends_priority(priority, self.priority(buckets)) && rivals.allow_partial(buckets, priority) {
                sender.body.line(&Line::PartialComplete { last_op_id: checkpoint.wire(), priority });
            }
        }
        sender.body.line(&Line::Complete { last_op_id: checkpoint.wire() });
        buckets.settle();
        Ok(Sent::All)
    }

    fn send_line(&mut self, buckets: &mut Buckets, at: usize, sender: &mut Sender) -> Result<Sent, Error> {
        let (bytes_before, mut line) = (sender.body.plain_total(), Tally::default());
        let (sent, op_count) = self.write_line(buckets, at, sender)?;
        line.add(buckets.all[at].meter, op_count as u64, sender.body.plain_total() - bytes_before);
        self.count(&line, sender);
        Ok(sent)
    }

    fn count(&mut self, lines: &Tally, sender: &Sender) {
        self.ops_sent += lines.ops();
        self.tally.extend(lines);
        self.run_tally.extend(lines);
        sender.following.hub.counters.traffic.count(lines);
    }

    /// Also returns its number of ops.
    fn write_line(
        &mut self,
        buckets: &mut Buckets,
        at: usize,
        sender: &mut Sender,
    ) -> Result<(Sent, usize), Error> {
        // Before, so that the cursor does not take missing ops for damage.
        sender.following.ensure_not_rewound()?;
        let bucket = &mut buckets.all[at];
        sender.draft = None;
        if self.is_large && self.download.is_none() && bucket.position.is_known() {
            match send_line_batch(Kind::Line, [&*bucket], sender) {
                Found::Missing(draft) => sender.draft = draft,
                Found::Sent(op_count, _) => {
                    bucket.position = TabletPosition::at(&bucket.watched.head);
                    return Ok((Sent::Part, op_count));
                }
            }
        }
        let download =
            self.download.get_or_insert_with(|| Download::new(bucket, sender.following.checkpoint));
        let sent = download.send_next(bucket, sender)?;
        self.has_split_bucket |= bucket.is_behind();
        Ok(sent)
    }

    /// Goes on from a bucket that has all been sent.
    fn pass(&mut self, buckets: &mut Buckets) {
        let bucket = &mut buckets.all[self.queue.pop().expect("a bucket is being sent")];
        (bucket.position, self.download) = (TabletPosition::at(&bucket.watched.head), None);
    }

    /// Sends the next buckets of one priority as a line batch, if other tablets want the same. The last stays in the queue.
    fn send_run(&mut self, buckets: &mut Buckets, sender: &mut Sender) -> Result<Option<Sent>, Error> {
        let priority = self.priority(buckets);
        let next = self.queue.iter().rev().take(*RUN.end()).map(|&at| &buckets.all[at]);
        let run = next.take_while(|bucket| Some(bucket.priority) == priority);
        self.next_run -= run.clone().count();
        let behind = run.filter(|bucket| bucket.is_behind());
        if !RUN.contains(&behind.clone().count()) {
            return Ok(None);
        }
        let draft = match send_line_batch(Kind::Run, behind, sender) {
            Found::Missing(None) => return Ok(None),
            Found::Missing(Some(draft)) => (draft, sender.body.mark()),
            Found::Sent(_, tally) => {
                for &at in &self.queue[self.next_run..] {
                    buckets.all[at].position = TabletPosition::at(&buckets.all[at].watched.head);
                }
                self.count(&tally, sender);
                return Ok(Some(Sent::Part));
            }
        };
        let place = sender.bookmark.place();
        let most_bytes = sender.body.plain_total() + MAX_RUN_BYTES;
        self.run_tally = Tally::default();
        while let Some(&at) = self.queue.last() {
            if buckets.all[at].is_behind() {
                let sent = self.send_line(buckets, at, sender)?;
                if buckets.all[at].is_behind() || sender.body.plain_total() > most_bytes {
                    return Ok(Some(sent));
                }
            }
            if self.queue.len() == self.next_run + 1 {
                break;
            }
            self.pass(buckets);
        }
        if sender.bookmark.place() == place {
            let Hub { line_batches, counters, .. } = &*sender.following.hub;
            line_batches.keep_since(draft, sender.body, self.run_tally.clone(), counters);
        }
        Ok(Some(Sent::Part))
    }
}

/// Whether a partial checkpoint is due before a bucket of the `next` priority, or before the end.
fn ends_priority(priority: u8, next: Option<u8>) -> bool {
    next.map_or(priority == PASSES_UPLOADS, |next| next > priority)
}

/// Adds which partial checkpoints a live update would have, which depends on buckets that it does not touch.
pub(crate) fn describe_partials(buckets: &Buckets, rivals: &Rivals, recipe: &mut Recipe) {
    if rivals.is_empty() {
        return;
    }
    let priorities = || buckets.unsettled().map(|(_, bucket)| bucket.priority);
    let last = priorities().max();
    let due = priorities().filter(|&it| ends_priority(it, last.filter(|&last| last > it)));
    BTreeSet::from_iter(due)
        .into_iter()
        .for_each(|it| recipe.add(&[rivals.allow_partial(buckets, it).into()]));
}

fn send_line_batch<'a>(
    kind: Kind,
    buckets: impl IntoIterator<Item = &'a Bucket>,
    sender: &mut Sender,
) -> Found {
    let mut recipe = Recipe::new(kind, sender.following, sender.body, sender.takes_any_order);
    recipe.add(&[sender.is_terse.into()]);
    buckets.into_iter().for_each(|bucket| bucket.describe(&mut recipe));
    let Hub { line_batches, counters, .. } = &*sender.following.hub;
    line_batches.send(&recipe, sender.body, sender.reserve, counters)
}
