//! Postgres does not report every rollback to a savepoint whose changes it has sent, so it is asked at the commit.
//!
//! It reports one only if some of the subtransaction's changes were still in its memory after a piece. None are, if it had
//! put over 4,096 on its disk and sent them from there.

use itertools::Itertools;

use crate::net::Row;
use crate::{Error, Result, Source};

const IDS_PER_QUERY: usize = 50_000;

/// `is_our_server` is an SQL condition, since another host would give these ids to other transactions.
pub async fn rule_out_rollbacks(source: &Source, is_our_server: &str, subtransactions: &[u32]) -> Result<()> {
    for ids in subtransactions.chunks(IDS_PER_QUERY) {
        // A rollback has its status before the commit is written. The others may still read as in progress.
        let sql = format!(
            "SELECT count(*) FROM unnest('{{{}}}'::xid[]) id, pg_snapshot_xmin(pg_current_snapshot()) base
             WHERE {is_our_server}
               AND pg_xact_status((base::text::int8 + age(base::xid) - age(id))::text::xid8) <> 'aborted'",
            ids.iter().format(",")
        );
        if Row::first(&source.query(&sql).await?)?.get::<usize>(0)? != ids.len() {
            return Err(Error::Spool("a savepoint in it may have been rolled back".into()));
        }
    }
    Ok(())
}
