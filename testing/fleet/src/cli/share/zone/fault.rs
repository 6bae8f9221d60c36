//! The ways in which a zone is lost.

use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};
use bucketsync_testkit::{Node, run};

/// Each node runs in the group with this id plus its index, by which the firewall knows its packets.
const FIRST_GROUP: usize = 60_000;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    /// The processes end, and their connections are closed at once
    Kill,
    /// The processes stop. Their kernel still accepts connections
    Freeze,
    /// The nodes run on, and all of their packets are lost. It needs root, nftables and a network namespace
    Partition,
    /// The same, except that the balancer still reaches them
    Isolate,
}

impl Fault {
    fn needs_firewall(self) -> bool {
        matches!(self, Self::Partition | Self::Isolate)
    }

    /// Refuses to touch a firewall that anything else may depend on.
    pub fn check(self) -> Result<()> {
        // Only the counters that have moved are of real interfaces: a kernel gives each namespace its tunnels.
        let is_other = |line: &str| {
            line.split_once(':').is_some_and(|(name, counters)| {
                name.trim() != "lo" && counters.split_whitespace().any(|it| it != "0")
            })
        };
        ensure!(
            !self.needs_firewall() || !fs::read_to_string("/proc/self/net/dev")?.lines().any(is_other),
            "this fault needs a network of its own: run it in `unshare --net`, after `ip link set lo up`"
        );
        Ok(())
    }

    /// Call it before the node starts.
    pub fn prepare(self, node: &Node) {
        if self.needs_firewall() {
            node.wrap_in(&["setpriv", "--keep-groups", "--regid", &group(node)]);
        }
    }

    pub fn strike(self, nodes: &[&Node]) -> Result<()> {
        match self {
            Self::Kill => nodes.iter().for_each(|node| node.kill()),
            Self::Freeze => nodes.iter().try_for_each(|node| node.pause())?,
            Self::Partition | Self::Isolate => {
                let rules: String = nodes.iter().map(|node| self.rules(node)).collect();
                let chain = format!("chain out {{ type filter hook output priority 0; {rules} }};");
                run(Command::new("nft").arg(format!("table inet bucketsync {{ {chain} }}")))?;
            }
        }
        Ok(())
    }

    /// Undoes what [`Fault::strike`] did to the network.
    pub fn heal(self) {
        if self.needs_firewall() {
            // There is no table if the round failed before its fault.
            let _ = run(Command::new("nft").arg("delete table inet bucketsync"));
        }
    }

    fn rules(self, node: &Node) -> String {
        let balancer = format!("{{ {}, {} }}", node.address().port(), node.admin_address().port());
        let peers = node.peer_address().port();
        let verdict = if self == Self::Isolate { "accept" } else { "drop" };
        format!(
            "tcp sport {balancer} {verdict}; tcp dport {balancer} {verdict}; tcp dport {peers} drop; meta skgid {} drop; ",
            group(node)
        )
    }
}

fn group(node: &Node) -> String {
    (FIRST_GROUP + node.index()).to_string()
}
