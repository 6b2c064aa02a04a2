//! What an operator can tell the cluster to do.
//!
//! An order only changes what is wanted. One that has been carried out already changes nothing, so an
//! order whose answer was lost is simply given again.

use crank_kernel::{Code, KernelId, Problem};
use crank_node::NodeId;

use crate::role::Role;
use crate::{Fact, Group, Map, Member, Policy, Sites, Standing, Survey, check_replicas};

/// One thing to do.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Order {
    /// Move all replicas off a node, and give it none.
    Drain(NodeId),
    /// Let a draining node take replicas again.
    Activate(NodeId),
    /// Forget a node, as soon as it holds nothing.
    Remove(NodeId),
    /// Move a kernel's replica from the first node to the second, and pin the kernel.
    Move(KernelId, NodeId, NodeId),
    /// Prefer this replica as the leader, and pin the kernel.
    Lead(KernelId, NodeId),
    /// Let a kernel be evened out again.
    Unpin(KernelId),
    /// Give one kernel, or every one, so many replicas.
    Resize(Option<KernelId>, usize),
    /// Change the cluster's settings.
    Set(Policy),
}

type Facts = Result<Vec<Fact>, Problem>;

impl Order {
    /// What it changes, or why it cannot be done now.
    pub fn facts(self, map: &Map) -> Facts {
        match self {
            Self::Drain(node) => stand(map, node, Standing::Draining),
            Self::Activate(node) => stand(map, node, Standing::Active),
            Self::Remove(node) if map.can_forget(node) => stand(map, node, Standing::Removing)
                .and_then(|_| stand(map, node, Standing::Removed)),
            Self::Remove(node) => stand(map, node, Standing::Removing),
            Self::Move(kernel, from, to) => shift(map, kernel, from, to),
            Self::Lead(kernel, node) if !group(map, kernel)?.wanted.contains(&node) => refuse(
                format!("node {node} has no replica of kernel {kernel}; move one there first"),
            ),
            Self::Lead(kernel, node) => regroup(map, kernel, |group| {
                group.prefer(node);
                group.pinned = true;
            }),
            Self::Unpin(kernel) => regroup(map, kernel, |group| group.pinned = false),
            Self::Resize(kernel, size) => resize(map, kernel, size),
            Self::Set(policy) => set(map, policy),
        }
    }

    /// Empty notes that name what it is about. With them even an order that changes nothing is saved,
    /// so that it spends its key and overtakes earlier orders about the same things.
    pub fn subjects(self, map: &Map) -> Vec<Fact> {
        let note = |subject: String| Fact::Note(format!("ordered/{subject}"), None);
        let of_kernel = |kernel: KernelId| note(format!("kernel/{kernel}"));
        match self {
            Self::Drain(node) | Self::Activate(node) | Self::Remove(node) => {
                vec![note(format!("node/{node}"))]
            }
            Self::Move(kernel, ..)
            | Self::Lead(kernel, _)
            | Self::Unpin(kernel)
            | Self::Resize(Some(kernel), _) => vec![of_kernel(kernel)],
            Self::Resize(None, _) => (0..map.control().0).map(KernelId).map(of_kernel).collect(),
            Self::Set(_) => vec![note("policy".to_owned())],
        }
    }
}

impl Map {
    /// The nodes that are being removed, and now hold nothing.
    pub fn drained(&self) -> impl Iterator<Item = NodeId> {
        let removing = self.nodes().filter(|(_, member)| member.standing == Standing::Removing);
        removing.map(|(node, _)| node).filter(|&node| self.can_forget(node))
    }

    /// Shuts a node out at once, though it holds replicas. They are then rebuilt from their peers.
    ///
    /// Only a majority can change a kernel's members, and a node that is removed never comes back. So this
    /// is refused unless each of its kernels is seen to have a majority that serves without it.
    pub fn expel(&self, node: NodeId, survey: &Survey) -> Facts {
        let facts = stand(self, node, Standing::Removed)?;
        let mut held = self.groups().filter(|(_, group)| !facts.is_empty() && group.holds(node));
        match held.find(|&(kernel, group)| !can_spare(self, survey, (kernel, group), node)) {
            None => Ok(facts),
            Some((kernel, group)) => refuse(format!(
                "without node {node}, kernel {kernel} might never have a majority again (it {group}). \
                 Wait until its other replicas serve and any move has ended, or drain the node. If most \
                 of its machines are down, bring one back; if they are gone for good, start empty nodes \
                 at their addresses and run `crank recover`"
            )),
        }
    }
}

/// While a kernel moves, its voters are the nodes that stay, and any of those that join or leave. So the
/// ones that stay and serve must outnumber all that may fail it.
fn can_spare(
    map: &Map,
    survey: &Survey,
    (kernel, group): (KernelId, &Group),
    node: NodeId,
) -> bool {
    let (mut serving, mut failing) = (0, 0);
    for holder in group.holders() {
        let is_there = holder != node
            && survey.is_up(holder)
            && map.node(holder).is_some_and(|it| it.standing != Standing::Removed);
        let stays = group.wanted.contains(&holder) && !group.joining.contains(&holder);
        let serves = survey.serves(holder, kernel);
        serving += usize::from(is_there && stays && serves);
        failing += usize::from(!is_there || (stays && !serves));
    }
    serving > failing
}

fn stand(map: &Map, node: NodeId, standing: Standing) -> Facts {
    let member = map.node(node).ok_or_else(|| conflict(format!("there is no node {node}")))?;
    let sizes = map.groups().filter(|(kernel, _)| *kernel != map.control());
    let needed = sizes.map(|(_, group)| group.size).max().unwrap_or(1);
    match member.standing {
        same if same == standing => Ok(Vec::new()),
        // It holds nothing, or soon will not. So a removal that was cut short can begin again.
        Standing::Removed if standing != Standing::Active => Ok(Vec::new()),
        Standing::Removed => refuse(format!("node {node} was removed")),
        Standing::Active if map.active() <= needed => refuse(format!(
            "without node {node} there are too few nodes for {needed} replicas; add a node first"
        )),
        before => {
            // A node that must be shut out at once is not kept for the sake of its site.
            if before == Standing::Active && standing != Standing::Removed {
                keep_spread(map, node, needed)?;
            }
            Ok(vec![Fact::Node(node, Member { standing, ..member.clone() })])
        }
    }
}

/// Fails if only this node keeps some site from a majority.
fn keep_spread(map: &Map, node: NodeId, size: usize) -> Result<(), Problem> {
    let sites = Sites::of(map);
    if sites.check_spread(size).is_err() {
        return Ok(());
    }
    let spread = sites.without(node).check_spread(size);
    spread.map_err(|why| conflict(format!("without node {node} {why}")))
}

fn shift(map: &Map, kernel: KernelId, from: NodeId, to: NodeId) -> Facts {
    let (voters, sites) = (group(map, kernel)?, Sites::of(map));
    let role = if sites.takes(Role::Standby, to) { Role::Standby } else { Role::Voter };
    let mut group = role.group(map, kernel).into_owned();
    let is_elsewhere =
        |other: Role| other != role && other.group(map, kernel).wanted.contains(&from);
    match (group.wanted.contains(&from), group.wanted.contains(&to)) {
        _ if Role::BOTH.into_iter().any(is_elsewhere) => refuse(format!(
            "nodes {from} and {to} are in different sites; `crank sites switch` moves the votes"
        )),
        (false, true) => Ok(Vec::new()),
        (false, false) => refuse(format!("node {from} has no replica of kernel {kernel}")),
        (true, true) => refuse(format!("node {to} has a replica of kernel {kernel} already")),
        _ if map.node(to).is_none_or(|member| member.standing != Standing::Active) => {
            refuse(format!("there is no active node {to}"))
        }
        _ if sites.rank(from) != sites.rank(to) => refuse(format!(
            "nodes {from} and {to} are in different sites; `crank policy --sites` moves replicas between sites"
        )),
        _ if (group.is_moving() && !group.joining.contains(&from))
            || (role == Role::Standby && voters.is_moving()) =>
        {
            refuse(format!("kernel {kernel} is moving already; wait until that is done"))
        }
        _ => {
            group.replace(from, to);
            let of_standbys = role.change(map, kernel, &group).filter(|_| role == Role::Standby);
            let voters = if role == Role::Voter { &group } else { voters };
            let of_voters =
                regroup(map, kernel, |it| *it = Group { pinned: true, ..voters.clone() });
            Ok(of_voters?.into_iter().chain(of_standbys).collect())
        }
    }
}

fn resize(map: &Map, kernel: Option<KernelId>, size: usize) -> Facts {
    check_replicas(size, map.active()).map_err(conflict)?;
    Sites::of(map).check_spread(size).map_err(conflict)?;
    if kernel == Some(map.control()) {
        return refuse("the control kernel's size follows the cluster's".to_owned());
    }
    let kernels =
        kernel.map_or_else(|| (0..map.control().0).map(KernelId).collect(), |it| vec![it]);
    let resized = kernels.into_iter().map(|kernel| regroup(map, kernel, |group| group.size = size));
    Ok(resized.collect::<Result<Vec<_>, _>>()?.concat())
}

fn set(map: &Map, policy: Policy) -> Facts {
    if policy.rules < map.policy().rules {
        return refuse(format!("version {} of the rules cannot be taken back", map.policy().rules));
    }
    map.nodes().try_for_each(|(_, member)| policy.check_rules(&member.profile))?;
    Ok((policy != *map.policy()).then_some(Fact::Policy(policy)).into_iter().collect())
}

fn regroup(map: &Map, kernel: KernelId, change: impl FnOnce(&mut Group)) -> Facts {
    let before = group(map, kernel)?;
    let mut after = before.clone();
    change(&mut after);
    if !before.has_run && after.wanted != before.wanted {
        let detail = format!("kernel {kernel} is still being founded; try again once it serves");
        return Err(Problem::new(Code::Unavailable, detail));
    }
    Ok((after != *before).then_some(Fact::Group(kernel, after)).into_iter().collect())
}

fn group(map: &Map, kernel: KernelId) -> Result<&Group, Problem> {
    map.group(kernel).ok_or_else(|| conflict(format!("there is no kernel {kernel}")))
}

fn refuse(detail: String) -> Facts {
    Err(conflict(detail))
}

fn conflict(detail: String) -> Problem {
    Problem::new(Code::Conflict, detail)
}
