//! What becomes of this node's history beyond its own disk: who signs it, and where it is carried.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use crank_control::{Fact, Map};
use crank_kernel::{KernelId, Time};
use crank_node::{NodeId, ReplicaState};
use crank_storage::{
    Archive, ArchiveConfig, KEY_FILE, ObjectStore, Reader, Scrub, SharedStore, Signer, Store,
    StoreError, Tuning, Uploader, UploaderError, former_places,
};
use futures_util::future::join_all;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};
use tokio::task::{JoinHandle, JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};
use tracing::Level;

use crate::cluster::desk::{Question, Response};
use crate::http::ApiState;
use crate::inherited::Inherited;
use crate::runtime::hands::Hands;
use crate::runtime::pacer::Budget;
use crate::store_notes::StoreNotes;
use crate::succession::own_whereabouts;
use crate::tail_sending::{StandIns, is_sender, keep_sending};
use crate::timeouts::custody::{BUCKET_ID_LIFE, MAP_PATIENCE, PACKING_TIME, ROUND};
use crate::{Settings, StartError, privacy};

/// The map's note of the shared store's id.
pub const STORE_NOTE: &str = "store";

/// Uploaders at work at once. Each holds a thread and a whole file.
static TRIPS: Semaphore = Semaphore::const_new(8);

/// What a server is told about its history.
#[derive(Debug, Clone, Default)]
pub struct Archiving {
    /// The cluster's shared store: an `s3://` URL, or a folder that all nodes have.
    pub store: Option<String>,
    /// The file that holds the key with which history is signed, if not in the data folder.
    pub signing_key: Option<PathBuf>,
    /// An export that a new cluster is to go on from.
    pub restore: Option<String>,
    /// The restore is a drill, which neither asks nor stops the cluster that the export is from.
    pub is_drill: bool,
    /// Sizes and paces.
    pub tuning: Tuning,
}

/// What all of a node's archives have in common.
#[derive(Clone)]
pub struct Custody {
    pub node: NodeId,
    pub signer: Signer,
    shared: Option<SharedStore>,
    /// Where that lay before it was moved.
    former: Vec<SharedStore>,
    pub stand_ins: Arc<StandIns>,
}

/// What one replica does at the shared store.
struct Trip {
    uploader: Uploader,
    scrub: Scrub,
    /// Whether its last round failed.
    has_failed: bool,
    /// Holds the task that sends the newest batches meanwhile.
    _tail: JoinSet<()>,
}

/// Whether the store is ready to be written, once that has been tried.
type Prepared = Option<Result<(), StoreError>>;

impl Custody {
    /// The shared store is not asked anything yet: a node must start while that is down.
    pub fn open(settings: &Settings, node: NodeId, map: &Map) -> Result<Self, StartError> {
        let (shared, former) = stores(settings, map)?;
        let key = settings.archiving.signing_key.clone();
        let key = key.unwrap_or_else(|| settings.data_dir.join(KEY_FILE));
        let signer = Signer::from_file(node, &key).map_err(|error| {
            StartError::Settings(format!("cannot keep a signing key in {}: {error}", key.display()))
        })?;
        Ok(Self { node, signer, shared, former, stand_ins: Arc::default() })
    }

    /// A kernel's archive, and a reader of it.
    pub fn archive(&self, config: ArchiveConfig, store: Arc<dyn Store>) -> (Archive, Reader) {
        let shared = self.shared_for(config.kernel).map(|shared| shared.kernel(config.kernel));
        let reader = Reader::new(config.kernel, config.settings.clone(), Arc::clone(&store));
        let archive = Archive::new(config, store).signing(self.signer.clone());
        match shared {
            Some(shared) => (archive.sharing(Arc::clone(&shared)), reader.sharing(shared)),
            None => (archive, reader),
        }
    }

    /// The same, but without the shared store unless a new cluster's map names it and it is ready to be written.
    pub fn for_restore(&self, settings: &Settings, map: &Map) -> Self {
        let is_ready = |it: &SharedStore| {
            map.generation().number == 0
                && it.id().is_some()
                && prepare_store(settings, map, it).is_ok()
        };
        Self { shared: self.shared.clone().filter(is_ready), ..self.clone() }
    }

    pub fn store(&self) -> Option<&SharedStore> {
        self.shared.as_ref()
    }

    /// Whether history is also kept off this node's disk.
    pub fn has_shared_store(&self) -> bool {
        self.shared.is_some()
    }

    /// The control plane's history is of no use without its cluster, and stays on its disks.
    fn shared_for(&self, kernel: KernelId) -> Option<&SharedStore> {
        self.shared.as_ref().filter(|shared| kernel.0 < shared.settings().kernels)
    }
}

/// The shared store, and the same at each place where it lay before.
type Stores = (Option<SharedStore>, Vec<SharedStore>);

fn stores(settings: &Settings, map: &Map) -> Result<Stores, StartError> {
    let (shared, mut former) = (shared_store(settings, map)?, Vec::new());
    if let (Some(shared), Some(place)) = (&shared, &settings.archiving.store) {
        let warn = |error: &_| tracing::warn!("cannot tell where the shared store was: {error}");
        let places = former_places(&settings.data_dir, place).inspect_err(warn);
        let stores = places.into_iter().flatten().flat_map(ObjectStore::on_demand);
        former.extend(stores.map(|store| shared.at(store)));
    }
    Ok((shared, former))
}

pub fn shared_store(settings: &Settings, map: &Map) -> Result<Option<SharedStore>, StartError> {
    let Some(location) = settings.archiving.store.clone() else { return Ok(None) };
    let id_life = if location.contains("://") { BUCKET_ID_LIFE } else { Duration::ZERO };
    let store = ObjectStore::on_demand(location.clone())
        .and_then(|own| Inherited::of(map).store().added_to(own, &location));
    let store = store.map_err(StartError::storage)?;
    let shared = SharedStore::new(store, map.charter().to_string(), settings.kernel.clone());
    store_id(map).into_iter().for_each(|id| shared.expect(id));
    Ok(Some(shared.trusting_id_for(id_life).of_generation(map.generation().number)))
}

/// Claims the store for a cluster that is being founded, if it can be reached, and gives the note that says so.
pub fn claim_store(settings: &Settings, map: &Map) -> Result<Option<Fact>, StartError> {
    let claimed = shared_store(settings, map)?.map(|shared| prepare_store(settings, map, &shared));
    let warn = |error: &_| tracing::warn!("cannot use the shared store yet: {error}");
    Ok(claimed.and_then(|id| id.inspect_err(warn).ok()).map(|id| note_store(&id)))
}

fn note_store(id: &str) -> Fact {
    Fact::Note(STORE_NOTE.into(), Some(id.to_owned().into()))
}

pub fn store_id(map: &Map) -> Option<&str> {
    str::from_utf8(map.note(STORE_NOTE)?).ok()
}

/// Whether the cluster has given its store up: none of the nodes that would keep its notes has one.
pub async fn has_no_store(api: &ApiState) -> bool {
    let lacks_it = async |node| {
        let answer = api.peers.ask(node, Question::HasStore, MAP_PATIENCE).await;
        matches!(answer, Some(Response::HasStore(false)))
    };
    let map = api.control.map();
    let nodes = map.group(KernelId(0)).into_iter().flat_map(|it| it.holders());
    join_all(nodes.filter(|&it| it != api.me).map(lacks_it)).await.into_iter().all(|it| it)
}

/// Sees that the map names a store, and that this node expects that one. Says each time whether uploaders may set out.
///
/// They do not wait for the control plane: history is safer in a store that is not agreed on than in none.
async fn settle_store(api: Arc<ApiState>, shared: SharedStore, prepared: watch::Sender<Prepared>) {
    loop {
        if store_id(&api.control.map()).is_none() {
            // This copy may only be old.
            let _ = timeout(MAP_PATIENCE, api.control.amend(|_| Ok(Vec::new()))).await;
        }
        store_id(&api.control.map()).into_iter().for_each(|id| shared.expect(id));
        let (held, place) = (Arc::clone(&api), shared.clone());
        let found =
            spawn_blocking(move || prepare_store(&held.settings, &held.control.map(), &place));
        let found = found.await.expect("a panic ends the process");
        prepared.send_replace(Some(found.clone().map(drop)));
        match found {
            Ok(_) if shared.id().is_some() => return,
            Ok(id) => {
                let note = |map: &Map| {
                    Ok(store_id(map).is_none().then(|| note_store(&id)).into_iter().collect())
                };
                if api.control.amend(note).await.is_ok() {
                    continue;
                }
            }
            Err(_) => {}
        }
        sleep(ROUND).await;
    }
}

/// Makes the store ready for this node to write to, and returns its id. Only a node that knows of no store may
/// claim the place: to any other, an empty place means that its store is away.
fn prepare_store(
    settings: &Settings,
    map: &Map,
    shared: &SharedStore,
) -> Result<String, StoreError> {
    let location = settings.archiving.store.as_ref().expect("it has a store");
    let id = match shared.id() {
        Some(id) => id.to_owned(),
        None => {
            Inherited::of(map).store().write(location)?;
            ObjectStore::create(location).and_then(|_| shared.claim())?
        }
    };
    if settings.security.join_secret.is_some() && !location.contains("://") {
        // It must be the store that is closed, and not its mount point.
        shared.confirm()?;
        privacy::close_shared(location.as_ref())?;
    }
    Ok(id)
}

/// Sees that the store has its [small files](StoreNotes). A few nodes are enough, and those of the first kernel archive anyway.
async fn keep_notes(api: Arc<ApiState>, shared: SharedStore) {
    let mut notes = StoreNotes::default();
    loop {
        sleep(ROUND).await;
        let (map, shared, api) = (api.control.map(), shared.clone(), Arc::clone(&api));
        if map.group(KernelId(0)).is_some_and(|it| it.holds(api.me)) {
            let round = spawn_blocking(move || {
                notes.round(&shared, &map, || own_whereabouts(&api));
                notes
            });
            let Ok(returned) = round.await else { return };
            notes = returned;
        }
    }
}

/// Sends an uploader on a round for each replica here, every second, unless it is still on the last.
pub async fn carry_history(api: Arc<ApiState>, hands: Arc<Hands>) {
    let Some(shared) = api.custody.shared.clone() else { return };
    let (settled, prepared) = watch::channel(None);
    tokio::spawn(settle_store(Arc::clone(&api), shared.clone(), settled));
    tokio::spawn(keep_notes(Arc::clone(&api), shared));
    let mut trips = BTreeMap::<KernelId, JoinHandle<Box<Trip>>>::new();
    loop {
        sleep(ROUND).await;
        let Some(prepared) = prepared.borrow().clone() else { continue };
        // What a halted replica holds may be wrong. Any other has only what a majority has agreed on.
        let mut replicas = api.inbox.status().await;
        replicas.retain(|replica| replica.state != ReplicaState::Halted);
        trips.retain(|&kernel, trip| {
            !trip.is_finished() || replicas.iter().any(|it| it.kernel == kernel)
        });
        for replica in replicas {
            let kernel = replica.kernel;
            let (Some(shared), Some(local)) =
                (api.custody.shared_for(kernel), api.histories.get(kernel))
            else {
                continue;
            };
            let trip = match trips.remove(&kernel) {
                Some(trip) if !trip.is_finished() => {
                    trips.insert(kernel, trip);
                    continue;
                }
                Some(trip) => trip.await.expect("a panic ends the process"),
                None => {
                    let local_batches = api.settings.archiving.tuning.local_batches;
                    let uploader = Uploader::new(&local, shared.clone(), local_batches);
                    let uploader = uploader.moved_from(api.custody.former.clone());
                    let mut tail = JoinSet::new();
                    tail.spawn(keep_sending(Arc::clone(&api), kernel, uploader.tail_sender()));
                    Box::new(Trip {
                        uploader,
                        scrub: Scrub::new(&local, shared),
                        has_failed: false,
                        _tail: tail,
                    })
                }
            };
            // A follower that lags would find all of its own batches in the store, and call that up to date.
            let is_level = api.inbox.inspect(kernel, move |node| node.is_level(kernel)).await;
            let sends = is_sender(api.me, replica.leader) || api.custody.stand_ins.contains(kernel);
            let duty = (sends, replica.leader.is_some() && is_level);
            let (api, hands, prepared) = (Arc::clone(&api), Arc::clone(&hands), prepared.clone());
            let round = async move {
                let _turn = TRIPS.acquire().await;
                let round =
                    spawn_blocking(move || go_round(trip, kernel, duty, prepared, &api, &hands));
                round.await.expect("a panic ends the process")
            };
            trips.insert(kernel, tokio::spawn(round));
        }
    }
}

fn go_round(
    mut trip: Box<Trip>,
    kernel: KernelId,
    (leads, is_level): (bool, bool),
    prepared: Result<(), StoreError>,
    api: &ApiState,
    hands: &Hands,
) -> Box<Trip> {
    let (uploader, had_failed) = (&mut trip.uploader, trip.has_failed);
    let before = uploader.stored();
    let began = Time(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
    // A leader whose tail is damaged resigns, and its successor sends one.
    let tail = api.inbox.inspect(kernel, move |node| node.tail(kernel).unwrap_or_default());
    let tail = || Handle::current().block_on(tail);
    let is_awaited = || TRIPS.available_permits() == 0;
    let budget = Budget { share: 0.0, time: PACKING_TIME };
    let round = |()| budget.spend(is_awaited, || uploader.round(leads, tail));
    let result = prepared.map_err(Into::into).and_then(round);
    // A round that reports an old gap has still sent all that is new.
    let mut result = result.and(if is_level { uploader.mark_current(began) } else { Ok(()) });
    if uploader.stored() > before || uploader.has_compared() {
        hands.archives.order(kernel, uploader.order());
    }
    // A store that is away has been waited for once already.
    if leads && is_level && !matches!(result, Err(UploaderError::Store(_))) {
        let found = trip.scrub.round(began.0).unwrap_or_else(|error| {
            result = Err(error.into());
            Vec::new()
        });
        for rot in found {
            trip.uploader.note_damage(&rot);
            api.metrics.archive_damage.add(1);
            let words = format!(
                "the shared store is damaged: {rot}; put that back from an export or an earlier version"
            );
            api.metrics.remark(kernel, "store_damaged", Level::ERROR, &words);
        }
    }
    api.metrics.archive_failures.add(result.is_err().into());
    match &result {
        Err(error) if !had_failed => {
            let words =
                format!("cannot archive to the shared store, and will keep trying: {error}");
            api.metrics.remark(kernel, "store_failed", Level::WARN, &words);
        }
        Ok(()) if had_failed => {
            api.metrics.remark(
                kernel,
                "store_back",
                Level::INFO,
                &"archives to the shared store again",
            );
        }
        _ => {}
    }
    trip.has_failed = result.is_err();
    trip
}
