//! Random migrations between random writes, singly and in pairs that undo each other, while leaders come and go and
//! configs are deployed and rolled back. Other transactions stay open or prepared across them, and Postgres crashes.
//!
//! Every transaction stamps a one-row table with its number. At every checkpoint, each definition that is not held must
//! serve what Postgres gave for its query at the end of that transaction. Now and then everything is undone, and no
//! definition may stay held, even after a rename.
//!
//! `MIGRATION_SEED` repeats a run's choices, and `MIGRATION_STEPS` makes it longer.

mod bindings;
mod draw;
mod rivals;
mod source;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_ingest::Request;
use bucketsync_testkit::{Postgres, PostgresBuilder};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::Value;

use self::draw::{DEFINITIONS, Draw, Migration};
use self::rivals::Rival;
use self::source::{Expected, History, Outcome, Rows, Source};
use crate::support::{Published, Rig, setting};

/// A number for each definition. Another gives it other buckets, and the same rows.
type Variants = [u32; DEFINITIONS.len()];

fn config(variants: Variants) -> String {
    let definitions = DEFINITIONS.iter().zip(variants).map(|((name, _, query), variant)| {
        let keyword = if query.contains("WHERE") { "AND" } else { "WHERE" };
        format!("  {name}:\n    data: [\"{query} {keyword} id > -1 - {variant}\"]\n")
    });
    format!(
        "bucket_definitions:\n  stamp:\n    data: [SELECT * FROM stamp]\n{}",
        String::from_iter(definitions)
    )
}

fn number(published: &Published) -> Option<usize> {
    let (_, stamp) = published.served("stamp").next().filter(|_| !published.is_held("stamp"))?;
    Some(stamp["number"].as_u64()? as usize)
}

fn served(published: &Published, definition: &str) -> Rows {
    let text = |value: &Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    let rows = published.served(definition).map(|(_, row)| {
        let values = row.as_object().unwrap().iter().filter(|(_, value)| !value.is_null());
        values.map(|(column, value)| (column.clone(), text(value))).collect()
    });
    rows.collect()
}

fn difference(definition: &str, number: usize, served: &Rows, expected: &Expected) -> String {
    let show = |a: &Rows, b: &Rows| {
        let rows =
            a.difference(b).take(3).map(|row| row.iter().map(|(name, value)| format!("{name}={value:.12} ")));
        rows.map(|row| format!("\n  {}", String::from_iter(row))).collect::<String>()
    };
    let (extra, missing) = (show(served, &expected.rows), show(&expected.rows, served));
    format!("`{definition}` is wrong at commit {number}\nextra:{extra}\nmissing:{missing}")
}

/// A checkpoint's number, and the rows of each definition that it does not hold.
type Checkpoint = (usize, [Option<Rows>; DEFINITIONS.len()]);

/// What has been published. It is judged once the history has every commit that it may hold.
#[derive(Default)]
struct Record {
    unjudged: Vec<Checkpoint>,
    /// The prefixes that are served, and all that have been.
    prefixes: (BTreeSet<String>, BTreeSet<String>),
    /// How often buckets were served again after a time on standby.
    rollbacks: u64,
}

impl Record {
    fn note(&mut self, published: &Published) {
        let active: BTreeSet<_> =
            published.catalog.iter().flat_map(|it| it.prefixes.values().cloned()).collect();
        let (earlier, all) = &mut self.prefixes;
        self.rollbacks += u64::from(active.difference(earlier).any(|prefix| all.contains(prefix)));
        all.extend(active.iter().cloned());
        *earlier = active;

        let rows = DEFINITIONS.map(|(name, ..)| (!published.is_held(name)).then(|| served(published, name)));
        self.unjudged.extend(number(published).map(|number| (number, rows)));
    }
}

#[derive(Default)]
struct Judge {
    compared: u64,
    last_number: usize,
}

impl Judge {
    fn judge(&mut self, (number, definitions): Checkpoint, history: &History) {
        assert!(
            std::mem::replace(&mut self.last_number, number) <= number,
            "a checkpoint went back to commit {number}"
        );
        for (((name, ..), served), expected) in DEFINITIONS.iter().zip(definitions).zip(&history[number]) {
            let Some(served) = served else { continue };
            self.compared += 1;
            let is_right = |it: &Expected| it.is_exactly(&served);
            let is_right = is_right(expected) || expected.next.as_deref().is_some_and(is_right);
            assert!(is_right, "{}", difference(name, number, &served, expected));
        }
    }
}

struct Run {
    rig: Rig,
    source: Source,
    draw: Draw,
    /// What would undo the migrations so far, the latest last.
    undos: Vec<String>,
    /// The configs that have been deployed, the latest last.
    configs: Vec<Variants>,
    is_down: bool,
    /// Each with the step at which it began.
    rivals: Vec<(u32, Rival)>,
    record: Arc<Mutex<Record>>,
    judge: Judge,
    lone_renames: u64,
}

impl Run {
    async fn transaction(&mut self) {
        self.source.has_rivals = !self.rivals.is_empty();
        self.source.begin().await;
        for _ in 0..self.draw.random.random_range(1..8) {
            let in_subtransaction = self.draw.random.random_ratio(1, 4);
            match self.draw.random.random_range(0..14) {
                0 => {
                    let migration = self.draw.migration();
                    if self.source.attempt(&migration.change, in_subtransaction).await == Outcome::Done {
                        self.undos.extend(migration.undo);
                    }
                }
                1 => {
                    if let Some(undo) = self.undos.pop()
                        && self.source.attempt(&undo, in_subtransaction).await == Outcome::Locked
                    {
                        self.undos.push(undo);
                    }
                }
                _ => _ = self.source.attempt(&self.draw.write(), in_subtransaction).await,
            }
        }
        self.note_published();
        self.source.commit().await;
    }

    fn note_published(&mut self) {
        if let Some(number) = number(&self.rig.disks.model.lock().published) {
            self.source.bindings.iter_mut().for_each(|it| it.note_published(number));
        }
    }

    /// About half of the numbered transactions have another open beside them.
    async fn overlap(&mut self, step: u32) {
        if self.rivals.len() < 3 && self.draw.random.random_ratio(1, 5) {
            self.rivals.push((step, Rival::begin(&self.rig.postgres, &mut self.draw, step).await));
        } else if !self.rivals.is_empty() && self.draw.random.random_ratio(1, 3) {
            let nth = self.draw.random.random_range(..self.rivals.len());
            self.end_rival(nth).await;
        }
    }

    async fn end_rival(&mut self, nth: usize) {
        let ((name, rival), commits) = (self.rivals.remove(nth), self.draw.random.random_ratio(7, 8));
        println!("rival {name} {}", if commits { "commits" } else { "rolls back" });
        rival.end(&self.source.client, commits).await;
        self.source.note_other_commit().await;
    }

    async fn end_rivals(&mut self) {
        while !self.rivals.is_empty() {
            self.end_rival(0).await;
        }
        self.source.has_rivals = false;
    }

    async fn crash(&mut self) {
        println!("Postgres crashes");
        self.rig.postgres_mut().crash().unwrap();
        self.rig.postgres_mut().restart().unwrap();
        self.rivals.retain(|(_, rival)| matches!(rival, Rival::Prepared(_)));
        self.source.client = self.rig.postgres.client().await.unwrap();
    }

    async fn upheaval(&mut self, step: u32) {
        let choice = self.draw.random.random_range(0..40);
        match choice {
            // Recovery loses what only an unread catalog could have shown.
            _ if self.draw.random.random_ratio(1, if self.is_down { 12 } else { 100 }) => self.crash().await,
            0..8 if self.is_down => self.start(),
            _ if self.is_down => {}
            0 | 1 => {
                println!("the leader stops");
                self.rig.stop().await;
                self.is_down = true;
            }
            2 | 6..9 => self.deploy(step).await,
            3 => {
                let Migration { change, undo } = self.draw.concurrent_migration();
                self.end_rivals().await;
                if self.source.run_alone(&change).await {
                    self.undos.extend(undo);
                }
            }
            4 | 5 => self.settle().await,
            9..20 => {}
            _ => tokio::time::sleep(Duration::from_millis(choice)).await,
        }
    }

    /// Changes a definition or two, or goes back to a config that may be on standby.
    async fn deploy(&mut self, step: u32) {
        let random = &mut self.draw.random;
        let back = random.random_range(0..3).min(self.configs.len() - 1);
        let mut variants = self.configs[self.configs.len() - 1 - back];
        for _ in 0..if back == 0 { 2 } else { 0 } {
            variants[random.random_range(..DEFINITIONS.len())] = step;
        }
        let config = config(variants);
        // While a name is missing, the first is refused and the second stays pending.
        let request = if random.random() {
            Request::Deploy { config }
        } else {
            Request::DeployBeforeMigration { config }
        };
        let is_taken = self.rig.ask(request).await.is_ok();
        println!("a deploy of {variants:?}, taken: {is_taken}");
        self.configs.extend(is_taken.then_some(variants));
    }

    fn start(&mut self) {
        println!("a leader starts");
        self.rig.lead();
        self.is_down = false;
    }

    /// Undoes all that can be undone. Ingest has then seen every name, so it must follow a rename that comes alone.
    async fn settle(&mut self) {
        self.end_rivals().await;
        self.source.begin().await;
        while let Some(undo) = self.undos.pop() {
            self.source.attempt(&undo, false).await;
        }
        self.source.commit().await;
        self.until_settled().await;

        let Migration { change, undo } = self.draw.rename();
        self.source.begin().await;
        if self.source.attempt(&change, self.draw.random.random()).await == Outcome::Done {
            self.undos.extend(undo);
            self.lone_renames += 1;
        }
        self.note_published();
        self.source.commit().await;
        self.until_settled().await;
        // Most migrations would fail under the new name.
        if self.draw.random.random()
            && let Some(undo) = self.undos.pop()
        {
            self.source.begin().await;
            self.source.attempt(&undo, true).await;
            self.source.commit().await;
        }
    }

    /// Exactly the definitions whose names do not resolve must come to be held.
    async fn until_settled(&mut self) {
        println!("settling");
        let history = &self.source.history;
        let (last, expected) = (history.len() - 1, &history[history.len() - 1]);
        let is_settled = |published: &Published| {
            number(published) == Some(last)
                && DEFINITIONS.iter().zip(expected).all(|((name, ..), it)| {
                    it.is_dropped || it.followed.is_some() || published.is_held(name) != it.resolves
                })
        };
        let is_over = async || {
            let is_settled = is_settled(&self.rig.disks.model.lock().published);
            let unjudged = std::mem::take(&mut self.record.lock().unjudged);
            unjudged.into_iter().for_each(|checkpoint| self.judge.judge(checkpoint, history));
            is_settled.then_some(())
        };
        self.rig.until("every hold to end", is_over).await;
        let published = &self.rig.disks.model.lock().published;
        for ((definition, ..), expected) in DEFINITIONS.iter().zip(expected) {
            let served = served(published, definition);
            let is_right = expected.is_exactly(&served) || published.is_held(definition);
            assert!(is_right, "{}", difference(definition, last, &served, expected));
        }
    }

    fn judge(&mut self) {
        let unjudged = std::mem::take(&mut self.record.lock().unjudged);
        unjudged.into_iter().for_each(|checkpoint| self.judge.judge(checkpoint, &self.source.history));
    }
}

async fn migrate_at_random(postgres: PostgresBuilder) {
    let seed = setting("MIGRATION_SEED").unwrap_or_else(rand::random);
    let postgres = postgres.setting("max_prepared_transactions", "3").start().unwrap();
    let has_schemas =
        postgres.sql("SELECT to_regclass('pg_publication_namespace') IS NOT NULL").unwrap() == "t";
    let draw = Draw::new(StdRng::seed_from_u64(seed), has_schemas);
    println!("MIGRATION_SEED={seed}\n{}", draw.schema());
    let mut rig = Rig::on(postgres, &draw.schema());
    rig.options.standby_time = Duration::from_secs(3600);
    rig.change_leader().await;
    let configs = vec![Variants::default()];
    rig.deploy(&config(configs[0])).await;
    let source = Source::new(rig.postgres.client().await.unwrap()).await;
    let record = Arc::<Mutex<Record>>::default();
    let shared = record.clone();
    rig.at_every_checkpoint_held_or_not(move |published| shared.lock().note(published));

    let (undos, rivals, judge) = Default::default();
    let mut run =
        Run { rig, source, draw, undos, configs, is_down: false, rivals, record, judge, lone_renames: 0 };
    let steps = setting("MIGRATION_STEPS").unwrap_or(400);
    for step in 1..=steps {
        run.transaction().await;
        run.upheaval(step as u32).await;
        run.overlap(step as u32).await;
        run.judge();
    }
    if run.is_down {
        run.start();
    }
    run.settle().await;
    let (compared, rollbacks) = (run.judge.compared, run.record.lock().rollbacks);
    let followed = run.lone_renames;
    println!("{compared} comparisons, {followed} renames to follow, {rollbacks} rollbacks to a standby");
    assert!(compared > steps / 10, "hardly a checkpoint was judged");
    assert!(followed > 0, "no rename had to be followed");
}

#[tokio::test(flavor = "multi_thread")]
async fn every_checkpoint_has_the_sources_rows() {
    migrate_at_random(Postgres::builder()).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Postgres 14"]
async fn every_checkpoint_has_the_rows_of_postgres_14() {
    migrate_at_random(Postgres::builder().version(14)).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Postgres 15"]
async fn every_checkpoint_has_the_rows_of_postgres_15() {
    migrate_at_random(Postgres::builder().version(15)).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Postgres 18"]
async fn every_checkpoint_has_the_rows_of_postgres_18() {
    migrate_at_random(Postgres::builder().version(18)).await;
}
