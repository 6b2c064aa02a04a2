//! The nodes that recoveries have named as dead. Some may come back, so the cluster [calls on them](crate::succession).

use std::collections::BTreeSet;
use std::sync::LazyLock;

use crank_control::{Fact, Map, Version};
use crank_node::NodeId;
use serde::{Deserialize, Serialize};

use crate::timeouts::succession::CALLING_TIME;

const NOTE: &str = "given-up";

static FIRST_ASKED_MS: LazyLock<u64> = LazyLock::new(crank_trust::now_ms);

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
    match (map.note(NOTE), map.generation().number.checked_sub(1)) {
        (Some(note), _) => serde_json::from_slice(note).unwrap_or_default(),
        (None, None) => Vec::new(),
        // A recovery of format 7 left no note, so any removed node may be one, and it may have been a moment ago.
        (None, Some(generation)) => {
            let everything = map.since(Version::default());
            let peers = peers_of(map, everything.removed());
            vec![GivenUp { generation, peers, time_ms: *FIRST_ASKED_MS }]
        }
    }
}

fn peers_of(map: &Map, nodes: impl Iterator<Item = NodeId>) -> Vec<String> {
    let peers = nodes.filter_map(|it| Some(map.node(it)?.profile.peer.clone()));
    peers.filter(|it| !it.is_empty()).collect()
}

/// What adds some of a map's nodes to those, in its successor. It drops the ones that are called no more.
pub fn fact_of_dead(map: &Map, dead: &BTreeSet<NodeId>, now_ms: u64) -> Fact {
    let peers = peers_of(map, dead.iter().copied());
    let mut all = all(map);
    all.push(GivenUp { generation: map.generation().number, peers, time_ms: now_ms });
    all.retain(|it| !it.peers.is_empty() && now_ms < it.time_ms + CALLING_TIME.as_millis() as u64);
    Fact::Note(NOTE.into(), Some(serde_json::to_vec(&all).expect("it is plain data").into()))
}

#[test]
fn the_nodes_that_a_recovery_of_format_7_has_removed_count_as_given_up() {
    use crank_control::{Charter, Profile};
    let charter = Charter { name: String::new(), id: 7, kernel: crank_kernel::Settings::new(1) };
    let profile = |it: u64| Profile { peer: it.to_string(), ..Profile::default() };
    let first = Map::found(charter, (1..=3).map(profile).collect(), 3);
    let (generation, dead) = (crank_kernel::Generation { number: 1, id: 1 }, [NodeId(2)].into());
    let peers = |map: &Map| Vec::from_iter(all(map).into_iter().flat_map(|it| it.peers));
    assert!(peers(&first).is_empty());
    let address = first.node(NodeId(2)).unwrap().profile.peer.clone();
    assert_eq!(peers(&first.succeeded_by(generation, &dead, Vec::new())), [address]);
}
