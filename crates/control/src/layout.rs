//! A draft of the placement of all voters or of all standbys, which knows what each node carries and where a replica would best go.
//!
//! The control kernel is placed like any other, but weighs nothing.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use crank_kernel::KernelId;
use crank_node::NodeId;

use crate::role::Role;
use crate::{Fact, Group, Map, Sites, Standing, Zone};

pub struct Layout<'a> {
    map: &'a Map,
    role: Role,
    sites: Sites,
    groups: BTreeMap<KernelId, Cow<'a, Group>>,
    burdens: BTreeMap<NodeId, Burden>,
    /// The nodes that may be given replicas: by zone, and there the best first.
    homes: BTreeMap<Option<&'a Zone>, BTreeSet<Home>>,
}

#[derive(Default)]
struct Burden {
    kernels: BTreeSet<KernelId>,
    leads: usize,
    /// Replicas that it is still fetching.
    incoming: usize,
}

/// A place for a replica. The lesser is the better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Home {
    /// How many of the kernel's other replicas are in its zone.
    pub crowding: usize,
    pub load: usize,
    /// It is fetching a replica, and a second would slow its other kernels down.
    pub is_busy: bool,
    pub node: NodeId,
}

impl<'a> Layout<'a> {
    /// The map as it is. Replicas go only to active nodes that are `ready`.
    pub fn new(map: &'a Map, role: Role, ready: impl Fn(NodeId) -> bool) -> Self {
        let (groups, burdens, homes) = Default::default();
        let mut layout = Self { map, role, sites: Sites::of(map), groups, burdens, homes };
        for (kernel, group) in role.groups(map) {
            layout.count(kernel, &group, true);
            layout.groups.insert(kernel, group);
        }
        for (node, member) in map.nodes() {
            if member.standing == Standing::Active && ready(node) && layout.sites.takes(role, node)
            {
                let home = layout.home(node);
                layout.homes.entry(Some(&member.profile.zone)).or_default().insert(home);
            }
        }
        layout
    }

    pub fn role(&self) -> Role {
        self.role
    }

    pub fn sites(&self) -> &Sites {
        &self.sites
    }

    /// Every kernel.
    pub fn groups(&self) -> impl Iterator<Item = KernelId> + use<'a> {
        self.map.groups().map(|(kernel, _)| kernel)
    }

    pub fn group(&self, kernel: KernelId) -> &Group {
        &self.groups[&kernel]
    }

    /// The nodes that may be given replicas.
    pub fn homes(&self) -> impl Iterator<Item = &Home> {
        self.homes.values().flatten()
    }

    /// The kernels that are wanted on a node.
    pub fn kernels_on(&self, node: NodeId) -> impl Iterator<Item = KernelId> {
        self.burdens.get(&node).into_iter().flat_map(|burden| burden.kernels.iter().copied())
    }

    /// How many of them prefer it as their leader.
    pub fn leads(&self, node: NodeId) -> usize {
        self.burdens.get(&node).map_or(0, |burden| burden.leads)
    }

    /// How good a place one of a kernel's replicas has now.
    pub fn present_home(&self, kernel: KernelId, node: NodeId) -> Home {
        Home { crowding: self.crowding(kernel, self.zone(node), Some(node)), ..self.home(node) }
    }

    /// The best place for one more of a kernel's replicas, or for one instead of another.
    pub fn best_home(&self, kernel: KernelId, instead_of: Option<NodeId>) -> Option<Home> {
        let (wanted, has_seat) = (&self.group(kernel).wanted, self.has_seat(kernel, instead_of));
        let best_in = |(&zone, homes): (&Option<&Zone>, &BTreeSet<Home>)| {
            let home = homes.iter().find(|home| !wanted.contains(&home.node));
            let home = home.filter(|home| has_seat(home.node))?;
            Some(Home { crowding: self.crowding(kernel, zone, instead_of), ..*home })
        };
        self.homes.iter().filter_map(best_in).min()
    }

    /// The place for a replica whose copy has hung. Nodes that this move has tried come last, and then in turn.
    pub fn next_home(&self, kernel: KernelId, instead_of: NodeId) -> Option<Home> {
        let (group, has_seat) = (self.group(kernel), self.has_seat(kernel, Some(instead_of)));
        let free = self.homes().filter(|home| !home.is_busy && !group.wanted.contains(&home.node));
        free.copied().filter(|home| has_seat(home.node)).min_by_key(|&home| {
            let tried = group.leaving.iter().position(|&node| node == home.node);
            let crowding = self.crowding(kernel, self.zone(home.node), Some(instead_of));
            (tried, Home { crowding, ..home })
        })
    }

    /// Whether a replica's site has more of that kernel's than it has seats.
    pub fn is_surplus(&self, kernel: KernelId, node: NodeId) -> bool {
        self.sites.rank(node).is_some() && !self.has_seat(kernel, Some(node))(node)
    }

    /// Puts a kernel's replicas in the order of their sites, in which they lead and stand for election. A site that has
    /// no node ready comes last. A leader that an operator has chosen stays first.
    pub fn order_by_site(&mut self, kernel: KernelId) {
        let ready = self.homes.values().filter_map(|homes| self.sites.rank(homes.first()?.node));
        let ready: BTreeSet<_> = ready.collect();
        if ready.is_empty() {
            return;
        }
        let place = |node| self.sites.rank(node).map(|rank| (!ready.contains(&rank), rank));
        let Group { wanted, joining, pinned, .. } = self.group(kernel);
        let mut ordered = wanted.clone();
        ordered[usize::from(*pinned)..].sort_by_key(|&node| (place(node).is_none(), place(node)));
        if ordered[0] != wanted[0] {
            let first = place(ordered[0]);
            let rivals = ordered.iter().take_while(|&&node| place(node) == first).count();
            ordered[..rivals].sort_by_key(|&node| (joining.contains(&node), self.leads(node)));
        }
        self.edit(kernel, |group| group.wanted = ordered);
    }

    pub fn edit(&mut self, kernel: KernelId, change: impl FnOnce(&mut Group)) {
        let before = self.group(kernel).clone();
        let mut after = before.clone();
        change(&mut after);
        if after != before {
            self.count(kernel, &before, false);
            self.count(kernel, &after, true);
            self.groups.insert(kernel, Cow::Owned(after));
        }
    }

    /// What would make the map like this draft.
    pub fn changes(self) -> impl Iterator<Item = Fact> {
        let Self { map, role, groups, .. } = self;
        groups.into_iter().filter_map(move |(kernel, group)| role.change(map, kernel, &group))
    }

    /// Adds a group to its members' burdens, or takes it off them.
    fn count(&mut self, kernel: KernelId, group: &Group, adding: bool) {
        if kernel == self.map.control() {
            return;
        }
        let step = |count: &mut usize, applies: bool| match adding {
            true => *count += usize::from(applies),
            false => *count -= usize::from(applies),
        };
        for &node in &group.wanted {
            let was = self.home(node);
            let burden = self.burdens.entry(node).or_default();
            match adding {
                true => burden.kernels.insert(kernel),
                false => burden.kernels.remove(&kernel),
            };
            step(&mut burden.leads, self.role == Role::Voter && node == group.wanted[0]);
            step(&mut burden.incoming, group.joining.contains(&node));
            let (now, zone) = (self.home(node), self.zone(node));
            if let Some(homes) = self.homes.get_mut(&zone)
                && homes.remove(&was)
            {
                homes.insert(now);
            }
        }
    }

    fn home(&self, node: NodeId) -> Home {
        let burden = self.burdens.get(&node);
        let (load, incoming) = burden.map_or((0, 0), |it| (it.kernels.len(), it.incoming));
        Home { crowding: 0, load, is_busy: incoming > 0, node }
    }

    /// Tells whether a node's site has a seat left for a kernel, once one of its replicas has gone.
    fn has_seat(&self, kernel: KernelId, besides: Option<NodeId>) -> impl Fn(NodeId) -> bool {
        let group = self.group(kernel);
        // A kernel that has yet to grow replaces a replica by the seats of its present size.
        let present = group.wanted.len();
        let is_kept = besides.is_some() && present < group.size && present % 2 == 1;
        let mut free = self.sites.seats_of(self.role, if is_kept { present } else { group.size });
        let is_short = free.iter().sum::<usize>() < present && present <= group.size;
        let others = group.wanted.iter().filter(|&&node| Some(node) != besides);
        for rank in others.filter_map(|&node| self.sites.rank(node)) {
            free[rank] = free[rank].saturating_sub(1);
        }
        // A replica that has no seat to go to keeps its place, and is healed within its site.
        let is_stranded = |&node: &NodeId| {
            is_short && free.iter().all(|&it| it == 0) && self.sites.takes(self.role, node)
        };
        if let Some(rank) = besides.filter(is_stranded).and_then(|node| self.sites.rank(node)) {
            free[rank] = 1;
        }
        move |node| self.sites.rank(node).is_none_or(|rank| free[rank] > 0)
    }

    fn zone(&self, node: NodeId) -> Option<&'a Zone> {
        self.map.node(node).map(|member| &member.profile.zone)
    }

    fn crowding(&self, kernel: KernelId, zone: Option<&Zone>, besides: Option<NodeId>) -> usize {
        let others = self.group(kernel).wanted.iter().filter(|&&node| Some(node) != besides);
        others.filter(|&&node| self.zone(node) == zone).count()
    }
}
