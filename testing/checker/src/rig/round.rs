//! Inflicts a round of faults: prepares them on a healthy cluster, strikes, and ends them in a random order.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, Result};
use bucketsync_testkit::{Node, Postgres, wait_for};
use rand::prelude::*;
use tokio::time::sleep;

use super::{ArchiveFault, DiskTrouble, Fault, Part, Rig, Server, Victims, disk, is_stale};
use crate::Permit;
use crate::record::Allowance;

/// What a restored disk lacks at least.
const COMMITS_AFTER_BACKUP: u64 = 50;

/// A fault that is ready to strike.
struct Prepared<S: Server> {
    fault: Fault,
    /// By their index.
    victims: Vec<usize>,
    /// What the source will go back to.
    past: Option<S::Past>,
    shard_past: Option<Postgres>,
}

#[derive(Clone, Copy)]
enum Ending {
    Source,
    Surroundings,
    Nodes,
}

impl<S: Server> Rig<S> {
    /// Lets the fault last for a while, ends it, and waits for all nodes to serve again. A fault of one node
    /// among several lasts until the others have published a new commit without it.
    pub async fn inflict(&mut self, fault: Fault) -> Result<()> {
        self.inflict_together(&[fault]).await
    }

    /// As [`inflict`](Self::inflict), for a round such as [`Fault::random_round`] draws. Nodes may be started again
    /// while the source is still away, or the network still broken.
    pub async fn inflict_together(&mut self, faults: &[Fault]) -> Result<()> {
        let name = |fault: &Fault| match self.struck_shard.filter(|_| fault.is_of_source()) {
            Some(shard) => format!("{fault:?} of shard {shard}"),
            None => format!("{fault:?}"),
        };
        let name = faults.iter().map(name).collect::<Vec<_>>().join(" + ");
        self.recorder.note(&name);
        let goes_back = faults.iter().any(|it| matches!(it, Fault::FailOverSource | Fault::RestoreSource));
        // A source that lost a step of a move would lose the tenant.
        let _unmoved = if goes_back { Some(self.recorder.pause_moves().await) } else { None };
        let _permits =
            self.allow_for(faults).await.with_context(|| format!("before {name}{}", self.evidence()))?;
        let outcome = self.run_round(faults).await;
        outcome.with_context(|| format!("during {name}{}", self.evidence()))?;
        self.recorder.release_tablets();
        tokio::select! {
            healed = self.heal() => healed.with_context(|| format!("after {name}")),
            never = self.adopt_when_asked(), if goes_back => match never {},
        }
    }

    /// As an operator does who reads `status`.
    async fn adopt_when_asked(&self) -> Infallible {
        let node = self.cluster.node(0);
        loop {
            if node
                .status()
                .await
                .is_ok_and(|it| it.to_string().contains("lacks commits that have been read"))
            {
                _ = node.admin(&["adopt", "--yes"]).await;
            }
            sleep(Duration::from_millis(200)).await;
        }
    }

    /// Makes the node's syncs hang until [`heal`](Self::heal), and waits until its log holds a write that is not synced.
    pub async fn hang_syncs(&self, node: &Node) -> Result<()> {
        self.trouble(&node.data_dir(), DiskTrouble::Hung)?;
        let log = Part::Log.within(&node.data_dir());
        wait_for("an unsynced write", async || disk::has_unsynced(&log).ok()?.then_some(())).await
    }

    /// What the judge allows until the cluster has got over these faults.
    async fn allow_for(&self, faults: &[Fault]) -> Result<Vec<Permit>> {
        let has = |test: fn(&Fault) -> bool| faults.iter().any(test);
        let archived = if self.archive.is_some() { self.await_archive().await? } else { 0 };
        // Voters that have disks do not wait for an archive that is away.
        let skips_archive = has(|it| *it == Fault::Archive(ArchiveFault::Away))
            && !has(|it| *it == Fault::EmptyDisk(Victims::All));
        let from =
            if skips_archive || has(|it| matches!(it, Fault::ClockJump { .. })) { 0 } else { archived };
        let allowances = [
            Fault::may_reset_tablets(faults).then_some(Allowance::Loss { from }),
            (self.serves_stale && Fault::may_strand(faults)).then_some(Allowance::Stale),
        ];
        Ok(allowances.into_iter().flatten().map(|it| self.recorder.allow(it)).collect())
    }

    /// Roaming tablets then meet it beside the nodes that go on.
    async fn strand(&mut self, victims: &[usize]) -> Result<()> {
        victims.iter().try_for_each(|&index| self.cut_off(self.cluster.node(index), true, true))?;
        for &index in victims {
            let node = self.cluster.node(index);
            wait_for("a node to lose the majority", async || is_stale(node).await.then_some(())).await?;
            self.recorder.add_resident(index).await?;
        }
        Ok(())
    }

    async fn run_round(&mut self, faults: &[Fault]) -> Result<()> {
        let length = Duration::from_millis(self.random.random_range(0..1500));
        let (mut random, is_combined) = (StdRng::from_rng(&mut self.random), faults.len() > 1);
        let mut round = Vec::new();
        for &fault in faults {
            let keeps_old_backups = is_combined && random.random();
            round.push(self.prepare(fault, keeps_old_backups).await?);
        }
        round.sort_by_key(|it| (!it.fault.spares_process(), !matches!(it.fault, Fault::Strand(_))));
        let mut second_clusters = Vec::new();
        for prepared in &mut round {
            match prepared.fault {
                Fault::Archive(fault) => second_clusters.extend(self.strike_archive(fault).await?),
                Fault::Strand(_) => self.strand(&prepared.victims).await?,
                fault if fault.is_of_source() => match self.struck_shard {
                    Some(shard) => self.shards[shard].strike(fault, prepared.shard_past.take()).await?,
                    None => self.source.strike(fault, prepared.past.take()).await?,
                },
                _ => self.strike_nodes(prepared, &mut random).await?,
            }
            if is_combined {
                sleep(Duration::from_millis(random.random_range(0..400))).await;
            }
        }
        sleep(if faults == [Fault::FreezeSource] { 2 * length } else { length }).await;
        let victims: BTreeSet<_> = round.iter().flat_map(|prepared| &prepared.victims).collect();
        if victims.len() <= 1 && self.voters >= 3 && !faults.iter().any(|fault| fault.is_of_source()) {
            self.recorder.advance_under_fault().await?;
        } else if let ([Fault::CrashSource | Fault::FreezeSource], Some(_)) = (faults, self.struck_shard)
            && !self.moves_tenants
        {
            self.recorder.advance_under_fault_of(self.struck_shard).await?;
        }

        let mut endings = [Ending::Source, Ending::Surroundings, Ending::Nodes];
        if is_combined {
            endings.shuffle(&mut random);
        }
        for ending in endings {
            match ending {
                Ending::Source => {
                    let lasting =
                        faults.iter().find(|it| [Fault::CrashSource, Fault::FreezeSource].contains(it));
                    match (lasting, self.struck_shard) {
                        (Some(&fault), Some(shard)) => self.shards[shard].end(fault).await?,
                        (Some(&fault), None) => self.source.end(fault).await?,
                        (None, _) => continue,
                    }
                }
                Ending::Surroundings => self.reconnect()?,
                Ending::Nodes => self.wake_nodes()?,
            }
            if is_combined {
                sleep(Duration::from_millis(random.random_range(0..2000))).await;
            }
        }
        // Damage that lay unread would strike during some later round.
        for prepared in round.iter().filter(|prepared| matches!(prepared.fault, Fault::Damage(..))) {
            self.heal().await?;
            let node = self.cluster.node(prepared.victims[0]);
            if node.admin(&["verify"]).await.is_err() {
                node.kill();
            }
        }
        Ok(())
    }

    async fn prepare(&mut self, fault: Fault, keeps_old_backups: bool) -> Result<Prepared<S>> {
        let mut victims = match fault.victims() {
            None => Vec::new(),
            Some(Victims::Leader) => vec![self.cluster.leader().await?.index()],
            Some(Victims::Node(index)) => vec![index],
            Some(Victims::LeaderAndFollower) => {
                let leader = self.cluster.leader().await?.index();
                vec![leader, (leader + 1) % self.voters]
            }
            Some(Victims::All) => (0..self.cluster.nodes().len()).collect(),
        };
        match fault {
            Fault::SwapAddresses(_) if victims.len() == 1 => {
                victims.push((victims[0] + 1) % self.cluster.nodes().len());
            }
            Fault::OldDisk(_) => {
                for node in victims.iter().map(|&index| self.cluster.node(index)) {
                    if !(keeps_old_backups && self.backup_of(node).exists()) {
                        self.back_up(node)?;
                    }
                }
                if fault == Fault::OldDisk(Victims::All) {
                    self.recorder.strand_tablets().await?;
                }
                self.recorder.wait_until_seen(self.recorder.committed() + COMMITS_AFTER_BACKUP).await?;
            }
            _ => {}
        }
        let (past, shard_past) = match self.struck_shard {
            Some(shard) => (None, self.shards[shard].prepare(fault).await?),
            None => (self.source.prepare(fault).await?, None),
        };
        if past.is_some() || shard_past.is_some() {
            // Tablets get commits that the new server will never have.
            self.recorder.advance().await?;
        }
        Ok(Prepared { fault, victims, past, shard_past })
    }

    async fn strike_nodes(&self, prepared: &Prepared<S>, random: &mut StdRng) -> Result<()> {
        let victims: Vec<_> = prepared.victims.iter().map(|&index| self.cluster.node(index)).collect();
        if !prepared.fault.spares_process() && !matches!(prepared.fault, Fault::Drain(_)) {
            // So that all fail at one moment.
            victims.iter().filter(|node| node.is_up()).try_for_each(|node| node.pause())?;
            victims.iter().for_each(|node| node.kill());
        }
        let mut addresses: Vec<_> = victims.iter().map(|node| node.peer_address()).collect();
        addresses.rotate_left(1);
        for (node, mut address) in victims.iter().zip(addresses) {
            match prepared.fault {
                Fault::Pause(_) => node.pause()?,
                Fault::ClockJump { hours, .. } => self.shim.shift_clock(node, i64::from(hours) * 3600)?,
                Fault::CutOff { outgoing, incoming, .. } => self.cut_off(node, outgoing, incoming)?,
                Fault::Disk(_, part, trouble) => self.trouble(&part.within(&node.data_dir()), trouble)?,
                Fault::Drain(_) if node.process_id().is_some() => _ = node.stop().await?,
                Fault::OldDisk(_) => self.restore(node)?,
                Fault::NewAddress(_) => {
                    address
                        .set_ip(Ipv4Addr::new(127, random.random_range(1..255), random.random(), 1).into());
                    node.set_peer_address(address);
                }
                Fault::SwapAddresses(_) => node.set_peer_address(address),
                // Another fault of this round has emptied it.
                _ if !node.data_dir().exists() => {}
                Fault::PowerLoss(_) => _ = Rig::cut_power(node, random)?,
                Fault::EmptyDisk(_) => node.wipe()?,
                Fault::Damage(_, part, damage) => {
                    let files = part.kinds_of_file(&node.data_dir())?;
                    damage.inflict(
                        files.values().choose(random).context("there is no file to damage")?,
                        random,
                    )?;
                }
                _ => {}
            }
        }
        if matches!(prepared.fault, Fault::NewAddress(_) | Fault::SwapAddresses(_)) {
            victims.iter().try_for_each(|node| node.start())?;
        }
        Ok(())
    }
}
