//! Compares tablets' rows with what Postgres itself says that they should be.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bucketsync_client::{Mode, Tablet};
use parking_lot::Mutex;
use serde_json::{Map, Value};
use tokio::task::JoinSet;

use super::{Device, Tally};
use crate::Database;
use crate::fieldline::expected_rows;

const TABLETS_PER_CONNECTION: usize = 50;
const CONNECTIONS: usize = 8;

/// The tablets must have verified `fence`.
pub async fn judge(database: &Database, devices: &[Arc<Mutex<Device>>], fence: u64) -> Result<Tally> {
    let sample: Vec<_> =
        devices.iter().filter(|device| device.lock().tablet().mode() == Mode::Full).cloned().collect();
    let shares = sample.chunks(sample.len().div_ceil(CONNECTIONS).max(TABLETS_PER_CONNECTION));
    let judges: JoinSet<_> = shares.map(|share| judge_share(database.clone(), share.to_vec())).collect();
    let mut verdict = Tally::default();
    for tally in judges.join_all().await {
        verdict.merge(&tally?);
    }
    ensure!(database.fence(Duration::ZERO).await? == fence, "a writer ran while tablets were being judged");
    Ok(verdict)
}

async fn judge_share(database: Database, devices: Vec<Arc<Mutex<Device>>>) -> Result<Tally> {
    let client = database.connect().await?;
    let query = client.prepare(&expected_rows()).await?;
    let mut tally = Tally::default();
    for device in devices {
        let user = device.lock().user();
        let listed = device.lock().listing.as_ref().map(|listing| listing.work_orders.clone());
        let rows = client.query(&query, &[&user, &listed]).await?;
        let expected = rows.iter().map(|row| ((row.get(0), row.get(1)), row.get(2))).collect();
        tally.judged_tablets += 1;
        tally.judged_rows += rows.len() as u64;
        if let Some(difference) = first_difference(device.lock().tablet(), expected) {
            tally.wrong.note(&user, difference);
        }
    }
    Ok(tally)
}

pub(crate) fn first_difference<'a>(
    tablet: &'a Tablet,
    mut expected: HashMap<(&'a str, &'a str), &str>,
) -> Option<String> {
    for (row, held) in tablet.rows() {
        match expected.remove(&(&*row.table, &*row.id)) {
            None => return Some(format!("it has {row}, which Postgres does not give it: {held:.400}")),
            Some(truth) if !same_row(held, truth) => {
                return Some(format!("its {row} is {held:.400}, but Postgres has {truth:.400}"));
            }
            Some(_) => {}
        }
    }
    let ((table, id), truth) = expected.iter().next()?;
    Some(format!("it lacks {} rows, such as {table}/{id}: {truth:.400}", expected.len()))
}

/// Postgres prints a whole float as `7`, and the protocol as `7.0`.
fn same_row(held: &str, truth: &str) -> bool {
    let parse = |text| serde_json::from_str::<Map<String, Value>>(text);
    let same =
        |held: &Value, truth: &Value| held == truth || (held.is_f64() && held.as_f64() == truth.as_f64());
    held == truth
        || matches!((parse(held), parse(truth)), (Ok(held), Ok(truth)) if held.len() == truth.len()
            && held.iter().all(|(column, value)| truth.get(column).is_some_and(|truth| same(value, truth))))
}
