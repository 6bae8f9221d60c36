//! Defines the links and the lookups of a branch's [anti-joins](crate::plan::anti_joins).

use xxhash_rust::xxh3::xxh3_64;

use super::Builder;
use crate::dialect::Revision;
use crate::expr::{Expr, Function};
use crate::parse::branch::Branch;
use crate::parse::query::{Query, is_null};
use crate::plan::anti_joins::{Classifier, UNNAMED};
use crate::plan::joins::{Hop, Role};
use crate::plan::selection::{Selection, Shape};
use crate::plan::{Denial, Route, Slot, Step};
use crate::planner::anti_joins::{self, AntiJoin, Case};
use crate::planner::cut::Part;
use crate::planner::route::{self, Registry};

impl Builder<'_> {
    /// The cases of a branch whose denials ingest can keep. `selection` is that of `output`.
    pub(super) fn cases(
        &self,
        query: &Query,
        selection: &Selection,
        output: &Part,
        branch: &Branch,
    ) -> Option<Vec<Case>> {
        let parameters = Vec::from_iter(output.keys.iter().map(|key| key.other.value.clone()));
        if self.config.revision <= Revision::Spares
            || branch.denials.is_empty()
            || self.ending(selection, &parameters).is_some()
            || selection.keys.iter().any(Expr::reads_clock)
        {
            return None;
        }
        // A group is denied whole or not at all.
        let is_decided = |value: &_| query.grouping.as_ref().is_none_or(|it| it.grouping.decides(value));
        let cases = anti_joins::split(output, branch, &query.sources, |it| {
            let table = query.sources.table(it.table).expect("it is tied to a table");
            self.config.stays_in_one_source(&selection.table, &table.pattern)
                && it.values.iter().all(is_decided)
        })?;
        cases[0].output.filters[output.filters.len()..].iter().all(is_decided).then_some(cases)
    }

    /// Has a selection follow the anti-joins after its other hops. Gives it with two routes: one to the rows that no denial names, and
    /// one to the classes that the rest are in.
    pub(super) fn deny(
        &mut self,
        (mut selection, route): (Selection, Route),
        query: &Query,
        output: &Part,
        anti_joins: &[AntiJoin],
    ) -> Vec<(Selection, Route)> {
        if anti_joins.is_empty() {
            return vec![(selection, route)];
        }
        let (mut carried, mut hops, mut listed) = (Vec::new(), Vec::new(), Vec::new());
        let (mut of_unnamed, mut of_classes, mut unnamed) = (Vec::new(), Vec::new(), Vec::new());
        let produced = |column| Expr::Leaf(Slot::Produced { step: route.steps.len(), column });
        for anti_join @ AntiJoin { values, .. } in anti_joins {
            let [by_class, by_values] = route::anti_join(anti_join, &query.sources, self.planning, self);
            let is_link = |it: &usize| self.shared.definitions[*it].role() == Some(Role::Denial);
            let link = by_class.lookups().into_iter().find(is_link).expect("it reads its own table");
            let link_selection = &self.shared.definitions[link].selections[0];
            let denies_everyone = matches!(&by_class.steps[..], [Step::Lookup { key, .. }] if key.len() == 1);
            hops.push(Hop {
                link,
                contents: xxh3_64(format!("{} {denies_everyone}", link_selection.canonical()).as_bytes()),
                key: (0..2 * values.len()).collect(),
                gives_slots: false,
                seal: None,
                classifier: Some(Classifier {
                    width: link_selection.results().len(),
                    denies_everyone,
                    listed_parts: 0,
                }),
            });
            // A row with NULL for a key would be in no bucket.
            let keys = values
                .iter()
                .map(|it| Expr::Call(Function::Coalesce, vec![output.on_row(it), Expr::integer(0)]));
            carried.extend(keys.clone().chain(values.iter().map(|it| output.on_row(&is_null(it.clone())))));
            let columns = listed.len()..listed.len() + values.len();
            listed.extend(keys.chain([Expr::NULL]));
            unnamed.extend(values.iter().map(|_| Expr::integer(0)).chain([Expr::text(UNNAMED)]));

            let denial =
                |route: &Route, arguments| Denial { arguments, route: route.clone(), probe: Vec::new() };
            let class = produced(columns.end);
            of_unnamed.push(denial(&by_class, vec![Expr::text(UNNAMED)]));
            of_classes.push(denial(&by_class, vec![class.clone()]));
            of_classes.push(denial(&by_values, [class].into_iter().chain(columns.map(produced)).collect()));
        }
        selection.hops.iter_mut().flat_map(|hop| &mut hop.key).for_each(|at| *at += carried.len());
        selection.keys.splice(0..0, carried);
        selection.hops.extend(hops);

        let width = listed.len();
        let mut listing = Selection { shape: Shape::Tuple(listed), grouping: None, ..selection.clone() };
        // It grants nothing of its own, so it may list a class whose rows are outside their window.
        listing.filters.retain(|it| !it.reads_clock());
        listing.hops.last_mut().and_then(|it| it.classifier.as_mut()).expect("there is one").listed_parts =
            width;
        let classes = Step::Lookup { definition: self.lookup(listing), key: route.parameters.clone() };
        let extended = |steps: Vec<Step>, parameters: Vec<_>| Route {
            steps: [route.steps.clone(), steps].concat(),
            parameters: [route.parameters.clone(), parameters].concat(),
        };
        vec![
            (selection.clone(), extended(vec![Step::Unless(of_unnamed)], unnamed)),
            (
                selection,
                extended(vec![classes, Step::Unless(of_classes)], (0..width).map(produced).collect()),
            ),
        ]
    }
}
