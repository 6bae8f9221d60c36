//! While one source is inside a commit, the others' checkpoints reach only the tablets for which they are whole.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bucketsync_model::{
    BatchBuilder, Catalog, Change, Era, Event, OpId, OpenSource, Row, WriteCheckpoint,
    write_checkpoint_bucket,
};
use bucketsync_rules::Plan;
use bucketsync_store::Store;
use bucketsync_stream::{Allowance, Error, Hub, Progress, Session};
use bucketsync_wire::{Body, Encoding, Format};
use rand::prelude::*;
use serde_json::{Value, json};

const CONFIG: &str = "config: {edition: 3}
streams:
  t: {auto_subscribe: true, query: SELECT * FROM t WHERE org IN (SELECT org FROM members WHERE who = auth.user_id())}";

/// What an entry leaves of the commit that its ops belong to.
#[derive(Clone, Copy, PartialEq)]
enum Commit {
    Begins,
    GoesOn,
    Ends,
}
use Commit::*;

struct Node {
    hub: Arc<Hub>,
    directory: tempfile::TempDir,
    last_id: OpId,
    open: Vec<u32>,
}

fn hub(directory: &tempfile::TempDir) -> Arc<Hub> {
    Hub::new(Store::open(directory.path(), Default::default()).unwrap(), Default::default())
}

impl Node {
    /// Ann reads org 1, Bob org 2, and Cat both.
    fn new() -> Self {
        let (directory, plan) = (tempfile::tempdir().unwrap(), Plan::compile(CONFIG).unwrap());
        let mut node =
            Self { hub: hub(&directory), directory, last_id: Era::FIRST.start(), open: Vec::new() };
        let prefixes =
            plan.definitions().iter().map(|it| it.fingerprint).zip(["members", "t"].map(Into::into));
        let (config, language_revision) = (CONFIG.into(), plan.revision() as u32);
        let mut batch = BatchBuilder::new(node.last_id);
        batch.event(Event::Activate(Catalog {
            config,
            language_revision,
            prefixes: prefixes.collect(),
            ..Catalog::default()
        }));
        node.publish(batch);
        for (who, org) in [("ann", 1), ("bob", 2), ("cat", 1), ("cat", 2)] {
            node.grant(who, org, Ends);
        }
        node
    }

    fn publish(&mut self, batch: BatchBuilder) {
        let (store, entry);
        (store, (entry, self.last_id)) = (self.hub.store(), batch.finish(true, 0).unwrap());
        store.apply(store.applied() + 1, &entry).unwrap();
    }

    /// Publishes an entry with one op of this source.
    fn write(&mut self, source: u32, bucket: &str, id: &str, data: &str, commit: Commit) {
        let mut batch = BatchBuilder::new(self.last_id);
        let row = Row { object_type: "t", object_id: id, subkey: id, data };
        batch.push(bucket, Change::Put { replaces: None }, &row, row.digest());
        self.open.retain(|it| *it != source);
        let others = self.open.iter().map(|&source| OpenSource {
            source,
            continues: true,
            touches_all: false,
            ops: Vec::new(),
            ..OpenSource::default()
        });
        let own = (commit != Ends).then(|| OpenSource {
            source,
            continues: commit == GoesOn,
            touches_all: false,
            ops: vec![(0, 1)],
            ..OpenSource::default()
        });
        batch.event(Event::Open(others.chain(own).collect()));
        self.open.extend((commit != Ends).then_some(source));
        self.publish(batch);
    }

    fn grant(&mut self, who: &str, org: u32, commit: Commit) {
        self.write(0, &format!("members[\"{who}\"]"), &org.to_string(), &format!("[{org}]"), commit);
    }

    /// Each org is on the shard of its number.
    fn insert(&mut self, org: u32, id: &str, commit: Commit) {
        self.write(org, &format!("t[{org}]"), id, "{}", commit);
    }

    fn restart(self) -> Self {
        let Self { hub: old, directory, last_id, open } = self;
        old.store().flush().unwrap();
        drop(old);
        Self { hub: hub(&directory), directory, last_id, open }
    }

    fn connect(&self, who: &str) -> Tablet {
        let request = serde_json::from_value(json!({"client_id": "c"})).unwrap();
        let session = self.hub.open(request, claims(who)).unwrap();
        Tablet { session, rows: Vec::new(), write_checkpoint: Value::Null }
    }
}

fn claims(who: &str) -> bucketsync_rules::JsonObject {
    serde_json::from_value(json!({"sub": who})).unwrap()
}

struct Tablet {
    session: Session,
    rows: Vec<String>,
    write_checkpoint: Value,
}

impl Tablet {
    /// The ids that it shows, if it completes a checkpoint. Like a server, it first tries a step that may not block.
    fn sync(&mut self) -> Option<String> {
        let (mut body, mut may_block) = (Body::new(Format::Ndjson, Encoding::Identity), false);
        loop {
            let (bytes, reserve) = (usize::MAX, &mut |_| true);
            let allowance =
                Allowance { bytes, long_line_bytes: None, may_make_long_line: false, may_block, reserve };
            if self.session.advance(&mut body, allowance).unwrap() == Progress::Idle {
                break;
            }
            may_block = true;
        }
        let text = String::from_utf8(body.take().concat()).unwrap();
        assert!(text.lines().last()?.contains("checkpoint_complete"));
        for line in text.lines().map(|it| serde_json::from_str::<BTreeMap<String, Value>>(it).unwrap()) {
            let (kind, line) = line.into_iter().next().unwrap();
            if kind == "checkpoint" || kind == "checkpoint_diff" {
                self.write_checkpoint = line["write_checkpoint"].clone();
            }
            let ops = line["data"].as_array().into_iter().flatten();
            self.rows.extend(ops.filter_map(|op| Some(op["object_id"].as_str()?.to_owned())));
        }
        self.rows.sort();
        Some(self.rows.concat())
    }

    fn is_woken(&self) -> bool {
        !self.session.follower().changes().is_empty()
    }
}

fn shown<const N: usize>(tablets: &mut [Tablet; N]) -> [String; N] {
    tablets.each_mut().map(|it| it.sync().unwrap_or("waits".into()))
}

#[test]
fn only_the_readers_of_a_touched_bucket_wait_for_its_commit() {
    let mut node = Node::new();
    let mut tablets = ["ann", "bob", "cat"].map(|it| node.connect(it));
    assert_eq!(shown(&mut tablets), ["", "", ""]);
    node.insert(1, "a", Begins);
    node.insert(2, "x", Ends);
    assert_eq!(shown(&mut tablets), ["waits", "x", "waits"]);
    assert_eq!(shown(&mut ["ann", "bob"].map(|it| node.connect(it))), ["waits", "x"]);
    let contents = |who| node.hub.contents(serde_json::from_str("{}").unwrap(), claims(who)).map(drop);
    assert!(matches!([contents("ann"), contents("bob")], [Err(Error::Held), Ok(())]));

    // The commit ends in a bucket that nobody reads.
    node.write(1, "t[9]", "b", "{}", Ends);
    assert_eq!(tablets.each_ref().map(Tablet::is_woken), [true, false, true]);
    assert_eq!([0, 2].map(|at| tablets[at].sync().unwrap()), ["a", "ax"]);
}

#[test]
fn a_touched_lookup_grants_nothing_until_its_commit_ends() {
    let mut node = Node::new();
    node.insert(2, "x", Ends);
    let mut tablets = ["ann", "bob"].map(|it| node.connect(it));
    assert_eq!(shown(&mut tablets), ["", "x"]);
    node.grant("ann", 2, Begins);
    node.insert(2, "y", Ends);
    assert_eq!(shown(&mut tablets), ["waits", "xy"]);
    node.grant("dan", 2, Ends);
    assert!(tablets[0].is_woken());
    assert_eq!(tablets[0].sync().unwrap(), "xy");
}

#[test]
fn a_restart_keeps_what_is_touched() {
    let mut node = Node::new();
    node.insert(1, "a", Begins);
    node = node.restart();
    node.write(1, "t[9]", "b", "{}", GoesOn);
    node.insert(2, "x", Ends);
    assert_eq!(shown(&mut ["ann", "bob"].map(|it| node.connect(it))), ["waits", "x"]);
}

#[test]
fn a_commit_whose_beginning_the_log_does_not_tell_has_touched_every_bucket() {
    let mut node = Node::new();
    node.write(1, "t[9]", "a", "{}", GoesOn);
    let mut tablets = [node.connect("bob")];
    assert_eq!(shown(&mut tablets), ["waits"]);
    node.write(1, "t[9]", "b", "{}", Ends);
    assert!(tablets[0].is_woken());
    assert_eq!(shown(&mut tablets), [""]);
}

#[test]
fn a_tablet_is_served_at_the_checkpoint_that_freed_it_even_if_it_is_touched_again() {
    // With many readers, the lookup is shared.
    for readers in [1, 20] {
        let mut node = Node::new();
        node.insert(2, "x", Ends);
        let mut tablets = Vec::from_iter((0..readers).map(|_| node.connect("ann")));
        let mut all_show = |ids: Option<&str>, write_checkpoint: Value| {
            for tablet in &mut tablets {
                assert_eq!((tablet.sync().as_deref(), &tablet.write_checkpoint), (ids, &write_checkpoint));
            }
        };
        all_show(Some(""), Value::Null);
        node.insert(1, "a", Begins);
        all_show(None, Value::Null);
        node.insert(1, "b", Ends);
        // None of these is in the checkpoint that frees Ann.
        node.grant("ann", 2, Ends);
        let record = "7".parse::<WriteCheckpoint>().unwrap().to_string();
        node.write(0, &write_checkpoint_bucket("ann", "c"), "", &record, Ends);
        node.insert(1, "c", Begins);
        all_show(Some("ab"), Value::Null);
        all_show(None, Value::Null);
        // A new stream may have seen a later checkpoint elsewhere.
        assert_eq!(node.connect("ann").sync(), None);
        node.insert(1, "d", Ends);
        all_show(Some("abcdx"), "7".into());
    }
}

#[test]
fn a_freeing_checkpoint_is_not_served_if_another_source_was_inside_a_commit_there() {
    let mut node = Node::new();
    let mut tablets = ["ann", "cat"].map(|it| node.connect(it));
    shown(&mut tablets);
    node.insert(1, "a", Begins);
    node.insert(2, "x", Begins);
    node.insert(1, "b", Ends);
    node.insert(1, "c", Begins);
    node.insert(2, "y", Ends);
    node.insert(1, "d", GoesOn);
    assert_eq!(shown(&mut tablets), ["ab", "waits"]);
    node.insert(1, "e", Ends);
    assert_eq!(shown(&mut tablets), ["abcde", "abcdexy"]);
}

/// The directory, which is source 0, grants orgs. Two shards insert rows into any org, in commits that overlap.
#[test]
fn every_checkpoint_that_a_tablet_completes_has_whole_commits() {
    const USERS: [&str; 3] = ["u0", "u1", "u2"];
    let (mut served_earlier, mut served_past_a_commit) = (0, 0);
    for seed in 0..60 {
        let (mut rng, mut node) = (StdRng::seed_from_u64(seed), Node::new());
        // One user has so many tablets that the lookup is shared.
        let users = [0, 1].into_iter().chain([2; 10]);
        let mut tablets = Vec::from_iter(users.map(|user| (user, node.connect(USERS[user]), None)));
        // For each source, its commits. Each write is an org, and a user or a row's id.
        let mut commits: [Vec<Vec<(u32, String)>>; 3] = Default::default();
        for step in 0..=60 {
            let is_last = step == 60;
            let sources = if is_last { node.open.clone() } else { vec![rng.random_range(0..3)] };
            for source in sources {
                let (org, own) = (rng.random_range(10..18), &mut commits[source as usize]);
                let is_open = node.open.contains(&source);
                own.extend((!is_open).then(Vec::new));
                let commit = if is_last || rng.random_bool(0.4) {
                    Ends
                } else if is_open {
                    GoesOn
                } else {
                    Begins
                };
                let what = if source == 0 {
                    USERS[rng.random_range(0..3)].into()
                } else {
                    format!("{step:02}{source}")
                };
                match source {
                    0 => node.write(
                        0,
                        &format!("members[\"{what}\"]"),
                        &step.to_string(),
                        &format!("[{org}]"),
                        commit,
                    ),
                    _ => node.write(source, &format!("t[{org}]"), &what, "{}", commit),
                }
                own.last_mut().unwrap().push((org, what));
            }
            if rng.random_bool(0.05) {
                node.hub.store().flush().unwrap();
            }
            for (user, tablet, last) in tablets.iter_mut().filter(|_| is_last || rng.random_bool(0.3)) {
                let rows_after = |counts: [usize; 3]| {
                    let writes = |source: usize| commits[source][..counts[source]].iter().flatten();
                    let is_granted = |org| writes(0).any(|it| it.0 == org && it.1 == USERS[*user]);
                    BTreeSet::from_iter(
                        writes(1).chain(writes(2)).filter(|it| is_granted(it.0)).map(|it| &it.1),
                    )
                };
                let whole =
                    [0, 1, 2].map(|it| commits[it].len() - usize::from(node.open.contains(&(it as u32))));
                // A thread of the node wakes the readers of a shared lookup, so their waking may still be to come.
                let deadline = Instant::now() + Duration::from_secs(60);
                let is_behind = is_last && BTreeSet::from_iter(&tablet.rows) != rows_after(whole);
                while is_behind && last.is_some() && !tablet.is_woken() && Instant::now() < deadline {
                    std::thread::sleep(Duration::from_millis(1));
                }
                let is_due = tablet.is_woken() || last.is_none();
                if is_due && tablet.sync().is_some() {
                    assert!(std::mem::replace(last, tablet.session.completed()) < *last, "seed {seed}");
                    served_earlier += usize::from(*last < Some(node.last_id));
                    served_past_a_commit += usize::from(!node.open.is_empty());
                }
                let shown = BTreeSet::from_iter(&tablet.rows);
                // Of a shard, it has every commit up to the last that it shows a row of.
                let had = |it: usize| {
                    commits[it]
                        .iter()
                        .rposition(|it| it.iter().any(|it| shown.contains(&it.1)))
                        .map_or(0, |it| it + 1)
                };
                let is_exact = (0..=whole[0]).any(|grants| rows_after([grants, had(1), had(2)]) == shown);
                assert!(
                    is_exact && had(1) <= whole[1] && had(2) <= whole[2],
                    "seed {seed}, step {step}: {shown:?}"
                );
                assert!(!is_last || shown == rows_after(whole), "seed {seed}: a tablet was left waiting");
            }
        }
    }
    assert!(served_earlier > 100 && served_past_a_commit > 1000, "{served_earlier}, {served_past_a_commit}");
}
