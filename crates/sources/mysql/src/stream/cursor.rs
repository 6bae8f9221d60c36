//! Where the stream is, as it is stored with the log, and how a server proves that it continues from there.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_source_api::{Cursor, Resumed, TableName};
use serde::{Deserialize, Serialize};

use super::landmarks::Landmarks;
use crate::binlog::{Dump, Event, Item, Offset, Start, Statement};
use crate::departures::Departures;
use crate::gtid::GtidSet;
use crate::server::{Run, Server};
use crate::unlogged::Unlogged;
use crate::{ConnectOptions, Error, Result};

/// Before a stored place, it says that the rows are those of some commit shortly before that. No release resumes from there.
pub const SHORT_OF: &str = "short of ";

/// A stored format, as JSON.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Place {
    pub applied: GtidSet,
    /// The last of those that was read.
    pub last: Option<Start>,
    /// Where that one starts in the binlog of `server`, if it was read from there.
    pub last_at: Option<Offset>,
    #[serde(default)]
    pub landmarks: Landmarks,
    /// Those of `applied` that follow all the others, and wrote only our record. To lose them is to lose no row.
    #[serde(default, skip_serializing_if = "GtidSet::is_empty")]
    pub record_writes: GtidSet,
    /// The number of a binlog file of `server`, before which all has been read, and in which every commit has a GTID.
    #[serde(default)]
    pub file: u64,
    /// The one that was being read.
    pub server: Run,
    /// Whether that run was ever seen to be [lossy](Server::is_lossy). A restart undoes a `SET GLOBAL`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_lossy: bool,
    /// The [digests](crate::catalog::Definition::digest) of the definitions that are known to hold here.
    pub definitions: BTreeSet<u32>,
    /// The tables that each prepared XA transaction has written, or `None` if it may be any.
    pub prepared: BTreeMap<String, Option<BTreeSet<TableName>>>,
    #[serde(flatten)]
    pub departures: Departures,
    #[serde(default)]
    pub unlogged: Unlogged,
}

impl Place {
    pub async fn now(server: &mut Server, options: &ConnectOptions) -> Result<Self> {
        let (run, file) = (server.run().await?, server.log_status().await?.end.file());
        let applied = server.executed().await?;
        // The catalog's times are whole seconds, so only from the next one do they tell what is new.
        let now = server.clock().await?;
        let second = now.as_secs() + 1;
        tokio::time::sleep(Duration::from_secs(second) - now).await;
        let (was_lossy, unlogged) = (server.is_lossy(), Unlogged::since(second));
        let landmarks = Landmarks::of_server(server, options, &applied).await?;
        Ok(Self { applied, landmarks, file, server: run, was_lossy, unlogged, ..Self::default() })
    }

    /// Of a stored cursor, even one that cannot be resumed from.
    pub fn of_cursor(cursor: &str) -> Option<Self> {
        Self::parse(cursor.strip_prefix(SHORT_OF).unwrap_or(cursor))
    }

    /// Goes back to before the last writes of our record.
    pub fn forget_record_writes(&mut self) {
        if !self.record_writes.is_empty() {
            self.applied = self.applied.without(&std::mem::take(&mut self.record_writes));
            (self.last, self.last_at) = (self.landmarks.latest().cloned(), None);
        }
    }

    pub fn parse(text: &str) -> Option<Self> {
        serde_json::from_str(text).ok()
    }

    /// The stream of what follows, or why there is none. `server` is left for other uses.
    pub async fn resume(
        &mut self,
        server: &mut Server,
        options: &ConnectOptions,
    ) -> Result<Result<Dump, Resumed>> {
        if !server.executed().await?.includes(&self.record_writes) {
            self.forget_record_writes();
        }
        if server.executed_within(&self.applied, 1).await?.is_none() {
            let (ours, theirs) = (&self.applied, server.executed().await?);
            let why = format!(
                "MySQL lacks transactions that were read from it: it has {theirs}, and we have {ours}"
            );
            return Ok(Err(Resumed::RolledBack(why)));
        }
        let purged = server.purged().await?;
        if !self.applied.includes(&purged) {
            return Ok(Err(Resumed::Gap("MySQL has purged a binlog that we have yet to read".into())));
        }
        let run = server.run().await?;
        let earlier_at = self.last_at.filter(|_| self.server.0 == run.0);
        let is_same_run = std::mem::replace(&mut self.server, run) == self.server;
        self.last_at.take_if(|_| !is_same_run);
        self.file = if is_same_run { self.file } else { 0 };
        self.was_lossy = self.was_lossy && is_same_run || server.is_lossy();
        let run = &self.server;
        let Some(last) = self.last.as_ref().filter(|last| !purged.contains(&last.gtid)) else {
            // GTIDs say nothing of the commits that have none, and the server would leave out the files of those. Each change
            // of `gtid_mode` begins a file, so it takes two to have such commits.
            let why = match (is_same_run, server.log_status().await?.end.file() <= self.file + 1) {
                (true, true) => return Ok(Ok(open(options, run, &self.applied).await?)),
                (true, false) => "MySQL has purged the binlog at which we stopped",
                (false, _) => "MySQL has restarted, and its binlog no longer shows that it was not restored",
            };
            return Ok(Err(Resumed::Gap(why.into())));
        };
        let but_last = |set: &GtidSet| {
            let mut set = set.clone();
            set.remove(&last.gtid);
            set
        };
        // The binlog may have been reset, so an offset counts only if the same transaction is found there.
        if let Some(at) = self.last_at {
            let mut dump = Dump::open(
                Server::connect_to(options, run).await?.client,
                &but_last(&self.applied),
                Some(at),
            )
            .await?;
            if pass_transaction(&mut dump).await.is_ok_and(|(first, _)| first == *last) {
                return Ok(Ok(dump));
            }
        }
        let mut dump = open(options, run, &but_last(&self.applied)).await?;
        // Another server may have transactions of its own before that one. Their rows would overwrite later ones.
        let (mut has_others, mut are_harmless) = (false, true);
        let first = loop {
            match pass_transaction(&mut dump).await? {
                (start, _) if start.gtid == last.gtid => break start,
                (_, is_harmless) => (has_others, are_harmless) = (true, are_harmless && is_harmless),
            }
        };
        if first == *last && !are_harmless {
            return Ok(Err(Resumed::Gap(
                "this MySQL server has earlier writes that the last one lacked".into(),
            )));
        }
        // A replay keeps ids and times, and may have left a transaction out.
        if first == *last && earlier_at.is_some_and(|at| at != dump.started_at()) {
            return Ok(Err(Resumed::Gap("MySQL's binlog has been written again, as by a recovery".into())));
        }
        self.last_at = (!has_others).then(|| dump.started_at());
        if has_others {
            dump = open(options, run, &self.applied).await?;
        }
        let why =
            format!("MySQL has another transaction as {} than the one that was read from it", last.gtid);
        Ok(if first == *last { Ok(dump) } else { Err(Resumed::RolledBack(why)) })
    }
}

async fn open(options: &ConnectOptions, run: &Run, applied: &GtidSet) -> Result<Dump> {
    Dump::open(Server::connect_to(options, run).await?.client, applied, None).await
}

/// Also returns whether it is sure to have changed no table.
async fn pass_transaction(dump: &mut Dump) -> Result<(Start, bool)> {
    let (mut start, mut is_harmless) = (None, true);
    loop {
        match dump.buffered(&|_, _| false)? {
            Some(Item::Start(it)) => start = Some(it),
            Some(Item::Event(
                Event::Note | Event::Statement(Statement::Harmless | Statement::Begin | Statement::Commit),
            )) => {}
            Some(Item::Event(_)) => is_harmless = false,
            Some(Item::End) => {
                return start
                    .zip(Some(is_harmless))
                    .ok_or_else(|| Error::protocol("a transaction has no start"));
            }
            None if start.is_none() && dump.is_idle() => {
                return Err(Error::Gap("the last transaction that was read is not in MySQL's binlog".into()));
            }
            None => dump.fill().await?,
        }
    }
}

/// A place that is cheap to copy at every commit: one that seldom changes, and a run of transactions after it.
#[derive(Clone, Default)]
pub struct SharedPlace {
    base: Arc<Place>,
    /// The first number of the run, and its last transaction with where that starts.
    run: Option<(u64, Start, Offset)>,
}

impl SharedPlace {
    pub fn new(place: Place) -> Self {
        Self { base: Arc::new(place), run: None }
    }

    pub fn pass(&mut self, start: Start, at: Offset) {
        let follows =
            |last: &Start| last.gtid.origin == start.gtid.origin && last.gtid.number + 1 == start.gtid.number;
        let first = match &self.run {
            Some((first, last, _)) if follows(last) => *first,
            _ => {
                self.place_mut();
                start.gtid.number
            }
        };
        self.run = Some((first, start, at));
    }

    /// As [`Self::pass`], for a transaction that wrote only our record.
    pub fn pass_record_write(&mut self, start: Start, at: Offset) {
        let place = self.place_mut();
        // A place of release 0.5 has no landmarks.
        if let Some(last) = place.last.take().filter(|_| place.record_writes.is_empty()) {
            place.landmarks.note(last);
        }
        place.applied.insert(&start.gtid);
        place.record_writes.insert(&start.gtid);
        (place.last, place.last_at) = (Some(start), Some(at));
    }

    pub fn file(&self) -> u64 {
        self.base.file
    }

    pub fn place_mut(&mut self) -> &mut Place {
        let place = Arc::make_mut(&mut self.base);
        if let Some((first, last, at)) = self.run.take() {
            place.applied.add(&last.gtid.origin, first, last.gtid.number + 1);
            place.landmarks.note(last.clone());
            (place.last, place.last_at, place.record_writes) = (Some(last), Some(at), GtidSet::default());
        }
        place
    }

    pub fn unlogged(&self) -> &Unlogged {
        &self.base.unlogged
    }

    pub fn was_lossy(&self) -> bool {
        self.base.was_lossy
    }

    pub fn cursor(&self) -> Cursor {
        Cursor::new(self.clone())
    }
}

impl fmt::Display for SharedPlace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&serde_json::to_string(self.clone().place_mut()).map_err(|_| fmt::Error)?)
    }
}
