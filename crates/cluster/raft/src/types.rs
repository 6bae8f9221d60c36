//! Raft's types, and their conversions to and from node names.

use std::collections::{BTreeMap, BTreeSet};

pub use bucketsync_log::types::*;
use openraft::BasicNode;

/// Raft's id for the node that peers reach at `name`.
pub fn id_of(name: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes())
}

/// A membership in terms of Raft's ids.
pub fn numbered(membership: &bucketsync_recovery::Membership) -> Membership {
    let ids = |names: &BTreeSet<String>| names.iter().map(|name| id_of(name)).collect();
    let nodes = membership.members().into_iter().map(|name| (id_of(&name), BasicNode::new(name)));
    Membership::new(membership.configs.iter().map(ids).collect(), BTreeMap::from_iter(nodes))
        .expect("every voter is a member")
}

/// A membership in terms of names.
pub fn named(membership: &Membership) -> bucketsync_recovery::Membership {
    let name = |id: u64| membership.get_node(&id).map(|node| node.addr.clone());
    let names = |ids: &BTreeSet<u64>| ids.iter().copied().filter_map(name).collect();
    bucketsync_recovery::Membership {
        configs: membership.get_joint_config().iter().map(names).collect(),
        learners: membership.non_write_voter_ids().filter_map(name).collect(),
    }
}

/// An entry's id, apart from openraft's types.
pub fn plain(id: LogId) -> bucketsync_recovery::LogId {
    bucketsync_recovery::LogId { term: term_of(&id), index: id.index }
}
