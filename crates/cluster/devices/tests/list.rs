use std::collections::BTreeMap;

use bucketsync_devices::{Device, DeviceList, Limits, Query, SentCheckpoint};
use bucketsync_model::OpId;
use proptest::prelude::*;
use tempfile::{TempDir, tempdir};

fn seen(user: &str, client: &str, at: u64) -> Device {
    let (user_id, client_id, ended) = (user.into(), client.into(), Some("client_left".into()));
    Device { user_id, client_id, connected_unix_ms: at, last_contact_unix_ms: at, ended, ..Device::default() }
}

fn open(dir: &TempDir, limits: Limits) -> DeviceList {
    let list = DeviceList::new(dir.path(), limits).unwrap();
    list.load();
    list
}

/// Page by page.
fn all(list: &DeviceList, mut query: Query) -> Vec<Device> {
    let mut devices = Vec::new();
    loop {
        let page = list.find(&Query { limit: 37, ..query.clone() }).unwrap();
        devices.extend(page.devices);
        query.from = page.next;
        if query.from.is_none() {
            return devices;
        }
    }
}

fn clients(list: &DeviceList, query: Query) -> Vec<String> {
    all(list, query).into_iter().map(|device| device.client_id).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn it_has_each_devices_latest_sighting_whenever_it_is_saved_or_reopened(
        batches in prop::collection::vec((prop::collection::vec((0..40u8, 0..9u8), 0..120), 0..3), 1..6),
    ) {
        let (dir, mut model, mut count) = (tempdir().unwrap(), BTreeMap::new(), 0);
        let mut list = open(&dir, Limits::default());
        for (batch, then) in batches {
            let batch: Vec<_> = batch.into_iter().map(|(user, client)| {
                count += 1;
                // Out of order, and large enough for several blocks.
                let device = seen(&user.to_string(), &client.to_string(), count * 7919 % 1009 + 1);
                Device { sdk: count.to_string().repeat(3000), ..device }
            }).collect();
            assert!(list.add(&batch));
            for device in batch {
                let known = model.entry((device.user_id.clone(), device.client_id.clone())).or_insert(device.clone());
                if device.connected_unix_ms > known.connected_unix_ms {
                    *known = device;
                }
            }
            if then > 0 {
                list.save().unwrap();
            }
            if then > 1 {
                list = open(&dir, Limits::default());
            }
            prop_assert!(all(&list, Query::default()).iter().eq(model.values()));
            let of_user = all(&list, Query { user_id: Some("2".into()), ..Query::default() });
            prop_assert!(of_user.iter().eq(model.values().filter(|device| device.user_id == "2")));
        }
    }
}

#[test]
fn a_dead_connection_that_is_noticed_late_does_not_hide_the_live_one() {
    let sent = Some(SentCheckpoint { unix_ms: 5, id: OpId(7), is_empty: false });
    let dead = Device { last_contact_unix_ms: 60, last_checkpoint: sent, ..seen("u", "c", 1) };
    let live = Device { ended: None, ..seen("u", "c", 10) };
    let expected = Device { last_checkpoint: sent, ..live.clone() };
    assert_eq!([dead.clone().merge(live.clone()), live.clone().merge(dead)], [expected.clone(), expected]);

    let still_live = Device { last_contact_unix_ms: 90, ..live };
    assert_eq!(seen("u", "c", 20).merge(still_live.clone()), still_live);
}

#[test]
fn a_device_is_away_unless_it_was_lately_seen_connected() {
    let (dir, open_at) = (tempdir().unwrap(), |client, at| Device { ended: None, ..seen("u", client, at) });
    let list = open(&dir, Limits::default());
    list.add(&[
        seen("u", "left", 50),
        seen("u", "recent", 90),
        open_at("open", 50),
        open_at("node died", 10),
    ]);
    let away = Query { away_since_unix_ms: Some(80), open_since_unix_ms: 40, ..Query::default() };
    assert_eq!(clients(&list, away), ["left", "node died"]);
}

#[test]
fn one_user_cannot_crowd_out_the_others_and_the_longest_away_go_first() {
    let dir = tempdir().unwrap();
    let list = open(&dir, Limits { bytes: 5 * 512, devices_per_user: 2, unsaved_bytes: 1000 });
    assert!(list.add(&[seen("a", "a", 1), seen("b", "b", 2), seen("z", "z", 3)]));
    assert!(list.add(&Vec::from_iter((10..100).map(|n| seen("m", &n.to_string(), n)))));
    assert!(!list.add(&[seen("y", "refused", 5)]));
    list.save().unwrap();
    assert_eq!(clients(&list, Query::default()), ["a", "b", "98", "99", "z"]);

    assert!(list.add(&[seen("c", "c", 200)]));
    list.save().unwrap();
    assert_eq!(clients(&list, Query::default()), ["c", "98", "99", "z"]);
}

#[test]
fn an_erased_device_leaves_the_file_and_comes_back_only_with_a_later_contact() {
    let dir = tempdir().unwrap();
    let (list, before) =
        (open(&dir, Limits::default()), [seen("Ann", "a", 1), seen("bo", "b", 1), seen("cy", "c", 1)]);
    list.add(&before);
    list.save().unwrap();
    list.erase(Some(&["aNN".into(), "b".into()]), 5).unwrap();
    assert_eq!(clients(&open(&dir, Limits::default()), Query::default()), ["c"]);
    list.add(&before);
    list.add(&[seen("bo", "b", 6)]);
    assert_eq!(clients(&list, Query::default()), ["b", "c"]);
    list.erase(None, 7).unwrap();
    assert!(clients(&open(&dir, Limits::default()), Query::default()).is_empty());
}

#[test]
fn a_damaged_file_is_given_up_at_a_start_or_a_save() {
    let dir = tempdir().unwrap();
    let list = open(&dir, Limits::default());
    list.add(&[seen("a", "lost", 1)]);
    list.save().unwrap();
    let mut bytes = std::fs::read(dir.path().join("list")).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    std::fs::write(dir.path().join("list"), bytes).unwrap();
    assert!(list.find(&Query::default()).is_err());
    for list in [open(&dir, Limits::default()), list] {
        list.add(&[seen("b", "new", 2)]);
        list.save().unwrap();
        assert_eq!(clients(&list, Query::default()), ["new"]);
    }
}
