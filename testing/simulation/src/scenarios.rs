//! Scripted faults, for promises that random ones seldom test. The clock is simulated, so the machine's load does not matter.

mod archive;
mod bystanders;
mod forgetting;
mod repairs;
mod rivals;
mod source;

use bucketsync_cluster::{Error, Machine, Owner, Role, Tuning};
use tokio::task::JoinHandle;

use crate::Mix;
use crate::excuses::Request;
use crate::network::{address, node_named};
use crate::node::Disks;
use crate::postgres::Links;
use crate::topology::{FIRST, Topology};
use crate::world::{TICK, World};

const SEEDS: usize = 8;
const FOR_EVER: u64 = u64::MAX;

/// Serving clusters of that size, which differ in their timing.
fn clusters(voters: usize, replicas: usize) -> impl Iterator<Item = World> {
    clusters_with(voters, replicas, |_| {})
}

fn clusters_with(voters: usize, replicas: usize, tune: impl Fn(&mut Tuning)) -> impl Iterator<Item = World> {
    let has_size =
        move |world: &World| world.excuses.voters.len() == voters && world.nodes.len() == voters + replicas;
    (0..).map(|seed| World::new(Mix::Nodes, Topology::OneSource, seed)).filter(has_size).take(SEEDS).map(
        move |mut world| {
            tune(&mut world.around.tuning);
            let all: Vec<_> = (0..world.nodes.len()).collect();
            time_until(&mut world, |world| are_ready(world, &all));
            time_until(&mut world, |world| world.now > 5000);
            world
        },
    )
}

fn are_ready(world: &World, nodes: &[usize]) -> bool {
    nodes.iter().all(|&at| world.nodes[at].process.as_ref().is_some_and(|it| it.workload.is_ready()))
}

/// In milliseconds.
fn time_until(world: &mut World, is_done: impl Fn(&World) -> bool) -> u64 {
    let began = world.now;
    while !is_done(world) {
        world.tick();
        assert_eq!(world.around.judge.lock().breach, None);
        assert!(world.now < began + 30_000, "it never happened: {:#?}", statuses(world));
    }
    world.now - began
}

/// Cuts the power of all of `failing`, and brings back all but the first `lost`. A machine without power does not even
/// refuse calls, so each survey has to wait for it.
fn time_to_serve_again(mut world: World, failing: &[usize], lost: usize) -> u64 {
    let incarnations = world.counted("incarnations");
    failing.iter().for_each(|&at| world.cut_power(at));
    failing[..lost].iter().for_each(|&at| world.nodes[at].idle_until = FOR_EVER);
    let running: Vec<_> = (0..world.nodes.len()).filter(|at| !failing[..lost].contains(at)).collect();
    let is_current = |world: &World, at: usize| {
        let record = world.record().map(|record| record.incarnation);
        world.nodes[at].process.as_ref().is_some_and(|it| it.workload.cluster.incarnation() == record)
    };
    time_until(&mut world, |world| {
        world.counted("incarnations") > incarnations
            && are_ready(world, &running)
            && running.iter().all(|&at| is_current(world, at))
    })
}

#[test]
fn any_majority_serves_within_five_seconds() {
    // Voters are counted from the leader.
    let cases: [(usize, &[usize], usize); 6] = [
        (3, &[1, 2], 1),
        (3, &[1, 0], 1),
        (3, &[0, 1], 1),
        (3, &[0, 1, 2], 1),
        (5, &[1, 2, 3], 2),
        (5, &[0, 1, 2, 3, 4], 2),
    ];
    for (voters, failing, lost) in cases {
        let times = clusters(voters, 1).map(|world| {
            let leader = world.leader().unwrap();
            time_to_serve_again(world, &Vec::from_iter(failing.iter().map(|it| (leader + it) % voters)), lost)
        });
        let slowest = times.max().unwrap();
        println!("{voters} voters, {failing:?} fail and {lost} stay down: {slowest} ms");
        assert!(slowest < 5000);
    }
}

#[test]
fn a_leader_that_only_a_replica_can_call_hands_over() {
    for mut world in clusters(3, 1) {
        let old = world.leader().unwrap();
        let voters: Vec<_> = (0..3).filter(|&at| at != old).collect();
        world
            .around
            .network
            .weather(|weather| weather.firewalled = voters.iter().map(|&from| (from, old)).collect());
        let time = time_until(&mut world, |world| {
            world.leader().is_some_and(|new| new != old) && are_ready(world, &voters)
        });
        assert!(time < 6000, "{time} ms");
    }
}

/// It sends no heartbeats during the handover, and its successor cannot call it.
#[test]
fn a_leader_that_nobody_can_call_learns_that_its_handover_succeeded() {
    for mut world in clusters(3, 1).chain(clusters(5, 0)) {
        let (old, all) = (world.leader().unwrap(), 0..world.nodes.len());
        let callers = all.filter(|&from| from != old);
        world
            .around
            .network
            .weather(|weather| weather.firewalled = callers.map(|from| (from, old)).collect());
        time_until(&mut world, |world| world.leader().is_some_and(|new| new != old));
        let time = time_until(&mut world, |world| {
            world.nodes[old].process.as_ref().unwrap().status().role != Role::Leader
        });
        assert!(time < 4000, "{time} ms");
    }
}

#[test]
fn a_leader_that_nobody_can_call_stays_if_the_others_could_elect_none() {
    for mut world in clusters(3, 0) {
        let leader = world.leader().unwrap();
        let [dead, other] = [1, 2].map(|step| (leader + step) % 3);
        let term = |world: &World| world.nodes[leader].process.as_ref().unwrap().status().term;
        let before = term(&world);
        world.stop(dead);
        world.nodes[dead].idle_until = FOR_EVER;
        world.around.network.weather(|weather| weather.firewalled = [(other, leader)].into());
        run_for(&mut world, 20_000);
        assert_eq!((world.leader(), term(&world), world.counted("leaderships")), (Some(leader), before, 1));
    }
}

#[test]
fn a_voter_that_is_left_alone_never_serves_again_unasked() {
    for (nth, mut world) in clusters(3, 0).enumerate() {
        let survivor = nth % 3;
        for at in (0..3).filter(|&at| at != survivor) {
            world.replace_disks(at, Disks::empty());
            world.nodes[at].idle_until = FOR_EVER;
        }
        time_until(&mut world, |world| !are_ready(world, &[survivor]));
        let end = world.now + 20_000;
        time_until(&mut world, |world| {
            assert!(!are_ready(world, &[survivor]) && world.leader().is_none());
            world.now > end
        });
    }
}

#[test]
fn an_emptied_node_that_lists_only_itself_and_is_cut_off_founds_nothing() {
    for mut world in clusters(3, 0) {
        world.replace_disks(0, Disks::empty());
        world.nodes[0].lists_only_itself = true;
        world.around.network.weather(|weather| weather.blocked = [(0, 1), (0, 2), (1, 0), (2, 0)].into());
        let began = world.now;
        time_until(&mut world, |world| world.now > began + 8000);
        let reason = world.nodes[0].process.as_ref().unwrap().status().waiting_for.unwrap_or_default();
        assert!(reason.starts_with("the cluster that owns the source"), "{reason}");
        assert!(are_ready(&world, &[1, 2]));

        world.around.network.weather(|weather| weather.blocked.clear());
        time_until(&mut world, |world| are_ready(world, &[0, 1, 2]));
        assert_eq!(world.counted("incarnations"), 1);
    }
}

#[test]
fn emptied_voters_that_each_list_only_themselves_wait_for_their_peers_to_be_corrected() {
    for mut world in clusters(3, 0) {
        for at in 0..3 {
            world.replace_disks(at, Disks::empty());
            world.nodes[at].lists_only_itself = true;
        }
        world.around.sources[FIRST].lock().restart();
        run_for(&mut world, 5000);
        assert_eq!(world.counted("incarnations"), 1);
        world.await_recovery();
        assert_eq!((world.counted("lists of peers corrected"), world.counted("incarnations")), (1, 2));
        assert_eq!(world.around.judge.lock().breach, None);
    }
}

#[test]
fn with_no_fault_the_first_leader_stays() {
    for mut world in clusters(1, 0).take(2).chain(clusters(3, 1).take(2)) {
        time_until(&mut world, |world| world.now > 20_000);
        assert_eq!(world.counted("leaderships"), 1);
    }
}

#[test]
fn a_replica_keeps_its_readers_through_a_slow_election_but_not_for_ever() {
    for mut world in clusters(3, 1) {
        let pairs = (0..3).flat_map(|from| (0..3).map(move |to| (from, to)));
        world.around.network.weather(|weather| weather.blocked = pairs.filter(|(a, b)| a != b).collect());
        let time = time_until(&mut world, |world| !are_ready(world, &[3]));
        assert!((20_000..25_000).contains(&time), "{time} ms");
    }
}

#[test]
fn a_replica_that_reaches_only_a_minority_lets_its_readers_go() {
    for mut world in clusters(3, 1) {
        let pairs = [(0, 1), (0, 2), (3, 1), (3, 2)].into_iter().flat_map(|(a, b)| [(a, b), (b, a)]);
        world.around.network.weather(|weather| weather.blocked = pairs.collect());
        let time = time_until(&mut world, |world| !are_ready(world, &[3]));
        assert!(time < 4000, "{time} ms");
    }
}

/// Runs for so long, and fails if the leader changes or any node is not ready for a moment.
fn expect_calm(world: &mut World, time: u64, mut load: impl FnMut(&mut World)) {
    let (all, end) = (Vec::from_iter(0..world.nodes.len()), world.now + time);
    let leaderships = world.counted("leaderships");
    while world.now < end {
        load(world);
        world.tick();
        assert_eq!(world.around.judge.lock().breach, None);
        assert!(are_ready(world, &all), "at {} ms: {:#?}", world.now, statuses(world));
        assert_eq!(world.counted("leaderships"), leaderships, "at {} ms", world.now);
    }
}

fn statuses(world: &World) -> Vec<bucketsync_cluster::NodeStatus> {
    world.processes().map(|(_, process)| process.status()).collect()
}

fn congest(world: &World, nodes: impl IntoIterator<Item = usize>, queue: u64, loss: f64) {
    let congested = nodes.into_iter().map(|at| (at, (queue, loss))).collect();
    world.around.network.weather(|weather| weather.congested = congested);
}

#[test]
fn full_links_cause_no_election_and_no_loss_of_readiness() {
    for mut world in clusters(3, 2).chain(clusters(5, 1)) {
        let (leader, all) = (world.leader().unwrap(), 0..world.nodes.len());
        for full in [leader..leader + 1, all] {
            // A queue fills before it drops.
            congest(&world, full.clone(), 100, 0.0);
            expect_calm(&mut world, 500, |_| {});
            congest(&world, full, 100, 0.1);
            let appends = world.counted("appends acknowledged");
            expect_calm(&mut world, 20_000, |_| {});
            assert!(world.counted("appends acknowledged") > appends);
        }
    }
}

#[test]
fn a_leader_that_grows_ever_shorter_of_processor_time_keeps_the_lead() {
    for mut world in clusters(3, 1) {
        let (leader, began) = (world.leader().unwrap(), world.now);
        expect_calm(&mut world, 20_000, |world| {
            if world.now > world.nodes[leader].idle_until + 200 {
                world.nodes[leader].idle_until = world.now + (300 + (world.now - began) / 4).min(2000);
            }
        });
    }
}

#[test]
fn nodes_that_all_stand_still_do_not_blame_each_other() {
    for mut world in clusters(3, 1) {
        let (now, leader) = (world.now, world.leader().unwrap());
        // The leader wakes last.
        for (at, node) in world.nodes.iter_mut().enumerate() {
            node.idle_until = now + if at == leader { 8200 } else { 8000 };
        }
        expect_calm(&mut world, 12_000, |_| {});
    }
}

#[test]
fn a_dead_leader_is_replaced_at_once_if_its_port_refuses_and_soon_if_it_is_silent() {
    let slowest = |fail: fn(&mut World, usize)| {
        let times = clusters(3, 1).chain(clusters(5, 0)).map(|mut world| {
            let old = world.leader().unwrap();
            fail(&mut world, old);
            world.nodes[old].idle_until = FOR_EVER;
            time_until(&mut world, |world| world.leader().is_some())
        });
        let mut times = Vec::from_iter(times);
        times.sort();
        println!("{times:?}");
        (times[times.len() / 2], times[times.len() - 1])
    };
    let (killed, dark) = (slowest(World::stop), slowest(World::cut_power));
    assert!(killed.0 < 300 && killed.1 < 1000, "{killed:?} ms");
    assert!(dark.0 < 900 && dark.1 < 1500, "{dark:?} ms");
}

#[test]
fn each_node_learns_every_load_and_only_a_full_link_shows_a_queue() {
    for mut world in clusters(3, 2) {
        congest(&world, [4], 40, 0.0);
        expect_calm(&mut world, 3000, |world| {
            for (at, process) in world.processes() {
                process.inside(|cluster| cluster.publish_load(vec![at as u8].into()));
            }
        });
        for (at, process) in world.processes() {
            let (loads, delay) = process.inside(|cluster| (cluster.loads(), cluster.queue_delay().unwrap()));
            let others = (0..5).filter(|&other| other != at as u8);
            assert!(loads.iter().map(|load| load.value[0]).eq(others), "{loads:?}");
            assert!(loads.iter().all(|load| load.age.as_millis() < 250), "{loads:?}");
            assert!(if at == 4 { 60..90 } else { 0..10 }.contains(&delay.as_millis()), "{at}: {delay:?}");
        }
    }
}

#[test]
fn a_replica_leaves_a_feeder_whose_link_is_full_but_stays_if_its_own_is() {
    // The other voter's log must reach back to a replica that is seconds behind.
    let Tuning { retain_bytes, retain_time, .. } = Tuning::default();
    for mut world in
        clusters_with(3, 1, |it| (it.retain_bytes, it.retain_time) = (retain_bytes, retain_time)).take(3)
    {
        let upstream = |world: &World| world.nodes[3].process.as_ref().unwrap().status().upstream;
        let first = upstream(&world);
        let feeder = (0..3).find(|&at| first == Some(address(at).to_string())).unwrap();
        for queue in [100, 300] {
            congest(&world, [3], queue, 0.0);
            expect_calm(&mut world, 4000, |world| assert_eq!(upstream(world), first));
        }
        congest(&world, [], 0, 0.0);
        expect_calm(&mut world, 20_000, |_| {});
        congest(&world, [feeder], 100, 0.0);
        expect_calm(&mut world, 500, |_| {});
        congest(&world, [feeder], 300, 0.0);
        expect_calm(&mut world, 6000, |_| {});
        let leader = world.leader().map(|at| address(at).to_string());
        assert!(![first, leader, None].contains(&upstream(&world)), "{feeder}: {:#?}", statuses(&world));
    }
}

fn keep_down(world: &mut World, at: usize) {
    world.stop(at);
    world.nodes[at].idle_until = FOR_EVER;
}

/// What that node waits for.
fn reason(world: &World, at: usize) -> String {
    world.nodes[at].process.as_ref().and_then(|it| it.status().waiting_for).unwrap_or_default()
}

fn add_learner(world: &mut World, at: usize) {
    let (name, leader) =
        (address(at).to_string(), world.nodes[world.leader().unwrap()].process.as_ref().unwrap());
    leader.spawn(|it| async move { it.cluster.add_learner(&name).await });
    run_for(world, 3000);
    assert_eq!(world.nodes[at].process.as_ref().unwrap().status().role, Role::Learner);
}

/// Runs `voters recover` against that node.
fn recover(world: &mut World, at: usize) -> Result<(), Error> {
    world.excuses.note_request(Request::Recover { survivor: at });
    let command =
        world.nodes[at].process.as_ref().unwrap().spawn(|it| async move { it.cluster.recover().await });
    time_until(world, |_| command.is_finished());
    futures::FutureExt::now_or_never(command).unwrap().unwrap()
}

fn run_for(world: &mut World, time: u64) {
    let end = world.now + time;
    time_until(world, |world| world.now >= end);
}

#[test]
fn a_cold_start_hears_the_best_voter_although_its_surveys_wait_for_a_late_one() {
    for mut world in clusters(5, 0) {
        let leader = world.leader().unwrap();
        let [best, late, laggards @ ..] = [1, 2, 3, 4].map(|step| (leader + step) % 5);
        // The others learn to be patient with it.
        for pause in [300, 500, 700] {
            world.nodes[late].idle_until = world.now + pause;
            run_for(&mut world, pause + 300);
        }
        for at in laggards {
            world.stop(at);
            world.nodes[at].idle_until = world.now + 500;
        }
        run_for(&mut world, 500);
        world.nodes[late].idle_until = FOR_EVER;
        world.replace_disks(leader, Disks::empty());
        let running = [leader, best, laggards[0], laggards[1]];
        time_until(&mut world, |world| world.counted("incarnations") > 1 && are_ready(world, &running));
        run_for(&mut world, 500);
    }
}

#[test]
fn a_start_that_the_record_and_the_disks_forgot_does_not_outrank_a_later_one() {
    forget_a_start(|_| None);
}

#[test]
fn one_wrong_clock_does_not_put_cold_starts_in_the_wrong_order() {
    forget_a_start(|nth| Some(nth % 3));
}

fn restart_without(world: &mut World, absent: usize) {
    let incarnations = world.counted("incarnations");
    for at in 0..3 {
        world.stop(at);
        world.nodes[at].idle_until = if at == absent { FOR_EVER } else { 0 };
    }
    let running = Vec::from_iter((0..3).filter(|&at| at != absent));
    time_until(world, |world| world.counted("incarnations") > incarnations && are_ready(world, &running));
    run_for(world, 1000);
}

fn forget_a_start(fast_clock: fn(usize) -> Option<usize>) {
    // The forgotten start is made by nodes 0 and 2, and the later one by 1 and 2.
    for (nth, mut world) in clusters(3, 0).enumerate() {
        world.around.fast_clocks.extend(fast_clock(nth));
        let (disks, record) = (world.nodes[2].disks.copy(), world.record());
        restart_without(&mut world, 1);
        restart_without(&mut world, 1);
        world.replace_disks(2, disks);
        world.replace_record(record);
        restart_without(&mut world, 0);
        restart_without(&mut world, 1);
    }
}

/// The best voter has had no leader for a good while, in Raft or outside it, and its patience with a paused peer is at its greatest.
#[test]
fn a_cold_start_hears_the_best_voter_although_it_is_in_the_middle_of_a_long_survey() {
    for (nth, mut world) in clusters(5, 0).enumerate() {
        let leader = world.leader().unwrap();
        let [best, late, laggards @ ..] = [1, 2, 3, 4].map(|step| (leader + step) % 5);
        laggards.into_iter().for_each(|at| keep_down(&mut world, at));
        run_for(&mut world, 500);
        keep_down(&mut world, leader);
        world.replace_disks(leader, Disks::empty());
        if nth % 2 == 0 {
            world.stop(best);
        }
        run_for(&mut world, 4000);
        for pause in [300, 600, 1200, 2400] {
            world.nodes[late].idle_until = world.now + pause;
            run_for(&mut world, pause + 300);
        }
        world.nodes[late].idle_until = FOR_EVER;
        run_for(&mut world, 600);
        let running = [leader, best, laggards[0], laggards[1]];
        running.into_iter().for_each(|at| world.nodes[at].idle_until = 0);
        time_until(&mut world, |world| world.counted("incarnations") > 1 && are_ready(world, &running));
        run_for(&mut world, 500);
    }
}

fn voters_of(world: &World, at: usize) -> Vec<usize> {
    world.nodes[at].process.iter().flat_map(|it| it.status().voters).map(|name| node_named(&name)).collect()
}

/// Has the leader add the node, or remove it if it is a voter.
fn toggle_voter(world: &mut World, at: usize) -> JoinHandle<Result<(), Error>> {
    let (is_voter, name) = (world.excuses.voters.contains(&at), address(at).to_string());
    world
        .excuses
        .note_request(Request::Change { old: is_voter.then_some(at), new: (!is_voter).then_some(at) });
    world.nodes[world.leader().unwrap()].process.as_ref().unwrap().spawn(|it| async move {
        if is_voter { it.cluster.remove_voter(&name).await } else { it.cluster.add_voter(&name).await }
    })
}

#[test]
fn disks_from_the_middle_of_a_change_of_voters_do_not_make_it_again_once_it_is_undone() {
    for (nth, mut world) in clusters(3, 1).enumerate() {
        let changed = if nth % 2 == 0 { 3 } else { (world.leader().unwrap() + 1) % 3 };
        // The record is written between the two entries of a change.
        world.around.sources[FIRST].lock().witness_links.delay = 100;
        let command = toggle_voter(&mut world, changed);
        time_until(&mut world, |world| world.excuses.voters.len() != 3);
        let backups = Vec::from_iter(world.nodes.iter().map(|node| node.disks.copy()));
        world.around.sources[FIRST].lock().witness_links = Links::default();
        time_until(&mut world, |world| command.is_finished() && world.leader().is_some());
        run_for(&mut world, 3000);
        let command = toggle_voter(&mut world, changed);
        time_until(&mut world, |world| command.is_finished() && world.excuses.voters.len() == 3);

        backups.into_iter().enumerate().for_each(|(at, disks)| world.replace_disks(at, disks));
        time_until(&mut world, |world| {
            are_ready(world, &[0, 1, 2, 3]) && (0..4).all(|at| voters_of(world, at) == [0, 1, 2])
        });
        run_for(&mut world, 3000);
    }
}

/// The copy is made before the new incarnation has committed anything, by a node that has only just restarted.
#[test]
fn a_voter_that_is_filled_during_a_cold_start_can_lead_the_next() {
    for mut world in clusters(3, 0) {
        let old_disks = world.nodes[0].disks.copy();
        run_for(&mut world, 2000);
        let machine = &world.nodes[2].process.as_ref().unwrap().workload.machine;
        machine.save_shared_chain().unwrap();
        let saved = machine.applied();
        world.replace_disks(0, old_disks);
        world.nodes[0].idle_until = FOR_EVER;
        world.replace_disks(1, Disks::empty());
        world.stop(2);
        time_until(&mut world, |world| reason(world, 2).contains("voters recover"));
        world.nodes[2].process.as_ref().unwrap().spawn(|it| async move { it.cluster.recover().await });
        time_until(&mut world, |world| {
            world.nodes[1].process.as_ref().is_some_and(|it| it.status().snapshots_received > 0)
        });
        world.replace_disks(2, Disks::empty());
        world.nodes[0].idle_until = 0;
        time_until(&mut world, |world| are_ready(world, &[0, 1, 2]));
        let inherited = world.record().unwrap().as_of.unwrap();
        assert!(inherited.index >= saved, "{inherited:?} lacks entry {saved}");
    }
}

/// A voter that still had data would give it up for that copy.
#[test]
fn a_voter_takes_no_copy_from_a_sponsor_that_has_since_lost_its_disk() {
    // One of these pauses comes while the voter's admission is on its way.
    for ticks in 0..12 {
        let mut world = clusters(3, 0).next().unwrap();
        let leader = world.leader().unwrap();
        let [follower, other] = [1, 2].map(|step| (leader + step) % 3);
        world.nodes[follower].process.as_ref().unwrap().inside(|cluster| cluster.refill()).unwrap();
        (0..ticks).for_each(|_| world.tick());
        world.nodes[follower].idle_until = world.now + 300;
        run_for(&mut world, 100);
        world.replace_disks(leader, Disks::empty());
        world.stop(other);
        world.nodes[other].idle_until = FOR_EVER;
        run_for(&mut world, 2000);
        assert_eq!(world.nodes[follower].process.as_ref().unwrap().status().snapshots_received, 0);
    }
}

#[test]
fn a_candidate_that_was_paused_still_waits_for_a_better_voter() {
    for mut world in clusters(5, 0) {
        let best = (world.leader().unwrap() + 1) % 5;
        let others = Vec::from_iter((0..5).filter(|&at| at != best));
        let backups = Vec::from_iter(others.iter().map(|&at| world.nodes[at].disks.copy()));
        run_for(&mut world, 1000);
        others.iter().zip(backups).for_each(|(&at, disks)| world.replace_disks(at, disks));
        run_for(&mut world, 400);
        // Any longer, and they would have to read the record again.
        others.iter().for_each(|&at| world.nodes[at].time_owed += 2_750_000);
        time_until(&mut world, |world| world.counted("incarnations") > 1 && are_ready(world, &others));
        run_for(&mut world, 500);
    }
}

#[test]
fn a_better_voter_that_accepted_a_doomed_start_is_not_left_out_of_the_next() {
    for mut world in clusters(5, 0) {
        let [coordinator, better, others @ ..] = [0, 1, 2, 3, 4];
        let backups = others.map(|at| world.nodes[at].disks.copy());
        run_for(&mut world, 1000);
        others.into_iter().zip(backups).for_each(|(at, disks)| world.replace_disks(at, disks));
        world.stop(coordinator);
        world.stop(better);
        // Only the better voter can hear the invitation.
        world
            .around
            .network
            .weather(|weather| weather.firewalled = others.map(|at| (at, coordinator)).into());
        run_for(&mut world, 6000);
        world.around.network.weather(|weather| weather.firewalled.clear());
        time_until(&mut world, |world| {
            world.counted("incarnations") > 1 && are_ready(world, &[0, 1, 2, 3, 4])
        });
        run_for(&mut world, 500);
    }
}
