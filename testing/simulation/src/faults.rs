//! What goes wrong. Each run allows only some kinds of fault, so that some runs reach states
//! that the full mix would always interrupt.

mod disasters;
mod source;

use std::sync::atomic::Ordering;
use std::time::Duration;

use bucketsync_cluster::Error;
use bucketsync_postgres_api::Record;
use futures::FutureExt;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use tokio::task::JoinHandle;

use crate::Mix;
use crate::excuses::Request;
use crate::network::{Weather, address, node_named};
use crate::node::Disks;
use crate::postgres::Links;
use crate::topology::FIRST;
use crate::world::World;

type Strike = fn(&mut Faults, &mut World, usize);

type Sequel = Box<dyn FnOnce(&mut Faults, &mut World)>;

/// A step of a fault that waits for a state, and not for a time.
struct Trigger {
    is_so: Box<dyn Fn(&World) -> bool>,
    until: u64,
    step: Sequel,
}

const TRIGGER_LIFE: u64 = 3000;

/// Each is given a victim, which is often the leader.
const KINDS: [(&str, Strike); 24] = [
    ("fault: kill", |_, world, node| kill(world, node)),
    ("fault: power cut", |_, world, node| power_cut(world, node)),
    ("fault: power cut everywhere", |_, world, _| {
        (0..world.nodes.len()).for_each(|node| power_cut(world, node))
    }),
    ("fault: pause", |_, world, node| rest(world, node)),
    ("fault: disk emptied", |_, world, node| replace_disks(world, node, Disks::empty())),
    ("fault: disk rolled back", |_, world, node| roll_back(world, node)),
    ("fault: all disks rolled back", |_, world, spared| {
        (0..world.nodes.len())
            .filter(|&node| node != spared || spared == 0)
            .for_each(|node| roll_back(world, node));
    }),
    ("fault: disk full or failing", |_, world, node| {
        world.nodes[node].disks.log.fail_after(world.rng.random_range(0..30))
    }),
    ("fault: bit flipped", |_, world, node| world.nodes[node].disks.log.flip_a_bit(&mut world.rng)),
    ("fault: slow disk", slow_disk),
    ("fault: machine damaged", damage_machine),
    ("fault: node cut off", |faults, world, node| {
        faults.block(world, |from, to, _| from == node || to == node)
    }),
    ("fault: node cut off one way", |faults, world, node| {
        let outward: bool = world.rng.random();
        faults.block(world, |from, to, _| node == if outward { from } else { to });
    }),
    ("fault: partition", |faults, world, _| {
        let sides: u8 = world.rng.random();
        faults.block(world, |from, to, _| (sides >> from ^ sides >> to) & 1 == 1);
    }),
    ("fault: random links down", |faults, world, _| faults.block(world, |_, _, rng| rng.random_bool(0.25))),
    ("fault: deposed leader meets amnesiac", Faults::strand_with_amnesiac),
    ("fault: only a deposed leader remembers", Faults::revive_deposed),
    ("fault: amnesiacs in turn", Faults::forget_in_turn),
    ("fault: delay and noise", bad_weather),
    ("fault: clock jump", |_, world, node| {
        world.nodes[node].time_owed += 1000 * world.rng.random_range(100..60_000)
    }),
    ("fault: clock drift", |_, world, node| world.nodes[node].clock_rate = world.rng.random_range(750..1400)),
    ("operator: hand over", |_, world, node| {
        world.nodes[node]
            .process
            .iter()
            .for_each(|it| drop(it.spawn(|it| async move { it.cluster.hand_over().await })));
    }),
    ("operator: change voters", Faults::change_voters),
    ("operator: recover", Faults::recover),
];

/// These strike on a schedule of their own, beside the others.
const SIDE_KINDS: [(&str, Strike); 13] = [
    ("fault: witness down", |faults, world, _| faults.cut_off_from_witness(world, 0..world.nodes.len())),
    ("fault: node cut off from the witness", |faults, world, node| {
        faults.cut_off_from_witness(world, [node])
    }),
    ("fault: slow witness", |faults, world, _| {
        world.around.sources[FIRST].lock().witness_links.delay = faults.rng.random_range(20..1500);
        faults.cut_off_from_witness(world, []);
    }),
    ("fault: record lost", |faults, world, _| faults.replace_record(world, Record::default())),
    ("fault: record rolled back", |faults, world, _| {
        if let Some(backup) = faults.record_backup.clone() {
            faults.replace_record(world, backup);
        }
    }),
    ("fault: emptied founder", Faults::start_emptied_founder),
    ("fault: calls refused", |faults, world, node| {
        let (node, callers) = (world.leader().unwrap_or(node), 0..world.nodes.len());
        let refused =
            callers.filter(|&from| from != node && faults.rng.random_bool(0.8)).map(|from| (from, node));
        world.around.network.weather(|weather| weather.firewalled = refused.collect());
        faults.heal_at = world.now + faults.rng.random_range(200..6000);
    }),
    ("fault: data disk full or failing", |faults, world, node| {
        world.nodes[node].disks.data.fail_after(faults.rng.random_range(0..60))
    }),
    ("fault: power cut during a write", |faults, world, node| {
        world.nodes[node].disks.data.fail_after(faults.rng.random_range(0..60));
        world.nodes[node].loses_power_at_failure = true;
    }),
    ("fault: power cut everywhere beside a laggard", Faults::cut_power_beside_laggard),
    ("fault: source restarted", |_, world, _| world.around.sources[FIRST].lock().restart()),
    ("fault: a laggard is the first back from a power cut", Faults::restart_laggard_first),
    ("fault: ever longer pauses", Faults::pause_ever_longer),
];

/// All that strikes the nodes in a run of [`Mix::Ingest`].
const MILD_KINDS: [&str; 5] = [
    "fault: kill",
    "fault: power cut everywhere",
    "fault: node cut off",
    "fault: slow disk",
    "operator: hand over",
];

/// These may give the cluster other voters.
const VOTER_KINDS: [&str; 3] = ["operator: change voters", "operator: recover", "fault: emptied founder"];

/// An operator's command that is still running.
struct Command {
    outcome: JoinHandle<Result<(), Error>>,
    success: &'static str,
    /// Nodes that are said to be lost for good, and so stay down until it ends.
    lost: Vec<usize>,
}

pub struct Faults {
    kinds: Vec<(&'static str, Strike)>,
    /// The longest gap between two faults.
    gap: u64,
    /// Whether a burst of faults waits for the cluster to get over the last one. Such runs see more
    /// elections, and the others more cold starts.
    is_patient: bool,
    is_in_burst: bool,
    next_at: u64,
    heal_at: u64,
    command: Option<Command>,
    /// The later steps of a fault that has several, each with its time.
    sequels: Vec<(u64, Sequel)>,
    triggers: Vec<Trigger>,
    /// For `SIDE_KINDS`.
    rng: SmallRng,
    side_kinds: Vec<(&'static str, Strike)>,
    side_next_at: u64,
    witness_heal_at: u64,
    record_backup: Option<Record>,
    source: source::SourceFaults,
    disasters: disasters::Disasters,
}

impl Faults {
    pub fn new(seed: u64, world: &mut World) -> Self {
        let (mut own_rng, rng, mix) = (SmallRng::seed_from_u64(!seed), &mut world.rng, world.mix);
        let share = *[0.2, 0.5].choose(rng).expect("there are choices");
        // Only such runs let the source forget.
        let keeps_voters = mix == Mix::Disasters && rng.random_bool(0.6);
        let is_allowed = |name: &str| !(keeps_voters && VOTER_KINDS.contains(&name));
        let kinds = KINDS.into_iter().filter(|(name, _)| match mix {
            Mix::Ingest => MILD_KINDS.contains(name),
            _ => rng.random_bool(share) && is_allowed(name),
        });
        let kinds = kinds.collect();
        let side_kinds = SIDE_KINDS
            .into_iter()
            .filter(|(name, _)| mix != Mix::Ingest && own_rng.random_bool(0.3) && is_allowed(name));
        let side_kinds = side_kinds.collect();
        let gap = *[600, 2000, 4000].choose(rng).expect("there are choices")
            * if mix == Mix::Ingest { 3 } else { 1 };
        let (is_patient, next_at) = (rng.random(), rng.random_range(0..3000));
        Self {
            kinds,
            gap,
            is_patient,
            is_in_burst: false,
            next_at,
            heal_at: 0,
            command: None,
            sequels: Vec::new(),
            triggers: Vec::new(),
            side_kinds,
            side_next_at: own_rng.random_range(0..6000),
            witness_heal_at: 0,
            record_backup: None,
            source: source::SourceFaults::new(seed, world, &mut own_rng),
            disasters: Default::default(),
            rng: own_rng,
        }
    }

    pub fn step(&mut self, world: &mut World) {
        let _span = tracing::info_span!("", ms = world.now).entered();
        self.follow_command(world);
        self.step_side(world);
        self.step_source(world);
        if world.mix == Mix::Disasters {
            self.step_disasters(world);
        }
        if let Some(due) = self.sequels.iter().position(|(at, _)| *at <= world.now) {
            self.sequels.remove(due).1(self, world);
        }
        self.step_triggers(world);
        if world.now >= self.heal_at {
            self.heal(world);
        }
        let is_due = world.now >= self.next_at;
        if !is_due || self.is_patient && !self.is_in_burst && !world.is_serving() {
            return;
        }
        // Faults often come close together, to catch the cluster in the middle of recovering.
        self.is_in_burst = world.rng.random_bool(0.4);
        let gap = if self.is_in_burst { 200 } else { self.gap };
        self.next_at = world.now + world.rng.random_range(0..gap);
        let anyone = world.rng.random_range(0..world.nodes.len());
        if world.rng.random_bool(0.3) && self.command.is_none() {
            world.nodes.iter_mut().for_each(|node| node.backup = Some(node.disks.copy()));
        }
        let node = world.leader().filter(|_| world.rng.random_bool(0.4)).unwrap_or(anyone);
        if let Some(&(name, strike)) = self.kinds.choose(&mut world.rng) {
            tracing::warn!(node, "{name}");
            world.count(name);
            strike(self, world, node);
        }
    }

    fn step_triggers(&mut self, world: &mut World) {
        self.triggers.retain(|trigger| world.now < trigger.until);
        if let Some(due) = self.triggers.iter().position(|trigger| (trigger.is_so)(world)) {
            (self.triggers.remove(due).step)(self, world);
        }
    }

    /// One more fault, which no other interrupts or excuses. Some harm that a storm did to a log shows only at a cold start.
    pub fn strike_last(&mut self, world: &mut World) {
        tracing::warn!(ms = world.now, "the last fault: a laggard is the first back from a power cut");
        let node = self.rng.random_range(0..world.nodes.len());
        self.restart_laggard_first(world, node);
        while !self.triggers.is_empty() {
            self.step_triggers(world);
            world.tick();
        }
        self.heal(world);
    }

    fn step_side(&mut self, world: &mut World) {
        if world.now >= self.witness_heal_at {
            world.around.sources[FIRST].lock().witness_links = Links::default();
        }
        if world.now < self.side_next_at {
            return;
        }
        self.side_next_at = world.now + self.rng.random_range(0..6000);
        let node = self.rng.random_range(0..world.nodes.len());
        let record = world.around.sources[FIRST].lock().record().clone();
        if let Some(&(name, strike)) = self.side_kinds.choose(&mut self.rng) {
            tracing::warn!(node, "{name}");
            world.count(name);
            strike(self, world, node);
        }
        if self.rng.random() {
            self.record_backup = Some(record);
        }
    }

    fn cut_off_from_witness(&mut self, world: &mut World, nodes: impl IntoIterator<Item = usize>) {
        world.around.sources[FIRST].lock().witness_links.cut_off.extend(nodes);
        self.witness_heal_at = world.now + self.rng.random_range(200..5000);
    }

    /// If the record and the disks both forget a change of voters, nothing remembers it. So only runs that keep their
    /// voters let the source forget.
    fn keeps_voters(&self) -> bool {
        !self.kinds.iter().chain(&self.side_kinds).any(|(name, _)| VOTER_KINDS.contains(name))
    }

    fn replace_record(&mut self, world: &mut World, record: Record) {
        if self.keeps_voters() {
            world.around.sources[FIRST].lock().roll_back_record(record);
            world.note_record_replaced();
            world.count("records lost or rolled back");
        }
    }

    /// Empties a node and cuts it off, and starts it with a `--peers` that lists only itself.
    fn start_emptied_founder(&mut self, world: &mut World, node: usize) {
        let is_founded = world.record().is_some();
        if is_founded && world.excuses.voters.len() > 1 && self.command.is_none() {
            world.replace_disks(node, Disks::empty());
            world.nodes[node].lists_only_itself = true;
            self.block(world, |from, to, _| from == node || to == node);
        }
    }

    /// Whether an operator has declared nodes lost. They must not come back until the recovery is over.
    pub fn is_recovering(&self) -> bool {
        self.command.as_ref().is_some_and(|command| !command.lost.is_empty())
    }

    /// Ends every fault.
    pub fn end(&mut self, world: &mut World) {
        tracing::warn!(ms = world.now, "the faults end");
        self.heal(world);
        self.end_source_faults(world);
        *world.around.archive.trouble.lock() = Default::default();
        self.triggers.clear();
        if let Some(command) = self.command.take() {
            command.outcome.abort();
        }
        for node in &mut world.nodes {
            node.idle_until = node.idle_until.min(world.now + 1000);
            node.clock_rate = 1000;
            if !node.disks.has_failed() {
                node.disks.mend();
            }
        }
    }

    fn heal(&mut self, world: &mut World) {
        if std::mem::replace(&mut self.heal_at, u64::MAX) > 0 {
            tracing::warn!("the network and the disks are healed");
        }
        world
            .around
            .network
            .weather(|weather| *weather = Weather { dark: weather.dark.clone(), ..Weather::default() });
        world.processes().for_each(|(_, process)| process.disk_delay.store(2, Ordering::Relaxed));
    }

    fn heal_later(&mut self, world: &mut World) {
        self.heal_at = world.now + world.rng.random_range(200..6000);
    }

    fn block(&mut self, world: &mut World, mut is_blocked: impl FnMut(usize, usize, &mut SmallRng) -> bool) {
        let count = world.nodes.len();
        let links = (0..count).flat_map(|from| (0..count).map(move |to| (from, to)));
        let blocked =
            links.filter(|&(from, to)| from != to && is_blocked(from, to, &mut world.rng)).collect();
        tracing::warn!(?blocked);
        world.around.network.weather(|weather| weather.blocked = blocked);
        self.heal_later(world);
    }

    /// Cuts the leader off until another has just been elected, and then gives it the company of a voter
    /// that has forgotten that election.
    fn strand_with_amnesiac(&mut self, world: &mut World, node: usize) {
        let leader = world.leader().unwrap_or(node);
        let amnesiac = (leader + world.rng.random_range(1..3)) % world.nodes.len();
        let disks = world.nodes[amnesiac].disks.copy();
        self.block(world, |from, to, _| from == leader || to == leader);
        let sequel = move |faults: &mut Faults, world: &mut World| {
            if faults.command.is_none() {
                world.replace_disks(amnesiac, disks);
                faults.block(world, |from, to, _| {
                    [leader, amnesiac].contains(&from) != [leader, amnesiac].contains(&to)
                });
            }
        };
        self.sequels.push((world.now + world.rng.random_range(800..1500), Box::new(sequel)));
    }

    /// Cuts the leader off until another has just been elected, and then empties every other voter. The
    /// cold start revives entries that were never committed, where read replicas have applied others.
    fn revive_deposed(&mut self, world: &mut World, node: usize) {
        let leader = world.leader().unwrap_or(node);
        self.block(world, |from, to, _| from == leader || to == leader);
        let sequel = move |_: &mut Faults, world: &mut World| {
            let voters = world.around.peers.clone().unwrap_or_default();
            for node in (0..world.nodes.len()).filter(|&node| node != leader) {
                if voters.contains(&address(node).to_string()) {
                    world.replace_disks(node, Disks::empty());
                }
            }
        };
        self.sequels.push((world.now + world.rng.random_range(800..1100), Box::new(sequel)));
    }

    /// Lets one node fall behind, so that the cold start has a choice of logs. It is often the one that would win a tie.
    fn cut_power_beside_laggard(&mut self, world: &mut World, node: usize) {
        let laggard = world.excuses.voters.first().copied().filter(|_| self.rng.random()).unwrap_or(node);
        self.block(world, |from, to, _| from == laggard || to == laggard);
        let sequel = |faults: &mut Faults, world: &mut World| {
            (0..world.nodes.len()).for_each(|node| power_cut(world, node));
            faults.heal(world);
        };
        self.sequels.push((world.now + self.rng.random_range(100..1500), Box::new(sequel)));
    }

    /// The same, but each step waits for its effect: the power fails once the others have committed without the laggard,
    /// and it is up again no later than they are. So the cold start always has a log that it must not choose.
    fn restart_laggard_first(&mut self, world: &mut World, node: usize) {
        self.once(world, World::is_serving, move |faults, world| {
            let voters = Vec::from_iter(world.excuses.voters.iter().copied());
            let laggard = voters[if faults.rng.random() { 0 } else { node % voters.len() }];
            faults.block(world, |from, to, _| from == laggard || to == laggard);
            let enough = world.counted("appends acknowledged") + faults.rng.random_range(2..20);
            let is_behind = move |world: &World| world.counted("appends acknowledged") >= enough;
            faults.once(world, is_behind, move |faults, world| {
                for node in 0..world.nodes.len() {
                    world.cut_power(node);
                    let back = world.now + if node == laggard { 0 } else { faults.rng.random_range(0..900) };
                    world.nodes[node].idle_until = world.nodes[node].idle_until.max(back);
                }
                faults.heal(world);
            });
        });
    }

    /// Teaches the others to be patient with a node, so that their calls then wait long for it.
    fn pause_ever_longer(&mut self, world: &mut World, node: usize) {
        let mut at = world.now;
        for pause in [300, 600, 1200, self.rng.random_range(1000..6000)] {
            let sequel = move |_: &mut Faults, world: &mut World| {
                world.nodes[node].idle_until = world.nodes[node].idle_until.max(world.now + pause);
            };
            self.sequels.push((at, Box::new(sequel)));
            at += pause + 300;
        }
    }

    /// Takes a step as soon as `is_so`, unless that takes too long.
    fn once(
        &mut self,
        world: &World,
        is_so: impl Fn(&World) -> bool + 'static,
        step: impl FnOnce(&mut Faults, &mut World) + 'static,
    ) {
        self.triggers.push(Trigger {
            is_so: Box::new(is_so),
            until: world.now + TRIGGER_LIFE,
            step: Box::new(step),
        });
    }

    /// Empties one node after another, and then kills the leader, too quickly for each to have caught up.
    fn forget_in_turn(&mut self, world: &mut World, node: usize) {
        let (leader, count, mut at) = (world.leader().unwrap_or(node), world.nodes.len(), world.now);
        for victim in (1..count).map(|step| (leader + step) % count).take(world.rng.random_range(1..5)) {
            self.sequels.push((at, Box::new(move |_, world| world.replace_disks(victim, Disks::empty()))));
            at += if count < 5 { 0 } else { 1000 } + world.rng.random_range(20..200);
        }
        self.sequels.push((at, Box::new(move |_, world| kill(world, leader))));
    }

    fn change_voters(&mut self, world: &mut World, node: usize) {
        let Some(voters) = self.voters_before_command(world) else { return };
        let others = (0..world.nodes.len())
            .map(|node| address(node).to_string())
            .filter(|name| !voters.contains(name));
        let new = others.choose(&mut world.rng).filter(|_| world.rng.random_bool(0.8));
        let old = voters.choose(&mut world.rng).cloned().filter(|_| new.is_none() || world.rng.random());
        let Some(process) = &world.nodes[node].process else { return };
        let [old_node, new_node] = [&old, &new].map(|name| name.as_deref().map(node_named));
        world.excuses.note_request(Request::Change { old: old_node, new: new_node });
        tracing::warn!(old, new);
        let outcome = process.spawn(|workload| async move {
            match (old, new) {
                (Some(old), Some(new)) => workload.cluster.replace_voter(&old, &new).await,
                (None, Some(new)) => workload.cluster.add_voter(&new).await,
                (old, None) => workload.cluster.remove_voter(&old.unwrap_or_default()).await,
            }
        });
        self.command = Some(Command { outcome, success: "changes of voters", lost: Vec::new() });
    }

    fn recover(&mut self, world: &mut World, survivor: usize) {
        let name = address(survivor).to_string();
        if !self.voters_before_command(world).is_some_and(|voters| voters.len() > 1 && voters.contains(&name))
        {
            return;
        }
        let Some(process) = &world.nodes[survivor].process else { return };
        let outcome = process.spawn(|workload| async move {
            tokio::time::sleep(Duration::from_secs(2)).await;
            workload.cluster.recover().await
        });
        let lost: Vec<_> = (0..world.nodes.len()).filter(|&node| node != survivor).collect();
        lost.iter().for_each(|&node| power_cut(world, node));
        world.excuses.note_request(Request::Recover { survivor });
        self.command = Some(Command { outcome, success: "recoveries", lost });
    }

    /// As the manual advises, the operator keeps `--peers` current.
    fn voters_before_command(&self, world: &mut World) -> Option<Vec<String>> {
        world.around.peers.as_ref().filter(|_| self.command.is_none() && self.sequels.is_empty())?;
        let voters = world.nodes[world.leader()?].process.as_ref()?.status().voters;
        world.around.peers = Some(voters.clone());
        Some(voters)
    }

    fn follow_command(&mut self, world: &mut World) {
        let Some(command) = &mut self.command else { return update_peers(world) };
        for &node in &command.lost {
            world.nodes[node].idle_until = world.now + 500;
            world.nodes[node].is_declared_lost = true;
        }
        let Some(outcome) = (&mut command.outcome).now_or_never() else { return };
        world.nodes.iter_mut().for_each(|node| node.is_declared_lost = false);
        tracing::warn!(?outcome, "the command has ended");
        let success = command.success;
        self.command = None;
        if matches!(outcome, Ok(Ok(()))) {
            world.count(success);
            self.voters_before_command(world);
        }
    }
}

/// A change may take effect after its command has failed.
fn update_peers(world: &mut World) {
    if world.now.is_multiple_of(20)
        && world.around.peers.is_some()
        && let Some(process) = world.leader().and_then(|leader| world.nodes[leader].process.as_ref())
    {
        world.around.peers = Some(process.status().voters);
    }
}

/// Keeps a node paused, or down, for a moment or for a good while.
fn rest(world: &mut World, node: usize) {
    let longest = if world.rng.random() { 500 } else { 4000 };
    let until = world.now + world.rng.random_range(0..longest);
    world.nodes[node].idle_until = world.nodes[node].idle_until.max(until);
}

fn kill(world: &mut World, node: usize) {
    world.stop(node);
    rest(world, node);
}

fn power_cut(world: &mut World, node: usize) {
    world.cut_power(node);
    rest(world, node);
}

fn replace_disks(world: &mut World, node: usize, disks: Disks) {
    world.replace_disks(node, disks);
    rest(world, node);
}

fn roll_back(world: &mut World, node: usize) {
    if let Some(backup) = world.nodes[node].backup.as_ref().map(Disks::copy) {
        replace_disks(world, node, backup);
    }
}

fn slow_disk(faults: &mut Faults, world: &mut World, node: usize) {
    let delay = world.rng.random_range(20..800);
    world.nodes[node].process.iter().for_each(|process| process.disk_delay.store(delay, Ordering::Relaxed));
    faults.heal_later(world);
}

fn damage_machine(_: &mut Faults, world: &mut World, node: usize) {
    let node = &mut world.nodes[node];
    let Some(process) = &node.process else { return };
    process.workload.machine.spoil_import.store(world.rng.random(), Ordering::Relaxed);
    node.has_forgotten |= process.inside(|cluster| cluster.refill()).is_ok();
}

fn bad_weather(faults: &mut Faults, world: &mut World, _: usize) {
    let delay = *[10, 60, 400].choose(&mut world.rng).expect("there are choices");
    let noise = if world.rng.random() { 0.02 } else { 0.0 };
    world.around.network.weather(|weather| (weather.delay, weather.noise) = (delay, noise));
    faults.heal_later(world);
}
