//! The nodes of a cluster that is being recovered. Each must answer at its own address, or be named as dead.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use crank_audit::{ObjectStore, Origin};
use crank_client::api::{Cluster, ReplicaState};
use crank_client::{Endpoint, Method};
use crank_control::Map;
use crank_kernel::{Generation, KernelId};
use crank_node::{NodeId, Remnant};
use crank_server::{FIRST_MAP, Holding, NodeState, REPORT, first_listener};
use crank_storage::{Liveness, Store};
use futures_util::future::{join_all, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::runtime::Runtime;
use tokio::time::timeout;

use super::phase::showing;
use crate::export::Nodes;
use crate::remote::Remote;

const POLL_PAUSE: Duration = Duration::from_millis(200);
/// For a node to say where it stands.
const ANSWER_LIMIT: Duration = Duration::from_secs(5);
/// For the kernels to serve once all nodes answer, before they count as unable to.
const START_LIMIT: Duration = Duration::from_secs(30);
/// How many files are on their way at once.
const UPLOADS: usize = 16;
/// For one file to reach a node's disk.
const UPLOAD_LIMIT: Duration = Duration::from_secs(120);
/// For the nodes to load the new history, unless the user has set a limit.
const LOAD_LIMIT: Duration = Duration::from_secs(3600);

/// All nodes that are not dead, in one generation.
pub struct Members<'a> {
    remote: &'a Remote,
    runtime: &'a Runtime,
    cluster: Cluster,
    endpoints: BTreeMap<NodeId, Endpoint>,
    states: Vec<NodeState>,
    /// When those were asked for.
    asked: Instant,
}

/// The same, as a source. Any node may hold something of any kernel, even one that it has left.
pub struct MembersOrigin {
    nodes: Nodes,
    all: Vec<NodeId>,
    are_sealed: bool,
}

impl<'a> Members<'a> {
    /// Waits a while for nodes that are starting, as they do after an install.
    pub fn reach(
        remote: &'a Remote,
        runtime: &'a Runtime,
        dead: &BTreeSet<NodeId>,
    ) -> Result<Self> {
        let began = Instant::now();
        let members = loop {
            match Self::ask(remote, runtime, dead) {
                Err(error) if began.elapsed() > remote.timeout() => return Err(error),
                Err(_) => std::thread::sleep(POLL_PAUSE),
                Ok(members) => break members,
            }
        };
        Ok(members)
    }

    /// Fails unless each node of the map that will be installed has answered or is dead. A folder's map may know of more
    /// nodes than theirs does.
    pub fn check_against(&self, map: &Map, dead: &BTreeSet<NodeId>) -> Result<()> {
        for &node in dead {
            map.node(node).with_context(|| format!("there is no node {node}"))?;
        }
        let named = map.nodes().filter(|it| dead.contains(&it.0));
        let named = BTreeMap::from_iter(named.map(|(node, it)| (&*it.profile.peer, node)));
        if let Some(address) = self.runtime.block_on(first_listener(named.keys().copied())) {
            bail!(
                "node {} is not dead: something listens at {address}; stop it for good, or leave it out of --dead",
                named[address]
            );
        }
        let is_unknown = |node: &NodeId| !dead.contains(node) && !self.endpoints.contains_key(node);
        if let Some(node) = map.nodes().map(|it| it.0).find(is_unknown) {
            bail!(
                "node {node} is known only to a folder that --from names; start it, or name it with --dead"
            );
        }
        Ok(())
    }

    fn ask(remote: &'a Remote, runtime: &'a Runtime, dead: &BTreeSet<NodeId>) -> Result<Self> {
        let mut cluster = survey(remote, runtime)?;
        cluster.nodes.retain(|node| !dead.contains(&NodeId(node.id)));
        cluster.nodes.iter_mut().for_each(|node| node.up = true);
        let endpoints = runtime.block_on(remote.gateway()?.own_addresses(&cluster.nodes))?;
        let endpoints = BTreeMap::from_iter(endpoints.into_iter().map(|(id, it)| (NodeId(id), it)));
        let state = async |endpoint: &Endpoint| {
            let answer = timeout(
                ANSWER_LIMIT,
                exchange(endpoint, Method::GET, "/v1/node/recovery", Bytes::new()),
            );
            anyhow::Ok(postcard::from_bytes::<NodeState>(&answer.await??)?)
        };
        let (mut states, mut silent, asked) = (Vec::new(), Vec::new(), Instant::now());
        for (node, answer) in
            endpoints.keys().zip(runtime.block_on(join_all(endpoints.values().map(state))))
        {
            match answer {
                Ok(state) if state.node == *node => states.push(state),
                Ok(NodeState { node: other, .. }) => {
                    silent.push(format!("\n  node {node}: node {other} answers at its address"));
                }
                Err(error) => silent.push(format!("\n  node {node}: {error}")),
            }
        }
        ensure!(
            silent.is_empty(),
            "every node must answer. Start these, or empty nodes in their places, or name them with --dead:{}",
            silent.concat()
        );
        ensure!(!states.is_empty(), "every node is named as dead; to restore, see --to");
        let members = Self { remote, runtime, cluster, endpoints, states, asked };
        let (map, is_known) =
            (members.map(), |node| dead.contains(&node) || members.endpoints.contains_key(&node));
        if let Some((node, _)) = map.nodes().find(|(node, _)| !is_known(*node)) {
            bail!("the node that was asked does not know of node {node}; give another with --url");
        }
        if let Some(late) = members
            .states
            .iter()
            .find(|it| it.is_moving_on || it.map.generation() != map.generation())
        {
            bail!("node {} has yet to start in the latest generation; try again", late.node);
        }
        Ok(members)
    }

    /// Fails if the store shows that one of the dead only is cut off, or that this generation has a successor already.
    pub fn check_store(&self, dead: &BTreeSet<NodeId>) -> Result<()> {
        let store = self.stores().first().map(|&it| it.to_owned());
        let dead = Vec::from_iter(dead.iter().copied());
        match crank_server::ask_of(&crank_server::whereabouts(self.map(), store, None), &dead) {
            Ok(Liveness::Alive(node)) => bail!(
                "node {node} is not dead: it answers through the shared store; stop it for good, or leave it out of --dead"
            ),
            Ok(Liveness::Succeeded(next)) => bail!(
                "these nodes were given up, and generation {} of {} has taken their place",
                next.generation,
                next.cluster
            ),
            Ok(Liveness::Silent) => {}
            Err(error) => eprintln!("warning: cannot ask the shared store who still runs: {error}"),
        }
        Ok(())
    }

    /// The newest that any of them has.
    pub fn map(&self) -> &Map {
        self.maps().max_by_key(|map| map.version()).expect("a node has answered")
    }

    pub fn maps(&self) -> impl Iterator<Item = &Map> {
        self.states.iter().map(|state| &state.map)
    }

    /// The time by most of their clocks. The operator's own may be wrong.
    pub fn now_ms(&self) -> u64 {
        let mut clocks = Vec::from_iter(self.states.iter().map(|it| it.now_ms));
        clocks.sort_unstable();
        clocks[clocks.len() / 2] + self.asked.elapsed().as_millis() as u64
    }

    pub fn stores(&self) -> BTreeSet<&str> {
        self.states.iter().filter_map(|state| state.store.as_deref()).collect()
    }

    /// The id of the operator's token, unless the cluster has no tokens.
    pub fn token_id(&self) -> Result<Option<String>> {
        let node = self.endpoints.values().next().expect("a node has answered");
        let ask = async {
            timeout(UPLOAD_LIMIT, exchange(node, Method::GET, "/v1/token", Bytes::new())).await?
        };
        let token: serde_json::Value = serde_json::from_slice(&self.runtime.block_on(ask)?)?;
        Ok(token["id"].as_str().map(str::to_owned))
    }

    /// Whether they hold every batch that a kernel has committed.
    pub fn have_all_of(&self, kernel: KernelId) -> Result<bool> {
        let origin = self.origin();
        let log = |&node: &NodeId| Ok((node, origin.holding(node, kernel)?.1));
        let logs = self.endpoints.keys().map(log).collect::<Result<Vec<_>>>()?;
        Ok(Remnant::are_whole(logs.iter().map(|(node, log)| (*node, log))))
    }

    pub fn are_sealed(&self) -> bool {
        self.states.iter().all(|state| state.is_sealed)
    }

    pub fn is_any_sealed(&self) -> bool {
        self.states.iter().any(|state| state.is_sealed)
    }

    pub fn origin(&self) -> MembersOrigin {
        let nodes = Nodes::at(self.cluster.clone(), self.endpoints.clone(), self.runtime);
        let all = self.endpoints.keys().copied().collect();
        MembersOrigin { nodes, all, are_sealed: self.are_sealed() }
    }

    /// Whether every kernel serves. A cluster that has only just started is given some time if `is_patient`, unless a kernel is shut.
    pub fn comes_to_serve(&self, is_patient: bool) -> Result<bool> {
        let began = Instant::now();
        while !self.is_serving()? {
            let cluster = survey(self.remote, self.runtime)?;
            let mut reasons =
                cluster.all_kernels().flat_map(|it| &it.replicas).flat_map(|it| &it.reason);
            if !is_patient
                || began.elapsed() > START_LIMIT
                || reasons.any(|it| it.starts_with("shut"))
            {
                return Ok(false);
            }
            std::thread::sleep(POLL_PAUSE);
        }
        Ok(true)
    }

    /// Whether every kernel has a leader that serves, and the control plane has too.
    fn is_serving(&self) -> Result<bool> {
        let cluster = survey(self.remote, self.runtime)?;
        Ok(cluster.all_kernels().all(|kernel| {
            let serving = Vec::from_iter(
                kernel.replicas.iter().filter(|it| it.state == ReplicaState::Serving),
            );
            serving.iter().any(|it| Some(it.node) == kernel.leader)
                && 2 * serving.len() > kernel.replicas.len()
        }))
    }

    pub fn seal(&mut self) -> Result<()> {
        let next = Generation { number: self.map().generation().number + 1, id: 0 };
        self.each(async |node| self.order(node, next, "seal", Bytes::new()).await)?;
        self.states.iter_mut().for_each(|it| it.is_sealed = true);
        Ok(())
    }

    /// A generation's report, if every node has been sent all of its files.
    pub fn report_of(&self, generation: Generation) -> Result<Option<Bytes>> {
        let path = format!("/v1/node/generations/{generation}/report");
        let ask = async |it| {
            timeout(UPLOAD_LIMIT, exchange(it, Method::GET, &path, Bytes::new())).await?
        };
        let reports = self.runtime.block_on(try_join_all(self.endpoints.values().map(ask)))?;
        Ok(reports.into_iter().min_by_key(Bytes::len).filter(|it| !it.is_empty()))
    }

    /// Gives every node its files, which changes nothing yet.
    pub fn send(&self, export: &ObjectStore, map: &Map) -> Result<()> {
        let generation = map.generation();
        let mut files = vec![(None, "index.json".to_owned()), (None, REPORT.to_owned())];
        for (kernel, _) in map.groups() {
            let names = export.list(&format!("kernels/{kernel}"))?;
            files.extend(names.into_iter().map(|name| (Some(kernel), name)));
        }
        let (count, nodes, sent) = (files.len(), self.endpoints.len(), AtomicUsize::new(0));
        let upload = async |(kernel, name): (Option<KernelId>, String)| {
            let file = export.get(&name)?.context("the new history has lost a file")?;
            let needs = |node: &&NodeId| {
                kernel.is_none_or(|kernel| map.held_by(**node).any(|it| it == kernel))
            };
            let path = format!("files/export/{name}");
            let orders = self
                .endpoints
                .keys()
                .filter(needs)
                .map(|&node| self.order(node, generation, &path, file.clone()));
            try_join_all(orders).await.map(|_| _ = sent.fetch_add(1, Relaxed))
        };
        let describe =
            || format!("sending {count} files to {nodes} nodes: {} are done", sent.load(Relaxed));
        let uploads = stream::iter(files).map(Ok).try_for_each_concurrent(UPLOADS, &upload);
        showing(describe, || self.runtime.block_on(uploads))?;
        let (file, path) = (Bytes::from(postcard::to_allocvec(map)?), format!("files/{FIRST_MAP}"));
        self.each(async |node| self.order(node, generation, &path, file.clone()).await)
    }

    /// The first node that is told decides, and the others follow it even if this run is killed.
    pub fn install(&self, generation: Generation) -> Result<()> {
        eprintln!("installing");
        let install = async |node| self.order(node, generation, "install", Bytes::new()).await;
        let first = *self.endpoints.keys().next().expect("a node has answered");
        self.runtime.block_on(install(first))?;
        // One that fails has heard of it from a peer, or will.
        let _ = self.each(install);
        Ok(())
    }

    pub fn until_serving(&self, generation: Generation) -> Result<()> {
        let deadline = Instant::now() + self.remote.timeout_or(LOAD_LIMIT);
        let is_ready = async |node| {
            let ask = |path| {
                timeout(
                    ANSWER_LIMIT,
                    exchange(&self.endpoints[&node], Method::GET, path, Bytes::new()),
                )
            };
            let state: NodeState = postcard::from_bytes(&ask("/v1/node/recovery").await??)?;
            ensure!(
                state.map.generation() == generation,
                "node {node} is in generation {}",
                state.map.generation()
            );
            ask("/readyz").await??;
            Ok(())
        };
        loop {
            let ready = self.each(is_ready).and_then(|()| self.is_serving());
            match ready {
                Ok(true) => return Ok(()),
                _ if Instant::now() < deadline => std::thread::sleep(POLL_PAUSE),
                Ok(false) => bail!(
                    "the recovery is installed, but not every kernel serves yet; see `crank status`"
                ),
                Err(error) => {
                    return Err(error
                        .context("the recovery is installed, but the cluster does not serve yet"));
                }
            }
        }
    }

    fn each(&self, act: impl AsyncFn(NodeId) -> Result<()>) -> Result<()> {
        self.runtime
            .block_on(join_all(self.endpoints.keys().map(|&node| act(node))))
            .into_iter()
            .collect()
    }

    async fn order(&self, node: NodeId, next: Generation, order: &str, body: Bytes) -> Result<()> {
        let path = format!("/v1/node/generations/{next}/{order}");
        let answer =
            timeout(UPLOAD_LIMIT, exchange(&self.endpoints[&node], Method::POST, &path, body))
                .await;
        answer
            .map_err(Into::into)
            .and_then(|it| it)
            .map(drop)
            .with_context(|| format!("node {node}; run this again"))
    }
}

/// A node that is paused must not use up all the time, while the others are still starting.
pub fn survey(remote: &Remote, runtime: &Runtime) -> Result<Cluster> {
    let answer =
        runtime.block_on(async { timeout(3 * ANSWER_LIMIT, remote.survey("/v1/cluster")).await });
    answer.context("no node answers")?
}

async fn exchange(endpoint: &Endpoint, method: Method, path: &str, body: Bytes) -> Result<Bytes> {
    let response = endpoint.exchange(method, path, &[], body).await?;
    if let (201.., Err(problem)) = (response.status, response.json::<serde_json::Value>()) {
        bail!("{}", problem.detail);
    }
    Ok(response.body)
}

impl Origin for MembersOrigin {
    fn kernels(&self) -> u32 {
        self.nodes.kernels()
    }

    fn replicas(&self, _: KernelId) -> Vec<NodeId> {
        self.all.clone()
    }

    fn may_grow(&self) -> bool {
        !self.are_sealed
    }

    fn inventory(&self, node: NodeId, kernel: KernelId) -> io::Result<Bytes> {
        Ok(self.holding(node, kernel)?.0)
    }

    fn holding(&self, node: NodeId, kernel: KernelId) -> io::Result<(Bytes, Remnant)> {
        let answer = self.nodes.fetch(node, &format!("/v1/node/kernels/{kernel}/log"))?;
        let Holding { inventory, log } = postcard::from_bytes(&answer).map_err(io::Error::other)?;
        Ok((inventory, log))
    }

    fn file(&self, node: NodeId, kernel: KernelId, name: &str) -> io::Result<Bytes> {
        self.nodes.file(node, kernel, name)
    }
}
