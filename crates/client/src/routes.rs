//! Which node to ask.
//!
//! Any node answers for any actor, so these routes only save a hop: they may be stale or missing
//! without harm. They are refreshed in the background, and no request ever waits for that. A node that has had to
//! forward a request also [names the leader](crate::referrals).
//!
//! A client's own site is that of the first address that it was given. Where any node would do, it asks one there, unless one there
//! has lately failed. That also takes it round a cut between its site and a leader's.
//!
//! An address is used only once it has answered for this cluster. From behind a tunnel or a proxy, the
//! advertised ones may lead nowhere, or to another cluster.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crank_abi::{Address, VatRule};
use parking_lot::RwLock;
use rand::seq::IteratorRandom;
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::Endpoint;
use crate::api::{Apps, Cluster, Problem};
use crate::informants::Informants;
use crate::link::{Link, Shared};
use crate::metronome::Metronome;
use crate::probe::{Probe, Stragglers};

/// Leaders also move without any error that would tell us, since the old one forwards.
const REFRESH_PERIOD: Duration = Duration::from_secs(3);
/// However many requests fail, the cluster is asked about itself no more often than this.
const REFRESH_GAP: Duration = Duration::from_millis(150);
/// A node that takes longer than this to describe the cluster is passed over. The next has twice as long.
const REFRESH_LIMIT_MIN: Duration = Duration::from_secs(2);
const REFRESH_LIMIT_MAX: Duration = Duration::from_secs(30);

/// On some networks the first packet to a machine is seconds late, and so is the first after half a minute. So a client probes
/// the likely successors of a leader this often, if it has sent that leader so many requests meanwhile.
const WARM_PERIOD: Duration = Duration::from_secs(12);
const WARM_ATTEMPTS_MIN: u64 = 500;

#[derive(Debug)]
pub(crate) struct Routes {
    table: RwLock<Table>,
    shared: Arc<Shared>,
    /// Set if an address that was given has answered late, and for another cluster.
    mixed: OnceLock<Problem>,
}

#[derive(Debug, Default)]
struct Table {
    /// The nodes that we were given, then those that they told us of.
    links: Vec<Arc<Link>>,
    /// Those whose ids are known. One that was down may be back before the next refresh.
    nodes: HashMap<u64, Arc<Link>>,
    /// The first that we were given.
    first: Option<Arc<Link>>,
    /// Those in its site.
    near: Vec<Arc<Link>>,
    /// Where each kernel is, by its number.
    kernels: Vec<Hosts>,
    /// The names are the cluster's own, so the hash need not resist a chosen one.
    types: FxHashMap<String, VatRule>,
}

#[derive(Debug, Default)]
struct Hosts {
    leader: Option<Arc<Link>>,
    replicas: Vec<Arc<Link>>,
}

/// How much of its cluster a node has described.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum View {
    Wide,
    /// Too little to go by.
    Narrow,
}

impl Routes {
    /// Of the `given` addresses, at least one is `answering`.
    pub fn new(
        answering: &[(Endpoint, Probe)],
        given: &[Endpoint],
        packets_per_s: NonZeroU32,
    ) -> Self {
        assert!(!answering.is_empty(), "a client needs a node to start from");
        let shared = Shared::new(Metronome::new(packets_per_s));
        let (mut table, shared) = (Table::default(), Arc::new(shared));
        for (endpoint, probe) in answering {
            table.link_to(endpoint.clone(), &shared).accept(probe.clone());
        }
        for endpoint in given {
            table.link_to(endpoint.clone(), &shared);
        }
        table.first = given.first().map(|it| table.link_to(it.clone(), &shared));
        Self { table: RwLock::new(table), shared, mixed: OnceLock::new() }
    }

    /// Fails once the given addresses have turned out to be those of two clusters.
    pub fn check_cluster(&self) -> Result<(), Problem> {
        self.mixed.get().map_or(Ok(()), |problem| Err(problem.clone()))
    }

    pub async fn await_stragglers(self: Arc<Self>, stragglers: Stragglers) {
        if let Err(problem) = stragglers.agree().await {
            self.mixed.get_or_init(|| problem);
        }
    }

    /// The kernel that hosts an actor, if its type is in the list of apps.
    pub fn kernel_of(&self, actor: Address<'_>) -> Option<u32> {
        self.table.read().kernel_of(actor)
    }

    /// The best node for a kernel: its leader, another replica, or any. One that has gone quiet is the last
    /// choice, since any other forwards to whoever leads now. A node that has no replica must first search for that leader, so
    /// it is not asked merely because the kernel has none.
    ///
    /// After every third failure the leader is passed over. A node that is cut off from its peers but not from
    /// us would otherwise hold a request for as long as our routes name it.
    pub fn choose(&self, kernel: Option<u32>, failures: u32) -> Arc<Link> {
        if let Some(leaders) = self.shared.referrals.take() {
            self.table.write().follow(leaders);
        }
        let table = self.table.read();
        let hosts = kernel.and_then(|kernel| table.kernels.get(kernel as usize));
        let leader = hosts.and_then(|hosts| hosts.leader.as_ref());
        match leader.filter(|leader| failures % 3 != 2 && leader.is_responsive()) {
            Some(leader) => leader.clone(),
            // Our own site may be the one that is cut off.
            None => any_of(&table.near, |link| failures < 3 && link.is_responsive())
                .or_else(|| hosts?.replica())
                .unwrap_or_else(|| table.any()),
        }
    }

    /// Some node: one that is up, if any is.
    pub fn any(&self) -> Arc<Link> {
        self.table.read().any()
    }

    /// Has other nodes preferred for a while, if a problem may be the fault of the node that was asked or of its site.
    pub fn blame(&self, node: &Endpoint, problem: &Problem) {
        if problem.is_transient() && !matches!(problem.status, 202 | 429) {
            self.table
                .read()
                .links
                .iter()
                .filter(|it| it.endpoint() == node)
                .for_each(|it| it.note_failure());
        }
    }

    /// Has the routes refreshed soon.
    pub fn doubt(&self) {
        self.shared.doubted.notify_one();
    }

    pub async fn keep_fresh(self: Arc<Self>) {
        let (mut limit, mut informants) = (REFRESH_LIMIT_MIN, Informants::default());
        loop {
            sleep(REFRESH_GAP).await;
            // After the pause, so that a command which makes one call probes no further address.
            self.table.read().links.iter().for_each(|link| link.try_out());
            if self.table.read().all_leaders_are_up() {
                let _ = timeout(REFRESH_PERIOD, self.shared.doubted.notified()).await;
            }
            let informant = informants.choose(&self.table.read().links);
            let informant = informant.unwrap_or_else(|| self.any());
            let refreshed = timeout(limit, self.refresh(informant.endpoint())).await;
            limit = if refreshed.is_ok() {
                REFRESH_LIMIT_MIN
            } else {
                REFRESH_LIMIT_MAX.min(limit * 2)
            };
            if !matches!(refreshed, Ok(Ok(View::Wide))) {
                informants.dismiss(&informant);
                self.doubt();
            }
        }
    }

    pub async fn keep_warm(self: Arc<Self>) {
        let mut probes = JoinSet::new();
        loop {
            let successors = self.table.read().take_cold_successors();
            let spacing = WARM_PERIOD / (successors.len() as u32 + 1);
            for node in successors {
                probes.spawn(async move { Probe::of(&node, WARM_PERIOD).await.is_ok() });
                sleep(spacing).await;
                while probes.try_join_next().is_some() {}
            }
            sleep(spacing).await;
        }
    }

    /// Takes the routes that one node knows.
    pub async fn refresh(&self, from: &Endpoint) -> Result<View, Problem> {
        let leaders = async { fetch(from, "/v1/cluster").await.map(|it| self.take_up(it, from)) };
        // Apart from the leaders, since listing the apps can take longer while a kernel is down.
        let types = async {
            if let Ok(Apps { apps, .. }) = fetch(from, "/v1/apps").await {
                let rules = apps.iter().flat_map(|app| app.manifest.vat_rules());
                self.table.write().types.extend(rules);
            }
        };
        tokio::join!(leaders, types).0
    }

    fn take_up(&self, cluster: Cluster, from: &Endpoint) -> View {
        let mut table = self.table.write();
        // A node that is cut off finds all the others down, and its routes all lead to itself. One of two sites may serve alone.
        let sees_most = 2 * cluster.nodes.iter().filter(|node| node.up).count()
            > cluster.nodes.len()
            || (!cluster.sites.is_empty() && cluster.all_kernels().all(|it| it.leader.is_some()));
        if !sees_most && !table.kernels.is_empty() {
            return View::Narrow;
        }
        let (mut nodes, mut known, mut sites) = (HashMap::new(), HashMap::new(), Vec::new());
        for node in cluster.nodes {
            let Some(Ok(endpoint)) = node.url.map(|url| from.sibling(&url)) else { continue };
            let link = if node.up {
                Some(&*nodes.entry(node.id).or_insert(table.link_to(endpoint, &self.shared)))
            } else {
                table.links.iter().find(|link| *link.endpoint() == endpoint)
            };
            link.inspect(|link| link.set_stranded(sees_most && !node.up));
            known.extend(link.map(|link| (node.id, link.clone())));
            sites.extend(link.filter(|_| !node.site.is_empty()).map(|it| (it.clone(), node.site)));
        }
        let is_first = |link| table.first.as_ref().is_some_and(|first| Arc::ptr_eq(first, link));
        let own = sites.iter().find(|(link, _)| is_first(link)).map(|(_, site)| site);
        table.near = sites.iter().filter(|it| Some(&it.1) == own).map(|it| it.0.clone()).collect();
        let link = |node: u64| nodes.get(&node).cloned();
        let mut earlier = std::mem::take(&mut table.kernels).into_iter();
        let hosts = cluster.kernels.iter().map(|kernel| {
            let is_any_level = kernel.replicas.iter().any(|replica| replica.answers);
            let replicas = kernel.replicas.iter().filter(|it| it.answers || !is_any_level);
            let replicas = Vec::from_iter(replicas.filter_map(|replica| link(replica.node)));
            // A node that has just started misses many others, which we may know to be well.
            let is_well = |link: &Arc<Link>| link.is_up() && !link.is_silent();
            let earlier = earlier.next().filter(|it| it.leader.as_ref().is_some_and(is_well));
            let earlier = earlier.filter(|_| replicas.is_empty());
            earlier.unwrap_or(Hosts { leader: kernel.leader.and_then(link), replicas })
        });
        table.kernels = hosts.collect();
        table.nodes = known;
        View::Wide
    }
}

impl Hosts {
    /// One that answers, or else one that waits for a leader. If all have just been lost, as in a power cut, it is one that
    /// fails at once, until other nodes say that they can do better.
    fn replica(&self) -> Option<Arc<Link>> {
        let are_lost = || self.replicas.iter().all(|link| link.is_newly_lost());
        any_of(&self.replicas, Link::is_responsive)
            .or_else(|| any_of(&self.replicas, Link::is_healthy))
            .or_else(|| self.replicas.first().filter(|_| are_lost()).cloned())
    }
}

impl Table {
    fn follow(&mut self, leaders: impl IntoIterator<Item = (u32, u64)>) {
        for (kernel, leader) in leaders {
            if let Some(hosts) = self.kernels.get_mut(kernel as usize)
                && let Some(link) = self.nodes.get(&leader)
            {
                hosts.leader = Some(link.clone());
            }
        }
    }

    fn kernel_of(&self, actor: Address<'_>) -> Option<u32> {
        let vats = self.types.get(actor.actor_type).filter(|_| !self.kernels.is_empty())?;
        Some(vats.kernel_of(actor.id, self.kernels.len() as u32))
    }

    fn any(&self) -> Arc<Link> {
        // A site dies or is cut off as a whole, and each of its nodes may take long to say so.
        let doubts_site = self.near.iter().any(|link| link.recent_failure().is_some());
        let rank = |link: &&Arc<Link>| {
            let is_near = self.near.iter().any(|near| Arc::ptr_eq(near, link));
            (link.recent_failure(), is_near == doubts_site, rand::random::<u32>())
        };
        let best = self.links.iter().filter(|link| link.is_responsive()).min_by_key(rank).cloned();
        best.or_else(|| any_of(&self.links, Link::is_up)).unwrap_or_else(|| self.links[0].clone())
    }

    /// The nodes that have had no request since the last call, and follow a leader that has had many.
    fn take_cold_successors(&self) -> Vec<Endpoint> {
        let counts = self.links.iter().map(|link| (Arc::as_ptr(link), link.take_attempts()));
        let mut attempts: HashMap<_, _> = counts.collect();
        let is_busy = |link: &Arc<Link>| attempts[&Arc::as_ptr(link)] >= WARM_ATTEMPTS_MIN;
        let busy = Vec::from_iter(self.kernels.iter().filter(|it| it.leader.iter().any(is_busy)));
        let replicas = busy.into_iter().flat_map(|hosts| &hosts.replicas);
        let cold = replicas.filter(|link| attempts.remove(&Arc::as_ptr(link)) == Some(0));
        cold.map(|link| link.endpoint().clone()).collect()
    }

    fn all_leaders_are_up(&self) -> bool {
        // One that was never reached is no sign of an election.
        let is_well = |link: &Arc<Link>| link.is_up() || !link.was_reached();
        self.kernels.iter().all(|hosts| hosts.leader.as_ref().is_some_and(is_well))
    }

    fn link_to(&mut self, endpoint: Endpoint, shared: &Arc<Shared>) -> Arc<Link> {
        if let Some(link) = self.links.iter().find(|link| *link.endpoint() == endpoint) {
            return link.clone();
        }
        let link = Arc::new(Link::new(endpoint, shared.clone()));
        self.links.push(link.clone());
        link
    }
}

fn any_of(links: &[Arc<Link>], is_fit: impl Fn(&Link) -> bool) -> Option<Arc<Link>> {
    links.iter().filter(|link| is_fit(link)).choose(&mut rand::rng()).cloned()
}

async fn fetch<T: DeserializeOwned>(from: &Endpoint, path: &str) -> Result<T, Problem> {
    from.get(path).await?.json()
}

#[cfg(test)]
mod tests;
