//! What ingest makes of the things that only a connector says.

use std::sync::Arc;

use bucketsync_ingest::{Refusal, Request, validate};
use bucketsync_rules::Plan;
use bucketsync_source_api::Event;
use bucketsync_source_contract::{Disks, Leader, Migration, Row, Subject, Write};

use super::{Memory, name};

fn config(table: &str) -> String {
    format!(
        "bucket_definitions:\n  all: {{data: [SELECT * FROM {table}]}}\n  other: {{data: [SELECT * FROM tags]}}"
    )
}

fn put(id: u32, body: &str) -> Write {
    Write { table: "items", id, row: Some(Row { list: "list".into(), body: body.into() }) }
}

async fn synced(table: &str, is_generous: bool) -> (Memory, Leader) {
    let (memory, mut leader) = (Memory::new(is_generous), Leader::new(Disks::holding(&[]), 1));
    memory.migrate(Migration::Create("items")).await;
    memory.migrate(Migration::Create("tags")).await;
    memory.commit(&Vec::from_iter((0..100).map(|id| put(id, "first")))).await;
    leader.lead_on(memory.source());
    leader.deploy(&config(table)).await;
    leader.catch_up().await;
    (memory, leader)
}

fn bodies(leader: &Leader) -> Vec<String> {
    leader
        .disks
        .model
        .lock()
        .published
        .served("all")
        .map(|(_, data)| data["body"].as_str().unwrap().into())
        .collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_are_named_by_key_are_fetched_alone_and_removed_if_they_have_gone() {
    let (memory, leader) = synced("items", true).await;
    let (ops, copied) = (leader.ops(), leader.handle().status().counters.rows_copied);
    {
        let server = &mut *memory.server.lock();
        let stored = server.tables.get_mut("items").unwrap();
        let rows = Arc::make_mut(&mut stored.rows);
        rows.remove(&1);
        rows.get_mut(&2).unwrap().body = "second".into();
        let declare = Event::Declare { table: stored.id, name: name("items"), revision: stored.revision() };
        let refetch = |id| Event::Refetch { table: stored.id, key: stored.tuple(id, None) };
        let events = vec![declare, refetch(1), refetch(2), refetch(3), refetch(500)];
        server.append(events);
    }
    leader.catch_up().await;
    let bodies = bodies(&leader);
    assert_eq!((bodies.len(), bodies.iter().filter(|it| *it == "second").count()), (99, 1));
    assert_eq!((leader.ops() - ops, leader.handle().status().counters.rows_copied - copied), (2, 2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_that_becomes_unusable_holds_only_its_readers_and_comes_back_by_its_differences() {
    let (memory, leader) = synced("app.items", true).await;
    let set_unusable = |is_so| {
        let server = &mut *memory.server.lock();
        server.tables.get_mut("items").unwrap().is_unusable = is_so;
        server.append(vec![Event::SchemaChanged]);
    };
    let ops = leader.ops();
    set_unusable(true);
    memory.commit(&[put(1, "second")]).await;
    leader.write_checkpoint("client", None).await;
    leader.has_problem("app.items has no key, so its rows cannot be synced. Fix: add one").await;
    assert_eq!(["all", "other"].map(|it| leader.disks.model.lock().published.is_held(it)), [true, false]);
    assert_eq!(leader.ops(), ops);

    set_unusable(false);
    leader.catch_up().await;
    assert_eq!((leader.ops() - ops, bodies(&leader).len()), (1, 100));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_that_is_unusable_from_the_start_is_never_served_as_empty() {
    for table in ["items", r#""item%" AS items"#] {
        let (memory, mut leader) = (Memory::new(true), Leader::new(Disks::holding(&[]), 1));
        memory.migrate(Migration::Create("items")).await;
        memory.migrate(Migration::Create("tags")).await;
        memory.commit(&[put(1, "first")]).await;
        let set_unusable = |is_so| memory.server.lock().tables.get_mut("items").unwrap().is_unusable = is_so;
        set_unusable(true);
        leader.lead_on(memory.source());
        leader.active(leader.offer(&config(table), None).await.version).await;
        leader.write_checkpoint("client", None).await;
        assert_eq!(["all", "other"].map(|it| leader.disks.model.lock().published.is_held(it)), [true, false]);
        let config = config(table) + "\n  added: {data: [SELECT id FROM items]}";
        assert!(matches!(leader.ask(Request::Deploy { config }).await, Err(Refusal::Invalid(_))));

        set_unusable(false);
        leader.catch_up().await;
        assert_eq!(bodies(&leader), ["first"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_without_a_schema_is_reported_in_the_sources_own() {
    let memory = Memory::new(true);
    memory.migrate(Migration::Create("tags")).await;
    let problems = async || {
        let findings =
            validate(&*memory.source(), Some(&Plan::compile(&config("items")).unwrap())).await.unwrap();
        Vec::from_iter(findings.into_iter().filter(|it| it.is_missing_table).map(|it| it.problem))
    };
    assert_eq!(problems().await, ["app.items does not exist"]);
    memory.migrate(Migration::Create("items")).await;
    memory.server.lock().tables.get_mut("items").unwrap().is_unusable = true;
    assert_eq!(problems().await, ["app.items has no key, so its rows cannot be synced"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_with_no_known_end_is_read_only_once_the_stream_has_passed_it() {
    let (memory, leader) = synced("items", false).await;
    leader.at_every_checkpoint(|it| assert_eq!(it.served("all").count() - 100, it.served("other").count()));
    let recopy = memory.server.lock().log.len();
    memory.server.lock().withheld_from = Some(recopy);
    memory
        .server
        .lock()
        .append(vec![Event::Recopy { tables: Some(vec![name("items")]), reason: "a test says so".into() }]);
    let writes = (100..110).flat_map(|id| [put(id, "later"), Write { table: "tags", ..put(id, "later") }]);
    memory.commit(&Vec::from_iter(writes)).await;
    memory.server.lock().withheld_from = Some(recopy + 1);

    // A copy would have been over long before the catalog has been read ten more times.
    leader.status_until("the copy", |status| status.copy.is_some()).await;
    let enough = memory.server.lock().descriptions + 10;
    leader
        .until("more descriptions", async || (memory.server.lock().descriptions >= enough).then_some(()))
        .await;
    assert!(leader.disks.model.lock().published.is_held("all"));
    memory.server.lock().withheld_from = None;
    leader.catch_up().await;
    assert_eq!(bodies(&leader).len(), 110);
}
