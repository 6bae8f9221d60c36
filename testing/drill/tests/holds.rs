//! Held definitions: who waits, and what they get afterwards.

use bucketsync_client::Mode;
use bucketsync_drill::{ColdStart, Key, Reader, Replica, Source};
use bucketsync_model::{Branch, Event, Holds, bucket_prefix};
use futures::FutureExt;

const MEMBER: u32 = 0;
/// Is in no list, so reads the lookup and none of the lists' buckets.
const OUTSIDER: u32 = 1;

fn world() -> (Source, Replica, [Reader; 2]) {
    let (mut source, replica) = (Source::new(100), Replica::new(Replica::tiny_pages()));
    source.enrol(MEMBER, [0]);
    (0..100).for_each(|id| source.put(Key::Item(id), id % 2));
    source.publish();
    replica.catch_up(&source);
    let mut readers = [MEMBER, OUTSIDER].map(|user| Reader::new(user, Mode::Full));
    readers.iter_mut().for_each(|reader| _ = reader.sync(&replica.hub, &source).unwrap());
    (source, replica, readers)
}

fn hold(source: &mut Source, buckets: &[String]) {
    source.event(Event::Hold(Holds(buckets.iter().map(|name| bucket_prefix(name).into()).collect())));
}

fn hold_lists(source: &mut Source) {
    hold(source, &[source.list_bucket(0)]);
}

/// Publishes a change that every tablet reads.
fn raise_alert(source: &mut Source, replica: &Replica) {
    source.put(Key::Alert(1), 0);
    source.publish();
    replica.catch_up(source);
}

#[track_caller]
fn assert_waits(reader: &mut Reader) {
    reader.tablet.take_counters();
    assert_eq!(reader.read_unjudged(usize::MAX).unwrap(), None);
    assert_eq!(reader.counters(), Default::default(), "it is sent no line at all");
    assert!(reader.session.as_ref().unwrap().is_held());
}

#[track_caller]
fn assert_goes_on(reader: &mut Reader, source: &Source) {
    assert_eq!(reader.read(usize::MAX, source).unwrap(), Some(source.published()));
}

#[test]
fn only_the_readers_of_a_held_definition_wait_and_its_release_wakes_them() {
    let (mut source, replica, [mut member, mut outsider]) = world();
    hold_lists(&mut source);
    source.put(Key::Item(0), 0);
    raise_alert(&mut source, &replica);
    assert_waits(&mut member);
    assert_goes_on(&mut outsider, &source);
    let mut fresh = Reader::new(MEMBER, Mode::Full);
    fresh.connect(&replica.hub).unwrap();
    assert_waits(&mut fresh);

    hold(&mut source, &[]);
    source.publish();
    replica.catch_up(&source);
    for reader in [&mut member, &mut fresh] {
        assert!(reader.session.as_ref().unwrap().changed().now_or_never().is_some());
        assert_goes_on(reader, &source);
    }
    assert_eq!(member.counters().puts, 2, "it has kept its positions");
}

#[test]
fn a_held_lookup_grants_nothing_and_takes_nothing_away() {
    let (mut source, replica, mut readers) = world();
    let lookup = source.members_prefix().to_owned();
    hold(&mut source, &[lookup]);
    source.enrol(OUTSIDER, [1]);
    source.enrol(MEMBER, [1]);
    raise_alert(&mut source, &replica);
    readers.iter_mut().for_each(assert_waits);

    source.delete(Key::Member { user: OUTSIDER, id: 0 });
    source.enrol(MEMBER, [0]);
    hold(&mut source, &[]);
    raise_alert(&mut source, &replica);
    for reader in &mut readers {
        assert_goes_on(reader, &source);
        assert_eq!(reader.counters().puts, 1);
    }
}

#[test]
fn a_tablet_waits_once_it_is_granted_a_held_bucket_and_goes_on_once_it_loses_it() {
    let (mut source, replica, [mut member, mut outsider]) = world();
    hold_lists(&mut source);
    raise_alert(&mut source, &replica);
    assert_waits(&mut member);
    source.delete(Key::Member { user: MEMBER, id: 0 });
    source.enrol(OUTSIDER, [1]);
    raise_alert(&mut source, &replica);
    assert_goes_on(&mut member, &source);
    assert_waits(&mut outsider);
}

#[test]
fn a_download_that_began_before_the_hold_completes_the_checkpoint_before_it() {
    let (mut source, replica, _) = world();
    let (mut fresh, before) = (Reader::new(MEMBER, Mode::Full), source.published());
    fresh.connect(&replica.hub).unwrap();
    assert_eq!(fresh.read(1, &source).unwrap(), None);
    hold_lists(&mut source);
    (0..100).for_each(|id| source.delete(Key::Item(id)));
    raise_alert(&mut source, &replica);
    assert_eq!(fresh.read(usize::MAX, &source).unwrap(), Some(before));
    assert_waits(&mut fresh);
}

#[test]
fn a_download_stops_in_a_hold_once_its_grant_has_ended() {
    let (mut source, replica, _) = world();
    (100..5000).for_each(|id| source.put(Key::Item(id), 0));
    raise_alert(&mut source, &replica);
    let mut fresh = Reader::new(MEMBER, Mode::Full);
    fresh.connect(&replica.hub).unwrap();
    while fresh.counters().puts < 1500 {
        assert_eq!(fresh.read(1, &source).unwrap(), None);
    }
    let alerts = [source.alerts_prefix().to_owned()];
    hold(&mut source, &alerts);
    source.delete(Key::Member { user: MEMBER, id: 0 });
    raise_alert(&mut source, &replica);
    assert_waits(&mut fresh);
    hold(&mut source, &[]);
    raise_alert(&mut source, &replica);
    assert_goes_on(&mut fresh, &source);
}

#[test]
fn no_kind_of_tablet_sees_half_of_a_move_between_lists_and_none_downloads_anything_again() {
    let (mut source, replica, [connected, _]) = world();
    let (returning, [mut cut, fresh]) = (connected.twin(), [(); 2].map(|()| Reader::new(MEMBER, Mode::Full)));
    cut.connect(&replica.hub).unwrap();
    while cut.counters().puts == 0 {
        assert_eq!(cut.read(1, &source).unwrap(), None);
    }
    let lacking = [0, 0, 50 - cut.counters().puts, 50];
    hold_lists(&mut source);
    source.enrol(MEMBER, [1]);
    raise_alert(&mut source, &replica);
    let mut readers = [connected, returning, cut, fresh];
    readers[1..].iter_mut().for_each(|reader| reader.connect(&replica.hub).unwrap());
    readers.iter_mut().for_each(assert_waits);

    replica.store.compact(false).unwrap();
    source.enrol(MEMBER, [0]);
    hold(&mut source, &[]);
    raise_alert(&mut source, &replica);
    for (mut reader, items) in readers.into_iter().zip(lacking) {
        assert_goes_on(&mut reader, &source);
        assert_eq!(reader.counters().puts, items + 1);
    }
}

#[test]
fn a_hold_outlasts_a_restart_and_lets_compaction_go_on() {
    let (mut source, replica, [mut member, _]) = world();
    hold_lists(&mut source);
    (0..50).for_each(|id| source.delete(Key::Item(id)));
    raise_alert(&mut source, &replica);
    replica.store.flush().unwrap();
    member.cut();
    let replica = replica.crash();
    member.connect(&replica.hub).unwrap();
    assert_waits(&mut member);

    source.next_era();
    replica.catch_up(&source);
    assert_waits(&mut member);
    replica.store.compact(true).unwrap();
    hold(&mut source, &[]);
    raise_alert(&mut source, &replica);
    assert_goes_on(&mut member, &source);
    assert_eq!(member.counters().clears, 1, "the deletes were folded away");
}

/// Its position in the held bucket is from the lost history and does not count, but it still shows that bucket's rows.
#[test]
fn a_revocation_after_a_restore_empties_no_granted_table() {
    let (mut source, replica, [mut member, _]) = world();
    raise_alert(&mut source, &replica);
    assert_goes_on(&mut member, &source);
    let alerts = [source.alerts_prefix().to_owned()];
    hold(&mut source, &alerts);
    source.publish();
    let backup = source.back_up();
    hold(&mut source, &[]);
    raise_alert(&mut source, &replica);
    member.tablet.take_counters();
    assert_eq!((member.read(2, &source).unwrap(), member.counters().puts), (None, 1));

    source.restore(backup, ColdStart::Forks(Branch(1)));
    source.delete(Key::Member { user: MEMBER, id: 0 });
    source.next_era();
    let replica = Replica::new(Replica::tiny_pages());
    raise_alert(&mut source, &replica);
    member.connect(&replica.hub).unwrap();
    assert_waits(&mut member);
    hold(&mut source, &[]);
    raise_alert(&mut source, &replica);
    assert_goes_on(&mut member, &source);
}
