//! Once the store has been compacted, no file of it holds text that only deleted rows had.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_model::{BatchBuilder, Catalog, Change, Era, Event, Holds, OpId, Replaced, Row};
use bucketsync_store::{Erasure, Options, Store};
use tempfile::TempDir;

const BUCKET: &str = "people#1[]";
const SECRET: &str = "Xq7#kd2Z";

struct Node {
    store: Arc<Store>,
    home: TempDir,
    last_id: OpId,
    time_ms: u64,
    /// Each row's live PUT, its first one, and its data.
    rows: HashMap<u32, (Replaced, OpId, String)>,
}

impl Node {
    fn new() -> Self {
        let home = TempDir::new().unwrap();
        let store = Store::open(&home, Options::default()).unwrap();
        Self { store, home, last_id: Era::FIRST.start(), time_ms: 1, rows: HashMap::new() }
    }

    /// Writes each row's note, or deletes the row, and flushes.
    fn write(&mut self, changes: impl IntoIterator<Item = (u32, Option<String>)>) {
        let mut batch = BatchBuilder::new(self.last_id);
        batch.event(Event::Activate(Catalog::default()));
        for (number, note) in changes {
            let data = note.as_ref().map_or_else(String::new, |note| format!(r#"{{"note":"{note}"}}"#));
            let row = Row { object_type: "people", object_id: &number.to_string(), subkey: "", data: &data };
            let old = self.rows.remove(&number).map(|(put, born, _)| (put, born));
            if let (None, Some((replaces, born))) = (&note, old) {
                batch.push(BUCKET, Change::Remove { replaces, born }, &row, row.digest());
            } else {
                let (replaces, born) = old.unzip();
                let id = batch.push(BUCKET, Change::Put { replaces }, &row, row.digest());
                let put = Replaced { id, digest: row.digest(), size: row.size() };
                self.rows.insert(number, (put, born.unwrap_or(id), data));
            }
        }
        let entry;
        (entry, self.last_id) = batch.finish(true, self.time_ms).unwrap();
        self.store.apply(self.store.applied() + 1, &entry).unwrap();
        self.store.flush().unwrap();
    }

    fn write_secret(&mut self, times: usize) {
        self.write((0..times).map(|_| (0, Some(SECRET.into()))));
    }

    fn write_others(&mut self, count: u32) {
        self.write((1..=count).map(|number| (number, Some(format!("a valve at pole {number}")))));
    }

    /// Any part would be too much, and only the secret has this one.
    fn files_with_secret(&self) -> Vec<String> {
        let files = std::fs::read_dir(self.home.path().join("current")).unwrap().flatten();
        let holds = |bytes: Vec<u8>| bytes.windows(3).any(|part| part == b"7#k");
        let files = files.filter(|file| holds(std::fs::read(file.path()).unwrap()));
        files.map(|file| file.file_name().into_string().unwrap()).collect()
    }

    fn assert_secret_is_gone_and_rows_are_whole(self) {
        assert_eq!(self.files_with_secret(), [""; 0]);
        drop(self.store);
        let (store, mut found) = (Store::open(&self.home, Options::default()).unwrap(), HashMap::new());
        store
            .live_rows(BUCKET, |row| _ = found.insert(row.object_id.parse().unwrap(), row.data.into()))
            .unwrap();
        assert_eq!(
            found,
            self.rows
                .into_iter()
                .map(|(number, (.., data))| (number, data))
                .collect::<HashMap<u32, String>>()
        );
        store.scrub().unwrap();
    }
}

fn node_whose_dictionary_has_the_secret() -> Node {
    let mut node = Node::new();
    node.write_others(300);
    node.write_secret(3000);
    node.write_others(300);
    node.store.compact(false).unwrap();
    assert!(node.files_with_secret().iter().any(|name| name.starts_with("dictionary")));
    node
}

#[test]
fn compacting_takes_a_deleted_rows_text_out_of_the_dictionary() {
    let mut node = node_whose_dictionary_has_the_secret();
    node.write([(0, None)]);
    node.store.compact(false).unwrap();
    node.write_others(2000);
    node.assert_secret_is_gone_and_rows_are_whole();
}

#[test]
fn so_does_the_daily_sweep() {
    let mut node = node_whose_dictionary_has_the_secret();
    node.time_ms += (Options::default().sweep_interval + Duration::from_secs(1)).as_millis() as u64;
    node.write([(0, Some("overwritten".into()))]);
    while node.store.compact_step().unwrap() {}
    node.store.flush().unwrap();
    node.assert_secret_is_gone_and_rows_are_whole();
}

#[test]
fn text_that_was_only_sampled_does_not_reach_the_dictionary_later() {
    let mut node = Node::new();
    node.write_secret(1000);
    node.write([(0, None)]);
    node.store.compact(false).unwrap();
    node.write_others(2000);
    node.assert_secret_is_gone_and_rows_are_whole();
}

#[test]
fn an_erasure_takes_the_parameters_of_a_bucket_that_was_once_held() {
    let mut node = Node::new();
    node.write_others(1);
    for held in [vec![format!(r#"totals#1[0]["{SECRET}"]"#)], Vec::new()] {
        let mut batch = BatchBuilder::new(node.last_id);
        batch.event(Event::Hold(Holds(held.into_iter().collect())));
        let entry;
        (entry, node.last_id) = batch.finish(true, node.time_ms).unwrap();
        node.store.apply(node.store.applied() + 1, &entry).unwrap();
    }
    node.store.flush().unwrap();
    assert_eq!(node.files_with_secret(), ["root"]);
    node.store.erase(&Erasure::new(Era::FIRST, None)).unwrap();
    node.assert_secret_is_gone_and_rows_are_whole();
}
