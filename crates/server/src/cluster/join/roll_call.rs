//! Holds a move back until the cluster is there to witness it.
//!
//! A start at a new address outranks every start of the folder that it was copied from. If only a few nodes heard of
//! it, the rest could go on with that folder, and the news would displace it later. So a folder at a new address
//! saves and announces nothing until it has heard, in one round, from
//!
//! - half of the nodes that are not waiting to move themselves, or
//! - enough nodes at new addresses that most of the cluster has moved.
//!
//! An empty node at a member's address answers for that member. Nodes that move together find each other through the seeds.

use std::collections::{BTreeMap, BTreeSet};

use crank_control::{Map, Version};
use crank_node::NodeId;
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::locate::{Dialler, Location, NodeName};
use crate::cluster::control::{Incarnation, Latest};
use crate::peer::handshake::Greeting;
use crate::peer::within;
use crate::timeouts::join_original::ROLL_CALL_LIMIT;

/// Asks who is there. A node that has yet to join answers `None`, and a member with a [`Roll`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RollCall {
    pub caller: NodeName,
    /// Where the caller waits to move to, if it does.
    pub moves_to: Option<String>,
}

/// What a member answers.
#[derive(Debug, Serialize, Deserialize)]
pub struct Roll {
    pub name: NodeName,
    pub own: Incarnation,
    /// It waits to move, too.
    is_waiting: bool,
    /// That of its map.
    version: Version,
    /// For a caller that moves: where each member may be found. These are only hints.
    addresses: Vec<(NodeId, String)>,
}

/// Where nodes have said that they wait to move to.
#[derive(Default)]
pub struct Movers(Mutex<BTreeMap<NodeId, String>>);

/// What a process knows of its cluster.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub me: NodeId,
    pub own: &'a Incarnation,
    pub map: &'a Map,
    pub latest: &'a Latest,
}

/// Who has answered in one round.
#[derive(Default)]
pub struct Attendance {
    /// The other members, by the newest map that was heard of.
    others: BTreeSet<NodeId>,
    present: BTreeMap<NodeId, Presence>,
}

struct Presence {
    address: String,
    is_waiting: bool,
    has_moved: bool,
}

impl View<'_> {
    pub fn name(&self) -> NodeName {
        NodeName { cluster: self.map.charter().id, node: self.me }
    }

    /// Where each member last ran.
    pub fn addresses(&self) -> impl Iterator<Item = (NodeId, String)> {
        self.map.nodes().map(|(node, listed)| {
            (node, self.latest.get(&node).map_or(&listed.profile.peer, |it| &it.address).clone())
        })
    }
}

impl Movers {
    pub fn answer(&self, call: RollCall, view: View, is_waiting: bool) -> Roll {
        let (name, mut addresses) = (view.name(), Vec::new());
        if let Some(address) = call.moves_to.filter(|_| call.caller.cluster == name.cluster) {
            if view.map.node(call.caller.node).is_some() {
                self.0.lock().insert(call.caller.node, address);
            }
            addresses = self.hints(view);
        }
        Roll { name, own: view.own.clone(), is_waiting, version: view.map.version(), addresses }
    }

    fn hints(&self, view: View) -> Vec<(NodeId, String)> {
        view.addresses().chain(self.0.lock().clone()).collect()
    }

    /// Calls on the seeds and on every member, until enough have answered or all have had their time.
    pub async fn call_roll(&self, view: View<'_>, dialler: Dialler<'_>) -> Attendance {
        let (name, here) = (view.name(), &view.own.address);
        let before: BTreeMap<_, _> = view.addresses().filter(|it| it.0 != view.me).collect();
        let listed_at = |address: &str| before.iter().find(|it| it.1 == address).map(|it| *it.0);
        let ask = async |address: String| {
            let call = RollCall { caller: name, moves_to: Some(here.clone()) };
            let answer = async {
                match (dialler.call_roll(&address, call).await, listed_at(&address)) {
                    (Err(error), _) if error.is_lack_of_certificate() => Ok(None),
                    // An earlier build hangs up on a roll call.
                    (Err(_), Some(node)) => {
                        let question = Greeting::Locate(name);
                        dialler.ask::<Location>(node, &address, question).await.map(|_| None)
                    }
                    (answer, _) => answer,
                }
            };
            (within(ROLL_CALL_LIMIT, answer).await, address)
        };
        let mut tried = BTreeSet::from([here.clone()]);
        let hints = self.hints(view).into_iter().map(|(_, address)| address);
        let first = hints.chain(dialler.settings.seeds.iter().cloned());
        let mut answers: FuturesUnordered<_> =
            first.filter(|it| tried.insert(it.clone())).map(&ask).collect();

        let mut newest = view.map.version();
        let others = before.keys().copied().collect();
        let mut attendance = Attendance { others, present: BTreeMap::new() };
        while !attendance.is_enough()
            && let Some((answer, address)) = answers.next().await
        {
            let (node, is_waiting, has_moved) = match (answer, listed_at(&address)) {
                (Ok(Some(roll)), _) if roll.name.cluster == name.cluster => {
                    if roll.version > newest {
                        newest = roll.version;
                        let members = roll.addresses.iter().map(|(node, _)| *node);
                        attendance.others = members.filter(|&node| node != view.me).collect();
                    }
                    let hints = roll.addresses.into_iter().map(|(_, address)| address);
                    answers.extend(hints.filter(|it| tried.insert(it.clone())).map(&ask));
                    let was_at = before.get(&roll.name.node);
                    let has_moved = was_at.is_some_and(|it| *it != roll.own.address);
                    (roll.name.node, roll.is_waiting, has_moved)
                }
                (Ok(None), Some(node)) => (node, false, false),
                _ => continue,
            };
            attendance.present.insert(node, Presence { address, is_waiting, has_moved });
        }
        attendance
    }
}

impl Attendance {
    /// Whether the move may take effect.
    pub fn is_enough(&self) -> bool {
        let present = || self.others.iter().filter_map(|node| self.present.get(node));
        let waiting = present().filter(|it| it.is_waiting).count();
        let moved = 1 + present().filter(|it| it.is_waiting || it.has_moved).count();
        2 * (present().count() - waiting) >= self.others.len() - waiting
            || 2 * moved > self.others.len() + 1
    }

    /// Where a node has answered.
    pub fn address(&self, node: NodeId) -> Option<&str> {
        self.present.get(&node).map(|it| it.address.as_str())
    }

    /// The numbers of those that have not.
    pub fn absent(&self) -> String {
        let absent = self.others.iter().filter(|node| !self.present.contains_key(node));
        Vec::from_iter(absent.map(NodeId::to_string)).join(", ")
    }
}

#[test]
fn a_move_takes_half_of_those_that_stay_or_most_of_the_cluster() {
    let is_enough = |nodes: u64, running: u64, waiting: u64| {
        let presence =
            |is_waiting| Presence { address: String::new(), is_waiting, has_moved: false };
        let present = (1..=running + waiting).map(|node| (NodeId(node), presence(node > running)));
        Attendance { others: (1..nodes).map(NodeId).collect(), present: present.collect() }
            .is_enough()
    };
    for (nodes, running, waiting) in [(1, 0, 0), (3, 1, 0), (3, 0, 1), (5, 2, 0), (6, 2, 2)] {
        assert!(is_enough(nodes, running, waiting));
    }
    for (nodes, running, waiting) in [(2, 0, 0), (3, 0, 0), (6, 2, 0), (6, 0, 2), (6, 1, 2)] {
        assert!(!is_enough(nodes, running, waiting));
    }
}
