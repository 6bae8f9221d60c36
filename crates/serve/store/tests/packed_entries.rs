//! Entries that a leader has packed with its dictionary mean the same to stores that have other dictionaries.

use std::collections::BTreeMap;
use std::sync::Arc;

use bucketsync_model::{Batch, BatchBuilder, Catalog, Change, Era, Event, OpId, Replaced, Row};
use bucketsync_store::{Options, Store};
use bytes::Bytes;
use rand::prelude::*;
use tempfile::TempDir;

const OWNER: &str = "0b8e6a52-7c1d-4e0f-9a33-5d2f1c7b9e44";
const SECRET: &str = "Xq7#kd2Z";

fn bucket() -> String {
    format!(r#"notes#1["{OWNER}"]"#)
}

struct Node(Arc<Store>, TempDir);

impl Node {
    fn new() -> Self {
        Self::open(TempDir::new().unwrap())
    }

    fn open(home: TempDir) -> Self {
        Self(Store::open(&home, Options { pack_from_bytes: 0, ..Options::default() }).unwrap(), home)
    }

    /// One that has learned its symbols from notes in this language.
    fn knowing(language: u64) -> Self {
        let node = Self::new();
        node.apply(&Source::new().write(notes(language, 0..400)));
        node.0.flush().unwrap();
        node
    }

    fn restart(self) -> Self {
        self.0.flush().unwrap();
        drop(self.0);
        Self::open(self.1)
    }

    fn apply(&self, entry: &Bytes) {
        self.0.apply(self.0.applied() + 1, entry).unwrap();
    }

    fn pack(&self, entry: &Bytes) -> Bytes {
        self.0.pack_entry(entry).unwrap()
    }

    fn rows(&self) -> BTreeMap<String, String> {
        let mut rows = BTreeMap::new();
        self.0.live_rows(&bucket(), |row| _ = rows.insert(row.object_id.into(), row.data.into())).unwrap();
        rows
    }

    fn dictionary(&self) -> Vec<u8> {
        let files = std::fs::read_dir(self.1.path().join("current")).unwrap().flatten();
        let files = files.filter(|file| file.file_name().to_string_lossy().starts_with("dictionary"));
        files.flat_map(|file| std::fs::read(file.path()).unwrap()).collect()
    }
}

fn has_secret(bytes: &[u8]) -> bool {
    bytes.windows(4).any(|part| SECRET.as_bytes().windows(4).any(|secret| secret == part))
}

/// Each language has words of its own.
fn notes(language: u64, ids: std::ops::Range<u32>) -> impl Iterator<Item = (u32, String)> {
    let mut rng = StdRng::seed_from_u64(language);
    let words = [(); 300].map(|()| String::from_iter((0..7).map(|_| rng.random_range('a'..='z'))));
    ids.map(move |id| (id, [(); 12].map(|()| &words.choose(&mut rng).unwrap()[..]).join(" ")))
}

struct Source {
    last_id: OpId,
    rows: BTreeMap<String, (Replaced, String)>,
}

impl Source {
    fn new() -> Self {
        Self { last_id: Era::FIRST.start(), rows: BTreeMap::new() }
    }

    fn write(&mut self, notes: impl IntoIterator<Item = (u32, String)>) -> Bytes {
        let mut batch = BatchBuilder::new(self.last_id);
        batch.event(Event::Activate(Catalog::default()));
        for (id, note) in notes {
            let (id, data) = (id.to_string(), format!(r#"{{"owner":"{OWNER}","note":"{note}"}}"#));
            let row = Row { object_type: "notes", object_id: &id, subkey: "", data: &data };
            let replaces = self.rows.get(&id).map(|(put, _)| *put);
            let op = batch.push(&bucket(), Change::Put { replaces }, &row, row.digest());
            let put = Replaced { id: op, digest: row.digest(), size: row.size() };
            self.rows.insert(id, (put, data));
        }
        let entry;
        (entry, self.last_id) = batch.finish(true, 1).unwrap();
        entry
    }

    fn rows(&self) -> BTreeMap<String, String> {
        self.rows.iter().map(|(id, (_, data))| (id.clone(), data.clone())).collect()
    }
}

#[test]
fn a_packed_entry_is_smaller() {
    let entry = Source::new().write(notes(1, 0..2000));
    let packed = Node::knowing(1).pack(&entry);
    let row_bytes =
        |entry| Batch::decode(entry).unwrap().ops().map(|op| op.unwrap().row.len()).sum::<usize>();
    assert!(2 * row_bytes(&packed) < row_bytes(&entry));
}

#[test]
fn rows_read_the_same_whichever_leaders_packed_them_and_the_dictionary_stops_growing() {
    let (leaders, mut source, mut replica) = ([1, 2, 3].map(Node::knowing), Source::new(), Node::new());
    replica.apply(&source.write(notes(4, 0..400)));
    let mut sizes = Vec::new();
    for round in 0..12 {
        for (language, leader) in (1..).zip(&leaders) {
            let first = round * 500 + language * 150;
            replica.apply(&leader.pack(&source.write(notes(language.into(), first..first + 600))));
            assert_eq!(replica.rows(), source.rows(), "from the memtable");
        }
        replica = replica.restart();
        assert_eq!(replica.rows(), source.rows(), "from the runs");
        sizes.push(replica.dictionary().len());
    }
    assert!(sizes[11] < sizes[0] * 11 / 10, "{sizes:?}");
    replica.0.compact(true).unwrap();
    replica.0.scrub().unwrap();
    assert_eq!(replica.rows(), source.rows());
}

#[test]
fn rows_are_packed_again_once_a_table_has_had_too_many_leaders() {
    let (mut source, replica, mut sizes) = (Source::new(), Node::new(), Vec::new());
    for language in 0..140 {
        let entry = source.write(notes(language.into(), language * 30..language * 30 + 30));
        replica.apply(&Node::knowing(language.into()).pack(&entry));
        if language % 5 == 4 {
            replica.0.flush().unwrap();
            sizes.push(replica.dictionary().len());
        }
    }
    assert!(sizes[20] < sizes[24] && sizes[26] == sizes[27], "{sizes:?}");
    assert_eq!(replica.rows(), source.rows());
}

#[test]
fn a_leader_that_has_not_erased_brings_no_erased_text_back() {
    let (mut source, nodes) = (Source::new(), [Node::new(), Node::new()]);
    let [leader, replica] = &nodes;
    let mut replicate = |notes: Vec<_>| {
        let entry = leader.pack(&source.write(notes));
        nodes.iter().for_each(|node| node.apply(&entry));
        nodes.iter().for_each(|node| node.0.flush().unwrap());
        entry
    };
    replicate(notes(1, 1..1000).flat_map(|note| [note, (0, SECRET.into())]).collect());
    assert!(has_secret(&replicate(vec![(0, SECRET.into())])));
    replicate(vec![(0, "gone".into())]);
    replica.0.compact(true).unwrap();
    assert!(has_secret(&leader.dictionary()) && !has_secret(&replica.dictionary()));

    let entry = replicate(notes(1, 1000..2000).collect());
    assert!(Batch::decode(&entry).unwrap().dictionary.unwrap().len() > 500, "it has symbols");
    assert!(!has_secret(&entry) && !has_secret(&replica.dictionary()));
    assert_eq!(replica.rows(), source.rows());
}

#[test]
fn a_store_learns_new_shapes_and_symbols_from_the_rows_that_its_leader_could_not_pack() {
    let (mut source, leader, mut sizes) = (Source::new(), Node::new(), Vec::new());
    for round in 0..3 {
        let entry = leader.pack(&source.write(notes(1, round * 1000..round * 1000 + 1000)));
        leader.apply(&entry);
        leader.0.flush().unwrap();
        sizes.push(entry.len());
    }
    assert!(sizes[2] < sizes[0] * 3 / 4, "{sizes:?}");
    assert_eq!(leader.rows(), source.rows());
}

#[test]
fn a_damaged_entry_causes_no_panic() {
    let packed = Node::knowing(1).pack(&Source::new().write(notes(1, 0..3)));
    let (mut rng, mut refused) = (StdRng::seed_from_u64(1), 0);
    for _ in 0..150 {
        let (mut bytes, replica) = (packed.to_vec(), Node::new());
        *bytes.choose_mut(&mut rng).unwrap() = rng.random();
        let bytes = bytes.into();
        let applied = replica.0.apply(1, &bytes).and_then(|()| replica.0.flush());
        refused += usize::from(applied.and_then(|()| replica.0.scrub()).is_err());
    }
    assert!(refused > 75, "{refused}");
}

/// Logs and archives keep entries, so these bytes must always read the same.
#[test]
fn a_stored_entry_keeps_its_meaning() {
    let (node, mut source) = (Node::new(), Source::new());
    node.apply(&Bytes::from_static(include_bytes!("packed-entry.bin")));
    source.write([(0, "pajocrs bplfqxg gsaarix".into())]);
    assert_eq!(node.rows(), source.rows());
    assert_eq!(node.restart().rows(), source.rows());
}
