//! A subkey spells a row's key only to those who get that key anyway.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use bucketsync_model::codec::put_varint;

use crate::support::tablet::streams;
use crate::support::{Published, Rig};

const PEOPLE: &str = "
    CREATE TABLE crews (id int PRIMARY KEY, lead text);
    CREATE TABLE people (ssn bigint PRIMARY KEY, badge text UNIQUE, crew int);
    INSERT INTO crews VALUES (1, 'ann');
    INSERT INTO people VALUES (123456789, 'b1', 1);";
const MY_CREW: &str = "WHERE crew IN (SELECT id FROM crews WHERE lead = auth.user_id())";

/// Whether any part of a row that tablets can get has this number, in digits or as a varint.
pub fn spells(published: &Published, number: u64) -> bool {
    let mut varint = Vec::new();
    put_varint(&mut varint, number);
    let mut rows = published.rows.iter().filter(|([_, object_type, ..], _)| !object_type.is_empty());
    rows.any(|(key @ [.., subkey], data)| {
        key.iter().chain([data]).any(|it| it.contains(&number.to_string()))
            || BASE64_URL_SAFE_NO_PAD
                .decode(subkey)
                .is_ok_and(|it| it.windows(varint.len()).any(|it| it == varint))
    })
}

#[tokio::test]
async fn a_key_that_is_masked_or_left_out_is_in_no_subkey() {
    for query in [
        "SELECT *, badge AS id, NULL AS ssn FROM people".to_owned(),
        format!("SELECT badge AS id FROM people {MY_CREW}"),
        "SELECT badge AS id FROM people ORDER BY crew LIMIT 5".to_owned(),
    ] {
        let mut rig = Rig::start(PEOPLE, &streams(&[&query])).await;
        rig.at_every_checkpoint(|published| {
            assert!(!spells(published, 123456789) && !spells(published, 987654320))
        });
        rig.sql("INSERT INTO people VALUES (987654320, 'b2', 1); UPDATE crews SET lead = 'bob'");
        assert_eq!(rig.shown("people").await.len(), 2);
        assert_eq!(rig.verify(false).await.differences, []);
        // The model checks that each REMOVE has the subkey of its PUT.
        rig.change_leader().await;
        rig.sql("UPDATE crews SET lead = 'cat'; DELETE FROM people");
        assert_eq!(rig.shown("people").await.len(), 0);
    }
}

#[tokio::test]
async fn a_deploy_that_masks_the_key_takes_it_out_of_the_subkeys() {
    let rig = Rig::start(PEOPLE, &streams(&["SELECT *, badge AS id FROM people"])).await;
    rig.catch_up().await;
    let subkeys = || {
        Vec::from_iter(
            rig.disks
                .model
                .lock()
                .published
                .rows
                .keys()
                .filter(|it| it[1] == "people")
                .map(|it| it[3].clone()),
        )
    };
    assert_eq!(subkeys().concat().len(), 7, "a key that is sent keeps its short subkey");
    rig.deploy(&streams(&["SELECT *, badge AS id, NULL AS ssn FROM people"])).await;
    rig.until("the key to go", async || {
        (!spells(&rig.disks.model.lock().published, 123456789)).then_some(())
    })
    .await;
    assert_eq!(rig.shown("people").await.len(), 1);
}
