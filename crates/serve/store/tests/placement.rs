//! However buckets are granted, those that are read together come to lie together, and keep their rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use bucketsync_model::{BatchBuilder, Catalog, Change, Era, Event, OpId, Row};
use bucketsync_store::{BucketKey, Follower, Options, Prefetched, Store};
use tempfile::TempDir;

const DEPOTS: u32 = 60;
const VANS_PER_DEPOT: u32 = 50;
const USERS: u32 = 2 * DEPOTS;

struct Node {
    store: Arc<Store>,
    home: TempDir,
    last_id: OpId,
    time_ms: u64,
    /// Each bucket's rows, in the order of their ops.
    rows: BTreeMap<String, Vec<String>>,
}

fn options() -> Options {
    Options { group_from_bytes: 0, seed: Some(1), ..Options::default() }
}

fn van(number: u32) -> String {
    format!("van#1[{number}]")
}

/// Each of a depot's two users reads 40 of its vans.
fn vans_of(user: u32) -> impl Iterator<Item = u32> {
    (0..40).map(move |nth| user / 2 * VANS_PER_DEPOT + user % 2 * 10 + nth)
}

impl Node {
    fn new() -> Self {
        let home = TempDir::new().unwrap();
        let store = Store::open(&home, options()).unwrap();
        Self { store, home, last_id: Era::FIRST.start(), time_ms: 1, rows: BTreeMap::new() }
    }

    /// Adds rows, each given as its bucket, table and data, and flushes.
    fn insert(&mut self, rows: impl IntoIterator<Item = (String, &'static str, String)>) {
        let mut batch = BatchBuilder::new(self.last_id);
        batch.event(Event::Activate(Catalog::default()));
        for (bucket, object_type, data) in rows {
            let row = Row { object_type, object_id: &batch.last_id().to_string(), subkey: "", data: &data };
            batch.push(&bucket, Change::Put { replaces: None }, &row, row.digest());
            self.rows.entry(bucket).or_default().push(data);
        }
        let entry;
        (entry, self.last_id) = batch.finish(true, self.time_ms).unwrap();
        self.store.apply(self.store.applied() + 1, &entry).unwrap();
        self.store.flush().unwrap();
    }

    fn add_trips(&mut self, vans: impl Iterator<Item = u32>) {
        let trip = |number: u32, nth: u64| {
            let note = (u64::from(number) * 5 + nth).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            (van(number), "trips", format!(r#"{{"a":{note},"b":{note},"c":{note},"d":{note}}}"#))
        };
        self.insert(vans.flat_map(|number| (0..5).map(move |nth| trip(number, nth))));
    }

    fn grant(&mut self, lookups: impl Iterator<Item = (String, String)>) {
        self.insert(lookups.map(|(lookup, granted)| (lookup, "", format!("[{granted}]"))));
    }

    fn open_session(&self, buckets: impl Iterator<Item = String>) {
        self.store
            .prefetch(buckets.map(BucketKey::new).collect::<Vec<_>>().iter(), &Prefetched::default())
            .unwrap();
    }

    fn settle(&self) {
        while self.store.compact_step().unwrap() {}
    }

    /// Compacts and restarts, and checks every row.
    fn restart(&mut self) {
        self.store.compact(false).unwrap();
        self.store.scrub().unwrap();
        let store = Store::open(&self.home, options()).unwrap();
        for (bucket, rows) in &self.rows {
            let mut found = Vec::new();
            store.live_rows(bucket, |row| found.push(row.data.to_owned())).unwrap();
            assert_eq!(&found, rows, "{bucket}");
        }
        self.store = store;
    }

    /// The most reads and bytes that any of some users' buckets take, with nothing cached.
    fn most_cost<I: Iterator<Item = String>>(&mut self, buckets_of: impl Fn(u32) -> I) -> (u64, u64) {
        self.restart();
        (0..USERS).step_by(7).fold((0, 0), |(reads, bytes), user| {
            let store = Store::open(&self.home, options()).unwrap();
            store
                .prefetch(
                    buckets_of(user).map(BucketKey::new).collect::<Vec<_>>().iter(),
                    &Prefetched::default(),
                )
                .unwrap();
            (store.stats().reads.max(reads), store.stats().bytes_read.max(bytes))
        })
    }
}

fn node_that_has_seen_every_user() -> Node {
    let mut node = Node::new();
    node.add_trips(0..DEPOTS * VANS_PER_DEPOT);
    assert!(node.most_cost(|user| vans_of(user).map(van)).0 > 20);
    (0..USERS).for_each(|user| node.open_session(vans_of(user).map(van)));
    node
}

#[test]
fn buckets_that_no_lookup_grants_are_grouped_by_their_sessions_and_stay_so_through_a_regrouping() {
    let mut node = node_that_has_seen_every_user();
    assert_eq!(node.most_cost(|user| vans_of(user).map(van)).0, 1);

    node.time_ms += 2 * Options::default().sweep_interval.as_millis() as u64;
    node.grant([("other#2[\"ann\"]".into(), "\"elsewhere\"".into())].into_iter());
    node.settle();
    assert_eq!(node.most_cost(|user| vans_of(user).map(van)).0, 1);
}

#[test]
fn rows_that_are_flushed_at_any_step_of_an_adoption_are_kept() {
    let (mut node, mut steps) = (node_that_has_seen_every_user(), 0);
    while node.store.compact_step().unwrap() {
        steps += 1;
        if steps < 200 {
            node.add_trips([steps * 37 % 3000].into_iter());
        }
    }
    assert!(steps > 32);
    assert_eq!(node.most_cost(|user| vans_of(user).map(van)).0, 1);
}

#[test]
fn a_bucket_of_another_group_costs_a_piece_of_it() {
    let mut node = node_that_has_seen_every_user();
    (0..2).for_each(|_| node.add_trips(0..DEPOTS * VANS_PER_DEPOT));
    let (_, own) = node.most_cost(|user| vans_of(user).map(van));
    let visits = |user| (1..=4).map(move |nth| (user / 2 + nth) % DEPOTS * VANS_PER_DEPOT);
    let (reads, bytes) = node.most_cost(|user| vans_of(user).chain(visits(user)).map(van));
    assert!(reads == 5 && own > 40_000 && bytes < own + 4 * 10_000, "{reads} reads, {bytes} and {own} bytes");
}

#[test]
fn a_bucket_that_is_too_large_to_move_stays() {
    let mut node = Node::new();
    node.add_trips((0..50).chain([0; 6000]));
    node.open_session((0..50).map(van));
    let before = node.store.stats().bytes_written;
    node.settle();
    assert!(node.store.stats().bytes_written - before < 100_000);
    assert_eq!(node.most_cost(|_| (0..50).map(van)).0, 2);
}

#[test]
fn buckets_behind_two_lookups_are_grouped_before_any_session() {
    let mut node = Node::new();
    node.add_trips(0..DEPOTS * VANS_PER_DEPOT);
    // A user has eight routes of five vans.
    let route = |number: u32| format!("\"route {}\"", number / 5);
    let (routes_of, vans_on) =
        (|user| format!("routes#2[\"u{user}\"]"), |number| format!("vans#3[{}]", route(number)));
    let outer = (0..USERS)
        .flat_map(|user| vans_of(user).step_by(5).map(move |first| (routes_of(user), route(first))));
    node.grant(outer.chain((0..DEPOTS * VANS_PER_DEPOT).map(|number| (vans_on(number), number.to_string()))));
    node.settle();
    let buckets_of =
        |user| vans_of(user).flat_map(|number| [van(number), vans_on(number)]).chain([routes_of(user)]);
    assert_eq!(node.most_cost(buckets_of).0, 1);
}

#[test]
fn a_new_bucket_joins_its_readers_group_before_any_session_or_regrouping() {
    let (mut node, lookup) = (Node::new(), |user| format!("drives#2[\"u{user}\"]"));
    node.add_trips(0..DEPOTS * VANS_PER_DEPOT);
    node.grant(
        (0..USERS).flat_map(|user| vans_of(user).map(move |number| (lookup(user), number.to_string()))),
    );
    node.settle();
    let new_vans = |user: u32| (0..10).map(move |nth| 10_000 + user / 2 * 10 + nth);
    node.add_trips((0..USERS).step_by(2).flat_map(new_vans));
    node.grant(
        (0..USERS).flat_map(|user| new_vans(user).map(move |number| (lookup(user), number.to_string()))),
    );
    node.settle();
    assert_eq!(node.most_cost(|user| vans_of(user).chain(new_vans(user)).map(van)).0, 1);
}

#[test]
fn where_readers_do_not_cluster_a_head_takes_no_read() {
    let (mut node, vans) = (Node::new(), 12_000);
    let random = |seed: u32| xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes()) as u32;
    let friends_of = |user: u32| (0..40).map(move |nth| random(user * 40 + nth) % vans);
    node.add_trips(0..vans);
    (0..1500).for_each(|user| node.open_session(friends_of(user).map(van)));
    node.restart();
    // Each head is then a sum over runs, and some lie on both sides of a checkpoint.
    node.add_trips((0..vans).step_by(3));
    let mut batch = BatchBuilder::new(node.last_id);
    let row = Row { object_type: "trips", object_id: "unpublished", subkey: "", data: "{}" };
    batch.push(&van(friends_of(0).next().unwrap()), Change::Put { replaces: None }, &row, row.digest());
    node.store.apply(node.store.applied() + 1, &batch.finish(false, 1).unwrap().0).unwrap();
    node.store.flush().unwrap();

    let store = Store::open(&node.home, Options { cache_bytes: 0, ..options() }).unwrap();
    while store.compact_step().unwrap() {}
    assert!(store.followed_bytes() >= 56 * vans as usize, "{}", store.followed_bytes());
    let (follower, mut reads_for_heads) = (Follower::new(), Vec::new());
    for user in 0..20 {
        let keys: Vec<_> = friends_of(user).chain([vans]).map(van).map(BucketKey::new).collect();
        let (before, prefetched) = (store.stats().reads, Prefetched::default());
        store.prefetch(keys.iter(), &prefetched).unwrap();
        let followed: Vec<_> =
            keys.iter().map(|key| store.follow(key.clone(), &follower, &prefetched).unwrap()).collect();
        reads_for_heads.push(store.stats().reads - before);
        for (key, followed) in keys.iter().zip(followed) {
            assert_eq!(store.snapshot().head(&followed), node.store.head(key.name()).unwrap());
            store.unfollow(followed);
        }
    }
    assert!(reads_for_heads[0] > 0 && reads_for_heads.iter().sum::<u64>() < 10, "{reads_for_heads:?}");

    let short_of_memory = Store::open(&node.home, Options { head_bytes: 50_000, ..options() }).unwrap();
    while short_of_memory.compact_step().unwrap() {}
    assert!((1..=50_000).contains(&short_of_memory.followed_bytes()));
}

/// Each lane has a run with several pages of index, under one with several pages of filter. The table has many pages.
#[test]
fn opening_reads_no_index_and_any_memory_for_indexes_gives_the_same_rows() {
    const VANS: u32 = 200_000;
    let mut node = Node::new();
    let rows = |data: String| (0..VANS).map(move |number| (van(number), "trips", data.clone()));
    node.insert(rows("not JSON, ".repeat(20)));
    node.grant((0..VANS / 4).map(|number| (format!("vans#2[{}]", number / 40), number.to_string())));
    node.settle();
    node.store.compact(false).unwrap();
    node.insert(rows("{}".into()));

    for index_bytes in [0, 200_000, 10 << 20] {
        let store = Store::open(&node.home, Options { index_bytes, ..options() }).unwrap();
        assert_eq!(store.stats().index_reads, 0);
        let index_reads_of_a_pass = || {
            let before = store.stats().index_reads;
            for (bucket, rows) in node.rows.iter().step_by(23) {
                let mut found = Vec::new();
                store.live_rows(bucket, |row| found.push(row.data.to_owned())).unwrap();
                assert_eq!(&found, rows, "{bucket}");
            }
            store.stats().index_reads - before
        };
        assert!(index_reads_of_a_pass() > 100);
        assert_eq!(index_reads_of_a_pass() == 0, index_bytes > 1 << 20);
        assert!(store.stats().index_bytes <= index_bytes);
    }
    node.store.scrub().unwrap();
}

/// Returns how many tables of groups it wrote. Lookups grant a quarter of the buckets.
fn regroup_within(index_bytes: u64) -> usize {
    let mut node = Node::new();
    node.store = Store::open(&node.home, Options { index_bytes, ..options() }).unwrap();
    node.add_trips(0..4 * DEPOTS * VANS_PER_DEPOT);
    let grants = |user| vans_of(user).map(move |van| (format!("vans#2[\"{user}\"]"), van.to_string()));
    node.grant((0..USERS).flat_map(grants));
    let mut tables = std::collections::BTreeSet::new();
    while node.store.compact_step().unwrap() {
        let names =
            std::fs::read_dir(node.home.path().join("current")).unwrap().flatten().map(|it| it.file_name());
        tables.extend(names.filter(|name| name.to_string_lossy().starts_with("placement")));
    }
    assert_eq!(node.most_cost(|user| vans_of(user).map(van)).0, 1);
    tables.len()
}

#[test]
fn with_little_memory_a_regrouping_counts_only_granted_buckets_and_with_less_it_goes_in_batches() {
    assert_eq!(regroup_within(100_000), 1);
    assert!(regroup_within(50_000) > 1);
}
