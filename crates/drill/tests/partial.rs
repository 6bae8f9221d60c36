//! A partial store, whose parcels come from a peer that is ahead or behind, against a store that applied every op.

use bucketsync_drill::{Key, Replica, Source};
use bucketsync_store::{BucketKey, Options};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const LISTS: u32 = 40;

fn contents(replica: &Replica, bucket: &str) -> impl PartialEq + std::fmt::Debug {
    let mut rows = Vec::new();
    let head =
        replica.store.live_rows(bucket, |row| rows.push((row.object_id.to_owned(), row.data.to_owned())));
    (head.unwrap().expect("nothing overtakes the read"), rows)
}

fn write(source: &mut Source, rng: &mut StdRng) {
    for _ in 0..rng.random_range(1..30) {
        let id = rng.random_range(0..200);
        match rng.random_range(0..6) {
            0 => source.delete(Key::Item(id)),
            1 => source.put(Key::Item(id), rng.random_range(0..LISTS)),
            _ => source.put(Key::Item(id), id % LISTS),
        }
    }
    match rng.random_range(0..20) {
        0..6 => source.hold(),
        6 => source.next_era(),
        _ => _ = source.publish(),
    }
}

#[test]
fn a_fetched_bucket_is_as_if_every_op_had_been_applied_here() {
    for seed in 0..8 {
        let (mut rng, mut source) = (StdRng::seed_from_u64(seed), Source::new(40));
        let [peer, whole] = [(); 2].map(|()| Replica::new(Replica::tiny_pages()));
        let partial = Replica::new(Options { is_partial: true, ..Replica::tiny_pages() });
        let mut held = Vec::new();
        source.publish();
        peer.catch_up(&source);
        for _ in 0..100 {
            (0..3).for_each(|_| write(&mut source, &mut rng));
            for replica in [&peer, &partial] {
                replica.apply(&source, rng.random_range(0..8));
                match rng.random_range(0..12) {
                    0 => replica.settle(),
                    1 => assert_eq!(replica.store.compact(rng.random()).unwrap().proofs_failed, 0),
                    _ => {}
                }
            }
            let bucket = source.list_bucket(rng.random_range(0..LISTS));
            assert_eq!(partial.store.lacks(&BucketKey::new(&*bucket)), !held.contains(&bucket));
            let parcel = peer.store.pack(vec![bucket.clone()]).unwrap();
            // Unpacking would wait for this.
            partial.apply(&source, peer.store.applied().saturating_sub(partial.store.applied()) as usize);
            partial.store.unpack(&parcel).unwrap();
            held.push(bucket);

            whole.apply(&source, (partial.store.applied() - whole.store.applied()) as usize);
            for bucket in &held {
                assert_eq!(contents(&partial, bucket), contents(&whole, bucket), "seed {seed}, {bucket}");
            }
        }
    }
}
