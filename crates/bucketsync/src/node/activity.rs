//! Finds the busiest buckets, but only while somebody is looking.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use bucketsync_model::{Batch, is_internal_bucket};

const WINDOW: Duration = Duration::from_secs(4);
/// Counting stops this long after the last question.
const ATTENTION: Duration = Duration::from_secs(15);
/// A busy bucket turns up early in a window, so ignoring latecomers past this number costs only quiet ones.
const MAX_BUCKETS: usize = 50_000;
const KEPT: usize = 8;

#[derive(Default)]
pub struct Activity {
    window: Option<(Instant, HashMap<Box<str>, u32>)>,
    busiest: Vec<(String, f64)>,
}

impl Activity {
    pub fn record(&mut self, batch: &Batch) {
        self.window.take_if(|(opened, _)| opened.elapsed() > ATTENTION);
        let Some((_, counts)) = &mut self.window else { return };
        for op in batch.ops().map_while(Result::ok) {
            if let Some(count) = counts.get_mut(op.bucket) {
                *count += 1;
            } else if counts.len() < MAX_BUCKETS && !is_internal_bucket(op.bucket) {
                counts.insert(op.bucket.into(), 1);
            }
        }
    }

    /// Buckets with their ops a second in the last window. Empty at the first call in a while.
    pub fn busiest(&mut self) -> Vec<(String, f64)> {
        if self.window.is_none() {
            self.busiest.clear();
        }
        if let Some((opened, counts)) = self.window.take_if(|(opened, _)| opened.elapsed() >= WINDOW) {
            let mut counts = Vec::from_iter(counts);
            counts.sort_unstable_by_key(|(_, count)| std::cmp::Reverse(*count));
            let rate = |(name, count): (Box<str>, u32)| {
                (name.into(), f64::from(count) / opened.elapsed().as_secs_f64())
            };
            self.busiest = counts.into_iter().take(KEPT).map(rate).collect();
        }
        self.window.get_or_insert_with(|| (Instant::now(), HashMap::new()));
        self.busiest.clone()
    }
}
