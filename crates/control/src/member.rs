//! A node in the map, and how it gets there.
//!
//! A node is known by its disk, wherever that starts, so two nodes may be listed at one address. A machine
//! with an empty disk takes the place of the node at its address, and any copy of the map can tell it so.

use std::collections::BTreeSet;
use std::fmt;

use crank_kernel::{Code, Problem};
use crank_node::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Fact, Map, Sites, Zone};

/// One node of the cluster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// What it says of itself.
    pub profile: Profile,
    /// What operators want of it.
    pub standing: Standing,
}

/// What a node says of itself.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// The `host:port` at which peers dial it.
    pub peer: String,
    /// Where it serves clients.
    pub url: String,
    /// What it may fail together with.
    pub zone: Zone,
    /// Its program's version, for people.
    pub release: String,
    /// The highest version of the rules that it can run.
    pub rules: u8,
}

/// What operators want of a node. Whether it is up is not in the map.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It takes its share of replicas.
    Active,
    /// Its replicas move to other nodes, and it is given none.
    Draining,
    /// It no longer belongs. Its number is never used again.
    Removed,
    /// It drains, and is removed once it holds nothing.
    Removing,
}

impl Map {
    /// A node that is listed at this address.
    pub fn node_at(&self, peer: &str) -> Option<NodeId> {
        self.nodes().find(|(_, member)| member.profile.peer == peer).map(|(node, _)| node)
    }

    /// Gives a newcomer the next number. Nothing changes if its address is known.
    pub fn admit(&self, profile: &Profile) -> Result<Vec<Fact>, Problem> {
        self.check_profile(profile)?;
        let member = Member { profile: profile.clone(), standing: Standing::Active };
        let is_new = self.node_at(&profile.peer).is_none();
        Ok(is_new.then(|| Fact::Node(self.next_node(), member)).into_iter().collect())
    }

    /// Takes note of what a node now says of itself, unless it can no longer be a member.
    pub fn renew(&self, node: NodeId, profile: &Profile) -> Result<Vec<Fact>, Problem> {
        let conflict = |detail| Problem::new(Code::Conflict, detail);
        let member = self.node(node).filter(|member| member.standing != Standing::Removed);
        let member = member.ok_or_else(|| {
            conflict(format!(
                "node {node} was removed from the cluster; with an empty data folder it joins as a new node"
            ))
        })?;
        self.check_profile(profile)?;
        let renewed = Member { profile: profile.clone(), ..*member };
        let is_news = renewed != *member || self.is_forgotten(node);
        Ok(is_news.then_some(Fact::Node(node, renewed)).into_iter().collect())
    }

    /// Refuses a node whose program is too old, that would leave the cluster without its sites, or whose site is mistyped.
    pub fn check_profile(&self, profile: &Profile) -> Result<(), Problem> {
        self.policy().check_rules(profile)?;
        let (Profile { peer, zone: Zone { site, .. }, .. }, sites) = (profile, Sites::of(self));
        let standby = self.site_policy().standby;
        let names = BTreeSet::from_iter(sites.iter().map(|it| &*it.name).chain(standby.as_deref()));
        let listed = || Vec::from_iter(names.iter().copied()).join(", ");
        let detail = if sites.is_empty() || names.contains(&**site) {
            return Ok(());
        } else if site.is_empty() {
            format!("every node of this cluster has a site; give {peer} its --site")
        } else if names.iter().any(|name| name.eq_ignore_ascii_case(site)) {
            format!("{peer} has --site {site}, but the sites are spelt {}", listed())
        } else if standby.is_some() && names.len() > 1 {
            format!(
                "{peer} has --site {site}, but a cluster with standbys has only two sites, here {}; \
                 to add another, first run `crank policy --standby none`",
                listed()
            )
        } else {
            return Ok(());
        };
        Err(Problem::new(Code::Conflict, detail))
    }

    /// How many nodes take replicas.
    pub(crate) fn active(&self) -> usize {
        self.nodes().filter(|(_, member)| member.standing == Standing::Active).count()
    }
}

impl fmt::Display for Standing {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.pad(match self {
            Self::Active => "active",
            Self::Draining => "draining",
            Self::Removed => "removed",
            Self::Removing => "removing",
        })
    }
}
