//! Keeps the source's copy of the watermarks ahead of the log's, and carries out what follows from the two.

use bucketsync_model::{Era, Event};
use bucketsync_source::{ObjectId, Server};

use super::Loss;
use super::eras::{Eras, ensure_ids_are_left};
use super::source::{self, Database, Found, Known, Origin};
use super::watermarks::{ConfigMark, Succession, Successor, Watermarks};
use crate::handle::Responder;
use crate::overlay::EntryNumber;
use crate::pipeline::{Action, Context, deploy};
use crate::stop::{Result, Stop};
use crate::{ProblemKind, Refusal, Reply};

/// The cluster's field of the record.
pub const OWNER_FIELD: &str = "owner";
const ADDRESSES_REMEMBERED: usize = 16;

/// What a new connection has found.
pub struct SourceFacts {
    pub server: Server,
    pub publication: ObjectId,
    pub has_our_slot: bool,
    /// Of whichever history.
    pub watermarks: Option<Watermarks>,
    pub era_mark: Option<Era>,
}

/// What one term knows about the record, beyond the replicated state.
#[derive(Default)]
pub struct Recorder {
    address: String,
    /// The database that was last refused, and the one that an operator has since adopted.
    refused: Option<Database>,
    adopted: Option<Database>,
    /// The version of the newest config, and whether it was active, when the record last described it.
    recorded_config: Option<(u64, bool)>,
    /// Watermarks with a new config's mark, and the entry that must be committed before they are written.
    next_config: Option<(Watermarks, EntryNumber)>,
    /// Each write is based on the last, so there is one at a time.
    is_writing: bool,
    eras: Eras,
}

impl Recorder {
    pub fn new(address: String) -> Self {
        Self { address, ..Self::default() }
    }

    /// Where the server stands in our history, unless it needs an operator's word.
    pub fn judge_source(&mut self, cx: &mut Context, facts: &SourceFacts) -> Result<Origin> {
        let (&SourceFacts { server, publication, has_our_slot, .. }, found) =
            (facts, facts.watermarks.as_ref());
        let (state, database) = (cx.state(), Database::from(server));
        let (logged, address) = (state.identity.watermarks.as_ref(), self.address.clone());
        let ours = found.filter(|found| found.history == state.history);
        // Release 0.1 stored only this much.
        let inferred = state.slot.map(|slot| Origin {
            database: Database { wal_id: slot.wal_id, ..database },
            publication: slot.publication,
            epoch: 0,
        });
        let known = logged.map(|logged| logged.origin).or(inferred);
        let verdict = known.map_or(Ok(0), |origin| {
            let addresses = &state.identity.addresses;
            let found = Found {
                server,
                publication,
                is_known_address: addresses.is_empty() || addresses.contains(&address),
                has_our_slot,
                origin: ours.map(|ours| ours.origin),
                is_record_current: ours.map(|it| it.serial) >= Some(logged.map_or(0, |it| it.serial)),
            };
            source::judge(
                &Known { origin, position: state.slot.map(|_| cx.writer.progress.position) },
                &found,
            )
        });
        let highest = known.into_iter().chain(ours.map(|ours| ours.origin)).map(|origin| origin.epoch).max();
        self.refused = verdict.is_err().then_some(database);
        let epoch = match verdict {
            Ok(epoch) => epoch.max(highest.unwrap_or(0)),
            Err(_) if self.adopted == Some(database) => highest.unwrap_or(0) + 1,
            Err(why) => {
                return Err(await_operator(
                    cx,
                    format!(
                        "{address} is not the database that tablets are synced from: {why}. Correct the source in \
                     service.yaml, or run `bucketsync adopt --yes` to make tablets follow this one"
                    ),
                ));
            }
        };
        Ok(Origin { database, publication, epoch })
    }

    /// The log must commit what this writes, and then the source the succession's watermarks, before [`Self::succeed`].
    pub fn plan_succession(
        &mut self,
        cx: &mut Context,
        facts: &SourceFacts,
        origin: Origin,
    ) -> Result<Succession> {
        let state = cx.state();
        let logged = state.identity.watermarks.as_ref();
        let leader = Successor {
            history: state.history,
            incarnation: cx.incarnation,
            origin,
            server_started_us: facts.server.started_us,
            logged,
            configs: &state.configs,
            known_config: state.identity.known_config,
            required_config: state.identity.required_config,
            early_deploy: state
                .identity
                .early_deploy
                .filter(|it| it.incarnation == cx.incarnation)
                .map(|it| it.hash),
            last_id: cx.writer.progress.last_id,
            era_opened_ms: state.era_opened_ms,
            eras_paid_ms: state.eras_paid_ms,
            is_founder: logged.is_none() && state.era_opened_ms == 0,
            era_mark: facts.era_mark,
            now_ms: cx.writer.now.unix_ms(),
            era_length: cx.options.era_length,
        };
        let succession = leader.succeed(facts.watermarks.as_ref());
        ensure_ids_are_left(succession.next_id)?;
        account_for(cx, succession.watermarks.config, succession.required_config);
        Ok(succession)
    }

    /// Moves past all that the log may have lost.
    pub fn succeed(
        &mut self,
        cx: &mut Context,
        Succession { watermarks, next_id, eras_paid_ms, renames_buckets, is_founding, .. }: Succession,
    ) {
        let (origin, logged) = (watermarks.origin, cx.state().identity.watermarks.as_ref());
        let is_cold_start = logged.is_none_or(|logged| logged.incarnation != cx.incarnation);
        let has_moved = logged.is_none_or(|logged| logged.origin.epoch != origin.epoch);
        // The log's copy says that all of this was done, so none of it may go into a later entry.
        let last_id = cx.writer.progress.last_id;
        if next_id > last_id {
            cx.writer.skip_to(next_id);
        }
        if is_cold_start && !is_founding {
            Loss::note_cold_start(cx, last_id);
        }
        let state = cx.writer.state_mut();
        (state.era_opened_ms, state.identity.watermarks) = (watermarks.era_opened_ms, Some(watermarks));
        (state.eras_paid_ms, state.identity.early_deploy) = (eras_paid_ms, None);
        state.identity.is_unproven = (state.identity.is_unproven || is_cold_start) && !renames_buckets;
        if renames_buckets {
            Loss::assume(cx);
            deploy::rename_buckets(cx);
        }
        if has_moved {
            self.remember_address(cx);
        }
        if self.adopted.take() == Some(origin.database) {
            cx.abandon_slot("an operator adopted another database");
        } else if cx.state().slot.is_some_and(|it| it.wal_id.system_id != origin.database.wal_id.system_id) {
            cx.abandon_slot("Postgres was upgraded");
        }
    }

    /// The stream is known to continue the log, or starts from a new slot.
    pub fn note_continuity(&mut self, cx: &mut Context) {
        if cx.state().identity.is_unproven {
            cx.writer.state_mut().identity.is_unproven = false;
        }
        self.remember_address(cx);
    }

    fn remember_address(&self, cx: &mut Context) {
        if !cx.state().identity.addresses.contains(&self.address) {
            let addresses = &mut cx.writer.state_mut().identity.addresses;
            addresses.push(self.address.clone());
            addresses.drain(..addresses.len().saturating_sub(ADDRESSES_REMEMBERED));
        }
    }

    /// The source has been rolled back. If its ceiling may have been too, returns the watermarks that it has and those
    /// that it must have before [`Self::note_renaming`].
    pub fn plan_renaming(&self, cx: &Context) -> Option<(Watermarks, Watermarks)> {
        let logged = logged_watermarks(cx);
        let renamed = Watermarks { renamings: logged.renamings + 1, ..logged.clone() };
        cx.state().identity.is_unproven.then(|| (logged.clone(), renamed))
    }

    pub fn note_renaming(&self, cx: &mut Context, marks: Watermarks) {
        let identity = &mut cx.writer.state_mut().identity;
        (identity.watermarks, identity.is_unproven) = (Some(marks), false);
        deploy::rename_buckets(cx);
    }

    /// Takes an operator's word for the database that was last refused, and for no other.
    pub fn adopt_source(&mut self, responder: Responder) {
        self.adopted = self.refused;
        let nothing =
            || Refusal::Invalid("the leader has refused no database, so there is none to adopt".into());
        let reply = self.adopted.map(|_| Reply::Adopted { address: self.address.clone() });
        _ = responder.send(reply.ok_or_else(nothing));
    }

    pub fn request_era(&mut self, responder: Responder) {
        self.eras.request(responder);
    }

    /// Opens an era if this one is full, old or unwanted, and keeps ids reserved.
    pub fn tend_eras(&mut self, cx: &mut Context) -> Result {
        if !self.is_writing
            && let Some(marks) = self.eras.tend(cx)?
        {
            self.write(cx, marks);
        }
        Ok(())
    }

    /// Keeps the source's mark in step with the configs, and returns whether it is. If so, and `is_activating`, the
    /// caller must switch to the pending config at once.
    pub fn record_configs(&mut self, cx: &mut Context, is_activating: bool) -> Result<bool> {
        let state = cx.state();
        let Some(newest) = state.configs.newest() else { return Ok(true) };
        let now = (newest.version, is_activating || state.configs.pending.is_none());
        if self.recorded_config == Some(now) && !state.identity.awaits_config() {
            return Ok(true);
        }
        ensure_config_is_current(cx)?;
        if self.is_writing {
            return Ok(false);
        }
        let mut marks = logged_watermarks(cx).clone();
        marks.note_configs(&cx.state().configs);
        marks.config.is_active |= now.1;
        if marks != *logged_watermarks(cx) {
            let is_same =
                |(next, _): &(Watermarks, _)| (next.config, &next.files) == (marks.config, &marks.files);
            let entry =
                self.next_config.take().filter(is_same).map(|(_, entry)| entry).unwrap_or_else(|| {
                    account_for(cx, marks.config, cx.state().identity.required_config);
                    cx.writer.seal()
                });
            match cx.writer.applied() >= entry {
                true => self.write(cx, marks),
                false => self.next_config = Some((marks, entry)),
            }
            return Ok(false);
        }
        // This goes into the same entry as the switch.
        if now.1 && cx.state().identity.awaits_config() {
            cx.writer.state_mut().identity.required_config = None;
        }
        self.recorded_config = Some(now);
        Ok(true)
    }

    /// Changes the watermarks in the source. The log's follow in [`Self::note_written`].
    fn write(&mut self, cx: &mut Context, marks: Watermarks) {
        let before = logged_watermarks(cx).clone();
        assert!(
            marks.id_ceiling >= before.id_ceiling && marks.config >= before.config,
            "watermarks went back, from {before:?} to {marks:?}"
        );
        cx.actions.push(Action::WriteWatermarks { expected: before.into(), marks: marks.into() });
        self.is_writing = true;
    }

    pub fn note_written(&mut self, cx: &mut Context, marks: Watermarks) {
        (cx.writer.state_mut().identity.watermarks, self.is_writing) = (Some(marks), false);
        self.eras.note_written(cx);
    }

    /// A write that was under way may or may not have been made, and the next connect finds out.
    pub fn end_session(&mut self) {
        (self.recorded_config, self.next_config, self.is_writing) = (None, None, false);
        self.eras.end_session();
    }
}

pub(super) fn logged_watermarks(cx: &Context) -> &Watermarks {
    cx.state().identity.watermarks.as_ref().expect("they are written at each connect")
}

/// Logs all that follows from a mark. Once that is committed, the mark may be written to the source.
fn account_for(cx: &mut Context, mark: ConfigMark, required: Option<ConfigMark>) {
    let identity = &cx.state().identity;
    let known = identity.known_config.max(Some(mark));
    if (identity.known_config, identity.required_config) != (known, required) {
        let state = cx.writer.state_mut();
        (state.identity.known_config, state.identity.required_config) = (known, required);
        state.configs.skip_versions(mark.version);
    }
}

pub fn ensure_config_is_current(cx: &mut Context) -> Result {
    let state = cx.state();
    match state.identity.required_config.filter(|required| !required.is_of(state.configs.newest())) {
        Some(required) => Err(await_operator(
            cx,
            format!(
                "sync config {} was deployed, and these nodes have lost it, as after a restore. Nobody is served \
             until you run `bucketsync deploy` with the current config",
                required.version
            ),
        )),
        None => {
            cx.writer.report(ProblemKind::SourceIdentity, None);
            Ok(())
        }
    }
}

fn await_operator(cx: &mut Context, problem: String) -> Stop {
    cx.writer.report(ProblemKind::SourceIdentity, [problem.clone()]);
    Stop::Blocked(problem)
}

/// Nodes serve only while the log names their own incarnation as current, so naming another stops them all. That
/// takes no checkpoint, so it works inside a transaction or a repair too.
pub fn stop_serving(cx: &mut Context) {
    if cx.state().confirmed_incarnation == Some(cx.incarnation) {
        cx.writer.state_mut().confirmed_incarnation = None;
        cx.writer.event(Event::ConfirmIncarnation { incarnation: !cx.incarnation, lost_before: None });
        cx.writer.seal();
    }
}
