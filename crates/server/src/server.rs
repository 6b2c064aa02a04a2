//! A server's life: starting its parts in order, and stopping in a way that costs clients least.

use std::io;
use std::pin::pin;
use std::sync::Arc;

use crank_kernel::{KernelId, Optimize};
use crank_node::{Build, Config, Event, ReplicaStatus, SavedLog, Shards, Stop};
use crank_storage::{Claim, Folder, FolderError, LogError, OnDamage};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::catalog::Catalog;
use crate::cluster::control::{self, Control, Incarnation, Incarnations, Rounds};
use crate::cluster::desk::Desk;
use crate::cluster::inquiry::{Inquirer, Proofs};
use crate::cluster::join::clearance::await_clearance;
use crate::cluster::join::{Membership, dismissal, profile};
use crate::cluster::survey::Surveyor;
use crate::cluster::trust::{Trust, Vigil};
use crate::compiler::Compiler;
use crate::crash::{abort_on_panic, stand_still_on_panic};
use crate::custody::{Custody, carry_history};
use crate::http::{self, ApiState, Guard, Phase};
use crate::indexer::{Indexer, Replicas};
use crate::listen::Backlog;
use crate::metrics::Metrics;
use crate::outbound::Calls;
use crate::peer::Peers;
use crate::programs::Programs;
use crate::restoring::restore;
use crate::restraint::keep_room;
use crate::runtime::archives::Archives;
use crate::runtime::driver::Driver;
use crate::runtime::hands::Hands;
use crate::runtime::inbox::Inbox;
use crate::runtime::log_writer::LogWriter;
use crate::runtime::node_threads::NodeThreads;
use crate::runtime::runs::Runs;
use crate::runtimes::Runtimes;
use crate::timeouts::server::{
    CHECKPOINT_LIMIT, FAREWELL_LIMIT, HANDOVER_LIMIT, HANDOVER_POLL, LOG_CLOSE_LIMIT,
};
use crate::tracer::Tracer;
use crate::{Settings, listen, succession};

/// Why a server did not start. It has changed nothing that was on its disk.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The settings contradict each other.
    #[error("{0}")]
    Settings(String),
    /// A port is in use, or an address is not this machine's.
    #[error("cannot listen for {whom} on {address}: {error}")]
    Listen {
        /// Clients or peers.
        whom: &'static str,
        /// As it was given.
        address: String,
        /// What the system said.
        error: io::Error,
    },
    /// The data folder is held by another process, belongs to another node, or cannot be read.
    #[error(transparent)]
    Storage(Box<dyn std::error::Error + Send + Sync>),
    /// The join secret or the authority's key cannot be used.
    #[error(transparent)]
    Trust(#[from] crank_trust::TrustError),
    /// Every seed has turned this node away.
    #[error("cannot join the cluster:{0}")]
    Refused(String),
    /// The node was removed from its cluster, was replaced, or is too old. It may have been serving.
    #[error("{0}")]
    Dismissed(String),
    /// The node has had another disk at this address, or its generation has ended. A new process goes on.
    #[error("this node must start again")]
    Again,
    /// This machine cannot run WebAssembly.
    #[error("{0}")]
    Sandbox(String),
    /// The system has no thread or descriptor to spare.
    #[error(transparent)]
    System(#[from] io::Error),
}

/// Runs a node until SIGTERM or SIGINT.
///
/// It takes over the process: any panic aborts it, and it should exit once this returns.
pub fn serve(settings: Settings) -> Result<(), StartError> {
    settings.shape().check().map_err(StartError::Settings)?;
    let runtimes = Runtimes::start(settings.threads.io)?;
    let served = runtimes.peers.block_on(live(settings, &runtimes));
    // This comes first, since a thread that waits for a runtime's timer panics when that runtime stops.
    stand_still_on_panic();
    runtimes.stop();
    served
}

async fn live(mut settings: Settings, runtimes: &Runtimes) -> Result<(), StartError> {
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let mut stop = pin!(async {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    });

    // The folder comes before the ports: of two copies of one node, it is what the second is told.
    let claim = Claim::new(&settings.data_dir).map_err(StartError::storage)?;
    crate::generations::move_on(&claim, &settings.data_dir)?;
    if settings.security.join_secret.is_some() {
        crate::privacy::close(&settings.data_dir)?;
    }
    let (peer_at, http_at) = (settings.peer_listen.clone(), settings.http_listen.clone());
    let peer_listener = listen::bind(&peer_at).await.and_then(listen::open);
    let peer_listener = peer_listener.map_err(cannot_listen("peers", &peer_at))?;
    // While the node reads its disk, clients had better find it closed and try another.
    let http_socket = listen::bind(&http_at).await.map_err(cannot_listen("clients", &http_at))?;
    let http_address = http_socket.local_addr()?;
    let mut http_socket = Some(http_socket);
    let profile = profile(&settings, peer_listener.local_addr()?, http_address).await?;
    let seeds = settings.seeds.iter().map(|seed| settings.dial(seed).to_owned()).collect();
    let trust = Trust::load(&settings.security, &profile.url, seeds)?;
    if trust.as_ref().is_some_and(|it| !it.is_issuer()) && settings.seeds[0] == profile.peer {
        tracing::warn!(
            "the first seed can found no cluster: no authority.key is beside its join secret"
        );
    }
    let first_store = settings.archiving.store.clone();
    let enrol = async {
        let port = (&peer_listener, trust.as_ref());
        let (membership, folder) =
            Membership::establish(&mut settings, profile, claim, port, &mut http_socket).await?;
        let number = membership.map.generation().number;
        settings.archiving.store = first_store.as_ref().map(|it| crate::store_of(it, number));
        if let Some(trust) = &trust {
            succession::note_authority(&settings.data_dir, &trust.secret);
            trust.identify(membership.me, membership.map.charter().id, &settings.data_dir).await;
        }
        membership.take_place(&settings, port).await?;
        await_clearance(&settings, &membership, port).await?;
        Ok::<_, StartError>((membership, folder))
    };
    let (membership, folder) = tokio::select! {
        enrolled = enrol => enrolled?,
        () = &mut stop => return Ok(()),
    };

    // A node that has waited for its cluster has used the port meanwhile.
    let http_socket = match http_socket {
        Some(unused) => Ok(unused),
        None => listen::bind(&http_address.to_string()).await,
    };
    let http_socket = http_socket.map_err(cannot_listen("clients", &http_at))?;
    let peer_port = (peer_listener, runtimes.greetings.each_ref().map(|it| it.handle().clone()));
    let (api, log, rounds) = start(settings, membership, &folder, peer_port, trust)?;
    // Not before: reading the disk can take long, and a request must not wait unseen meanwhile.
    let http_listener = {
        let _among_clients = runtimes.clients.enter();
        Backlog::open(http_socket).map_err(cannot_listen("clients", &http_at))?
    };
    let charter = api.control.map().charter().clone();
    tracing::info!("node {} of {charter} serves clients at {}", api.me, rounds.profile.url);
    let clients = runtimes.clients.spawn(http::serve(http_listener, Arc::clone(&api)));
    tokio::spawn(succession::announce(Arc::clone(&api), first_store));
    tokio::spawn(succession::call_on_predecessors(Arc::clone(&api), rounds.profile.peer.clone()));

    let ended = tokio::select! {
        () = stop => Ok(()),
        () = api.control.generations().until_decided() => {
            // Whoever has ordered this is still to be answered.
            sleep(HANDOVER_POLL).await;
            std::mem::forget(folder);
            return Err(StartError::Again);
        }
        why = tokio::spawn(rounds.run()) => Err(StartError::Dismissed(why.map_err(io::Error::from)?)),
        why = succession::watch(Arc::clone(&api)) => Err(StartError::Dismissed(why)),
        successor = api.control.incarnations.successor() => Err(give_way(&api, successor).await),
    };
    tracing::info!("stopping: handing over");
    api.phase.send_replace(Phase::Draining);
    if ended.is_ok() {
        http::give_notice().await;
    }
    tokio::select! {
        _ = timeout(HANDOVER_LIMIT, hand_over(&api)) => {}
        // No peer would hear it.
        _ = api.control.incarnations.successor() => {}
    }
    api.phase.send_replace(Phase::Closing);
    tokio::select! {
        _ = timeout(2 * FAREWELL_LIMIT, clients) => {}
        never = dismiss_clients(&api) => never,
    }
    // A node that was removed or replaced has no peers to agree on a checkpoint with.
    if ended.is_ok() && timeout(CHECKPOINT_LIMIT, api.inbox.stop(Stop::Checkpoint)).await.is_err() {
        tracing::warn!("stopping before every kernel has kept a last checkpoint");
    }
    let close = async {
        api.inbox.stop(Stop::Close).await;
        log.close().await;
    };
    let _ = timeout(LOG_CLOSE_LIMIT, close).await;
    if let Some(tracer) = Tracer::get() {
        tracer.flush().await;
    }
    tracing::info!("stopped");
    // Other threads use the folder until the process ends, so its lock must last as long.
    std::mem::forget(folder);
    ended
}

/// Reads the log, and starts the node and all that works for it.
fn start(
    settings: Settings,
    membership: Membership,
    folder: &Folder,
    (peer_listener, greetings): (TcpListener, [Handle; 2]),
    trust: Option<Arc<Trust>>,
) -> Result<(Arc<ApiState>, LogWriter, Rounds), StartError> {
    if let Some(otlp) = &settings.otlp {
        let unfit = |why| StartError::Settings(format!("--otlp: {why}"));
        Tracer::install(otlp, membership.me).map_err(unfit)?;
    }
    let placement = control::placement(&membership.map);
    let hosted: Vec<KernelId> = membership.map.held_by(membership.me).collect();
    // A lone replica has no peer to get back what a damaged log has lost.
    let is_lone = hosted.iter().any(|&kernel| placement.group(kernel) == [membership.me]);
    let on_damage = if is_lone { OnDamage::Refuse } else { OnDamage::SetAside };
    let (mut log, mut saved) = folder.open_log(&hosted, on_damage).map_err(StartError::storage)?;
    membership.mark_if_replaced(&mut log, &mut saved)?;
    let build = Build(crank_code_cache::program_hash()?);
    tracing::info!("this program is build {build}");
    keep_program(&settings, build, saved.values().flat_map(SavedLog::builds));
    let Membership { me, profile, map, own, latest, memo, .. } = membership;
    let boot = own.boot;
    // Not before: reading a damaged log can panic, which storage catches and recovers from.
    abort_on_panic();
    let sandbox = crank_code_cache::node_sandbox(Optimize::Speed, &settings.data_dir)
        .map_err(|fault| StartError::Sandbox(fault.to_string()))?
        .with_delegate(Arc::new(settings.trial));

    // A node that has only just joined holds nothing yet, and may be given any number.
    let most = if hosted.is_empty() { placement.kernels().len() } else { hosted.len() };
    let shards = Shards::new(&placement, me, settings.threads.shards.min(most).max(1));
    let (inbox, mail) = Inbox::new(shards.clone());
    let metrics = Arc::new(Metrics::default());
    crate::memory::watch(inbox.clone(), Arc::clone(&metrics))?;
    crate::folder_watch::start(settings.data_dir.clone(), Arc::clone(&metrics))?;
    let custody = Custody::open(&settings, me, &map)?;
    restore((&settings, &map, &own), (folder, &custody), &sandbox, &mut saved)?;
    let (archives, histories) =
        Archives::start(&settings, &placement, (folder, &custody), &sandbox, &inbox, &metrics)?;
    let runs = Runs::start(settings.threads.runs, map.control(), &inbox)?;
    let saved_version = map.version();
    let incarnations = Incarnations::new(me, own, latest, inbox.clone());
    let control =
        Arc::new(Control::new(map, incarnations, inbox.clone(), settings.request_timeout));
    let generations = crate::generations::Generations::open(&settings.data_dir, inbox.clone())?;
    // The replicas of a sealed node load nothing, but a recovery must still find all that they have.
    if generations.is_sealed() {
        hosted.iter().chain(saved.keys()).for_each(|&kernel| histories.set_is_here(kernel, true));
    }
    control.generations.get_or_init(|| generations);
    let log = LogWriter::start(
        (log, folder.space()),
        control.watch(),
        inbox.clone(),
        Arc::clone(&metrics),
    )?;
    tokio::spawn(Arc::clone(&control).keep(memo, saved_version));
    tokio::spawn(Arc::clone(&control.incarnations).announce_lost());
    tokio::spawn(Arc::clone(&control).announce_revocations());
    tokio::spawn(Arc::clone(&control).announce_expulsions());
    tokio::spawn(keep_room(me, Arc::clone(&control), inbox.clone(), Arc::clone(&metrics)));
    let surveyor = Arc::new(Surveyor::new(Arc::clone(&control)));
    let (indexer, writer) = Indexer::new(&settings, me, inbox.clone(), histories.clone());
    let desk = Desk {
        indexer: Arc::clone(&indexer),
        me,
        allow_faults: settings.allow_faults,
        settings: settings.of_leaders(),
        inbox: inbox.clone(),
        compiler: Compiler::new(sandbox.clone()),
        control: Arc::clone(&control),
        surveyor: Arc::clone(&surveyor),
        metrics: Arc::clone(&metrics),
        proofs: Proofs::new(histories.clone()),
        stand_ins: Arc::clone(&custody.stand_ins),
        has_store: custody.has_shared_store(),
        routes: Arc::default(),
    };
    let node_routes = Arc::clone(&desk.routes);
    let counted = Arc::clone(&metrics);
    tokio::spawn(async move { counted.pulse.beat().await });
    trust.iter().for_each(|trust| trust.follow(me, &control, &settings));
    let port = (peer_listener, greetings, trust.clone());
    let peers = Peers::start(&settings, port, desk, Arc::clone(&metrics));
    let indexes = Replicas::new(me, Arc::clone(&control), Arc::clone(&peers));
    writer.start(Arc::clone(&control), Arc::clone(&metrics), (indexes, sandbox.clone()))?;

    let hands = Arc::new(Hands {
        me,
        log: log.clone(),
        runs,
        archives,
        indexer: Arc::clone(&indexer),
        inquirer: Arc::new(Inquirer {
            runtime: Handle::current(),
            control: Arc::clone(&control),
            peers: Arc::clone(&peers),
            store: custody.store().cloned(),
            inbox: inbox.clone(),
        }),
        calls: Calls::new(settings.outbound.clone(), settings.secrets.clone(), inbox.clone()),
        peers: Arc::clone(&peers),
        inbox: inbox.clone(),
    });
    let (timing, mut limits) = (settings.timing, settings.limits);
    limits.operations = limits.operations.div_ceil(mail.len());
    let mut drivers = Vec::new();

    for (shard, mail) in shards.iter().zip(mail) {
        let logs =
            saved.extract_if(.., |&kernel, _| shards.of_kernel(kernel) == shard.index).collect();
        let config = Config {
            me,
            boot,
            build,
            placement: placement.clone(),
            shard,
            rules: control.map().policy().rules,
            timing,
            limits,
        };
        drivers.push(Driver::new(config, logs, mail, Arc::clone(&metrics)));
    }
    NodeThreads::start(drivers, Arc::clone(&hands), Arc::clone(&metrics))?;

    let rounds = Rounds {
        me,
        profile,
        trust: trust.clone(),
        control: Arc::clone(&control),
        surveyor: Arc::clone(&surveyor),
        peers: Arc::clone(&peers),
        metrics: Arc::clone(&metrics),
    };
    let guard = match &trust {
        Some(trust) => {
            let vigil = Vigil::start(Arc::clone(&control), Arc::clone(trust.witnesses()));
            let revocations = (control.watch_kept(), vigil);
            Guard::closed(trust.secret.tokens(), revocations, Arc::clone(&peers), &settings)
                .map_err(StartError::Settings)?
        }
        None => Guard::Open(settings.security.hosts_with(&rounds.profile.url)),
    };
    let network = Arc::clone(&peers);
    let api = ApiState {
        guard,
        trust,
        catalog: Catalog::new(&settings, (me, &placement), inbox.clone(), move || {
            network.is_cold()
        }),
        phase: watch::Sender::new(Phase::Open),
        tails: http::Tails::default(),
        past_reads: Default::default(),
        feeds: http::Hub::default(),
        frontier: http::Frontier::default(),
        indexes: Replicas::new(me, Arc::clone(&control), Arc::clone(&peers)),
        indexer,
        young_kernels: Default::default(),
        deploying: tokio::sync::Mutex::default(),
        settings,
        me,
        control,
        surveyor,
        inbox,
        peers,
        histories,
        custody,
        metrics,
    };
    let api = Arc::new(api);
    node_routes.get_or_init(|| Arc::<ApiState>::downgrade(&api));
    let (mut phase, stopping) = (api.phase.subscribe(), Arc::clone(&hands));
    tokio::spawn(async move { phase.changed().await.map(|()| stopping.archives.hurry()) });
    tokio::spawn(carry_history(Arc::clone(&api), hands));
    Ok((api, log, rounds))
}

/// Keeps a copy of this build. Of the others, the node's own folder keeps only those that are `needed`.
fn keep_program(settings: &Settings, build: Build, needed: impl Iterator<Item = Build>) {
    let folder = settings.programs.clone().unwrap_or_else(|| settings.data_dir.join("programs"));
    let programs = Programs::at(folder);
    if settings.programs.is_none() {
        programs.keep_only(needed.chain([build]));
    }
    // A node must start even on a full disk.
    if let Err(error) = programs.copy_own(build) {
        tracing::warn!(
            "cannot keep a copy of this program, so keep build {build} yourself: {error}"
        );
    }
}

/// Saves that this process is barred, and says what follows.
async fn give_way(api: &ApiState, successor: Incarnation) -> StartError {
    let address = &successor.address;
    match successor.is_vacancy() {
        true => {
            tracing::warn!("an operator has barred this process; its node is to start at {address}")
        }
        false => tracing::warn!("a later start of this node, at {address}, has taken its place"),
    }
    let incarnations = &api.control.incarnations;
    let saved = incarnations.until_saved(api.me, |it| *it >= successor);
    match timeout(LOG_CLOSE_LIMIT, saved).await {
        Ok(()) if successor.address == incarnations.own.address => StartError::Again,
        Err(_) => io::Error::other("the disk has not saved that this process is barred").into(),
        Ok(()) => dismissal(api.me, &api.settings, &successor),
    }
}

/// Returns once other nodes lead all that this one did.
async fn hand_over(api: &ApiState) {
    api.inbox.announce(|| Event::Drain);
    let (me, map) = (api.me, api.control.map());
    // A successor may need this node's vote, so it is not enough to have stepped down.
    let is_done = |replica: &ReplicaStatus| {
        let is_lone = map.group(replica.kernel).is_some_and(|group| group.holders().eq([me]));
        is_lone || replica.leader.is_some_and(|id| id != me)
    };
    while !api.control.generations().is_sealed() && !api.inbox.status().await.iter().all(is_done) {
        sleep(HANDOVER_POLL).await;
    }
}

/// Gives open requests time to end, and then cuts them short. It keeps doing so, since some take several operations.
async fn dismiss_clients(api: &ApiState) -> ! {
    sleep(FAREWELL_LIMIT).await;
    loop {
        api.inbox.announce(|| Event::Farewell);
        sleep(HANDOVER_POLL).await;
    }
}

fn cannot_listen(whom: &'static str, address: &str) -> impl FnOnce(io::Error) -> StartError {
    move |error| StartError::Listen { whom, address: address.to_owned(), error }
}

impl StartError {
    /// Whether the node would fail in the same way again, until an operator changes its settings or its files.
    pub fn is_permanent(&self) -> bool {
        match self {
            Self::Settings(_) | Self::Trust(_) | Self::Sandbox(_) => true,
            Self::Refused(_) | Self::Dismissed(_) => true,
            Self::Listen { .. } | Self::Again | Self::System(_) => false,
            Self::Storage(error) => {
                use FolderError::{Foreign, Nameless};
                matches!(error.downcast_ref(), Some(Foreign(..) | Nameless(_)))
                    || matches!(error.downcast_ref(), Some(LogError::Damaged(..)))
            }
        }
    }

    pub(crate) fn storage(error: impl std::error::Error + Send + Sync + 'static) -> Self {
        Self::Storage(Box::new(error))
    }
}
