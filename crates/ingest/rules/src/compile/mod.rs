//! From a config's text to a [`Plan`].
//!
//! It [parses](crate::parse) the config, has the [planner](crate::planner) cut each query, assembles the parts into definitions and streams,
//! and [reviews](crate::review) the result.
//!
//! Each stage takes apart everything that it is given, and refuses what it has no case for. Nothing is skipped,
//! because a skipped condition hands out rows.

mod assemble;
mod entry_points;

use std::collections::BTreeSet;

use bucketsync_model::Layout;

use crate::diagnostic::contained::contain_panic;
use crate::diagnostic::report::{Problem, Report};
use crate::diagnostic::{Diagnostic, Diagnostics};
use crate::dialect::Revision;
use crate::parse::config::{self, Buckets, Joining};
use crate::parse::yaml;
use crate::plan::Plan;

const MAX_CONFIG_BYTES: usize = 1 << 20;

/// `1 + 1 + …` parses without recursion, but into a tree as deep as it is long, which is then walked and
/// dropped recursively. The longest query allowed needs far more stack than a caller may have. Untouched pages
/// cost nothing.
const STACK_BYTES: usize = 256 << 20;

/// Which revision of the language decides each part of a config's meaning.
#[derive(Clone, Copy)]
pub struct Reading {
    /// The revision that the config was deployed with, or `None` for one that is yet to be.
    pub stored_as: Option<Revision>,
    /// Orders its lookups.
    pub planning: Revision,
    /// Gives `nulls` its default.
    pub nulls_as_in: Revision,
}

/// What a deploy has learnt of the sources, and stores with the config.
#[derive(Clone, Copy)]
pub struct Known<'a> {
    /// No table is taken for a parent by one of [these](bucketsync_model::Joins::ambiguous_keys).
    pub ambiguous_keys: &'a BTreeSet<String>,
    pub layout: &'a Layout,
}

impl<'a> Known<'a> {
    pub fn only(layout: &'a Layout) -> Self {
        static NO_KEYS: BTreeSet<String> = BTreeSet::new();
        Self { ambiguous_keys: &NO_KEYS, layout }
    }
}

/// Tells what to join of a stream, by its name and its `join_at_ingest`.
pub type MayJoin<'a> = &'a (dyn Fn(&str, Option<Joining>) -> Joining + Sync);

/// `stored_as` is the revision that a config was deployed with, or `None` for one that is yet to be.
pub fn compile(
    text: &str,
    stored_as: Option<Revision>,
    may_join: MayJoin,
    layout: &Layout,
) -> Result<Plan, Diagnostics> {
    compile_knowing(text, stored_as, may_join, Known::only(layout), Buckets::Plain)
}

pub fn compile_knowing(
    text: &str,
    stored_as: Option<Revision>,
    may_join: MayJoin,
    known: Known,
    buckets: Buckets,
) -> Result<Plan, Diagnostics> {
    let revision = stored_as.unwrap_or(Revision::Current);
    let reading = Reading { stored_as, planning: revision, nulls_as_in: revision };
    match compile_in_part(text, reading, may_join, known, buckets) {
        (Some(plan), found) if !Diagnostics::has_errors(&found) => Ok(Plan { warnings: found, ..plan }),
        (_, found) => Err(Diagnostics(found)),
    }
}

/// If there are errors, the plan lacks the queries that have them, and must not be served.
pub fn compile_in_part(
    text: &str,
    reading: Reading,
    may_join: MayJoin,
    known: Known,
    buckets: Buckets,
) -> (Option<Plan>, Vec<Diagnostic>) {
    let refuse = |problem| {
        let mut report = Report::new(text);
        report.error(problem);
        (None, report.finish())
    };
    if text.len() > MAX_CONFIG_BYTES {
        return refuse(Problem::new(
            0..0,
            "the config is over 1 MiB",
            "remove definitions that are not used",
        ));
    }
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().name("compile".into()).stack_size(STACK_BYTES);
        match thread.spawn_scoped(scope, || contain_panic(|| run(text, reading, may_join, known, buckets))) {
            Ok(running) => {
                running.join().expect("it contains a panic").unwrap_or_else(|bug| (None, vec![bug]))
            }
            Err(error) => refuse(Problem::new(0..0, format!("cannot start a thread: {error}"), "try again")),
        }
    })
}

fn run(
    text: &str,
    Reading { stored_as, planning, nulls_as_in }: Reading,
    may_join: MayJoin,
    known: Known,
    buckets: Buckets,
) -> (Option<Plan>, Vec<Diagnostic>) {
    let mut report = Report::new(text);
    report.is_stored = stored_as.is_some();
    let document = yaml::parse(text);
    let plan = report.check(document).map(|document| {
        let mut config =
            config::read(&document, stored_as.unwrap_or(Revision::Current), nulls_as_in, &mut report);
        config.ambiguous_keys.clone_from(known.ambiguous_keys);
        if !known.layout.is_single() {
            config.layout.clone_from(known.layout);
        }
        config.buckets = buckets;
        for entry in &mut config.entries {
            if let config::Body::Stream { joining, .. } = &mut entry.body {
                *joining = Some(may_join(&entry.name, *joining));
            }
        }
        let plan = assemble::assemble(&config, planning, &mut report);
        plan.check_layout(known.layout, &mut report);
        plan
    });
    if report.has_errors() {
        yaml::blame_odd_spaces(&mut report);
    }
    (plan, report.finish())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_refuses_the_config() {
        let config = "config: {edition: 3}\nstreams: {s: {query: SELECT * FROM t}}";
        let errors = compile(config, None, &|_, _| panic!("on purpose"), &Layout::default()).unwrap_err();
        assert!(errors.to_string().contains("meets a bug in bucketsync: on purpose"), "{errors}");
    }
}
