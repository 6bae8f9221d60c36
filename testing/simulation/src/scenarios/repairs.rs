//! A table's repair runs beside other reads of that table.

use super::*;

/// Only a lone shard may leave a huge commit to a repair. One follows each snapshot, so some come between the move's and the repair's.
#[test]
fn a_move_writes_no_old_row_over_a_repair_to_which_a_huge_commit_was_left() {
    let worlds = (0..).map(|seed| World::new(Mix::Ingest, Topology::Tenants, seed));
    for mut world in worlds.filter(|it| it.nodes.len() == 1 && it.around.sources.len() == 3).take(3) {
        let (directory, shard) = (world.around.sources[FIRST].clone(), world.around.sources[1].clone());
        world.around.listed = 2;
        world.apps[FIRST].house_tenants(vec![shard.id], &mut directory.lock());
        world.apps[FIRST].moves = 0.0;
        time_until(&mut world, |world| world.now > 3000 && world.is_serving());
        (world.apps[1].large_writes, world.apps[2].writes) = (1.0, 0.0);
        shard.lock().outlining = 1.0;
        shard.lock().ingest_links.delay = 20;
        let mut snapshots = shard.lock().past.snapshots;
        for _ in 0..8 {
            for home in ["s9", shard.id] {
                world.apps[FIRST].move_tenant("1", home, &mut directory.lock());
            }
            // The move begins again beside the repair.
            time_until(&mut world, |_| shard.lock().past.snapshots > snapshots);
            world.apps[1].rewrite_items(&mut shard.lock());
            for _ in 0..1500 / TICK {
                let is_after_snapshot =
                    std::mem::replace(&mut snapshots, shard.lock().past.snapshots) < snapshots;
                world.apps[1].writes = f64::from(u8::from(is_after_snapshot));
                run_for(&mut world, TICK);
            }
        }
        world.apps[1].stop_migrating(&mut shard.lock());
        world.settle();
        assert_eq!(world.around.judge.lock().breach, None);
    }
}
