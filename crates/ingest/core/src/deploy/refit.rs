//! Gives plans their [fit](Fit) and their seals, and gives the active config others when it has outgrown its own.

use bucketsync_model::{Catalog, Fit};
use bucketsync_rules::Plan;

use super::{Deploys, standby, upgrade};
use crate::config::deployed::Configs;
use crate::state::State;
use crate::writer::Writer;

impl Deploys {
    pub(super) fn fit(&self, writer: &Writer, plan: Plan) -> Plan {
        match &self.schema {
            Some(schema) => schema.fitted(plan, writer.state().configs.active.as_ref()),
            None => plan,
        }
    }

    /// The pending config with no fit, if it needs another. One that is only being sealed keeps its meaning.
    pub(super) fn plan_to_refit(&self, writer: &Writer) -> Option<Plan> {
        let Configs { active, pending: Some(pending), .. } = &writer.state().configs else { return None };
        if active.as_ref().is_some_and(|it| {
            (&it.config, &it.fit, &it.layout) == (&pending.config, &pending.fit, &pending.layout)
        }) {
            return None;
        }
        let fit =
            self.schema.as_ref()?.best_fit(self.rules.unfitted_pending_plan()?).following(active.as_ref());
        (fit != pending.fit).then(|| unfitted(pending))
    }

    /// The active config's fit, and whatever more its tables have come to need. An earlier release may have known one kind of fit and not another.
    fn fit_for_active(&self, active: &Catalog) -> Fit {
        let described = self.schema.as_ref().zip(self.rules.unfitted_active_plan());
        described.map_or_else(
            || active.fit.clone(),
            |(schema, plan)| schema.best_fit(plan).following(Some(active)).with(&active.fit),
        )
    }

    pub(super) fn has_outgrown_fit(&self, writer: &Writer) -> bool {
        writer.state().configs.active.as_ref().is_some_and(|it| self.fit_for_active(it) != it.fit)
    }

    pub(super) fn seal(&mut self, writer: &Writer, plan: Plan) -> Plan {
        if self.seals_names { writer.state().configs.seal(plan, &mut self.rng) } else { plan }
    }

    /// Deploys the active config again if an earlier release left hidden values in its names, or if it is not fitted to the tables as they are. Returns whether it did.
    pub(super) fn seal_active_config(&mut self, writer: &mut Writer) -> bool {
        let Configs { active: Some(active), pending: None, .. } = &writer.state().configs else {
            return false;
        };
        if writer.state().identity.recorded.awaits_config()
            || self.checked_for_seals.replace(active.version) == Some(active.version)
        {
            return false;
        }
        let plan = self.seal(writer, unfitted(active).fitted(self.fit_for_active(active)));
        if (plan.seals(), &plan.fit()) == (&active.seals, &active.fit) {
            return false;
        }
        if self.obstacle_to_sealing(writer.state(), &plan).is_some() {
            self.is_sealing_put_off = true;
            return false;
        }
        let config = active.config.clone();
        let mut renamed = standby::make_way_for(writer, &self.rules, &plan);
        renamed.extend(upgrade::definitions_to_try(writer, &self.rules, &plan));
        let current = writer.state().layout_in_use();
        let (version, new) =
            writer.state_mut().configs.propose(&config, (&plan, &current), &renamed, &mut self.rng);
        self.start_copies(writer, &plan, version, &new);
        true
    }

    /// Why a definition that the `sealed` plan would replace is held, if that is for a lost table. Its successor would have lost
    /// nothing, and so be served without that table's rows.
    pub(super) fn obstacle_to_sealing(&self, state: &State, sealed: &Plan) -> Option<String> {
        let is_kept = |fingerprint| sealed.definitions().iter().any(|it| it.fingerprint == fingerprint);
        let active = self.rules.active_plan()?.definitions().iter().enumerate();
        active
            .filter(|(_, it)| !is_kept(it.fingerprint))
            .find_map(|(nth, _)| {
                let id = self.rules.active_target(nth)?.id;
                state.sources.iter().find_map(|it| it.schema.hold_for_lost_table(id))
            })
            .map(Into::into)
    }

    /// A pending deploy may wait for ever, and leaves no place for another. So beside one, the active config takes its new fit at once, and
    /// its tables are repaired. Returns whether it did. A fit that calls for other buckets has to wait.
    pub(super) fn refit_beside_pending(&mut self, writer: &mut Writer) -> bool {
        let State { configs, identity, .. } = writer.state();
        let is_due = configs.pending.is_some() && !configs.is_sealing() && !identity.recorded.awaits_config();
        let Some((active, served)) = configs.active.as_ref().zip(self.rules.active_plan()).filter(|_| is_due)
        else {
            return false;
        };
        let catalog = Catalog { fit: self.fit_for_active(active), ..active.clone() };
        let has_its_buckets = |plan: &Plan| {
            plan.definitions().len() == catalog.prefixes.len()
                && plan.definitions().iter().all(|it| catalog.prefixes.contains_key(&it.fingerprint))
        };
        let plan =
            Plan::compile_stored(&catalog).ok().filter(|it| catalog.fit != active.fit && has_its_buckets(it));
        let Some(plan) = plan else { return false };
        standby::make_way_for(writer, &self.rules, &plan);
        upgrade::repair_rewritten(writer, plan.definitions().iter(), [served, &plan]);
        writer.state_mut().configs.active = Some(catalog.clone());
        writer.activate(catalog);
        self.recompile(writer);
        true
    }
}

fn unfitted(catalog: &Catalog) -> Plan {
    let plan = Plan::compile_unsealed(&Catalog { fit: Fit::default(), ..catalog.clone() });
    plan.expect("the configs have compiled in this process")
}
