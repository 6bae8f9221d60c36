//! From a request to an open session, on either transport. The cheapest refusals come first.

pub mod lost_checkpoints;
pub mod read_barrier;
pub mod referral;
pub mod waiting;

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Instant;

use bucketsync_stream::{Footprint, SoftClearGuard};
use bucketsync_wire::{Body, Encoding, Format, StreamRequest};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::time::timeout;

use self::waiting::{Queued, SILENT_WAIT};
use crate::auth::revocation;
use crate::auth::{Fingerprint, Principal};
use crate::budget::charged::{ChargedSession, STREAM_BYTES};
use crate::budget::{Assignment, Charge, Turn};
use crate::connection::http::MAX_HEAD_BYTES;
use crate::connection::link::{Content, Event, Link};
use crate::connection::{negotiate, request};
use crate::downloads::line_size;
use crate::pump::notices::Notices;
use crate::pump::open_stream::OpenStream;
use crate::pump::{Begun, Pump, SessionOutput};
use crate::refusal::{Reason, Refusal, excerpt};
use crate::registry::{End, Origin, Registration, StreamInfo};
use crate::server::Shared;
use crate::stats::metrics::Share;
use crate::write_checkpoints::enrollment;

/// SDKs send a UUID. Each id that asks for a write checkpoint is stored on every node.
const MAX_CLIENT_ID_BYTES: usize = 256;

/// A position was charged as a JSON object, but is kept as a struct that is this much smaller.
const POSITION_SAVING: usize = 700;

/// A place among the node's streams.
pub struct StreamPermit {
    _place: Share,
    _assignment: Option<Assignment>,
    /// [`Credentials::revocations`](crate::auth::credentials::Credentials::revocations), from before the token was verified.
    revocations: u64,
}

/// A request for a stream that has been admitted, authenticated and read.
pub struct Asked {
    pub admission: StreamPermit,
    pub origin: Origin,
    pub identity: Principal,
    pub request: StreamRequest,
    pub charge: Charge,
    pub format: Format,
    pub encoding: Encoding,
}

enum Start<'a> {
    Now(Begun),
    Queued(Queued<'a>),
    /// It is first asked to connect again with a new token, which may take it to another node.
    Referred(Box<Applicant>),
}

/// Who asks, and for what.
pub struct Applicant {
    identity: Principal,
    request: StreamRequest,
    guard: SoftClearGuard,
    charge: Charge,
}

pub struct Opened<'a> {
    start: Start<'a>,
    pub format: Format,
    pub encoding: Encoding,
    token_expires: Instant,
    registration: Registration,
    admission: StreamPermit,
}

impl Opened<'_> {
    /// Answers the stream over `link`. None if it ended before it had a session.
    pub async fn into_pump(self: Box<Self>, shared: &Shared, link: Link) -> Option<Box<Pump>> {
        let Self { start, format, encoding, token_expires, registration, admission } = *self;
        let notices = Notices::new(Instant::now().into(), token_expires.into(), shared.timeouts.keepalive);
        let mut stream = OpenStream::new(link, notices, registration);
        let begun = match start {
            Start::Now(begun) => begun,
            Start::Queued(queued) => waiting::wait(shared, queued, &mut stream).await?,
            Start::Referred(applicant) => {
                Box::pin(waiting::refer(shared, *applicant, Body::new(format, encoding), &mut stream)).await?
            }
        };
        stream.notices.postpone(Instant::now().into());
        Some(Pump::new(begun, stream, admission))
    }
}

pub async fn admit(shared: &Shared) -> Result<StreamPermit, Refusal> {
    if let Err(unavailable) = shared.availability.readiness()
        && !shared.backend.has_ready_peer().await
    {
        return Err(unavailable.into());
    }
    let _place = shared.places.admit_stream()?;
    Ok(StreamPermit { _place, _assignment: None, revocations: shared.credentials.revocations() })
}

impl StreamPermit {
    /// Counts it as the user's, unless that user has its share of a node that is nearly full.
    pub fn assign(&mut self, shared: &Shared, identity: &Principal) -> Result<(), Refusal> {
        self._assignment = Some(shared.places.assign(shared.budget.user(&identity.user_id))?);
        Ok(())
    }

    /// Whether trust has been withdrawn since, so that a token that `key` verified may no longer be good.
    pub fn is_revoked(&self, shared: &Shared, key: Fingerprint) -> bool {
        self.revocations != shared.credentials.revocations()
            || !shared.credentials.authenticator().trusts(key)
    }
}

pub fn check_client_id(client_id: &str) -> Result<(), Refusal> {
    if client_id.len() > MAX_CLIENT_ID_BYTES {
        return Err(Reason::BadRequest.because(format!("`client_id` is over {MAX_CLIENT_ID_BYTES} bytes")));
    }
    Ok(())
}

pub async fn open(shared: &Shared, asked: Box<Asked>) -> Result<Box<Opened<'_>>, Refusal> {
    let Asked { admission, mut origin, identity, mut request, mut charge, format, encoding } = *asked;
    check_client_id(&request.client_id)?;
    request.takes_any_order = negotiate::takes_any_order(&request, &origin.user_agent);
    let is_guarded =
        shared.guards_soft_clears && negotiate::has_faulty_soft_clear(&request, &origin.user_agent);
    let guard = SoftClearGuard::take_from(&mut request, is_guarded);
    shared.metrics.streams_asked.fetch_add(1, Relaxed);
    let last_served = shared.overload.last_served(&request);
    origin.waits_since = last_served.map_or(origin.waits_since, |at| at.min(origin.waits_since));
    let token_expires = identity.expires;
    let mut registration = shared.registry.register(origin, &identity, &request);
    if admission.is_revoked(shared, identity.key) {
        registration.record.dismiss(End::KeysChanged);
    }
    let waiting =
        charge.footprint().own.saturating_sub(request.buckets.len() * POSITION_SAVING) + STREAM_BYTES;
    charge.set(Footprint::own(waiting)).inspect_err(|refusal| registration.refuse(refusal))?;
    let applicant = Applicant { identity, request, guard, charge };
    let mut body = Body::new(format, encoding);
    body.effort = shared.downloads.effort(registration.record.origin.is_far);
    let start = applicant.refer_or_serve(shared, &registration.record, body, last_served.is_some()).await;
    let start = start.inspect_err(|refusal| registration.refuse(refusal))?;
    Ok(Box::new(Opened { start, format, encoding, token_expires, registration, admission }))
}

impl Applicant {
    async fn refer_or_serve<'a>(
        self,
        shared: &'a Shared,
        record: &Arc<StreamInfo>,
        body: Body,
        is_reconnect: bool,
    ) -> Result<Start<'a>, Refusal> {
        let has_quota = || shared.referrals.take(record);
        let is_referred = match shared.availability.readiness() {
            Ok(()) => referral::is_due(shared, is_reconnect) && has_quota(),
            Err(_) => shared.availability.may_serve().is_ok() && has_quota(),
        };
        if !is_referred {
            match self.prepare(shared, record).await {
                Ok(place) => {
                    let mut queued = self.queue(shared, place, record.clone(), body);
                    return match timeout(SILENT_WAIT, &mut queued.session).await {
                        Ok(begun) => begun.map(Start::Now),
                        Err(_) => Ok(Start::Queued(queued)),
                    };
                }
                Err(refusal)
                    if refusal.reason == Reason::TokenRevoked
                        && negotiate::keeps_refused_token(&record.origin)
                        && revocation::takes_new_token(shared.hub.store(), record)
                        && has_quota() => {}
                Err(refusal) if refusal.reason != Reason::NotReady => return Err(refusal),
                Err(refusal) => {
                    // A node that was cut off while the tablet waited cannot ask its peers, which may all be ready.
                    let may_be_served_elsewhere =
                        shared.availability.may_serve().is_err() || shared.backend.has_ready_peer().await;
                    if !(may_be_served_elsewhere && has_quota()) {
                        return Err(refusal);
                    }
                }
            }
        }
        Ok(Start::Referred(Box::new(self)))
    }

    /// Everything that waits for the cluster. Returns its place among the applicants.
    pub async fn prepare(&self, shared: &Shared, record: &StreamInfo) -> Result<Share, Refusal> {
        let (began, place) = (Instant::now(), shared.metrics.applicants.add(1));
        // Checked again now that it is registered, so that a node that stops either refuses or dismisses it.
        shared.availability.may_serve()?;
        read_barrier::pass(shared, &self.request).await?;
        shared.metrics.read_barrier.record(began.elapsed());
        revocation::check(shared.hub.store(), record)?;
        let lost_before = lost_checkpoints::pass(shared, &self.request).await?;
        enrollment::renew_if_back(shared, &self.identity.user_id, &self.request, lost_before).await?;
        if record.dismissal() == Some(End::NotReady) {
            return Err(Reason::NotReady.because("This node stopped serving"));
        }
        Ok(place)
    }

    /// On a catch-up thread, reads the tablet's lookups and heads, which may be on the disk, and takes the first step.
    pub fn queue(self, shared: &Shared, place: Share, record: Arc<StreamInfo>, body: Body) -> Queued<'_> {
        let (hub, Self { identity, mut request, mut guard, charge }) = (shared.hub.clone(), self);
        if record.is_revoked() {
            revocation::strip(&mut request);
            guard = SoftClearGuard::Unwanted;
        }
        let (user, body) = (charge.user().clone(), Arc::new(Mutex::new(Some(body))));
        let (is_new, shared_body) = (request.buckets.is_empty(), body.clone());
        let stage = shared.overload.stage_of_opening(&request);
        let watched = record.clone();
        let open = move || {
            let mut charged = ChargedSession::new(hub.open(request, identity.claims)?, charge)?;
            charged.session.set_guard(guard);
            let may_wait = !charged.session.carries_floor();
            let revocations = revocation::Watch::new(hub.store().clone(), watched, &mut charged.session);
            // Its stream may have ended just now.
            let body = shared_body.lock().take().ok_or_else(|| Reason::Failed.because("The stream ended"))?;
            SessionOutput::begin(charged, body, revocations, stage).map(|begun| (begun, may_wait))
        };
        let session = Box::pin(async move {
            let _place = place;
            let opened =
                Turn::wait(user).await.run(&shared.catch_ups, record.origin.waits_since, stage, open);
            let ((output, first_step), may_wait) =
                opened.await.map_err(|_| Reason::Failed.because("The request failed"))??;
            shared.catch_ups.charge(output.unsent());
            shared.metrics.streams_started.fetch_add(1, Relaxed);
            shared.registry.note_served(&record);
            // A revoked device's session says nothing of what it asks for.
            if !record.is_revoked() {
                record.note_asker(output.session().asker());
            }
            let enrollment = may_wait.then(|| enrollment::enroll_later(shared, record, is_new));
            Ok(Begun { output, first_step, enrollment })
        });
        Queued { session, body }
    }
}

/// Takes a new WebSocket through RSocket's SETUP and REQUEST_STREAM.
pub async fn over_rsocket(shared: &Shared, mut link: Link, origin: Origin) -> Option<Box<Pump>> {
    match rsocket_handshake(shared, &mut link, origin).await {
        Ok(Some(opened)) => return opened.into_pump(shared, link).await,
        Ok(None) => link.close(None).await,
        Err(refusal) => {
            shared.count_refusal(&refusal);
            link.close(Some(&refusal)).await;
        }
    }
    None
}

/// None if the client left.
async fn rsocket_handshake<'a>(
    shared: &'a Shared,
    link: &mut Link,
    mut origin: Origin,
) -> Result<Option<Box<Opened<'a>>>, Refusal> {
    #[derive(Deserialize)]
    struct Credentials {
        token: Option<String>,
        user_agent: Option<String>,
    }
    #[derive(Deserialize)]
    struct Route {
        path: String,
    }

    let mut next = async |limit, mut charge: Option<&mut Charge>| {
        let event = poll_fn(|cx| {
            let event = link.poll_event(cx, limit);
            let whole =
                if let Poll::Ready(Ok(Event::Request { data, .. })) = &event { data.len() } else { 0 };
            if let Some(charge) = &mut charge {
                request::charge_for(charge, whole + link.unread())?;
            }
            event
        });
        let late = |_| Reason::TooSlow.because("RSocket's opening frames did not arrive in time");
        timeout(shared.timeouts.request, event).await.map_err(late)?
    };
    let out_of_order = || Reason::BadRequest.because("Expected SETUP, and then REQUEST_STREAM");

    let (credentials, data_is_bson) = match next(MAX_HEAD_BYTES, None).await? {
        Event::Setup { metadata, data_is_bson } => (metadata, data_is_bson),
        Event::Request { .. } => return Err(out_of_order()),
        Event::Left => return Ok(None),
    };
    // SETUP answers our upgrade, so this round trip includes every proxy.
    origin.is_far |= origin.arrived.elapsed() >= line_size::FAR;
    let mut admission = match admit(shared).await {
        Ok(admission) => admission,
        // Some clients throw their token away if the upgrade or SETUP is refused, so the request is instead.
        Err(refusal) => {
            let _ = next(MAX_HEAD_BYTES, None).await;
            return Err(refusal);
        }
    };
    let Credentials { token, user_agent } = credentials.parse()?;
    let identity = shared.credentials.authenticate(token.as_deref()).await?;
    if let Err(refusal) = admission.assign(shared, &identity) {
        let _ = next(MAX_HEAD_BYTES, None).await;
        return Err(refusal);
    }
    if let Some(user_agent) = user_agent {
        origin.user_agent = excerpt(&user_agent).into();
    }

    let mut charge = Charge::new(shared.budget.user(&identity.user_id));
    let (route, request) = match next(shared.limits.max_request_bytes, Some(&mut charge)).await? {
        Event::Request { metadata, data } => (
            Content { bytes: metadata, is_bson: credentials.is_bson },
            Content { bytes: data, is_bson: data_is_bson },
        ),
        Event::Setup { .. } => return Err(out_of_order()),
        Event::Left => return Ok(None),
    };
    let (Route { path }, charge) = request::parse(shared, charge, route).await?;
    if path != "/sync/stream" {
        return Err(Reason::NotFound.because("There is nothing at this path"));
    }
    let (request, charge) = request::parse(shared, charge, request).await?;
    let (format, encoding) = (Format::Bson, link.rsocket_encoding());
    let asked = Asked { admission, origin, identity, request, charge, format, encoding };
    open(shared, Box::new(asked)).await.map(Some)
}
