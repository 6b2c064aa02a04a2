//! Keeps a cluster from serving beside the one that it follows.
//!
//! A restore, and a recovery that names dead nodes, first make sure that those neither listen at their addresses nor
//! answer through [their store](Succession). The successor then says in that store that the old generation has ended.
//! It also keeps calling the old addresses, and a restore is refused if neither way could reach them.
//! A node that comes back [waits for that news](crate::cluster::join::clearance),
//! and seals itself. A drill does none of this.

use std::path::Path;
use std::sync::Arc;
use std::{fs, mem};

use crank_control::Map;
use crank_kernel::Hash;
use crank_node::NodeId;
use crank_storage::{Heeds, Liveness, ObjectStore, StoreError, Succession, Whereabouts};
use crank_trust::JoinSecret;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::cluster::control::Control;
use crate::cluster::trust;
use crate::given_up::{self, GivenUp};
use crate::http::ApiState;
use crate::peer::handshake::{self, Greeting};
use crate::peer::{HANDSHAKE_LIMIT, connect, within};
use crate::timeouts::custody::ROUND;
use crate::timeouts::succession::{ANNOUNCE_PAUSE, ANSWER_LIMIT, CALLING_PAUSE, CALLING_TIME};
use crate::{Settings, restoring};

/// In a data folder, the hash of its authority's certificate.
const AUTHORITY_FILE: &str = "authority";

/// The most successors that a restore follows from its export's cluster.
const SUCCESSORS_MAX: usize = 64;

/// The word that one cluster has taken another's place. Each is named as its store has it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Notice {
    pub old: String,
    pub new: String,
    /// The caller's. After a recovery both names are the same.
    pub generation: u32,
}

impl Notice {
    /// Whether it is for the generation of this map.
    pub fn ends(&self, map: &Map) -> bool {
        self.old == map.charter().to_string()
            && (self.new != self.old || map.generation().number < self.generation)
    }
}

/// Where the generation of this map runs.
pub fn whereabouts(map: &Map, store: Option<String>, heeds: Option<Heeds>) -> Whereabouts {
    let own = Whereabouts {
        cluster: map.charter().to_string(),
        ancestor: restoring::ancestor(map),
        generation: map.generation().number,
        store,
        peers: map.nodes().map(|(_, member)| member.profile.peer.clone()).collect(),
        heeds: Some(heeds.unwrap_or(Heeds::Anybody)),
        predecessors: Vec::new(),
    };
    let dead = given_up::all(map).into_iter().map(|GivenUp { generation, peers, .. }| {
        Whereabouts { generation, store: None, peers, ..own.clone() }
    });
    Whereabouts {
        predecessors: restoring::predecessors(map).into_iter().chain(dead).collect(),
        ..own
    }
}

/// Whom the nodes that have a join secret believe.
pub fn heeds_of(secret: &JoinSecret) -> Heeds {
    Heeds::Authority(Hash::of(secret.authority()).to_string())
}

/// Notes that in a data folder, for a restore that has nothing else. A node must start on a full disk, so this may fail.
pub fn note_authority(folder: &Path, secret: &JoinSecret) {
    let (path, hash) = (folder.join(AUTHORITY_FILE), Hash::of(secret.authority()).to_string());
    if fs::read_to_string(&path).ok().as_ref() != Some(&hash) {
        _ = fs::write(path, hash);
    }
}

/// Whom the node of a data folder believes, unless its cluster is open. Without that note, it is no known authority.
pub fn heeds_of_folder(folder: &Path, map: &Map) -> Option<Heeds> {
    let noted = fs::read_to_string(folder.join(AUTHORITY_FILE)).ok();
    let is_secure = map.nodes().any(|(_, it)| it.profile.url.starts_with("https:"));
    noted.or(is_secure.then(String::new)).map(Heeds::Authority)
}

/// Those of a running node's generation.
pub fn own_whereabouts(api: &ApiState) -> Whereabouts {
    let heeds = api.trust.as_deref().map(|it| heeds_of(&it.secret));
    whereabouts(&api.control.map(), api.settings.archiving.store.clone(), heeds)
}

/// The first of these addresses at which something listens. A paused process does, and would confirm requests as it woke.
pub async fn first_listener<'a>(addresses: impl Iterator<Item = &'a str>) -> Option<&'a str> {
    let listens = async |address| {
        let connected = timeout(ANSWER_LIMIT, TcpStream::connect(address)).await;
        matches!(connected, Ok(Ok(_))).then_some(address)
    };
    join_all(addresses.map(listens)).await.into_iter().flatten().next()
}

/// Asks through a generation's store whether any of these nodes runs. It blocks.
pub fn ask_of(old: &Whereabouts, nodes: &[NodeId]) -> Result<Liveness, StoreError> {
    let Some(file) = succession_of(old)? else { return Ok(Liveness::Silent) };
    match nodes {
        [] => Ok(file.successor()?.map_or(Liveness::Silent, Liveness::Succeeded)),
        nodes => file.ask(Some(nodes.to_vec()), ANSWER_LIMIT),
    }
}

/// Ends the cluster that an export is from, and every one that has followed it since. Fails if one of them runs.
/// Gives them all, and then those that they had ended.
pub async fn take_over(
    settings: &Settings,
    first: Whereabouts,
    own: &Whereabouts,
) -> Result<Vec<Whereabouts>, String> {
    let (mut old, mut chain) = (first, Vec::<Whereabouts>::new());
    while chain.len() < SUCCESSORS_MAX {
        let others = old.peers.iter().filter(|it| !own.peers.contains(it));
        if let Some(address) = first_listener(others.map(|it| settings.dial(it))).await {
            return Err(format!(
                "{} is not dead: something listens at {address}. If that is none of its nodes, \
                 delete {} from the export",
                old.cluster,
                Whereabouts::FILE
            ));
        }
        check_can_be_told(&old, own)?;
        let (asked, successor) = (old.clone(), own.clone());
        let found = spawn_blocking(move || end_if_dead(&asked, &successor));
        chain.push(old.clone());
        match found.await.expect("it does not panic") {
            Ok(Liveness::Alive(node)) => {
                return Err(format!(
                    "{} is not dead: its node {node} answers through its store",
                    old.cluster
                ));
            }
            Ok(Liveness::Succeeded(next)) if !chain.contains(&next) => {
                old = next;
                continue;
            }
            Ok(_) => {}
            Err(error) => tracing::warn!(
                "cannot ask the store of {} whether that cluster is dead, and will tell it of \
                 this one once it can: {error}",
                old.cluster
            ),
        }
        // The last may have no store, through which a further restore would find this cluster.
        if let [.., before, last] = &chain[..] {
            let (before, last, own) = (before.clone(), last.clone(), own.clone());
            let pass_on =
                move || succession_of(&before)?.map(|it| it.pass_on(&last, &own)).transpose();
            let _ = spawn_blocking(pass_on).await;
        }
        return Ok(with_predecessors(chain));
    }
    Err(format!("it has had over {SUCCESSORS_MAX} successors; restore a later export"))
}

/// Fails if an old node could come back at its address, and hear neither from a store nor from this cluster.
fn check_can_be_told(old: &Whereabouts, own: &Whereabouts) -> Result<(), String> {
    if old.store.is_some() || old.peers.iter().all(|it| own.peers.contains(it)) {
        return Ok(());
    }
    let why = match &old.heeds {
        None => {
            "are of format 7, and do not wait for its call. Move their data folders away for good"
        }
        Some(Heeds::Authority(_)) if old.heeds != own.heeds => {
            "believe only their own authority. Give the new seeds its files, or else move the old \
             data folders away for good"
        }
        Some(_) => return Ok(()),
    };
    Err(format!(
        "nothing could stop {} from coming back beside this cluster: its nodes have no shared \
         store, and {why} and delete {} from the export",
        old.cluster,
        Whereabouts::FILE
    ))
}

fn with_predecessors(mut chain: Vec<Whereabouts>) -> Vec<Whereabouts> {
    let earlier = Vec::from_iter(chain.iter_mut().flat_map(|it| mem::take(&mut it.predecessors)));
    for cluster in earlier {
        if !chain.contains(&cluster) {
            chain.push(cluster);
        }
    }
    chain
}

fn end_if_dead(old: &Whereabouts, successor: &Whereabouts) -> Result<Liveness, StoreError> {
    let Some(file) = succession_of(old)? else { return Ok(Liveness::Silent) };
    match file.ask(None, ANSWER_LIMIT)? {
        Liveness::Silent => file.end_if_silent(successor),
        other => Ok(other),
    }
}

/// Nothing if the generation had no store. Fails if its store is not at its place.
fn succession_of(old: &Whereabouts) -> Result<Option<Succession>, StoreError> {
    let Some(place) = &old.store else { return Ok(None) };
    Succession::of(&old.cluster, ObjectStore::on_demand(place.clone())?).map(Some)
}

/// Tells the stores of all earlier generations that they have ended, however long that takes.
pub async fn announce(api: Arc<ApiState>, first_store: Option<String>) {
    let (map, own) = (api.control.map(), own_whereabouts(&api));
    let store_of = |number| first_store.as_deref().map(|it| crate::store_of(it, number));
    let earlier = (0..own.generation).map(|generation| Whereabouts {
        generation,
        store: store_of(generation),
        ..own.clone()
    });
    let mut untold = Vec::from_iter(restoring::predecessors(&map).into_iter().chain(earlier));
    while !untold.is_empty() {
        let own = own.clone();
        let tell = move |old: &_| succession_of(old)?.map_or(Ok(()), |it| it.end(&own));
        let round = spawn_blocking(move || {
            untold.retain(|old| tell(old).is_err());
            untold
        });
        let Ok(left) = round.await else { return };
        untold = left;
        sleep(ANNOUNCE_PAUSE).await;
    }
}

/// Tells whatever node comes back at an address of the clusters that this one has followed, or of the nodes that it has given up.
/// A secure cluster's nodes believe only those that have the authority's key. In an open one the seeds call, and the control
/// kernel's voters, since the seeds may be among the dead.
pub async fn call_on_predecessors(api: Arc<ApiState>, own_address: String) {
    let (map, trust) = (api.control.map(), api.trust.as_deref());
    let is_caller = |map: &Map| match trust {
        Some(trust) => trust.is_issuer(),
        None => {
            api.settings.seeds.contains(&own_address)
                || map.group(map.control()).is_some_and(|it| it.holds(api.me))
        }
    };
    let tell = async |address: &str, notice: &Greeting, trust| {
        let tcp = within(CALLING_PAUSE, connect(api.settings.dial(address))).await?;
        let said = async { handshake::say(&mut trust::apply(trust, tcp).await?, notice).await };
        within(HANDSHAKE_LIMIT, said).await
    };
    let call_on = async |address: String, (old, since_ms, may_be_open): (String, u64, bool)| {
        let (new, generation) = (map.charter().to_string(), map.generation().number);
        let notice = Greeting::Succeeds(Notice { old, new, generation });
        while crank_trust::now_ms() < since_ms + CALLING_TIME.as_millis() as u64 {
            let map = api.control.map();
            let is_due = is_caller(&map) && map.nodes().all(|(_, it)| it.profile.peer != address);
            // Nobody is there, as a rule.
            let call = async {
                let has_failed = is_due && tell(&address, &notice, trust).await.is_err();
                has_failed && may_be_open && tell(&address, &notice, None).await.is_ok()
            };
            tokio::join!(call, sleep(CALLING_PAUSE));
        }
    };
    let restored = restoring::predecessors(&map).into_iter().map(|it| {
        let may_be_open = trust.is_some() && it.heeds == Some(Heeds::Anybody);
        (it.peers, (it.cluster, restoring::restored_at_ms(&map), may_be_open))
    });
    let dead = given_up::all(&map).into_iter();
    let dead = dead.map(|it| (it.peers, (map.charter().to_string(), it.time_ms, false)));
    let calls = restored
        .chain(dead)
        .flat_map(|(peers, call)| peers.into_iter().map(move |address| (address, call.clone())));
    join_all(calls.map(|(address, call)| call_on(address, call))).await;
}

/// Answers questions in the store, and keeps the cluster's whereabouts there. Returns only if this node must exit, and says why.
pub async fn watch(api: Arc<ApiState>) -> String {
    let Some(shared) = api.custody.store() else { return std::future::pending().await };
    let mut written = None;
    loop {
        let (map, me, shared) = (api.control.map(), api.me, shared.clone());
        // A few nodes are enough, and those of the first kernel archive anyway.
        let writes = map.group(crank_kernel::KernelId(0)).is_some_and(|it| it.holds(me));
        let own = writes.then(|| own_whereabouts(&api));
        // The uploaders report a store that fails.
        let round = spawn_blocking(move || {
            if own != written && own.iter().all(|it| it.write(&shared.root()).is_ok()) {
                written = own;
            }
            (Succession::at(shared).attend(me), written)
        });
        let Ok((attended, now_written)) = round.await else { return std::future::pending().await };
        written = now_written;
        if let Ok(Some(successor)) = attended
            && let Some(why) = give_way(&api.control, &successor.cluster).await
        {
            return why;
        }
        sleep(ROUND).await;
    }
}

/// Seals this node, since another generation has taken the place of its own. Says why it must exit, if it must.
pub async fn give_way(control: &Arc<Control>, successor: &str) -> Option<String> {
    let sealing = Arc::clone(control);
    if let Ok(Err(error)) = spawn_blocking(move || sealing.generations().seal()).await {
        return Some(format!(
            "this generation has ended, and the disk does not save that: {error}"
        ));
    }
    dismissal(&control.map(), successor)
}

/// After a recovery the cluster is the same, and the node waits to hear from one of its peers.
pub fn dismissal(map: &Map, successor: &str) -> Option<String> {
    (map.charter().to_string() != successor).then(|| {
        format!(
            "this cluster was restored as {successor}, and must not serve beside that. This \
             node's data is intact, and `crank recover --from` can read it"
        )
    })
}
