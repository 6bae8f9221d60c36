//! Compiles the `homes` and `of_user` queries of a config's `tenants`.

use std::collections::BTreeSet;

use bucketsync_model::DEFAULT_TAG;
use indexmap::IndexSet;

use super::{Builder, Selections, Shared, each_branch, origin};
use crate::diagnostic::report::{Checked, Problem, Report};
use crate::dialect::Revision;
use crate::expr::{Expr, Function};
use crate::parse::config::{Body, Config, Entry, LOWEST_PRIORITY};
use crate::parse::lower::{Context, Language};
use crate::parse::queries::Split;
use crate::parse::query::{ItemKind, Query, Scalar, Term};
use crate::parse::shards::TenantQueries;
use crate::plan::joins::Role;
use crate::plan::selection::{Selection, Shape, fingerprint};
use crate::plan::tenants::Tenants;
use crate::plan::{Definition, DefinitionKind, Grant, Input, Slot};
use crate::planner::cut::Part;
use crate::planner::route::{self, Registry};

/// Call it after the streams, since it adds nothing to a config that reads no sharded table. It adds its queries to `reviewed`.
pub(super) fn compile(
    config: &Config,
    planning: Revision,
    shared: &mut Shared,
    reviewed: &mut Vec<Split>,
    report: &mut Report,
) -> Option<Tenants> {
    let TenantQueries { column, span, homes, of_user } = config.tenants()?;
    shared.definitions.values().find(|it| Definition::is_by_tenant(it))?;
    let entry = &Entry {
        name: "tenants".into(),
        span: span.clone(),
        priority: LOWEST_PRIORITY,
        accepts_danger: false,
        body: Body::Buckets { parameters: Vec::new(), data: Vec::new() },
    };
    let (grants, connection_inputs, subscription_inputs) = (Vec::new(), BTreeSet::new(), IndexSet::new());
    let mut builder =
        Builder { config, planning, entry, shared, grants, connection_inputs, subscription_inputs };
    let context = Context { is_named: true, ..Context::new(config, Language::Stream, &[]) };

    let mut selections = Selections::new();
    let of_homes = each_branch(homes, context, report, |query, mut branch, _| {
        let fix = "write it as `SELECT id, shard FROM \"directory.public\".orgs`";
        let refusal = || {
            Problem::new(
                query.span.clone(),
                "`homes` must give each tenant and its source, from one table",
                fix,
            )
        };
        let values: [Scalar; 2] = selected(config, query)?.try_into().map_err(|_| refusal())?;
        let table = branch.sources.pop_first().filter(|it| query.sources.table(*it).is_some());
        let part = Part::take(table.ok_or_else(refusal)?, &mut branch, &query.sources, |_| false);
        let is_foreign = |it: &Scalar| it.reads_clock() || it.any_leaf(|term| term.source() != table);
        if !(branch.sources.is_empty() && branch.tests.is_empty() && branch.denials.is_empty())
            || values.iter().chain(&part.filters).any(is_foreign)
        {
            return Err(refusal());
        }
        let results = Vec::from_iter(values.iter().map(|it| part.on_row(it)));
        let keys = vec![results[0].clone()];
        let selection = as_link(Selection { keys, ..part.selection(Shape::Tuple(results), &query.sources) });
        selections.insert(selection.canonical(), selection);
        Ok(())
    })?;
    if selections.is_empty() {
        report.error(Problem::new(homes.whole(), "`homes` gives no rows", "correct its condition"));
        return None;
    }
    // No option changes how a tenant is written, and a new fingerprint would count as other homes.
    let canonical = String::from_iter(selections.keys().map(String::as_str));
    let homes = builder.define("tenants.homes", DefinitionKind::Lookup, selections);
    builder.shared.definitions[homes].fingerprint = fingerprint(Default::default(), &canonical);

    let of_users = each_branch(of_user, context, report, |query, branch, report| {
        let problem = |message: &str| {
            let fix = "write it as `SELECT org_id FROM \"directory.public\".members WHERE user_id = auth.user_id()`";
            Err(Problem::new(query.span.clone(), message, fix))
        };
        let values = selected(config, query)?;
        let inner = branch.inner(&query.sources);
        let arrays = branch.sources.iter().filter_map(|id| query.sources.array(*id));
        let mut read = branch.tests.iter().map(|it| &it.value).chain(arrays).chain(&values);
        if values.len() != 1 {
            return problem("`of_user` must select one column, the tenant");
        } else if !inner.is_empty() {
            return problem("`of_user` cannot be recursive, or have a negated subquery");
        } else if read.any(reads_more_than_the_user) {
            return problem(
                "a write checkpoint has only the user's id, so `of_user` can read no other claim or parameter",
            );
        }
        let route = route::route(branch, &values, &query.sources, planning, &mut Links(&mut builder));
        let origin = origin(of_user, report);
        builder.grants.push(Grant {
            definition: homes,
            priority: 0,
            route,
            origin,
            has_merged_keys: false,
            is_split_off: false,
        });
        Ok(())
    })?;
    reviewed.extend([of_homes, of_users]);
    Some(Tenants { column: column.clone(), homes, of_user: builder.finish(report) })
}

/// The query's columns, as text. Its tables must each be in one source.
fn selected(config: &Config, query: &Query) -> Checked<Vec<Scalar>> {
    for table in (0..query.sources.0.len()).filter_map(|id| query.sources.table(id)) {
        let (tag, span) = (&table.pattern.tag.name, table.pattern.place.bytes.clone());
        if tag == DEFAULT_TAG || config.layout.is_sharded(tag) || table.pattern.is_wildcard() {
            let fix = "give the source that has the table a tag of its own, and write `\"tag.schema\".table`";
            return Err(Problem::new(
                span,
                "`homes` and `of_user` cannot read a sharded table, or a wildcard",
                fix,
            ));
        }
    }
    let values = query.items.iter().map(|item| match &item.kind {
        ItemKind::Value { value, .. } => Ok(value.clone().wrapped(Function::CastText)),
        ItemKind::AllOf(_) => {
            Err(Problem::new(item.span.clone(), "`*` cannot be used here", "name the columns"))
        }
    });
    values.collect()
}

fn reads_more_than_the_user(value: &Scalar) -> bool {
    match value {
        _ if value.is_subject() => false,
        Expr::Call(_, arguments) => arguments.iter().any(reads_more_than_the_user),
        _ => matches!(value, Expr::Leaf(Term::Document(_))),
    }
}

fn as_link(selection: Selection) -> Selection {
    Selection { role: Some(Role::Parent), locates_tenants: true, ..selection }
}

/// Makes a link of each lookup.
struct Links<'b, 'a>(&'b mut Builder<'a>);

impl Registry for Links<'_, '_> {
    fn lookup(&mut self, selection: Selection) -> usize {
        self.0.lookup(as_link(selection))
    }

    fn input(&mut self, input: Input) -> Slot {
        self.0.input(input)
    }
}
