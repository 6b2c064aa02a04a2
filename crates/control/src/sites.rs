//! How many of a kernel's replicas each site gets, and which site leads.
//!
//! All kernels of one size share one table of *seats*. With three sites or more, none has a majority of them. A move
//! goes from a site with too many replicas to one with too few, or stays within a site. So both halves of its joint
//! step outlast any one site. Only an operator changes the table: a site that is merely down keeps its seats.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crank_node::NodeId;

use crate::role::Role;
use crate::{Map, Profile, SitePolicy, Standing};

/// The sites of one map. There are none unless every node names one.
#[derive(Debug, Default)]
pub struct Sites {
    /// In order of preference for leaders.
    ranked: Vec<Site>,
    ranks: BTreeMap<NodeId, usize>,
}

/// One of them.
#[derive(Debug)]
pub struct Site {
    /// What its nodes call it.
    pub name: String,
    /// All of those.
    pub nodes: Vec<NodeId>,
    /// An operator has said so.
    pub is_lost: bool,
    /// It has standbys, and no voters.
    pub is_standby: bool,
    /// How many of its nodes take replicas.
    room: usize,
    /// The seats that the policy gives it.
    given: usize,
}

impl Sites {
    /// Those of a map.
    pub fn of(map: &Map) -> Self {
        Self::under(map, &map.site_policy())
    }

    /// What they would be under another policy.
    pub(crate) fn under(map: &Map, policy: &SitePolicy) -> Self {
        let nodes = map.nodes().map(|(id, it)| (id, &it.profile, it.standing == Standing::Active));
        Self::new(nodes, policy)
    }

    /// Those of a cluster that these nodes would found.
    pub(crate) fn of_founders(founders: &[Profile]) -> Self {
        let nodes = (1..).map(NodeId).zip(founders).map(|(id, profile)| (id, profile, true));
        Self::new(nodes, &SitePolicy::default())
    }

    /// Fails if a cluster that these nodes founded would not outlast a site, as its operator must expect.
    pub fn check_founders(founders: &[Profile], replicas: usize) -> Result<(), String> {
        let has_site = |founder: &&Profile| !founder.zone.site.is_empty();
        match founders.iter().find(|it| !has_site(it)) {
            Some(Profile { peer, .. }) if founders.iter().any(|it| has_site(&it)) => {
                Err(format!("{peer} has no --site, and others have"))
            }
            _ => Self::of_founders(founders).check_spread(replicas),
        }
    }

    fn new<'a>(
        nodes: impl Iterator<Item = (NodeId, &'a Profile, bool)>,
        policy: &SitePolicy,
    ) -> Self {
        let mut ranked: Vec<Site> = Vec::new();
        for (node, Profile { zone, .. }, is_active) in nodes {
            if zone.site.is_empty() {
                return Self::default();
            }
            let at = ranked.iter().position(|site| site.name == zone.site).unwrap_or_else(|| {
                ranked.push(Site {
                    name: zone.site.clone(),
                    nodes: Vec::new(),
                    is_lost: policy.lost.contains(&zone.site),
                    is_standby: policy.standby.as_ref() == Some(&zone.site),
                    room: 0,
                    given: policy.replicas.get(&zone.site).copied().unwrap_or(0),
                });
                ranked.len() - 1
            });
            ranked[at].nodes.push(node);
            ranked[at].room += usize::from(is_active);
        }
        // A recovery may have left no other.
        if !ranked.iter().any(Site::has_voters) {
            ranked.iter_mut().for_each(|site| (site.is_lost, site.is_standby) = (false, false));
        }
        ranked.sort_by_key(|site| {
            let place = policy.lead.iter().position(|name| *name == site.name);
            (!site.has_voters(), place.unwrap_or(usize::MAX), Reverse(site.given))
        });
        let ranks = ranked.iter().enumerate();
        let ranks = ranks.flat_map(|(rank, site)| site.nodes.iter().map(move |&it| (it, rank)));
        Self { ranks: ranks.collect(), ranked }
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.ranked.is_empty()
    }

    /// Each, in order of preference for leaders.
    pub fn iter(&self) -> impl Iterator<Item = &Site> {
        self.ranked.iter()
    }

    /// One, or else why there is none.
    pub fn named(&self, name: &str) -> Result<&Site, String> {
        self.iter().find(|site| site.name == name).ok_or_else(|| match self.is_empty() {
            true => "this cluster has no sites; start every node with --site".to_owned(),
            false => {
                let names = Vec::from_iter(self.iter().map(|site| &*site.name)).join(", ");
                format!("no node is in a site named {name}; the sites are {names}")
            }
        })
    }

    /// The place of a node's site in that order.
    pub fn rank(&self, node: NodeId) -> Option<usize> {
        self.ranks.get(&node).copied()
    }

    /// Whether a node's site was declared lost.
    pub(crate) fn has_lost(&self, node: NodeId) -> bool {
        self.rank(node).is_some_and(|rank| self.ranked[rank].is_lost)
    }

    /// Whether a node's site is one for replicas of this role.
    pub(crate) fn takes(&self, role: Role, node: NodeId) -> bool {
        self.rank(node).map_or(role == Role::Voter, |rank| self.ranked[rank].takes(role))
    }

    /// Whether there is a site for standbys.
    pub(crate) fn have_standbys(&self) -> bool {
        self.iter().any(|site| site.takes(Role::Standby))
    }

    /// How many replicas each site gets of a group that has so many.
    pub(crate) fn seats_of(&self, role: Role, size: usize) -> Vec<usize> {
        match role {
            Role::Voter => self.seats(size),
            Role::Standby => self.iter().map(|it| if it.takes(role) { size } else { 0 }).collect(),
        }
    }

    /// How many voters each site gets of a kernel that has so many. They are fewer in all if nodes are lacking.
    pub fn seats(&self, size: usize) -> Vec<usize> {
        // A node that is shut out at once may leave too few. A seat then stays empty, and makes no majority elsewhere.
        let is_spread = size > 1 && self.iter().filter(|site| site.has_voters()).count() > 2;
        let most = if is_spread { size / 2 } else { size };
        let room = |site: &Site| if site.has_voters() { site.room.min(most) } else { 0 };
        let is_given = self.iter().map(|site| site.given).sum::<usize>() == size;
        let given = |site: &Site| if is_given { site.given.min(room(site)) } else { 0 };
        let mut seats = Vec::from_iter(self.iter().map(given));
        for _ in seats.iter().sum()..size {
            let open = (0..seats.len()).filter(|&at| seats[at] < room(&self.ranked[at]));
            // Where one site must have a majority, it is the largest, or else not the leaders'. Each commit is then in two sites.
            let next = open.min_by_key(|&at| match size > 1 && seats[at] >= size / 2 {
                true => (seats[at], Reverse((self.ranked[at].room, at))),
                false => (seats[at], Reverse((usize::MAX, usize::MAX - at))),
            });
            let Some(at) = next else { break };
            seats[at] += 1;
        }
        seats
    }

    /// Whether a kernel of this size gets all its replicas, and outlasts any one site.
    pub(crate) fn can_spread(&self, size: usize) -> bool {
        let seats = self.seats(size);
        seats.iter().sum::<usize>() == size && seats.iter().all(|&seats| 2 * seats < size)
    }

    /// Fails if three sites or more have too few nodes to keep each from a majority of so many replicas, or if
    /// one of two sites that may switch could not hold them all.
    pub(crate) fn check_spread(&self, size: usize) -> Result<(), String> {
        if self.have_standbys() {
            return match self.iter().find(|site| site.room < size) {
                _ if size == 1 => Err("standbys need three replicas or five".to_owned()),
                Some(Site { name, room, .. }) => Err(format!(
                    "site {name} would have {room} active nodes for {size} replicas; add nodes there first"
                )),
                None => Ok(()),
            };
        }
        if size == 1 || self.iter().filter(|it| !it.is_lost).count() < 3 || self.can_spread(size) {
            return Ok(());
        }
        let rooms = self.iter().filter(|it| !it.is_lost);
        let rooms = Vec::from_iter(rooms.map(|it| format!("{} in {}", it.room, it.name)));
        Err(format!(
            "one site would have a majority of {size} replicas, since the active nodes would be {}; \
             add nodes to the smaller sites first",
            rooms.join(", ")
        ))
    }

    /// The same as they would be if this node took no replicas.
    pub(crate) fn without(mut self, node: NodeId) -> Self {
        if let Some(rank) = self.rank(node) {
            self.ranked[rank].room -= 1;
        }
        self
    }

    /// How many nodes take voters.
    pub(crate) fn room(&self) -> usize {
        self.iter().filter(|site| site.has_voters()).map(|site| site.room).sum()
    }
}

impl Site {
    fn has_voters(&self) -> bool {
        self.takes(Role::Voter)
    }

    fn takes(&self, role: Role) -> bool {
        !self.is_lost && self.is_standby == (role == Role::Standby)
    }

    /// How many of its nodes take replicas.
    pub(crate) fn room(&self) -> usize {
        self.room
    }
}
