//! The parameters that an app gives when it subscribes, typed by what the queries compare them with.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::types::{NUMBER, SourceTable, Sql, TEXT, Typed, Typing};
use crate::expr::{Expr, Function as F};
use crate::leaves::Document;
use crate::parse::queries::Split;
use crate::parse::query::{Source, Term};
use crate::plan::Plan;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ParameterType {
    Boolean,
    Number,
    Text,
    List,
    Any,
}

/// `None` for a parameter whose uses so far say nothing of its type.
type Found = BTreeMap<String, Option<ParameterType>>;

impl Plan {
    /// The parameters of each stream that has any, or that syncs only when an app subscribes.
    pub fn stream_parameters(
        &self,
        tables: &[SourceTable],
    ) -> BTreeMap<String, BTreeMap<String, ParameterType>> {
        let (tables, no_parameters) = (Vec::from_iter(tables), BTreeMap::new());
        let streams =
            self.streams.iter().zip(&self.queries.entries).filter_map(|((name, stream), queries)| {
                let mut found = Found::new();
                for Split { query, branches } in queries {
                    let typing = Typing::new(query, &tables, &no_parameters);
                    let inner =
                        branches.iter().flat_map(|branch| branch.inner(&query.sources)).map(|it| it.branch);
                    for test in branches.iter().chain(inner).flat_map(|branch| &branch.tests) {
                        visit(&typing.of(&test.value), None, &mut found);
                    }
                    for source in &query.sources.0 {
                        if let Source::Each { array, .. } = source {
                            visit(&typing.of(array), Some(ParameterType::List), &mut found);
                        }
                    }
                }
                let parameters = found.into_iter().map(|(name, of)| (name, of.unwrap_or(ParameterType::Any)));
                let parameters = BTreeMap::from_iter(parameters);
                (!stream.is_default || !parameters.is_empty()).then(|| (name.clone(), parameters))
            });
        streams.collect()
    }
}

fn visit(typed: &Typed, wanted: Option<ParameterType>, found: &mut Found) {
    match (typed.function(), &typed.arguments[..]) {
        (Some(F::JsonValue | F::LegacyJsonValue | F::JsonField | F::LegacyJsonField), [document, key])
            if *document.expr == Expr::Leaf(Term::Document(Document::Subscription)) =>
        {
            let Some(key) = key.constant_text() else { return };
            let (name, wanted) = match key.strip_prefix("$.") {
                Some(path) => path.split_once(['.', '[']).map_or((path, wanted), |(first, _)| (first, None)),
                None => (key, wanted),
            };
            let known = found.entry(name.into()).or_default();
            *known = if known.zip(wanted).is_some_and(|(a, b)| a != b) {
                Some(ParameterType::Any)
            } else {
                known.or(wanted)
            };
        }
        (
            Some(F::Equal | F::NotEqual | F::Less | F::LessOrEqual | F::Greater | F::GreaterOrEqual),
            [a, b],
        ) => {
            visit(a, matching(b), found);
            visit(b, matching(a), found);
        }
        (Some(F::InJson), [value, list]) => {
            visit(value, None, found);
            visit(list, Some(ParameterType::List), found);
        }
        (Some(F::JsonArray | F::JsonEntries | F::LegacyJsonNulls | F::JsonOfNumber), [inner]) => {
            visit(inner, wanted, found)
        }
        (_, arguments) => arguments.iter().for_each(|argument| visit(argument, None, found)),
    }
}

fn matching(other: &Typed) -> Option<ParameterType> {
    match other.of.sort()? {
        _ if other.of.sql == Sql::Boolean => Some(ParameterType::Boolean),
        NUMBER => Some(ParameterType::Number),
        TEXT => Some(ParameterType::Text),
        _ => None,
    }
}
