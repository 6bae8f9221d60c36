//! Deploys that came while the source's catalog was out of reach. They are checked later, newest first, and one that would
//! have been refused is undone.

use super::Deploys;
use crate::config::deployed::{Configs, Unchecked};
use crate::config::files::remember;
use crate::config::meaning::Meaning;
use crate::validate::admission::{IfMissing, MAX_CONFIG_BYTES, admit, new_meaning};
use crate::writer::Writer;

const DEPLOYS_KEPT: usize = 16;

impl Configs {
    /// Forgets the oldest unchecked deploys if the state has no room for them.
    pub(super) fn note_unchecked(
        &mut self,
        version: u64,
        if_missing: IfMissing,
        displaced: Option<(String, Meaning)>,
    ) {
        let (displaced, displaced_meaning) = displaced.unzip();
        let (may_wait, files_before) = (if_missing == IfMissing::Wait, self.files.clone());
        let deploys = &mut self.unchecked_deploys;
        deploys.push(Unchecked { version, may_wait, file: None, displaced, displaced_meaning, files_before });
        let bytes = |deploys: &[Unchecked]| {
            deploys.iter().flat_map(|it| &it.displaced).map(String::len).sum::<usize>()
        };
        while deploys.len() > DEPLOYS_KEPT || deploys.len() > 1 && bytes(deploys) > MAX_CONFIG_BYTES {
            let oldest = deploys.remove(0);
            (deploys[0].displaced, deploys[0].files_before) = (oldest.displaced, oldest.files_before);
            deploys[0].displaced_meaning = oldest.displaced_meaning;
        }
    }
}

impl Deploys {
    /// Checks the newest of them. Returns whether the configs have changed.
    pub(super) fn undo_if_refused(&mut self, writer: &mut Writer) -> bool {
        let mut earlier = std::mem::take(&mut writer.state_mut().configs.unchecked_deploys);
        let Some(Unchecked { version, may_wait, file, displaced, displaced_meaning, files_before }) =
            earlier.pop()
        else {
            return false;
        };
        let state = writer.state();
        let is_pending = state.configs.pending.as_ref().is_some_and(|pending| pending.version == version);
        // There is no going back to a config that a lost deploy had replaced.
        let active =
            state.configs.active.as_ref().filter(|_| is_pending && !state.identity.recorded.awaits_config());
        let Some((active, plan)) = active.zip(self.rules.pending_plan()) else { return false };
        let if_missing = if may_wait { IfMissing::Wait } else { IfMissing::Refuse };
        let Err(why) = admit((state, &self.of_sources.rules), self.schema.as_ref(), plan, if_missing) else {
            return false;
        };
        tracing::warn!(version, "a sync config was not deployed: {why}");

        let (config, meaning) = match displaced {
            Some(config) => {
                let meaning = displaced_meaning.unwrap_or_else(|| new_meaning(state, &config));
                (config, meaning)
            }
            None => (active.config.clone(), Meaning::of(active)),
        };
        // The description does not cover its tables. It was admitted before, or is checked next.
        let schema = self.schema.take();
        let outcome = self.start_deploy(writer, &config, &meaning, IfMissing::Wait);
        self.schema = schema;
        let configs = &mut writer.state_mut().configs;
        configs.unchecked_deploys.clear();
        let Some(reply) = outcome.ok().filter(|reply| reply.started) else { return false };

        remember(&mut configs.undone_versions, version);
        if let Some(next) = earlier.last_mut() {
            remember(&mut configs.undone_versions, std::mem::replace(&mut next.version, reply.version));
        }
        configs.unchecked_deploys = earlier;
        configs.files.go_back_to(files_before);
        if let Some(file) = file {
            configs.files.note_refusal(file);
        }
        true
    }
}
