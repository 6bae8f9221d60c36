//! A held tablet waits through deploys, and loses only what the clock takes.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bucketsync_model::{BatchBuilder, Catalog, Change, Era, Event, Holds, Row};
use bucketsync_rules::Plan;
use bucketsync_store::Store;
use bucketsync_stream::{Allowance, Hub, Progress, Session};
use bucketsync_wire::{Body, Encoding, Format};
use serde_json::{Value, json};

/// A definition's name, which is its prefix too, and its query.
type Definition = (&'static str, &'static str);

const NEWS: Definition = ("news", "SELECT * FROM news");
const PAY: Definition = ("pay", "SELECT * FROM pay");
const EDITED_NEWS: Definition = ("news", "SELECT id FROM news");
const EDITED_PAY: Definition = ("pay", "SELECT id FROM pay");
const REPLACED_PAY: Definition = ("wages", "SELECT id FROM pay");
const REBUILT_PAY: Definition = ("wages", "SELECT * FROM pay");

struct Node {
    hub: Arc<Hub>,
    _directory: tempfile::TempDir,
}

impl Node {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let hub = Hub::new(Store::open(directory.path(), Default::default()).unwrap(), Default::default());
        let node = Self { hub, _directory: directory };
        node.deploy(&[NEWS, PAY]);
        node.insert("1");
        node
    }

    fn publish(&self, fill: impl FnOnce(&mut BatchBuilder)) {
        let store = self.hub.store();
        let mut batch = BatchBuilder::new(store.published().max(Era::FIRST.start()));
        fill(&mut batch);
        store.apply(store.applied() + 1, &batch.finish(true, 0).unwrap().0).unwrap();
    }

    fn insert(&self, id: &str) {
        let row = Row { object_type: "t", object_id: id, subkey: id, data: "{}" };
        for bucket in ["news[]", "pay[]"] {
            self.publish(|batch| _ = batch.push(bucket, Change::Put { replaces: None }, &row, row.digest()));
        }
    }

    /// The buckets that it does not keep are dropped at once.
    fn deploy(&self, definitions: &[Definition]) {
        let entries = definitions.iter().map(|(name, query)| format!("  {name}: {{data: [{query}]}}\n"));
        let config = format!("bucket_definitions:\n{}", entries.collect::<String>());
        let (plan, earlier) =
            (Plan::compile(&config).unwrap(), self.hub.store().catalog().unwrap_or_default());
        let prefixes = plan.definitions().iter().map(|it| (it.fingerprint, it.name.clone())).collect();
        let (version, language_revision) = (earlier.version + 1, plan.revision() as u32);
        self.publish(|batch| {
            batch.event(Event::Activate(Catalog {
                version,
                config,
                language_revision,
                prefixes,
                ..Catalog::default()
            }));
            let gone = earlier.prefixes.values().filter(|it| definitions.iter().all(|(name, _)| name != it));
            gone.for_each(|prefix| batch.event(Event::DropBuckets { prefix: prefix.clone() }));
        });
        self.hub.store().flush().unwrap();
    }

    fn hold_news(&self) {
        self.publish(|batch| batch.event(Event::Hold(Holds(["news".into()].into()))));
    }

    fn connect(&self) -> Session {
        self.hub.open(serde_json::from_str("{}").unwrap(), Default::default()).unwrap()
    }
}

/// The first line of the checkpoint that the session completes next, if it does.
fn completed(session: &mut Session) -> Option<Value> {
    let mut body = Body::new(Format::Ndjson, Encoding::Identity);
    loop {
        let (bytes, reserve) = (usize::MAX, &mut |_| true);
        let allowance =
            Allowance { bytes, long_line_bytes: None, may_make_long_line: false, may_block: true, reserve };
        if session.advance(&mut body, allowance).unwrap() == Progress::Idle {
            break;
        }
    }
    let text = String::from_utf8(body.take().concat()).unwrap();
    assert!(text.lines().last()?.contains("checkpoint_complete"));
    Some(serde_json::from_str(text.lines().next()?).unwrap())
}

/// Its buckets that have rows.
fn served(session: &mut Session) -> Option<String> {
    let first = completed(session)?;
    let listed = first["checkpoint"]["buckets"].as_array().unwrap().iter().filter(|it| it["checksum"] != 0);
    Some(listed.map(|it| it["bucket"].as_str().unwrap()).collect())
}

#[test]
fn no_deploy_reaches_a_held_tablet_before_the_hold_ends() {
    let cases: [(&[_], _); 5] = [
        (&[NEWS], "news[]"),
        (&[NEWS, EDITED_PAY], "news[]pay[]"),
        (&[NEWS, REPLACED_PAY], "news[]"),
        (&[NEWS, REBUILT_PAY], "news[]"),
        (&[EDITED_NEWS, PAY], "news[]pay[]"),
    ];
    for (config, afterwards) in cases {
        let node = Node::new();
        let mut connected = node.connect();
        assert_eq!(served(&mut connected).unwrap(), "news[]pay[]");
        node.hold_news();
        node.deploy(config);
        let mut sessions = [connected, node.connect()];
        assert_eq!(sessions.each_mut().map(served), [None, None], "{config:?}");
        node.publish(|batch| batch.event(Event::Hold(Holds::default())));
        assert_eq!(sessions.each_mut().map(|it| served(it).unwrap()), [afterwards; 2]);
    }
}

/// A session that has a common bucket, the request of a tablet that has the same, and the end that is about to come due.
fn before_a_deadline() -> (Node, Session, Value, i64) {
    let query = "SELECT * FROM news WHERE who = ifnull(auth.user_id(), 0) AND until > now()";
    let config =
        format!("config: {{edition: 3}}\nstreams: {{s: {{auto_subscribe: true, query: '{query}'}}}}");
    let plan = Plan::compile(&config).unwrap();
    let prefixes = ["deadlines", "spares", "rows"].map(String::from);
    let catalog = Catalog {
        version: 2,
        config,
        language_revision: plan.revision() as u32,
        prefixes: plan.definitions().iter().map(|it| it.fingerprint).zip(prefixes.clone()).collect(),
        ..Catalog::default()
    };
    // A node goes by a deadline 5 s after it.
    let in_time = (0..5).find_map(|_| {
        let (node, now) = (Node::new(), SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64);
        node.publish(|batch| {
            batch.event(Event::Activate(catalog.clone()));
            for end in [now, now + 1000] {
                let buckets = ["deadlines[0]", "spares[0]", "rows[-1,0]", &format!("rows[{end},0]")];
                for (bucket, result) in buckets.into_iter().zip([-end, end, 0, 0]) {
                    let row =
                        Row { subkey: &end.to_string(), data: &format!("[{result}]"), ..Row::default() };
                    batch.push(bucket, Change::Put { replaces: None }, &row, row.digest());
                }
            }
        });
        let mut session = node.connect();
        let first = completed(&mut node.connect())?["checkpoint"].take();
        let buckets = first["buckets"].as_array()?.iter();
        let buckets =
            Vec::from_iter(buckets.map(|it| json!({"name": it["bucket"], "after": first["last_op_id"]})));
        (served(&mut session)? == "rows[-1,0]").then_some((node, session, json!({"buckets": buckets}), now))
    });
    in_time.unwrap()
}

#[test]
fn a_tablet_that_returns_in_a_hold_is_sent_no_spare_with_a_row_that_it_never_had() {
    for is_common in [true, false] {
        let (node, _, request, now) = before_a_deadline();
        node.publish(|batch| {
            let row = Row { object_id: "new", subkey: "new", data: "[0]", ..Row::default() };
            for bucket in
                [&*format!("rows[{},0]", now + 1000)].into_iter().chain(is_common.then_some("rows[-1,0]"))
            {
                batch.push(bucket, Change::Put { replaces: None }, &row, row.digest());
            }
        });
        node.publish(|batch| batch.event(Event::Hold(Holds(["rows".into()].into()))));
        let mut session =
            node.hub.open(serde_json::from_value(request.clone()).unwrap(), Default::default()).unwrap();
        let next = (0..600).find_map(|_| {
            std::thread::sleep(Duration::from_millis(100));
            completed(&mut session)
        });
        assert_eq!(next.unwrap()["checkpoint"]["last_op_id"], request["buckets"][0]["after"]);
    }
}

#[test]
fn a_tablet_whose_timed_grants_are_held_turns_to_their_spares_when_one_comes_due() {
    let (node, mut session, _, now) = before_a_deadline();
    node.publish(|batch| {
        batch.event(Event::Hold(Holds(["deadlines", "spares", "rows"].map(String::from).into())))
    });
    let next = (0..600).find_map(|_| {
        std::thread::sleep(Duration::from_millis(100));
        served(&mut session)
    });
    assert_eq!(next, Some(format!("rows[{},0]", now + 1000)));
    assert_eq!(served(&mut node.connect()), None, "a fresh tablet begins no download by a held lookup");
}

#[test]
fn a_session_that_opens_just_as_a_hold_ends_is_woken() {
    let node = Node::new();
    for _ in 0..300 {
        node.hold_news();
        let last_held = std::thread::scope(|scope| {
            let first = node.connect();
            scope.spawn(|| node.publish(|batch| batch.event(Event::Hold(Holds::default()))));
            std::iter::repeat_with(|| node.connect()).take_while(Session::is_held).last().unwrap_or(first)
        });
        assert!(!last_held.follower().changes().is_empty());
    }
}
