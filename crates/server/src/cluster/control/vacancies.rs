//! The two orders that bar a node's process with a [vacancy](super::incarnations): moving it, and giving up its disk.

use crank_control::{Fact, Map, Member, Order, Profile, Standing};
use crank_kernel::{Code, Problem};
use crank_node::NodeId;

use super::{Incarnation, Incarnations, Latest};

/// Begins the names of the map's notes that hold each node's last move.
const MOVED: &str = "moved/";

/// The vacancies of all moves that the control plane has committed.
pub fn moves(map: &Map) -> impl Iterator<Item = (NodeId, Incarnation)> {
    map.notes(MOVED).filter_map(|(node, note)| {
        Some((NodeId(node.parse().ok()?), postcard::from_bytes(note).ok()?))
    })
}

/// What gives a node another address.
pub fn move_node(
    map: &Map,
    known: &Incarnations,
    node: NodeId,
    address: &str,
) -> Result<Vec<Fact>, Problem> {
    let is_port = |port: &str| port.parse::<u16>().is_ok_and(|port| port > 0);
    if !address.rsplit_once(':').is_some_and(|(host, port)| !host.is_empty() && is_port(port)) {
        return Err(Problem::new(Code::BadArgument, format!("{address} is not HOST:PORT")));
    }
    let member = map.node(node).filter(|it| it.standing != Standing::Removed);
    let (member, latest) = member.zip(known.of_member(map, node)).ok_or_else(|| unknown(node))?;
    if let Some(other) = known.node_at(map, address).filter(|&it| it != node) {
        return Err(conflict(format!("{address} is node {other}'s; move or remove that first")));
    }
    let mut facts = Order::Activate(node).subjects(map);
    if latest.address != address {
        let note = postcard::to_allocvec(&latest.moved_to(address)).expect("it is plain data");
        let profile = Profile { peer: address.to_owned(), ..member.profile.clone() };
        facts.push(Fact::Note(format!("{MOVED}{node}"), Some(note.into())));
        facts.push(Fact::Node(node, Member { profile, ..*member }));
    }
    Ok(facts)
}

/// The vacancies that give up these nodes' disks. Fails if one of them is up, or if confirmed requests could be only there.
pub fn give_up(
    map: &Map,
    known: &Incarnations,
    nodes: &[NodeId],
    is_up: impl Fn(NodeId) -> bool,
) -> Result<Latest, Problem> {
    let vacate = |&node: &NodeId| match known.of_member(map, node) {
        None => Err(unknown(node)),
        Some(_) if is_up(node) => Err(conflict(format!("node {node} answers, so it is not lost"))),
        Some(latest) => Ok((node, latest.given_up())),
    };
    let vacancies = nodes.iter().map(vacate).collect::<Result<Latest, _>>()?;
    let is_lost =
        |it: &&NodeId| nodes.contains(it) || known.of(**it).is_some_and(|it| it.is_lost());
    for (kernel, group) in map.groups().filter(|it| nodes.iter().any(|&node| it.1.holds(node))) {
        let loses_most = |nodes: &[NodeId]| 2 * nodes.iter().filter(is_lost).count() > nodes.len();
        // In the midst of a switch, those that leave may still have the votes.
        if loses_most(&group.wanted)
            || (map.is_kernel_switching(kernel) && loses_most(&group.leaving))
        {
            return Err(conflict(format!(
                "that would give up most disks of kernel {kernel}, which may alone hold confirmed \
                 requests; bring one of them back, or run `crank recover`"
            )));
        }
    }
    Ok(vacancies)
}

fn unknown(node: NodeId) -> Problem {
    conflict(format!("there is no node {node}"))
}

fn conflict(detail: String) -> Problem {
    Problem::new(Code::Conflict, detail)
}
