//! A prototype of serving many stored buckets under one name, beside the same rows joined at ingest.
//!
//! It does only what a merged bucket cannot do without: list its members, add up their heads, and merge their ops by id. It has no
//! answer yet for a member that joins or leaves.

use std::time::Instant;

use bucketsync_model::{BatchBuilder, Change, Checksum, Era, OpId, Row};
use bucketsync_store::{BucketKey, Store};

const PARENTS: u64 = 100_000;
const ROWS: u64 = 150_000;
const CREWS: u64 = 10;

fn uuid(number: u64) -> String {
    format!("{:032x}", xxhash_rust::xxh3::xxh3_128(&number.to_le_bytes()))
}

fn fill(store: &Store, ops: impl Iterator<Item = (String, String, String)>) {
    let (ops, mut last) = (Vec::from_iter(ops), Era::FIRST.start());
    for chunk in ops.chunks(5000) {
        let mut batch = BatchBuilder::new(last);
        for (bucket, id, data) in chunk {
            let row = Row { object_type: "t", object_id: id, subkey: "", data };
            batch.push(bucket, Change::Put { replaces: None }, &row, row.digest());
        }
        let bytes;
        (bytes, last) = batch.finish(true, 0).unwrap();
        store.apply(store.applied() + 1, &bytes).unwrap();
    }
    store.flush().unwrap();
}

fn members(store: &Store, is_merged: bool) -> Vec<BucketKey> {
    let (view, mut members) = (store.view(), Vec::new());
    for crew in (0..CREWS).map(|crew| BucketKey::new(format!("crew[{crew}]"))) {
        match is_merged {
            false => members.push(crew),
            true => {
                let list = |row: Row| members.push(BucketKey::new(format!("order{}", row.data)));
                view.rows(store, &crew, view.head(store, &crew).unwrap(), list).unwrap();
            }
        }
    }
    members
}

fn reconnect(store: &Store, is_merged: bool) -> (OpId, Checksum, u64) {
    let (view, mut sum) = (store.view(), (OpId::ZERO, Checksum(0), 0));
    for head in members(store, is_merged).iter().map(|key| view.head(store, key).unwrap()) {
        sum = (sum.0.max(head.last_op), sum.1 + head.checksum, sum.2 + u64::from(head.live_rows));
    }
    sum
}

fn download(store: &Store, is_merged: bool) -> usize {
    let (view, mut ops) = (store.view(), Vec::new());
    for key in members(store, is_merged) {
        let keep = |id, row: Row| {
            ops.push((id, row.data.to_owned()));
            true
        };
        view.puts_while(store, &key, view.head(store, &key).unwrap(), keep).unwrap();
    }
    ops.sort_by_key(|(id, _)| *id);
    ops.len()
}

fn main() {
    let stores = [true, false].map(|is_merged| {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(directory.path(), Default::default()).unwrap();
        let (crew, order) = (|n| format!("crew[{}]", n % CREWS), |n| format!("[\"{}\"]", uuid(n % PARENTS)));
        let lookup = (0..PARENTS).filter(|_| is_merged).map(|n| (crew(n), n.to_string(), order(n)));
        let bucket = |n| if is_merged { format!("order{}", order(n)) } else { crew(n) };
        let data = |n| format!("{{\"v\":\"{}\"}}", String::from_iter((0..8).map(|part| uuid(n * 8 + part))));
        fill(&store, lookup.chain((0..ROWS).map(|n| (bucket(n), uuid(!n), data(n)))));
        (is_merged, store, directory)
    });
    for (is_merged, store, _) in stores.iter().cycle().take(10) {
        let start = Instant::now();
        assert_eq!(reconnect(store, *is_merged).2, ROWS);
        let reconnected = start.elapsed();
        assert_eq!(download(store, *is_merged), ROWS as usize);
        println!(
            "merged {is_merged}: reconnect {reconnected:.2?}, download {:.2?}",
            start.elapsed() - reconnected
        );
    }
}
