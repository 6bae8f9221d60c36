//! One bucket's part of a round: reads its short lines, and sends them one by one or joined as long ones.

use bucketsync_model::OpId;
use bucketsync_store::{BucketKey, Cursor, DataLine, Step, TabletPosition};

use crate::Error;
use crate::buckets::Bucket;
use crate::cuts::{Cuts, Slot};
use crate::lines::Sender;
use crate::long_line::{LongLine, encoded_bytes};
use crate::round::Sent;

/// Bounds the work for one long line, where most ops are only passed over.
const STEPS_PER_LONG_LINE: usize = 256;

/// A smaller bucket is one short line as a rule, so no long one is looked for.
const LEAST_FOR_A_LONG_LINE: u64 = 8 << 10;

/// While a line is made, it is in memory as rows, as text, and compressed or copied.
const COPIES: usize = 3;

#[derive(Clone)]
pub(crate) struct Download {
    key: BucketKey,
    cursor: Cursor,
    cuts: Cuts,
    /// Whether it began from nothing. Only then are its long lines cut as other tablets' are.
    is_fresh: bool,
    has_begun: bool,
}

impl Download {
    pub fn new(bucket: &Bucket, checkpoint: OpId) -> Self {
        let cursor = Cursor::new(bucket.position, bucket.watched.head, checkpoint);
        let (key, is_fresh) = (bucket.watched.key(), bucket.position == TabletPosition::EMPTY);
        Self { key, cursor, cuts: Cuts::default(), is_fresh, has_begun: false }
    }

    /// Sends one data line, as a rule. Also returns the number of ops sent.
    pub fn send_next(&mut self, bucket: &mut Bucket, sender: &mut Sender) -> Result<(Sent, usize), Error> {
        if !std::mem::replace(&mut self.has_begun, true)
            && let Some(op_count) = sender.send_again(&self.key, &bucket.watched, bucket.position)
        {
            bucket.position = TabletPosition::at(&bucket.watched.head);
            return Ok((Sent::Part, op_count));
        }
        let (cuts, most) = (self.cuts, sender.long_line_bytes.filter(|_| sender.is_terse));
        let mut slots = most.into_iter().flat_map(|most| cuts.slots(most));
        let to_make = if sender.may_make_long_line { slots.next() } else { None };
        let mut vacancy = None;
        if self.is_fresh && bucket.watched.head.live_bytes >= LEAST_FOR_A_LONG_LINE {
            // One that cannot make the longest line takes the longest that there is.
            for slot in to_make.into_iter().chain(slots.filter(|_| to_make.is_none())) {
                let found;
                (found, vacancy) = sender.find_long(&self.key, slot);
                if let Some(line) = found
                    && let Some(after) = self.after(line.parts(), sender)?
                {
                    if !after.cursor.position().has(&bucket.watched.head) {
                        sender.note_aim();
                    }
                    if let Some(op_count) = sender.send_kept(&line) {
                        (bucket.position, *self) = (after.cursor.position(), after);
                        return Ok((Sent::Part, op_count));
                    }
                }
            }
        }

        let mut long = LongLine::default();
        let outcome = self.read(bucket, sender, to_make, &mut long)?;
        sender.send_long(&self.key, long, vacancy.filter(|_| matches!(outcome.0, Sent::Part)));
        Ok(outcome)
    }

    /// What the download would be after its next short lines, if they are the ones with these fingerprints. No row is read.
    fn after(&self, parts: &[u128], sender: &Sender) -> Result<Option<Self>, Error> {
        let (mut after, mut parts) = (self.clone(), parts);
        for _ in 0..STEPS_PER_LONG_LINE {
            let step = after.cursor.step_if(
                sender.following.hub.store(),
                &self.key,
                &sender.following.prefetched,
                |_| true,
            )?;
            sender.following.ensure_not_rewound()?;
            match step {
                Some(Step::Line(line)) if parts.split_off_first() == Some(&line.fingerprint()) => {
                    after.cuts.pass(encoded_bytes(&line));
                    if parts.is_empty() {
                        return Ok(Some(after));
                    }
                }
                Some(Step::Skipped) if !after.cursor.is_about_to_scan() => {}
                _ => break,
            }
        }
        Ok(None)
    }

    /// Sends the next short line, or joins it and those that follow to `long` until `slot` is full.
    fn read(
        &mut self,
        bucket: &mut Bucket,
        sender: &mut Sender,
        slot: Option<Slot>,
        long: &mut LongLine,
    ) -> Result<(Sent, usize), Error> {
        let (following, mut op_count) = (sender.following, 0);
        for _ in 0..STEPS_PER_LONG_LINE {
            let mut needed = 0;
            let mut fits = true;
            let accept = |line: &DataLine| {
                (needed, fits) = (COPIES * encoded_bytes(line), long.can_take(line));
                fits && sender.has_room_for(COPIES * long.bytes() + needed)
            };
            let step =
                self.cursor.step_if(following.hub.store(), &self.key, &following.prefetched, accept)?;
            following.ensure_not_rewound()?;
            match step {
                Some(Step::Line(line)) => {
                    if line.has_more {
                        sender.note_aim();
                    }
                    self.cuts.pass(encoded_bytes(&line));
                    let goes_on = line.has_more && slot.is_some_and(|slot| !self.cuts.has_filled(slot));
                    if goes_on || !long.is_empty() {
                        sender.join(long, &line)?;
                    } else {
                        sender.send(&self.key, &bucket.watched, bucket.position, &line)?;
                    }
                    op_count += line.op_count();
                    bucket.position = self.cursor.position();
                    if !goes_on {
                        break;
                    }
                }
                Some(Step::Skipped) if self.cursor.is_about_to_scan() => {
                    return Ok((Sent::BeforeScan, op_count));
                }
                Some(Step::Skipped) if !long.is_empty() => {}
                Some(Step::Overtaken) => return Ok((Sent::Overtaken, op_count)),
                None if fits => return Ok((Sent::NeedsMemory(needed), op_count)),
                None | Some(Step::Skipped | Step::Done) => break,
            }
        }
        Ok((Sent::Part, op_count))
    }
}
