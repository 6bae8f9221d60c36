//! Adding a segment, and deleting what it has made useless.

use std::collections::HashSet;

use bytes::Bytes;

use crate::format::{CHUNKS, SEGMENTS, segment_name, sequence_of};
use crate::{Archive, Chunk, Error, Header, Result, Segment};

pub(crate) const NOTICE: (&str, &str) = (
    "README",
    "This is an archive of bucketsync. It deletes its own old objects, and needs all that are here.\n",
);

impl Archive {
    /// Fails unless objects can be created, and only once. Some stores that speak S3 ignore that condition.
    pub async fn check_fencing(&self) -> Result<()> {
        let create = || self.create(NOTICE.0, Bytes::from_static(NOTICE.1.as_bytes()));
        if create().await? && create().await? {
            let why = "its store ignores `If-None-Match`, so two writers could not be kept apart";
            return Err(Error::Unavailable(why.into()));
        }
        Ok(())
    }

    /// Safe to repeat with the same segment, if the outcome is unknown.
    pub async fn append(&self, segment: &Segment) -> Result<()> {
        let (name, bytes) = (segment_name(segment.header.sequence), segment.encode()?);
        if self.create(&name, bytes.clone()).await? {
            return Ok(());
        }
        match self.get(&name).await {
            Ok(found) if found == bytes => Ok(()),
            Ok(_) | Err(Error::Damaged(_)) => Err(Error::Fenced),
            Err(error) => Err(error),
        }
    }

    /// Fails if there is a later segment than this one.
    pub async fn check_head(&self, sequence: u64) -> Result<()> {
        if self.sequences().await?.last() == Some(&sequence) { Ok(()) } else { Err(Error::Fenced) }
    }

    /// Deletes all that is older than `head`, and that it does not need. It must have passed [`Archive::check_head`], but may
    /// have been overtaken since. Nothing is deleted unless the same listings show all that it needs.
    pub async fn collect(&self, head: &Header) -> Result<()> {
        let (image, chunks, segments) = self.inventory(head).await?;
        let needed: HashSet<_> = image.chunks().map(|(chunk, _)| chunk).chain([head.image.list]).collect();
        // No writer can have come to a later generation, so such a chunk is left from a log that was lost.
        let awaited = head.sequence + 1..=segments.last().map_or(0, |last| last + 1);
        let is_useless = |chunk: &Chunk| !awaited.contains(&chunk.generation) && !needed.contains(chunk);
        let segments = segments.range(..head.image.first_segment).copied().map(segment_name);
        let names = segments.chain(chunks.into_keys().filter(is_useless).map(Chunk::name)).collect();
        self.delete(names).await?;
        let last = head.sequence;
        let is_old = move |name: &str| {
            sequence_of(name).or(Chunk::of_name(name).map(|it| it.generation)).is_some_and(|it| it <= last)
        };
        self.delete_unfinished(SEGMENTS, is_old).await?;
        self.delete_unfinished(CHUNKS, is_old).await
    }
}
