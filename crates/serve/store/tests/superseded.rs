//! Downloads of a bucket whose rows are being edited: what they send, and the memory that they hold meanwhile.

use std::alloc::System;
use std::collections::BTreeMap;
use std::sync::Arc;

use bucketsync_model::{BatchBuilder, Catalog, Change, Era, Event, OpId, Replaced, Row, WireOp};
use bucketsync_store::{BucketKey, Cursor, Options, Step, Store, TabletPosition};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};

#[global_allocator]
static HEAP: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const BUCKET: &str = "all#1[]";
const ROWS: u32 = 100_000;
const TABLETS: usize = 300;
const CACHE_BYTES: usize = 64 << 10;

fn heap_bytes() -> usize {
    let stats = HEAP.stats();
    stats.bytes_allocated - stats.bytes_deallocated
}

struct Bucket {
    store: Arc<Store>,
    last_id: OpId,
    /// Each row's live PUT.
    puts: BTreeMap<u32, Replaced>,
    /// How often each row has been put, which is its data.
    versions: Vec<u32>,
}

impl Bucket {
    fn put(&mut self, numbers: impl IntoIterator<Item = u32>) {
        let mut batch = BatchBuilder::new(self.last_id);
        batch.event(Event::Activate(Catalog::default()));
        for number in numbers {
            self.versions[number as usize] += 1;
            let data = &self.versions[number as usize].to_string();
            let row = Row { object_type: "t", object_id: &number.to_string(), subkey: "", data };
            let change = Change::Put { replaces: self.puts.get(&number).copied() };
            let id = batch.push(BUCKET, change, &row, row.digest());
            self.puts.insert(number, Replaced { id, digest: row.digest(), size: row.size() });
        }
        let entry;
        (entry, self.last_id) = batch.finish(true, 1).unwrap();
        self.store.apply(self.store.applied() + 1, &entry).unwrap();
    }

    /// Notes the version of each row of the next line. False if there is no line.
    fn read_line(&self, cursor: &mut Cursor, versions: &mut [u32]) -> bool {
        let mut note = |op: WireOp| {
            if let WireOp::Put { row, .. } = op {
                let version = &mut versions[row.object_id.parse::<usize>().unwrap()];
                assert_eq!(std::mem::replace(version, row.data.parse().unwrap()), 0, "a row was sent twice");
            }
        };
        loop {
            match cursor.step(&self.store, &BucketKey::new(BUCKET)).unwrap() {
                Step::Line(line) => return line.ops(&self.store, &mut note).map(|()| true).unwrap(),
                Step::Skipped => {}
                Step::Done => return false,
                Step::Overtaken => panic!("nothing was compacted"),
            }
        }
    }
}

/// Each tablet aims at a checkpoint of its own. With `is_flushed`, those lie inside one record of a run.
fn download(is_flushed: bool) {
    let (home, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
    let options =
        Options { cache_bytes: 2 * CACHE_BYTES as u64, flush_bytes: usize::MAX >> 8, ..Options::default() };
    let store = Store::open(&home, options).unwrap();
    let mut bucket = Bucket {
        store: store.clone(),
        last_id: Era::FIRST.start(),
        puts: BTreeMap::new(),
        versions: vec![0; ROWS as usize],
    };
    bucket.put(0..ROWS);
    store.flush().unwrap();
    let mut tablets = Vec::new();
    for _ in 0..TABLETS {
        bucket.put((0..300).map(|_| random.random_range(0..ROWS)));
        let cursor = Cursor::new(TabletPosition::EMPTY, store.head(BUCKET).unwrap(), store.published());
        tablets.push((cursor, vec![0; ROWS as usize], bucket.versions.clone()));
    }
    if is_flushed {
        store.flush().unwrap();
    }

    let before = heap_bytes();
    tablets.iter_mut().for_each(|(cursor, received, _)| assert!(bucket.read_line(cursor, received)));
    let (held, charged) = (heap_bytes() - before, store.followed_bytes());
    // One set of all that is superseded takes 24 kB, so a private one for each tablet would come to 6 MB.
    assert!(held < 3 << 20, "{TABLETS} downloads hold {held} bytes");
    assert!(
        held < charged + 2 * CACHE_BYTES + TABLETS * 1024,
        "{held} bytes are held, and {charged} charged"
    );

    for (cursor, received, expected) in tablets.iter_mut().step_by(7) {
        while bucket.read_line(cursor, received) {}
        assert!(received == expected);
    }
    drop(tablets);
    assert_eq!(store.followed_bytes(), 0);
}

/// One test, since the heap is the whole process's.
#[test]
fn downloads_share_and_are_charged_for_what_they_know_to_be_superseded() {
    download(false);
    download(true);
}
