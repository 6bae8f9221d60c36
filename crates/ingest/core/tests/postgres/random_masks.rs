//! Random migrations, deploys and lost disks under a mask. No secret value may ever reach a tablet.
//!
//! The secrets are renamed, copied and swapped into any column, even one that takes a harmless column's name. Only a table
//! that is first seen with them under such a name is beyond any catalog, so ingest sees such a step by itself.
//! `MASK_SEED` repeats a run's choices, and `MASK_STEPS` makes it longer.

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::support::{Disks, Rig, setting};

const HARMLESS: [&str; 2] = ["nick", "city"];
const SCHEMA: &str = "CREATE TABLE people (id int PRIMARY KEY, name text, ssn text, nick text, city text);
                      INSERT INTO people VALUES (0, 'ann', 'secret', 'a', 'b');";

/// The table `people`, as a series of migrations leaves it. They never touch `id` and `name`.
struct Migrations {
    rng: StdRng,
    /// Each with whether it holds the secrets.
    columns: Vec<(String, bool)>,
    serial: u32,
}

impl Migrations {
    fn free_name(&mut self) -> String {
        let names =
            ["ssn", "tax_id", "ssn_old", "nick", "city", &format!("c{}", self.serial)].map(String::from);
        let free = names.into_iter().filter(|name| self.columns.iter().all(|it| it.0 != *name)).collect_vec();
        free.choose(&mut self.rng).unwrap().clone()
    }

    fn names(&self) -> String {
        self.columns.iter().map(|it| &it.0).join(", ")
    }

    /// The statements of one migration, and whether it gives a harmless column's name to another.
    fn next(&mut self) -> (Vec<String>, bool) {
        self.serial += 1;
        let nth = self.rng.random_range(..self.columns.len());
        let ((old, is_secret), new) = (self.columns[nth].clone(), self.free_name());
        let reuses_name = HARMLESS.contains(&&*new);
        let mut statements = match self.rng.random_range(0..6) {
            0 if !is_secret || self.columns.iter().filter(|it| it.1).count() > 1 => {
                self.columns.remove(nth);
                vec![format!("ALTER TABLE people DROP {old}")]
            }
            1 => {
                self.columns.push((new.clone(), is_secret));
                vec![format!("ALTER TABLE people ADD {new} text"), format!("UPDATE people SET {new} = {old}")]
            }
            2 | 3 => self.swap(nth, if reuses_name { old } else { new }),
            _ => {
                self.columns[nth].0 = new.clone();
                vec![format!("ALTER TABLE people RENAME {old} TO {new}")]
            }
        };
        let values = self.columns.iter().map(|it| if it.1 { "'secret'" } else { "'plain'" }).join(", ");
        let (names, id) = (self.names(), self.serial);
        statements.push(format!("INSERT INTO people (id, name, {names}) VALUES ({id}, 'n{id}', {values})"));
        (statements, reuses_name)
    }

    fn swap(&mut self, renamed: usize, to: String) -> Vec<String> {
        let (earlier, serial) = (self.names(), self.serial);
        self.columns[renamed].0 = to;
        let later = self.names();
        self.columns.shuffle(&mut self.rng);
        let columns = self.columns.iter().map(|it| format!("{} text", it.0)).join(", ");
        let away = [
            "DROP TABLE people".into(),
            format!("ALTER TABLE people RENAME TO people_{serial}"),
            format!("ALTER TABLE people RENAME TO old_{serial}"),
        ];
        vec![
            format!(
                "CREATE TABLE next (id int PRIMARY KEY, {columns}, name text);
                 INSERT INTO next (id, name, {later}) SELECT id, name, {earlier} FROM people"
            ),
            away.choose(&mut self.rng).unwrap().clone(),
            "ALTER TABLE next RENAME TO people".into(),
        ]
    }
}

fn config(tables: &str, edit: u64) -> String {
    let query = format!("SELECT *, '***' AS ssn FROM \"{tables}\" WHERE id + {edit} >= 0");
    format!("config: {{edition: 3}}\nstreams:\n  people:\n    query: {query}\n")
}

fn forbid_secrets(rig: &Rig) {
    rig.at_every_checkpoint_held_or_not(|it| {
        assert_eq!(it.rows.values().find(|it| it.contains("secret")), None)
    });
}

async fn run(tables: &str) {
    let seed = setting("MASK_SEED").unwrap_or_else(rand::random);
    println!("MASK_SEED={seed}");
    let mut rng = StdRng::seed_from_u64(seed);
    let columns = ["ssn", "nick", "city"].map(|it| (it.into(), it == "ssn")).into();
    let mut migrations = Migrations { rng: StdRng::from_rng(&mut rng), columns, serial: 0 };
    let mut deployed = config(tables, 0);
    let mut rig = Rig::start(SCHEMA, &deployed).await;
    forbid_secrets(&rig);
    rig.catch_up().await;
    for step in 1..=setting("MASK_STEPS").unwrap_or(25) {
        let (mut statements, must_be_seen) = migrations.next();
        if rng.random() {
            statements = vec![format!("BEGIN; {}; COMMIT", statements.join("; "))];
        }
        if must_be_seen {
            rig.catch_up().await;
        }
        let is_away = rng.random_bool(0.25);
        if is_away {
            rig.stop().await;
        }
        for statement in statements {
            println!("{statement}");
            rig.sql(&statement);
            if rng.random() && !is_away {
                rig.write_checkpoint("migration", None).await;
            }
        }
        if is_away && rng.random() {
            println!("every disk is lost");
            (rig.disks, rig.incarnation) = (Disks::holding(&[]), rig.incarnation + 1);
            forbid_secrets(&rig);
            rig.lead();
            rig.deploy(&deployed).await;
        } else if is_away {
            rig.lead();
        } else if rng.random_bool(0.15) {
            deployed = config([tables, "people", "peo%"].choose(&mut rng).unwrap(), step);
            println!("{deployed}");
            rig.deploy(&deployed).await;
        }
        if must_be_seen {
            rig.catch_up().await;
        }
    }
    // Hiding everything would be no fix.
    rig.deploy(&config("people", 1000)).await;
    rig.catch_up().await;
    let model = rig.disks.model.lock();
    let served = model.published.served("people").map(|(_, row)| row["name"].as_str().unwrap().to_owned());
    assert_eq!(served.sorted().join("\n"), rig.sql(r#"SELECT name FROM people ORDER BY name COLLATE "C""#));
}

#[tokio::test]
async fn no_order_of_migrations_unmasks_a_column() {
    run("people").await;
}

#[tokio::test]
async fn no_order_of_migrations_unmasks_a_column_under_a_wildcard() {
    run("people%").await;
}
