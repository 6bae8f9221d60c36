//! A peer's export, as the source of a fill's blocks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_transfer::{BlockSource, Identity, Listed, Piece, SourceError, TaggedPiece, Wanted};
use parking_lot::Mutex;

use crate::Error;
use crate::host::DirectReads;
use crate::peer::{Peers, Reply, Request, TrafficClass, unexpected_reply};

pub struct RemoteExport {
    pub peers: Arc<Peers>,
    pub direct_reads: Option<Arc<dyn DirectReads>>,
    pub peer: String,
    pub caller: String,
    pub id: u64,
    pub root: Identity,
    pub traffic: Mutex<Traffic>,
}

/// What has happened since the peer last gave a piece.
#[derive(Default)]
pub struct Traffic {
    /// Requests that are on their way.
    pub awaited: usize,
    pub urgent: usize,
    /// Why a request has failed, and whether any that did was urgent.
    pub failure: Option<(String, bool)>,
    /// For how long it has owed a piece. Whoever watches counts this up.
    pub silence: Duration,
}

/// The files of one part.
pub struct PeerSource {
    export: Arc<RemoteExport>,
    /// Each with its place in the listing.
    files: BTreeMap<String, (u32, Listed)>,
}

impl PeerSource {
    pub fn new(export: Arc<RemoteExport>, listing: &[Listed], part: &str) -> Self {
        let own = (0..).zip(listing).filter(|(_, file)| file.part == part);
        Self { export, files: own.map(|(place, file)| (file.name.clone(), (place, file.clone()))).collect() }
    }

    fn wanted(&self, name: &str, bytes: Range<u64>, held: Option<[u64; 2]>) -> Wanted {
        Wanted {
            file: self.files[name].0,
            offset: bytes.start,
            bytes: (bytes.end - bytes.start) as u32,
            held,
        }
    }

    fn check(&self, tagged: TaggedPiece, name: &str, wanted: Wanted) -> Result<Piece, String> {
        let piece = tagged.open(self.export.root, &self.files[name].1, wanted);
        piece.ok_or_else(|| format!("the peer sent a piece that is not of its {name}"))
    }
}

impl BlockSource for PeerSource {
    async fn read(
        &self,
        name: &str,
        bytes: Range<u64>,
        held: Option<[u64; 2]>,
        is_urgent: bool,
    ) -> Result<Piece, SourceError> {
        let RemoteExport { peers, peer, caller, id, traffic, .. } = &*self.export;
        let wanted = self.wanted(name, bytes, held);
        if let Some(reads) = &self.export.direct_reads {
            tokio::time::sleep(reads.background_delay()).await;
        }
        {
            let mut traffic = traffic.lock();
            traffic.awaited += 1;
            traffic.urgent += usize::from(is_urgent);
        }
        let class = if is_urgent { TrafficClass::Read } else { TrafficClass::Copy };
        let reply =
            peers.call(peer, class, Request::Read { caller: caller.clone(), offer: *id, wanted }).await;
        let mut traffic = traffic.lock();
        traffic.awaited -= 1;
        traffic.urgent -= usize::from(is_urgent);
        match reply {
            Ok(Reply::Read(tagged)) => {
                (traffic.failure, traffic.silence) = (None, Duration::ZERO);
                self.check(tagged, name, wanted).map_err(SourceError::Gone)
            }
            Err(Error::Unavailable(why)) => {
                let was_urgent = traffic.failure.as_ref().is_some_and(|(_, was_urgent)| *was_urgent);
                traffic.failure = Some((why.clone(), is_urgent || was_urgent));
                Err(SourceError::Unavailable(why))
            }
            other => Err(SourceError::Gone(other.err().unwrap_or_else(unexpected_reply).to_string())),
        }
    }

    fn read_in_place(&self, name: &str, bytes: Range<u64>) -> Option<Result<Piece, String>> {
        let RemoteExport { direct_reads, peer, caller, id, .. } = &*self.export;
        let Some(exporter) = direct_reads.as_ref()?.reach(peer).and_then(|line| line.0.upgrade()) else {
            return Some(Err("the peer is out of reach".into()));
        };
        let wanted = self.wanted(name, bytes, None);
        let tagged = exporter.read_in_place(caller, *id, wanted).map_err(|error| error.to_string());
        Some(tagged.and_then(|tagged| self.check(tagged, name, wanted)))
    }
}
