//! A config on its way to being deployed, while the sources describe its tables.

use std::sync::Arc;

use bucketsync_rules::Plan;
use bucketsync_source_api::Wanted;

use crate::api::request::Responder;
use crate::api::sources::SourceId;
use crate::config::files::Offer;
use crate::config::meaning::Meaning;
use crate::rows::rules::wanted_by;
use crate::schema::SourceSchema;
use crate::state::State;
use crate::validate::admission::{self, IfMissing};
use crate::{ConfigHistory, Request, RowIndex, config_hash, stop};

/// A request that brings a sync config.
pub struct Proposal {
    pub(super) config: String,
    pub(super) kind: Kind,
    pub responder: Responder,
    /// The descriptions of its tables, by the sources that have given one so far.
    pub schemas: Vec<Arc<SourceSchema>>,
}

pub(super) enum Kind {
    Deploy(IfMissing),
    Rollback(IfMissing, Meaning),
    Offer(Offer),
}

impl Proposal {
    /// Answers a rollback that cannot be made.
    pub fn new(
        request: Request,
        responder: Responder,
        state: &State,
        index: &RowIndex,
    ) -> stop::Result<Option<Self>> {
        let (config, kind) = match request {
            Request::Deploy { config } => (config, Kind::Deploy(IfMissing::Refuse)),
            Request::DeployBeforeMigration { config } => (config, Kind::Deploy(IfMissing::Wait)),
            Request::OfferConfig { config, previous, previous_version } => {
                let offer = Offer { file: config_hash(&config), previous, previous_version };
                (config, Kind::Offer(offer))
            }
            Request::Rollback { version } => match ConfigHistory::load(index, state)?.recall(version) {
                // One that never became active may have been waiting for its migration.
                Ok((found, meaning)) => {
                    let if_missing = if found.is_unfinished { IfMissing::Wait } else { IfMissing::Refuse };
                    (found.config.clone(), Kind::Rollback(if_missing, meaning))
                }
                Err(refusal) => {
                    _ = responder.send(Err(refusal));
                    return Ok(None);
                }
            },
            other => unreachable!("{other:?} brings no config"),
        };
        Ok(Some(Self { config, kind, responder, schemas: Vec::new() }))
    }

    /// The tables that a source has to describe for it.
    pub fn wanted(&self, state: &State, id: SourceId) -> Wanted {
        let plan = Plan::compile_for(&self.config, &self.meaning(state).layout);
        let part = plan.map(|plan| plan.of_source(&state.layout_in_use(), id.nth()));
        part.map(|it| wanted_by(it.definitions())).unwrap_or_default()
    }

    pub(super) fn meaning(&self, state: &State) -> Meaning {
        match &self.kind {
            Kind::Deploy(_) => admission::new_meaning(state, &self.config),
            Kind::Rollback(_, meaning) => meaning.clone(),
            Kind::Offer(_) => admission::meaning_of_file(state, &self.config),
        }
    }
}
