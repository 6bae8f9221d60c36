//! Counts what costs a fleet's virtual machines far more than it costs here.

use std::fs;

use crate::process::Process;

#[derive(Clone, Copy, Default)]
pub struct Events {
    /// How often one of the process's threads has been put on a core.
    pub switches: f64,
    /// TCP segments that the whole machine has sent. On loopback that is both ways.
    pub packets: f64,
}

impl Events {
    pub fn read(process: u32) -> Option<Self> {
        let switches = Process(process).threads()?.map(|it| it.switches).sum();
        let counters = fs::read_to_string("/proc/net/snmp").ok()?;
        let mut tcp = counters.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
        let (_, packets) = tcp.next()?.zip(tcp.next()?).find(|(name, _)| *name == "OutSegs")?;
        Some(Self { switches, packets: packets.parse().ok()? })
    }

    pub fn since(self, earlier: Self) -> Self {
        Self { switches: self.switches - earlier.switches, packets: self.packets - earlier.packets }
    }
}
