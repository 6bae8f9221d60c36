//! Decides which of a peer's calls Raft may see, and passes those on.

use openraft::raft::VoteResponse;
use openraft::{LogIdOptionExt, Snapshot};

use super::Voter;
use crate::Error;
use crate::peer::revision::gate_in;
use crate::peer::{Appended, Ballot, Candidacy, RaftCall, RaftReply, RaftRequest, Transferred};
use crate::types::{Position, Vote};

impl Voter {
    /// `revision` is that of the caller's program.
    pub async fn answer(&self, call: RaftCall, revision: u32) -> Result<RaftReply, Error> {
        let RaftCall { caller, process, incarnation, roster, request, is_cut_off } = call;
        if incarnation != self.admission_point().incarnation {
            return Err(Error::unavailable("the peer is in another incarnation"));
        }
        self.roster.send_if_modified(|own| {
            let differs = *own != roster;
            own.merge(roster);
            differs
        });
        let allows = |name, process| self.roster.borrow().allows(name, process);
        if !allows(&caller, process) || !allows(&self.name, self.process) {
            return Err(Error::unavailable("another process has been admitted in the place of one end"));
        }
        let too_short = || Error::unavailable("the candidate may lack entries that the peer once held");
        let (raft, stopped) = (&self.raft, Error::unavailable);
        Ok(match request {
            RaftRequest::Append(append) | RaftRequest::AppendPacked(append) => {
                let request = append.into_raft().map_err(Error::refused)?;
                if gate_in(&request.entries) > Some(self.peers.revisions.own()) {
                    return Err(Error::unavailable("the peer's release is too old for these entries"));
                }
                let term = request.vote.leader_id.term;
                if term >= self.term() {
                    self.leader_watch.note_heartbeat(caller, term, is_cut_off);
                }
                RaftReply::Append(Appended::of(raft.append_entries(request).await.map_err(stopped)?))
            }
            RaftRequest::Vote(it) if !self.may_elect(it.last.map(Into::into)) => {
                return Err(too_short());
            }
            RaftRequest::Vote(it) if self.outranks(&it, revision) => {
                return Err(Error::unavailable("the candidate runs an older release than the peer"));
            }
            RaftRequest::Transfer(_) if !self.has_caught_up() => return Err(too_short()),
            RaftRequest::Vote(it) => {
                if !self.has_leader() {
                    self.end_lease().await;
                }
                RaftReply::Vote(Ballot::of(raft.vote(it.into_raft()).await.map_err(stopped)?))
            }
            RaftRequest::PreVote(it) => {
                let is_led = self.has_leader() || self.is_leader() && self.is_connected();
                if is_led || !self.may_elect(it.last.map(Into::into)) || self.outranks(&it, revision) {
                    // A leader that has handed over, and cannot be called, learns of the new term only from this.
                    let refusal = VoteResponse::new(self.vote(), self.log.last_id(), false);
                    return Ok(RaftReply::Vote(Ballot::of(refusal)));
                }
                self.end_lease().await;
                RaftReply::Vote(Ballot::of(raft.pre_vote(it.into_raft()).await.map_err(stopped)?))
            }
            RaftRequest::Transfer(it) => {
                let response =
                    raft.handle_transfer_leader(it.into_raft()).await.map_err(Error::unavailable)?;
                RaftReply::Transfer(Transferred::of(response))
            }
            RaftRequest::Floor { vote, position } => {
                let position = position.try_into().map_err(Error::refused)?;
                RaftReply::Floor(self.accept_floor(caller, vote.into(), position).await?.into())
            }
        })
    }

    /// A voter does not vote for an older release, unless that candidate's log is ahead of its own. The candidate would then
    /// refuse its vote in turn, and the two could neither elect a leader nor admit a third voter. That vote is safe, since an older
    /// node's log is never ahead of one that holds a committed gate.
    fn outranks(&self, candidacy: &Candidacy, revision: u32) -> bool {
        revision < self.peers.revisions.own() && candidacy.last.map(Into::into) <= self.log.last_id()
    }

    async fn accept_floor(&self, leader: String, vote: Vote, position: Position) -> Result<Vote, Error> {
        let own = self.vote();
        if own.leader_id.term > vote.leader_id.term {
            return Ok(own);
        }
        let end = position.last_log_id.next_index();
        let is_held = end <= self.log.range().start
            || self.log.position(end).is_some_and(|own| own.last_log_id == position.last_log_id);
        if !is_held {
            self.behind.send_replace(Some(leader));
            return Err(Error::unavailable("the peer needs a copy first"));
        }
        let snapshot = Snapshot { meta: position, snapshot: () };
        Ok(self.raft.install_full_snapshot(vote, snapshot).await.map_err(Error::unavailable)?.vote)
    }
}
