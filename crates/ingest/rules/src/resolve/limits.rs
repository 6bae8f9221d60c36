//! What working out one tablet's buckets may cost.

use serde::{Deserialize, Serialize};

/// Many paths can lead to one bucket, so the limits on results do not bound the work. This many steps are
/// allowed for each result: a million by default.
const STEPS_PER_RESULT: usize = 50;
/// Reading this much text counts as a step.
pub(super) const BYTES_PER_STEP: usize = 64;

/// What a checkpoint may take for each bucket allowed, in parameters and references. By default that is 4 MB in all, and a
/// tablet with more could not list its positions in a request.
const BYTES_PER_BUCKET: usize = 400;
/// A reference in a checkpoint, such as `{"sub":100},`.
pub const REFERENCE_BYTES: usize = 12;
/// What a position takes in a request, besides its parameters. It is counted for the buckets that ends and seals add past the limit.
pub(super) const POSITION_BYTES: usize = 64;

/// What one tablet may cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// Distinct buckets. Those of ends, of which one key may have 150 at any time, count only towards [`Limits::bytes`].
    /// So do those that sealing splits off.
    pub buckets: usize,
    /// Distinct lookup keys, and distinct rows under any one of them.
    pub lookup_results: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { buckets: 10_000, lookup_results: 10_000 }
    }
}

impl Limits {
    /// For the parameters of a tablet's buckets and lookups, and [`REFERENCE_BYTES`] for each reference.
    pub fn bytes(&self) -> usize {
        self.buckets.max(Self::default().buckets).saturating_mul(BYTES_PER_BUCKET)
    }

    /// Whether a lookup with this many distinct results, of this much text, is sure to be refused. It need not be read further.
    pub fn refuses_lookup(&self, results: usize, bytes: usize) -> bool {
        results > self.lookup_results || bytes / BYTES_PER_STEP > self.most_steps().saturating_add(results)
    }

    /// Whether an operator should be told of this count.
    pub fn is_near(count: usize, limit: usize) -> bool {
        count > limit - limit / 5
    }

    pub(super) fn most_steps(&self) -> usize {
        self.buckets.saturating_add(self.lookup_results).max(1000).saturating_mul(STEPS_PER_RESULT)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("stream `{stream}` takes this user over the limit of {limit} {what}, by the query on line {line}")]
pub struct LimitError {
    pub stream: String,
    pub line: usize,
    pub limit: usize,
    pub what: &'static str,
    /// The index of the subscription to blame. `None` if the default streams pass the limit by themselves.
    pub(crate) subscription: Option<u32>,
    /// That of the subscription which was being followed.
    pub(crate) stopped_at: Option<u32>,
    /// Once many have failed, each of those from there on that is too large by itself.
    pub(crate) oversized: Vec<Self>,
}

impl LimitError {
    pub(super) const BUCKETS: &str = "buckets";
    pub(super) const LOOKUPS: &str = "lookups";
    pub(super) const BYTES: &str = "bytes of bucket parameters and subscriptions";
    pub(super) const STEPS: &str = "steps to work out buckets";
    pub(super) const RESULTS: &str = "results from one lookup";
    pub(super) const COUNTED: [&str; 5] =
        [Self::BUCKETS, Self::LOOKUPS, Self::BYTES, Self::STEPS, Self::RESULTS];

    /// Whether it is [`Limits::bytes`] that was passed, which long parameters or repeated subscriptions do.
    pub fn is_about_size(&self) -> bool {
        self.what == Self::BYTES
    }
}
