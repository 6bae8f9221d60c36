//! `bucketsync test`: runs a sync config on the rows of a YAML file, and checks who gets which.

mod file;
mod judge;
mod tables;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use bucketsync_ingest::Fixture;
use bucketsync_rules::Plan;
use clap::Args;
use itertools::Itertools;
use quick_junit::{NonSuccessKind, Report, TestCase, TestCaseStatus, TestSuite};

use self::file::{Case, TestFile, at};
use super::{SyncFile, output};

/// Of one test's differences, only so many are printed.
const SHOWN: usize = 20;

#[derive(Args)]
pub struct Test {
    /// YAML files with rows, users, and what those must and must not see
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// The sync config, in place of the one that each file names
    #[arg(long, value_name = "FILE")]
    sync_config: Option<PathBuf>,
    /// Also write the results to this file, as JUnit XML
    #[arg(long, value_name = "FILE")]
    junit: Option<PathBuf>,
}

struct Outcome {
    name: String,
    line: u64,
    differences: Vec<String>,
}

impl Test {
    pub fn run(self) -> Result<()> {
        // As `--junit *.yaml` would have it.
        let is_yaml =
            self.junit.as_ref().and_then(|it| it.extension()).is_some_and(|it| it == "yaml" || it == "yml");
        ensure!(!is_yaml, "--junit would overwrite a YAML file; give it a name such as results.xml");
        let mut report = Report::new("bucketsync");
        for path in &self.files {
            let origin = path.display().to_string();
            let mut suite = TestSuite::new(&origin);
            match self.run_file(path) {
                Ok(outcomes) => {
                    for outcome in outcomes {
                        suite.add_test_case(outcome.show(&origin)?);
                    }
                }
                Err(error) => {
                    output::print(format!("ERROR {origin}: {error:#}"))?;
                    let mut status = TestCaseStatus::non_success(NonSuccessKind::Error);
                    status.set_message(format!("{error:#}"));
                    suite.add_test_case(TestCase::new(&origin, status));
                }
            }
            report.add_test_suite(suite);
        }
        if let Some(path) = &self.junit {
            std::fs::write(path, report.to_string()?)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        let failed = report.failures + report.errors;
        output::print(format!("{} passed, {failed} failed", report.tests - failed))?;
        ensure!(failed == 0, "the tests of the sync config failed");
        Ok(())
    }

    fn run_file(&self, path: &Path) -> Result<Vec<Outcome>> {
        let file = TestFile::parse(&bucketsync_config::read_text(path)?)?;
        let named = path.parent().unwrap_or(path).join(&file.sync_config);
        let (config, layout) = (SyncFile::read(self.sync_config.as_ref().unwrap_or(&named))?, file.layout());
        let compile = || config.compile(&layout).map(|plan| plan.unjoined().unwrap_or(plan));
        let parts =
            (0..layout.sources.len().max(1)).map(|nth| compile().map(|it| it.of_source(&layout, nth)));
        let (plan, parts) = (compile()?, parts.collect::<Result<Vec<_>>>()?);
        judge::check_table_names(&plan, &parts, &file)?;
        let shared = fixture(&parts, &file, None)?;
        let outcomes = file.tests.iter().map(|test| {
            let case = &test.value;
            let own =
                (case.now.is_some() || !case.rows.is_empty()).then(|| fixture(&parts, &file, Some(case)));
            let own = own.transpose().with_context(|| at(test))?;
            let differences = judge::differences(&plan, &file, test, own.as_ref().unwrap_or(&shared))?;
            Ok(Outcome { name: case.name.clone(), line: test.referenced.line(), differences })
        });
        outcomes.collect()
    }
}

/// `parts` are the sync config as each source applies it.
fn fixture<'p>(parts: &'p [Plan], file: &TestFile, case: Option<&Case>) -> Result<Fixture<'p>> {
    let now = match case.and_then(|it| it.now.as_ref()).or(file.now.as_ref()) {
        Some(now) => {
            let time = now.value.parse::<jiff::Timestamp>();
            time.map_err(|_| {
                anyhow!("{}: `now` needs a time and a zone, as in 2027-01-08T09:00:00Z", at(now))
            })?
        }
        None => jiff::Timestamp::now(),
    };
    let types: Vec<_> =
        file.types.iter().map(|(table, it)| file.source_of(table).map(|at| (at, it))).try_collect()?;
    let rows = file.rows.iter().chain(case.iter().flat_map(|it| &it.rows));
    let rows: Vec<_> = rows.map(|(table, it)| file.source_of(table).map(|at| (at, it))).try_collect()?;
    let of_source = |(nth, part)| {
        let types = types.iter().filter(|(at, _)| at.0 == nth).map(|(at, it)| (at.1, *it)).collect_vec();
        let rows = rows.iter().filter(|(at, _)| at.0 == nth).map(|(at, it)| (at.1, *it));
        Fixture::new(part, &tables::build(&types, rows)?, now.as_microsecond()).map_err(anyhow::Error::msg)
    };
    let all: Vec<_> = parts.iter().enumerate().map(of_source).try_collect()?;
    Ok(all.into_iter().reduce(Fixture::merge).expect("there is a source"))
}

impl Outcome {
    fn show(self, origin: &str) -> Result<TestCase> {
        let Self { name, line, differences } = self;
        let mut status = TestCaseStatus::success();
        if let Some(first) = differences.first() {
            let more = (differences.len() > SHOWN).then(|| format!("and {} more", differences.len() - SHOWN));
            let shown = differences.iter().take(SHOWN).chain(&more).join("\n      ");
            output::print(format!("FAIL  {name} ({origin}:{line})\n      {shown}"))?;
            status = TestCaseStatus::non_success(NonSuccessKind::Failure);
            status.set_message(first).set_description(differences.join("\n"));
        } else {
            output::print(format!("ok    {name}"))?;
        }
        let mut case = TestCase::new(name, status);
        case.set_classname(origin);
        Ok(case)
    }
}
