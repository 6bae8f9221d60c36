//! The object store, and the calls that are made of it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use std::{fs, io};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, GetOptions, ObjectStore, PutMode, RetryConfig};

use crate::format::SEGMENTS;
use crate::replies::ReplyWatch;
use crate::upload_timeout::UploadTimeout;
use crate::write::NOTICE;
use crate::{Error, Result};

/// One prefix of an object store. Cheap to clone.
#[derive(Clone)]
pub struct Archive(Arc<Inner>);

type Store = std::result::Result<Box<dyn ObjectStore>, String>;

struct Inner {
    url: String,
    /// Or what is wrong with the environment. A read replica may lack those variables, and must start all the same.
    store: Store,
    /// The same, by a client that leaves the time limit to us. A folder needs none.
    uploads: Option<(Box<dyn ObjectStore>, UploadTimeout)>,
    uploaded_bytes: AtomicU64,
    has_versions: Arc<AtomicBool>,
}

fn boxed(store: impl ObjectStore) -> Box<dyn ObjectStore> {
    Box::new(store)
}

impl Archive {
    /// Makes no connection. Credentials and endpoints come from the provider's usual environment variables.
    pub fn open(url: &str) -> Result<Self> {
        Self::open_with(url, AmazonS3Builder::from_env)
    }

    fn open_with(url: &str, s3: impl FnOnce() -> AmazonS3Builder) -> Result<Self> {
        let invalid =
            |why: &dyn std::fmt::Display| Error::Refused(format!("cannot use the archive {url}: {why}"));
        let (scheme, rest) = url.split_once("://").unwrap_or_default();
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
        // Callers try again, and say why meanwhile.
        let retry =
            RetryConfig { max_retries: 2, retry_timeout: Duration::from_secs(5), ..Default::default() };
        let has_versions = Arc::new(AtomicBool::new(scheme == "az"));
        // The builders share no trait.
        macro_rules! clients {
            ($builder:expr, $key:path) => {{
                let builder =
                    $builder.with_retry(retry).with_http_connector(ReplyWatch(has_versions.clone()));
                let patient = builder.clone().with_config($key(ClientConfigKey::Timeout), "1 day");
                (builder.build().map(boxed), patient.build().map(boxed).ok())
            }};
        }
        // Azure shows neither soft deletion, nor versioning that has been turned off.
        let (store, uploads) = match (scheme, bucket.is_empty()) {
            ("s3", false) => clients!(s3().with_bucket_name(bucket), AmazonS3ConfigKey::Client),
            ("gs", false) => clients!(
                GoogleCloudStorageBuilder::from_env().with_bucket_name(bucket),
                GoogleConfigKey::Client
            ),
            ("az", false) => clients!(
                MicrosoftAzureBuilder::from_env().with_container_name(bucket),
                AzureConfigKey::Client
            ),
            ("file", true) => (Ok(boxed(LocalFileSystem::new().with_fsync(true))), None),
            _ => return Err(invalid(&"it must start with s3://, gs://, az:// or file:///")),
        };
        let prefix = Path::parse(prefix).map_err(|why| invalid(&why))?;
        let within = |store| boxed(PrefixStore::new(store, prefix.clone()));
        Ok(Self::new(
            url,
            store.map(within).map_err(|why| why.to_string()),
            uploads.map(within),
            has_versions,
        ))
    }

    /// On any store, such as a simulated one.
    pub fn on(url: &str, store: Store) -> Self {
        Self::new(url, store, None, Arc::default())
    }

    fn new(
        url: &str,
        store: Store,
        uploads: Option<Box<dyn ObjectStore>>,
        has_versions: Arc<AtomicBool>,
    ) -> Self {
        let uploaded_bytes = AtomicU64::new(0);
        let uploads = uploads.map(|it| (it, UploadTimeout::default()));
        Self(Arc::new(Inner { url: url.to_owned(), store, uploads, uploaded_bytes, has_versions }))
    }

    fn store(&self) -> Result<&dyn ObjectStore> {
        self.0.store.as_deref().map_err(|why| Error::Unavailable(why.clone()))
    }

    /// Fails if the provider's variables are incomplete or malformed. It makes no connection.
    pub fn check_environment(&self) -> Result<()> {
        self.store().map(drop)
    }

    pub fn url(&self) -> &str {
        &self.0.url
    }

    /// By this process.
    pub fn uploaded_bytes(&self) -> u64 {
        self.0.uploaded_bytes.load(Relaxed)
    }

    /// Whether deleted objects may live on. Google's always get versions. Where S3's versioning is suspended, new objects get none
    /// and old ones keep theirs, which only a deletion shows.
    pub async fn may_keep_versions(&self) -> Result<bool> {
        const PROBE: &str = "probe";
        if self.url().starts_with("s3://") && !self.0.has_versions.load(Relaxed) {
            self.create(PROBE, Bytes::new()).await?;
            self.delete(vec![PROBE.into()]).await?;
            if let Err(error @ Error::Unavailable(_)) = self.get(PROBE).await {
                return Err(error);
            }
        }
        Ok(self.0.has_versions.load(Relaxed))
    }

    /// Fails for a folder in which no archive has been begun. It may be a mount point, under which nothing could be erased again.
    pub async fn check_is_begun(&self) -> Result<()> {
        let Some(root) = self.url().strip_prefix("file://").map(std::path::PathBuf::from) else {
            return Ok(());
        };
        let look =
            move || io::Result::Ok(fs::exists(root.join(NOTICE.0))? || fs::exists(root.join(SEGMENTS))?);
        let why = match tokio::task::spawn_blocking(look).await.map_err(io::Error::from)? {
            Ok(true) => return Ok(()),
            Ok(false) => "its folder is empty; mount its share, or run `bucketsync archive reset --yes` to write it afresh".into(),
            Err(error) => error.to_string(),
        };
        Err(Error::Unavailable(why))
    }

    /// Returns false if there is such an object already.
    pub(crate) async fn create(&self, name: &str, bytes: Bytes) -> Result<bool> {
        if name != NOTICE.0 {
            self.check_is_begun().await?;
        }
        let (size, path, mode) = (bytes.len() as u64, name.into(), PutMode::Create.into());
        let outcome = match &self.0.uploads {
            Some((store, timeout)) => timeout.limit(size, store.put_opts(&path, bytes.into(), mode)).await?,
            None => self.store()?.put_opts(&path, bytes.into(), mode).await,
        };
        match outcome {
            Ok(created) => {
                self.0.uploaded_bytes.fetch_add(size, Relaxed);
                self.0.has_versions.fetch_or(created.version.is_some(), Relaxed);
                Ok(true)
            }
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            Err(error) => Err(unavailable(error)),
        }
    }

    pub(crate) async fn get(&self, name: &str) -> Result<Bytes> {
        self.get_part(name, None).await
    }

    /// A request is given up after 30 s, which a slow link may need for one object. So it asks for the rest of that same object
    /// while each brings something.
    pub(crate) async fn get_part(&self, name: &str, wanted: Option<Range<u64>>) -> Result<Bytes> {
        let (mut bytes, mut wanted) = (Vec::new(), GetOptions::new().with_range(wanted));
        loop {
            let found = match self.store()?.get_opts(&name.into(), wanted).await {
                Err(error) if self.says_missing(&error) => return Err(missing(name)),
                found => found.map_err(unavailable)?,
            };
            let (Range { start, end }, mut reached) = (found.range.clone(), found.range.start);
            let same = GetOptions::new().with_if_match(found.meta.e_tag.clone());
            bytes.reserve_exact((end - start) as usize);
            let receive = found.into_stream().try_for_each(|piece| {
                reached += piece.len() as u64;
                bytes.extend_from_slice(&piece);
                std::future::ready(Ok(()))
            });
            match receive.await {
                Ok(()) => return Ok(bytes.into()),
                Err(_) if start < reached && reached < end => wanted = same.with_range(Some(reached..end)),
                Err(error) => return Err(unavailable(error)),
            }
        }
    }

    /// A gateway that has lost its route answers 404 too, but without the store's own code.
    fn says_missing(&self, error: &object_store::Error) -> bool {
        let has_code = || ["NoSuchKey", "BlobNotFound"].iter().any(|code| error.to_string().contains(code));
        matches!(error, object_store::Error::NotFound { .. }) && (self.0.uploads.is_none() || has_code())
    }

    /// What `parse` makes of each object's name and size. It passes over the objects that are not ours.
    pub(crate) async fn list<T: Send, C: Default + Extend<T>>(
        &self,
        folder: &str,
        parse: fn(&str, u64) -> Option<T>,
    ) -> Result<C> {
        if let Some(root) = self.url().strip_prefix("file://") {
            let path = std::path::Path::new(root).join(folder);
            let files =
                tokio::task::spawn_blocking(move || list_files(&path)).await.map_err(io::Error::from)?;
            let (files, mut found) =
                (files.map_err(|error| Error::Unavailable(error.to_string()))?, C::default());
            found.extend(files.iter().filter_map(|(name, size)| parse(&format!("{folder}/{name}"), *size)));
            return Ok(found);
        }
        let (mut objects, mut found) = (self.store()?.list(Some(&folder.into())), C::default());
        while let Some(object) = objects.try_next().await.map_err(unavailable)? {
            found.extend(parse(object.location.as_ref(), object.size));
        }
        Ok(found)
    }

    pub(crate) async fn delete(&self, names: Vec<String>) -> Result<()> {
        let mut outcomes =
            self.store()?.delete_stream(stream::iter(names).map(|name| Ok(name.into())).boxed());
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(unavailable(error)),
            }
        }
        Ok(())
    }

    /// In a folder, an object is first written as `NAME#N`, which no listing shows and a crash leaves behind.
    pub(crate) async fn delete_unfinished(
        &self,
        folder: &'static str,
        is_old: impl Fn(&str) -> bool + Send + 'static,
    ) -> Result<()> {
        let Some(root) = self.url().strip_prefix("file://") else { return Ok(()) };
        let path = std::path::Path::new(root).join(folder);
        let delete = move || {
            for file in fs::read_dir(path)? {
                let file = file?;
                let name = format!("{folder}/{}", file.file_name().display());
                if name.split_once('#').is_some_and(|(name, _)| is_old(name))
                    && let Err(error) = fs::remove_file(file.path())
                    && error.kind() != io::ErrorKind::NotFound
                {
                    return Err(error);
                }
            }
            Ok(())
        };
        let outcome = tokio::task::spawn_blocking(delete).await.map_err(io::Error::from)?;
        outcome.map_err(|error| Error::Unavailable(error.to_string()))
    }
}

/// The names and sizes of the finished objects. `object_store` would pass over a file at any error, and show an older archive or none.
fn list_files(folder: &std::path::Path) -> io::Result<Vec<(String, u64)>> {
    let is_absent = |error: &io::Error| error.kind() == io::ErrorKind::NotFound;
    let entries = match fs::read_dir(folder) {
        Err(error) if is_absent(&error) => return Ok(Vec::new()),
        entries => entries?,
    };
    let mut files = Vec::new();
    for entry in entries {
        let entry = entry?;
        let file = match fs::metadata(entry.path()) {
            Err(error) if is_absent(&error) => continue,
            file => file?,
        };
        let name = entry.file_name().display().to_string();
        files.extend((file.is_file() && !name.contains('#')).then_some((name, file.len())));
    }
    Ok(files)
}

pub(crate) fn missing(name: &str) -> Error {
    Error::Damaged(format!("{name} is missing"))
}

/// Keeps the root cause. The outer messages add timings, which would make each failure look like a new one.
fn unavailable(error: object_store::Error) -> Error {
    const MOST_CHARS: usize = 300;
    let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |it| it.source());
    let root = causes.last().expect("it has the error itself").to_string();
    let element =
        |name: &str| Some(root.split_once(&format!("<{name}>"))?.1.split(['<', '\n']).next()?.to_owned());
    let reply = element("Code").zip(element("Message")).map(|(code, message)| format!("{code}: {message}"));
    Error::Unavailable(
        reply.as_ref().unwrap_or(&root).chars().filter(|it| !it.is_control()).take(MOST_CHARS).collect(),
    )
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::TcpListener;

    use super::*;

    /// `reply` is given the lines before each request's body, once all of that has come.
    fn fake_store(mut reply: impl FnMut(&[String]) -> Vec<u8> + Send + 'static) -> Archive {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for mut socket in listener.incoming().map(io::Result::unwrap) {
                let mut reader = BufReader::new(&socket);
                let lines = reader.by_ref().lines().map(io::Result::unwrap);
                let request: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
                let length = header(&request, "content-length: ").map_or(0, |it| it.parse().unwrap());
                reader.read_exact(&mut vec![0; length]).unwrap();
                _ = socket.write_all(&reply(&request));
            }
        });
        let s3 = AmazonS3Builder::new()
            .with_endpoint(endpoint)
            .with_allow_http(true)
            .with_access_key_id("key")
            .with_secret_access_key("secret");
        Archive::open_with("s3://bucket", || s3).unwrap()
    }

    fn header<'a>(request: &'a [String], start: &str) -> Option<&'a str> {
        request.iter().find_map(|line| line.strip_prefix(start))
    }

    /// Each of its objects is the bytes 0 to 249. It breaks off each reply after 30 of them, and never sends any from `stuck` on. Once it
    /// is asked for those from `replaced` on, it has another such object.
    fn breaking_store(stuck: u8, replaced: u8) -> Archive {
        fake_store(move |request| {
            let range = header(request, "range: bytes=").and_then(|it| it.split_once('-'));
            let (status, first, last) =
                range.map_or((200, 0u8, 249), |it| (206, it.0.parse().unwrap(), it.1.parse().unwrap()));
            let tag = if first < replaced { "old" } else { "new" };
            if header(request, "if-match: ").is_some_and(|it| it != tag) {
                return b"HTTP/1.1 412 No\r\nconnection: close\r\ncontent-length: 0\r\n\r\n".into();
            }
            let head = format!(
                "HTTP/1.1 {status} OK\r\nconnection: close\r\netag: {tag}\r\ncontent-length: {}\r\ncontent-range: bytes {first}-{last}/250\r\n\r\n",
                last - first + 1
            );
            head.bytes().chain((first..stuck.min(last + 1)).take(30)).collect()
        })
    }

    #[tokio::test]
    async fn an_error_in_a_listing_does_not_pass_for_an_empty_archive() {
        let root = tempfile::tempdir().unwrap();
        let folder = Archive::open(&format!("file://{}", root.path().display())).unwrap();
        fs::create_dir(root.path().join("log")).unwrap();
        std::os::unix::fs::symlink("loop", root.path().join("log/loop")).unwrap();
        let failing = |status| {
            fake_store(move |_| {
                format!("HTTP/1.1 {status} X\r\nconnection: close\r\ncontent-length: 0\r\n\r\n").into()
            })
        };
        let others = ["<Error><Code>InternalError</Code></Error>", "<html><body>Back soon</body></html>"]
            .map(|body| fake_store(move |_| reply(200, body)));
        let bad_second_page = fake_store(|request| match request[0].contains("continuation-token") {
            true => reply(200, "<Error/>"),
            false => reply(
                200,
                "<ListBucketResult><NextContinuationToken>2</NextContinuationToken></ListBucketResult>",
            ),
        });
        let empty = fake_store(|_| reply(200, "<ListBucketResult></ListBucketResult>\n"));
        assert!(empty.list::<_, Vec<u64>>("log", |_, size| Some(size)).await.unwrap().is_empty());
        for archive in
            [200, 403, 404, 503].map(failing).into_iter().chain(others).chain([bad_second_page, folder])
        {
            let listed: Result<Vec<u64>> = archive.list("log", |_, size| Some(size)).await;
            assert!(matches!(listed, Err(Error::Unavailable(_))), "{}: {listed:?}", archive.url());
        }
    }

    #[tokio::test]
    async fn a_download_that_is_broken_off_goes_on_for_as_long_as_it_gains() {
        assert_eq!(breaking_store(250, 250).get("a").await.unwrap(), Vec::from_iter(0..250));
        assert_eq!(
            breaking_store(250, 250).get_part("a", Some(50..150)).await.unwrap(),
            Vec::from_iter(50..150)
        );
        assert!(matches!(breaking_store(100, 250).get("a").await, Err(Error::Unavailable(_))));
    }

    #[tokio::test]
    async fn a_download_does_not_go_on_in_another_object_of_the_same_name() {
        assert!(matches!(breaking_store(250, 90).get("a").await, Err(Error::Unavailable(_))));
    }

    const NO_SUCH_KEY: &str = "<Error><Code>NoSuchKey</Code></Error>";

    fn reply(status: u16, body: &str) -> Vec<u8> {
        let length = body.len();
        format!(
            "HTTP/1.1 {status} X\r\nconnection: close\r\netag: a\r\ncontent-length: {length}\r\n\r\n{body}"
        )
        .into()
    }

    #[tokio::test]
    async fn only_the_store_itself_can_say_that_an_object_is_missing() {
        let get = async |body| fake_store(move |_| reply(404, body)).get("a").await;
        assert!(matches!(get(NO_SUCH_KEY).await, Err(Error::Damaged(_))));
        assert!(matches!(get("404 page not found").await, Err(Error::Unavailable(_))));
    }

    #[tokio::test]
    async fn a_bucket_whose_versioning_is_suspended_may_keep_versions() {
        for is_suspended in [false, true] {
            let archive = fake_store(move |request| match &request[0][..3] {
                "GET" => {
                    let marker = format!("x-amz-delete-marker: {is_suspended}\r\netag");
                    String::from_utf8(reply(404, NO_SUCH_KEY)).unwrap().replace("etag", &marker).into()
                }
                _ => reply(200, "<DeleteResult><Deleted><Key>probe</Key></Deleted></DeleteResult>"),
            });
            assert_eq!(archive.may_keep_versions().await.unwrap(), is_suspended);
        }
    }

    #[tokio::test]
    async fn a_chunk_that_is_turned_away_with_a_conflict_is_sent_again() {
        let mut was_missed = false;
        let archive = fake_store(move |request| {
            let is_read = request[0].starts_with("GET");
            was_missed |= is_read;
            let status = if is_read {
                404
            } else if was_missed {
                200
            } else {
                409
            };
            reply(status, if is_read { NO_SUCH_KEY } else { "" })
        });
        archive.put_chunk(0, "chunk".into(), &Default::default()).await.unwrap();
        assert!(archive.uploaded_bytes() > 0);
    }

    #[tokio::test]
    async fn a_large_upload_may_take_longer_than_a_request() {
        let ((arrived, mut arrivals), (answer, answers)) =
            (futures::channel::mpsc::unbounded(), std::sync::mpsc::channel());
        let archive = fake_store(move |_| {
            _ = (arrived.unbounded_send(()), answers.recv());
            b"HTTP/1.1 200 OK\r\netag: a\r\ncontent-length: 0\r\n\r\n".into()
        });
        let upload = tokio::spawn(async move { archive.create("a", vec![0; 4 << 20].into()).await });
        arrivals.next().await;
        tokio::time::pause();
        tokio::time::sleep(Duration::from_secs(31)).await;
        tokio::time::resume();
        answer.send(()).unwrap();
        assert!(upload.await.unwrap().unwrap());
    }
}
