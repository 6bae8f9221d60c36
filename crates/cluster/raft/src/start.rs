//! Checks a node's settings against its disk, puts its parts together, and sets their tasks going.

use std::collections::BTreeSet;
use std::sync::Arc;

use bucketsync_recovery::LOCAL;
use tokio::runtime::Handle;

use crate::age::{self, Age};
use crate::apply::Applier;
use crate::barrier::Barrier;
use crate::cold_start::Coordinator;
use crate::contact::Contact;
use crate::copy::{Exporter, Importer};
use crate::feed::Feeder;
use crate::gossip::Gossip;
use crate::holders::{self, Holders};
use crate::host::{Host, Network};
use crate::identity::{Given, NodeIdentity};
use crate::investigation::Investigator;
use crate::leadership::Leadership;
use crate::leases::Pins;
use crate::log::Log;
use crate::machine::end_of;
use crate::membership::{MAX_VOTERS, Reconfigurer, check_name};
use crate::note::Note;
use crate::peer::{self, Credentials, Endpoint, Liveness, Peers};
use crate::phase::Lifecycle;
use crate::raft::named;
use crate::rejoin::Rejoiner;
use crate::replica::Replica;
use crate::report::Reporter;
use crate::service::{Connection, Service};
use crate::storage::Storage;
use crate::supervisor::Supervisor;
use crate::survey::Surveyor;
use crate::tasks::Tasks;
use crate::touch::Touch;
use crate::trim::Trimmer;
use crate::witness::WitnessClient;
use crate::{Error, Machine, Options, Peering, Tuning, stall};

/// The parts that the handle uses. No part knows of this.
pub struct Parts {
    pub tasks: Tasks,
    pub network: Option<Arc<dyn Network>>,
    pub identity: Arc<NodeIdentity>,
    pub touch: Arc<Touch>,
    pub peers: Arc<Peers>,
    pub storage: Arc<Storage>,
    pub lifecycle: Arc<Lifecycle>,
    pub barrier: Arc<Barrier>,
    pub gossip: Arc<Gossip>,
    pub reporter: Arc<Reporter>,
    pub surveyor: Arc<Surveyor>,
    pub leadership: Arc<Leadership>,
    pub investigator: Arc<Investigator>,
    pub importer: Arc<Importer>,
    pub trimmer: Arc<Trimmer>,
    pub service: Arc<Service>,
}

/// The first voters.
pub fn seeds(peering: Option<&Peering>) -> Result<BTreeSet<String>, Error> {
    let Some(peering) = peering else { return Ok([LOCAL.to_owned()].into()) };
    peering.peers.iter().chain(&peering.advertise).try_for_each(|name| check_name(name))?;
    let seeds: BTreeSet<String> = peering.peers.iter().cloned().collect();
    if seeds.len() != peering.peers.len() {
        return Err(Error::refused("--peers lists a node twice"));
    }
    if !(1..=MAX_VOTERS).contains(&seeds.len()) {
        return Err(Error::refused(format!("--peers must list from 1 to {MAX_VOTERS} voters")));
    }
    if peering.secret.is_empty() {
        return Err(Error::refused("a cluster needs a secret"));
    }
    Ok(seeds)
}

/// Copies run on the second runtime.
pub fn start(
    [runtime, bulk]: [Handle; 2],
    host: Host,
    options: &Options,
    tuning: Tuning,
    machine: Arc<dyn Machine>,
) -> Result<Parts, Error> {
    let seeds = seeds(options.peering.as_ref())?;
    let credentials = options
        .peering
        .as_ref()
        .map(|it| Credentials::new(&it.secret, it.previous_secret.as_deref(), it.tls));
    let credentials = credentials.transpose().map_err(Error::refused)?.map(Arc::new);
    let Host { dir, network, workers, seed, wall_clock } = host;

    let log = Log::open(
        dir.clone(),
        workers.clone(),
        tuning.log_sizes(),
        end_of(machine.durable()),
        options.refill,
    )
    .map_err(|error| Error::refused(format!("cannot open the log in {}: {error}", options.dir.display())))?;
    check_conversion(&log, &seeds)?;

    let tasks = Tasks::new(runtime, bulk, seed);
    let liveness = Arc::<Liveness>::default();
    let endpoint = network.clone().zip(credentials).map(|(network, credentials)| Endpoint {
        network,
        credentials,
        liveness: liveness.clone(),
        spawn: tasks.spawner(),
    });
    let note = |name| Note { dir: dir.clone(), name, workers: workers.clone() };
    let age = Age::open(log.clone(), note(age::FILE), wall_clock.clone(), tuning.retain_time);
    let holders = Arc::new(Holders::open(log.clone(), note(holders::FILE)));
    let listen = network.as_ref().map(|network| network.local_addr());
    let given =
        Given { listen, advertised: options.peering.as_ref().and_then(|it| it.advertise.clone()), seeds };
    let identity =
        Arc::new(NodeIdentity::open(tasks.random(), given, dir, workers.clone()).map_err(Error::refused)?);
    let (touch, lifecycle, pins): (Arc<Touch>, Arc<Lifecycle>, Arc<Pins>) = Default::default();
    let peers = Arc::new(Peers::new(endpoint.clone(), liveness.clone(), log.clone()));
    let witness = Arc::new(WitnessClient::new(options.witness.clone()));
    let applier = Arc::new(Applier::new(machine, log.clone(), workers.clone()));
    let storage = Arc::new(Storage::new(log.clone(), applier.clone(), touch.clone()));

    let barrier = Arc::new(Barrier::new(
        identity.clone(),
        lifecycle.clone(),
        storage.clone(),
        touch.clone(),
        peers.clone(),
    ));
    let gossip = Arc::new(Gossip::new(identity.clone(), lifecycle.clone(), log.clone(), peers.clone()));
    let feeder = Arc::new(Feeder::new(log.clone(), lifecycle.clone(), pins.clone(), peers.clone()));
    let exporter = Arc::new(Exporter::new(
        lifecycle.clone(),
        storage.clone(),
        pins.clone(),
        workers.clone(),
        tasks.clone(),
    ));
    let importer = Arc::new(Importer {
        exporter: exporter.clone(),
        identity: identity.clone(),
        lifecycle: lifecycle.clone(),
        storage: storage.clone(),
        peers: peers.clone(),
        workers: workers.clone(),
        touch: touch.clone(),
        tuning,
        staging: Default::default(),
        setbacks: Default::default(),
    });
    let trimmer = Arc::new(Trimmer {
        log: log.clone(),
        applier: applier.clone(),
        lifecycle: lifecycle.clone(),
        pins,
        workers: workers.clone(),
        tuning: if identity.is_alone() { Tuning { retain_bytes: 0, ..tuning } } else { tuning },
        unwanted: Default::default(),
    });

    let reporter = Arc::new(Reporter::new(
        identity.clone(),
        lifecycle.clone(),
        storage.clone(),
        touch.clone(),
        feeder.clone(),
        exporter.clone(),
        wall_clock,
    ));
    let surveyor = Arc::new(Surveyor::new(identity.clone(), reporter.clone(), peers.clone(), tasks.clone()));
    let reconfigurer = Arc::new(Reconfigurer::new(log.clone(), surveyor.clone(), witness.clone()));
    let leadership = Arc::new(Leadership::new(
        storage.clone(),
        surveyor.clone(),
        reconfigurer.clone(),
        workers,
        peers.clone(),
        gossip.clone(),
    ));
    let replica = Replica {
        identity: identity.clone(),
        lifecycle: lifecycle.clone(),
        storage: storage.clone(),
        importer: importer.clone(),
        surveyor: surveyor.clone(),
        peers: peers.clone(),
        write_bytes: tuning.batch_bytes as u64,
        name_wait: tuning.name_wait,
        history: Default::default(),
    };
    let investigator = Arc::new(Investigator::new(identity.clone(), witness.clone(), surveyor.clone()));
    let rejoiner = Rejoiner {
        process: identity.process(),
        lifecycle: lifecycle.clone(),
        storage: storage.clone(),
        peers: peers.clone(),
        investigator: investigator.clone(),
        holders: holders.clone(),
        coordinator: Coordinator::new(lifecycle.clone(), storage.clone(), witness.clone(), tasks.clone()),
        tasks: tasks.clone(),
    };
    let supervisor = Arc::new(Supervisor {
        identity: identity.clone(),
        lifecycle: lifecycle.clone(),
        storage: storage.clone(),
        touch: touch.clone(),
        peers: peers.clone(),
        surveyor: surveyor.clone(),
        importer: importer.clone(),
        leadership: leadership.clone(),
        investigator: investigator.clone(),
        rejoiner,
        replica,
        tasks: tasks.clone(),
    });
    let service = Arc::new(Service {
        identity: identity.clone(),
        log: log.clone(),
        surveyor: surveyor.clone(),
        lifecycle: lifecycle.clone(),
        reporter: reporter.clone(),
        barrier: barrier.clone(),
        gossip: gossip.clone(),
        feeder,
        exporter: exporter.clone(),
        leadership: leadership.clone(),
        reconfigurer,
        holders: holders.clone(),
        tasks: tasks.clone(),
        handler: Default::default(),
    });

    if let Some(endpoint) = endpoint {
        let service = service.clone();
        let connect = move |ip| Connection::new(service.clone(), ip);
        tasks.spawn(peer::serve(endpoint, connect));
        tasks.spawn(gossip.clone().spread());
        tasks.spawn(holders.keep());
    }
    tasks.spawn(liveness.keep_time());
    tasks.spawn_vital("apply the log", applier.run());
    tasks.spawn_vital("trim the log", trimmer.clone().run(age));
    tasks.spawn(exporter.expire());
    tasks.spawn(importer.clone().tidy());
    tasks.spawn(stall::watch(storage.clone(), lifecycle.clone(), touch.clone()));
    tasks.spawn(witness.run());
    tasks.spawn(barrier.clone().run_confirmations());
    let contact = Contact {
        barrier: barrier.clone(),
        lifecycle: lifecycle.clone(),
        log: log.clone(),
        peers: peers.clone(),
        surveyor: surveyor.clone(),
        touch: touch.clone(),
    };
    tasks.spawn(contact.keep());
    tasks.spawn_to_end(supervisor.run());
    Ok(Parts {
        tasks,
        network,
        identity,
        touch,
        peers,
        storage,
        lifecycle,
        barrier,
        gossip,
        reporter,
        surveyor,
        leadership,
        investigator,
        importer,
        trimmer,
        service,
    })
}

/// A cluster of one may gain a peer port, and then grow. A cluster's node may not drop its peers, as
/// that would fork the data.
fn check_conversion(log: &Log, seeds: &BTreeSet<String>) -> Result<(), Error> {
    let members = named(&log.membership()).members();
    let (was_alone, is_alone) = (members.contains(LOCAL), seeds.contains(LOCAL));
    if is_alone && !was_alone && !members.is_empty() {
        Err(Error::refused("this data directory belongs to a cluster; start the node with its --peers"))
    } else if was_alone && seeds.len() > 1 {
        Err(Error::refused(
            "this data directory belongs to a single node; to grow it into a cluster, list only this node in \
             --peers, and then add voters",
        ))
    } else {
        Ok(())
    }
}
