//! The name by which a client asks for the rest of a snapshot: the length of its head, whom and which buckets it is for, and each part's id and length.

use std::fmt;

use bucketsync_snapshot::PartId;
use xxhash_rust::xxh3::xxh3_64;

const MAX_PARTS: usize = 2;

/// The user that a snapshot was begun for. If the app's user changes, the bytes that it has are the last one's, even where
/// both may read the rest. This guards against that mistake only: each part that is sent is checked by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Owner(u64);

impl Owner {
    pub fn of(user_id: &str) -> Self {
        Self(xxh3_64(user_id.as_bytes()))
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct SnapshotId {
    pub head_bytes: u64,
    pub owner: Owner,
    /// As [`FilePlan::scope`](bucketsync_snapshot::FilePlan::scope).
    pub scope: u64,
    pub parts: Vec<(PartId, u64)>,
}

impl SnapshotId {
    pub fn parse(text: &str) -> Option<Self> {
        let part = |text: &str| {
            let (id, bytes) = text.split_once('.')?;
            Some((PartId(u128::from_str_radix(id, 16).ok()?), bytes.parse().ok()?))
        };
        let mut fields = text.splitn(3 + MAX_PARTS, '-');
        Some(Self {
            head_bytes: fields.next()?.parse().ok()?,
            owner: Owner(u64::from_str_radix(fields.next()?, 16).ok()?),
            scope: u64::from_str_radix(fields.next()?, 16).ok()?,
            parts: fields.map(part).collect::<Option<_>>()?,
        })
    }

    /// The parts that have bytes from this offset on, each with its length and the first such byte. None if the offset is in
    /// the head, which is made anew for each request, or beyond the end.
    pub fn parts_from(&self, offset: u64) -> Option<Vec<(PartId, u64, u64)>> {
        let (mut skipped, mut rest) = (offset.checked_sub(self.head_bytes)?, Vec::new());
        for &(id, bytes) in &self.parts {
            rest.extend((skipped < bytes).then_some((id, bytes, skipped)));
            skipped = skipped.saturating_sub(bytes);
        }
        (skipped == 0).then_some(rest)
    }
}

impl fmt::Display for SnapshotId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}-{:x}-{:x}", self.head_bytes, self.owner.0, self.scope)?;
        self.parts.iter().try_for_each(|(id, bytes)| write!(out, "-{id}.{bytes}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offset_names_the_parts_that_are_left() {
        let (light, heavy) = (PartId(1), PartId(u128::MAX));
        let id = SnapshotId {
            head_bytes: 10,
            owner: Owner::of("ann"),
            scope: 7,
            parts: vec![(light, 5), (heavy, 100)],
        };
        assert_eq!(SnapshotId::parse(&id.to_string()).as_ref(), Some(&id));
        assert_eq!(id.parts_from(12), Some(vec![(light, 5, 2), (heavy, 100, 0)]));
        assert_eq!(id.parts_from(15), Some(vec![(heavy, 100, 0)]));
        assert_eq!([9, 115, 116].map(|offset| id.parts_from(offset)), [None, Some(vec![]), None]);
        assert!(
            ["", "1-a-b-2", "1-a-b-2.3-4.5-6.7", "1-a-b\r\n"]
                .iter()
                .all(|text| SnapshotId::parse(text).is_none())
        );
    }
}
