//! Starting a term of ingest, and talking to it.

use std::sync::Arc;

use tokio::runtime::Builder;
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;

use crate::api::request::Responder;
use crate::driver::{NamedSource, Surroundings, run_term};
use crate::inspect::Inspector;
use crate::shared_status::SharedStatus;
use crate::stop::Stop;
use crate::{IndexError, Refusal, Reply, Request, Status};

/// A wave of 300,000 tablets in a minute may ask 5,000 times a second, and the pipeline may be busy for seconds.
const QUEUED_REQUESTS: usize = 50_000;

/// Ingests for one term of leadership, on threads of its own.
///
/// The future resolves when `cancel` fires, the log refuses an entry, or the row index fails. Faults of
/// the source are retried for ever, and shown in [`Handle::status`].
///
/// # Panics
/// If threads cannot be started. The future passes on any panic of theirs.
pub fn run(
    surroundings: Surroundings,
    cancel: CancellationToken,
) -> (Handle, impl Future<Output = Result<(), IndexError>> + Send + 'static) {
    // Only a copy's sockets can fill a thread, and each idle one is woken whenever another has two things to do.
    // Where there would be one, the ordered stage does its work, and is spared 500 thread switches a second.
    let io_threads = surroundings.options.copy_connections;
    let (handle, term) = run_here(surroundings);
    let term = async move || cancel.run_until_cancelled(term).await.unwrap_or(Ok(()));
    let (running, ended) = oneshot::channel::<()>();
    let thread = std::thread::Builder::new().name("ingest".into()).spawn(move || {
        let _running = running;
        let mut runtime = match io_threads {
            1 => Builder::new_current_thread(),
            _ => Builder::new_multi_thread(),
        };
        let runtime = runtime.worker_threads(io_threads).thread_name("ingest-worker").enable_all().build();
        runtime.expect("ingest's runtime starts").block_on(term())
    });
    let thread = thread.expect("ingest's thread starts");
    (handle, async {
        _ = ended.await;
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// As [`run`], on whichever runtime polls the future. Dropping that ends the term.
pub fn run_here(
    surroundings: Surroundings,
) -> (Handle, impl Future<Output = Result<(), IndexError>> + Send + 'static) {
    let status = Arc::new(SharedStatus::new(surroundings.log.term()));
    let (requests, inbox) = mpsc::channel(QUEUED_REQUESTS);
    let Surroundings { sources, index, options, .. } = &surroundings;
    let clients = sources.iter().map(NamedSource::client).collect();
    let inspector = Arc::new(Inspector::new(clients, index.clone(), options.dry_run_bytes));
    let handle = Handle { requests, status: status.clone(), inspector };
    (handle, async {
        match run_term(surroundings, status, inbox).await {
            Err(Stop::Index(error)) => Err(error),
            _ => Ok(()),
        }
    })
}

/// Cheap to clone. Once the term is over, it refuses every request.
#[derive(Clone)]
pub struct Handle {
    requests: mpsc::Sender<(Request, Responder)>,
    status: Arc<SharedStatus>,
    inspector: Arc<Inspector>,
}

impl Handle {
    /// The caller sets the time limit. A request that is given up on may still be carried out.
    pub async fn request(&self, request: Request) -> Result<Reply, Refusal> {
        match request {
            _ if self.requests.is_closed() => Err(Refusal::NotLeader),
            // These only read, and are answered however busy the pipeline is.
            Request::Status => Ok(Reply::Status(Box::new(self.status()))),
            Request::ExplainRow { table, key } => {
                Box::pin(self.inspector.row(&table, key)).await.map(Reply::Row)
            }
            Request::ExplainDenial(request) => {
                Box::pin(self.inspector.near_misses(*request)).await.map(Reply::NearMisses)
            }
            Request::ClientSchema => Box::pin(self.inspector.client_schema()).await.map(Reply::ClientSchema),
            Request::Configs => self.inspector.config_history().await.map(Reply::Configs),
            Request::Preview(request) => Box::pin(self.inspector.preview(*request)).await.map(Reply::Preview),
            request => {
                let (responder, reply) = oneshot::channel();
                self.requests.try_send((request, responder)).map_err(|error| match error {
                    mpsc::error::TrySendError::Full(_) => Refusal::busy(),
                    mpsc::error::TrySendError::Closed(_) => Refusal::NotLeader,
                })?;
                reply.await.unwrap_or(Err(Refusal::NotLeader))
            }
        }
    }

    pub fn status(&self) -> Status {
        self.status.status()
    }
}
