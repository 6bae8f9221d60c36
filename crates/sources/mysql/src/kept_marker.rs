//! Stores the latest marker beside the record, where a restore from the archive finds it.
//!
//! Nothing waits for that, since a backup may lock the table for long. A marker that is not stored only costs downloads.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::record::RecordTable;
use crate::server::{Run, Server};
use crate::{ConnectOptions, Result};

const RETRY: Duration = Duration::from_secs(1);

pub struct MarkerWriter {
    latest: watch::Sender<Vec<u8>>,
    _task: AbortOnDropHandle<()>,
}

impl MarkerWriter {
    pub fn start(options: Arc<ConnectOptions>, run: Run, table: RecordTable) -> Self {
        let (latest, mut markers) = watch::channel(Vec::new());
        let task = tokio::spawn(async move {
            while let Err(error) = write_each(&options, &run, &table, &mut markers).await {
                tracing::debug!(%error, "cannot store a marker");
                tokio::time::sleep(RETRY).await;
            }
        });
        Self { latest, _task: AbortOnDropHandle::new(task) }
    }

    pub fn offer(&self, content: Vec<u8>) {
        self.latest.send_replace(content);
    }
}

async fn write_each(
    options: &ConnectOptions,
    run: &Run,
    table: &RecordTable,
    markers: &mut watch::Receiver<Vec<u8>>,
) -> Result<()> {
    let mut client = Server::connect_to(options, run).await?.client;
    while markers.changed().await.is_ok() {
        let content = markers.borrow_and_update().clone();
        table.set_marker(&mut client, &content).await.inspect_err(|_| markers.mark_changed())?;
    }
    Ok(())
}
