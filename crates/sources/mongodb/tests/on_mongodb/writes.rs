//! Each of MongoDB's own ways to write, and names that mean something in a regular expression.

use mongodb::bson::{Bson, Document, doc};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::support::Rig;

const PATHS: [&str; 6] = ["owner", "title", "site.name", "site.gate", "site.inner.code", "extra"];

/// One stage of a pipeline. Those that rebuild a document move its fields.
fn stage(dice: &mut StdRng) -> Document {
    let (path, value) = (*PATHS.choose(dice).unwrap(), format!("v{}", dice.random_range(0..100)));
    let mut fields = ["owner", "title", "site", "notes"];
    fields.shuffle(dice);
    let kept = || Document::from_iter(fields.map(|name| (name.to_owned(), Bson::from(format!("${name}")))));
    match dice.random_range(0..5) {
        0 => doc! {"$unset": path},
        1 => doc! {"$set": {path: value}},
        2 => doc! {"$project": {"title": 1, "notes": 1, "site": 1, "owner": value}},
        3 => doc! {"$replaceWith": {"$mergeObjects": [{"_id": "$_id"}, kept(), {"title": value}]}},
        _ => doc! {"$set": {"site": {"gate": value, "name": "$site.name", "inner": "$site.inner"}}},
    }
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_every_kind_of_update_leaves_the_document_that_the_server_has() {
    let (mut rig, mut dice) = (Rig::start(&["t"]).await, StdRng::seed_from_u64(1));
    let table = rig.with_post_images("t").await;
    // The server logs a difference only where that is shorter than the document.
    let notes = "The gate is locked. ".repeat(20);
    let site = doc! {"name": "north", "gate": "a", "inner": {"code": "1"}, "notes": &notes};
    let job = |id| doc! {"_id": id, "owner": "ann", "title": "meter", "site": &site, "notes": &notes, "list": [1, 2]};
    table.insert_many((0..200).map(job)).await.unwrap();
    for id in 0..200 {
        let (path, filter) = (*PATHS.choose(&mut dice).unwrap(), doc! {"_id": id});
        let update = match dice.random_range(0..8) {
            0 => table.update_one(filter, doc! {"$rename": {path: "moved"}}),
            1 => table
                .update_one(filter, doc! {"$push": {"list": {"$each": [0], "$position": 0, "$slice": 2}}}),
            2 => table.update_one(filter, vec![doc! {"$unset": path}, doc! {"$set": {path: "bob"}}]),
            _ => table
                .update_one(filter, Vec::from_iter((0..dice.random_range(1..4)).map(|_| stage(&mut dice)))),
        };
        update.await.unwrap();
    }
    rig.assert_holds("t").await;
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn on_mongodb_a_collections_changes_arrive_whatever_sign_its_name_has() {
    let signs = (' '..='~').filter(|sign| !sign.is_alphanumeric() && !"$%.".contains(*sign));
    let names =
        Vec::from_iter(signs.map(|sign| format!("a{sign}b")).chain(["a{2}", "a{1,}", "é İ"].map(Into::into)));
    let mut rig = Rig::start(&Vec::from_iter(names.iter().map(String::as_str))).await;
    for name in &names {
        let table = rig.table(name);
        table.insert_many([doc! {"_id": 1}, doc! {"_id": 2}]).await.unwrap();
        table.update_one(doc! {"_id": 1}, doc! {"$set": {"v": name}}).await.unwrap();
        table.delete_one(doc! {"_id": 2}).await.unwrap();
    }
    for name in &names {
        rig.assert_holds(name).await;
    }
}
