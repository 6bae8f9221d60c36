//! Stands in for object storage, as each node reaches it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bucketsync_archive::Archive;
use bucketsync_archive::object_store::memory::InMemory;
use bucketsync_archive::object_store::path::Path;
use bucketsync_archive::object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

const URL: &str = "sim://archive";
/// The most milliseconds that a request, or a reply, takes.
const USUAL_DELAY: u64 = 10;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Trouble {
    /// The nodes whose calls fail.
    pub cut_off: BTreeSet<usize>,
    /// Calls wait, and go through once this is over.
    pub hangs: bool,
    /// Nothing can be created, so the archive lags.
    pub is_full: bool,
    /// It seems empty, and nothing can be created.
    pub is_unmounted: bool,
    /// In milliseconds, besides the usual.
    pub delay: u64,
}

#[derive(Debug)]
pub struct SimArchive {
    objects: Arc<InMemory>,
    pub trouble: Mutex<Trouble>,
    /// How many objects each node has created or deleted.
    pub changes: Mutex<BTreeMap<usize, u64>>,
    rng: Mutex<SmallRng>,
}

impl SimArchive {
    pub fn new(seed: u64) -> Arc<Self> {
        let (objects, trouble, changes) = Default::default();
        Arc::new(Self { objects, trouble, changes, rng: SmallRng::seed_from_u64(seed).into() })
    }

    pub fn connect(self: &Arc<Self>, node: usize) -> Archive {
        Archive::on(URL, Ok(Box::new(Connection { archive: self.clone(), node })))
    }

    /// With no delay and no fault.
    pub fn direct(&self) -> Archive {
        Archive::on(URL, Ok(Box::new(self.objects.clone())))
    }
}

#[derive(Clone, Debug)]
struct Connection {
    archive: Arc<SimArchive>,
    node: usize,
}

fn failure(why: &'static str) -> Error {
    Error::Generic { store: "simulated", source: why.into() }
}

impl Connection {
    async fn travel(&self) -> Result<()> {
        let trouble = || self.archive.trouble.lock().clone();
        let delay = self.archive.rng.lock().random_range(0..=USUAL_DELAY + trouble().delay);
        sleep(Duration::from_millis(delay)).await;
        while trouble().hangs {
            sleep(Duration::from_millis(100)).await;
        }
        if trouble().cut_off.contains(&self.node) { Err(failure("it cannot be reached")) } else { Ok(()) }
    }

    /// The request or the reply may be lost, so a write that fails may have been made.
    async fn call<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        self.travel().await?;
        let reply = request.await;
        self.travel().await.and(reply)
    }

    fn objects(&self) -> Arc<InMemory> {
        if self.archive.trouble.lock().is_unmounted { Arc::default() } else { self.archive.objects.clone() }
    }

    fn note_change(&self) {
        *self.archive.changes.lock().entry(self.node).or_default() += 1;
    }
}

impl fmt::Display for Connection {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(URL)
    }
}

#[async_trait]
impl ObjectStore for Connection {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let put = async {
            let Trouble { is_full, is_unmounted, .. } = *self.archive.trouble.lock();
            if is_full || is_unmounted {
                return Err(failure("it is full"));
            }
            self.archive.objects.put_opts(path, payload, options).await.inspect(|_| self.note_change())
        };
        self.call(put).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        if options.range.is_some() {
            // So that even a tiny image takes a while to arrive.
            sleep(Duration::from_millis(400)).await;
        }
        self.call(async { self.objects().get_opts(path, options).await }).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let this = self.clone();
        let delete = async move {
            let delete = async {
                let deleted = this.archive.objects.delete_stream(paths).inspect_ok(|_| this.note_change());
                Ok(stream::iter(deleted.collect::<Vec<_>>().await))
            };
            this.call(delete).await
        };
        stream::once(delete).try_flatten().boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (this, prefix) = (self.clone(), prefix.cloned());
        let list = async move { this.call(async { Ok(this.objects().list(prefix.as_ref())) }).await };
        stream::once(list).try_flatten().boxed()
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("an archive has no large objects")
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        unreachable!("an archive lists whole folders")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("an archive copies nothing")
    }
}
