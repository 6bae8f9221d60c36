//! The lines of a sync stream, and the one description of their fields that both formats follow.

use bucketsync_model::{Checksum, Digest, WireId, WireOp};

use crate::Format;
use crate::bson::Bson;
use crate::document::{Document, Key, key};
use crate::json::Json;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Line<'a> {
    /// Replaces the tablet's whole target.
    Checkpoint {
        last_op_id: WireId,
        write_checkpoint: Option<u64>,
        buckets: &'a [BucketEntry<'a>],
        streams: &'a [StreamEntry<'a>],
    },
    /// Changes the last target sent. Leaving `write_checkpoint` out clears it.
    CheckpointDiff {
        last_op_id: WireId,
        write_checkpoint: Option<u64>,
        updated: &'a [BucketEntry<'a>],
        removed: &'a [&'a str],
    },
    Data {
        bucket: &'a str,
        span: Option<Span>,
        ops: &'a [WireOp<'a>],
    },
    /// A data line whose one op is a PUT of no row, with an op id and a checksum of 0.
    KeylessPut {
        bucket: &'a str,
    },
    Complete {
        last_op_id: WireId,
    },
    PartialComplete {
        last_op_id: WireId,
        priority: u8,
    },
    /// The seconds that the token has left. It is also the keepalive.
    TokenExpiresIn(i32),
}

/// Where a data line lies in its bucket. No client reads it, but old ones fail to parse a line without it.
/// `next_after` is written too: the last op's id, or `after` if there are no ops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub after: WireId,
    pub has_more: bool,
}

/// What a client assumes for a bucket whose entry has no priority.
pub const DEFAULT_PRIORITY: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BucketEntry<'a> {
    pub bucket: &'a str,
    pub checksum: Checksum,
    pub count: u64,
    pub priority: Option<u8>,
    pub subscriptions: &'a [Reason],
    /// The count and digest of the bucket's live rows, if the request has `live_digest`.
    pub live: Option<LiveRows>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LiveRows {
    pub rows: u64,
    pub digest: Digest,
}

/// Why a tablet gets a bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Reason {
    /// A default stream grants it. This is an index into the checkpoint's `streams`.
    Default(u32),
    /// A subscription grants it. This is an index into the request's subscriptions.
    Subscription(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamEntry<'a> {
    pub name: &'a str,
    pub is_default: bool,
    pub errors: &'a [StreamError<'a>],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamError<'a> {
    /// An index into the request's subscriptions, or none for the default one.
    pub subscription: Option<u32>,
    pub message: &'a str,
}

#[inline(always)]
fn describe_op(op: &WireOp, out: &mut impl Document) {
    out.decimal(key!("op_id"), op.id().0);
    let (name, checksum, row) = match op {
        WireOp::Put { checksum, row, .. } => ("PUT", checksum, Some(row)),
        WireOp::Remove { checksum, row, .. } => ("REMOVE", checksum, Some(row)),
        WireOp::Move { checksum, .. } => ("MOVE", checksum, None),
        WireOp::Clear { checksum, .. } => ("CLEAR", checksum, None),
    };
    out.word(key!("op"), name);
    out.integer(key!("checksum"), checksum.0.into());
    if let Some(row) = row {
        out.text(key!("subkey"), row.subkey);
        out.text(key!("object_type"), row.object_type);
        out.text(key!("object_id"), row.object_id);
    }
    if let WireOp::Put { row, .. } = op {
        out.text(key!("data"), row.data);
    }
}

fn op_size_hint(op: &WireOp) -> usize {
    match op {
        WireOp::Put { row, .. } | WireOp::Remove { row, .. } => 192 + row.data.len() + row.data.len() / 4,
        WireOp::Move { .. } | WireOp::Clear { .. } => 72,
    }
}

impl BucketEntry<'_> {
    fn describe(&self, out: &mut impl Document) {
        out.text(key!("bucket"), self.bucket);
        out.integer(key!("checksum"), self.checksum.0.cast_signed().into());
        out.integer(key!("count"), self.count.cast_signed());
        if let Some(priority) = self.priority {
            out.integer(key!("priority"), priority.into());
        }
        out.objects(key!("subscriptions"), self.subscriptions, |out, reason| match *reason {
            Reason::Default(index) => out.integer(key!("default"), index.into()),
            Reason::Subscription(index) => out.integer(key!("sub"), index.into()),
        });
        if let Some(live) = self.live {
            let hex = std::array::from_fn::<_, 16, _>(|place| {
                b"0123456789abcdef"[(live.digest.0 >> (60 - 4 * place)) as usize & 15]
            });
            out.integer(key!("live_rows"), live.rows.cast_signed());
            out.word(key!("live_digest"), hex);
        }
    }
}

impl StreamEntry<'_> {
    fn describe(&self, out: &mut impl Document) {
        out.text(key!("name"), self.name);
        out.boolean(key!("is_default"), self.is_default);
        out.objects(key!("errors"), self.errors, |out, error| {
            match error.subscription {
                Some(index) => out.integer(key!("subscription"), index.into()),
                None => out.word(key!("subscription"), "default"),
            }
            out.text(key!("message"), error.message);
        });
    }
}

impl Line<'_> {
    /// Appends the line, uncompressed, with its framing.
    pub fn write(&self, format: Format, out: &mut Vec<u8>) {
        out.reserve(self.size_hint());
        match format {
            Format::Ndjson => Json::line(out, |out| self.describe(out)),
            Format::Bson => Bson::line(out, |out| self.describe(out)),
        }
    }

    /// A guess at the line's size. It is enough for most lines, so that the buffer grows once.
    fn size_hint(&self) -> usize {
        256 + match self {
            Self::Checkpoint { buckets, .. } | Self::CheckpointDiff { updated: buckets, .. } => {
                buckets.len() * 192
            }
            Self::Data { ops, .. } => ops.iter().map(op_size_hint).sum(),
            _ => 0,
        }
    }

    fn describe<D: Document>(&self, out: &mut D) {
        const LAST_OP_ID: Key = key!("last_op_id");
        let target = |out: &mut D, last_op_id: WireId, write_checkpoint: Option<u64>| {
            out.decimal(LAST_OP_ID, last_op_id.0);
            if let Some(number) = write_checkpoint {
                out.decimal(key!("write_checkpoint"), number);
            }
        };
        match *self {
            Self::Checkpoint { last_op_id, write_checkpoint, buckets, streams } => {
                out.object(key!("checkpoint"), |out| {
                    target(out, last_op_id, write_checkpoint);
                    out.objects(key!("buckets"), buckets, |out, bucket| bucket.describe(out));
                    out.objects(key!("streams"), streams, |out, stream| stream.describe(out));
                });
            }
            Self::CheckpointDiff { last_op_id, write_checkpoint, updated, removed } => {
                out.object(key!("checkpoint_diff"), |out| {
                    target(out, last_op_id, write_checkpoint);
                    out.objects(key!("updated_buckets"), updated, |out, bucket| bucket.describe(out));
                    out.texts(key!("removed_buckets"), removed);
                });
            }
            Self::Data { bucket, span, ops } => out.object(key!("data"), |out| {
                out.text(key!("bucket"), bucket);
                if let Some(Span { after, has_more }) = span {
                    out.decimal(key!("after"), after.0);
                    out.decimal(key!("next_after"), ops.last().map_or(after, WireOp::id).0);
                    out.boolean(key!("has_more"), has_more);
                }
                out.objects(key!("data"), ops, |out, op| describe_op(op, out));
            }),
            Self::KeylessPut { bucket } => out.object(key!("data"), |out| {
                out.text(key!("bucket"), bucket);
                out.objects(key!("data"), &[()], |out, ()| {
                    out.decimal(key!("op_id"), 0);
                    out.word(key!("op"), "PUT");
                    out.integer(key!("checksum"), 0);
                });
            }),
            Self::Complete { last_op_id } => {
                out.object(key!("checkpoint_complete"), |out| out.decimal(LAST_OP_ID, last_op_id.0));
            }
            Self::PartialComplete { last_op_id, priority } => {
                out.object(key!("partial_checkpoint_complete"), |out| {
                    out.decimal(LAST_OP_ID, last_op_id.0);
                    out.integer(key!("priority"), priority.into());
                });
            }
            Self::TokenExpiresIn(seconds) => out.integer(key!("token_expires_in"), seconds.into()),
        }
    }
}
