//! The switches of `shim.c`, which makes a node's disk, network, DNS and clock fail without privileges. It needs glibc.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use bucketsync_testkit::{ClusterBuilder, Node};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskTrouble {
    /// Every write fails with `ENOSPC`.
    Full,
    /// Every sync fails with `EIO`.
    Unsyncable,
    /// Every sync waits, so that what was written stays unsynced.
    Hung,
    /// Reads wait, and syncs do not.
    HungReads,
    /// A merge that has begun to write never ends.
    EndlessMerge,
}

pub struct Shim {
    library: PathBuf,
    switches: PathBuf,
    hosts: PathBuf,
}

impl Shim {
    pub fn compile(dir: &Path) -> Result<Self> {
        let shim =
            Self { library: dir.join("shim.so"), switches: dir.join("switches"), hosts: dir.join("hosts") };
        fs::create_dir(&shim.hosts)?;
        fs::create_dir(&shim.switches)?;
        fs::write(dir.join("shim.c"), include_str!("shim.c"))?;
        let mut cc = Command::new("cc");
        cc.args(["-shared", "-fPIC", "-O1", "-o", "shim.so", "shim.c", "-ldl"]).current_dir(dir);
        let output = cc.output().context("cannot run cc")?;
        ensure!(
            output.status.success(),
            "cannot compile the shim: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(shim)
    }

    pub fn preload(&self, cluster: ClusterBuilder) -> ClusterBuilder {
        cluster
            .env("LD_PRELOAD", &self.library.to_string_lossy())
            .env("FAULT_SHIM_DIR", &self.switches.to_string_lossy())
            .env("FAULT_SHIM_HOSTS", &self.hosts.to_string_lossy())
    }

    pub fn trouble(&self, dir: &Path, trouble: DiskTrouble) -> Result<()> {
        let name = match trouble {
            DiskTrouble::Full => "full",
            DiskTrouble::Unsyncable => "unsyncable",
            DiskTrouble::Hung => "hung",
            DiskTrouble::HungReads => "hung-reads",
            DiskTrouble::EndlessMerge => "endless",
        };
        Ok(symlink(dir.canonicalize()?, self.switches.join(name))?)
    }

    /// Fails the connections that `from` has made, or makes, to the peer port of `to`.
    pub fn cut(&self, from: &Node, to: &Node) -> Result<()> {
        let process = from.process_id().context("a node that is down cannot be cut off")?;
        fs::write(self.switches.join(format!("{process}-{}", to.peer_address())), "")?;
        Ok(fs::write(self.switches.join("partition"), "")?)
    }

    pub fn slow_copies(&self) -> Result<()> {
        Ok(fs::write(self.switches.join("slow-copies"), "")?)
    }

    pub fn shift_clock(&self, node: &Node, seconds: i64) -> Result<()> {
        let process = node.process_id().context("a node that is down has no clock")?;
        Ok(symlink(seconds.to_string(), self.switches.join(format!("clock-{process}")))?)
    }

    /// Makes the node's host name resolve to its present address.
    pub fn publish_address(&self, node: &Node) -> Result<()> {
        let next = self.hosts.join("next");
        symlink(node.peer_address().ip().to_string(), &next)?;
        Ok(fs::rename(next, self.hosts.join(node.host_name()))?)
    }

    pub fn clear(&self) -> Result<()> {
        fs::read_dir(&self.switches)?.try_for_each(|switch| Ok(fs::remove_file(switch?.path())?))
    }
}
