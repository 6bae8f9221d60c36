//! Restored disks from around the removal of a voter.

use std::time::Duration;

use bucketsync_recovery::*;

/// `b` has been removed. `a` is empty, `c` is from the middle of an earlier try at that, and `b` holds the most.
#[test]
fn a_former_voter_steps_in_for_a_voter_that_waits_for_it() {
    let [a, b, c] = ["a", "b", "c"].map(String::from);
    let (old, new) = ([&a, &b, &c].into_iter().cloned().collect(), [&a, &c].into_iter().cloned().collect());
    let joint = Membership { configs: vec![old, new], learners: Default::default() };
    let (lineage, at) = (Lineage::default().extended(1, 1, None), |index| Some(LogId { term: 2, index }));
    let report = |process, lineage: &Lineage, last, membership| Report {
        process,
        state: State::Recovering { nonce: process, is_candidate: false },
        lineage: lineage.clone(),
        last,
        machine_end: 0,
        is_whole: true,
        membership,
    };
    let reports = [
        (a, report(1, &Lineage::default(), None, Membership::default())),
        (b.clone(), report(2, &lineage, at(100), Membership::of(joint.voters()))),
        (c.clone(), report(3, &lineage, at(50), joint.clone())),
    ];
    let (survey, mark) = (Survey { reports: reports.into(), ..Survey::default() }, lineage.rank_of(at(110)));
    let record = Owner {
        history: 1,
        incarnation: 1,
        generation: 1,
        voters: joint.configs[1].clone(),
        learners: Default::default(),
        as_of: at(120),
        marks: Some(Marks { committed: mark, held: [(c, mark)].into() }),
        began_unarchived: false,
        may_be_copy: false,
    };
    let step = next_step(&View {
        name: Some(&b),
        claimed: None,
        own: &survey.reports[&b],
        seeds: &joint.configs[0],
        survey: &survey,
        record: Ok(Some(&record)),
        waited: Duration::from_secs(60),
        is_forced: false,
    });
    let Step::Coordinate(start) = step else { panic!("{step:?}") };
    assert_eq!(start.membership.configs, [[b].into(), record.voters]);
}
