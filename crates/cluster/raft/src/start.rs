//! Checks a node's settings against its disk, puts its parts together, and sets their tasks going.

use std::collections::BTreeSet;
use std::sync::Arc;

use bucketsync_recovery::LOCAL;
use bucketsync_transport::failure_detector::FailureDetector;
use tokio::runtime::Handle;

use crate::archiving::imager::Imager;
use crate::archiving::lookout::look_out;
use crate::archiving::restore::Restorer;
use crate::archiving::seen::Seen;
use crate::archiving::upload::Uploader;
use crate::consensus::barrier::Barrier;
use crate::consensus::phase::Lifecycle;
use crate::copying::{Exporter, Importer};
use crate::feeding::catch_up::VoterCatchUp;
use crate::feeding::feeder::Feeder;
use crate::health::probe::Prober;
use crate::health::watchdog;
use crate::host::{AGE_FILE, ARCHIVE_FILE, Exports, Host, KNOWN_REPLICAS_FILE, Network};
use crate::identity::{Given, NodeIdentity};
use crate::leases::Pins;
use crate::log::Log;
use crate::machine::end_of;
use crate::membership::change::{MAX_VOTERS, Reconfigurer, check_name};
use crate::membership::gossip::Gossip;
use crate::membership::leadership::Leadership;
use crate::membership::marks::MarkSchedule;
use crate::membership::report::Reporter;
use crate::membership::survey::Surveyor;
use crate::peer::revision::Revisions;
use crate::peer::{self, Credentials, Endpoint, Peers, TrafficClass};
use crate::recovery::cold_start::Coordinator;
use crate::recovery::discovery::Discovery;
use crate::recovery::rejoin::Rejoiner;
use crate::replica::Replica;
use crate::replica::sign_off::SignOff;
use crate::retention::age::Age;
use crate::retention::backlog::BacklogRetention;
use crate::retention::trim::Trimmer;
use crate::service::{Connection, Service};
use crate::storage::Storage;
use crate::storage::apply::Applier;
use crate::storage::known_replicas::KnownReplicas;
use crate::storage::sidecar::Sidecar;
use crate::storage::sync_state::SyncState;
use crate::supervisor::Supervisor;
use crate::tasks::Tasks;
use crate::types::named;
use crate::witness::WitnessClient;
use crate::{Archiving, Error, Machine, Options, Peering, Tuning};

/// The parts that the handle uses. No part knows of this.
pub struct Parts {
    pub tasks: Tasks,
    pub network: Option<Arc<dyn Network>>,
    pub identity: Arc<NodeIdentity>,
    pub sync_state: Arc<SyncState>,
    pub peers: Arc<Peers>,
    pub sign_off: SignOff,
    pub storage: Arc<Storage>,
    pub lifecycle: Arc<Lifecycle>,
    pub barrier: Arc<Barrier>,
    pub gossip: Arc<Gossip>,
    pub reporter: Arc<Reporter>,
    pub surveyor: Arc<Surveyor>,
    pub leadership: Arc<Leadership>,
    pub discovery: Arc<Discovery>,
    pub importer: Arc<Importer>,
    pub trimmer: Arc<Trimmer>,
    pub service: Arc<Service>,
    pub uploader: Option<Arc<Uploader>>,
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
    let Host { dir, network, workers, seed, wall_clock, direct_reads } = host;
    let tasks = Tasks::new(runtime, bulk, seed);
    let workers = tasks.track(workers);

    let log = Log::open(
        dir.clone(),
        workers.clone(),
        tuning.log_sizes(),
        end_of(machine.durable()),
        options.refill,
    )
    .map_err(|error| Error::refused(format!("cannot open the log in {}: {error}", options.dir.display())))?;
    check_conversion(&log, &seeds)?;

    let detector = Arc::<FailureDetector>::default();
    let endpoint = network.clone().zip(credentials).map(|(network, credentials)| Endpoint {
        network,
        credentials,
        detector: detector.clone(),
        spawn: tasks.spawner(),
    });
    let sidecar = |name| Sidecar { dir: dir.clone(), name, workers: workers.clone() };
    let age = Age::open(log.clone(), sidecar(AGE_FILE), wall_clock.clone(), tuning.retain_time);
    let known_replicas = Arc::new(KnownReplicas::open(log.clone(), sidecar(KNOWN_REPLICAS_FILE)));
    let archive_file = sidecar(ARCHIVE_FILE);
    let listen = network.as_ref().map(|network| network.local_addr());
    let given = Given {
        listen,
        advertised: options.peering.as_ref().and_then(|it| it.advertise.clone()),
        zone: options.peering.as_ref().and_then(|it| it.zone.clone()),
        seeds,
        revision: tuning.revision,
    };
    let identity =
        Arc::new(NodeIdentity::open(tasks.random(), given, dir, workers.clone()).map_err(Error::refused)?);
    let direct_archive = direct_reads.as_ref().map(|reads| reads.archive());
    let (sync_state, lifecycle, pins): (Arc<SyncState>, Arc<Lifecycle>, Arc<Pins>) = Default::default();
    let revisions = Arc::new(Revisions::new(tuning.revision, tuning.oldest_peer));
    let peers = Arc::new(Peers::new(endpoint.clone(), detector.clone(), log.clone(), revisions.clone()));
    let sign_off = SignOff::new(endpoint.clone(), log.clone(), revisions.clone());
    let witness = Arc::new(WitnessClient::new(options.witness.clone()));
    let applier = Arc::new(Applier::new(machine, log.clone(), workers.clone(), revisions.clone()));
    let storage = Arc::new(Storage::new(log.clone(), applier.clone(), sync_state.clone()));

    let barrier = Arc::new(Barrier::new(
        identity.clone(),
        lifecycle.clone(),
        storage.clone(),
        sync_state.clone(),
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
    direct_reads.iter().for_each(|reads| reads.offer(Exports(Arc::downgrade(&exporter))));
    let importer = Arc::new(Importer {
        exporter: exporter.clone(),
        identity: identity.clone(),
        lifecycle: lifecycle.clone(),
        storage: storage.clone(),
        peers: peers.clone(),
        workers: workers.clone(),
        sync_state: sync_state.clone(),
        tuning,
        staging: Default::default(),
        backoff: Default::default(),
        tasks: tasks.clone(),
        direct_reads,
        filling: Default::default(),
    });
    let backlog = Arc::new(BacklogRetention {
        identity: identity.clone(),
        log: log.clone(),
        machine: applier.machine(),
        known_replicas: known_replicas.clone(),
        pins: pins.clone(),
        workers: workers.clone(),
        least_free_bytes: 2 * tuning.retain_bytes,
        end_at_start: log.range().end,
        tails: Default::default(),
    });
    let trimmer = Arc::new(Trimmer {
        log: log.clone(),
        applier: applier.clone(),
        lifecycle: lifecycle.clone(),
        backlog: backlog.clone(),
        pins,
        workers: workers.clone(),
        tuning: if identity.is_alone() { Tuning { retain_bytes: 0, ..tuning } } else { tuning },
        has_archive: options.archiving.is_some(),
        unwanted: Default::default(),
    });

    let restorer = options.archiving.clone().map(|archiving| Restorer {
        seen: Arc::new(Seen::open(archiving.archive.clone(), archive_file.clone())),
        archiving,
        direct_archive,
        lifecycle: lifecycle.clone(),
        storage: storage.clone(),
        trimmer: trimmer.clone(),
        workers: workers.clone(),
        witness: witness.clone(),
        tasks: tasks.clone(),
        attempts: Default::default(),
        local_failures: Default::default(),
        failure: Default::default(),
    });
    if restorer.is_none() && Seen::is_in(&archive_file) {
        tasks.spawn(Seen::forget(archive_file));
    }
    let marks = Arc::<MarkSchedule>::default();

    let reporter = Arc::new(
        Reporter::new(
            identity.clone(),
            lifecycle.clone(),
            storage.clone(),
            sync_state.clone(),
            feeder.clone(),
            exporter.clone(),
            wall_clock.clone(),
        )
        .with_witness(witness.clone())
        .with_archive(restorer.as_ref().map(|it| it.seen.clone())),
    );
    let surveyor = Arc::new(Surveyor::new(identity.clone(), reporter.clone(), peers.clone(), tasks.clone()));
    let uploader = restorer.as_ref().map(|restorer| {
        let Archiving { archive, source_address, .. } = restorer.archiving.clone();
        tasks.spawn(look_out(archive.clone(), restorer.seen.clone(), lifecycle.clone(), surveyor.clone()));
        Arc::new(Uploader {
            seen: restorer.seen.clone(),
            imager: Arc::new(Imager::new(
                archive.clone(),
                lifecycle.clone(),
                storage.clone(),
                workers.clone(),
            )),
            archive,
            source_address,
            identity: identity.clone(),
            storage: storage.clone(),
            peers: peers.clone(),
            pins: trimmer.pins.clone(),
            workers: workers.clone(),
            surveyor: surveyor.clone(),
            witness: options.witness.clone(),
            marks: marks.clone(),
            wall_clock,
            most_log_bytes: tuning.retain_bytes,
            upload_state: Default::default(),
            renewals: Default::default(),
            reset: Default::default(),
            hurry: Default::default(),
        })
    });
    let reconfigurer = Arc::new(Reconfigurer::new(
        log.clone(),
        surveyor.clone(),
        witness.clone(),
        marks,
        known_replicas.clone(),
    ));
    let leadership = Arc::new(Leadership::new(
        lifecycle.clone(),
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
        trimmer: trimmer.clone(),
        write_bytes: tuning.batch_bytes as u64,
        name_wait: tuning.name_wait,
        attempts: Default::default(),
    };
    let discovery = Arc::new(Discovery::new(identity.clone(), witness.clone(), surveyor.clone()));
    let rejoiner = Rejoiner {
        process: identity.process(),
        lifecycle: lifecycle.clone(),
        storage: storage.clone(),
        peers: peers.clone(),
        discovery: discovery.clone(),
        known_replicas: known_replicas.clone(),
        coordinator: Coordinator::new(
            lifecycle.clone(),
            storage.clone(),
            witness.clone(),
            discovery.clone(),
            restorer,
            tasks.clone(),
        ),
        tasks: tasks.clone(),
    };
    let supervisor = Arc::new(Supervisor {
        identity: identity.clone(),
        lifecycle: lifecycle.clone(),
        storage: storage.clone(),
        sync_state: sync_state.clone(),
        peers: peers.clone(),
        surveyor: surveyor.clone(),
        catch_up: VoterCatchUp {
            lifecycle: lifecycle.clone(),
            storage: storage.clone(),
            trimmer: trimmer.clone(),
            peers: peers.clone(),
        },
        importer: importer.clone(),
        leadership: leadership.clone(),
        discovery: discovery.clone(),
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
        imager: uploader.as_ref().map(|uploader| uploader.imager.clone()),
        leadership: leadership.clone(),
        reconfigurer,
        backlog,
        revisions,
        known_replicas: known_replicas.clone(),
        tasks: tasks.clone(),
        handler: Default::default(),
    });

    if let Some(endpoint) = endpoint {
        let service = service.clone();
        let connect = move |ip| Connection::new(service.clone(), ip);
        tasks.spawn(peer::serve(endpoint, connect));
        tasks.spawn(gossip.clone().spread());
        tasks.spawn(known_replicas.keep());
    }
    tasks.spawn(detector.keep_time());
    tasks.spawn_vital("apply the log", applier.run());
    tasks.spawn_vital("trim the log", trimmer.clone().run(age));
    tasks.spawn(exporter.expire());
    tasks.spawn(importer.clone().discard_staged_when_in_sync());
    tasks.spawn(watchdog::run(storage.clone(), lifecycle.clone(), sync_state.clone()));
    tasks.spawn(witness.run());
    if let Some(uploader) = uploader.clone() {
        tasks.spawner()(TrafficClass::Copy, Box::pin(uploader.run(leadership.watch())));
    }
    tasks.spawn(barrier.clone().run_confirmations());
    let prober = Prober {
        barrier: barrier.clone(),
        lifecycle: lifecycle.clone(),
        log: log.clone(),
        peers: peers.clone(),
        surveyor: surveyor.clone(),
        sync_state: sync_state.clone(),
    };
    tasks.spawn(prober.run());
    tasks.spawn_to_end(supervisor.run());
    Ok(Parts {
        tasks,
        network,
        identity,
        sync_state,
        peers,
        sign_off,
        storage,
        lifecycle,
        barrier,
        gossip,
        reporter,
        surveyor,
        leadership,
        discovery,
        importer,
        trimmer,
        service,
        uploader,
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
