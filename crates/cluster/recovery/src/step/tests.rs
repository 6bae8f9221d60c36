//! Decisions from made-up reports of the voters a, b and c. `tests/model` checks that they are safe together.

mod branches;

use super::*;
use crate::{Lineage, LogId};

fn names(letters: &str) -> BTreeSet<String> {
    letters.chars().map(String::from).collect()
}

fn at(index: u64) -> LogId {
    LogId { term: 1, index }
}

struct Scene {
    seeds: BTreeSet<String>,
    survey: Survey,
    record: Result<Option<Owner>, String>,
    waited: Duration,
}

impl Scene {
    /// Recovering voters whose logs and machines have these lengths. The rest are silent.
    fn new(ends: &[u64]) -> Self {
        let report = |(process, &end): (u64, &u64)| Report {
            process,
            state: State::Recovering { nonce: process, is_candidate: true },
            lineage: if end > 0 { Lineage::default().extended(1, 1, None) } else { Lineage::default() },
            last: end.checked_sub(1).map(at),
            machine_end: end,
            is_whole: true,
            membership: if end > 0 { Membership::of(names("abc")) } else { Membership::default() },
        };
        let reports = names("abc").into_iter().zip((1..).zip(ends).map(report)).collect();
        let record = Owner {
            history: 1,
            incarnation: 1,
            generation: 1,
            voters: names("abc"),
            learners: names(""),
            as_of: Some(at(0)),
            marks: None,
            replicas: Default::default(),
            may_be_copy: false,
        };
        let survey = Survey { reports, ..Survey::default() };
        Self { seeds: names("abc"), survey, record: Ok(Some(record)), waited: LONG_GRACE }
    }

    fn with(mut self, change: impl FnOnce(&mut Self)) -> Self {
        change(&mut self);
        self
    }

    fn report(self, name: &str, change: impl FnOnce(&mut Report)) -> Self {
        self.with(|it| change(it.survey.reports.get_mut(name).unwrap()))
    }

    fn record(self, change: impl FnOnce(&mut Owner)) -> Self {
        self.with(|it| change(it.record.as_mut().unwrap().as_mut().unwrap()))
    }

    fn voting(self, name: &str, admission_point: u64) -> Self {
        let admission_point = AdmissionPoint { incarnation: 1, entry: at(admission_point) };
        self.report(name, |it| {
            it.state =
                State::Voting { admission_point, is_connected: false, is_leader: false, invitation: None };
        })
    }

    fn view(&self, name: &str) -> View<'_> {
        let (name, own) = self.survey.reports.get_key_value(name).unwrap();
        let record = self.record.as_ref().map(Option::as_ref).map_err(String::as_str);
        let Self { seeds, survey, waited, .. } = self;
        View {
            name: Some(name),
            claimed: None,
            own,
            seeds,
            survey,
            record,
            waited: *waited,
            is_forced: false,
        }
    }

    /// Checks what `name` does: "start", or the beginning of what it waits for.
    #[track_caller]
    fn expect(&self, name: &str, expected: &str) {
        let step = match next_step(&self.view(name)) {
            Step::Coordinate(_) => "start".to_owned(),
            Step::Wait { obstacle, .. } => obstacle.to_string(),
            other => format!("{other:?}"),
        };
        assert!(step.starts_with(expected), "{name}: {step}");
    }
}

#[test]
fn founding_needs_every_voter() {
    let scene = Scene::new(&[0, 0, 0]).with(|it| it.record = Ok(None));
    scene.expect("a", "start");
    scene.expect("b", "a to start");
    Scene::new(&[0, 0]).expect("a", "a leader, or else every voter (c)");
}

#[test]
fn emptied_voters_start_afresh_beside_a_learner_only_if_they_are_told_to() {
    let scene = Scene::new(&[0, 0, 0]).record(|it| it.learners = names("l"));
    for name in ["a", "b"] {
        scene.expect(name, "an operator: no voter has a usable log, but the learner l may");
    }
    assert_eq!(check_forced_start(&scene.view("a")), Ok(()));
    let Step::Coordinate(start) = next_step(&View { is_forced: true, ..scene.view("a") }) else { panic!() };
    assert_eq!(start.membership, Membership::of(names("abc")));
}

#[test]
fn a_cold_start_needs_a_majority_and_the_record() {
    Scene::new(&[7, 9]).expect("b", "start");
    Scene::new(&[0, 9]).expect("b", "c to take part, since a has lost data");
    Scene::new(&[0, 9, 0]).expect("b", "start");
    Scene::new(&[7, 9]).expect("a", "b to start");
    Scene::new(&[9]).expect("a", "a leader, or else a majority");
    Scene::new(&[9, 9]).voting("b", 0).expect("a", "a leader, or else a majority");
    Scene::new(&[9, 9]).with(|it| it.record = Ok(None)).expect("a", "a leader, or else every voter (c)");
    Scene::new(&[9, 9, 9])
        .with(|it| it.record = Err("refused".into()))
        .expect("a", "the source database: refused");
}

#[test]
fn a_majority_first_gives_the_others_a_moment() {
    Scene::new(&[9, 9]).with(|it| it.waited = Duration::ZERO).expect("a", "any other voters");
    Scene::new(&[9, 9, 9]).with(|it| it.waited = Duration::ZERO).expect("a", "start");
    Scene::new(&[7, 7, 9]).voting("c", 0).with(|it| it.waited = GRACE).expect("a", "c to start");
    Scene::new(&[7, 7, 9]).voting("c", 0).expect("a", "start");
}

#[test]
fn voters_that_the_record_does_not_name_start_nothing() {
    Scene::new(&[9, 9, 9])
        .record(|it| (it.voters, it.as_of) = (names("cde"), Some(at(20))))
        .expect("a", "the cluster that owns");
    let founder = Scene::new(&[0]).with(|it| it.seeds = names("a"));
    founder.expect("a", "the cluster that owns the source database, which is a, b, c");
    assert_eq!(check_forced_start(&founder.view("a")), Ok(()));
    founder.record(|it| it.voters = names("a")).expect("a", "start");
}

#[test]
fn emptied_voters_hand_the_source_over_to_the_ones_in_the_new_command_line() {
    let scene = Scene::new(&[0, 0, 0]).record(|it| it.voters = names("c")).with(|it| it.seeds = names("ab"));
    let Step::Coordinate(start) = next_step(&scene.view("a")) else { panic!("a does not start") };
    assert_eq!(start.membership.configs, [names("c"), names("ab")]);
}

#[test]
fn disks_from_before_a_change_of_voters_start_with_all_of_the_recorded_ones() {
    let restored =
        |ends, voters| Scene::new(ends).record(|it| (it.voters, it.as_of) = (names(voters), Some(at(20))));
    let configs = |scene: Scene, name| match next_step(&scene.view(name)) {
        Step::Coordinate(start) => start.membership.configs,
        other => panic!("{other:?}"),
    };
    assert_eq!(configs(restored(&[9, 9, 9], "ab"), "a"), [names("ab")]);
    restored(&[9, 9, 9], "ab").expect("c", "a to start");
    restored(&[8, 9, 9], "ab").expect("a", "b to start");
    restored(&[9, 9, 9], "abd").expect("a", "the cluster that owns");
    // None of them holds a log, so one that does hands it over.
    assert_eq!(configs(restored(&[9, 0, 0], "bc"), "a"), [names("a"), names("bc")]);
}

#[test]
fn a_record_that_was_rolled_back_gives_way_to_all_of_the_later_voters() {
    Scene::new(&[9, 9, 9]).record(|it| it.voters = names("a")).expect("a", "start");
    Scene::new(&[9, 9]).record(|it| it.voters = names("a")).expect("a", "a leader, or else every voter");
}

#[test]
fn a_voter_that_has_written_its_own_removal_does_not_hold_up_the_new_ones() {
    let scene = Scene::new(&[10, 9]).record(|it| it.voters = names("b"));
    let scene = scene.report("a", |it| it.membership = Membership::of(names("b")));
    scene.report("b", |it| it.membership.configs = vec![names("a"), names("b")]).expect("b", "start");
}

#[test]
fn a_later_incarnation_outranks_a_longer_log() {
    Scene::new(&[9, 9, 6])
        .report("c", |it| it.lineage = it.lineage.extended(2, 2, Some(at(4))))
        .expect("a", "c to start");
}

#[test]
fn a_voter_that_could_not_lead_does_not_coordinate() {
    Scene::new(&[9, 8, 7]).report("a", |it| it.is_whole = false).expect("b", "start");
    Scene::new(&[9, 8, 7]).report("a", |it| it.machine_end = 12).expect("a", "b to start");
}

#[test]
fn what_only_an_operator_can_settle_is_left_alone() {
    Scene::new(&[0, 0, 0])
        .report("b", |it| it.machine_end = 5)
        .expect("a", "an operator: no voter has a usable log");
    Scene::new(&[0, 0, 0]).report("b", |it| it.process = 1).expect("a", "--peers to be corrected");
    let foreign = |it: &mut Report| it.lineage = Lineage::default().extended(2, 1, None);
    Scene::new(&[9, 9, 9]).report("c", foreign).expect("a", "an operator: a and c hold data from different");
}

#[test]
fn an_operator_is_not_called_while_a_voter_that_only_the_record_names_is_silent() {
    let scene = Scene::new(&[0, 9, 0]).report("b", |it| it.is_whole = false);
    scene.expect("a", "an operator: no voter has a usable log, and b holds data");
    scene.record(|it| it.voters = names("abd")).expect("a", "a leader, or else every voter (d)");
}

#[test]
fn a_voter_leaves_raft_only_if_nobody_can_be_elected_and_a_cold_start_can_follow() {
    let leaves = |scene: Scene| should_leave(&scene.view("a"));
    assert!(leaves(Scene::new(&[9, 9]).voting("a", 0)));
    assert!(!leaves(Scene::new(&[9]).voting("a", 0)));
    assert!(!leaves(Scene::new(&[9, 9]).voting("a", 0).with(|it| it.record = Err("down".into()))));
    assert!(!leaves(Scene::new(&[9, 3, 9]).voting("a", 0).voting("b", 8)));
    assert!(leaves(Scene::new(&[5, 3, 9]).voting("a", 0).voting("b", 8)));
}

#[test]
fn a_start_is_not_forced_needlessly_or_on_a_node_that_holds_less() {
    assert_eq!(check_forced_start(&Scene::new(&[9, 9]).view("a")), Err(Refusal::NotNeeded));
    let scene = Scene::new(&[7, 9]).with(|it| it.record = Ok(None));
    assert_eq!(check_forced_start(&scene.view("a")), Err(Refusal::BetterSurvivor("b".into())));
    assert_eq!(check_forced_start(&scene.view("b")), Ok(()));
}

#[test]
fn a_start_is_not_forced_on_an_earlier_clusters_disk_beside_a_voter_of_the_recorded_one() {
    // The disk of a is of the history 1 and the generation 5, and b holds the recorded history 2.
    let scene = |generation, may_be_copy| {
        let scene = Scene::new(&[9, 4])
            .report("a", |it| it.lineage = Lineage::default().extended(1, 5, None))
            .report("b", |it| it.lineage = Lineage::default().extended(2, generation, None))
            .record(|it| (it.history, it.incarnation, it.generation) = (2, 2, generation))
            .record(|it| it.may_be_copy = may_be_copy);
        scene.with(|it| {
            let (own, other) = (it.survey.reports["a"].clone(), it.survey.reports.remove("b").unwrap());
            assert!(!it.survey.add(&own, "b".into(), other));
        })
    };
    let refusal = Err(Refusal::RecordedElsewhere("b".into()));
    for (generation, may_be_copy) in [(6, false), (6, true), (4, false)] {
        assert_eq!(check_forced_start(&scene(generation, may_be_copy).view("a")), refusal);
    }
    assert_eq!(check_forced_start(&scene(4, true).view("a")), Ok(()));
    assert_eq!(check_forced_start(&scene(6, false).with(|it| it.survey.strangers.clear()).view("a")), Ok(()));
}

#[test]
fn not_even_an_order_starts_the_cluster_from_a_machine_that_was_given_up() {
    for is_whole in [true, false] {
        let scene = Scene::new(&[5]).report("a", |it| it.is_whole = is_whole);
        let step = next_step(&View { is_forced: true, ..scene.view("a") });
        assert_eq!(matches!(step, Step::Coordinate(_)), is_whole, "{step:?}");

        // Nor does having been a node without peers.
        let scene = scene.with(|it| (it.seeds, it.record) = (names("a"), Ok(None)));
        let scene = scene.report("a", |it| it.membership = Membership::of([crate::LOCAL.to_owned()]));
        scene.expect("a", if is_whole { "start" } else { "an operator: no voter has a usable log" });
    }
}

#[test]
fn the_entry_of_a_cold_start_that_nobody_accepted_outranks_no_leaders_entry() {
    // Node a restarted from entry 4 to hand over to b, which has since gone on by itself.
    let scene = Scene::new(&[5, 9]).record(|it| it.voters = names("b")).report("a", |it| {
        it.lineage = it.lineage.extended(2, 2, it.last);
        (it.last, it.membership.configs) = (Some(LogId { term: 2, index: 5 }), vec![names("a"), names("b")]);
    });
    let scene = scene.report("b", |it| it.membership = Membership::of(names("b")));
    scene.expect("a", "b to start");
    scene.expect("b", "start");
    let has_led = scene.report("a", |it| it.last = Some(LogId { term: 3, index: 6 }));
    has_led.expect("a", "start");
}

#[test]
fn a_leader_that_removed_itself_from_either_side_of_a_change_blocks_no_start() {
    for configs in [["a", "ab"], ["ab", "a"]] {
        let scene = Scene::new(&[5, 6]).record(|it| it.voters = names("a"));
        let scene = scene.report("a", |it| it.membership.configs = configs.map(names).into());
        scene.report("b", |it| it.membership = Membership::of(names("a"))).expect("a", "start");
    }
}

#[test]
fn a_voter_that_only_the_record_names_reads_it() {
    let scene = Scene::new(&[5, 5, 5]).with(|it| {
        it.seeds = names("ab");
        it.survey.reports.values_mut().for_each(|report| report.membership = Membership::of(names("ab")));
    });
    assert!(scene.view("c").needs_record());
    assert!(!scene.report("c", |it| it.is_whole = false).view("c").needs_record());
}

#[test]
fn a_founder_that_was_damaged_before_it_led_does_not_stop_another() {
    let damaged = |end| Scene::new(&[0, 0, end]).report("c", |it| (it.is_whole, it.machine_end) = (false, 0));
    damaged(1).expect("a", "start");
    damaged(2).expect("a", "an operator: no voter has a usable log");
}

#[test]
fn news_of_the_record_or_of_a_better_voter_starts_the_wait_again_but_not_for_ever() {
    let mut candidacy = crate::Candidacy::new(&Scene::new(&[5, 5]).view("a"));
    let mut waited =
        |scene: &Scene, age| candidacy.waited(&scene.view("a"), Duration::from_secs(age)).as_secs();
    assert_eq!(waited(&Scene::new(&[5, 5, 4]), 2), 2);
    let scene = Scene::new(&[5, 5, 9]);
    assert_eq!([waited(&scene, 3), waited(&scene, 5)], [0, 2]);
    let scene = scene.voting("c", 0);
    assert_eq!([waited(&scene, 6), waited(&scene, 7)], [0, 1]);
    let scene = scene.record(|it| it.incarnation = 2);
    assert_eq!([waited(&scene, 8), waited(&Scene::new(&[5, 5]), 15)], [0, 15]);
}

#[test]
fn a_better_voter_gets_time_to_give_up_a_start_that_too_few_accepted() {
    let scene = Scene::new(&[5, 5, 9]).voting("c", 8);
    scene.expect("a", "start");
    let scene = scene.report("c", |it| it.lineage = it.lineage.extended(2, 2, it.last));
    scene.expect("a", "c to start");
    scene.with(|it| it.waited = 2 * LONG_GRACE).expect("a", "start");
}

/// Puts those nodes in another cluster, as a survey by `a` files them.
fn estranged(mut scene: Scene, strangers: &str) -> Scene {
    for name in names(strangers) {
        let mut report = scene.survey.reports.remove(&name).unwrap();
        report.lineage = Lineage::default().extended(2, 1, None);
        let own = scene.survey.reports["a"].clone();
        assert!(!scene.survey.add(&own, name, report));
    }
    scene
}

#[test]
fn a_stranger_among_the_voters_needs_an_operator_only_if_the_rest_cannot_start() {
    estranged(Scene::new(&[9, 9, 9]), "c").expect("a", "start");
    let without_record = estranged(Scene::new(&[9, 9, 9]), "c").with(|it| it.record = Ok(None));
    without_record.expect("a", "an operator: a and c hold data from different");
}

#[test]
fn restored_voters_do_not_start_beside_one_that_holds_a_later_cluster_of_theirs() {
    let mut scene = estranged(Scene::new(&[9, 9, 9]), "c");
    scene.survey.strangers.get_mut("c").unwrap().lineage = Lineage::default().extended(2, 2, None);
    scene.expect("a", "an operator: a and c hold data from different");
}

#[test]
fn a_voter_does_not_wait_long_for_the_vote_of_one_that_takes_a_copy() {
    let copies = |it: &mut Report| it.state = State::Preparing(it.admission_point());
    let scene = Scene::new(&[9, 9, 0]).voting("a", 0).voting("c", 8).report("c", copies);
    assert!(should_leave(&scene.view("a")));
    assert!(!should_leave(&scene.with(|it| it.waited = GRACE).view("a")));
    let needs_it = Scene::new(&[9, 0]).voting("a", 0).voting("b", 8).report("b", copies);
    assert!(!should_leave(&needs_it.view("a")));
}

#[test]
fn a_voter_whose_cluster_has_been_replaced_leaves_raft_to_say_so() {
    assert!(should_leave(&estranged(Scene::new(&[9, 9, 9]).voting("a", 0), "bc").view("a")));
}

#[test]
fn emptied_voters_do_not_go_back_to_the_seeds_from_before_a_change_of_voters() {
    let stale = |ends, voters, seeds| {
        Scene::new(ends).record(|it| it.voters = names(voters)).with(|it| it.seeds = names(seeds))
    };
    let voters = |view: View| match next_step(&view) {
        Step::Coordinate(start) => start.membership.configs,
        other => panic!("{other:?}"),
    };
    assert_eq!(voters(stale(&[0, 0, 0], "abc", "a").view("a")), [names("abc")]);
    assert_eq!(voters(stale(&[0, 0, 0], "abc", "abd").view("a")), [names("abc")]);
    let replica = |it: &mut Report| (it.is_whole, it.membership) = (false, Membership::of(names("ab")));
    assert_eq!(voters(stale(&[0, 0, 9], "ab", "abc").report("c", replica).view("a")), [names("ab")]);

    // This may be the first start of a larger cluster.
    let scene = stale(&[0, 0], "ab", "abc");
    scene.expect("a", "a leader, or else every voter (c)");
    assert_eq!(check_forced_start(&scene.view("a")), Ok(()));
    assert_eq!(voters(View { is_forced: true, ..scene.view("a") }), [names("ab")]);
}

#[test]
fn a_learner_that_holds_more_starts_even_if_its_restored_log_calls_it_the_voter() {
    let was_voter = |it: &mut Report| it.membership = Membership::of(names("a"));
    let scene = Scene::new(&[9, 5]).report("a", was_voter).report("b", was_voter).record(|it| {
        (it.voters, it.learners, it.as_of) = (names("b"), names("a"), Some(at(20)));
        let committed = (1, Some(at(20)));
        it.marks = Some(crate::Marks { committed, held: [("b".into(), committed)].into() });
    });
    scene.expect("b", "a to start");
    scene.expect("a", "start");
}

#[test]
fn a_learner_starts_if_it_holds_more_than_the_machine_of_a_sole_voter_whose_log_is_damaged() {
    let of_b =
        |it: &mut Report| it.membership = Membership { learners: names("a"), ..Membership::of(names("b")) };
    let scene = |machine_end| {
        let scene = Scene::new(&[9, 5]).report("a", of_b).report("b", of_b);
        scene
            .report("b", |it| it.machine_end = machine_end)
            .record(|it| (it.voters, it.learners) = (names("b"), names("a")))
    };
    scene(8).expect("b", "a to start");
    scene(8).expect("a", "start");
    scene(12).expect("b", "start");
}
