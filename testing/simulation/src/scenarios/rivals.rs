//! Two clusters of one history, on one network.

use super::*;
use crate::node::{Process, Surroundings};

const FAR: usize = 3;

/// A learner that has been recovered on a promoted standby, while the voters run on.
struct Region {
    around: Surroundings,
    process: Option<Process>,
}

impl Region {
    fn recover(world: &mut World) -> Self {
        add_learner(world, FAR);
        world
            .around
            .network
            .weather(|it| it.blocked = (0..3).flat_map(|at| [(at, FAR), (FAR, at)]).collect());
        keep_down(world, FAR);
        let postgres = world.around.sources[FIRST].cloned("standby", 1);
        let mut region = Self {
            around: Surroundings {
                sources: vec![postgres],
                judge: Default::default(),
                is_judged: false,
                ..world.around.clone()
            },
            process: None,
        };
        region.restart(world);
        region.run_for(world, 1000);
        region.process().spawn(|it| async move { it.cluster.recover().await });
        region.run_for(world, 4000);
        assert_eq!(region.process().status().role, Role::Leader);
        region
    }

    fn process(&self) -> &Process {
        self.process.as_ref().unwrap()
    }

    fn restart(&mut self, world: &mut World) {
        self.process = None;
        let (disks, peers) = (&world.nodes[FAR].disks, self.around.peers.clone());
        self.process = Some(Process::start(FAR, disks, peers, &self.around, &mut world.rng).unwrap());
    }

    fn run_for(&mut self, world: &mut World, time: u64) {
        for _ in 0..time / TICK {
            world.tick();
            self.around.sources[FIRST].lock().advance_to(world.now);
            assert!(self.process.as_mut().unwrap().step(std::time::Duration::from_millis(TICK)).is_none());
        }
    }
}

#[test]
fn a_recovered_learner_never_goes_back_to_the_region_that_was_given_up() {
    for (nth, mut world) in clusters(3, 1).enumerate() {
        let mut region = Region::recover(&mut world);
        if nth & 1 == 1 {
            (0..3).for_each(|at| world.stop(at));
            region.run_for(&mut world, 5000);
            assert_eq!(world.counted("incarnations"), 2);
        }
        world.around.network.weather(|it| it.blocked.clear());
        region.run_for(&mut world, 2000);
        if nth & 2 == 2 {
            region.around.sources[FIRST].lock().restart();
        }
        // Without its source, it has only its own log to go by.
        region.around.sources[FIRST].lock().witness_links.cut_off.extend((nth & 4 == 4).then_some(FAR));
        region.restart(&mut world);
        region.run_for(&mut world, 3000);
        region.around.sources[FIRST].lock().witness_links = Links::default();
        region.run_for(&mut world, 4000);
        let status = region.process().status();
        assert_eq!((status.role, status.voters), (Role::Leader, vec![address(FAR).to_string()]), "{nth}");
    }
}
