//! The next step of the voter `b`, in states that the simulation has reached.

use std::collections::BTreeSet;
use std::time::Duration;

use bucketsync_recovery::*;

fn names(letters: &str) -> BTreeSet<String> {
    letters.chars().map(String::from).collect()
}

fn at(term: u64, index: u64) -> Option<LogId> {
    Some(LogId { term, index })
}

fn record(lineage: &Lineage, voters: &str, as_of: Option<LogId>) -> Owner {
    Owner {
        history: 1,
        incarnation: lineage.incarnation().unwrap(),
        generation: lineage.generation(),
        voters: names(voters),
        learners: BTreeSet::new(),
        as_of,
        marks: None,
        replicas: Default::default(),
        may_be_copy: false,
    }
}

/// The `logs` are those of `a`, `b` and `c`, each with its last entry and its sets of voters.
fn step_of_b(logs: [(&Lineage, Option<LogId>, &[&str]); 3], record: &Owner) -> Step {
    let reports = logs.into_iter().zip(1..).map(|((lineage, last, configs), process)| Report {
        process,
        state: State::Recovering { nonce: process, is_candidate: false },
        lineage: lineage.clone(),
        last,
        machine_end: 0,
        is_whole: true,
        membership: Membership {
            configs: configs.iter().map(|it| names(it)).collect(),
            learners: BTreeSet::new(),
        },
    });
    let survey = Survey { reports: names("abc").into_iter().zip(reports).collect(), ..Survey::default() };
    next_step(&View {
        name: Some(&"b".to_owned()),
        claimed: None,
        own: &survey.reports["b"],
        seeds: &names("abc"),
        survey: &survey,
        record: Ok(Some(record)),
        waited: Duration::from_secs(60),
        is_forced: false,
    })
}

/// `b` has been removed, and then every disk restored. That of `c` is from the middle of an earlier try at the removal.
#[test]
fn a_former_voter_steps_in_for_a_voter_that_waits_for_it() {
    let none = Lineage::default();
    let lineage = none.extended(1, 1, None);
    let mark = lineage.rank_of(at(2, 110));
    let marks = Some(Marks { committed: mark, held: [("c".into(), mark)].into() });
    let step = step_of_b(
        [(&none, None, &[]), (&lineage, at(2, 100), &["abc"]), (&lineage, at(2, 50), &["abc", "ac"])],
        &Owner { marks, ..record(&lineage, "ac", at(2, 120)) },
    );
    let Step::Coordinate(start) = step else { panic!("{step:?}") };
    assert_eq!(start.membership.configs, ["b", "ac"].map(names));
}

/// `b` and `c` have each led a start that committed nothing, and `c` has begun another.
#[test]
#[should_panic(expected = "known issue: Wait { obstacle: Branches")]
fn known_issue_three_starts_that_are_cut_short_need_an_operator() {
    let first = Lineage::default().extended(1, 1, None);
    let of_b = first.extended(3, 3, at(2, 10));
    let of_c = first.extended(2, 2, at(2, 12)).extended(4, 4, at(4, 14));
    let step = step_of_b(
        [(&first, at(2, 10), &["abc"]), (&of_b, at(4, 12), &["abc"]), (&of_c, at(4, 14), &["abc"])],
        &record(&of_c, "abc", at(4, 14)),
    );
    assert!(matches!(step, Step::Coordinate(_)), "known issue: {step:?}");
}
