//! The controller in a simulated cluster, whose queues fill and drain as fluids do.

use std::collections::VecDeque;
use std::time::Duration;

use super::bandwidth::Bandwidth;
use super::controller::*;
use super::load::Load;
use super::referrals::NoRoom;
use super::simulation::*;
use super::thread_times::Demand;

const ROOMY: Load =
    Load { wait: Duration::ZERO, is_closed: false, arrivals: 1e4, sessions: 0.0, referrals: 0.0 };

#[test]
fn past_its_capacity_a_cluster_finishes_tablets_as_fast_and_hardly_refers() {
    let alike = |count| (0..count).map(|_| Node::new(1.0, 0.0)).collect::<Vec<_>>();
    let mixed =
        || (0..20).map(|at| Node::new(0.85 + 0.015 * at as f64, if at == 0 { 0.6 } else { 0.0 })).collect();
    for times in [2.0, 5.0, 10.0, 50.0] {
        for mut nodes in [alike(1), alike(3), alike(20), mixed()] {
            let capacity: f64 = nodes.iter().map(Node::capacity).sum();
            let tablets = 15_000.0 * nodes.len() as f64;
            let outcome = wave(&mut nodes, tablets, times * capacity);
            assert!(tablets / outcome.seconds > 0.9 * capacity, "{times} times: {outcome:?}");
            assert!(
                outcome.futile_referrals_each < 0.1 && outcome.referrals_each < 0.2,
                "{times} times: {outcome:?}"
            );
            assert_eq!(outcome.was_short_of, Some(Resource::Cpu));

            (0..50).for_each(|_| nodes.iter_mut().for_each(|node| _ = node.tick(0.0, Vec::new())));
            let is_calm =
                |node: &Node| node.decisions.short_of.is_none() && node.decisions.live_gap == LEAST_GAP;
            assert!(nodes.iter().all(is_calm), "five seconds later");
        }
    }
}

#[test]
fn nodes_that_were_referring_when_a_herd_came_do_not_take_each_other_for_idle() {
    let mut nodes = [Node::new(1.0, 0.0), Node::new(1.0, 0.0), Node::new(1.0, 0.0)];
    for node in &mut nodes {
        (0..30).for_each(|_| _ = node.tick(1.5 * CAPACITY * TICK, vec![ROOMY; 2]));
        assert!(node.decisions.most_applicants.is_some());
        node.streams = 0.0;
    }
    let outcome = wave(&mut nodes, 12_000.0, 12_000.0);
    assert!(outcome.referrals_each < 0.1, "{outcome:?}");
}

#[test]
fn idle_nodes_that_the_balancer_does_not_use_draw_few_referrals() {
    for (used, unused) in [(1, 2), (17, 3), (17, 20)] {
        let mut nodes = Vec::from_iter((0..used + unused).map(|_| Node::new(1.0, 0.0)));
        nodes[used as usize..].iter_mut().for_each(|node| node.is_in_balancer = false);
        let capacity = CAPACITY * f64::from(used);
        let outcome = wave(&mut nodes, 30.0 * capacity, 10.0 * capacity);
        assert!(outcome.referrals_each < 0.1 && outcome.seconds < 33.0, "{used} and {unused}: {outcome:?}");
    }
}

#[test]
fn a_node_that_alone_gets_new_tablets_soon_refers_all_that_it_cannot_serve() {
    let (mut late, mut idle, mut referred) = (Node::new(0.5, 0.0), Node::new(1.0, 0.0), 0.0);
    for _ in 0..300 {
        idle.tick(referred, vec![late.reports[0]]);
        referred = late.tick(CAPACITY * TICK, vec![idle.reports[0]]);
    }
    assert!(
        late.applicants.count() < 100.0 && idle.streams > late.streams,
        "{} wait",
        late.applicants.count()
    );
}

#[test]
fn within_its_capacity_a_cluster_refers_nobody() {
    let outcome =
        wave(&mut [Node::new(1.0, 0.1), Node::new(1.0, 0.0), Node::new(1.0, 0.0)], 45_000.0, 2.0 * CAPACITY);
    assert_eq!((outcome.referrals_each, outcome.was_short_of), (0.0, None));
}

#[test]
fn one_slow_node_among_idle_ones_sheds_what_it_cannot_serve() {
    for count in [2, 3, 20] {
        let mut nodes: Vec<_> =
            (0..count).map(|at| Node::new(if at == 0 { 0.15 } else { 1.0 }, 0.0)).collect();
        let outcome = wave(&mut nodes, 10_000.0 * count as f64, 0.3 * CAPACITY * count as f64);
        assert!(outcome.longest_wait < Duration::from_secs(2), "{outcome:?}");
        assert!(nodes[0].streams > 2000.0, "it still does what it can");
    }
}

#[test]
fn a_busy_leader_of_a_large_cluster_takes_no_tablets() {
    let mut nodes: Vec<_> = (0..20).map(|at| Node::new(1.0, if at == 0 { 0.6 } else { 0.0 })).collect();
    wave(&mut nodes, 90_000.0, 5.0 * CAPACITY);
    assert!(nodes[0].streams < nodes[1].streams / 50.0, "{}", nodes[0].streams);
}

#[test]
fn a_leader_of_three_gives_up_its_tablets_only_while_the_log_is_late_and_its_peers_have_room() {
    let gives_up = |staleness, peers_wait| {
        let decisions = settled(|now| {
            (now.demand.other, now.is_leader, now.streams) = (2 * PERIOD, true, 10_000);
            now.staleness = Duration::from_secs(staleness);
            now.peers = vec![Load { wait: Duration::from_secs(peers_wait), ..ROOMY }; 2];
        });
        (decisions.most_applicants, decisions.streams_to_shed)
    };
    assert_eq!([gives_up(2, 0), gives_up(0, 0), gives_up(2, 9)], [(Some(0), 100), (None, 0), (None, 0)]);
}

/// The decisions after two seconds of the same measurements.
fn settled(change: impl FnOnce(&mut Measurements)) -> Decisions {
    let mut now = Measurements { elapsed: PERIOD, cores: CORES, ..Measurements::default() };
    change(&mut now);
    let mut controller = Controller::default();
    (0..20).map(|_| controller.decide(&now)).collect::<Vec<_>>()[19]
}

#[test]
fn more_threads_read_only_while_the_disk_is_the_limit() {
    let with_runnable_share = |share: f64| {
        let decisions = settled(|now| {
            (now.applicants, now.tablets.sessions) = (5000, 10);
            (now.time_in_steps, now.demand.downloads) = (2 * PERIOD, PERIOD.mul_f64(2.0 * share));
        });
        (decisions.download_threads, decisions.short_of)
    };
    assert_eq!(with_runnable_share(1.0), (CORES, Some(Resource::Cpu)));
    assert_eq!(with_runnable_share(0.1), (CORES + RESERVE_THREADS, Some(Resource::Disk)));
}

#[test]
fn downloads_make_way_for_late_updates_but_never_stop() {
    let threads = |cores| settled(|now| (now.cores, now.update_wait) = (cores, 5 * PERIOD)).download_threads;
    assert_eq!([1, 2, 8].map(threads), [1, 1, 4]);
}

#[test]
fn a_node_whose_downloads_fill_its_link_says_so() {
    let decisions = settled(|now| {
        (now.applicants, now.tablets.sessions) = (5000, 10);
        (now.download_bytes, now.link_delay) = (100_000, PERIOD);
    });
    assert_eq!(decisions.short_of, Some(Resource::Link));
}

#[test]
fn updates_are_held_back_for_a_late_log_only_if_the_node_is_busy_too() {
    let pace = |busy: u32, staleness| {
        let decisions = settled(|now| {
            (now.demand.runtime, now.staleness) = (busy * PERIOD, Duration::from_secs(staleness))
        });
        [decisions.live_gap, decisions.crowd_delay].map(|time| time.as_millis())
    };
    assert_eq!([pace(0, 0), pace(0, 30)], [[15, 0]; 2]);
    assert_eq!([pace(2, 0), pace(2, 30)], [[120, 0], [120, 1000]]);
}

#[test]
fn a_busy_leader_puts_off_merges_while_the_log_is_late() {
    let puts_off = |is_leader, staleness| {
        let decisions = settled(|now| {
            (now.demand.other, now.is_leader) = (2 * PERIOD, is_leader);
            now.staleness = Duration::from_secs(staleness);
        });
        decisions.puts_off_merges
    };
    assert!(puts_off(true, 2) && !puts_off(true, 0) && !puts_off(false, 2));
}

#[test]
fn only_the_late_leader_of_a_large_cluster_drops_handshakes() {
    let drops = |is_leader, peers, staleness| {
        let decisions = settled(|now| {
            (now.demand.other, now.is_leader) = (2 * PERIOD, is_leader);
            (now.peers, now.staleness) = (vec![Load::default(); peers], Duration::from_secs(staleness));
        });
        decisions.drops_handshakes
    };
    assert!(drops(true, 19, 2));
    assert!(!drops(false, 19, 2) && !drops(true, 2, 2) && !drops(true, 19, 0));
}

#[test]
fn a_node_that_is_nearly_full_refers_while_a_tenth_of_tablets_would_find_room() {
    let share_referred = |closed: usize, arrivals_at_open_peers: f32| {
        let open = Load { arrivals: arrivals_at_open_peers, ..ROOMY };
        let peers =
            (0..20).map(|at| if at < closed { Load { is_closed: true, ..ROOMY } } else { open }).collect();
        let decisions = settled(|now| (now.nearly_out_of, now.peers) = (Some(Resource::Connections), peers));
        if decisions.most_applicants == Some(0) { decisions.referred_share } else { 0.0 }
    };
    assert_eq!([0, 17, 19, 20].map(|closed| share_referred(closed, ROOMY.arrivals)), [1.0, 1.0, 0.0, 0.0]);
    // The balancer sends nothing to the open peers.
    assert_eq!([5, 17].map(|closed| share_referred(closed, 0.0)), [0.04, 0.0]);
}

#[test]
fn a_load_reads_back_from_its_bytes_and_from_a_longer_form() {
    let load = Load {
        wait: Duration::from_millis(70_000),
        is_closed: true,
        arrivals: 2.0,
        sessions: 0.5,
        referrals: 8.0,
    };
    let longer = [0x70, 0x11, 1, 0, 1, 0, 0, 0, 0x40, 0, 0, 0, 0x3f, 0, 0, 0, 0x41, 9];
    assert_eq!(load.to_bytes(), longer[..17]);
    assert_eq!([&longer[..], &[]].map(Load::from_bytes), [Some(load), None]);
}

/// Downloads that could fill a link ten times over, for a minute. Returns the share of the link that was used, and the
/// share of the time for which its queue was over 60 ms.
fn fill_link(speed: f64, live: f64, foreign_delay: Duration) -> (f64, f64) {
    let (mut bandwidth, mut limit, mut queued) = (Bandwidth::default(), None, 0.0);
    let (mut carried, mut late_ticks, mut delays) = (0.0, 0.0, VecDeque::from([Duration::ZERO]));
    let mut smoothed = Duration::ZERO;
    for _ in 0..600 {
        let downloads = limit.unwrap_or(f64::MAX).min(10.0 * speed) * TICK;
        let sent = downloads + live * TICK;
        let left = (queued + sent).min(speed * TICK);
        (queued, carried) = (queued + sent - left, carried + left);
        // Beyond the link's own queue of 100 ms, bytes wait in the sockets.
        delays.push_back(Duration::from_secs_f64((queued / speed).min(0.1)) + foreign_delay);
        let delay = delays.pop_front().unwrap();
        late_ticks += f64::from(u8::from(delay.as_millis() > 60));
        // The transport moves its average a quarter of the way, twenty times a second.
        smoothed = (9 * smoothed + 7 * delay) / 16;
        limit = bandwidth.limit(PERIOD, downloads, smoothed);
    }
    (carried / (speed * 60.0), late_ticks / 600.0)
}

#[test]
fn downloads_use_most_of_a_link_of_any_speed_and_seldom_fill_its_queue() {
    for (speed, live) in [(4e6, 0.0), (4e6, 2e6), (1e8, 1e6), (3e9, 0.0)] {
        let (used, late) = fill_link(speed, live, Duration::ZERO);
        assert!(used > 0.85 && late < 0.2, "at {speed} bytes a second: {used} used, and late for {late}");
    }
}

#[test]
fn downloads_go_on_beside_a_queue_that_is_somebody_elses() {
    assert!(fill_link(1e8, 0.0, Duration::from_millis(200)).0 > 0.7);
}

/// Twenty nodes, of which the first leads. The quickest is twice the slowest, and `speed` is their average.
fn fieldline_cluster(speed: f64, probing: Probing) -> Vec<Node> {
    let node = |at: u32| {
        let spread = 2.0 / 3.0 * (1.0 + f64::from(at) / 19.0);
        let mut node = if at == 0 { Node::new(speed, 0.5) } else { Node::new(speed * spread, 0.0) };
        (node.costs, node.probing) = (Costs::FIELDLINE, probing);
        node
    };
    (0..20).map(node).collect()
}

#[test]
fn a_herd_causes_few_referrals_though_one_node_of_three_is_three_times_as_slow() {
    let herd = |speed| {
        let mut nodes = [speed, 1.001, 0.999].map(|speed| Node::new(speed, 0.0));
        nodes.iter_mut().for_each(|node| node.costs.jitter = 0.3);
        wave(&mut nodes, 12_000.0, 12_000.0)
    };
    for outcome in [1.0, 0.8, 0.6, 0.45, 0.33].map(herd) {
        assert!(outcome.referrals_each < 0.05, "{outcome:?}");
    }
    // One that is ten times as slow would take 80 s alone.
    assert!(herd(0.1).seconds < 45.0);
}

#[test]
fn a_slow_node_sheds_again_once_the_herd_that_spent_the_ration_is_served() {
    let mut nodes = [0.4, 1.0, 1.0].map(|speed| Node::new(speed, 0.0));
    wave(&mut nodes, 12_000.0, 12_000.0);
    for node in &mut nodes {
        (0..10).for_each(|_| _ = node.tick(0.0, vec![Load::default(); 2]));
        node.streams = 0.0;
    }
    let outcome = wave(&mut nodes, 20_000.0, 1.5 * CAPACITY);
    assert!(outcome.longest_wait < Duration::from_secs(1), "{outcome:?}");
}

#[test]
fn far_past_its_capacity_a_cluster_of_unequal_nodes_refers_under_a_tenth() {
    for probing in [Probing::Never, Probing::ByMany, Probing::ByOne] {
        for per_second in [8000.0, 20_000.0, 37_500.0] {
            let outcome = wave(&mut fieldline_cluster(1.0, probing), 300_000.0, per_second);
            assert!(outcome.referrals_each < 0.1, "{probing:?}, {per_second}: {outcome:?}");
        }
    }
}

#[test]
fn probes_even_out_unequal_nodes_with_few_referrals_and_no_long_hold() {
    let shift = |speed, probing| wave(&mut fieldline_cluster(speed, probing), 300_000.0, 5000.0);
    let steered = shift(1.25, Probing::ByMany);
    assert!(steered.p99 < 1.0 && steered.referrals_each < 0.04 && steered.held_share < 0.01, "{steered:?}");
    let [never, by_many, by_one] =
        [Probing::Never, Probing::ByMany, Probing::ByOne].map(|how| shift(1.0, how).p99);
    assert!(by_many < never / 3.0 && by_one < never && by_one < 7.0, "{never}, {by_many} and {by_one}");
}

/// [`wave`] asserts that the balancer has a node.
#[test]
fn probes_never_empty_a_balancer_even_if_idle_nodes_are_outside_it() {
    for (used, unused) in [(1, 2), (2, 0), (3, 0), (3, 5), (6, 0), (17, 20)] {
        for times in [1.0, 2.0, 10.0] {
            let mut nodes =
                Vec::from_iter((0..used + unused).map(|at| Node::new(0.7 + 0.13 * (at % 6) as f64, 0.0)));
            for (at, node) in nodes.iter_mut().enumerate() {
                (node.costs, node.probing, node.is_in_balancer) =
                    (Costs::FIELDLINE, Probing::ByOne, at < used);
            }
            wave(&mut nodes, 10_000.0 * used as f64, times * 250.0 * used as f64);
        }
    }
}

#[test]
fn a_node_has_no_room_only_if_about_half_of_the_tablets_find_a_shorter_wait() {
    let no_room = |quick: usize, arrivals| {
        let slow = Load { wait: Duration::from_secs(3600), ..ROOMY };
        let peers = (0..10).map(|at| if at < quick { Load { arrivals, ..ROOMY } } else { slow }).collect();
        settled(|now| (now.applicants, now.tablets.sessions, now.peers) = (500, 10, peers)).no_room
    };
    assert_eq!(
        [no_room(5, ROOMY.arrivals), no_room(4, ROOMY.arrivals), no_room(9, 0.0)],
        [Some(NoRoom::Slower), None, None]
    );
}

#[test]
fn crowds_are_held_back_for_long_only_if_they_weigh_on_a_node_at_capacity_and_less_as_the_log_is_late() {
    let delay = |(applicants, staleness, crowds_share): (usize, u64, f64)| {
        let decisions = settled(|now| {
            (now.applicants, now.tablets.sessions, now.demand.runtime) = (CORES + applicants, 10, 2 * PERIOD);
            now.staleness = Duration::from_millis(staleness);
            (now.time_for_crowds, now.cpu.own) = (PERIOD.mul_f64(crowds_share), PERIOD);
        });
        decisions.crowd_delay.as_secs_f64().mul_add(1e3, 0.5) as u64
    };
    // A hundred applicants are a second's work.
    assert_eq!(
        [(50, 0, 0.5), (500, 0, 0.5), (500, 900, 0.5), (500, 1900, 0.5)].map(delay),
        [200, 1500, 1000, 200]
    );
    assert_eq!([(500, 0, 0.03), (500, 0, 0.07)].map(delay), [200, 850]);
}

#[test]
fn a_node_of_half_the_usual_speed_does_not_let_its_handshakes_pile_up() {
    let mut nodes = Vec::from_iter(
        (0..20).map(|at| Node::new(if at == 0 { 0.64 } else { 1.1 + 0.01 * f64::from(at) }, 0.0)),
    );
    nodes.iter_mut().for_each(|node| node.costs = Costs::FIELDLINE);
    let outcome = wave(&mut nodes, 300_000.0, 5000.0);
    assert!(outcome.p99 < 2.0, "{outcome:?}");
}

#[test]
fn a_lap_is_long_only_if_many_small_updates_gather_in_it_and_cpu_is_short() {
    let lap_ms = |(per_second, busy): (u64, f64)| {
        let demand = Demand { runtime: PERIOD.mul_f64(2.0 * busy), ..Demand::default() };
        let now = Measurements {
            elapsed: PERIOD,
            cores: 2,
            small_updates: per_second / 10,
            demand,
            ..Measurements::default()
        };
        Controller::default().decide(&now).lap.as_secs_f64().mul_add(1e3, 0.5) as u64
    };
    assert_eq!([(0, 1.0), (20, 1.0), (9000, 3.0)].map(lap_ms), [0, 1, 150]);
    assert_eq!([0.0, 0.65, 0.75, 0.85].map(|busy| lap_ms((3000, busy))), [0, 0, 75, 150]);
}

#[test]
fn threads_that_wait_for_each_other_on_idle_cores_delay_nothing_until_work_is_late() {
    let decide = |(demand, spare_cpu, applicants): (f64, f64, usize)| {
        let decisions = settled(|now| {
            (now.demand.runtime, now.cpu.spare) = (PERIOD.mul_f64(2.0 * demand), spare_cpu);
            (now.applicants, now.tablets.sessions) = (applicants, 10);
        });
        ((100.0 * decisions.pressure).round() as u32, decisions.live_gap == LEAST_GAP)
    };
    assert_eq!(
        [(1.0, 0.6, 0), (1.0, 0.25, 0), (1.0, 0.1, 0)].map(decide),
        [(0, true), (50, true), (100, false)]
    );
    assert_eq!(decide((0.3, 0.0, 0)), (0, true), "another process has the rest, and gives way");
    let saves_packets =
        |spare| settled(|now| (now.demand.runtime, now.cpu.spare) = (2 * PERIOD, spare)).saves_packets;
    assert_eq!([0.4, 0.3].map(saves_packets), [false, true]);
    assert_eq!(decide((1.0, 0.6, 500)), (100, false));
}

#[test]
fn a_node_that_is_full_or_soon_will_be_has_no_room_however_long_tablets_wait_on_its_peers() {
    let decide = |(is_full, is_booked_up, are_peers_closed): (bool, bool, bool)| {
        let decisions = settled(|now| {
            (now.nearly_out_of, now.is_booked_up) = (is_full.then_some(Resource::Connections), is_booked_up);
            now.peers = vec![Load { wait: Duration::from_secs(60), is_closed: are_peers_closed, ..ROOMY }; 5];
        });
        (decisions.no_room, decisions.most_applicants == Some(0) && decisions.referred_share == 1.0)
    };
    assert_eq!(
        [(true, true, false), (false, true, false), (false, false, false), (true, true, true)].map(decide),
        [(Some(NoRoom::NearlyFull), true), (Some(NoRoom::NearlyFull), false), (None, false), (None, false)]
    );
}

#[test]
fn a_slow_node_refers_reconnects_only_to_peers_that_have_room_but_a_full_one_to_any() {
    let refers = |(peers_wait, is_full): (u64, bool)| {
        let decisions = settled(|now| {
            (now.applicants, now.tablets.sessions) = (50_000, 10);
            now.nearly_out_of = is_full.then_some(Resource::Connections);
            now.peers = vec![Load { wait: Duration::from_secs(peers_wait), ..ROOMY }; 5];
        });
        assert!(decisions.most_applicants.is_some(), "new tablets are referred");
        decisions.refers_reconnects
    };
    assert_eq!([(0, false), (5, false), (5, true)].map(refers), [true, false, true]);
}

#[test]
fn a_starved_node_does_not_blame_a_link_that_has_carried_far_more() {
    // Megabytes a second for five seconds with no queue, and then as a queue forms.
    let is_limited = |(before, after, busy, periods): (u64, u64, u32, u32)| {
        let mut controller = Controller::default();
        let mut decide = |megabytes: u64, link_delay| {
            let demand = Demand { runtime: busy * PERIOD, ..Demand::default() };
            let quiet = Measurements { elapsed: PERIOD, cores: CORES, ..Measurements::default() };
            let now = Measurements { download_bytes: megabytes * 100_000, link_delay, demand, ..quiet };
            controller.decide(&now).download_bytes_per_second
        };
        (0..50).for_each(|_| _ = decide(before, Duration::ZERO));
        (0..10).for_each(|_| _ = decide(after, Duration::ZERO));
        (1..=periods).any(|period| decide(after, PERIOD + period * PERIOD / 10).is_some())
    };
    assert!(!is_limited((20, 3, 2, 15)));
    assert_eq!([(20, 3, 0, 1), (20, 15, 2, 1), (0, 50, 2, 1)].map(is_limited), [true; 3]);
    assert!(is_limited((20, 3, 2, 25)), "a queue that stands is the link's");
}
