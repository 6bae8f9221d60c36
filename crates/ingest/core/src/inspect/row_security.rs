//! Finds rows that a sync config gives a user, and that the source's own access rules would keep from them.

use std::collections::{BTreeMap, BTreeSet};

use bucketsync_model::Layout;
use bucketsync_rules::{Asker, Limits, Output, Plan};
use bucketsync_source_api::{TableName, Tuple, WhenAwaited};
use foldhash::HashMap;
use itertools::Itertools;
use xxhash_rust::xxh3::Xxh3Default;

use super::describe;
use super::preview::{MAX_PARENTS, PreviewRequest, SAMPLED_TABLETS};
use super::readers::{STRANGER, Side, Tablets};
use super::scan::{Compared, Comparison, Scanned};
use crate::api::sources::Sources;
use crate::schema::Schemas;
use crate::{NamedSource, Refusal};

#[derive(Debug, Default)]
pub struct SecurityReport {
    /// By the line of the query, and its table.
    pub exposures: BTreeMap<(usize, String), Exposure>,
    /// The lines of the queries that gave none of the users a row.
    pub unchecked: BTreeSet<usize>,
    /// Pairs of a row and a user who gets it.
    pub compared: u64,
}

#[derive(Debug)]
pub struct Exposure {
    pub rows: u64,
    /// A bit for each user who gets any of them.
    pub users: Tablets,
    /// The index of one such user, and the id of such a row of theirs.
    pub example: (usize, String),
}

/// One output of the row at hand.
struct Given {
    line: usize,
    id: String,
    readers: Tablets,
}

/// Both sides are read from one snapshot of each source, whose own policies judge its rows.
/// It takes up to [`SAMPLED_TABLETS`] users, and memory for their rows of one table.
pub async fn compare_with_row_security(
    (sources, layout): (&[NamedSource], &Layout),
    plan: &Plan,
    role: &str,
    users: &[Asker],
    now: i64,
) -> Result<SecurityReport, Refusal> {
    assert!(users.len() <= SAMPLED_TABLETS);
    let by_line = || plan.by_line().map_err(|errors| Refusal::Invalid(errors.to_string()));
    let mut scanned = Vec::new();
    for (nth, NamedSource { id, source, .. }) in sources.iter().enumerate() {
        let connection = source.connect(0).await?;
        let schema = describe(&*connection, &by_line()?.of_source(layout, nth)).await?.into();
        let snapshot = connection.snapshotter().await?.snapshot(WhenAwaited::GiveUp).await?;
        scanned.push(Scanned { id: id.clone(), schema, snapshot, now, evolutions: Default::default() });
    }
    let scanned = Sources::from_list(scanned);
    let each_schema = scanned.map(|it| it.schema.clone());
    let fit = Schemas { each: each_schema, layout: layout.clone() }.best_fit(&by_line()?);
    let again = || by_line().expect("it has compiled once").fitted(fit.clone());
    let plan = &again();
    let comparison =
        Comparison::new(vec![Compared::derived(Side::New, plan, layout, again)], scanned).await?;
    let limits = Limits { buckets: MAX_PARENTS, lookup_results: MAX_PARENTS };
    let request = PreviewRequest {
        config: String::new(),
        before_migration: false,
        rollback: None,
        tablets: 0,
        sample: users.into(),
        limits,
    };
    let (readers, limited) = comparison.resolve(&request, usize::MAX).await?.expect("it has no limit");
    if let Some(user) = users.get(limited.refused.trailing_zeros() as usize) {
        return Err(Refusal::Invalid(format!("{} has too many buckets to compare", user.claims["sub"])));
    }

    let lines = plan.definitions().iter().flat_map(|definition| {
        definition.synced_queries().map(|it| ((definition.fingerprint, it.query), it.table.place.line))
    });
    let lines = HashMap::from_iter(lines);
    let claims = users.iter().map(|it| serde_json::Value::from(it.claims.clone()).to_string()).collect_vec();
    let mut report = SecurityReport { unchecked: lines.values().copied().collect(), ..Default::default() };
    for (id, table) in comparison.tables() {
        let source = &comparison.sources[id];
        let queries = comparison.plans[0].part(id).definitions().iter().flat_map(|it| it.synced_queries());
        let named: HashMap<_, _> = queries
            .filter_map(|query| {
                Some((
                    query.table.place.line,
                    table.names().find(|it| query.table.matches(&it.schema, &it.name))?,
                ))
            })
            .collect();
        if named.is_empty() {
            continue;
        }
        let key = table.identity.key().map_or_else(
            || (0..table.columns.len()).collect(),
            |key| key.iter().copied().sorted().collect_vec(),
        );
        // Only the policies of the table that is named apply. An app may name the query's table, or the root of its hierarchy.
        let root = table.names().last().expect("a table has a name");
        let mut permitted = HashMap::<(&TableName, u128), Tablets>::default();
        for name in BTreeSet::from_iter(named.values().copied().chain([root])) {
            let mut permit = |user: usize, row: &Tuple| {
                *permitted.entry((name, digest(row, |_| true))).or_default() |= 1 << user
            };
            source.snapshot.read_as(role, &claims, table, name, &key, &mut permit).await?;
        }

        let note = |(given, _): &mut (Vec<Given>, &mut SecurityReport), _, definition, output: Output| {
            // A row that is counted, or may come to be among the first of its group, is as good as given.
            let parameters = bucketsync_rules::GroupMember::of(output.parameters)
                .map_or(output.parameters, |it| it.parameters);
            let readers = readers[Side::New as usize].get(&definition).and_then(|it| it.get(parameters));
            let readers = readers.map_or(0, |it| it & !STRANGER);
            if readers != 0 {
                given.push(Given {
                    line: lines[&(definition, output.query)],
                    id: output.object_id.into(),
                    readers,
                });
            }
        };
        let judge = |(given, report): &mut (Vec<Given>, &mut SecurityReport), row: &Tuple| {
            if !given.is_empty() {
                let row = digest(row, |column| key.contains(&column));
                let under = |name| permitted.get(&(name, row)).copied().unwrap_or(0);
                report.add_row(std::mem::take(given), |line| {
                    let name = named.get(&line).copied().unwrap_or(root);
                    let place = if layout.is_single() { String::new() } else { format!("{}:", source.id) };
                    (format!("{place}{name}"), under(name) & under(root))
                });
            }
        };
        let is_read = |definition| readers[Side::New as usize].contains_key(&definition);
        comparison.scan((id, table), is_read, &mut (Vec::new(), &mut report), note, judge).await?;
    }
    Ok(report)
}

impl SecurityReport {
    /// `of_line` gives a query's table, and who may read the row there.
    fn add_row(&mut self, given: Vec<Given>, of_line: impl Fn(usize) -> (String, Tablets)) {
        self.compared += u64::from(given.iter().fold(0, |all, it| all | it.readers).count_ones());
        for (line, copies) in given.into_iter().into_group_map_by(|it| it.line) {
            self.unchecked.remove(&line);
            let (table, permitted) = of_line(line);
            let Some(first) = copies.iter().find(|it| it.readers & !permitted != 0) else { continue };
            let example = ((first.readers & !permitted).trailing_zeros() as usize, first.id.clone());
            let exposure =
                self.exposures.entry((line, table)).or_insert(Exposure { rows: 0, users: 0, example });
            exposure.rows += 1;
            exposure.users |= copies.iter().fold(0, |all, it| all | it.readers) & !permitted;
        }
    }
}

fn digest(row: &Tuple, is_key: impl Fn(usize) -> bool) -> u128 {
    let mut hasher = Xxh3Default::new();
    for (_, field) in row.fields().enumerate().filter(|(column, _)| is_key(*column)) {
        hasher.update(format!("{:?}", field.ok()).as_bytes());
    }
    hasher.digest128()
}
