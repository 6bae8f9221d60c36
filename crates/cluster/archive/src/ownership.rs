//! Which cluster may write to an archive, and which may start from it. Nothing here does I/O.
//!
//! A deployment that runs on a clone of another's database, with its config, may have restored that one's archive. It then
//! has the same history, and looks like the original after a failover. Only the source tells them apart.

use bucketsync_recovery::{Lineage, Owner, Report};

use crate::Header;

/// A leader that would write.
pub struct Claimant<'a> {
    pub lineage: &'a Lineage,
    pub term: u64,
    pub address: &'a str,
    /// `None` until it has accepted a database as its source.
    pub instance: Option<&'a str>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Right {
    /// The last writer can commit nothing more.
    Granted,
    /// Granted if the head then stands still, as it never does while its writer runs.
    OnceQuiet,
    /// The source has yet to be reached.
    Unknown,
    Refused(String),
}

impl Claimant<'_> {
    pub fn right_to(&self, head: &Header) -> Right {
        let refused = |why: &str| Right::Refused(why.to_owned());
        if head.lineage.history() != self.lineage.history() {
            return Right::Refused(format!(
                "it is that of another cluster, which read {}",
                head.source.address
            ));
        } else if head.lineage.incarnation() == self.lineage.incarnation() {
            return if head.term <= self.term { Right::Granted } else { refused("a later leader writes it") };
        }
        match self.instance {
            None => Right::Unknown,
            // Both starts went through one record, which ranked them and shut the earlier out.
            Some(instance) if instance == head.source.instance => {
                let is_later = self.lineage.generation() > head.lineage.generation();
                if is_later { Right::Granted } else { refused("a later start of this cluster wrote it") }
            }
            Some(_) if self.address != head.source.address => Right::Refused(format!(
                "its writer read {}, and this cluster reads {}, which may be a copy",
                head.source.address, self.address
            )),
            Some(_) if continues(self.lineage, head) => Right::OnceQuiet,
            Some(_) => {
                refused("it has changes that this cluster lacks, so another deployment may be writing it")
            }
        }
    }
}

/// Whether the log of a cluster with this lineage has, or had, every entry in the archive.
pub fn continues(lineage: &Lineage, head: &Header) -> bool {
    head.lineage.fork(lineage).is_none_or(|fork| head.last.is_some_and(|last| fork.keeps(last)))
}

/// What a voter goes on from at a cold start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Choice {
    Disk,
    Archive,
    /// The archive holds a later branch than the disk and the record. Either both were restored, or a clone at the same address
    /// has written it.
    Disputed,
    /// The same, under another address. A writer that is still running shows it to be another deployment's.
    DisputedIfQuiet,
    /// As `Disputed`, but the record seems never to have left its source. So a clone wrote the archive, unless that was in this
    /// very run of the source.
    ArchiveIfSameRun,
}

/// `address` is that of the voter's source.
pub fn choose(head: &Header, own: &Report, record: Option<&Owner>, address: &str) -> Choice {
    let history = head.lineage.history();
    if !own.can_lead() {
        let is_recorded = record.is_some_and(|record| Some(record.history) == history);
        let is_wanted = is_recorded && !own.is_foreign_to(&head.lineage);
        return if is_wanted { Choice::Archive } else { Choice::Disk };
    }
    // An operator may have given the archive to a deployment that was cloned from this one.
    let is_ours = head.source.address == address
        || [own.lineage.incarnation(), record.map(|it| it.incarnation)].contains(&head.lineage.incarnation());
    let archived = Report { lineage: head.lineage.clone(), last: head.last, ..own.clone() };
    if own.lineage.history() != history || archived.rank() <= own.rank() {
        return Choice::Disk;
    } else if !is_ours {
        // A restored source often has a new address, so that alone does not show the archive to be another's.
        let is_anothers = archived.diverges_from(own) || record.is_some_and(|record| record.vouches_for(own));
        return if is_anothers { Choice::Disk } else { Choice::DisputedIfQuiet };
    }
    let names_own = |record: &&Owner| {
        own.lineage.includes(record.incarnation) && !head.lineage.includes(record.incarnation)
    };
    match record.filter(names_own).filter(|_| archived.diverges_from(own)) {
        None => Choice::Archive,
        Some(record) if record.may_be_copy => Choice::Disputed,
        Some(_) => Choice::ArchiveIfSameRun,
    }
}
