//! Makes way for the sessions that wait for a copy.
//!
//! | A session waits for | What happens |
//! | --- | --- |
//! | a reader's lock on a table | The readers let go at once, and carry on when they can. |
//! | the snapshot to end, as `CREATE INDEX CONCURRENTLY` does | As [`WhenAwaited`] says. |
//! | a reader's transaction to end | If the snapshot is renewed, the reader has some time to finish its piece. |

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use serde::Deserialize;
use tokio::time::Instant;

use super::reader::{Export, Pool, Signal};
use crate::{Error, Result, Source, WhenAwaited};

/// About the longest that the application waits for a lock of ours.
const INTERVAL: Duration = Duration::from_millis(50);
/// A piece that is cut short is read again from its start under a later snapshot. So this doubles each time, and even a
/// slow one is finished in the end.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
struct Waits {
    for_snapshot: bool,
    for_lock: bool,
    for_piece: bool,
    /// For the lock of a session that waits for us.
    behind_waiter: bool,
}

const WAITS: &str = "
    WITH waiters AS MATERIALIZED (
        SELECT pid, locktype = 'relation' AS is_lock, pg_blocking_pids(pid) AS blockers FROM pg_locks
        WHERE NOT granted AND locktype IN ('relation', 'virtualxid'))
    SELECT EXISTS (SELECT FROM waiters WHERE pg_backend_pid() = ANY (blockers)) AS for_snapshot,
           EXISTS (SELECT FROM waiters WHERE is_lock AND blockers && $readers) AS for_lock,
           EXISTS (SELECT FROM waiters WHERE NOT is_lock AND blockers && $readers) AS for_piece,
           EXISTS (SELECT FROM waiters behind JOIN waiters ahead ON ahead.pid = ANY (behind.blockers)
                   WHERE behind.is_lock AND NOT ahead.is_lock
                     AND ahead.blockers && ($readers || pg_backend_pid())) AS behind_waiter";

pub(super) async fn run(holder: Source, pool: Arc<Pool>, when_awaited: WhenAwaited) {
    let Err(error) = make_way(&holder, &pool, when_awaited).await;
    pool.signal(Signal::Stop(format!("the snapshot was given up: {error}")));
    _ = holder.query("ROLLBACK").await;
}

async fn make_way(holder: &Source, pool: &Pool, when_awaited: WhenAwaited) -> Result<Infallible> {
    let (mut patience, mut piece_awaited_since) = (FIRST_PATIENCE, None);
    loop {
        tokio::time::sleep(INTERVAL).await;
        let sql = WAITS.replace("$readers", &format!("'{{{}}}'::int[]", pool.pids()));
        let Some(waits) = holder.query_as::<Waits>(&sql).await?.pop() else { continue };
        let gives_up = match when_awaited {
            WhenAwaited::GiveUp => waits.for_snapshot || waits.for_piece,
            WhenAwaited::Keep => waits.behind_waiter,
            WhenAwaited::Renew => false,
        };
        if gives_up {
            return Err(Error::Busy("another session was waiting for it".into()));
        }
        if when_awaited == WhenAwaited::Renew && waits.for_snapshot {
            renew(holder, pool).await?;
        }
        let is_awaited = when_awaited == WhenAwaited::Renew && waits.for_piece;
        piece_awaited_since = piece_awaited_since.or(Some(Instant::now())).filter(|_| is_awaited);
        let is_overdue = piece_awaited_since.take_if(|since| since.elapsed() >= patience).is_some();
        if is_overdue {
            patience *= 2;
        }
        if waits.for_lock || waits.behind_waiter || is_overdue {
            pool.signal(Signal::LetGo);
        }
    }
}

/// The pieces that are being read keep the old snapshot.
async fn renew(holder: &Source, pool: &Pool) -> Result<()> {
    pool.export(Export { name: None, renewed_end: pool.renewed_end() });
    holder.query("ROLLBACK").await?;
    let (name, _, end) = super::begin(holder).await?;
    pool.export(Export { name: Some(name), renewed_end: Some(end) });
    Ok(())
}
