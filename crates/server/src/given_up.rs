//! The nodes that recoveries have named as dead. Some may come back, so the cluster [calls on them](crate::succession).

use std::collections::BTreeSet;

use crank_control::{Fact, Map};
use crank_node::NodeId;
use serde::{Deserialize, Serialize};

use crate::timeouts::succession::CALLING_TIME;

const NOTE: &str = "given-up";

/// Those of one recovery.
#[derive(Serialize, Deserialize)]
pub struct GivenUp {
    /// The generation that they ran in.
    pub generation: u32,
    /// Their peer addresses.
    pub peers: Vec<String>,
    pub time_ms: u64,
}

/// Those that a map names.
pub fn all(map: &Map) -> Vec<GivenUp> {
    map.note(NOTE).and_then(|it| serde_json::from_slice(it).ok()).unwrap_or_default()
}

/// What adds some of a map's nodes to those, in its successor. It drops the ones that are called no more.
pub fn fact_of_dead(map: &Map, dead: &BTreeSet<NodeId>, now_ms: u64) -> Fact {
    let peers = dead.iter().filter_map(|&it| Some(map.node(it)?.profile.peer.clone())).collect();
    let mut all = all(map);
    all.push(GivenUp { generation: map.generation().number, peers, time_ms: now_ms });
    all.retain(|it| !it.peers.is_empty() && now_ms < it.time_ms + CALLING_TIME.as_millis() as u64);
    Fact::Note(NOTE.into(), Some(serde_json::to_vec(&all).expect("it is plain data").into()))
}
