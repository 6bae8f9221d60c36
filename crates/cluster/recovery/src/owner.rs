//! The witness's record of which cluster owns the source.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{LogId, Marks, Membership, Name, Report};

/// The cluster that last started on the source, as the witness records it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Owner<N: Ord = String> {
    /// The random id under which the cluster was founded.
    pub history: u64,
    /// The random id of its latest cold start.
    pub incarnation: u64,
    /// The highest generation that any cold start has been given.
    pub generation: u64,
    /// The cluster can commit nothing without a majority of these.
    pub voters: BTreeSet<N>,
    /// These may hold the cluster's data when no voter does.
    #[serde(default = "BTreeSet::new", skip_serializing_if = "BTreeSet::is_empty")]
    pub learners: BTreeSet<N>,
    /// The read replicas that have been given data, by this cluster or one that it replaced. An erasure must account for them.
    /// They may be another deployment's, so this is no reason to call them.
    #[serde(default = "BTreeSet::new", skip_serializing_if = "BTreeSet::is_empty")]
    pub replicas: BTreeSet<N>,
    /// An entry of that incarnation's log as of which `voters` held.
    pub as_of: Option<LogId>,
    /// `None` until a leader has written them, which that of release 0.4 does not.
    #[serde(default = "Option::default", skip_serializing_if = "Option::is_none")]
    pub marks: Option<Marks<N>>,
    /// The witness has not held this since it was written, as far as it can tell. It may be a copy in some other
    /// deployment's source, so it is no reason to call its voters. A leader writes it again.
    #[serde(skip)]
    pub may_be_copy: bool,
}

/// What the record allows voters that have no leader to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Permission {
    /// It names these voters, so the owner cannot go on without a majority of them.
    Majority,
    /// It is missing, out of date, or another history's. Only a voter can then know better, so all must be heard.
    EveryVoter,
    /// It names other voters, who may be running without these.
    Denied,
}

impl<N: Name> Owner<N> {
    /// The voters that may lead a node back to its cluster, if its disk and its seeds are both out of date.
    pub fn voters_to_call(&self) -> impl Iterator<Item = &N> {
        self.voters.iter().filter(|name| !self.may_be_copy && !name.is_anonymous())
    }

    /// Whether a founding wrote it, and no leader since. A leader that writes a lost record again gives it marks.
    pub fn is_as_founded(&self) -> bool {
        self.history == self.incarnation && self.marks.is_none()
    }

    /// For a cold start with `membership` from the log of `coordinator`.
    pub(crate) fn permits(&self, coordinator: &Report<N>, membership: &Membership<N>) -> Permission {
        let Report { lineage, last, .. } = coordinator;
        // A node with no peers has no name, so any single node may be the one that it became, or replace it.
        let is_single = |voters: &BTreeSet<N>| voters.len() == 1;
        let replaces_single = is_single(&self.voters)
            && membership
                .sole_voter()
                .is_some_and(|own| own.is_anonymous() || self.voters.iter().any(N::is_anonymous));
        if membership.configs.contains(&self.voters) && lineage.history() == Some(self.history) {
            Permission::Majority
        } else if membership.configs.contains(&self.voters)
            || replaces_single
            || lineage.has_passed(*last, self.incarnation, self.as_of)
        {
            Permission::EveryVoter
        } else {
            Permission::Denied
        }
    }
}
