//! A reconciliation's reader. It reads the snapshot and the row index, and leaves all writing to the pipeline.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bucketsync_disk::Class;
use bucketsync_row_index::Key;
use bucketsync_source_api::{Position, RowScope, Selection, Snapshot, Snapshotter, Tuple, WhenAwaited};
use futures::future::{try_join, try_join_all};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use itertools::{EitherOrBoth, Itertools};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout};

use super::arrivals::Arrivals;
use super::by_key::{Plan, Spool};
use super::host::{Host, blocking, blocking_chunks};
use super::seen::{Seen, Sorted, scratch_file};
use super::{migration, unchanged};
use crate::index::record::RowRecord;
use crate::reconcile::{Job, Keys, Readable, ReconciliationId, Step, Sums, TableStep, Tally};
use crate::rows::layout::Layout;
use crate::rows::prepare::Preparer;
use crate::shared_status::PATIENCE;
use crate::source::SourceConnection;
use crate::stop::{Result, Stop};
use crate::table::RecordOrder;
use crate::{CopyMemory, Deposed};

const KEYS_PER_STEP: usize = 2048;
/// What a record takes of the row index is surely more.
const LEAST_RECORD_BYTES: u64 = 8;
/// About what the log, the row index and the store write for a row that has changed, besides its new data. They do so on threads that the
/// stream needs too, so the copy waits at the gate on their behalf. Merges wait there themselves.
const DISK_BYTES_PER_ROW: usize = 300;
/// How often unchanged rows are reported.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);

type Tuples = BoxStream<'static, Result<Vec<Tuple>>>;

pub struct Task {
    pub reconciliation: ReconciliationId,
    pub host: Arc<dyn Host>,
    pub workers: usize,
    pub connections: usize,
    pub memory: CopyMemory,
    pub when_awaited: WhenAwaited,
    pub preparer: Preparer,
    pub steps: mpsc::Sender<(ReconciliationId, Step)>,
}

struct Reading<'a> {
    snapshot: &'a dyn Snapshot,
    /// The end of its last renewal that the stream has passed.
    passed: Option<Position>,
    /// Of all the tables that are read whole.
    estimated_rows: u64,
    /// As the last [`Step::Scratch`] said.
    uses_scratch: bool,
}

impl Task {
    /// Returns its connections, if they are fit for another reconciliation.
    pub async fn run(
        self,
        connection: Arc<dyn SourceConnection>,
        spare: Option<Box<dyn Snapshotter>>,
    ) -> Option<Box<dyn Snapshotter>> {
        match self.read_all(connection, spare).await {
            Ok(snapshot) => snapshot.release().await.ok(),
            Err(stop) => {
                _ = self.send(Step::Failed(stop)).await;
                None
            }
        }
    }

    async fn read_all(
        &self,
        connection: Arc<dyn SourceConnection>,
        spare: Option<Box<dyn Snapshotter>>,
    ) -> Result<Box<dyn Snapshot>> {
        let snapshotter = match spare {
            Some(snapshotter) => snapshotter,
            None => connection.snapshotter().await?,
        };
        let index = &self.preparer.index;
        let many_keys_bytes = self.memory.seen_keys as u64 * LEAST_RECORD_BYTES;
        let uses_scratch = index.disk_bytes() > self.memory.records_bytes.min(many_keys_bytes);
        if uses_scratch {
            self.ask(|go| Step::Scratch(true, go)).await?;
        }
        self.ask(Step::Connected).await?;
        let snapshot = snapshotter.snapshot(self.when_awaited).await?;
        let (contents, end) = (snapshot.contents(), snapshot.end());
        let (jobs, scans, audit) = self.ask(|arrival| Step::Snapshot { contents, end, arrival }).await?;

        let whole = jobs.iter().flat_map(|job| &job.readable).filter(|it| it.extent == RowScope::Whole);
        let whole = whole.map(|it| &*it.description).collect_vec();
        let mut reading = Reading { snapshot: &*snapshot, passed: None, estimated_rows: 0, uses_scratch };
        if !whole.is_empty() {
            reading.estimated_rows = snapshot.estimated_rows(&whole).await?;
            self.send(Step::Estimated { rows: reading.estimated_rows }).await?;
        }
        let may_use_scratch =
            |job: &Job| uses_scratch && job.readable.as_ref().is_some_and(|it| it.extent == RowScope::Whole);
        let is_spooled = |job: &Job| {
            may_use_scratch(job) && index.bytes_in(&job.table.hashed_records()) > self.memory.records_bytes
        };
        let spooled = jobs.iter().map(is_spooled).collect_vec();
        // An integer key is the row's id, so an erasure must not end before those go to files either.
        let has_many_ids = |job: &Job| {
            may_use_scratch(job) && index.bytes_in(&job.table.integer_records()) > many_keys_bytes
        };
        let last_with_files =
            jobs.iter().zip(&spooled).rposition(|(job, &is_spooled)| is_spooled || has_many_ids(job));
        let (mut scanned, scans): (BTreeMap<_, _>, Vec<_>) = (scans.into_iter())
            .map(|(table, scan)| {
                let (sender, outcome) = oneshot::channel();
                ((table, outcome), (table, scan, sender))
            })
            .unzip();
        // They do not wait for their tables' turns, since each keeps files that merges have replaced.
        let scan_all = async {
            for (table, scan, outcome) in scans {
                let job = jobs.iter().find(|it| it.table == table).expect("each scan is a job's");
                let steps = scan.map_ok(|()| None::<()>);
                let steps = blocking_chunks(self.host.clone(), Class::Copy, steps, 8 * KEYS_PER_STEP);
                let scan = steps.boxed().try_for_each(|_| std::future::ready(Ok(())));
                job.withdrawn.run_until_cancelled(scan).await.map(|it| outcome.send(it));
            }
            Ok(())
        };
        let read_all = async {
            if let Some((job, audit)) = jobs.first().zip(audit) {
                let audit = self.send_all(job, audit, TableStep::Audited);
                job.withdrawn.run_until_cancelled(audit).await.transpose()?;
            }
            for (nth, (job, is_spooled)) in jobs.iter().zip(spooled).enumerate() {
                self.report_scratch(&mut reading, Some(nth) <= last_with_files).await?;
                let read = self.read(&mut reading, job, is_spooled, scanned.remove(&job.table));
                if let Some(outcome) = job.withdrawn.run_until_cancelled(read).await {
                    let step = outcome.map_or_else(TableStep::Failed, |()| TableStep::Read);
                    self.send(Step::Table(job.table, step)).await?;
                }
            }
            Ok::<_, Stop>(())
        };
        try_join(scan_all, read_all).await?;
        Ok(snapshot)
    }

    /// An erasure waits while this is true.
    async fn report_scratch(&self, reading: &mut Reading<'_>, uses_scratch: bool) -> Result {
        if reading.uses_scratch != uses_scratch {
            self.ask(|go| Step::Scratch(uses_scratch, go)).await?;
            reading.uses_scratch = uses_scratch;
        }
        Ok(())
    }

    async fn read(
        &self,
        reading: &mut Reading<'_>,
        job: &Job,
        is_spooled: bool,
        scanned: Option<oneshot::Receiver<Result>>,
    ) -> Result {
        let (id, index) = (job.table, self.preparer.index.clone());
        let extent = job.readable.as_ref().map_or(&RowScope::Whole, |readable| &readable.extent);
        let is_whole = *extent == RowScope::Whole;
        let has_records =
            !is_whole || blocking(&*self.host, move || Ok(index.records(id).next().is_some())).await?;
        let sums = match (&job.sums, &job.readable, scanned) {
            (Some(sums), Some(readable), Some(scanned)) => {
                self.add_up(reading, job, readable, sums, scanned).await?.then_some(sums)
            }
            _ => None,
        };
        let doubted = sums.map(|it| it.doubted());
        if doubted.as_ref().is_some_and(Vec::is_empty) {
            return Ok(());
        }
        // A first copy has nothing to remove, and nor has a copy of some partitions.
        let mut seen = (is_whole && has_records || job.is_counted)
            .then(|| Seen::new(scratch_file(&self.preparer.index), self.memory.seen_keys));
        if let Some(readable @ Readable { description, layout, extent }) = &job.readable {
            if layout.order == RecordOrder::Migrating && has_records && !matches!(extent, RowScope::Keys(_)) {
                self.migrate(reading, job, readable).await?;
            }
            let keys = doubted.clone().unwrap_or_else(|| vec![layout.order.hashed_records(id)]);
            let plan =
                Plan::of(&self.preparer.index, &keys, self.memory.records_bytes).filter(|_| is_spooled);
            let selection = Selection { table: description, needed: layout.needed_columns(), extent };
            let mut copy = reading.snapshot.read(&selection, self.connections).await?.err_into().boxed();
            if let Some(sums) = sums {
                copy = self.keep_doubted(copy, layout, sums);
            }
            if let RowScope::Keys(_) = extent {
                while let Some(tuples) = copy.try_next().await? {
                    self.pass_renewal(reading).await?;
                    self.send(Step::Table(id, TableStep::Fetched(tuples))).await?;
                }
            } else if let Some(plan) = plan.filter(|_| has_records) {
                self.compare_by_key(reading, copy, (job, layout), plan.into(), &mut seen).await?;
            } else {
                self.compare(reading, copy, (job, layout), !has_records && !job.is_counted, &mut seen)
                    .await?;
            }
            self.pass_renewal(reading).await?;
        }
        if let Some(sums) = sums {
            self.send(Step::Table(id, TableStep::Summed(sums.take_corrections()))).await?;
        }
        let Some(seen) = seen else { return Ok(()) };
        let seen = blocking(&*self.host, move || Ok(seen.sort())).await?;
        let has_key = job.readable.as_ref().is_some_and(|it| it.layout.has_unique_key());
        let at_once = self.workers.div_ceil(4);
        for parts in doubted.unwrap_or_else(|| seen.split(id.records(), at_once)).chunks(at_once) {
            try_join_all(parts.iter().map(|keys| self.recount(job, keys.clone(), &seen, is_whole, has_key)))
                .await?;
        }
        if job.is_counted { self.count_touched(job, &seen).await } else { Ok(()) }
    }

    /// Adds the snapshot's rows to the sums, and waits until the records have been `scanned`. Returns false if that was of no use.
    async fn add_up(
        &self,
        reading: &mut Reading<'_>,
        job: &Job,
        Readable { description, layout, extent }: &Readable,
        sums: &Arc<Sums>,
        mut scanned: oneshot::Receiver<Result>,
    ) -> Result<bool> {
        let selection = Selection { table: description, needed: layout.needed_columns(), extent };
        let (host, layout, shared) = (self.host.clone(), layout.clone(), sums.clone());
        let add = move |tuples: Vec<Tuple>| {
            let (layout, sums) = (layout.clone(), shared.clone());
            blocking(&*host, move || sums.add(&layout, &tuples))
        };
        let copy = reading.snapshot.read(&selection, self.connections).await?.err_into();
        let mut tallies = copy.map_ok(add).try_buffered(self.workers + 1).boxed();
        let (mut all, mut reported, mut reported_at) = (Tally::default(), 0, Instant::now());
        while let Some(tally) = tallies.try_next().await? {
            all.merge(tally);
            self.pass_renewal(reading).await?;
            if !sums.is_of_use() {
                return Ok(false);
            }
            if reported_at.elapsed() >= PROGRESS_INTERVAL {
                let rows = all.rows - std::mem::replace(&mut reported, all.rows);
                self.send(Step::Table(job.table, TableStep::Unchanged(rows as u64))).await?;
                reported_at = Instant::now();
            }
        }
        self.send(Step::Table(job.table, TableStep::Unchanged((all.rows - reported) as u64))).await?;
        self.pass_renewal(reading).await?;
        loop {
            match timeout(PATIENCE / 4, &mut scanned).await {
                Ok(outcome) => break outcome.map_err(|_| Deposed)??,
                Err(_) => self.show_progress(job, &mut reported_at).await?,
            }
        }
        if sums.is_of_use() {
            self.send(Step::Table(job.table, TableStep::Summed(all))).await?;
        }
        Ok(sums.is_of_use())
    }

    fn keep_doubted(&self, copy: Tuples, layout: &Arc<Layout>, sums: &Arc<Sums>) -> Tuples {
        let (host, layout, sums) = (self.host.clone(), layout.clone(), sums.clone());
        let keep = move |tuples| {
            let (layout, sums) = (layout.clone(), sums.clone());
            blocking(&*host, move || sums.keep_doubted(&layout, tuples))
        };
        copy.map_ok(keep).try_buffered(self.workers).boxed()
    }

    /// Has the records of all these rows moved. The stream moves those that it writes meanwhile, so any snapshot will do.
    async fn migrate(&self, reading: &mut Reading<'_>, job: &Job, readable: &Readable) -> Result {
        let (index, Readable { description, layout, extent }) = (&self.preparer.index, readable);
        self.report_scratch(reading, true).await?;
        let selection = Selection { table: description, needed: &layout.identity_columns(), extent };
        let mut copy = reading.snapshot.read(&selection, self.connections).await?;
        let (mut seen, mut reported_at) =
            (Seen::new(scratch_file(index), self.memory.seen_keys), Instant::now());
        while let Some(tuples) = copy.try_next().await? {
            let (layout, class, gate) = (layout.clone(), job.class, index.gate());
            let add = move || {
                class.run(|| gate.pass((2 * tuples.len() * size_of::<Key>()) as u64));
                let keys =
                    tuples.iter().map(|it| layout.fields(it).map(|it| migration::by_hash(layout.key(&it))));
                class.run(|| keys.process_results(|keys| seen.extend(keys)))?.map_err(Stop::scratch)?;
                Ok(seen)
            };
            seen = blocking(&*self.host, add).await?;
            self.show_progress(job, &mut reported_at).await?;
        }
        let seen = blocking(&*self.host, move || Ok(seen.sort())).await?;
        self.send_all(job, migration::moves(index.clone(), job.table, &seen), TableStep::Moves).await
    }

    /// Shows that the copy has not stalled.
    async fn show_progress(&self, job: &Job, reported_at: &mut Instant) -> Result {
        if reported_at.elapsed() >= PATIENCE / 4 {
            self.send(Step::Table(job.table, TableStep::Unchanged(0))).await?;
            *reported_at = Instant::now();
        }
        Ok(())
    }

    /// Rows of a later snapshot are used only once the stream has noted each one that differs from the first's.
    async fn pass_renewal(&self, reading: &mut Reading<'_>) -> Result {
        if let Some(end) = reading.snapshot.renewed_end().filter(|&end| Some(end) != reading.passed) {
            self.ask(|arrival| Step::Renewed { end, arrival }).await?;
            reading.passed = Some(end);
        }
        Ok(())
    }

    async fn compare_by_key(
        &self,
        reading: &mut Reading<'_>,
        copy: Tuples,
        (job, layout): (&Job, &Arc<Layout>),
        plan: Arc<Plan>,
        seen: &mut Option<Seen>,
    ) -> Result {
        let (mut copy, index) = (copy.fuse(), &self.preparer.index);
        while !copy.is_done() {
            let (plan, shared) = (plan.clone(), index.clone());
            let spool = Arc::new(blocking(&*self.host, move || Spool::create(plan, &shared)).await?);
            let (mut adding, mut reported_at) = (VecDeque::new(), Instant::now());
            while !spool.is_full()
                && let Some(tuples) = copy.try_next().await?
            {
                let (spool, layout) = (spool.clone(), layout.clone());
                let class = job.class;
                adding.push_back(blocking(&*self.host, move || {
                    let add =
                        |tuple| spool.add(layout.key(&layout.fields(tuple)?), tuple).map_err(Stop::scratch);
                    class.run(|| tuples.iter().try_for_each(add))
                }));
                if adding.len() > self.workers
                    && let Some(oldest) = adding.pop_front()
                {
                    oldest.await?;
                }
                self.show_progress(job, &mut reported_at).await?;
            }
            try_join_all(adding).await?;
            let rows = spool.into_rows(index.clone(), self.host.clone(), self.workers, job.class);
            self.compare(reading, rows.boxed(), (job, layout), false, seen).await?;
        }
        Ok(())
    }

    async fn compare(
        &self,
        reading: &mut Reading<'_>,
        copy: Tuples,
        (job, layout): (&Job, &Arc<Layout>),
        are_new: bool,
        seen: &mut Option<Seen>,
    ) -> Result {
        let (host, preparer, shared) = (self.host.clone(), self.preparer.clone(), layout.clone());
        let mut arrivals = are_new.then(|| Arrivals::new(reading.estimated_rows, self.memory.filter_bytes));
        let are_new = &AtomicBool::new(are_new);
        let (wants_every_row, class) = (job.wants_every_row, job.class);
        let prepared = copy.map_ok(move |tuples| {
            let (preparer, layout) = (preparer.clone(), shared.clone());
            let are_new = are_new.load(Ordering::Relaxed);
            blocking(&*host, move || {
                let mut rows = class.run(|| preparer.rows(tuples, &layout, are_new))?;
                let keys = rows.rows.iter().map(|(key, _)| *key).collect_vec();
                if !wants_every_row && !are_new {
                    unchanged::remove_from(&mut rows);
                }
                if !wants_every_row && class != Class::Commit {
                    let bytes = rows.rows.len() * DISK_BYTES_PER_ROW + unchanged::new_data_bytes(&rows);
                    class.run(|| preparer.index.gate().pass(bytes as u64));
                }
                Ok((rows, keys))
            })
        });
        let mut prepared = prepared.try_buffered(self.workers).boxed();
        let (mut unchanged, mut reported_at) = (0, Instant::now());
        while let Some((mut rows, keys)) = prepared.try_next().await? {
            unchanged += (keys.len() - rows.rows.len()) as u64;
            if let Some(arrivals) = &mut arrivals {
                rows.doubt_absence(|key| !arrivals.insert(key));
                are_new.store(!arrivals.is_full(), Ordering::Relaxed);
            }
            if let Some(mut full) = seen.take_if(|seen| !seen.has_room_for(keys.len())) {
                // The table may have far more rows than records.
                self.report_scratch(reading, true).await?;
                let extend =
                    move || class.run(|| full.extend(keys.into_iter())).map(|()| full).map_err(Stop::scratch);
                *seen = Some(blocking(&*self.host, extend).await?);
            } else if let Some(seen) = seen {
                seen.extend(keys.into_iter()).map_err(Stop::scratch)?;
            }
            self.pass_renewal(reading).await?;
            if !rows.rows.is_empty() || rows.may_name_unwatched {
                self.send(Step::Table(job.table, TableStep::Rows(rows))).await?;
            }
            if unchanged > 0 && reported_at.elapsed() >= PROGRESS_INTERVAL {
                self.send(Step::Table(job.table, TableStep::Unchanged(unchanged))).await?;
                (unchanged, reported_at) = (0, Instant::now());
            }
        }
        self.send(Step::Table(job.table, TableStep::Unchanged(unchanged))).await
    }

    /// Walks some of the table's records beside the keys seen. A record that the copy has only just written may not be in the
    /// index yet, and says that there is one row. The index may then still show one that has been tidied away, so no
    /// higher count is trusted. If the table `has_key`, a row that was seen twice is still one.
    async fn recount(
        &self,
        job: &Job,
        keys: RangeInclusive<Key>,
        seen: &Sorted,
        removes_unseen: bool,
        has_key: bool,
    ) -> Result {
        let records = self.preparer.index.range(keys.clone()).map(|entry| -> Result<_> {
            let (key, bytes) = entry?;
            Ok((key, RowRecord::decode(&bytes)?.copies))
        });
        let seen = counts(seen, keys).map_ok(move |(key, count)| (key, if has_key { 1 } else { count }));
        let recounts = records.merge_join_by(seen, |record, seen| key_of(record).cmp(&key_of(seen)));
        let recounts = recounts.map(move |pair| {
            Ok(match pair {
                EitherOrBoth::Left(record) => Some((record?.0, 0)).filter(|_| removes_unseen),
                EitherOrBoth::Right(seen) => Some(seen?).filter(|&(_, count)| count != 1),
                EitherOrBoth::Both(record, seen) => {
                    let (record, seen) = (record?, seen?);
                    (record != seen || seen.1 != 1).then_some(seen)
                }
            })
        });
        self.send_all(job, recounts, TableStep::Recounts).await
    }

    async fn count_touched(&self, job: &Job, seen: &Sorted) -> Result {
        let table = job.table;
        let keys: Keys = self.ask(|keys| Step::Table(table, TableStep::Recounted(keys))).await?;
        let pairs = keys
            .map_ok(|key| (key, 0))
            .merge_join_by(counts(seen, table.records()), |key, seen| key_of(key).cmp(&key_of(seen)));
        let found = pairs.map(|pair| match pair {
            EitherOrBoth::Left(unseen) => unseen.map(Some),
            EitherOrBoth::Right(seen) => seen.map(|_| None),
            EitherOrBoth::Both(_, seen) => seen.map(Some),
        });
        self.send_all(job, found, TableStep::Counts).await
    }

    async fn send_all<T: Send + 'static>(
        &self,
        job: &Job,
        counts: impl Iterator<Item = Result<Option<T>>> + Send + 'static,
        step: fn(Vec<T>) -> TableStep,
    ) -> Result {
        let table = job.table;
        let mut chunks = blocking_chunks(self.host.clone(), job.class, counts, KEYS_PER_STEP).boxed();
        let mut sent_at = Instant::now();
        while let Some(counts) = chunks.try_next().await? {
            // An empty step shows that the copy has not stalled.
            if !counts.is_empty() || sent_at.elapsed() >= PATIENCE / 4 {
                self.send(Step::Table(table, step(counts))).await?;
                sent_at = Instant::now();
            }
        }
        Ok(())
    }

    async fn ask<T>(&self, step: impl FnOnce(oneshot::Sender<T>) -> Step) -> Result<T> {
        let (sender, answer) = oneshot::channel();
        self.send(step(sender)).await?;
        Ok(answer.await.map_err(|_| Deposed)?)
    }

    async fn send(&self, step: Step) -> Result {
        Ok(self.steps.send((self.reconciliation, step)).await.map_err(|_| Deposed)?)
    }
}

/// Each of these keys that was seen, in order, and how often.
fn counts(seen: &Sorted, keys: RangeInclusive<Key>) -> impl Iterator<Item = Result<(Key, u32)>> + use<> {
    let counts = seen.keys(keys).dedup_by_with_count(|a, b| matches!((a, b), (Ok(a), Ok(b)) if a == b));
    counts.map(|(count, key)| Ok((key.map_err(Stop::scratch)?, count.try_into().unwrap_or(u32::MAX))))
}

/// Errors sort first, so that no record is taken for unseen because its key could not be read.
fn key_of(entry: &Result<(Key, u32)>) -> Option<Key> {
    entry.as_ref().ok().map(|(key, _)| *key)
}
