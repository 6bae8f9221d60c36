//! What some returning tablets really download, so that floors are measured on the same bytes.

use anyhow::{Context, Result};
use bucketsync_client::{Connection, Encoding, Event, Format, Transport};

use crate::{Device, Service};

const TABLETS: usize = 50;

pub struct Sample(pub Vec<Download>);

#[derive(Default)]
pub struct Download {
    pub request: Vec<u8>,
    pub buckets: usize,
    /// Every line but the region's, which a node need encode only once.
    pub own_lines: Vec<u8>,
    pub wire_bytes: usize,
}

impl Sample {
    /// The devices stay as they are.
    pub async fn take(service: &Service, devices: &[Device]) -> Result<Self> {
        let mut downloads = Vec::new();
        for device in devices.iter().step_by(devices.len().div_ceil(TABLETS)) {
            let (mut tablet, token) = (device.tablet().clone(), service.signer.token(&device.user()));
            let mut download = Download { request: tablet.connect(), ..Download::default() };
            let transport = Transport::Http(Format::Bson, Encoding::Gzip);
            let mut connection =
                Connection::open(&service.endpoints[0], &token, &download.request, transport).await?;
            loop {
                let line = connection.next_line().await?.context("the replica ended a stream")?;
                match tablet.receive(Format::Bson, line)? {
                    Event::Complete(_) => break,
                    Event::Data(data) if data.bucket.contains("region") => {}
                    _ => download.own_lines.extend_from_slice(line),
                }
            }
            (download.buckets, download.wire_bytes) =
                (tablet.buckets().count(), connection.wire_bytes() as usize);
            downloads.push(download);
        }
        Ok(Self(downloads))
    }

    pub fn mean(&self, size: impl Fn(&Download) -> usize) -> usize {
        self.0.iter().map(size).sum::<usize>() / self.0.len()
    }
}
