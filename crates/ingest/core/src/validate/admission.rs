//! Whether a sync config may be deployed, and may become active, given the source's tables.

use std::collections::BTreeSet;
use std::sync::Arc;

use bucketsync_model::{Catalog, Fingerprint};
use bucketsync_rules::Plan;
use bucketsync_source_api::{Severity, Table};
use itertools::Itertools;

use crate::Refusal;
use crate::api::finding::Finding;
use crate::api::sources::Sources;
use crate::config::deployed::Configs;
use crate::config::files::is_same_text;
use crate::config::meaning::{Meaning, has_source_nulls};
use crate::rows::rules::Rules;
use crate::schema::names::{Subject, absent, unresolved};
use crate::schema::{Schemas, SourceSchema};
use crate::state::State;
use crate::validate::{check_across, check_plan};

/// The state holds up to four configs, and has to fit in an entry along with much else.
pub const MAX_CONFIG_BYTES: usize = 1 << 20;

/// What a deploy does about a table or column that the source lacks.
#[derive(Clone, Copy, PartialEq)]
pub enum IfMissing {
    Refuse,
    /// It stays pending until a migration brings them.
    Wait,
}

/// A plan's findings, by what they mean for a switch to it.
#[derive(Default)]
struct Assessment {
    errors: Vec<Finding>,
    /// They forbid it until a migration has run.
    missing: Vec<Finding>,
    warnings: Vec<Finding>,
}

/// The meaning that an operator's deploy gives a text. The config in service keeps its defaults if its catalog is lost.
pub fn new_meaning(state: &State, config: &str) -> Meaning {
    let layout = state.layout();
    let lost = state.configs.lost_meaning(config, &layout);
    Meaning { defaults: lost.map_or_else(|| state.configs.defaults_for(config), |it| it.defaults), layout }
}

/// The meaning of a node's file. One that has the text of the config in service, or of the pending one, is that config.
pub fn meaning_of_file(state: &State, config: &str) -> Meaning {
    let (configs, layout) = (&state.configs, state.layout());
    let required = state.identity.recorded.required_config.filter(|it| it.id.has_text(config));
    let known = configs.pending.iter().chain(&configs.active).find(|it| is_same_text(&it.config, config));
    (required.filter(|it| !it.is_of(configs.newest())).map(|it| it.id.meaning(&layout)))
        .or_else(|| known.map(Meaning::of))
        .or_else(|| configs.lost_meaning(config, &layout))
        .unwrap_or_else(|| {
            // Empty disks may have lost it while a source awaited a deploy. It stays pending unless the source's record confirms that.
            let earlier = configs.newest().is_none().then(|| Plan::widest_layout(config, &layout)).flatten();
            Meaning { defaults: configs.defaults_for(config), layout: earlier.unwrap_or(layout) }
        })
}

/// Streams that are new get joins at ingest. A config that is active or on standby gets those that it had.
pub fn compile(configs: &Configs, config: &str, meaning: &Meaning) -> Result<Plan, Refusal> {
    if config.len() > MAX_CONFIG_BYTES {
        return Err(Refusal::Invalid("the sync config is over 1 MiB".into()));
    }
    let layout = &meaning.layout;
    let plan = if meaning.defaults.has_source_nulls {
        let mut known = configs.active.iter().chain(configs.standbys().map(|it| &it.catalog));
        match (known.find(|it| it.config == config), &configs.active) {
            (Some(same), _) => Plan::compile_again(same, layout),
            (None, Some(active)) => Plan::compile_after(config, active, layout),
            (None, None) => Plan::compile_joined_for(config, layout),
        }
    } else {
        match configs.catalogs().find(|it| is_same_text(&it.config, config) && Meaning::of(it) == *meaning) {
            Some(same) => Plan::compile_unsealed(&Catalog {
                config: config.into(),
                fit: Default::default(),
                ..same.clone()
            }),
            None => Plan::compile_resumed(config, layout),
        }
    };
    let plan = plan.map_err(|errors| Refusal::Invalid(errors.to_string()))?;
    Ok(if meaning.defaults.has_source_matches { plan } else { plan.with_earlier_matches() })
}

/// The plan to deploy instead of a pending config that turns out to be the one by which tablets have their rows. An operator's deploy
/// is for the sources that it was made with.
pub fn resume(configs: &Configs) -> Option<Plan> {
    let pending = configs.pending.as_ref()?;
    let (own, mut lost) = (Meaning::of(pending), configs.lost_meaning(&pending.config, &pending.layout)?);
    lost.defaults = lost.defaults.min(own.defaults);
    if !configs.is_from_file() || configs.active.is_some() {
        lost.layout = own.layout.clone();
    }
    (lost != own).then(|| compile(configs, &pending.config, &lost).ok())?
}

/// Refuses a plan that would change the meaning of NULL, for tablets or for its text, without saying so.
fn unnamed_nulls(configs: &Configs, plan: &Plan) -> Option<Finding> {
    let is_affected = |it: &Catalog| {
        !has_source_nulls(it.language_revision)
            && !Plan::compile_stored(it).is_ok_and(|it| it.queries_that_depend_on_nulls().is_empty())
    };
    let earlier = if !plan.revision().has_source_nulls() {
        return None;
    } else if configs.lost_defaults().is_some_and(|it| !it.has_source_nulls)
        || configs.in_service().is_some_and(is_affected)
    {
        "the sync config in service takes NULL for false, as PowerSync does, and this one"
    } else if configs.had_earlier_nulls(plan.text()) {
        "this sync config took NULL for false when it was in service, as PowerSync does, and it"
    } else {
        return None;
    };
    let places = plan.queries_that_depend_on_nulls();
    Some(Finding {
        severity: Severity::Error,
        place: Some(places.first()?.clone()),
        problem: format!(
            "{earlier} does not say what NULL means. That decides the rows or the buckets of the queries on these lines: {}",
            places.iter().map(|it| it.line).dedup().join(", ")
        ),
        fix:
            "under `config`, put `nulls: source` for the source's rows, or `nulls: powersync` for PowerSync's"
                .into(),
        is_missing_table: false,
    })
}

/// The plan to deploy instead, if this one finds a parent by columns that lack some of its table's key. Each child would be copied for
/// every row that has them. A link that has buckets already stays.
pub fn replan(configs: &Configs, schemas: &Schemas, plan: &Plan) -> Option<Plan> {
    plan.without_ambiguous_parents(&|link, pattern, columns| {
        let has_key = |table: &Table| {
            let key = table.identity.key().filter(|_| !table.is_key_presumed);
            key.is_some_and(|key| key.iter().all(|&at| columns.contains(&&*table.columns[at].name)))
        };
        let is_read = |table: &&Table| table.names().any(|it| pattern.matches(&it.schema, &it.name));
        let mut known = configs.active.iter().chain(configs.standbys().map(|it| &it.catalog));
        !known.any(|it| it.prefixes.contains_key(&link.fingerprint))
            && !schemas.each.iter().flat_map(|it| it.tables()).filter(is_read).all(has_key)
    })
}

/// Refuses a plan that may not be deployed, and otherwise gives its warnings.
pub fn admit(
    (state, rules): (&State, &Sources<Arc<Rules>>),
    schemas: Option<&Schemas>,
    plan: &Plan,
    if_missing: IfMissing,
) -> Result<Vec<String>, Refusal> {
    let Assessment { mut errors, missing, mut warnings } = assess(state, schemas, plan);
    match if_missing {
        IfMissing::Refuse => errors.extend(missing),
        IfMissing::Wait => warnings.extend(missing.into_iter().map(Finding::awaited)),
    }
    if !errors.is_empty() {
        return Err(Refusal::Invalid(errors.iter().join("\n")));
    }
    let admit_masks = |id, schema: &SourceSchema, part: &Plan| {
        let (source, Some(recorded)) = (&state.sources[id], &state.recorded(id).reservations) else {
            return Ok(());
        };
        source.schema.masks.admit(part, (&source.tables, &rules[id]), schema, recorded.origin.database.id())
    };
    if let Some(schemas) = schemas {
        schemas.ask(plan, admit_masks).iter().try_for_each(Clone::clone)?;
    }
    Ok(plan
        .warnings()
        .iter()
        .map(ToString::to_string)
        .chain(warnings.iter().map(ToString::to_string))
        .unique()
        .collect())
}

/// Why the pending config cannot become active even once its tables are copied.
pub fn find_obstacle(state: &State, schemas: Option<&Schemas>, pending: &Plan) -> Option<String> {
    let configs = &state.configs;
    // Only the source's record can show that a file which does not suit the present sources was deployed for fewer.
    if configs.active.is_none()
        && *pending.layout() != state.layout()
        && !configs.is_resuming_for_its_sources()
        && let Err(errors) = Plan::compile_for(pending.text(), &state.layout())
    {
        return Some(errors.to_string());
    }
    // A config that was in service is built again whatever has become of the source, and what is wrong in it is held.
    if configs.is_resuming() || configs.is_sealing() {
        return None;
    }
    let Assessment { mut errors, missing, .. } = assess(state, schemas, pending);
    // A cluster that starts afresh holds the definitions concerned, and serves the others.
    if !configs.is_starting() {
        errors.extend(missing.into_iter().map(Finding::awaited));
    }
    errors.first().map(ToString::to_string)
}

/// Finds little until the source's catalog has been read.
fn assess(state: &State, schemas: Option<&Schemas>, plan: &Plan) -> Assessment {
    let (configs, in_use) = (&state.configs, &state.layout_in_use());
    let mut assessment = Assessment::default();
    assessment.errors.extend(unnamed_nulls(configs, plan));
    let in_service = || match configs.lost_defaults().filter(|it| !it.has_source_matches) {
        Some(_) => plan.as_matched_earlier(),
        None => Plan::compile_stored(configs.in_service()?).ok(),
    };
    assessment.errors.extend(plan.unnamed_matches(in_service).map(Finding::from));
    let Some(schemas @ Schemas { each, layout }) = schemas else { return assessment };
    let mut kept = BTreeSet::new();
    if let Some(active) = &configs.active {
        let known = plan.definitions().iter().filter(|it| active.prefixes.contains_key(&it.fingerprint));
        kept.extend(
            known.filter(|it| plan.is_fed_as_under(it, &active.layout, in_use)).map(|it| it.fingerprint),
        );
    }
    schemas.ask(plan, |id, schema, part| {
        let Assessment { errors, missing, warnings } = assess_source(configs, schema, part, &kept);
        let name = |finding: Finding| match layout.sources.get(id.nth()) {
            Some(source) => {
                Finding { problem: format!("in source `{}`, {}", source.id, finding.problem), ..finding }
            }
            None => finding,
        };
        assessment.errors.extend(errors.into_iter().map(name));
        assessment.missing.extend(missing.into_iter().map(name));
        assessment.warnings.extend(warnings.into_iter().map(name));
    });
    for finding in check_across(plan, layout, &each.iter().map(|it| Some(&**it)).collect_vec()) {
        match finding.severity {
            Severity::Error => assessment.errors.push(finding),
            _ => assessment.warnings.push(finding),
        }
    }
    assessment
}

/// `kept` has the definitions whose buckets are being served.
fn assess_source(
    configs: &Configs,
    schema: &SourceSchema,
    plan: &Plan,
    kept: &BTreeSet<Fingerprint>,
) -> Assessment {
    let mut assessment = Assessment::default();
    let served = configs.active.as_ref().map_or(0, |it| it.prefixes.len());
    let replaces = kept.len() < served || configs.has_lost_predecessor();

    // What is missing from an active definition is no worse after the switch.
    let (mut names, mut blocking) = (BTreeSet::new(), BTreeSet::new());
    let absent = absent(plan, schema);
    for name in unresolved(plan, schema).iter().chain(&absent) {
        let definition = &plan.definitions()[name.definition];
        // A misspelt table in an edited definition would take that definition's rows off every tablet.
        let blocks = match &name.subject {
            Subject::Column(_) | Subject::Output(_) => true,
            _ if definition.denies() => true,
            Subject::Table(_) => replaces,
            // Its readers would be held from the switch on, which costs nothing only if nobody is served yet.
            Subject::Unpublished(_) if served == 0 && !replaces => false,
            Subject::Unpublished(tables) => tables.iter().any(|it| schema.is_needed(it, &definition.tables)),
        };
        if blocks && !kept.contains(&definition.fingerprint) {
            blocking.insert(name.finding.to_string());
        }
        names.insert(name.finding.to_string());
    }
    let absent = absent.into_iter().map(|it| it.finding).unique_by(ToString::to_string);
    for finding in check_plan(plan, schema).into_iter().chain(absent) {
        let text = finding.to_string();
        match finding.severity {
            _ if blocking.contains(&text) => assessment.missing.push(finding),
            Severity::Error if !names.contains(&text) => assessment.errors.push(finding),
            _ => assessment.warnings.push(finding),
        }
    }
    assessment
}
