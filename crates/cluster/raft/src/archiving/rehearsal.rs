//! A restore into a machine of no cluster, which proves that the archive is sound.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bucketsync_archive::{Archive, Error, Image, Result};
use futures::TryStreamExt;

use crate::Machine;
use crate::host::{Threads, Workers};
use crate::packed::Data;
use crate::types::{LogEntry, Payload};

pub struct Rehearsal {
    /// When the last segment was written, by its writer's clock.
    pub written_at: SystemTime,
    pub source_address: String,
    pub image_bytes: u64,
    pub entries: u64,
}

/// Fills an empty machine, and writes nothing to the archive.
pub async fn rehearse_restore(archive: &Archive, machine: Arc<dyn Machine>) -> Result<Rehearsal> {
    rehearse_restore_on(Arc::new(Threads(tokio::runtime::Handle::current())), archive, machine).await
}

/// The same, with other workers than the runtime's threads.
pub async fn rehearse_restore_on(
    workers: Arc<dyn Workers>,
    archive: &Archive,
    machine: Arc<dyn Machine>,
) -> Result<Rehearsal> {
    let mut tried = None;
    loop {
        let head = match archive.restorable().await {
            Err(Error::Fenced) => continue,
            head => head?.ok_or_else(|| Error::Refused("it is empty".into()))?,
        };
        let attempt = async {
            let (image, importer) = (archive.whole_image(&head).await?, machine.clone());
            stage(archive, &workers, &image, machine.clone(), drop).await?;
            workers.run(move || importer.import(true)).await?;
            let mut segments = pin!(archive.entries(&head, image.end()));
            while let Some(entries) = segments.try_next().await? {
                let machine = machine.clone();
                workers.run(move || apply(&*machine, entries)).await?;
            }
            Ok(Rehearsal {
                written_at: UNIX_EPOCH + Duration::from_millis(head.time_ms),
                source_address: head.source.address.clone(),
                image_bytes: image.bytes(),
                entries: head.end() - image.end(),
            })
        };
        match attempt.await {
            // A running cluster may have replaced the image meanwhile.
            Err(Error::Damaged(_)) if tried.replace(head.image) != Some(head.image) => {}
            outcome => return outcome,
        }
    }
}

/// Downloads the image, and has the machine check it.
pub(super) async fn stage(
    archive: &Archive,
    workers: &Arc<dyn Workers>,
    image: &Image,
    machine: Arc<dyn Machine>,
    on_piece: impl Fn(u32) + Sync,
) -> Result<()> {
    let stager = machine.clone();
    archive.download(workers, image, move |part| stager.staging(part), on_piece).await?;
    workers.run(move || machine.scrub_staged(true)).await.map_err(|error| match error.kind() {
        io::ErrorKind::InvalidData => Error::Damaged(error.to_string()),
        _ => Error::Local(error),
    })
}

fn apply(machine: &dyn Machine, entries: Vec<LogEntry>) -> io::Result<()> {
    entries.into_iter().try_for_each(|LogEntry { log_id, payload }| match payload {
        Payload::Normal(Data::Gate(_)) => Ok(()),
        Payload::Normal(data) => machine.apply(log_id.index, &data.unpack(true)?),
        _ => Ok(()),
    })
}
