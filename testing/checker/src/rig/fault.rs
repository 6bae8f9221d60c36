//! The faults that a cluster must get over by itself, and which of them may come together.

use std::mem::discriminant;

use rand::prelude::*;

use super::{ArchiveFault, Damage, DiskTrouble, Part};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victims {
    Leader,
    Node(usize),
    /// The leader and one more voter, which in a cluster of three is a majority.
    LeaderAndFollower,
    All,
}

impl Victims {
    /// One node, and victims that may be several.
    fn random(random: &mut impl Rng, nodes: usize) -> (Self, Self) {
        let one = if random.random() { Self::Leader } else { Self::Node(random.random_range(0..nodes)) };
        (one, [one, one, one, Self::LeaderAndFollower, Self::All][random.random_range(0..5)])
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Kill(Victims),
    /// Killed, and without the writes that it had not synced.
    PowerLoss(Victims),
    Pause(Victims),
    /// History is folded by its age, so this may reset tablets.
    ClockJump {
        victims: Victims,
        hours: i8,
    },
    Drain(Victims),
    CutOff {
        victims: Victims,
        outgoing: bool,
        incoming: bool,
    },
    /// Cut off until it has served a fresh tablet without a majority. It needs [`serves_stale`](super::Setup::serves_stale).
    Strand(Victims),
    EmptyDisk(Victims),
    /// Back with its disk of a moment ago, or beside other faults perhaps of an earlier round.
    OldDisk(Victims),
    Disk(Victims, Part, DiskTrouble),
    /// Killed, and back with one file of this part damaged.
    Damage(Victims, Part, Damage),
    /// Restarted at an address that nobody had, while DNS still gives the old one. It needs
    /// [host names](bucketsync_testkit::ClusterBuilder::host_names).
    NewAddress(Victims),
    /// The same, but each takes the address of the next. A single victim swaps with the next node.
    SwapAddresses(Victims),
    /// It needs [an archive](super::Setup::has_archive).
    Archive(ArchiveFault),
    RestartSource,
    CrashSource,
    FreezeSource,
    /// To a standby that has no slot, and in Postgres may lack the last commits.
    FailOverSource,
    /// From a snapshot of its disk of a moment ago, slot included.
    RestoreSource,
    /// The slot is dropped, or the log is cut past what has been read.
    LosePosition,
}

impl Fault {
    pub fn random(random: &mut impl Rng, nodes: usize) -> Self {
        let (one, some) = Victims::random(random, nodes);
        let (part, damage) = (Part::ALL[random.random_range(0..3)], Damage::ALL[random.random_range(0..3)]);
        let (outgoing, incoming) = [(true, true), (true, false), (false, true)][random.random_range(0..3)];
        match random.random_range(0..28) {
            0..4 => Self::Kill(some),
            4..7 => Self::Pause(some),
            7 => Self::Drain(one),
            8..11 => Self::CutOff { victims: one, outgoing, incoming },
            11 => Self::EmptyDisk(one),
            12..14 => Self::OldDisk(one),
            14 => Self::Disk(one, part, DiskTrouble::Full),
            15 => Self::Disk(one, part, DiskTrouble::Unsyncable),
            16..19 => Self::Damage(one, part, damage),
            19 => Self::RestartSource,
            20 => Self::CrashSource,
            21 => Self::FreezeSource,
            22 => Self::FailOverSource,
            23 => Self::LosePosition,
            24 => Self::ClockJump { victims: one, hours: random.random_range(-9..=9) },
            _ => Self::PowerLoss(some),
        }
    }

    /// Two or three faults of different kinds, at most one of them of the source. So at least one voter of three keeps a
    /// disk that is neither emptied nor damaged.
    pub fn random_round(random: &mut impl Rng, nodes: usize) -> Vec<Self> {
        let mut round = match random.random_range(0..12) {
            0 => vec![Self::OldDisk(Victims::All), Self::FailOverSource],
            1 => vec![Self::OldDisk(Victims::All)],
            _ => Vec::new(),
        };
        let count = random.random_range(2..=3);
        while round.len() < count {
            let (_, some) = Victims::random(random, nodes);
            let fault = match random.random_range(0..16) {
                0 => Self::NewAddress(some),
                1 => Self::SwapAddresses(some),
                2 => [Self::FailOverSource, Self::RestoreSource][random.random_range(0..2)],
                _ => Self::random(random, nodes),
            };
            let kind = |fault: &Self| fault.victims().map(|_| discriminant(fault));
            if !round.iter().any(|other| kind(other) == kind(&fault)) {
                round.push(fault);
            }
        }
        round
    }

    /// A disaster, and one more fault of any other kind. They need an archive, and nodes that serve without a majority.
    pub fn random_disasters(random: &mut impl Rng, nodes: usize) -> Vec<Self> {
        let mut round: Vec<Self> = Vec::new();
        while round.len() < 2 {
            let fault = match random.random_range(0..if round.is_empty() { 8 } else { 16 }) {
                0 | 1 => Self::EmptyDisk(Victims::All),
                2 => Self::OldDisk(Victims::All),
                3 | 4 => Self::Strand(Victims::random(random, nodes).1),
                5 => Self::Archive(ArchiveFault::Away),
                6 => Self::Archive(ArchiveFault::Hung),
                7 => Self::Archive(ArchiveFault::SecondCluster),
                8 => Self::RestoreSource,
                _ => Self::random(random, nodes),
            };
            if !round.iter().any(|other| discriminant(other) == discriminant(&fault)) {
                round.push(fault);
            }
        }
        round
    }

    pub(super) fn is_of_source(self) -> bool {
        self.victims().is_none() && !matches!(self, Self::Archive(_))
    }

    /// Whether some node may find itself without a majority.
    pub(super) fn may_strand(round: &[Self]) -> bool {
        let of_nodes = || round.iter().filter(|fault| fault.victims().is_some());
        of_nodes().count() > 1
            || of_nodes()
                .any(|fault| fault.hits_majority() || matches!(fault, Self::CutOff { .. } | Self::Strand(_)))
    }

    fn hits_majority(&self) -> bool {
        matches!(self.victims(), Some(Victims::LeaderAndFollower | Victims::All))
    }

    /// Whether tablets may have to download a bucket again after these faults, because history was folded by a wrong
    /// clock, or because a majority started without entries that only a lost disk and a stopped node held, or
    /// without the slot that would show that it had not.
    pub fn may_reset_tablets(round: &[Self]) -> bool {
        let may_start_cold = round.len() > 2 || round.iter().any(Self::hits_majority);
        round.iter().any(|fault| match fault {
            Self::ClockJump { .. } | Self::OldDisk(Victims::All) | Self::EmptyDisk(Victims::All) => true,
            Self::EmptyDisk(_) | Self::OldDisk(_) | Self::Damage(..) | Self::LosePosition => round.len() > 1,
            Self::FailOverSource | Self::RestoreSource => may_start_cold,
            _ => false,
        })
    }

    /// Whether it leaves its victims' processes in place.
    pub(super) fn spares_process(self) -> bool {
        matches!(
            self,
            Self::Pause(_)
                | Self::ClockJump { .. }
                | Self::CutOff { .. }
                | Self::Disk(..)
                | Self::Strand(_)
                | Self::Archive(_)
        )
    }

    /// `None` for a fault of the source or the archive.
    pub(super) fn victims(self) -> Option<Victims> {
        match self {
            Self::Kill(victims)
            | Self::PowerLoss(victims)
            | Self::Pause(victims)
            | Self::ClockJump { victims, .. }
            | Self::Drain(victims)
            | Self::CutOff { victims, .. }
            | Self::Strand(victims)
            | Self::EmptyDisk(victims)
            | Self::OldDisk(victims)
            | Self::NewAddress(victims)
            | Self::SwapAddresses(victims)
            | Self::Disk(victims, ..)
            | Self::Damage(victims, ..) => Some(victims),
            _ => None,
        }
    }
}
