//! Finding the head, and reading the log.

use std::collections::BTreeSet;

use bucketsync_log::types::LogEntry;
use futures::{Stream, StreamExt, stream};

use crate::format::{SEGMENTS, segment_name, sequence_of};
use crate::objects::missing;
use crate::{Archive, Error, Header, Result, Segment};

/// Most are small, and each takes a round trip.
const SEGMENTS_AT_ONCE: usize = 16;

/// What an archive was found to hold.
pub struct Head {
    /// The sequence number of the next segment.
    pub next: u64,
    /// `None` if there is no segment. An error says why nothing can be restored.
    pub header: Result<Option<Header>>,
}

impl Archive {
    pub async fn head(&self) -> Result<Head> {
        let sequences = self.sequences().await?;
        let Some(&last) = sequences.last() else { return Ok(Head { next: 0, header: Ok(None) }) };
        let header = match self.segment(last).await {
            Ok(Segment { header, .. }) => {
                match check_segments(&header, &sequences) {
                    // Its writer has just made a new image, and deleted what came before.
                    Err(_) if self.sequences().await?.last() != Some(&last) => return Err(Error::Fenced),
                    checked => checked.map(|()| Some(header)),
                }
            }
            Err(error @ Error::Unavailable(_)) => return Err(error),
            Err(error) => Err(error),
        };
        Ok(Head { next: last + 1, header })
    }

    /// The head, for one who would restore from it. `None` if nothing was ever uploaded.
    pub async fn restorable(&self) -> Result<Option<Header>> {
        let header = self.head().await?.header?;
        if header.is_none() && !self.chunks().await?.is_empty() {
            return Err(Error::Damaged("it has no log, as if its first upload had not finished".into()));
        }
        Ok(header)
    }

    /// Whether [`Archive::collect`] would delete an image that was current before the writer's cold start.
    pub async fn has_replaced_an_earlier_incarnation(&self, head: &Header) -> Result<bool> {
        let (_, _, segments) = self.inventory(head).await?;
        let Some(&oldest) = segments.range(..head.image.first_segment).next() else { return Ok(false) };
        match self.segment(oldest).await {
            Ok(Segment { header: Header { lineage, .. }, .. }) => Ok(lineage.history()
                == head.lineage.history()
                && lineage.incarnation() != head.lineage.incarnation()),
            Err(error @ Error::Unavailable(_)) => Err(error),
            // Nobody can have restored from it.
            Err(_) => Ok(false),
        }
    }

    pub(crate) async fn sequences(&self) -> Result<BTreeSet<u64>> {
        self.list(SEGMENTS, |name, _| sequence_of(name)).await
    }

    /// A share that has gone leaves a folder that can be written to. So a folder has to show the segment that the next is to follow.
    pub async fn check_is_mounted(&self, last: &Header) -> Result<()> {
        if !self.url().starts_with("file://") {
            return Ok(());
        }
        match self.segment(last.sequence).await {
            Ok(found) if found.header == *last => Ok(()),
            Err(error @ Error::Unavailable(_)) => Err(error),
            _ => Err(Error::Unavailable(
                "its last segment has vanished; check that its share is mounted".into(),
            )),
        }
    }

    async fn segment(&self, sequence: u64) -> Result<Segment> {
        Segment::decode(sequence, &self.get(&segment_name(sequence)).await?)
    }

    /// The entries from index `from` through the head, a segment at a time.
    pub fn entries(
        &self,
        head: &Header,
        from: u64,
    ) -> impl Stream<Item = Result<Vec<LogEntry>>> + Send + use<'_> {
        let (mut next, history) = (head.image.first_entry.min(from), head.lineage.history());
        let segments = stream::iter(head.image.first_segment..=head.sequence).map(|it| self.segment(it));
        segments.buffered(SEGMENTS_AT_ONCE).map(move |segment| {
            let Segment { header, mut entries } = segment?;
            if std::mem::replace(&mut next, header.end()) != header.start
                || header.lineage.history() != history
            {
                let name = segment_name(header.sequence);
                return Err(Error::Damaged(format!("{name} does not follow what is before it")));
            }
            entries.retain(|entry| entry.log_id.index >= from);
            Ok(entries)
        })
    }
}

pub(crate) fn check_segments(head: &Header, present: &BTreeSet<u64>) -> Result<()> {
    let gap = (head.image.first_segment..=head.sequence).find(|it| !present.contains(it));
    gap.map_or(Ok(()), |gap| Err(missing(&segment_name(gap))))
}
