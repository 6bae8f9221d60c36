//! On the leader: changes of voters, and the witness's record of who they are.
//!
//! A change follows Raft's joint consensus, with one more step between its two entries: the record is made to name
//! the new voters. So the cluster always needs a majority of the voters that the record names.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bucketsync_recovery::{Membership, Owner, Review, WitnessRole, may_take_over, review_record};
use openraft::{BasicNode, ChangeMembers, Precondition};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::Error;
use crate::consensus::voter::Voter;
use crate::log::Log;
use crate::membership::marks::{MarkSchedule, marked};
use crate::membership::survey::{Reach, Surveyor};
use crate::peer::MembershipChange;
use crate::storage::known_replicas::KnownReplicas;
use crate::types::{self, Payload, id_of, named, plain};
use crate::witness::WitnessClient;

pub const MAX_VOTERS: usize = 7;

const POLL: Duration = Duration::from_millis(100);
/// A new voter may take any time to fill, but may not be unreachable for longer than this.
const ABSENCE: Duration = Duration::from_secs(15);
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// How long a command waits for the record to name the new voters. The leader goes on trying after that.
const RECORD_TIME: Duration = Duration::from_secs(10);

pub fn check_name(name: &str) -> Result<(), Error> {
    let is_plain = name.len() <= 260 && name.chars().all(|c| c.is_ascii_graphic() && c != '/');
    match name.rsplit_once(':') {
        Some((host, port))
            if is_plain && !host.is_empty() && port.parse::<u16>().is_ok_and(|port| port > 0) =>
        {
            Ok(())
        }
        _ => Err(Error::refused(format!("{name:?} is not of the form host:port"))),
    }
}

pub struct Reconfigurer {
    log: Arc<Log>,
    surveyor: Arc<Surveyor>,
    witness: Arc<WitnessClient>,
    marks: Arc<MarkSchedule>,
    known_replicas: Arc<KnownReplicas>,
    /// Held for the whole of a change.
    changing: Mutex<()>,
    /// Held while replicas' names are recorded on request, so that many which start together share a write.
    recording_replicas: Mutex<()>,
}

impl Reconfigurer {
    pub fn new(
        log: Arc<Log>,
        surveyor: Arc<Surveyor>,
        witness: Arc<WitnessClient>,
        marks: Arc<MarkSchedule>,
        known_replicas: Arc<KnownReplicas>,
    ) -> Self {
        let (changing, recording_replicas) = Default::default();
        Self { log, surveyor, witness, marks, known_replicas, changing, recording_replicas }
    }

    fn membership(&self) -> Membership {
        named(&self.log.membership())
    }

    /// A new node is filled as a learner first, so it never weakens the majority.
    pub async fn change(&self, leader: &Voter, change: MembershipChange) -> Result<(), Error> {
        let busy = || Error::unavailable("another change of voters is under way");
        let _only = self.changing.try_lock().map_err(|_| busy())?;
        let membership = self.membership();
        if membership.configs.len() > 1 {
            return Err(busy());
        }
        let voters = voters_after(&membership, &change)?;
        let unreachable =
            |why| Error::unavailable(format!("a change of voters needs the source database: {why}"));
        let record = self.witness.read().await.map_err(unreachable)?;
        if record.is_some_and(|record| Some(record.history) != leader.lineage().history()) {
            return Err(unreachable("the leader's settings name another cluster's".into()));
        }

        let outcome = async {
            if let Some(new) = change.add.as_ref().or(change.learner.as_ref()) {
                self.fill(leader, new).await?;
            }
            self.switch_to(leader, voters).await
        };
        let outcome = outcome.await;
        // The node that was to go, and one that was not a learner before and has not become what it was meant to.
        let Membership { configs, mut learners } = self.membership();
        let newcomer = change.add.as_ref().or(change.learner.as_ref().filter(|_| outcome.is_err()));
        let newcomer = newcomer.filter(|name| !membership.has_member(name));
        learners.retain(|name| [newcomer, change.remove.as_ref()].contains(&Some(name)));
        if configs.len() == 1 && !learners.is_empty() {
            let learners = learners.iter().map(|name| id_of(name)).collect();
            let _ = leader.raft().change_membership(ChangeMembers::RemoveNodes(learners), false).await;
        }
        outcome
    }

    /// Makes `name` a learner, and waits until it has caught up.
    async fn fill(&self, leader: &Voter, name: &str) -> Result<(), Error> {
        let foreign = || Error::refused(format!("{name} holds data from another cluster"));
        let (report, _) = self.surveyor.ask(name).await?;
        if report.cluster().is_some_and(|history| Some(history) != leader.lineage().history()) {
            return Err(foreign());
        }
        let process = report.process;
        let survey = self.surveyor.survey(Reach::Members).await.survey;
        if let Some(other) = survey.member_name(process, &self.membership()).filter(|other| *other != name) {
            return Err(Error::refused(format!("{name} is the same node as {other}")));
        }
        leader.raft().add_learner(id_of(name), BasicNode::new(name), false).await.map_err(interrupted)?;
        let mut heard = Instant::now();
        loop {
            match self.surveyor.ask(name).await {
                Ok((report, _)) if report.is_foreign_to(leader.lineage()) => return Err(foreign()),
                Ok((report, details)) if report.has_caught_up() && details.is_in_sync => return Ok(()),
                Ok(_) => heard = Instant::now(),
                Err(error) if heard.elapsed() > ABSENCE => return Err(error),
                Err(_) => {}
            }
            if !leader.is_leader() {
                return Err(interrupted("the leader changed"));
            }
            sleep(POLL).await;
        }
    }

    async fn switch_to(&self, leader: &Voter, voters: BTreeSet<String>) -> Result<(), Error> {
        let reports = self.surveyor.survey(Reach::Members).await.survey.reports;
        let is_up = |name: &String| reports.get(name).is_some_and(|report| report.has_caught_up());
        if !Membership::of(voters.clone()).is_quorum(is_up) {
            return Err(Error::refused(format!("too few of {} are up to make a majority", list(&voters))));
        }
        let old = self.membership().voters();
        if old == voters {
            return Ok(());
        }
        self.commit_membership(leader, BTreeSet::new(), |configs| {
            (configs == [old.clone()]).then(|| vec![old, voters])
        })
        .await?;
        let finished = async {
            while let Err(error) = self.finish_change(leader).await {
                if !leader.is_leader() {
                    return Err(error);
                }
                sleep(POLL).await;
            }
            Ok(())
        };
        let late = || {
            Error::unavailable(
                "the change will take effect when the source database can be reached, unless most voters restart first",
            )
        };
        timeout(RECORD_TIME, finished).await.unwrap_or_else(|_| Err(late()))
    }

    /// Ends a joint membership, once the record names the side that stays.
    async fn finish_change(&self, leader: &Voter) -> Result<(), Error> {
        let record = self.witness.read().await.map_err(Error::Unavailable)?;
        let Some(Owner { voters, learners, .. }) = self.update_record(leader, record).await? else {
            return Err(interrupted("a later start of the cluster owns the source"));
        };
        if self.membership().configs != [voters.clone()] {
            let names = list(&voters);
            self.commit_membership(leader, learners, |configs| {
                configs.contains(&voters).then(|| vec![voters])
            })
            .await?;
            tracing::info!(voters = names, "changed the voters");
        }
        Ok(())
    }

    /// Commits the sets of voters that `next` makes of the present ones, unless it refuses them or they change first. A voter that goes
    /// becomes a learner if it is among the `recorded_learners`.
    async fn commit_membership(
        &self,
        leader: &Voter,
        recorded_learners: BTreeSet<String>,
        next: impl FnOnce(Vec<BTreeSet<String>>) -> Option<Vec<BTreeSet<String>>>,
    ) -> Result<(), Error> {
        let changed = || interrupted("the voters changed meanwhile");
        let present = self.log.position(self.log.range().end).ok_or_else(changed)?.last_membership;
        let Membership { configs, mut learners } = named(present.membership());
        learners.extend(configs.iter().flat_map(|voters| voters & &recorded_learners));
        let next = Membership { configs: next(configs).ok_or_else(changed)?, learners };
        let is_unchanged = Precondition::LastMembershipLogId { last_membership_log_id: *present.log_id() };
        let appended =
            leader.raft().append_membership(types::numbered(&next), Payload::Blank, [is_unchanged]);
        appended.await.map(drop).map_err(interrupted)
    }

    /// Makes the record name this incarnation and its voters, and returns it. `None` if a later one owns the source.
    async fn update_record(&self, leader: &Voter, record: Option<Owner>) -> Result<Option<Owner>, Error> {
        let is_void = match record.as_ref().filter(|it| Some(it.history) != leader.lineage().history()) {
            Some(foreign) => self.may_take_over(leader, foreign).await?,
            None => false,
        };
        let review = |end: u64| {
            let position = self.log.position(end).ok_or(Error::NotLeader)?;
            let (stored, as_of) = (&position.last_membership, position.last_log_id);
            let (since, as_of) = stored.log_id().zip(as_of).ok_or(Error::NotLeader)?;
            let membership = named(stored.membership());
            Ok::<_, Error>(review_record(
                record.as_ref().filter(|_| !is_void),
                leader.lineage(),
                &membership,
                plain(since),
                plain(as_of),
            ))
        };
        let mut outcome = review(self.log.progress().committed)?;
        if matches!(outcome, Review::Replace(_)) {
            // A new entry shows that this node still led after the record was read.
            outcome = review(leader.commit_blank().await?.index + 1)?;
        }
        match outcome {
            Review::Current => Ok(record),
            Review::Superseded => Ok(None),
            Review::Replace(new) => match self.witness.compare_and_set(record, new.clone()).await {
                Ok(true) => Ok(Some(new)),
                Ok(false) => Err(Error::unavailable("the source's record changed meanwhile")),
                Err(why) => Err(Error::Unavailable(why)),
            },
        }
    }

    /// False if the other history has taken our source. Fails while that cannot be told, as when this node's settings name
    /// another deployment's database.
    async fn may_take_over(&self, leader: &Voter, foreign: &Owner) -> Result<bool, Error> {
        let incarnation = leader.admission_point().incarnation;
        let role = self.witness.role(incarnation).await.map_err(Error::Unavailable)?;
        if role == WitnessRole::Unproven {
            return Err(Error::unavailable(
                "the database belongs to another cluster, and may not be our source",
            ));
        }
        if !may_take_over(foreign, leader.lineage(), role) {
            return Ok(false);
        }
        match self.witness.active_reader().await.map_err(Error::Unavailable)? {
            Some(reader) => {
                Err(Error::unavailable(format!("another cluster is reading the database: {reader}")))
            }
            None => Ok(true),
        }
    }

    /// Restores a record that was lost, keeps its marks, and completes a change that was left halfway. Resolves if a later
    /// incarnation owns the source.
    pub async fn keep_record(&self, leader: &Voter) {
        self.marks.begin_leadership();
        self.known_replicas.note_recorded(BTreeSet::new());
        loop {
            let (are_marks_due, began, end) =
                (self.marks.take_due(), Instant::now(), self.log.progress().committed);
            let outcome = self.is_superseded(leader, are_marks_due).await;
            if are_marks_due {
                self.marks.note_attempt(began, end);
            }
            match outcome {
                Ok(true) => return,
                Ok(false) if self.membership().configs.len() > 1 => {
                    if let Ok(_only) = self.changing.try_lock() {
                        let _ = self.finish_change(leader).await;
                    }
                }
                // It has made a cold start for the voters, and Raft would let it lead on.
                Ok(false) if self.membership().learners.contains(leader.name()) => {
                    _ = leader.hand_over().await
                }
                Ok(false) => {}
                Err(error) => tracing::debug!(%error, "cannot check the source's record"),
            }
            self.marks.pause(REVIEW_INTERVAL).await;
        }
    }

    /// Updates the record on the way.
    async fn is_superseded(&self, leader: &Voter, are_marks_due: bool) -> Result<bool, Error> {
        let record = self.witness.read().await.map_err(Error::Unavailable)?;
        if record.is_none() && !self.witness.is_in_use().await.map_err(Error::Unavailable)? {
            return Ok(false);
        }
        let Some(record) = self.update_record(leader, record).await? else { return Ok(true) };
        self.known_replicas.note_recorded(record.replicas.clone());
        // These stay true whoever leads by now, so no entry has to confirm this node.
        if are_marks_due && let Some(mut new) = marked(&record, leader, &self.log) {
            new.replicas = self.known_replicas.to_record(&record.replicas, &[]);
            if new != record {
                self.witness.compare_and_set(Some(record), new).await.map_err(Error::Unavailable)?;
            }
        }
        Ok(false)
    }

    /// Returns once the record has the name of this read replica, or the source is found to keep none. While the source is down,
    /// it is enough that the replica has been given data before.
    pub async fn record_replica(&self, leader: &Voter, name: String) -> Result<(), Error> {
        let known = &self.known_replicas;
        if !known.is_recorded(&name) {
            known.add_applicant(name.clone());
            let _only = self.recording_replicas.lock().await;
            if !known.is_recorded(&name) {
                match self.recorded_replicas(leader, &[]).await {
                    Err(Error::Unavailable(_)) if known.names().contains(&name) => {}
                    outcome => drop(outcome?),
                }
            }
        }
        known.add([name]);
        Ok(())
    }

    /// Gives the record this node's list of read replicas, takes off those that are `gone`, and returns what it then lists.
    pub async fn recorded_replicas(
        &self,
        leader: &Voter,
        gone: &[String],
    ) -> Result<BTreeSet<String>, Error> {
        loop {
            let record = self.witness.read().await.map_err(Error::Unavailable)?;
            if record.is_none() && !self.witness.is_in_use().await.map_err(Error::Unavailable)? {
                return Ok(BTreeSet::new());
            }
            let record = self.update_record(leader, record).await?.ok_or(Error::NotLeader)?;
            let replicas = self.known_replicas.to_record(&record.replicas, gone);
            let new = Owner { replicas: replicas.clone(), ..record.clone() };
            // The marks may be written in between.
            if new == record
                || self.witness.compare_and_set(Some(record), new).await.map_err(Error::Unavailable)?
            {
                self.known_replicas.note_recorded(replicas.clone());
                return Ok(replicas);
            }
        }
    }
}

fn voters_after(membership: &Membership, change: &MembershipChange) -> Result<BTreeSet<String>, Error> {
    let mut voters = membership.voters();
    if let Some(old) = &change.remove {
        if !membership.has_member(old) {
            return Err(Error::refused(format!("{old} is not a voter; the voters are {}", list(&voters))));
        }
        voters.remove(old);
    }
    if let Some(new) = change.add.iter().chain(&change.learner).find(|it| membership.has_voter(it)) {
        return Err(Error::refused(format!("{new} is a voter already")));
    }
    voters.extend(change.add.clone());
    if !(1..=MAX_VOTERS).contains(&voters.len()) {
        return Err(Error::refused(format!("a cluster has from 1 to {MAX_VOTERS} voters")));
    }
    Ok(voters)
}

fn list(names: &BTreeSet<String>) -> String {
    names.iter().map(String::as_str).collect::<Vec<_>>().join(", ")
}

fn interrupted(error: impl std::fmt::Display) -> Error {
    Error::unavailable(format!("the change was interrupted, and may or may not take effect: {error}"))
}
