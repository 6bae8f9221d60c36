//! Decides at each connect whether a server is the source that the log was read from. Each source has its own [`Vetting`].

use std::time::Duration;

use crate::api::request::Responder;
use crate::identity::{Database, Evidence, Origin, Reservations, Settings, SlotOrigin, SourceFacts};
use crate::stop::{Result, Stop};
use crate::writer::SourceWriter;
use crate::{ProblemKind, Refusal, Reply};

const ADDRESSES_REMEMBERED: usize = 16;

/// A database, and the [process](SourceFacts::process) of its server. Another process may be of another backup.
type Candidate = (Database, Option<u64>);

/// What one term knows of a source's identity, beyond the replicated state.
#[derive(Default)]
pub struct Vetting {
    /// All the hosts in the settings, and the one that last answered.
    hosts: String,
    address: String,
    /// Whether the last two connections were to different databases, and both were refused.
    has_rival_refusals: bool,
    /// The database that was last refused, until one is taken up, and the one that an operator has since adopted.
    refused: Option<Candidate>,
    adopted: Option<Candidate>,
    /// This node's, once it has connected, and whether most voters have the same.
    settings: Option<Settings>,
    are_settings_confirmed: bool,
    database_name: Option<String>,
    process: Option<u64>,
    /// The [instance](SourceFacts::instance) that the last connection was allowed to read.
    pub instance: Option<String>,
    /// Whether no log of this dataset had read the source before this term.
    pub is_newcomer: bool,
    /// Whether this term has had a session with it.
    pub has_followed: bool,
    /// Whether a log that has been lost began a later epoch. The slot may be one that it made, on another history of the source.
    pub has_lost_epoch: bool,
}

impl Vetting {
    pub fn new(address: String) -> Self {
        Self { hosts: address.clone(), address, ..Self::default() }
    }

    pub fn has_refused(&self) -> bool {
        self.refused.is_some()
    }

    pub fn has_adopted(&self, facts: &SourceFacts) -> bool {
        self.adopted == Some((facts.database, facts.process))
    }

    /// Where the server stands in our history, unless it needs an operator's word. `judge` gives its epoch, or why it does.
    pub fn judge_source(
        &mut self,
        writer: &mut SourceWriter,
        facts: &SourceFacts,
        unread_for: Option<Duration>,
        judge: impl FnOnce(&Evidence) -> Result<u64, String>,
    ) -> Result<Origin> {
        (self.instance, self.adopted) = (None, self.adopted.filter(|_| self.has_adopted(facts)));
        let (&SourceFacts { database, publication, has_our_slot, .. }, found) =
            (facts, facts.reservations.as_ref());
        let (state, recorded, slot) = (writer.state(), writer.recorded(), writer.source().slot);
        let earlier_address = std::mem::replace(&mut self.address, facts.address.clone());
        self.has_rival_refusals = self.refused.is_some() && earlier_address != self.address;
        let (logged, address) = (recorded.reservations.as_ref(), self.address.clone());
        let ours = found.filter(|found| found.dataset == state.dataset(writer.id));
        // Release 0.1 stored only this much.
        let inferred = slot.map(|SlotOrigin { timeline, publication }| {
            let (oid, major_version) = match database {
                Database::Numbered { oid, major_version, .. } => (oid, major_version),
                Database::Named { .. } => (0, 0),
            };
            Origin {
                database: Database::Numbered { timeline, oid, major_version },
                publication,
                epoch: 0,
                adopted: None,
            }
        });
        let known = logged.map(|logged| logged.origin).or(inferred);
        let earlier =
            recorded.settings.as_ref().zip(facts.settings.as_ref()).filter(|(then, now)| then != now);
        (self.settings, self.database_name) = (facts.settings.clone(), facts.name.clone());
        if earlier.is_some() && !self.are_settings_confirmed && self.adopted.is_none() {
            self.refused = Some((database, facts.process));
            let problem = "the leader's `slot_name_prefix` or `publication` is not the one that tablets are synced by. \
                 Correct its service.yaml, or give most voters the same";
            return Err(await_operator(writer, problem.into()));
        }
        // What is under another prefix has not been kept up, even if it was once ours.
        let is_same_prefix = earlier.is_none_or(|(then, now)| then.slot == now.slot);
        let follow_up =
            writer.intake().last_change.followed_by.unwrap_or(logged.map_or(0, |it| it.serial) + 1);
        let verdict = known.map_or_else(
            || judge_newcomer(writer, found),
            |origin| {
                let addresses = &recorded.addresses;
                judge(&Evidence {
                    known: origin,
                    position: slot.map(|_| writer.progress().position),
                    is_known_address: addresses.is_empty() || addresses.contains(&address),
                    is_known_list: addresses.is_empty() || addresses.contains(&self.hosts),
                    has_our_slot: has_our_slot && is_same_prefix,
                    recorded: ours.filter(|_| is_same_prefix).map(|ours| ours.origin),
                    is_same_process: facts.process.is_some() && facts.process == recorded.last_process(),
                    has_reused_positions: facts.has_reused_positions,
                    unread_for,
                    has_later_write: facts.keeps_record && ours.map(|it| it.serial) >= Some(follow_up),
                    is_record_current: ours.map(|it| it.serial) >= Some(logged.map_or(0, |it| it.serial)),
                })
            },
        );
        let origins = known.into_iter().chain(ours.map(|ours| ours.origin));
        let highest = origins.clone().map(|origin| origin.epoch).max();
        let (mut adopted, is_refused) = (origins.filter_map(|origin| origin.adopted).max(), verdict.is_err());
        self.refused = is_refused.then_some((database, facts.process));
        let epoch = match verdict {
            Ok(epoch) => epoch.max(highest.unwrap_or(0)),
            Err(_) if self.adopted.is_some() => *adopted.insert(highest.unwrap_or(0) + 1),
            Err(why) => {
                return Err(await_operator(
                    writer,
                    format!(
                        "{address} is not the database that tablets are synced from: {why}. Correct the source in \
                     service.yaml, or run `bucketsync adopt --yes` to make tablets follow this one"
                    ),
                ));
            }
        };
        self.is_newcomer |= known.is_none() && ours.is_none();
        (self.instance, self.process) = (Some(facts.instance.clone()), facts.process);
        Ok(Origin { database, publication, epoch, adopted })
    }

    /// The log has just been given reservations with this origin, in place of the `earlier` one. Returns why the slot cannot be used,
    /// if it cannot, which must go into the same entry.
    #[must_use]
    pub fn note_taken_up(
        &mut self,
        writer: &mut SourceWriter,
        earlier: Option<Origin>,
        origin: Origin,
    ) -> Option<&'static str> {
        let recorded = writer.recorded_mut();
        (recorded.database_name, recorded.process) = (self.database_name.clone(), self.process);
        let settings = std::mem::replace(&mut recorded.settings, self.settings.clone());
        let has_new_prefix =
            settings.zip(self.settings.as_ref()).is_some_and(|(then, now)| then.slot != now.slot);
        if earlier.is_none_or(|it| it.epoch != origin.epoch) {
            self.remember_address(writer);
        }
        let is_upgraded =
            writer.source().slot.is_some_and(|it| it.timeline.system_id != origin.database.id().0);
        self.refused = None;
        match self.adopted.take().is_some() {
            true => Some("an operator adopted another database"),
            false if self.has_lost_epoch => {
                Some("the source was replaced or restored after these disks had read it")
            }
            false if has_new_prefix => Some("the slot prefix was changed"),
            false => is_upgraded.then_some("Postgres was upgraded"),
        }
    }

    pub fn remember_address(&self, writer: &mut SourceWriter) {
        let started_us = writer.recorded().logged_reservations().server_started_us;
        if writer.recorded().addressed_start_us != started_us {
            let recorded = writer.recorded_mut();
            (recorded.addresses, recorded.addressed_start_us) = (Vec::new(), started_us);
        }
        for address in [&self.hosts, &self.address] {
            if !writer.recorded().addresses.contains(address) {
                let addresses = &mut writer.recorded_mut().addresses;
                addresses.push(address.clone());
                addresses.drain(..addresses.len().saturating_sub(ADDRESSES_REMEMBERED));
            }
        }
    }

    /// Takes an operator's word for the database that was last refused, and for no other.
    pub fn adopt_source(&mut self, responder: Responder) {
        if self.has_rival_refusals && self.refused.is_some() {
            let why = "the leader refuses several of the hosts in `uri`; stop the others, or list only the one to adopt";
            _ = responder.send(Err(Refusal::Invalid(why.into())));
            return;
        }
        self.adopted = self.refused;
        let nothing =
            || Refusal::Invalid("the leader has refused no database, so there is none to adopt".into());
        let reply = self.adopted.map(|_| Reply::Adopted { address: self.address.clone() });
        _ = responder.send(reply.ok_or_else(nothing));
    }

    pub fn confirm_settings(&mut self) {
        self.are_settings_confirmed = true;
    }
}

/// A source that has never been read may be any database, except one that has the record of another source. Its rows would come twice.
fn judge_newcomer(writer: &SourceWriter, found: Option<&Reservations>) -> Result<u64, String> {
    let state = writer.state();
    let mut others = state.sources.ids().filter(|&id| id != writer.id);
    match others.find(|&id| found.is_some_and(|it| it.dataset == state.dataset(id))) {
        Some(duplicate) => {
            Err(format!("it is source `{}`, or a copy of that", state.sources[duplicate].name))
        }
        None => Ok(0),
    }
}

pub fn await_operator(writer: &mut SourceWriter, problem: String) -> Stop {
    writer.report(ProblemKind::SourceIdentity, [problem.clone()]);
    Stop::Blocked(problem)
}
