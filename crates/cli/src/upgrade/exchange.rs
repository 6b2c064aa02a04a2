//! The place through which an upgrade's steps talk: a folder that all machines have, or a bucket.
//!
//! ```text
//! upgrade.json            the attempt and its phase, written by the cluster's step
//! attempts/ID/NODE        each node's registration for that attempt
//! indexes/ID/             the old indexes, [on their way](super::handover) into the export
//! index.json, kernels/    the converted export
//! ```
//!
//! Each run of the cluster's step is a new attempt, so it counts only nodes that hold their old folders now.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use crank_audit::Export;
use crank_control::Map;
use crank_kernel::{Hash, NodeId, Time};
use crank_storage::{Store, envelope};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::export::create_privately;

const ATTEMPT: &str = "upgrade.json";

pub struct Exchange {
    store: Arc<dyn Store>,
    location: String,
}

#[derive(Serialize, Deserialize)]
pub struct Attempt {
    pub id: u64,
    pub phase: Phase,
}

#[derive(Serialize, Deserialize)]
pub enum Phase {
    /// Nodes are to register.
    Gathering,
    /// Those that have are to run the old program.
    Running(Roster),
    /// The export is whole, and nodes are to write their new folders. Nothing changes after this.
    Converted(Converted),
    /// The rehearsal has passed.
    Checked,
    Failed(String),
}

/// What a node's step says of itself.
#[derive(Serialize, Deserialize)]
pub struct Registration {
    pub node: NodeId,
    /// None if the node's disk is lost.
    pub disk: Option<Disk>,
    pub listeners: Listeners,
    /// Its clock.
    pub time: Time,
}

#[derive(Serialize, Deserialize)]
pub struct Disk {
    /// Tells whether a node has run on the old folder since.
    pub fingerprint: Hash,
    pub map: Map,
    /// Where its peers dialled it.
    pub address: String,
}

/// Where the old program is reached while it runs on a node's copy.
#[derive(Clone, Serialize, Deserialize)]
pub struct Listeners {
    pub url: String,
    pub peer: String,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Roster {
    /// The newest of the nodes' maps.
    pub map: Map,
    pub nodes: BTreeMap<NodeId, Seat>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Seat {
    /// By which the cluster knows the node.
    pub address: String,
    pub listeners: Listeners,
    /// Whether a stand-in has it. Whatever that holds in the end is thrown away.
    pub is_lost: bool,
}

impl Roster {
    /// Whether the old program runs for a node. A stand-in that no kernel needs would only attract replicas.
    pub fn runs(&self, node: NodeId) -> bool {
        !self.is_lost(node) || self.map.held_by(node).next().is_some()
    }

    pub fn is_lost(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|seat| seat.is_lost)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Converted {
    pub map: Map,
    /// Of each old folder that took part.
    pub fingerprints: BTreeMap<NodeId, Hash>,
    pub archive: Option<String>,
}

impl Exchange {
    pub fn open(location: &str) -> Result<Self> {
        let store = create_privately(location).with_context(|| format!("cannot use {location}"))?;
        Ok(Self { store: Arc::new(store), location: location.to_owned() })
    }

    pub fn store(&self) -> &dyn Store {
        &*self.store
    }

    pub fn export(&self) -> Result<Export> {
        Ok(Export::open(Arc::clone(&self.store))?)
    }

    pub fn attempt(&self) -> Result<Option<Attempt>> {
        self.read(ATTEMPT)
    }

    /// Begins an attempt, and returns its id. The place must be empty, or an upgrade's.
    pub fn begin(&self) -> Result<u64> {
        let is_ours = self.attempt()?.is_some() || self.store.list("")?.is_empty();
        ensure!(is_ours, "{} holds other files; choose an empty place", self.location);
        let id = rand::random();
        self.announce(id, Phase::Gathering).map(|()| id)
    }

    pub fn announce(&self, id: u64, phase: Phase) -> Result<()> {
        self.write(ATTEMPT, &Attempt { id, phase })
    }

    pub fn register(&self, id: u64, registration: &Registration) -> Result<()> {
        self.write(&format!("attempts/{id}/{}", registration.node), registration)
    }

    /// Adds the registrations that are not among these yet.
    pub fn gather(&self, id: u64, known: &mut BTreeMap<NodeId, Registration>) -> Result<()> {
        for name in self.store.list(&format!("attempts/{id}"))? {
            let node = name.rsplit('/').next().and_then(|it| it.parse().ok()).map(NodeId);
            if let Some(node) = node.filter(|node| !known.contains_key(node)) {
                known.extend(self.read(&name)?.map(|registration| (node, registration)));
            }
        }
        Ok(())
    }

    fn read<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let read = || {
            let file = self.store.get(name)?;
            anyhow::Ok(file.map(|file| envelope::unwrap_json(&file)).transpose()?)
        };
        read().with_context(|| format!("cannot read {}/{name}", self.location))
    }

    fn write(&self, name: &str, value: &impl Serialize) -> Result<()> {
        let written = self.store.put(name, envelope::wrap_json(value));
        written.with_context(|| format!("cannot write {}/{name}", self.location))
    }
}

#[test]
fn a_stand_in_runs_only_if_the_map_gives_it_a_replica() {
    use crank_control::{Charter, Profile};
    let text = String::new;
    let profile = |it: u64| Profile {
        peer: it.to_string(),
        url: text(),
        zone: text().into(),
        release: text(),
        rules: 1,
    };
    let charter = Charter { name: text(), id: 1, kernel: crank_kernel::Settings::new(1) };
    let map = Map::found(charter, (1..=9).map(profile).collect(), 3);
    let seat =
        Seat { address: text(), listeners: Listeners { url: text(), peer: text() }, is_lost: true };
    let roster = Roster { nodes: map.nodes().map(|(node, _)| (node, seat.clone())).collect(), map };
    let (running, idle): (Vec<_>, Vec<_>) = roster.nodes.keys().partition(|&&it| roster.runs(it));
    let holds = |&node: &NodeId| roster.map.held_by(node).next().is_some();
    assert!(!idle.is_empty() && !idle.iter().any(holds) && running.iter().all(holds));
}
