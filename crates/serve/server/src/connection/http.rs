//! Serves a connection's requests until one of them opens a stream, then takes the socket back.
//!
//! hyper keeps its buffers, and the request in them, for as long as a response lasts. So it never answers a
//! request for a stream: once that is read, hyper is dropped. A tablet that waits for its session then holds 30 kB less.

use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::io::{self, Write};
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderValue, Version, header};
use axum::response::Response;
use http_body_util::BodyExt;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep, timeout};

use crate::connection::link::Link;
use crate::connection::routes::{self, Answer, Caller, Handoff};
use crate::connection::socket::{self, Socket};
use crate::downloads::line_size::FAR;
use crate::opening;
use crate::pump::Pump;
use crate::server::Shared;
use crate::stats::metrics::Share;

/// For a request's line and headers, which hold the token.
pub const MAX_HEAD_BYTES: usize = 64 << 10;

/// A load balancer answers 502 if we close an idle connection just as it reuses it, so it must be the one to close. Most do
/// after 60 s, and Google's after 600.
const IDLE: Duration = Duration::from_secs(620);

/// Whether a connection waits for a request.
enum Waiting {
    No,
    /// One is due: the first, or the one that a browser has just asked about.
    Until(Instant),
    /// For up to [`IDLE`], in one of the few places for that.
    Idle {
        _place: Share,
    },
}

impl Waiting {
    /// A connection that will not be kept says so in its response. `has_sequel` means that its next request is on the way.
    fn after(shared: &Shared, response: &mut Response, has_sequel: bool) -> Self {
        // Idle connections hold about half of the descriptors that streams leave.
        let max_streams = shared.places.descriptors.max_streams();
        let places = (max_streams / 64).max(32);
        let has_descriptors = shared.metrics.sockets.get() <= max_streams;
        if has_descriptors && let Some(_place) = shared.metrics.idle_sockets.add_one_below(places) {
            return Self::Idle { _place };
        }
        if has_descriptors && has_sequel {
            return Self::Until(Instant::now() + shared.timeouts.request);
        }
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        Self::No
    }
}

/// None if the connection ended without a stream.
pub async fn serve(
    shared: &Shared,
    socket: Socket,
    caller: Caller,
    admin: &Router,
    unanswered: Share,
) -> Option<Box<Pump>> {
    let (takeover, unanswered) = (&Mutex::new(None), &Mutex::new(Some(unanswered)));
    let waiting = &Mutex::new(Waiting::Until(Instant::now() + shared.timeouts.request));
    let first_bytes = &Mutex::new(Some(caller.since));
    let service = service_fn(|request| {
        Box::pin(async move {
            *unanswered.lock() = Some(shared.metrics.unanswered.add(1));
            *waiting.lock() = Waiting::No;
            let has_sequel =
                routes::is_preflight(&request) && !request.headers().contains_key("x-forwarded-for");
            let since = first_bytes.lock().take().unwrap_or_else(std::time::Instant::now);
            match routes::answer(shared, request, Caller { since, ..caller }, admin).await {
                Answer::Respond(mut response) => {
                    unanswered.lock().take();
                    *waiting.lock() = Waiting::after(shared, &mut response, has_sequel);
                    Ok::<_, Infallible>(response)
                }
                Answer::TakeOver(how) => {
                    *takeover.lock() = Some(how);
                    pending().await
                }
            }
        })
    });
    let mut connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE)
        .max_buf_size(MAX_HEAD_BYTES)
        .serve_connection(TokioIo::new(socket), service);

    let mut timer = pin!(sleep(shared.timeouts.request));
    let takeover = poll_fn(|cx| {
        let ended = connection.poll_without_shutdown(cx);
        if let Waiting::Until(deadline) = *waiting.lock() {
            timer.as_mut().reset(deadline);
            if timer.as_mut().poll(cx).is_ready() {
                return Poll::Ready(None);
            }
        }
        takeover.lock().take().map_or(ended.map(|_| None), |how| Poll::Ready(Some(how)))
    })
    .await;

    let (mut socket, early) = {
        let parts = connection.into_parts();
        (parts.io.into_inner(), parts.read_buf)
    };
    match takeover {
        Some(Handoff::Stream { mut asked, version }) => {
            asked.origin.is_far = socket::round_trip(&mut socket) >= FAR;
            let opened = tokio::select! {
                biased;
                opened = Box::pin(opening::open(shared, asked)) => opened,
                () = socket::hang_up(&mut socket) => return None,
            };
            let opened = match opened {
                Ok(opened) => opened,
                Err(refusal) => {
                    let response = routes::response(shared, Err(refusal));
                    let _ = timeout(socket::LINGER, Box::pin(write(&mut socket, version, response))).await;
                    unanswered.lock().take();
                    socket::close(&mut socket).await;
                    return None;
                }
            };
            let link = Link::http(socket, version, opened.format.content_type(), opened.encoding);
            Box::pin(opened.into_pump(shared, link)).await
        }
        Some(Handoff::Snapshot { snapshot, version }) => {
            Box::pin(snapshot.send(shared, socket, version)).await;
            None
        }
        Some(Handoff::WebSocket { upgrade, mut origin }) => {
            origin.is_far = socket::round_trip(&mut socket) >= FAR;
            let link = Link::websocket(socket, &upgrade, &early);
            Box::pin(opening::over_rsocket(shared, link, origin)).await
        }
        None => {
            unanswered.lock().take();
            socket::close(&mut socket).await;
            None
        }
    }
}

/// Answers a request that hyper no longer has.
async fn write(socket: &mut Socket, version: Version, response: Response) -> io::Result<()> {
    let (head, body) = response.into_parts();
    let body = body.collect().await.map_err(io::Error::other)?.to_bytes();
    let mut text = Vec::new();
    write!(text, "{version:?} {}\r\ncontent-length: {}\r\n", head.status, body.len())?;
    for (name, value) in &head.headers {
        text.extend([name.as_str().as_bytes(), b": ", value.as_bytes(), b"\r\n"].concat());
    }
    socket.write_all(&[&text[..], b"\r\n", &body].concat()).await?;
    socket.flush().await
}
