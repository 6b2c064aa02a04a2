//! A server's life: starting its parts in order, and stopping in a way that costs clients least.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use crank_kernel::{KernelId, Optimize, Sandbox};
use crank_node::{Config, Event, ReplicaStatus, Shards};
use crank_storage::{Folder, Identity, OnDamage};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::archives::Archives;
use crate::catalog::Catalog;
use crate::crash::abort_on_panic;
use crate::desk::Desk;
use crate::driver::{Driver, Hands};
use crate::http::{self, Door, Guard, Phase};
use crate::inbox::Inbox;
use crate::log_writer::LogWriter;
use crate::metrics::Metrics;
use crate::peer::Peers;
use crate::runs::Runs;
use crate::{Settings, listen};

/// A handover takes a few round trips. When the whole cluster stops, no one will take over at all.
const HANDOVER_LIMIT: Duration = Duration::from_secs(1);
/// For the requests in progress to get their answers.
const FAREWELL_LIMIT: Duration = Duration::from_secs(1);
const LOG_CLOSE_LIMIT: Duration = Duration::from_secs(5);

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
    if !settings.peers.contains_key(&settings.me) {
        return Err(StartError::Settings(format!("node {} is not among the peers", settings.me)));
    }
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(settings.threads.io).thread_name("io").enable_all();
    let runtime = runtime.build()?;
    let served = runtime.block_on(live(settings));
    runtime.shutdown_background();
    served
}

async fn live(mut settings: Settings) -> Result<(), StartError> {
    let (me, shape) = (settings.me, settings.shape());
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;

    // The folder comes before the ports: of two copies of one node, it is what the second is told.
    let identity =
        Identity { cluster: shape.membership(), node: me, settings: shape.kernel.clone() };
    let folder = Folder::open(&settings.data_dir, &identity).map_err(StartError::storage)?;
    let peer_listener = bind("peers", &settings.peer_listen).await?;
    let http_listener = bind("clients", &settings.http_listen).await?;
    let url = default_url(http_listener.local_addr()?, &settings.peers[&me]);
    let url = settings.urls.entry(me).or_insert(url).clone();

    let (door, log) = start(settings, &folder, peer_listener)?;
    tracing::info!("node {me} of {shape} serves clients at {url}");
    let clients = tokio::spawn(http::serve(http_listener, Arc::clone(&door)));

    tokio::select! {
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    tracing::info!("stopping: handing over");
    door.phase.send_replace(Phase::Draining);
    let _ = timeout(HANDOVER_LIMIT, hand_over(&door)).await;
    door.phase.send_replace(Phase::Closing);
    let _ = timeout(FAREWELL_LIMIT, clients).await;
    let _ = timeout(LOG_CLOSE_LIMIT, log.close()).await;
    tracing::info!("stopped");
    // Other threads use the folder until the process ends, so its lock must last as long.
    std::mem::forget(folder);
    Ok(())
}

/// Reads the log, and starts the node and all that works for it.
fn start(
    settings: Settings,
    folder: &Folder,
    peer_listener: TcpListener,
) -> Result<(Arc<Door>, LogWriter), StartError> {
    let (me, boot, placement) = (settings.me, rand::random(), settings.shape().placement());
    let hosted: Vec<KernelId> = placement.hosted_by(me).collect();
    // A lone replica has no peer to get back what a damaged log has lost.
    let on_damage = if settings.replicas > 1 { OnDamage::SetAside } else { OnDamage::Refuse };
    let (log, mut saved) = folder.open_log(&hosted, on_damage).map_err(StartError::storage)?;
    // Not before: reading a damaged log can panic, which storage catches and recovers from.
    abort_on_panic();
    let sandbox =
        Sandbox::new(Optimize::Speed).map_err(|fault| StartError::Sandbox(fault.to_string()))?;

    let shards = Shards::new(&placement, me, settings.threads.shards.min(hosted.len()).max(1));
    let (inbox, mail) = Inbox::new(shards.clone());
    let metrics = Arc::new(Metrics::default());
    let (archives, histories) =
        Archives::start(&settings, &placement, folder, &sandbox, &inbox, &metrics)?;
    let log = LogWriter::start(log, folder.space(), inbox.clone(), Arc::clone(&metrics))?;
    let runs = Runs::start(&hosted, settings.threads.runs, &inbox)?;
    let desk = Arc::new(Desk::new(&settings, inbox.clone()));
    let peers =
        Peers::start(&settings, boot, peer_listener, inbox.clone(), desk, Arc::clone(&metrics));

    let hands = Arc::new(Hands {
        log: log.clone(),
        runs,
        archives,
        peers: Arc::clone(&peers),
        inbox: inbox.clone(),
    });
    let (timing, mut limits) = (settings.timing, settings.limits);
    limits.operations = limits.operations.div_ceil(mail.len());
    for (shard, mail) in shards.iter().zip(mail) {
        let logs =
            saved.extract_if(.., |&kernel, _| shards.of_kernel(kernel) == shard.index).collect();
        let config = Config { me, boot, placement: placement.clone(), shard, timing, limits };
        Driver::start(config, logs, mail, Arc::clone(&hands), Arc::clone(&metrics))?;
    }

    let door = Door {
        guard: Guard::default(),
        catalog: Catalog::new(&settings, &placement, inbox.clone()),
        urls: settings.urls.clone().into(),
        phase: watch::Sender::new(Phase::Open),
        deploying: tokio::sync::Mutex::default(),
        settings,
        placement,
        inbox,
        peers,
        histories,
        metrics,
    };
    Ok((Arc::new(door), log))
}

/// Returns once other nodes lead all that this one did.
async fn hand_over(door: &Door) {
    let me = door.settings.me;
    door.inbox.announce(|| Event::Drain);
    if door.settings.replicas == 1 {
        return;
    }
    // A successor may need this node's vote, so it is not enough to have stepped down.
    let led_elsewhere = |replica: &ReplicaStatus| replica.leader.is_some_and(|id| id != me);
    while !door.inbox.status().await.iter().all(led_elsewhere) {
        sleep(Duration::from_millis(10)).await;
    }
}

async fn bind(whom: &'static str, address: &str) -> Result<TcpListener, StartError> {
    let failed = |error| StartError::Listen { whom, address: address.to_owned(), error };
    listen::bind(address).await.map_err(failed)
}

/// A node that listens on every address is taken to be known to clients as it is to its peers.
fn default_url(listening: SocketAddr, peer_address: &str) -> String {
    match peer_address.rsplit_once(':') {
        Some((host, _)) if listening.ip().is_unspecified() => {
            format!("http://{host}:{}", listening.port())
        }
        _ => format!("http://{listening}"),
    }
}

impl StartError {
    pub(crate) fn storage(error: impl std::error::Error + Send + Sync + 'static) -> Self {
        Self::Storage(Box::new(error))
    }
}
