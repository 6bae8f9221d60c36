//! A bare connection, for the jobs that a SQL driver cannot do: logging in as libpq does, speaking the replication
//! protocol, and handing over a query's rows as slices of the receive buffer. The caller decides when the socket is
//! read.

use std::str::FromStr;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures::FutureExt;
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::socket::{Endpoint, Socket};
use super::{Purpose, SESSION_OPTIONS, ServerInfo, hosts, login};
use crate::{ConnectOptions, Error, Field, HostAddress, Result, Tuple};

/// A tag and a length.
const HEADER_BYTES: usize = 5;
/// Postgres cannot build a larger message.
const MAX_FRAME_BYTES: usize = 1 << 30;
/// The size of a receive buffer. Frames share it, and a new one is taken when little of it is left.
const BUFFER_BYTES: usize = 256 << 10;
/// A server that has never answered sooner than this is in another region.
const FAR: Duration = Duration::from_millis(25);

pub(crate) struct Connection {
    pub(super) socket: Box<dyn Socket>,
    pub endpoint: Endpoint,
    pub server: ServerInfo,
    /// How many of its commits have returned without the standbys that they waited for.
    pub cancelled_waits: u64,
    /// Whether the server has said, at login, that the database is in UTF-8.
    pub is_utf8: bool,
    /// The time of its quickest query.
    quickest: Duration,
    received: BytesMut,
    /// The process id and secret that a cancel request must quote.
    cancel_key: (i32, i32),
}

/// One message from the server.
pub(crate) struct Frame {
    pub tag: u8,
    pub body: Bytes,
}

impl Frame {
    pub const AUTHENTICATION: u8 = b'R';
    const CANCEL_KEY: u8 = b'K';
    pub const COPY_BOTH: u8 = b'W';
    pub const COPY_DATA: u8 = b'd';
    pub const DATA_ROW: u8 = b'D';
    pub const ERROR: u8 = b'E';
    pub const NOTICE: u8 = b'N';
    pub const PARAMETER: u8 = b'S';
    pub const READY: u8 = b'Z';
}

impl Connection {
    /// Connects to the primary among the hosts. A lone host is taken even if it is a standby.
    pub async fn connect(options: &ConnectOptions, application_name: &str, purpose: Purpose) -> Result<Self> {
        hosts::find_primary(options, |endpoint| Self::open(endpoint, options, application_name, purpose))
            .await
    }

    /// Connects to this host, be it a primary or a standby.
    pub async fn connect_to(host: &HostAddress, options: &ConnectOptions) -> Result<Self> {
        let mut failure = Error::Connection(format!("{} has no address", host.name));
        for endpoint in hosts::resolve(host).await? {
            match Self::open(endpoint, options, "bucketsync", Purpose::Queries).await {
                Ok(connection) => return Ok(connection),
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    pub(super) async fn open(
        endpoint: Endpoint,
        options: &ConnectOptions,
        application_name: &str,
        purpose: Purpose,
    ) -> Result<Self> {
        let socket = endpoint.open(options).await?;
        let mut connection = Self {
            socket,
            endpoint,
            server: ServerInfo::default(),
            received: BytesMut::new(),
            cancel_key: (0, 0),
            cancelled_waits: 0,
            is_utf8: false,
            quickest: Duration::MAX,
        };
        let settings = format!("{} {SESSION_OPTIONS} {}", options.server_options, purpose.session_options());
        let parameters = [
            ("user", options.user.as_str()),
            ("database", &options.database),
            ("client_encoding", "UTF8"),
            ("application_name", application_name),
            ("options", settings.trim()),
        ];
        let replication = match purpose {
            Purpose::Replication | Purpose::CheckAsSender => Some(("replication", "database")),
            Purpose::Physical => Some(("replication", "true")),
            _ => None,
        };
        let parameters = parameters.into_iter().chain(replication);
        connection.send(|out| frontend::startup_message(parameters, out)).await?;
        login::authenticate(&mut connection, options).await?;
        connection.rows().await.map_err(super::explain_refused_login)?;
        if purpose != Purpose::Physical {
            connection.server = super::check_session(&connection.query(&purpose.first_query()).await?)?;
        }
        Ok(connection)
    }

    /// Takes its leave, so that Postgres logs no broken connection.
    pub async fn close(mut self) {
        _ = self
            .send(|out| {
                frontend::terminate(out);
                Ok(())
            })
            .await;
    }

    /// Hands the socket from the runtime that opened it to the current one.
    pub fn adopt(&mut self) -> Result<()> {
        Ok(self.socket.adopt()?)
    }

    /// The quickest so far. It tries a few more, while they might show it to be `enough` and have not.
    pub async fn round_trip(&mut self, enough: Duration) -> Result<Duration> {
        for _ in 0..5 {
            if (enough..FAR).contains(&self.quickest) {
                self.query("SELECT").await?;
            }
        }
        Ok(self.quickest)
    }

    pub fn is_tcp(&self) -> bool {
        matches!(self.endpoint, Endpoint::Tcp { .. })
    }

    pub fn limit_receive_buffer(&mut self, bytes: usize) -> Result<()> {
        Ok(self.socket.raw().set_recv_buffer_size(bytes)?)
    }

    pub async fn send(&mut self, write: impl FnOnce(&mut BytesMut) -> std::io::Result<()>) -> Result<()> {
        let mut message = BytesMut::new();
        write(&mut message)
            .map_err(|why| Error::Config(format!("a name cannot be sent to Postgres: {why}")))?;
        self.socket.write_all(&message).await?;
        Ok(self.socket.flush().await?)
    }

    pub async fn send_query(&mut self, sql: &str) -> Result<()> {
        self.send(|out| frontend::query(sql, out)).await
    }

    /// Runs statements whose results are small. The connection is of no further use after an error.
    pub async fn query(&mut self, sql: &str) -> Result<Vec<Row>> {
        self.query_each([sql]).await.map(|[rows]| rows)
    }

    /// As `query` for each in turn, in one round trip. The later ones run even if an earlier one fails.
    pub async fn query_each<const N: usize>(&mut self, queries: [&str; N]) -> Result<[Vec<Row>; N]> {
        let began = Instant::now();
        self.send(|out| queries.iter().try_for_each(|sql| frontend::query(sql, out))).await?;
        let mut results = [const { Vec::new() }; N];
        for rows in &mut results {
            *rows = self.rows().await?;
            self.quickest = self.quickest.min(began.elapsed());
        }
        Ok(results)
    }

    /// As `query`, for a command that may wait for ever. Postgres does not notice a closed socket while it waits, so
    /// dropping this future also asks it to stop.
    pub async fn query_or_cancel(&mut self, sql: &str, options: &ConnectOptions) -> Result<Vec<Row>> {
        let (finished, outcome) = tokio::sync::oneshot::channel();
        let cancel = self.cancellation(options);
        tokio::spawn(async move {
            if outcome.await.is_err() {
                cancel.await;
            }
        });
        let rows = self.query(sql).await;
        let _ = finished.send(());
        rows
    }

    /// Closes the connection, and stops its statement even if that has nothing to send for a while.
    pub fn abort(self, options: &ConnectOptions) {
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(self.cancellation(options));
        }
    }

    /// Asks Postgres to stop this connection's statement.
    fn cancellation(&self, options: &ConnectOptions) -> impl Future<Output = ()> + use<> {
        let (options, endpoint, (pid, secret)) = (options.clone(), self.endpoint.clone(), self.cancel_key);
        async move {
            let cancel = super::within(options.connect_timeout, async {
                let mut request = BytesMut::new();
                frontend::cancel_request(pid, secret, &mut request);
                let mut socket = endpoint.open(&options).await?;
                socket.write_all(&request).await?;
                socket.flush().await?;
                // Postgres answers by hanging up.
                let _ = socket.read_u8().await;
                Ok(())
            });
            if let Err(error) = cancel.await {
                tracing::warn!(%error, pid, "could not cancel a command that was given up");
            }
        }
    }

    /// The result of the oldest query that has been sent, and not read.
    pub async fn rows(&mut self) -> Result<Vec<Row>> {
        let mut rows = Vec::new();
        loop {
            let Frame { tag, mut body } = self.frame().await?;
            match tag {
                Frame::CANCEL_KEY => self.cancel_key = (body.try_get_i32()?, body.try_get_i32()?),
                Frame::DATA_ROW => rows.push(Row(Tuple::queried(body))),
                Frame::ERROR => return Err(server_error(&body)),
                Frame::NOTICE => self.cancelled_waits += u64::from(is_cancelled_wait(&body)),
                Frame::PARAMETER => self.is_utf8 |= *body == *b"server_encoding\0UTF8\0",
                Frame::READY => return Ok(rows),
                _ => {}
            }
        }
    }

    /// Cancel-safe.
    pub async fn frame(&mut self) -> Result<Frame> {
        loop {
            match self.received_frame()? {
                Some(frame) => return Ok(frame),
                None => self.receive().await?,
            };
        }
    }

    /// The next frame, if all of it has been received.
    pub fn received_frame(&mut self) -> Result<Option<Frame>> {
        let Some(&[tag, length @ ..]) = self.received.first_chunk::<HEADER_BYTES>() else { return Ok(None) };
        let end = 1 + u32::from_be_bytes(length) as usize;
        if !(HEADER_BYTES..=MAX_FRAME_BYTES).contains(&end) {
            return Err(Error::protocol(format!("a message claims to be {end} bytes long")));
        }
        if self.received.len() < end {
            return Ok(None);
        }
        self.received.advance(HEADER_BYTES);
        Ok(Some(Frame { tag, body: self.received.split_to(end - HEADER_BYTES).freeze() }))
    }

    /// Waits for bytes, and returns how many came. Cancel-safe.
    pub async fn receive(&mut self) -> Result<usize> {
        self.receive_up_to(usize::MAX).await
    }

    pub async fn receive_up_to(&mut self, limit: usize) -> Result<usize> {
        if self.received.capacity() - self.received.len() < BUFFER_BYTES / 16 {
            // A large frame gets a buffer of its own size. Growing this one would take up to twice that.
            let header = self.received.first_chunk::<HEADER_BYTES>();
            let frame = header.map_or(0, |&[_, length @ ..]| 1 + u32::from_be_bytes(length) as usize);
            let unread = self.received.len();
            let wanted = frame.min(MAX_FRAME_BYTES).max(unread) + BUFFER_BYTES;
            if wanted > 2 * BUFFER_BYTES {
                let earlier = std::mem::replace(&mut self.received, BytesMut::with_capacity(wanted));
                self.received.extend_from_slice(&earlier);
            } else {
                self.received.reserve(BUFFER_BYTES);
            }
        }
        match self.socket.read_buf(&mut (&mut self.received).limit(limit)).await? {
            0 => Err(Error::Connection("the server closed the connection".into())),
            count => Ok(count),
        }
    }

    /// As `receive_up_to`, but 0 if no bytes are waiting.
    pub fn receive_waiting(&mut self, limit: usize) -> Result<usize> {
        tokio::task::unconstrained(self.receive_up_to(limit)).now_or_never().unwrap_or(Ok(0))
    }
}

/// The body of an error or notice: strings that each start with a letter that says what they are.
pub(crate) fn server_error(body: &[u8]) -> Error {
    let body = String::from_utf8_lossy(body);
    let field = |kind| body.split('\0').find_map(|field| field.strip_prefix(kind));
    Error::server(field('C').unwrap_or_default(), field('M').unwrap_or_default(), field('D'), field('H'))
}

/// Postgres only warns of it, in the server's language and with the code that most warnings have. So it is told by the
/// routine that reports it. A notice that names none might be it too.
fn is_cancelled_wait(notice: &[u8]) -> bool {
    let routine = notice.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(b"R"));
    routine.is_none_or(|routine| routine.starts_with(b"SyncRep"))
}

/// A row of a small result, read as text.
pub(crate) struct Row(pub Tuple);

impl Row {
    pub fn first(rows: &[Row]) -> Result<&Row> {
        rows.first().ok_or_else(|| Error::protocol("a query gave no row"))
    }

    pub fn get<T: FromStr>(&self, index: usize) -> Result<T> {
        self.optional(index)?.ok_or_else(|| Error::protocol(format!("column {index} of a result is NULL")))
    }

    pub fn optional<T: FromStr>(&self, index: usize) -> Result<Option<T>> {
        match self.0.fields().nth(index).transpose()? {
            Some(Field::Null) => Ok(None),
            Some(Field::Text(text)) if let Ok(value) = text.parse() => Ok(Some(value)),
            other => Err(Error::protocol(format!("column {index} of a result is {other:?}"))),
        }
    }
}
