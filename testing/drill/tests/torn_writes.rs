//! A store on a disk that fails at any step, and then loses or tears whatever was not synced.

use std::sync::Arc;

use bucketsync_client::Mode;
use bucketsync_disk::FileSet;
use bucketsync_drill::{Key, Reader, Replica, Source, import};
use bucketsync_sim_disk::SimDisk;
use bucketsync_store::{Error, Options, Store};
use bucketsync_stream::{Hub, Limits};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

fn catch_up(store: &Store, source: &Source) -> Result<(), Error> {
    source.entries_after(store.applied()).try_for_each(|(index, entry)| store.apply(index, entry))
}

fn step(store: &Store, peer: &Store, source: &mut Source, rng: &mut SmallRng) -> Result<(), Error> {
    match rng.random_range(0..8) {
        0..3 => {
            for _ in 0..rng.random_range(1..40) {
                source.put(Key::Item(rng.random_range(0..30)), rng.random_range(0..4));
            }
            source.publish();
            catch_up(store, source)
        }
        3..5 => store.flush(),
        5..7 => store.compact_step().map(drop),
        _ => {
            catch_up(peer, source).unwrap();
            let (_, copy) = peer.export().unwrap();
            import(store, &copy).map(drop)
        }
    }
}

fn open(disk: &SimDisk) -> Result<Arc<Store>, Error> {
    Store::open_in(disk.root(), Options { seed: Some(1), ..Replica::tiny_pages() })
}

/// Returns how many of its steps failed.
fn run(seed: u64) -> u32 {
    let (disk, rng) = (SimDisk::default(), &mut SmallRng::seed_from_u64(seed));
    let (peer, mut source) = (open(&SimDisk::default()).unwrap(), Source::new(20));
    source.enrol(0, 0..4);
    source.publish();
    let (mut promised, mut failures) = (0, 0);
    for _ in 0..12 {
        disk.fail_after(rng.random_range(0..80));
        match open(&disk) {
            Ok(store) => {
                assert!(store.applied() >= promised, "seed {seed}: {} is before {promised}", store.applied());
                for _ in 0..rng.random_range(0..10) {
                    if step(&store, &peer, &mut source, rng).is_err() {
                        failures += 1;
                        // A full disk may get room again, under a store that carries on.
                        if store.failure().is_some() || rng.random() {
                            break;
                        }
                        disk.mend();
                    }
                }
                promised = store.durable();
            }
            Err(error) => assert!(disk.has_failed(), "seed {seed}: {error}"),
        }
        disk.mend();
        // Otherwise only the process dies, and what it left unsynced is there for the next cut.
        if rng.random() {
            disk.cut_power(rng);
        }

        let survivor = open(&disk.copy()).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        survivor.scrub().unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        catch_up(&survivor, &source).unwrap();
        Reader::new(0, Mode::Full).sync(&Hub::new(survivor, Limits::default()), &source).unwrap();
    }
    failures
}

#[test]
fn the_store_keeps_what_it_called_durable_and_serves_the_sources_rows() {
    let seeds = std::env::var("BUCKETSYNC_SEEDS").map_or(300, |seeds| seeds.parse().unwrap());
    // 1175 kills the process just as an import has named its folder `ready`.
    let failures: u32 = (0..seeds).chain([1175]).map(run).sum();
    assert!(u64::from(failures) > seeds, "only {failures} steps were interrupted");
}
