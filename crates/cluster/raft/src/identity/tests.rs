use futures::FutureExt;
use tempfile::TempDir;
use tokio::time::advance;

use super::*;
use crate::host::Threads;

const IP: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, 9));
const OWN: u64 = 1;
const OTHER: u64 = 2;

fn voters() -> Membership {
    Membership::of(["a:1", "b:1", "c:1"].map(String::from))
}

fn start(dir: &TempDir, advertised: Option<&str>) -> NodeIdentity {
    let (listen, advertised) = (Some((IP, 1).into()), advertised.map(String::from));
    let workers = Arc::new(Threads(tokio::runtime::Handle::current()));
    let given = Given { listen, advertised, zone: None, seeds: voters().voters(), revision: crate::REVISION };
    NodeIdentity::open(OWN, given, Dir::existing(dir.path()), workers).unwrap()
}

/// Which of the voters' names, and of one that is no voter's, it answers to.
fn answers(identity: &NodeIdentity) -> Vec<&'static str> {
    ["a:1", "b:1", "c:1", "d:1"]
        .into_iter()
        .filter(|name| identity.check_call(name, voters).is_ok())
        .collect()
}

#[tokio::test]
async fn a_node_answers_for_no_voter_but_the_one_that_it_was_or_advertises() {
    let dir = TempDir::new().unwrap();
    assert_eq!(answers(&start(&dir, None)), ["a:1", "b:1", "c:1", "d:1"]);
    start(&dir, None).assume("b:1").await.unwrap();
    assert_eq!(answers(&start(&dir, None)), ["b:1", "d:1"]);
    assert_eq!(answers(&start(&dir, Some("c:1"))), ["c:1"]);

    let restarted = start(&dir, None);
    assert_eq!((restarted.claimed_name().as_deref(), restarted.confirmed_name()), (Some("b:1"), None));
    restarted.note_answer("10.0.0.9:1", OWN, IP);
    restarted.note_answer("b:1", OWN, IP);
    assert_eq!(restarted.confirmed_name().as_deref(), Some("b:1"));
}

#[tokio::test]
async fn a_node_is_settled_as_a_replica_only_once_it_cannot_be_a_voter() {
    let dir = TempDir::new().unwrap();
    start(&dir, None).follow(&voters(), false).await.unwrap();
    assert_eq!(answers(&start(&dir, None)).len(), 4);
    start(&dir, None).follow(&voters(), true).await.unwrap();
    assert_eq!(answers(&start(&dir, None)), ["d:1"]);
}

#[tokio::test(start_paused = true)]
async fn a_name_that_keeps_leading_to_a_node_moves_there_unless_it_votes_under_another() {
    let dir = TempDir::new().unwrap();
    start(&dir, None).assume("a:1").await.unwrap();
    let (moved, voting, seldom_called) = (start(&dir, None), start(&dir, None), start(&dir, None));
    voting.note_answer("a:1", OWN, IP);
    assert!(seldom_called.check_call("b:1", voters).is_err());
    for _ in 0..MOVE_TIME.as_secs() {
        assert!(moved.check_call("b:1", voters).is_err() && voting.check_call("b:1", voters).is_err());
        advance(Duration::from_secs(1)).await;
    }
    assert_eq!(
        [&moved, &voting, &seldom_called].map(|it| it.check_call("b:1", voters).is_ok()),
        [true, false, false]
    );
}

#[tokio::test]
async fn a_displaced_voter_goes_by_its_address_until_its_name_leads_back() {
    let dir = TempDir::new().unwrap();
    start(&dir, None).assume("a:1").await.unwrap();
    let identity = start(&dir, None);
    identity.assume("a:1").await.unwrap();
    assert!(identity.lost("a:1").now_or_never().is_none());
    identity.note_answer("a:1", OTHER, IP);
    identity.note_answer("a:1", OTHER, IP);
    identity.lost("a:1").await;
    identity.follow(&voters(), true).await.unwrap();
    assert_eq!((identity.label().as_str(), identity.displacements()), ("10.0.0.9:1", 1));
    assert_eq!(answers(&identity), ["a:1", "d:1"]);
    identity.note_answer("a:1", OWN, IP);
    assert_eq!(identity.label(), "a:1");
}

#[tokio::test]
async fn a_node_that_only_inferred_its_name_takes_another_as_soon_as_it_is_displaced() {
    let dir = TempDir::new().unwrap();
    let identity = start(&dir, None);
    identity.assume("a:1").await.unwrap();
    assert_eq!(answers(&identity), ["a:1", "d:1"]);
    identity.note_answer("a:1", OTHER, IP);
    assert_eq!(answers(&identity), ["a:1", "b:1", "c:1", "d:1"]);
    identity.assume("b:1").await.unwrap();
    assert_eq!(answers(&identity), ["b:1", "d:1"]);
}
