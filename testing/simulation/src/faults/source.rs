//! Faults of the sources, and how busy their applications and the operator are. They strike on a schedule of their own.

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::{Faults, Strike, kill, power_cut};
use crate::Mix;
use crate::postgres::{Image, Links, Recovery};
use crate::topology::FIRST;
use crate::world::World;

/// Each is given a source. These lose no commit, so none may call for `adopt` unless it leaves no proof of that.
const KINDS: [(&str, Strike); 10] = [
    ("source: connections broken", |faults, world, source| {
        world.around.sources[source].lock().connections.retain(|_| faults.rng.random())
    }),
    ("source: slot lost", |_, world, source| world.around.sources[source].lock().lose_slots()),
    ("source: commits kept invisible", |faults, world, source| {
        world.around.sources[source].lock().hidden_until = world.now + faults.rng.random_range(0..800)
    }),
    ("source: slow", |faults, world, source| faults.trouble_links(world, source, |links| links.delay = 60)),
    ("source: messages lost", |faults, world, source| {
        faults.trouble_links(world, source, |links| links.loss = 0.005)
    }),
    ("source: node cut off", |faults, world, source| {
        let node = faults.leader_or_any(world);
        faults.trouble_links(world, source, |links| _ = links.cut_off.insert(node));
        if source == FIRST {
            faults.cut_off_from_witness(world, [node]);
        }
    }),
    ("source: restarted", |faults, world, source| {
        world.around.sources[source].lock().restart();
        faults.keep_source_down(world, source);
    }),
    ("source: failover that loses nothing", |faults, world, source| {
        let image = world.around.sources[source].lock().image();
        faults.promote(world, source, image);
    }),
    ("source: failover beside an old primary", |faults, world, source| {
        // What the witness writes to an old primary is forgotten.
        if source != FIRST || faults.keeps_voters() {
            let (has_slots, until) = (faults.rng.random(), world.now + faults.rng.random_range(200..6000));
            world.around.sources[source].lock().fail_over_unfenced(has_slots, until);
            world.note_record_replaced();
        }
    }),
    ("source: stream stalls inside a commit", Faults::stall),
];

/// Only for runs with disasters. The first source loses commits only if the run keeps its voters.
const LOSSES: [(&str, Strike); 2] = [
    ("source: failover that loses commits", |faults, world, source| {
        let (image, lag) = (world.around.sources[source].lock().image(), faults.rng.random_range(0..1500));
        let promote = move |faults: &mut Faults, world: &mut World| faults.promote(world, source, image);
        faults.sequels.push((world.now + lag, Box::new(promote)));
    }),
    ("source: restored", Faults::restore_source),
];

/// What may strike beside the source's own faults, while the log has a part of its commit.
const INTERRUPTIONS: [(&str, Strike); 2] = [
    ("fault: leader killed inside a commit", |faults, world, _| {
        let leader = faults.leader_or_any(world);
        kill(world, leader)
    }),
    ("fault: power cut everywhere inside a commit", |_, world, _| {
        (0..world.nodes.len()).for_each(|node| power_cut(world, node))
    }),
];

pub struct SourceFaults {
    /// The chances in one tick.
    faults: f64,
    deploys: f64,
    heal_at: u64,
    /// From then on, the nodes' settings list the last source too.
    lists_all_at: u64,
}

impl SourceFaults {
    pub fn new(seed: u64, world: &mut World, rng: &mut SmallRng) -> Self {
        let [faults, migrations, deploys] = [(); 3].map(|()| rng.random_range(0.0004..0.008));
        // Some runs are mostly faults, some mostly migrations, and some mostly deploys. The other mixes have fewer of each.
        let is_ingest = world.mix == Mix::Ingest;
        let mut scale = |chance: f64| match is_ingest {
            true => chance,
            false => chance * [0.0, 0.05, 0.2, 0.4].choose(rng).expect("there are choices"),
        };
        let (faults, migrations, deploys) = (scale(faults), scale(migrations), scale(deploys / 2.0));
        let count = world.apps.len();
        for (nth, (app, source)) in world.apps.iter_mut().zip(&world.around.sources).enumerate() {
            let server = &mut source.lock();
            (app.migrations, app.has_large_values) = (migrations / count as f64, is_ingest);
            if is_ingest {
                app.writes *= 2.0;
            }
            if count > 1 {
                app.writes *= [0.1, 0.5, 1.0].choose(rng).expect("there are choices");
            }
            if migrations > 0.0 {
                (app.mends, app.overlaps) = (rng.random_range(0.003..0.03), rng.random_range(0.0..0.025));
                server.add_quirks(seed + 11 * nth as u64);
            }
            server.shows_readers = rng.random_bool(0.3);
        }
        world.around.clock_error = if is_ingest || rng.random_bool(0.3) { 5000 } else { 0 };
        world.around.listed -= usize::from(count > 2 && rng.random_bool(0.3));
        Self { faults, deploys, heal_at: 0, lists_all_at: rng.random_range(3000..25_000) }
    }
}

/// Restarts at most this many of the nodes whose settings lack a source.
fn restart_with_all_sources(world: &mut World, most: usize) {
    world.around.listed = world.around.sources.len();
    let outdated = world.processes().filter(|(_, it)| it.workload.around.listed < world.around.listed);
    for node in Vec::from_iter(outdated.map(|(node, _)| node).take(most)) {
        tracing::warn!(node, "operator: restart with one more source");
        world.count("restarts with one more source");
        world.stop(node);
    }
}

impl Faults {
    pub(super) fn step_source(&mut self, world: &mut World) {
        if world.now >= self.source.heal_at {
            world.around.sources.iter().for_each(|it| it.lock().ingest_links = Links::default());
        }
        if world.now >= self.source.lists_all_at && world.now.is_multiple_of(500) {
            restart_with_all_sources(world, 1);
        }
        world.keep_leader_busy(self.source.deploys);
        let source = self.rng.random_range(0..world.around.sources.len());
        let kinds: &[_] = match () {
            () if self.rng.random_bool(self.source.faults) => &KINDS,
            () if self.may_lose(world, source) && self.rng.random_bool(0.0003) => &LOSSES,
            () => &[],
        };
        self.strike_source(world, source, kinds);
    }

    fn may_lose(&self, world: &World, source: usize) -> bool {
        world.mix == Mix::Disasters && (source != FIRST || self.keeps_voters())
    }

    fn strike_source(&mut self, world: &mut World, source: usize, kinds: &[(&'static str, Strike)]) {
        if let Some(&(name, strike)) = kinds.choose(&mut self.rng) {
            tracing::warn!(source = world.around.sources[source].id, "{name}");
            world.count(name);
            strike(self, world, source);
        }
    }

    pub(super) fn end_source_faults(&mut self, world: &mut World) {
        for (app, source) in world.apps.iter_mut().zip(&world.around.sources) {
            let server = &mut source.lock();
            (server.ingest_links, server.witness_links, server.stalls_until) = Default::default();
            app.stop_migrating(server);
        }
        restart_with_all_sources(world, usize::MAX);
    }

    fn leader_or_any(&mut self, world: &World) -> usize {
        world.leader().unwrap_or_else(|| self.rng.random_range(0..world.nodes.len()))
    }

    /// Once the stream has stopped, another fault often follows.
    fn stall(&mut self, world: &mut World, source: usize) {
        let began = Some(world.now);
        world.around.sources[source].lock().stalls_until = world.now + self.rng.random_range(100..3000);
        let has_stalled = move |world: &World| world.around.sources[source].lock().stalled_at > began;
        self.once(world, has_stalled, move |faults, world| {
            let kinds: &[_] = match faults.rng.random_range(0..6) {
                0..2 => &INTERRUPTIONS,
                2 if faults.may_lose(world, source) => &LOSSES,
                2..5 => &KINDS,
                _ => &[],
            };
            let strike =
                move |faults: &mut Faults, world: &mut World| faults.strike_source(world, source, kinds);
            faults.sequels.push((world.now + faults.rng.random_range(0..600), Box::new(strike)));
        });
    }

    fn trouble_links(&mut self, world: &World, source: usize, change: impl FnOnce(&mut Links)) {
        change(&mut world.around.sources[source].lock().ingest_links);
        self.source.heal_at = world.now + self.rng.random_range(200..3000);
    }

    fn keep_source_down(&mut self, world: &World, source: usize) {
        let longest = if self.rng.random_bool(0.8) { 200 } else { 2000 };
        world.around.sources[source].lock().down_until = world.now + self.rng.random_range(0..longest);
    }

    fn promote(&mut self, world: &mut World, source: usize, standby: Image) {
        let has_slots = self.rng.random();
        self.replace_source(world, source, standby, Recovery::Promotion { has_slots });
    }

    /// From the last backup, if there is one.
    pub(super) fn restore_source(&mut self, world: &mut World, source: usize) {
        let Some(backup) = self.disasters.source_backup(source) else { return };
        let ways = [Recovery::Crash, Recovery::BaseBackup, Recovery::PointInTime];
        let recovery = *ways.choose(&mut self.rng).expect("there are choices");
        self.replace_source(world, source, backup, recovery);
    }

    fn replace_source(&mut self, world: &mut World, source: usize, image: Image, recovery: Recovery) {
        let mut server = world.around.sources[source].lock();
        let before = server.commits.len();
        server.restore(image, recovery);
        let after = server.commits.len();
        tracing::warn!(source, ?recovery, before, after, "another server has the source's address");
        drop(server);
        if matches!(recovery, Recovery::Promotion { .. }) && self.rng.random_bool(0.25) {
            world.make_standby_new(source);
        }
        world.note_record_replaced();
        self.keep_source_down(world, source);
    }
}
