//! One function for each promise. Each is given a way to start a new source.

mod disasters;

use std::time::Duration;

use bucketsync_ingest::{Reply, Request, SourceRow, validate};
use bucketsync_rules::Plan;
use bucketsync_source_api::Severity;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub use self::disasters::drawn_disasters_take_no_published_commit_back_unasked;
use crate::history::{History, SYNCED};
use crate::{Disks, Leader, Migration, Row, Subject, Write};

const ROWS: u32 = 1500;

struct Run<S> {
    leader: Leader,
    subject: S,
    history: History,
    rng: SmallRng,
}

fn config<S: Subject>(tables: &[&str]) -> String {
    let definition = |table| {
        let data = format!("SELECT {} AS id, body FROM {table} WHERE list = bucket.list", S::KEY);
        format!("  {table}: {{parameters: SELECT request.user_id() AS list, data: [\"{data}\"]}}\n")
    };
    format!("bucket_definitions:\n{}", String::from_iter(tables.iter().map(definition)))
}

impl<S: Subject> Run<S> {
    /// With both tables filled, and a leader that has no config.
    async fn new(subject: S) -> Self {
        let seed = std::env::var("CONTRACT_SEED").map_or(1, |it| it.parse().unwrap());
        let mut run = Self {
            leader: Leader::new(Disks::holding(&[]), 1),
            subject,
            history: History::default(),
            rng: SmallRng::seed_from_u64(seed),
        };
        for table in SYNCED {
            run.migrate(Migration::Create(table)).await;
            run.fill(table, ROWS, 8).await;
        }
        run.lead_from(Disks::holding(&[]), 1);
        run
    }

    async fn synced(subject: S) -> Self {
        let run = Self::new(subject).await;
        run.leader.deploy(&config::<S>(&SYNCED)).await;
        run.settle().await;
        run
    }

    fn lead_from(&mut self, disks: std::sync::Arc<Disks>, incarnation: u64) {
        self.leader = Leader::new(disks, incarnation);
        self.leader.at_every_checkpoint_held_or_not(self.history.judge());
        self.lead();
    }

    fn lead(&mut self) {
        self.leader.lead_on(self.subject.source());
    }

    fn row(&mut self, body_bytes: usize) -> Row {
        let body = format!("{:08x}", self.rng.random::<u32>()).repeat(body_bytes / 8);
        Row { list: format!("list{}", self.rng.random_range(0..5)), body }
    }

    async fn commit(&mut self, writes: Vec<Write>) {
        self.history.commit(&writes);
        self.subject.commit(&writes).await;
    }

    async fn migrate(&mut self, migration: Migration) {
        self.history.migrate(migration);
        self.subject.migrate(migration).await;
    }

    async fn fill(&mut self, table: &'static str, rows: u32, body_bytes: usize) {
        let writes = (0..rows).map(|id| Write { table, id, row: Some(self.row(body_bytes)) }).collect();
        self.commit(writes).await;
    }

    /// Small transactions across the synced tables, in which a few rows are much the busiest.
    async fn write(&mut self, transactions: usize) {
        let tables = Vec::from_iter(SYNCED.into_iter().filter(|it| self.history.tables.contains_key(it)));
        for _ in 0..transactions {
            let mut writes = Vec::new();
            for _ in 0..self.rng.random_range(1..6) {
                let (table, most) = (
                    tables[self.rng.random_range(0..tables.len())],
                    if self.rng.random() { 5 } else { ROWS + 50 },
                );
                writes.push(Write {
                    table,
                    id: self.rng.random_range(0..most),
                    row: self.rng.random_bool(0.8).then(|| self.row(8)),
                });
            }
            self.commit(writes).await;
            tokio::time::sleep(Duration::from_millis(self.rng.random_range(0..4))).await;
        }
    }

    async fn deploy_under_writes(&mut self, tables: &[&str]) {
        let version = self.leader.begin_deploy(&config::<S>(tables)).await.version;
        for _ in 0..2000 {
            if self.leader.handle().status().config_version < version {
                self.write(5).await;
            }
        }
        assert_eq!(
            self.leader.handle().status().config_version,
            version,
            "a deploy waits for the writes to stop"
        );
    }

    /// A write checkpoint covers every earlier commit, unless that is held.
    async fn settle(&self) {
        self.leader.write_checkpoint("settle", None).await;
        let is_current = |may_be_held: bool| {
            let published = &self.leader.disks.model.lock().published;
            may_be_held && !published.holds.is_empty() || self.history.is_current(published)
        };
        assert!(is_current(true), "a write checkpoint came before an earlier commit");
        self.leader.until("the source's rows", async || is_current(false).then_some(())).await;
    }

    async fn finish(&mut self) {
        self.write(10).await;
        self.settle().await;
        let report = self.leader.verify(false).await;
        let rows = SYNCED.iter().flat_map(|it| self.history.tables.get(it)).map(|it| it.len() as u64).sum();
        assert_eq!((report.rows_differing, report.rows_checked, report.problems), (0, rows, Vec::new()));
    }
}

pub async fn a_first_copy_under_writes_is_exact_and_transactions_are_whole<S: Subject>(
    start: impl AsyncFn() -> S,
) {
    let mut run = Run::new(start().await).await;
    run.deploy_under_writes(&SYNCED).await;
    for _ in 0..10 {
        run.write(15).await;
        run.settle().await;
    }
    run.finish().await;
}

pub async fn a_new_leader_goes_on_from_any_entry<S: Subject>(start: impl AsyncFn() -> S) {
    let mut run = Run::synced(start().await).await;
    // The transaction takes several entries, and each leader is cut off after one of them.
    for is_first in [true, false] {
        run.leader.depose_when(|model| model.unpublished_ops() > 0);
        if is_first {
            run.fill("items", 3000, 1024).await;
        }
        run.leader.deposed().await;
        run.write(5).await;
        run.lead();
    }
    for _ in 0..8 {
        run.write(10).await;
        run.leader.stop().await;
        run.write(3).await;
        run.lead();
    }
    run.finish().await;
}

pub async fn a_deploy_adds_a_table_that_is_being_written<S: Subject>(start: impl AsyncFn() -> S) {
    let mut run = Run::new(start().await).await;
    run.deploy_under_writes(&["items"]).await;
    run.deploy_under_writes(&SYNCED).await;
    run.finish().await;
}

pub async fn migrations_never_show_a_state_that_the_source_did_not_have<S: Subject>(
    start: impl AsyncFn() -> S,
) {
    use Migration::{AddColumn, Create, Drop, Replace, Truncate};
    let mut run = Run::synced(start().await).await;
    // The second time, the stream meets each migration only after the catalog has shown them all.
    for (table, is_behind) in [("items", false), ("tags", true)] {
        if is_behind {
            run.settle().await;
            run.leader.stop().await;
        }
        for migration in [
            AddColumn(table),
            Truncate(table),
            Create("staged"),
            Replace { old: table, new: "staged" },
            Drop(table),
            Create(table),
        ] {
            run.migrate(migration).await;
            if let Create(table) = migration {
                run.fill(table, 200, 8).await;
            }
            run.write(10).await;
            if !is_behind {
                run.settle().await;
            }
        }
    }
    run.lead();
    run.finish().await;
}

pub async fn a_table_that_came_and_went_while_no_leader_read_is_not_overlooked<S: Subject>(
    start: impl AsyncFn() -> S,
) {
    let mut run = Run::synced(start().await).await;
    run.migrate(Migration::Drop("tags")).await;
    run.settle().await;
    run.leader.stop().await;
    run.migrate(Migration::Create("tags")).await;
    run.write(100).await;
    run.migrate(Migration::Drop("tags")).await;
    run.write(5).await;
    run.lead();
    run.settle().await;
    run.migrate(Migration::Create("tags")).await;
    run.finish().await;
}

pub async fn lost_changes_are_repaired_by_their_differences<S: Subject>(start: impl AsyncFn() -> S) {
    let mut run = Run::synced(start().await).await;
    run.leader.stop().await;
    let (ops, list) = (run.leader.ops(), run.history.tables["tags"][&2].list.clone());
    let changed = Write { table: "tags", id: 2, row: Some(Row { list, body: "changed".into() }) };
    run.commit(vec![Write { table: "items", id: 1, row: None }, changed]).await;
    run.subject.lose_changes().await;
    run.lead();
    run.settle().await;
    assert_eq!(run.leader.ops() - ops, 2);
    run.finish().await;
}

pub async fn a_restored_source_is_followed_back<S: Subject>(start: impl AsyncFn() -> S) {
    let mut run = Run::synced(start().await).await;
    run.leader.stop().await;
    run.subject.back_up().await;
    let backup = run.history.tables.clone();
    run.lead();
    run.write(10).await;
    run.settle().await;
    run.leader.stop().await;
    run.history.reset(backup);
    run.subject.restore().await;
    // Other transactions take the places of the lost ones.
    run.write(150).await;
    let ops = run.leader.ops();
    run.lead();
    run.leader.has_problem("bucketsync adopt").await;
    assert_eq!(run.leader.ops(), ops);
    run.leader.insist(Request::Adopt).await;
    run.finish().await;
}

pub async fn a_restore_that_loses_only_our_own_writes_needs_nobody<S: Subject>(start: impl AsyncFn() -> S) {
    let mut run = Run::synced(start().await).await;
    run.write(10).await;
    run.settle().await;
    run.leader.stop().await;
    run.subject.back_up().await;
    run.lead();
    run.settle().await;
    run.leader.stop().await;
    run.subject.restore().await;
    run.write(10).await;
    run.lead();
    run.finish().await;
}

pub async fn a_restore_to_just_before_an_unfinished_transaction_needs_nobody<S: Subject>(
    start: impl AsyncFn() -> S,
) {
    let mut run = Run::synced(start().await).await;
    run.leader.stop().await;
    run.subject.back_up().await;
    let backup = run.history.tables.clone();
    // With no leader running, the transaction is the first thing after the backup.
    run.leader.depose_when(|model| model.unpublished_ops() > 0);
    run.fill("items", 3000, 1024).await;
    run.lead();
    run.leader.deposed().await;
    run.history.reset(backup);
    run.subject.restore().await;
    run.lead();
    run.settle().await;
    run.finish().await;
}

pub async fn a_cold_start_from_old_disks_uses_no_id_twice<S: Subject>(start: impl AsyncFn() -> S) {
    let mut run = Run::synced(start().await).await;
    let backup = run.leader.disks.entries.lock().clone();
    run.write(20).await;
    run.settle().await;
    run.leader.stop().await;
    let lost = run.leader.disks.model.lock().published.checkpoint;
    run.lead_from(Disks::holding(&backup), 2);
    run.finish().await;
    let published = &run.leader.disks.model.lock().published;
    assert!(published.confirmed_incarnation.is_some() && published.lost_before > Some(lost));
}

pub async fn another_database_is_read_only_once_it_is_adopted<S: Subject>(start: impl AsyncFn() -> S) {
    let mut run = Run::synced(start().await).await;
    run.leader.stop().await;
    let ops = run.leader.ops();
    run.subject = start().await;
    for table in SYNCED {
        run.migrate(Migration::Create(table)).await;
        run.fill(table, 100, 8).await;
    }
    run.lead();
    run.leader.has_problem("bucketsync adopt").await;
    assert_eq!(run.leader.ops(), ops);
    run.leader.insist(Request::Adopt).await;
    run.finish().await;
}

pub async fn operators_can_validate_explain_verify_and_tear_down<S: Subject>(start: impl AsyncFn() -> S) {
    let mut run = Run::synced(start().await).await;
    let plan = Plan::compile(&config::<S>(&SYNCED)).unwrap();
    let findings = validate(&*run.subject.source(), Some(&plan)).await.unwrap();
    assert!(!findings.iter().any(|it| it.severity == Severity::Error), "{findings:#?}");

    let Reply::Row(report) =
        run.leader.insist(Request::ExplainRow { table: "items".into(), key: vec!["7".into()] }).await
    else {
        panic!("another reply")
    };
    let SourceRow::Present { buckets, .. } = &report.source else { panic!("{report:#?}") };
    assert_eq!(*buckets, Vec::from_iter(report.buckets.iter().map(|it| it.bucket.clone())));
    assert!(buckets[0].ends_with(&format!("[\"{}\"]", run.history.tables["items"][&7].list)), "{report:#?}");

    run.finish().await;
    run.leader.insist(Request::Teardown).await;
    run.leader.stopped_because("torn down").await;
    run.write(10).await;
    run.leader.deploy(&config::<S>(&SYNCED)).await;
    run.finish().await;
}
