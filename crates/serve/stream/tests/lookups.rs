//! Sessions that share lookups and follow only their changes, against `explain`, which reads every row each time.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_model::{BatchBuilder, Catalog, Change, Era, Event, OpId, Replaced, Row};
use bucketsync_rules::{DefinitionKind, JsonObject, Plan};
use bucketsync_store::Store;
use bucketsync_stream::{Allowance, Error, Hub, Limits, Progress, Session};
use bucketsync_wire::{Body, Encoding, Format, StreamRequest};
use futures::FutureExt;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(60);

/// One lookup, nested ones, one that reads a lookup twice, one that leads to the same buckets as the first at another priority,
/// and a tree and a denial that share lookups and buckets with those.
const CONFIG: &str = "
config: {edition: 3}
streams:
  direct:
    query: SELECT * FROM a WHERE x IN (SELECT x FROM one WHERE k = auth.user_id())
  nested:
    query: SELECT * FROM b WHERE x IN (SELECT x FROM two WHERE k IN (SELECT x FROM three WHERE k = auth.user_id()))
  deep:
    query: SELECT * FROM c WHERE x IN (SELECT x FROM four WHERE k IN (SELECT x FROM five WHERE k IN (SELECT x FROM six WHERE k = auth.user_id())))
  twice:
    query: SELECT * FROM d WHERE x IN (SELECT x FROM two WHERE k IN (SELECT x FROM two WHERE k = auth.user_id()))
  asked:
    priority: 1
    accept_potentially_dangerous_queries: true
    query: SELECT * FROM a WHERE x IN (SELECT x FROM one WHERE k = subscription.parameter('k'))
  tree:
    query: SELECT * FROM b WHERE x IN (WITH RECURSIVE r AS (SELECT x FROM three WHERE k = auth.user_id() UNION SELECT two.x FROM two JOIN r ON two.k = r.x) SELECT x FROM r)
  denied:
    query: SELECT * FROM b WHERE x IN (SELECT x FROM one WHERE k = auth.user_id()) AND NOT EXISTS (SELECT 1 FROM seven WHERE k = auth.user_id() AND seven.x = b.x)
";

/// Each bucket's priority and subscriptions.
type Granted = BTreeMap<String, (u64, BTreeSet<u64>)>;

struct Node {
    hub: Arc<Hub>,
    /// The prefixes of the lookups' buckets.
    lookups: Vec<String>,
    /// Each row's live PUT, and its first.
    rows: HashMap<(String, u32), (Replaced, OpId)>,
    _directory: tempfile::TempDir,
}

impl Node {
    fn new(limits: Limits) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let hub = Hub::new(Store::open(directory.path(), Default::default()).unwrap(), limits);
        let plan = Plan::compile(CONFIG).unwrap();
        let prefixed = || plan.definitions().iter().enumerate().map(|(at, each)| (each, format!("d{at}#t")));
        let mut batch = BatchBuilder::new(Era::FIRST.start());
        batch.event(Event::Activate(Catalog {
            joins: Default::default(),
            seals: Default::default(),
            fit: Default::default(),
            layout: Default::default(),
            version: 1,
            config: CONFIG.into(),
            language_revision: plan.revision() as u32,
            prefixes: prefixed().map(|(each, prefix)| (each.fingerprint, prefix)).collect(),
        }));
        hub.store().apply(1, &batch.finish(true, 0).unwrap().0).unwrap();
        let lookups = prefixed()
            .filter(|(each, _)| each.kind == DefinitionKind::Lookup)
            .map(|(_, prefix)| prefix)
            .collect();
        Self { hub, lookups, rows: HashMap::new(), _directory: directory }
    }

    /// Each change names a lookup, its key, a row, and the row's result unless it is deleted.
    fn commit(&mut self, changes: impl IntoIterator<Item = (usize, u32, u32, Option<u32>)>) {
        let store = self.hub.store();
        let mut batch = BatchBuilder::new(store.published());
        for (lookup, key, id, result) in changes {
            let (bucket, subkey) = (format!(r#"{}["{key}"]"#, self.lookups[lookup]), id.to_string());
            let data = result.map_or(String::new(), |result| format!(r#"["{result}"]"#));
            let (row, old) = (
                Row { subkey: &subkey, data: &data, ..Row::default() },
                self.rows.remove(&(bucket.clone(), id)),
            );
            if result.is_some() {
                let op =
                    batch.push(&bucket, Change::Put { replaces: old.map(|old| old.0) }, &row, row.digest());
                let put = Replaced { id: op, digest: row.digest(), size: row.size() };
                self.rows.insert((bucket, id), (put, old.map_or(op, |old| old.1)));
            } else if let Some((replaces, born)) = old {
                batch.push(&bucket, Change::Remove { replaces, born }, &row, row.digest());
            }
        }
        store.apply(store.applied() + 1, &batch.finish(true, 0).unwrap().0).unwrap();
    }

    /// Gives these rows to every lookup's `key`.
    fn fill(&mut self, key: u32, ids: Range<u32>, result: fn(u32) -> u32) {
        self.commit(
            (0..self.lookups.len())
                .flat_map(|lookup| ids.clone().map(move |id| (lookup, key, id, Some(result(id))))),
        );
    }

    fn expected(&self, (request, claims): (StreamRequest, JsonObject)) -> Granted {
        let mut granted = Granted::new();
        let subscriptions = request.streams.subscriptions.into_iter();
        let subscriptions =
            subscriptions.map(|it| (it.stream, it.parameters, it.override_priority)).collect();
        let (parameters, defaults) = (request.parameters, request.streams.include_defaults);
        let asker = bucketsync_rules::Asker { claims, parameters, defaults, subscriptions };
        for grant in self.hub.explain(&asker, bucketsync_model::OpId::MAX).unwrap() {
            let (priority, subscriptions) =
                granted.entry(grant.bucket).or_insert((u64::MAX, BTreeSet::new()));
            *priority = u64::from(grant.why.priority).min(*priority);
            subscriptions.insert(json!(grant.why.reference)["sub"].as_u64().unwrap());
        }
        granted
    }

    fn connect(&self, (request, claims): (StreamRequest, JsonObject)) -> Tablet {
        let mut tablet = Tablet {
            session: self.hub.open(request, claims).unwrap(),
            granted: Granted::new(),
            partial_completions: 0,
            errors: Vec::new(),
        };
        tablet.sync().unwrap();
        tablet
    }
}

fn asking(user: u32, streams: &[&str]) -> (StreamRequest, JsonObject) {
    let subscriptions: Vec<_> =
        streams.iter().map(|name| json!({"stream": name, "parameters": {"k": "1"}})).collect();
    let request = serde_json::from_value(json!({"streams": {"subscriptions": subscriptions}})).unwrap();
    (request, [("sub".to_owned(), user.to_string().into())].into_iter().collect())
}

struct Tablet {
    session: Session,
    granted: Granted,
    partial_completions: usize,
    /// Those of the last whole checkpoint.
    errors: Vec<Value>,
}

impl Tablet {
    fn sync(&mut self) -> Result<(), Error> {
        let (mut body, mut progress) = (Body::new(Format::Ndjson, Encoding::Identity), Progress::More);
        while progress != Progress::Idle {
            let may_block = self.session.is_catching_up();
            let allowance = Allowance {
                bytes: usize::MAX,
                long_line_bytes: None,
                may_make_long_line: false,
                may_block,
                reserve: &mut |_| true,
            };
            progress = self.session.advance(&mut body, allowance)?;
        }
        for line in serde_json::Deserializer::from_slice(&body.take().concat()).into_iter::<Value>() {
            let line = line.unwrap();
            self.partial_completions += usize::from(line.get("partial_checkpoint_complete").is_some());
            let list = |pointer| line.pointer(pointer).into_iter().flat_map(|list| list.as_array().unwrap());
            if line.get("checkpoint").is_some() {
                self.granted.clear();
                self.errors = list("/checkpoint/streams")
                    .flat_map(|it| it["errors"].as_array().unwrap().clone())
                    .collect();
            }
            for lost in list("/checkpoint_diff/removed_buckets") {
                assert!(self.granted.remove(lost.as_str().unwrap()).is_some());
            }
            for entry in list("/checkpoint/buckets").chain(list("/checkpoint_diff/updated_buckets")) {
                if bucketsync_model::Branch::of_bookmark(entry["bucket"].as_str().unwrap()).is_some() {
                    continue;
                }
                let subscriptions = entry["subscriptions"]
                    .as_array()
                    .unwrap()
                    .iter()
                    .map(|each| each["sub"].as_u64().unwrap());
                let how = (entry["priority"].as_u64().unwrap_or(3), subscriptions.collect());
                self.granted.insert(entry["bucket"].as_str().unwrap().into(), how);
            }
        }
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn each_checkpoint_has_the_grants_of_its_own_rows_while_large_shared_lookups_change() {
    follow_random_changes(24, 0..200).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn each_checkpoint_has_the_grants_of_its_own_rows_while_many_small_lookups_change() {
    follow_random_changes(12, 0..70).await;
}

/// Each lookup starts with these `rows`. The last ten of them change, and so do fifteen more.
async fn follow_random_changes(tablets: usize, rows: Range<u32>) {
    const ASKED: [&[&str]; 12] = [
        &["direct"],
        &["nested"],
        &["direct", "direct"],
        &["direct", "nested", "asked"],
        &["deep"],
        &["deep", "deep"],
        &["twice"],
        &["nested", "twice"],
        &["tree"],
        &["denied"],
        &["deep", "tree"],
        &["nested", "denied"],
    ];
    let (mut node, mut random) = (Node::new(Limits::default()), StdRng::seed_from_u64(14));
    (0..3).for_each(|key| node.fill(key, rows.clone(), |id| if id < 60 { 100 + id } else { id % 3 }));
    (100..160).for_each(|key| node.fill(key, 0..1, |_| 30));
    let mut expected = BTreeMap::new();
    let mut note = |node: &Node| {
        expected.insert(node.hub.store().published(), ASKED.map(|streams| node.expected(asking(0, streams))))
    };
    note(&node);

    let (last, end) = tokio::sync::watch::channel(None::<[Granted; ASKED.len()]>);
    let follow = |kind: usize| {
        let (mut tablet, mut end) = (node.connect(asking(0, ASKED[kind])), end.clone());
        tokio::spawn(async move {
            let mut seen = Vec::new();
            while end.borrow_and_update().as_ref().is_none_or(|last| last[kind] != tablet.granted) {
                tokio::select! {
                    () = tablet.session.changed() => tablet.sync().unwrap(),
                    _ = end.changed() => {}
                }
                seen.push((kind, tablet.session.completed().unwrap(), tablet.granted.clone()));
            }
            seen
        })
    };
    let tablets: Vec<_> = (0..tablets).map(|number| follow(number % ASKED.len())).collect();
    for commit in 0..1500 {
        let change = |_| {
            let result = random.random_bool(0.6).then(|| random.random_range(0..40));
            (
                random.random_range(0..node.lookups.len()),
                random.random_range(0..3),
                random.random_range(rows.end - 10..rows.end + 15),
                result,
            )
        };
        let changes: Vec<_> = (0..=commit % 3).map(change).collect();
        node.commit(changes);
        note(&node);
        if commit % 200 >= 198 {
            node.hub.store().flush().unwrap();
        }
    }
    last.send(expected.values().next_back().cloned()).unwrap();
    let seen = timeout(PATIENCE, futures::future::try_join_all(tablets))
        .await
        .expect("every change wakes")
        .unwrap()
        .concat();
    assert!(seen.len() > 100);
    for (kind, checkpoint, granted) in seen {
        assert_eq!(granted, expected[&checkpoint][kind], "{:?} at {checkpoint}", ASKED[kind]);
    }
}

#[tokio::test]
async fn changes_at_every_level_of_nested_lookups_are_followed_without_working_out_all_buckets() {
    let (mut node, mut random) = (Node::new(Limits::default()), StdRng::seed_from_u64(15));
    node.fill(0, 100..200, |id| id);
    (100..200).for_each(|key| node.fill(key, 0..1, |_| 7));
    let streams: [&[&str]; 2] = [&["nested"], &["deep"]];
    (100..200).for_each(|key| node.commit((0..node.lookups.len()).map(|lookup| (lookup, key, 1, Some(key)))));
    let mut tablets = streams.map(|streams| node.connect(asking(0, streams)));
    let mut sizes = BTreeSet::new();
    for _ in 0..500 {
        let change = |_| {
            let (lookup, result) = (random.random_range(0..node.lookups.len()), random.random_range(0..9));
            (
                lookup,
                random.random_range(0..8),
                random.random_range(0..3),
                random.random_bool(0.5).then_some(result),
            )
        };
        let changes: Vec<_> = (0..12).map(change).collect();
        node.commit(changes);
        for (tablet, streams) in tablets.iter_mut().zip(streams) {
            tablet.sync().unwrap();
            assert_eq!(tablet.granted, node.expected(asking(0, streams)), "{streams:?}");
            sizes.insert(tablet.granted.len());
        }
    }
    assert!(sizes.len() > 5);
    assert_eq!(node.hub.stats().resolutions, 2);

    // They follow just the lookups that new sessions would.
    let followed = node.hub.shared_bytes();
    drop(tablets);
    let _new = streams.map(|streams| node.connect(asking(0, streams)));
    assert_eq!(node.hub.shared_bytes(), followed);
}

#[tokio::test]
async fn only_a_change_of_results_wakes_the_readers_and_the_last_of_them_frees_the_lookup() {
    let mut node = Node::new(Limits::default());
    (0..2).for_each(|key| node.fill(key, 0..1000, |id| id % 10));
    let [same, mut other] = [0, 1].map(|user| node.connect(asking(user, &["direct"])));
    node.fill(0, 1000..1001, |_| 7);
    // One thread takes the changes in order, so it has then been through the one above.
    node.fill(1, 1000..1001, |_| 10);
    timeout(PATIENCE, other.session.changed()).await.unwrap();
    assert!(same.session.changed().now_or_never().is_none());
    other.sync().unwrap();
    assert_eq!((same.granted.len(), other.granted.len()), (10, 11));

    drop((same, other));
    let freed = async {
        while node.hub.shared_bytes() > 0 {
            tokio::task::yield_now().await;
        }
    };
    timeout(PATIENCE, freed).await.unwrap();
}

#[tokio::test]
async fn limits_hold_for_a_shared_lookup_that_grows_but_not_for_one_that_only_passes_through() {
    for limits in
        [Limits { lookup_results: 12, ..Limits::default() }, Limits { buckets: 12, ..Limits::default() }]
    {
        let mut node = Node::new(limits);
        node.fill(0, 0..1000, |id| id % 10);
        let mut tablet = node.connect(asking(0, &["direct"]));
        node.fill(0, 0..1000, |id| 10 + id % 12);
        tablet.sync().unwrap();
        assert_eq!((tablet.granted.len(), &tablet.granted), (12, &node.expected(asking(0, &["direct"]))));
        node.fill(0, 0..1, |_| 99);
        tablet.sync().unwrap();
        assert_eq!((tablet.granted.len(), tablet.errors.len()), (0, 1));
    }
}

#[tokio::test]
async fn a_subscription_that_grows_too_large_fails_alone_and_operators_are_told() {
    let mut node = Node::new(Limits { buckets: 20, ..Limits::default() });
    node.fill(0, 0..10, |id| id);
    node.fill(1, 0..2, |id| 100 + id);
    let request = || asking(0, &["direct", "asked"]);
    let mut tablet = node.connect(request());
    assert_eq!((tablet.granted.len(), node.hub.limit_warnings()), (12, Vec::new()));

    node.fill(0, 10..15, |id| id);
    tablet.sync().unwrap();
    let near = r#"a tablet of user "0" is near a limit, with 17 of 20 buckets; stream `direct` takes the most, by the query on line 5"#;
    assert_eq!(node.hub.limit_warnings(), [near]);

    // It is the small one that passes the limit.
    node.fill(0, 15..19, |id| id);
    tablet.sync().unwrap();
    let message = "stream `direct` takes this user over the limit of 20 buckets, by the query on line 5";
    for tablet in [&tablet, &node.connect(request())] {
        assert_eq!(tablet.errors, [json!({"subscription": 0, "message": message})]);
        assert_eq!((tablet.granted.len(), &tablet.granted), (2, &node.expected(request())));
    }
    assert_eq!(node.hub.limit_warnings()[1], format!(r#"a subscription of user "0" has failed: {message}"#));

    node.commit([(0, 1, 0, None)]);
    tablet.sync().unwrap();
    assert_eq!(tablet.granted.len(), 1);
    let fresh = node.connect(request());
    assert_eq!((fresh.granted.len(), fresh.errors.len()), (20, 0));
}

#[tokio::test]
async fn a_lookup_with_too_much_text_is_refused_without_being_read_whole() {
    // These limits allow 3.2 MB.
    let node = Node::new(Limits { buckets: 500, lookup_results: 500, ..Limits::default() });
    let (store, bucket) = (node.hub.store(), format!(r#"{}["0"]"#, node.lookups[0]));
    let mut batch = BatchBuilder::new(store.published());
    for id in 0..400 {
        let (subkey, data) = (id.to_string(), format!(r#"["{id}{}"]"#, "x".repeat(100_000)));
        let row = Row { subkey: &subkey, data: &data, ..Row::default() };
        batch.push(&bucket, Change::Put { replaces: None }, &row, row.digest());
    }
    let mut tablet = node.connect(asking(0, &["direct"]));
    store.apply(store.applied() + 1, &batch.finish(true, 0).unwrap().0).unwrap();
    tablet.sync().unwrap();
    let error = tablet.errors[0].to_string();
    assert!(error.contains("steps to work out buckets"), "{error}");
    assert!(node.hub.shared_bytes() < 4 << 20, "{} bytes were read", node.hub.shared_bytes());
}

#[tokio::test]
async fn a_priority_is_completed_although_its_round_is_given_up_after_its_last_line() {
    let mut node = Node::new(Limits::default());
    (0..2).for_each(|key| node.fill(key, 0..1, if key == 0 { |_| 5 } else { |_| 6 }));
    let urgent = node.expected(asking(0, &["asked"])).into_keys().next().unwrap();
    let store = node.hub.store().clone();
    let mut batch = BatchBuilder::new(store.published());
    for id in (0..1000).map(|id| id.to_string()) {
        let row = Row { object_type: "a", object_id: &id, subkey: "", data: "{}" };
        batch.push(&urgent, Change::Put { replaces: None }, &row, row.digest());
    }
    store.apply(store.applied() + 1, &batch.finish(true, 0).unwrap().0).unwrap();

    let (request, claims) = asking(0, &["direct", "asked"]);
    let (mut session, mut text) = (node.hub.open(request, claims).unwrap(), String::new());
    for gained in 100.. {
        let mut body = Body::new(Format::Ndjson, Encoding::Identity);
        let reserve = &mut |_| true;
        let step = Allowance {
            bytes: 1,
            long_line_bytes: None,
            may_make_long_line: false,
            may_block: true,
            reserve,
        };
        let progress = session.advance(&mut body, step).unwrap();
        text += &String::from_utf8(body.take().concat()).unwrap();
        if progress == Progress::Idle {
            break;
        }
        node.commit([(0, 0, gained, Some(gained))]);
    }
    assert!(text.contains("checkpoint_diff"), "the round was not given up");
    assert!(text.contains("partial_checkpoint_complete"));
}

#[tokio::test]
async fn a_change_to_priority_0_alone_gets_a_partial_completion() {
    for priority in [0, 1] {
        let mut node = Node::new(Limits::default());
        node.fill(0, 0..1, |_| 5);
        let (mut request, claims) = asking(0, &["direct", "asked"]);
        request.streams.subscriptions[1].override_priority = Some(priority);
        let mut tablet = node.connect((request, claims));
        node.fill(1, 0..1, |_| 6);
        tablet.sync().unwrap();
        assert_eq!((tablet.granted.len(), tablet.partial_completions), (2, usize::from(priority == 0)));
    }
}
