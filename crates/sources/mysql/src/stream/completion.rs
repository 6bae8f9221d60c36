//! Gives ingest a commit at which no row is left to fetch, when writes keep outrunning its own fetches.
//!
//! A snapshot is of one commit, but we know only two bounds of its place in the binlog. So the stream is withheld from the lower
//! one. Each row that is written between the two is fetched too, in whichever table, and all are sent as one transaction.
//! Ingest then has exactly the snapshot's state. What was withheld follows as one more, since it starts before that state.

use std::time::{Duration, Instant};

use bucketsync_source_api::{CommitId, Cursor, Event, OldTuple, Position};

use super::cursor::SHORT_OF;
use super::reader::Reader;
use super::written::{Keys, Written, key_of};
use crate::binlog::Offset;
use crate::gtid::GtidSet;
use crate::server::Server;
use crate::snapshot::{self, Scan};
use crate::{Error, Result};

const WITHHELD_BYTES: usize = 16 << 20;
const FETCHED_BYTES: usize = 32 << 20;
/// Keys are noted for this long after ingest last asked.
const INTEREST: Duration = Duration::from_secs(10);
/// Every tablet waits for an attempt's queries, so the next is put off by this many times as long as they took.
const REST: u32 = 4;

#[derive(Default)]
pub struct Completion {
    attempt: Option<Attempt>,
    spare: Option<Server>,
    asked_at: Option<Instant>,
    not_before: Option<Instant>,
}

enum Attempt {
    /// The stream goes on, up to the snapshot's lower bound.
    Approaching(Snapshot),
    /// It is withheld, up to the upper one.
    Gathering(Snapshot, Cut),
    /// The rows have been read. They are of the right tables if no DDL comes before this offset.
    Checking(Vec<Event>, Cut, Offset),
}

struct Snapshot {
    server: Server,
    /// The server's, just before.
    time: Duration,
    lower: GtidSet,
    upper: Offset,
    /// What was written between ingest's last two requests. It has fetched all that came before.
    owed: Keys,
}

/// Where the fetched rows go.
struct Cut {
    /// Among the events that have not been sent.
    index: usize,
    id: CommitId,
    cursor: Cursor,
}

impl Reader {
    /// Whether no event may be sent. It first gives up an attempt that cannot succeed.
    pub fn withholds(&mut self) -> bool {
        let is_cut = |it: &Attempt| !matches!(it, Attempt::Approaching(_));
        let (attempt, output) = (&mut self.completion.attempt, &mut self.output);
        attempt.take_if(|it| output.written.is_none() || is_cut(it) && output.bytes > WITHHELD_BYTES);
        let withholds = attempt.as_ref().is_some_and(is_cut);
        output.written.iter_mut().for_each(|it| it.is_thorough = withholds);
        withholds
    }

    /// Between transactions. An attempt that fails leaves the stream as it was, and ingest asks again.
    pub async fn complete_rows(&mut self, passed: Offset) -> Result<()> {
        if self.completion.attempt.is_none()
            && let Some(owed) = self.take_request()
        {
            let began = Instant::now();
            let snapshot = self.take_snapshot(owed).await.inspect_err(log).ok();
            self.completion.attempt = snapshot.map(Attempt::Approaching);
            self.rest(began);
        }
        loop {
            self.withholds();
            let has = |set: &GtidSet| self.progress.state().applied.includes(set);
            let is_due = |attempt: &mut Attempt| match attempt {
                Attempt::Approaching(snapshot) => has(&snapshot.lower) || snapshot.upper <= passed,
                Attempt::Gathering(snapshot, _) => snapshot.upper <= passed,
                Attempt::Checking(.., end) => *end <= passed,
            };
            let Some(attempt) = self.completion.attempt.take_if(is_due) else { return Ok(()) };
            self.completion.attempt = match attempt {
                Attempt::Approaching(snapshot) => self.cut(snapshot),
                Attempt::Gathering(snapshot, cut) => {
                    let began = Instant::now();
                    let fetched = self.fetch(snapshot).await.inspect_err(log).ok();
                    self.rest(began);
                    fetched.map(|(rows, end)| Attempt::Checking(rows, cut, end))
                }
                Attempt::Checking(rows, cut, _) => {
                    self.check_columns().await?;
                    self.splice(rows, cut);
                    None
                }
            };
        }
    }

    /// Returns what is owed, if an attempt is due. The first request only has keys noted.
    fn take_request(&mut self) -> Option<Keys> {
        let Some(tables) = self.progress.state().outrun.take() else {
            if self.completion.asked_at.is_some_and(|it| it.elapsed() > INTEREST) {
                (self.completion, self.output.written) = Default::default();
            }
            return None;
        };
        let now = *self.completion.asked_at.insert(Instant::now());
        let earlier = self.output.written.replace(Written::of(tables))?;
        self.completion.not_before.is_none_or(|it| it <= now).then_some(earlier.keys)
    }

    fn rest(&mut self, began: Instant) {
        self.completion.not_before = Some(Instant::now() + began.elapsed() * REST);
    }

    async fn take_snapshot(&mut self, owed: Keys) -> Result<Snapshot> {
        let mut server = match self.completion.spare.take() {
            Some(server) => server,
            None => Server::connect_to(&self.options, &self.progress.server).await?,
        };
        // The server ends the snapshot if ingest stalls.
        snapshot::limit_silence(&mut server.client, 60).await?;
        let (time, applied) = (server.clock().await?, self.progress.state().applied.clone());
        let lower = snapshot::begin(&mut server, &applied).await?;
        let upper = server.log_status().await?.end;
        Ok(Snapshot { server, time, lower, upper, owed })
    }

    fn cut(&mut self, snapshot: Snapshot) -> Option<Attempt> {
        (self.progress.state().applied == snapshot.lower).then_some(())?;
        let (id, cursor) = (self.output.reserve(snapshot.time), self.output.shared_place.cursor());
        Some(Attempt::Gathering(snapshot, Cut { index: self.output.events.len(), id, cursor }))
    }

    /// Also returns where the binlog ended afterwards.
    async fn fetch(
        &mut self,
        Snapshot { mut server, mut owed, .. }: Snapshot,
    ) -> Result<(Vec<Event>, Offset)> {
        for (id, (table, keys)) in self.output.written.iter().flat_map(|it| it.keys.clone()) {
            owed.entry(id).or_insert((table, Default::default())).1.extend(keys);
        }
        let (mut events, mut room) = (Vec::new(), FETCHED_BYTES);
        for (table, (definition, mut keys)) in owed {
            let scan = Scan::new(definition.clone(), vec![true; definition.columns.len()]);
            let rows = scan.fetch(&mut server, keys.iter().cloned().collect(), &mut room).await?;
            rows.iter().filter_map(|row| key_of(&definition, row)).for_each(|key| _ = keys.remove(&key));
            self.output.note_read_by(&definition);
            events.push(Event::Declare {
                table,
                name: definition.name.clone(),
                revision: definition.revision(),
            });
            for key in keys {
                let mut texts = key.iter().map(String::as_str);
                self.tuples.start(definition.columns.len());
                for column in 0..definition.columns.len() {
                    self.tuples.put(if definition.key.contains(&column) { texts.next() } else { None });
                }
                events.push(Event::Delete { table, old: OldTuple::Key(self.tuples.finish()) });
            }
            events.extend(rows.into_iter().map(|new| Event::Fetched { table, new }));
        }
        let end = server.log_status().await?.end;
        server.client.query("ROLLBACK").await?;
        self.completion.spare = Some(server);
        Ok((events, end))
    }

    fn splice(&mut self, rows: Vec<Event>, Cut { index, id, mut cursor }: Cut) {
        if self.output.written.is_none() {
            return;
        }
        let (mut begin, mut changes, mut after) = (None, Vec::new(), Vec::new());
        let mut markers = Vec::new();
        for event in self.output.events.split_off(index) {
            match event {
                Event::Begin(_) => (begin, after) = (Some(event), Vec::new()),
                Event::Commit { .. } | Event::Idle { .. } => after.push(event),
                Event::Marker { .. } => markers.push(event),
                _ => changes.push(event),
            }
        }
        if begin.is_some() {
            cursor = Cursor::new(format!("{SHORT_OF}{}", self.output.shared_place));
        }
        let commit = Event::Commit { end: Position(id.position.0 + 1), cursor: Some(cursor) };
        self.output.bytes += (rows.len() + 1) * size_of::<Event>();
        self.output.events.extend(itertools::chain!(
            [Event::Begin(id)],
            rows,
            [commit, Event::Completed],
            begin,
            changes,
            after,
            markers
        ));
    }
}

fn log(error: &Error) {
    tracing::debug!(%error, "the rows that are to be fetched cannot be completed");
}
