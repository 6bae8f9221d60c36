//! The stream's task, and what it does between transactions.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;

use bucketsync_source_api::{Event, Resume, Wanted};
use bytes::Bytes;
use tokio::sync::{mpsc, watch};

use super::cascades::Cascades;
use super::completion::Completion;
use super::cursor::{Place, SharedPlace};
use super::output::Output;
use super::rows::Tuples;
use super::tables::Tables;
use super::transaction::{Mapped, Prepared, Transaction};
use crate::binlog::{Dump, Item, Offset};
use crate::catalog::Reading;
use crate::gtid::GtidSet;
use crate::progress::{Marker, Progress, not_streaming};
use crate::server::Server;
use crate::unlogged::{Times, with_other_columns};
use crate::{ConnectOptions, Error, Result};

/// The reader goes on this far while ingest is busy, so that markers and fetches need not wait for that.
const BATCH_BYTES: usize = 1 << 20;

pub struct Reader {
    pub options: Arc<ConnectOptions>,
    /// For the catalog.
    server: Server,
    dump: Dump,
    /// The binlog's end when the stream was opened.
    first_end: Offset,
    /// The transactions that are known to have committed.
    committed: GtidSet,
    wanted: watch::Receiver<Arc<Wanted>>,
    pub progress: Arc<Progress>,
    pub tables: Tables,
    /// What table maps mean, by database, table and layout, until the tables change.
    pub maps: HashMap<[Bytes; 3], Mapped>,
    pub cascades: Cascades,
    pub completion: Completion,
    pub tuples: Tuples,
    pub output: Output,
    pub transaction: Transaction,
    pub prepared: Prepared,
}

impl Reader {
    pub async fn new(
        options: Arc<ConnectOptions>,
        mut server: Server,
        dump: Dump,
        progress: Arc<Progress>,
        place: Place,
        Resume { position, unfinished, mut wanted, .. }: Resume,
    ) -> Result<Self> {
        let names = wanted.borrow_and_update().clone();
        let reading = Reading::take(&mut server, &names, &place.applied).await?;
        let first_end = reading.before;
        let tables = Tables::new(names, reading, server.folds_names(), &place.definitions);
        let output = Output::new(progress.clone(), SharedPlace::new(place), position, unfinished);
        let (maps, cascades, tuples, transaction, prepared) = Default::default();
        let mut reader = Self {
            options,
            committed: GtidSet::default(),
            server,
            dump,
            first_end,
            wanted,
            progress,
            tables,
            maps,
            cascades,
            completion: Completion::default(),
            tuples,
            output,
            transaction,
            prepared,
        };
        reader.note_tables_changed();
        Ok(reader)
    }

    pub async fn run(&mut self, batches: &mpsc::Sender<Result<Vec<Event>>>) -> Result<Infallible> {
        loop {
            let mut is_drained = false;
            while !is_drained && (self.output.bytes < BATCH_BYTES || self.withholds()) {
                let item = self.dump.buffered(&|table, size| self.transaction.needs(table, size))?;
                match item {
                    Some(Item::Start(start)) => {
                        // In this order, a table's copy contains any transaction that began before it was wanted.
                        self.output.begin(start);
                        self.follow_wanted().await?;
                    }
                    Some(Item::Event(event)) => self.apply(event).await?,
                    Some(Item::End) => {
                        self.end(self.dump.started_at());
                        self.pass(false).await?;
                    }
                    None => is_drained = true,
                }
            }
            if self.output.start.is_none() {
                self.follow_wanted().await?;
                self.follow_description().await?;
                self.pass(true).await?;
                self.output.idle();
                self.progress.note_read_to(Some(self.dump.offset()));
            }
            self.await_commits().await?;
            let (is_between, withholds) = (self.output.start.is_none(), self.withholds());
            tokio::select! {
                biased;
                permit = batches.reserve(), if self.output.bytes > 0 && !withholds => {
                    self.check_columns().await?;
                    permit.map_err(|_| not_streaming())?.send(Ok(self.output.take()));
                }
                filled = self.dump.fill(), if is_drained => filled?,
                () = self.progress.news.notified() => {}
                Ok(()) = self.wanted.changed(), if is_between => self.wanted.mark_changed(),
            }
        }
    }

    /// A transaction is in the binlog before a semisynchronous replica has it, and until then a failover would lose it.
    /// That plugin can be installed at any time.
    async fn await_commits(&mut self) -> Result<()> {
        if self.output.bytes > 0 && !self.committed.includes(&self.progress.state().applied) {
            let applied = self.progress.state().applied.clone();
            self.committed = self.server.await_visible(&applied).await?;
        }
        Ok(())
    }

    /// Rows fit a definition by their types alone, so unlogged DDL may have put other columns in those places.
    pub async fn check_columns(&mut self) -> Result<()> {
        for table in with_other_columns(&mut self.server.client, self.output.take_read_by()).await? {
            // The next description must be fresh.
            self.progress.state().statements += 1;
            self.cascades.forget();
            self.output.retract(&table, "its columns have changed");
        }
        Ok(())
    }

    /// Does what is due between transactions, where the binlog has been read to.
    async fn pass(&mut self, is_pause: bool) -> Result<()> {
        let passed = self.dump.offset();
        if self.tables.settle(passed) {
            self.note_tables_changed();
        }
        if is_pause || self.cascades.has_passed_next(passed) {
            let is_needed = self.tables.has_foreign_keys() && !self.server.logs_cascades();
            self.cascades
                .tend(&self.options, &self.progress, passed, is_needed.then_some(&self.tables))
                .await;
        }
        if self.output.awaits_unfinished() {
            let why = "MySQL no longer has the transaction that we were partway through";
            return if passed < self.first_end { Ok(()) } else { Err(Error::Gap(why.into())) };
        }
        self.complete_rows(passed).await?;
        if self.progress.state().is_lossy && !self.output.shared_place.was_lossy() {
            self.output.shared_place.place_mut().was_lossy = true;
            self.output.step();
        }
        if is_pause && self.output.shared_place.file() < passed.file() && self.server.has_gtids_on().await? {
            self.output.shared_place.place_mut().file = passed.file();
            self.output.step();
        }
        let times = self.progress.state().times.take_if(|it| it.before <= passed);
        times.into_iter().for_each(|times| self.check_times(times));
        loop {
            let state = &mut *self.progress.state();
            let is_due = |it: &mut Marker| it.at <= passed && state.applied.includes(&it.received);
            let Some(marker) = state.markers.pop_front_if(is_due) else {
                return Ok(());
            };
            if !state.applied.includes(&marker.executed) {
                let why = "MySQL counts transactions as executed that are not in its binlog, as after loading a dump";
                return Err(Error::Gap(why.into()));
            }
            self.output.idle();
            self.output.push(Event::Marker { content: marker.content, time: marker.time });
        }
    }

    fn check_times(&mut self, times: Times) {
        let (now, changed) = (times.now, self.output.shared_place.place_mut().unlogged.check(times));
        if !changed.is_empty() {
            self.cascades.forget();
            self.output.recopy_now(changed, "it was changed outside the binlog, as by loading a dump", now);
        }
    }

    async fn follow_wanted(&mut self) -> Result<()> {
        let has_changed = self.wanted.has_changed().unwrap_or(false);
        match has_changed && *self.wanted.borrow_and_update() != self.tables.wanted {
            true => self.read_catalog().await,
            false => Ok(()),
        }
    }

    /// Ingest may have been told of a change that is not in the binlog, such as a new grant.
    async fn follow_description(&mut self) -> Result<()> {
        let described = self.progress.state().described.take();
        if described.is_some_and(|it| it != self.tables.digest()) {
            self.read_catalog().await
        } else {
            Ok(())
        }
    }

    pub async fn read_catalog(&mut self) -> Result<()> {
        let (wanted, applied) =
            (self.wanted.borrow_and_update().clone(), self.progress.state().applied.clone());
        let reading = Reading::take(&mut self.server, &wanted, &applied).await?;
        if reading.digest() != self.tables.digest() {
            self.cascades.forget();
        }
        self.tables.replace(wanted, reading);
        self.note_tables_changed();
        Ok(())
    }

    pub fn note_tables_changed(&mut self) {
        self.maps.clear();
        self.output.written = None;
        let place = self.output.shared_place.place_mut();
        place.definitions = self.tables.settled_digests();
        place.departures.forget(|name| self.tables.settled(name).is_some());
        self.progress.state().departures = place.departures.clone();
        self.output.step();
    }
}
