//! Why a node cannot go on yet.

use std::collections::BTreeSet;
use std::fmt;

use crate::Name;

/// Displays as the words that follow "waiting for". Those that need an operator begin with "an operator".
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle<N = String> {
    /// Too few voters answer. Says why one of them does not.
    NoMajority(String),
    /// Only all voters together may take this step. Says why one of them does not answer.
    NotEveryVoter(String),
    /// Voters that are still in Raft may yet elect a leader.
    Election,
    /// The voters that are absent are given a moment, as they may hold more of the log.
    Latecomers,
    /// The member that is `missing` may hold entries that no other does. The most advanced of those is `best`.
    LeftOut {
        missing: N,
        forgetful: N,
        best: N,
    },
    /// That node is better placed to coordinate the cold start.
    Coordinator(N),
    /// The witness cannot be read, and why.
    Witness(String),
    /// The witness names these voters, and this one of them does not answer.
    SilentOwner(BTreeSet<N>, String),
    /// The witness names these voters, who answer but have not started the cluster.
    OtherOwner(BTreeSet<N>),
    /// This leader of some other cluster is reading the source.
    ActiveReader(String),
    /// A member does not answer, and this node has yet to learn its own name.
    OwnName(String),
    SameNode(N, N),
    /// This leader is of another cluster than the node's data.
    ForeignData(N),
    /// The node is empty, and its settings do not show that this leader's cluster is the one that is meant.
    UnknownLeader(N),
    /// This leader is of the node's history, but of a start that nothing shows to be its own cluster's.
    UnprovenLeader(N),
    MixedClusters(N, N),
    /// These two hold different branches of the log. Says why a voter that might settle it does not answer.
    Branches(N, N, Option<String>),
    /// No voter could lead, and perhaps this one still holds data.
    NoUsableLog(Option<N>),
    /// The voters are empty, and the witness names this learner.
    Learner(N),
    /// The archive holds more than any voter, or may, and cannot be restored. Says where it is, and why not.
    Archive(String, String),
}

impl<N> Obstacle<N> {
    /// The node that may hold data, when no voter could lead.
    pub fn holder(&self) -> Option<&N> {
        match self {
            Self::NoUsableLog(holder) => holder.as_ref(),
            Self::Learner(learner) => Some(learner),
            _ => None,
        }
    }
}

fn list<N: Name>(names: &BTreeSet<N>) -> String {
    let name = |it: &N| if it.is_anonymous() { "a single node".to_owned() } else { it.to_string() };
    names.iter().map(name).collect::<Vec<_>>().join(", ")
}

impl<N: Name> fmt::Display for Obstacle<N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NoMajority(why) => write!(f, "a leader, or else a majority of the voters ({why})"),
            Self::NotEveryVoter(why) => write!(f, "a leader, or else every voter ({why})"),
            Self::Election => write!(f, "a leader to be elected"),
            Self::Latecomers => write!(f, "any other voters to answer"),
            Self::Coordinator(name) => write!(f, "{name} to start the cluster"),
            Self::LeftOut { missing, forgetful, best } => write!(
                f,
                "{missing} to take part, since {forgetful} has lost data and {missing} may alone hold the last checkpoints; if it \
                 is gone for good, run `bucketsync voters recover` against {best}, and tablets that had those will download everything"
            ),
            Self::UnprovenLeader(leader) => write!(
                f,
                "the source database to show that {leader} leads this node's cluster, and not a copy of it; check that this node \
                 reaches the database that {leader} reads, or empty its data directory if it should join that cluster"
            ),
            Self::Witness(why) => write!(f, "the source database: {why}"),
            Self::SilentOwner(voters, why) => write!(
                f,
                "the cluster that owns the source database, which is {} ({why}); if this node belongs to it, list those in \
                 --peers; if it is gone for good, or this is a copy of its database, run `bucketsync voters recover`",
                list(voters)
            ),
            Self::OtherOwner(voters) => write!(
                f,
                "an operator: the source database belongs to {}; run `bucketsync voters recover` to take it over",
                list(voters)
            ),
            Self::ActiveReader(reader) => write!(
                f,
                "an operator: another cluster is reading this database: {reader}. If these nodes belong to it, empty \
                 them and correct --peers; if both are wanted on Postgres, give each its own slot_name_prefix"
            ),
            Self::OwnName(why) => write!(f, "a member that may be this node ({why})"),
            Self::SameNode(a, b) => write!(f, "--peers to be corrected: {a} and {b} are the same node"),
            Self::ForeignData(leader) => write!(
                f,
                "an operator: this node's data is from another cluster than the one that {leader} leads; check --peers, \
                 the source and --data-dir, and empty the directory only if the node should join that cluster"
            ),
            Self::UnknownLeader(leader) => write!(
                f,
                "--peers and the source database to name one cluster; {leader} leads one that may be another deployment's"
            ),
            Self::MixedClusters(a, b) => {
                write!(f, "an operator: {a} and {b} hold data from different clusters")
            }
            Self::Branches(a, b, silent) => write!(
                f,
                "{}: {a} and {b} hold different branches of the log, and nothing shows which is the later; run \
                 `bucketsync voters recover` against the one that served last",
                silent
                    .as_ref()
                    .map_or("an operator".into(), |why| format!("every voter ({why}), or an operator"))
            ),
            Self::Archive(url, why) => write!(
                f,
                "the archive {url}, which cannot be restored: {why}. To start without it, take `archive` out of \
                 service.yaml; tablets may then download everything, and a later deploy may be undone"
            ),
            Self::Learner(learner) => write!(
                f,
                "an operator: no voter has a usable log, but the learner {learner} may; run `bucketsync voters recover` \
                 against it. If its data is gone too, run that against a voter, and tablets will download everything"
            ),
            Self::NoUsableLog(None) => write!(f, "an operator: no voter has a usable log"),
            Self::NoUsableLog(Some(holder)) => write!(
                f,
                "an operator: no voter has a usable log, and {holder} holds data, so the cluster will not start afresh"
            ),
        }
    }
}
