//! Uploading the machine's files, and downloading them.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_disk::Dir;
use bucketsync_log::Workers;
use bucketsync_log::format::Position;
use bucketsync_transfer::{Download, Export, Interruption, Listed, Pace, Piece, Wanted, checksum};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, sleep_until};

use crate::format::{CHUNK_BYTES, CHUNKS, pieces};
use crate::objects::missing;
use crate::read::check_segments;
use crate::{Archive, Chunk, Error, Header, Image, Result};

const UPLOADS_AT_ONCE: usize = 4;
const DOWNLOADS_AT_ONCE: usize = 16;
/// Two fifths of a default cloud volume, whose rest the log and the tablets need.
const READ_BYTES_PER_SECOND: f64 = 50e6;
/// An upload outlasts an outage of about a minute, and then lets go of its files.
const ATTEMPTS: u32 = 30;
const RETRY: Duration = Duration::from_secs(2);

/// The least time that an upload of this much takes.
pub fn upload_time(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / READ_BYTES_PER_SECOND)
}

/// The checksums of the large files in a node's last image, which spare it reading them again. They hold until its machine is
/// replaced.
#[derive(Default)]
pub struct KnownFiles(HashMap<FileId, Vec<[u64; 2]>>);

/// With the checksums of the file's two ends. Only a root is ever written anew under its name, and it starts with a CRC of the rest.
type FileId = (Listed, [[u64; 2]; 2]);

fn read(export: &Export, wanted: Wanted) -> io::Result<Bytes> {
    let Piece::Data(bytes) = export.piece(wanted)? else { unreachable!("no checksum was offered") };
    Ok(bytes)
}

/// `None` for a file of one chunk, which is simply read again. Blocks.
fn identify(export: &Export) -> io::Result<Vec<Option<FileId>>> {
    const END_BYTES: u32 = 4096;
    let id = |file, listed: Listed| {
        let end = |offset| {
            read(export, Wanted { file, offset, bytes: END_BYTES, held: None }).map(|it| checksum(&it))
        };
        let ends = [end(0)?, end(listed.bytes - u64::from(END_BYTES))?];
        Ok((listed, ends))
    };
    let files = (0..).zip(export.listing());
    files
        .map(|(file, listed)| (listed.bytes > CHUNK_BYTES.into()).then(|| id(file, listed)).transpose())
        .collect()
}

/// An image that no segment names yet.
pub struct Uploaded {
    pub list: Chunk,
    pub files: KnownFiles,
}

impl Archive {
    /// With their sizes.
    pub(crate) async fn chunks(&self) -> Result<HashMap<Chunk, u64>> {
        self.list(CHUNKS, |name, size| Some((Chunk::of_name(name)?, size))).await
    }

    async fn chunk(&self, chunk: Chunk) -> Result<Bytes> {
        let bytes = chunk.decode(0, &self.get(&chunk.name()).await?)?;
        if checksum(&bytes) == chunk.checksum { Ok(bytes.into()) } else { Err(chunk.damage()) }
    }

    pub(crate) async fn image(&self, head: &Header) -> Result<Image> {
        let is_whole = |image: &Image| {
            image.files.iter().all(|(file, chunks)| pieces(file.bytes).count() == chunks.len())
        };
        let image = serde_json::from_slice(&self.chunk(head.image.list).await?).ok().filter(is_whole);
        image.ok_or_else(|| Error::Damaged(format!("{} is not a list of files", head.image.list.name())))
    }

    /// The head's image, once all of its chunks and segments are seen to be there.
    pub async fn whole_image(&self, head: &Header) -> Result<Image> {
        Ok(self.inventory(head).await?.0)
    }

    /// The same, with all chunks that were there, and then all segments.
    pub(crate) async fn inventory(
        &self,
        head: &Header,
    ) -> Result<(Image, HashMap<Chunk, u64>, BTreeSet<u64>)> {
        let (image, chunks, segments) =
            (self.image(head).await?, self.chunks().await?, self.sequences().await?);
        check_segments(head, &segments)?;
        if let Some((chunk, _)) = image.chunks().find(|(chunk, size)| chunks.get(chunk) != Some(size)) {
            return Err(missing(&format!("all or part of {}", chunk.name())));
        }
        Ok((image, chunks, segments))
    }

    /// Uploads what the image of `head` lacks. The caller must write every segment from `generation` on, up to the one that
    /// names the result. `on_progress` is given the bytes that are done.
    pub async fn upload(
        &self,
        workers: &Arc<dyn Workers>,
        (base, export): (Position, Export),
        (head, known): (Option<&Header>, &KnownFiles),
        generation: u64,
        on_progress: impl Fn(u64) + Sync,
    ) -> Result<Uploaded> {
        let (export, reusable) = (Arc::new(export), self.reusable(head).await?);
        let (listing, reusable) = (export.listing(), &reusable);
        let (mut wanted, files) = (Vec::new(), export.clone());
        let ids = workers.run(move || identify(&files)).await?;
        for (file, listed) in (0..).zip(&listing) {
            let checksums = ids[file as usize].as_ref().and_then(|id| known.0.get(id));
            wanted.extend(pieces(listed.bytes).enumerate().map(|(nth, (offset, bytes))| {
                let held = checksums.and_then(|checksums| reusable.get(&checksums[nth])).copied();
                (Wanted { file, offset, bytes, held: None }, held)
            }));
        }
        let mut next_read = Instant::now();
        let uploads = stream::iter(wanted).map(|(wanted, held): (Wanted, Option<Chunk>)| {
            let (export, turn) = (export.clone(), next_read.max(Instant::now()));
            if held.is_none() {
                next_read = turn + upload_time(wanted.bytes.into());
            }
            async move {
                if let Some(chunk) = held {
                    return Ok((wanted, chunk, false));
                }
                sleep_until(turn).await;
                let bytes = workers.run(move || read(&export, wanted)).await?;
                self.put_chunk(generation, bytes, reusable).await.map(|chunk| (wanted, chunk, true))
            }
        });
        let mut image = Image { base, files: listing.into_iter().map(|file| (file, Vec::new())).collect() };
        let (mut uploads, mut done) = (uploads.buffered(UPLOADS_AT_ONCE), 0);
        let mut read_files = BTreeSet::new();
        while let Some((wanted, chunk, was_read)) = uploads.try_next().await? {
            image.files[wanted.file as usize].1.push(chunk);
            read_files.extend(was_read.then_some(wanted.file));
            done += u64::from(wanted.bytes);
            on_progress(done);
        }
        // A chunk's checksum vouches for whatever the disk gave. Checking afterwards also finds damage that came meanwhile.
        for file in read_files {
            let export = export.clone();
            workers.run(move || export.scrub(file)).await?;
            on_progress(done);
        }
        let list = serde_json::to_vec(&image).expect("an image is plain data");
        let list = self.put_chunk(generation, list.into(), reusable).await?;
        let checksums = image.files.iter().map(|(_, chunks)| chunks.iter().map(|it| it.checksum).collect());
        let files = ids.into_iter().zip(checksums).filter_map(|(id, checksums)| Some((id?, checksums)));
        Ok(Uploaded { list, files: KnownFiles(files.collect()) })
    }

    /// The chunks of the head's image, by their checksums. Any that has gone missing is left out, and so uploaded again.
    async fn reusable(&self, head: Option<&Header>) -> Result<HashMap<[u64; 2], Chunk>> {
        let Some(head) = head else { return Ok(HashMap::new()) };
        let image = match self.image(head).await {
            Err(Error::Damaged(_)) => return Ok(HashMap::new()),
            image => image?,
        };
        let present = self.chunks().await?;
        let chunks = image.chunks().filter(|(chunk, size)| present.get(chunk) == Some(size));
        Ok(chunks.map(|(chunk, _)| (chunk.checksum, chunk)).collect())
    }

    pub(crate) async fn put_chunk(
        &self,
        generation: u64,
        bytes: Bytes,
        reusable: &HashMap<[u64; 2], Chunk>,
    ) -> Result<Chunk> {
        let chunk = Chunk { generation, checksum: checksum(&bytes) };
        if let Some(&held) = reusable.get(&chunk.checksum) {
            return Ok(held);
        }
        let bytes = chunk.encode(&bytes);
        // A store that turns a write away with 409 also reports that the object exists.
        let attempt = || async {
            match self.create(&chunk.name(), bytes.clone()).await? {
                true => Ok(chunk),
                false => self.chunk(chunk).await.map(|_| chunk),
            }
        };
        for _ in 1..ATTEMPTS {
            match attempt().await {
                Ok(chunk) => return Ok(chunk),
                Err(_) => sleep(RETRY).await,
            }
        }
        attempt().await
    }

    /// Puts the image's files into the `staging` directory of each part. What an earlier attempt left there is not fetched again.
    /// `on_piece` is given the size of each piece that is done.
    pub async fn download(
        &self,
        workers: &Arc<dyn Workers>,
        image: &Image,
        staging: impl Fn(&str) -> io::Result<Dir> + Send + 'static,
        on_piece: impl Fn(u32) + Sync,
    ) -> Result<()> {
        let listing = image.listing();
        let pace = Pace { piece_bytes: CHUNK_BYTES, depth: DOWNLOADS_AT_ONCE };
        let mut download = workers.run(move || Download::prepare(&listing, pace, staging)).await?;
        let on_piece = &on_piece;
        let fetch = |Wanted { file, offset, bytes, held }| async move {
            let piece = match image.files[file as usize].1.get((offset / u64::from(CHUNK_BYTES)) as usize) {
                None => Piece::Data(Bytes::new()),
                Some(chunk) if held == Some(chunk.checksum) => Piece::Same,
                Some(&chunk) => Piece::Data(self.chunk(chunk).await?),
            };
            on_piece(bytes);
            Ok(piece)
        };
        download.run(workers, fetch).await.map_err(|interruption| match interruption {
            Interruption::Sender(error) => error,
            Interruption::Local(error) => Error::Local(error),
        })
    }
}
