//! Write checkpoints, from a request to its record in the log.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bucketsync_ingest::{Refusal, Reply, Request};
use bucketsync_model::{WriteRequest, bucket_prefix};
use futures::future::join_all;

use crate::identity;
use crate::positions::with_items;
use crate::support::{Rig, insert_items};

#[tokio::test]
async fn a_write_checkpoint_never_appears_before_the_write_even_with_asynchronous_commit() {
    let rig = with_items(0).await;
    let writer = rig.postgres.client().await.unwrap();
    writer.batch_execute("SET synchronous_commit = off").await.unwrap();
    let seen = Arc::new(AtomicU64::new(0));
    let highest = seen.clone();
    rig.at_every_checkpoint(move |it| {
        for (_, number) in it.rows.iter().filter(|([bucket, ..], _)| bucket_prefix(bucket) == "!write") {
            highest.store(number.parse().unwrap(), Ordering::SeqCst);
            assert!(it.served("by_list").count() >= number.parse().unwrap());
        }
    });
    for id in 1..=30 {
        writer.batch_execute(&insert_items(id, id)).await.unwrap();
        assert_eq!(rig.write_checkpoint("client", Some(id.into())).await, u64::from(id));
        assert_eq!(seen.load(Ordering::SeqCst), u64::from(id), "it is published before it is answered");
    }
}

/// A number that is nearly as far above the clock as a client may choose.
fn far_as_allowed() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64 + 59_000_000
}

#[tokio::test]
async fn write_checkpoints_only_rise_and_outlive_the_leader() {
    let mut rig = with_items(0).await;
    let first = rig.write_checkpoint("a", None).await;
    let numbers = join_all((0..200).map(|_| rig.write_checkpoint("a", None))).await;
    assert!(numbers.iter().all(|&number| number > first));
    rig.change_leader().await;
    assert!(Some(rig.write_checkpoint("a", Some(5)).await) > numbers.into_iter().max());
    assert_eq!(rig.write_checkpoint("b", Some(5)).await, 5);
    let ahead = far_as_allowed();
    assert_eq!(rig.write_checkpoint("b", Some(ahead)).await, ahead);
    assert_eq!(rig.write_checkpoint("b", None).await, ahead + 1);
    assert!(rig.write_checkpoint("c", None).await < ahead, "one client's choice is not everyone's");
    for request in [0, ahead + 3_600_000_000, 1 << 62, i64::MAX as u64, 1 << 63].map(WriteRequest::Choose) {
        let request = Request::WriteCheckpoint { user_id: "user".into(), client_id: "b".into(), request };
        assert!(matches!(rig.ask(request).await, Err(Refusal::Invalid(_))));
    }
}

#[tokio::test]
async fn a_new_cluster_assigns_numbers_above_those_of_the_last() {
    let (mut old, new) = tokio::join!(with_items(0), with_items(0));
    old.ask(Request::OpenEra).await.unwrap();
    let awaited = old.write_checkpoint("a", None).await;
    old.stop().await;
    assert!(new.write_checkpoint("a", None).await > awaited);
}

#[tokio::test]
async fn a_user_keeps_the_records_of_its_newest_clients_across_leaders() {
    let mut rig = with_items(0).await;
    rig.options.clients_per_user = 3;
    for client in ["a", "b", "c", "d", "d", "e", "a"] {
        rig.change_leader().await;
        assert_eq!(rig.write_checkpoint(client, Some(7)).await, 7);
    }
    let mut buckets: Vec<_> =
        rig.disks.model.lock().published.rows.keys().map(|[bucket, ..]| bucket.clone()).collect();
    buckets.retain(|bucket| bucket != bucketsync_model::ANCESTRY_BUCKET);
    let of = |user| ["a", "d", "e"].map(|client| format!(r#"!write[{user}"{client}"]"#));
    assert_eq!(buckets, [of(""), of(r#""user","#)].concat());
}

#[tokio::test]
async fn a_client_that_has_chosen_again_is_not_renewed() {
    let rig = with_items(0).await;
    let renew = async |op| {
        let request = WriteRequest::Renew(op);
        let request = Request::WriteCheckpoint { user_id: "user".into(), client_id: "a".into(), request };
        let Ok(Reply::WriteCheckpoint(number)) = rig.ask(request).await else { panic!() };
        number
    };
    let choose = async || {
        assert_eq!(rig.write_checkpoint("a", Some(5)).await, 5);
        rig.disks.model.lock().last_put()
    };
    let (first, second) = (choose().await, choose().await);
    assert_eq!(renew(first).await, 5);
    assert!(renew(second).await > 1 << 40);

    // A number above the floor stays, in a new op, so that it is renewed only once.
    let ahead = rig.write_checkpoint("a", Some(far_as_allowed())).await;
    let third = rig.disks.model.lock().last_put();
    assert_eq!(renew(third).await, ahead);
    assert!(rig.disks.model.lock().last_put() > third);
}

#[tokio::test]
async fn numbers_pass_those_that_release_0_4_lifted_for_one_user_but_no_huge_choice() {
    let mut rig = identity::start().await;
    let backup = identity::back_up(&rig);
    rig.stop().await;
    let lifted = far_as_allowed() + (3 << 32);
    let source = bucketsync_postgres::Source::connect(&rig.source.connection).await.unwrap();
    let users = serde_json::json!({"7": lifted, "8": 1u64 << 62});
    assert!(
        source.update_record(&source.record("").await.unwrap(), "user_write_ceilings", &users).await.unwrap()
    );
    identity::start_on(&mut rig, &backup);
    assert!((lifted + 1..1 << 53).contains(&rig.write_checkpoint("other", None).await));
    assert!((lifted + 1..1 << 53).contains(&rig.write_checkpoint("sdk", Some(lifted + 1)).await));
}

/// The last record of a huge number is lost. Release 0.4 had given that number to every client of its user, SDKs included.
async fn start_after_losing(huge: u64) -> Rig {
    let mut rig = identity::start().await;
    let backup = identity::back_up(&rig);
    rig.stop().await;
    let source = bucketsync_postgres::Source::connect(&rig.source.connection).await.unwrap();
    let users = serde_json::json!({xxhash_rust::xxh3::xxh3_64(b"user").to_string(): huge + (1 << 32)});
    let record = source.record("").await.unwrap();
    assert!(source.update_record(&record, "user_write_ceilings", &users).await.unwrap());
    identity::start_on(&mut rig, &backup);
    rig
}

#[tokio::test]
async fn a_user_to_whom_release_0_4_gave_a_huge_number_may_count_on_from_it_after_a_loss() {
    let huge = 1 << 62;
    let mut rig = start_after_losing(huge).await;
    let choice = |user_id: &str, number| Request::WriteCheckpoint {
        user_id: user_id.into(),
        client_id: "sdk".into(),
        request: WriteRequest::Choose(number),
    };
    assert!(rig.write_checkpoint("other", None).await < 1 << 53);
    assert_eq!(rig.ask(choice("user", huge)).await, Ok(Reply::WriteCheckpoint(huge)));
    assert!(matches!(rig.ask(choice("another user", huge)).await, Err(Refusal::Invalid(_))));

    rig.stop().await;
    let backup = identity::back_up(&rig);
    identity::start_on(&mut rig, &backup);
    assert!(rig.write_checkpoint("other", None).await < 1 << 53, "one user's number has become everyone's");
    assert_eq!(rig.write_checkpoint("sdk", Some(huge + 1)).await, huge + 1);
}

#[tokio::test]
#[should_panic(expected = "known issue: the number went back")]
async fn known_issue_a_huge_number_of_release_0_4_goes_back_for_a_client_that_does_not_choose() {
    let huge = 1 << 62;
    let rig = start_after_losing(huge).await;
    assert!(rig.write_checkpoint("sdk", None).await > huge, "known issue: the number went back");
}
