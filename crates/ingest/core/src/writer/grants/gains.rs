//! Which ops give somebody access, and who has a say in the rows that they give.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bucketsync_model::OpId;
use bucketsync_row_index::Key;
use bucketsync_rules::GrantOrder;

use super::{Grant, SourceSet};
use crate::api::sources::Sources;
use crate::index::record::{Live, OutputKey};
use crate::rows::rules::Rules;
use crate::writer::{SourceWriter, Writer};

/// What an op does to a lookup's row.
#[derive(Clone, Copy)]
pub struct RowChange<'a> {
    pub place: &'a OutputKey<'a>,
    pub replaced: Option<&'a Live<'a>>,
    pub new: Option<&'a str>,
}

/// One way in which a source's ops on a lookup give somebody rows.
pub struct Order {
    planned: Arc<GrantOrder>,
    /// As in the plan, without those that the source's commits have already waited for.
    sources: SourceSet,
    shards: SourceSet,
}

impl SourceWriter<'_> {
    /// The op that was last pushed has made this change.
    pub(in crate::writer) fn note_grant(&mut self, RowChange { place, replaced, new }: RowChange) {
        let Some(orders) = self.intake().grant_orders.get(&place.definition).cloned() else { return };
        let is_retimed = self.note_terms(&orders, replaced.map(|it| it.put.id), new);
        let gives_access = |Order { planned, .. }: &&Order| match planned.is_denial {
            true => replaced.is_some() && !(is_retimed && new.is_some_and(|it| planned.is_in_force(it))),
            false => new.is_some() && !is_retimed,
        };
        let (mut sources, mut tenants, mut is_revocable) = (SourceSet::new(), BTreeSet::new(), true);
        for order in orders.iter().filter(gives_access) {
            sources.extend(&order.sources);
            match new.filter(|_| !order.shards.is_empty()).and_then(|it| order.planned.tenant_in(it)) {
                Some(tenant) => tenants.extend([tenant]),
                None => sources.extend(&order.shards),
            }
            is_revocable &= !order.planned.is_denial;
        }
        replaced.filter(|_| !is_retimed).inspect(|it| self.revoke_grant(it.born));
        let target = self.intake().rules.target(place.definition);
        if let Some(target) = target.filter(|_| !sources.is_empty() || !tenants.is_empty()) {
            let bucket = [&target.prefix, place.parameters.as_str()].concat();
            let grant = Grant { bucket, sources: self.numbers_of(&sources), tenants, is_revocable };
            let op = replaced.filter(|_| is_revocable).map_or(self.batch.last_id(), |it| it.born);
            self.add_grant(op, grant);
        }
    }

    /// Returns whether the op changes only the times of a row that has yet to end. A record does not have its row's data, so the row index
    /// keeps a hash of the rest for each live op of a timed lookup.
    fn note_terms(&mut self, orders: &[Order], replaced: Option<OpId>, new: Option<&str>) -> bool {
        if orders.iter().all(|it| it.planned.times.is_empty()) {
            return false;
        }
        let earlier = replaced.map(Key::terms).and_then(|key| self.get(key).ok().filter(|it| !it.is_empty()));
        replaced.filter(|_| earlier.is_some()).inspect(|&op| self.overlay.put(Key::terms(op), &[]));
        let Some(new) = new else { return false };
        let terms =
            GrantOrder::terms(orders.iter().map(|it| &*it.planned), new, self.state.seed).to_le_bytes();
        let key = Key::terms(self.batch.last_id());
        self.overlay.put(key, &terms);
        earlier.is_some_and(|it| *it == terms)
    }
}

impl Writer {
    /// Works out whom each source waits for.
    pub(in crate::writer) fn use_orders(&mut self, rules: &Sources<Arc<Rules>>) {
        let (layout, ids) = (self.state.layout_in_use(), Vec::from_iter(rules.ids()));
        let (whole, sources) =
            (rules.first(), |nths: &BTreeSet<usize>| nths.iter().map(|&it| ids[it]).collect());
        let mut all = rules.map(|_| BTreeMap::<_, Vec<_>>::new());
        let served = whole.active_plan().map(|it| it.dependencies(&layout)).unwrap_or_default();
        for (nth, intake) in self.intakes.iter_mut().enumerate() {
            intake.served_dependencies = served.get(nth).map(sources).unwrap_or_default();
        }
        for plan in whole.plans().filter(|_| rules.are_several()) {
            let dependencies = plan.dependencies(&layout);
            for planned in plan.grant_orders(&layout).into_iter().map(Arc::new) {
                let fingerprint = plan.definitions()[planned.lookup].fingerprint;
                for (_, target) in whole.definitions().filter(|(it, _)| it.fingerprint == fingerprint) {
                    for &id in &ids {
                        let mut known = dependencies[id.nth()].clone();
                        known.insert(id.nth());
                        let [sources, shards] =
                            [&planned.sources, &planned.shards].map(|it| sources(&(it - &known)));
                        all[id].entry(target.id).or_default().push(Order {
                            planned: planned.clone(),
                            sources,
                            shards,
                        });
                    }
                }
            }
        }
        for (intake, orders) in self.intakes.iter_mut().zip(all.iter_mut()) {
            intake.grant_orders =
                std::mem::take(orders).into_iter().map(|(id, it)| (id, it.into())).collect();
        }
    }
}
