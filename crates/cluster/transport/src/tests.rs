//! The handshake and the framing, over pipes in memory, with well-formed and malformed input.

use std::io;

use proptest::prelude::*;
use proptest::sample::Index as Pick;
use serde::Deserialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
use tokio::sync::mpsc;

use super::*;

fn detector() -> Arc<FailureDetector> {
    let detector = Arc::<FailureDetector>::default();
    tokio::spawn(detector.clone().keep_time());
    detector
}

/// What each end makes of a handshake.
async fn shake(caller: &Credentials, callee: &Credentials) -> (io::Result<()>, io::Result<TrafficClass>) {
    let (near, far) = duplex(1 << 16);
    let (called, answered) =
        tokio::join!(caller.call(Box::new(near), TrafficClass::Copy), callee.answer(Box::new(far)));
    (called.map(drop), answered.map(|(_, class)| class))
}

#[tokio::test]
async fn only_the_same_secret_opens_a_connection() {
    for tls in [false, true] {
        let [ours, same, other] =
            ["one", "one", "two"].map(|secret| Credentials::new(secret, None, tls).unwrap());
        assert!(matches!(shake(&ours, &same).await, (Ok(()), Ok(TrafficClass::Copy))));
        let (called, answered) = shake(&ours, &other).await;
        assert!(called.unwrap_err().to_string().contains("different cluster secret"));
        assert!(answered.unwrap_err().to_string().contains("different cluster secret"));
    }
}

#[tokio::test]
async fn each_step_of_a_change_of_secret_can_talk_to_the_next_and_no_further() {
    for tls in [false, true] {
        let steps = [("old", None), ("new", Some("old")), ("new", None), ("newer", Some("other"))];
        let steps = steps.map(|(secret, previous)| Credentials::new(secret, previous, tls).unwrap());
        for (caller, callee) in (0..4usize).flat_map(|caller| (0..4).map(move |callee| (caller, callee))) {
            let is_shared = caller == callee || caller.abs_diff(callee) == 1 && caller.max(callee) < 3;
            let (called, answered) = shake(&steps[caller], &steps[callee]).await;
            assert_eq!([called.is_ok(), answered.is_ok()], [is_shared; 2], "{caller} calls {callee}");
        }
    }
}

/// An earlier release's messages, and its node.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Old {
    Echo { text: String },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum New {
    Added,
    Echo {
        #[serde(default)]
        added: Vec<u64>,
        text: String,
    },
}

struct OldNode;

impl Service for OldNode {
    type Request = Old;
    type Reply = Old;

    async fn answer(&self, request: Old) -> Old {
        request
    }
}

#[tokio::test]
async fn an_older_peer_skips_a_new_field_and_fails_only_the_call_that_it_does_not_know() {
    let network = Arc::new(Tcp::bind(([127, 0, 0, 1], 0).into()).unwrap());
    let (name, credentials) =
        (network.local_addr().to_string(), Arc::new(Credentials::new("secret", None, false).unwrap()));
    let spawn: Spawner = Arc::new(|_, task| drop(tokio::spawn(task)));
    let endpoint = Endpoint { network, credentials, detector: detector(), spawn };
    tokio::spawn(serve(endpoint.clone(), |_| OldNode));

    let peers = Peers::<New, New>::new(endpoint.clone());
    let (unknown, known) = tokio::join!(
        peers.call(&name, TrafficClass::Ask, New::Added),
        peers.call(&name, TrafficClass::Ask, New::Echo { added: vec![1], text: "hello".into() })
    );
    assert!(unknown.unwrap_err().to_string().contains("cannot read the request"));
    assert_eq!(known, Ok(New::Echo { added: Vec::new(), text: "hello".into() }));

    let peers = Peers::<Old, u64>::new(endpoint);
    let unreadable = peers.call(&name, TrafficClass::Ask, Old::Echo { text: String::new() }).await;
    assert!(unreadable.unwrap_err().to_string().contains("cannot read its reply"));
}

#[test]
fn an_unknown_field_that_is_nested_without_end_is_refused() {
    let message = [&b"\x81\xa4Echo\x82\xa4text\xa0\xa1x"[..], &[0x91; 1 << 20], &[0]].concat();
    assert!(codec::read::<Old>(&message).unwrap_err().contains("depth"));
}

#[tokio::test]
async fn another_protocol_or_version_is_named() {
    let credentials = Credentials::new("secret", None, false).unwrap();
    for (start, words) in
        [("GET / HTTP/1.1", "not a bucketsync peer port"), ("bucketsync\x09", "peer protocol 9")]
    {
        let (mut near, far) = duplex(1 << 16);
        near.write_all(format!("{start:64}").as_bytes()).await.unwrap();
        assert!(credentials.answer(Box::new(far)).await.err().unwrap().to_string().contains(words));
    }
}

#[tokio::test]
async fn tls_hides_what_is_sent() {
    for tls in [false, true] {
        let credentials = Credentials::new("secret", None, tls).unwrap();
        let ((near, mut tap_near), (mut tap_far, far)) = (duplex(1 << 16), duplex(1 << 16));
        let ends = async {
            tokio::try_join!(
                credentials.call(Box::new(near), TrafficClass::Log),
                credentials.answer(Box::new(far))
            )
        };
        let (mut socket, _far) = tokio::select! {
            ends = ends => ends.unwrap(),
            _ = tokio::io::copy_bidirectional(&mut tap_near, &mut tap_far) => panic!("the pipe closed"),
        };
        socket.write_all(b"a customer's row").await.unwrap();
        socket.shutdown().await.unwrap();
        let mut seen = Vec::new();
        tap_near.read_to_end(&mut seen).await.unwrap();
        assert_eq!(seen.windows(8).any(|bytes| bytes == b"customer"), !tls);
    }
}

/// Feeds bytes to a link, and returns the calls that it delivered and why it ended.
async fn receive(bytes: &[u8]) -> (Vec<u64>, io::Error) {
    let ((mut near, far), (_keep, mut outgoing)) = (duplex(1 << 20), mpsc::unbounded_channel::<(u64, ())>());
    near.write_all(bytes).await.unwrap();
    let mut calls = Vec::new();
    let watch = failure_detector::ConnectionWatch::new(detector(), TrafficClass::Control);
    let ended =
        link::run(Box::new(far), &watch, &mut outgoing, |call, _: codec::Decoded<String>| calls.push(call))
            .await;
    (calls, ended)
}

#[tokio::test(start_paused = true)]
async fn a_silent_peer_is_given_up() {
    assert_eq!(receive(&[]).await.1.kind(), io::ErrorKind::TimedOut);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn a_flipped_bit_ends_the_connection_before_its_message(at: Pick, bit in 0..8u8) {
        let mut bytes = Vec::new();
        (0..3u64).for_each(|call| codec::append_message(call, &"a request".repeat(20), &mut bytes).unwrap());
        let sound = at.index(bytes.len()) / (bytes.len() / 3);
        *at.get_mut(&mut bytes) ^= 1 << bit;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        let (calls, ended) = runtime.block_on(receive(&bytes));
        prop_assert_eq!((calls.len(), ended.kind()), (sound, io::ErrorKind::InvalidData));
    }

}
