//! Random migrations of a key, deploys and rollbacks, under a query that leaves its ids to `*`.
//!
//! At every checkpoint that a tablet would complete, each row has the id that it first had, and no two share one. No part of any row has a
//! masked number. After each step the tablet has the source's rows, or else is held because the key is another.
//! `KEY_SEED` repeats a run's choices, and `KEY_STEPS` makes it longer.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::row_ids::roll_back;
use crate::subkeys::spells;
use crate::support::tablet::{shown, streams};
use crate::support::{Disks, Rig, setting};

/// The `ssn` of the first row.
const SECRET: u64 = 7_654_321_011;
const PARTS: u32 = 4;

/// The table `stock`, as a series of migrations leaves it. Its first key is a depot and a part.
struct Stock {
    rng: StdRng,
    is_partitioned: bool,
    is_masked: bool,
    /// The present names of the depot, the part and the `ssn`.
    names: [String; 3],
    has_id: bool,
    key: Vec<String>,
    depots: u32,
    serial: u32,
}

impl Stock {
    fn columns(&mut self) -> String {
        let mut columns = Vec::from_iter(self.names.iter().map(|it| format!("{it} bigint NOT NULL")));
        columns.extend(["label text", "note text"].map(String::from));
        columns.extend(self.has_id.then(|| "id text".into()));
        columns.shuffle(&mut self.rng);
        columns.join(", ")
    }

    fn create(&mut self) -> String {
        let by = if self.is_partitioned {
            format!("PARTITION BY LIST ({})", self.names[0])
        } else {
            String::new()
        };
        let (columns, key) = (self.columns(), self.key.join(", "));
        format!(
            "CREATE TABLE stock ({columns}, CONSTRAINT own_key PRIMARY KEY ({key})) {by}; {}; {}",
            self.add_depot(),
            self.add_depot()
        )
    }

    /// Its rows mirror those of other depots: (1, 2) and (2, 1).
    fn add_depot(&mut self) -> String {
        self.depots += 1;
        let (depot, names) = (self.depots, self.names.join(", "));
        let rows = format!(
            "INSERT INTO stock ({names}, label) SELECT {depot}, n, {SECRET} + {depot} * 10 + n - 11, '{depot}/' || n FROM generate_series(1, {PARTS}) n"
        );
        match self.is_partitioned {
            true => format!(
                "CREATE TABLE depot_{depot} ({}); ALTER TABLE stock ATTACH PARTITION depot_{depot} FOR VALUES IN ({depot}); {rows}",
                self.columns()
            ),
            false => rows,
        }
    }

    fn has_first_key(&self) -> bool {
        self.key.iter().sorted().eq(self.names[..2].iter().sorted())
    }

    /// Another column gives the rows of a plain table their order.
    fn swap(&mut self) -> String {
        let (names, serial) = (self.names.join(", "), self.serial);
        format!(
            "BEGIN; CREATE TABLE next_{serial} ({}); INSERT INTO next_{serial} ({names}, label) SELECT {names}, label FROM stock; DROP TABLE stock;
             ALTER TABLE next_{serial} ADD CONSTRAINT own_key PRIMARY KEY ({}); ALTER TABLE next_{serial} RENAME TO stock; COMMIT",
            self.columns(),
            self.key.join(", ")
        )
    }

    fn rename(&mut self, nth: usize) -> String {
        let new = format!("c{}", self.serial);
        let old = std::mem::replace(&mut self.names[nth], new.clone());
        self.key.iter_mut().filter(|it| **it == old).for_each(|it| it.clone_from(&new));
        format!("ALTER TABLE stock RENAME {old} TO {new}")
    }

    fn change_key(&mut self) -> String {
        let [depot, part, ssn] = self.names.clone();
        let other = if self.is_partitioned { vec![depot.clone(), ssn] } else { vec![ssn] };
        self.key = if self.has_first_key() { other } else { vec![part, depot] };
        format!(
            "ALTER TABLE stock DROP CONSTRAINT own_key, ADD CONSTRAINT own_key PRIMARY KEY ({})",
            self.key.join(", ")
        )
    }

    fn migrate(&mut self) -> String {
        self.serial += 1;
        match self.rng.random_range(0..8) {
            0 => {
                self.has_id = !self.has_id;
                format!("ALTER TABLE stock {}", if self.has_id { "ADD id text" } else { "DROP id" })
            }
            1 if self.has_id => format!("UPDATE stock SET id = label WHERE {} < 3", self.names[1]),
            2 if self.is_masked => self.rename(2),
            2 => {
                let nth = self.rng.random_range(0..2);
                self.rename(nth)
            }
            3 => self.add_depot(),
            4 if !self.is_partitioned => self.swap(),
            5 => self.change_key(),
            _ if !self.has_first_key() => self.change_key(),
            _ => format!("UPDATE stock SET note = '{}' WHERE {} = 2", self.serial, self.names[1]),
        }
    }
}

fn watch(rig: &Rig, ids: &Arc<Mutex<BTreeMap<String, String>>>, is_masked: bool) {
    rig.at_every_checkpoint_held_or_not(move |published| assert!(!is_masked || !spells(published, SECRET)));
    let ids = ids.clone();
    rig.at_every_checkpoint(move |published| {
        let rows = shown(published, "stock");
        if published.catalog.as_ref().is_some_and(|it| !it.config.contains("AS labels")) {
            return assert!(rows.is_empty());
        }
        assert_eq!(rows.len(), published.served("s0").count(), "two rows share an id");
        for (id, row) in rows {
            let label = row["label"].as_str().unwrap();
            assert_eq!(
                *ids.lock().unwrap().entry(label.into()).or_insert(id.clone()),
                id,
                "{label} has another id"
            );
        }
    });
}

async fn run(is_partitioned: bool, is_masked: bool) {
    let seed = setting("KEY_SEED").unwrap_or_else(rand::random);
    println!("KEY_SEED={seed}");
    let mut rng = StdRng::seed_from_u64(seed);
    let names = ["depot", "part", "ssn"].map(String::from);
    let (key, own) = (names[..2].to_vec(), StdRng::from_rng(&mut rng));
    let mut stock =
        Stock { rng: own, is_partitioned, is_masked, names, has_id: false, key, depots: 0, serial: 0 };
    let query = if is_masked { "SELECT *, NULL AS ssn FROM stock" } else { "SELECT * FROM stock" };
    let config = |edit: u64| {
        streams(&[&format!("{query} WHERE label != '{edit}'"), "SELECT label AS id FROM stock AS labels"])
    };
    let (mut deployed, ids) = (config(0), Arc::default());
    let mut rig = Rig::new(&format!("CREATE TABLE spare (n int PRIMARY KEY); {}", stock.create()));
    watch(&rig, &ids, is_masked);
    rig.deploy(&deployed).await;
    for step in 1..=setting("KEY_STEPS").unwrap_or(25) {
        let (migration, upheaval) = (stock.migrate(), *[0, 0, 0, 1, 2, 3].choose(&mut rng).unwrap());
        println!("{migration}, and upheaval {upheaval}");
        if upheaval == 1 {
            rig.stop().await;
        }
        rig.sql(&migration);
        if upheaval == 1 {
            rig.lead();
        }
        if !stock.has_first_key() {
            // Nothing could follow a rename whose table is replaced before it is seen.
            rig.write_checkpoint("seen", None).await;
            rig.has_problem("tablets that read `s0` wait").await;
            continue;
        }
        rig.catch_up().await;
        if upheaval == 2 {
            deployed = config(step);
            rig.deploy(&deployed).await;
        } else if upheaval == 3 {
            // Tablets have the rows under other ids, or not at all, until the rollback.
            let version = rig.disks.model.lock().published.catalog.as_ref().unwrap().version;
            let other =
                ["SELECT label AS id FROM stock AS other", "SELECT * FROM spare"].choose(&mut rng).unwrap();
            rig.deploy(&streams(&[other])).await;
            if rng.random() {
                rig.change_leader().await;
            }
            roll_back(&rig, version).await;
        }
        let wanted = rig.sql(r#"SELECT label FROM stock ORDER BY label COLLATE "C""#);
        let rows = rig.shown("stock").await;
        assert_eq!(rows.values().map(|it| it["label"].as_str().unwrap()).sorted().join("\n"), wanted);
        assert_eq!(rig.shown("labels").await.into_keys().join("\n"), wanted);
    }
    if !stock.has_first_key() {
        rig.sql(&stock.change_key());
    }
    // The source's record keeps the rule too.
    let is_recorded = format!(
        "SELECT count(*) FROM pg_largeobject_metadata WHERE encode(lo_get(oid), 'escape') ~ '\"id_rules\":[^]]*\"{}\"'
             AND encode(lo_get(oid), 'escape') ~ '\"id_rules\":[^]]*\"{}\"'",
        stock.names[0], stock.names[1]
    );
    rig.until("the record", async || (rig.sql(&is_recorded) != "0").then_some(())).await;
    rig.stop().await;
    (rig.disks, rig.incarnation) = (Disks::holding(&[]), rig.incarnation + 1);
    watch(&rig, &ids, is_masked);
    rig.lead();
    rig.deploy(&deployed).await;
    assert_eq!(rig.shown("stock").await.len() as u32, stock.depots * PARTS);
}

#[tokio::test]
async fn no_migration_changes_a_rows_id() {
    run(false, false).await;
}

#[tokio::test]
async fn no_migration_changes_a_rows_id_or_sends_a_masked_key() {
    run(false, true).await;
}

#[tokio::test]
async fn no_migration_changes_the_id_of_a_row_in_a_partition() {
    run(true, false).await;
}

#[tokio::test]
async fn no_migration_changes_the_id_of_a_row_in_a_partition_or_sends_a_masked_key() {
    run(true, true).await;
}
