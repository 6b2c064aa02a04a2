//! The map with which a cluster goes on after a recovery.

use std::collections::BTreeSet;

use crank_kernel::Generation;
use crank_node::NodeId;

use crate::layout::Layout;
use crate::role::Role;
use crate::{Fact, Group, Map, Member, SitePolicy, Sites, StandbyGroup, Standing, Version};

/// More changes than a map has between two recoveries, so that no version of a lost node's map is used again.
const VERSIONS_SKIPPED: u64 = 1 << 24;

impl Map {
    /// The name of the note that holds the generation.
    pub(crate) const GENERATION: &str = "generation";

    /// The generation that this map is of.
    pub fn generation(&self) -> Generation {
        let note = self.note(Self::GENERATION);
        note.and_then(|it| postcard::from_bytes(it).ok()).unwrap_or_default()
    }

    /// The newest of some copies of one generation, with every removal and revocation that any of them has.
    pub fn union<'a>(copies: impl Iterator<Item = &'a Self> + Clone) -> Option<Self> {
        let mut newest = copies.clone().max_by_key(|map| map.version())?.clone();
        for copy in copies {
            let removed = copy.since(Version::default()).removed().collect::<Vec<_>>();
            let removals = removed.into_iter().filter(|&node| newest.node(node) != copy.node(node));
            let removals =
                removals.filter_map(|node| Some(Fact::Node(node, copy.node(node)?.clone())));
            let revocations = copy
                .notes(Self::REVOKED)
                .map(|(name, it)| (format!("{}{name}", Self::REVOKED), it));
            let revocations = revocations.filter(|(name, it)| newest.note(name) < Some(it));
            let facts =
                removals.chain(revocations.map(|(name, it)| Fact::Note(name, Some(it.clone()))));
            newest.apply(newest.propose(facts.collect()));
        }
        Some(newest)
    }

    /// The voters' site, if these are all of its nodes and there is a standby site to promote.
    pub fn site_given_up_by(&self, dead: &BTreeSet<NodeId>) -> Option<String> {
        let sites = Sites::of(self);
        let [voting, standby] = Vec::from_iter(sites.iter())[..] else { return None };
        let is_promotion = standby.is_standby && voting.nodes.iter().all(|it| dead.contains(it));
        is_promotion.then(|| voting.name.clone())
    }

    /// The first map of the next generation. The dead nodes are removed, others take their seats, and every group is founded anew.
    pub fn succeeded_by(
        &self,
        generation: Generation,
        dead: &BTreeSet<NodeId>,
        mut facts: Vec<Fact>,
    ) -> Self {
        let is_alive = |node: &NodeId| !dead.contains(node) && self.nodes().any(|it| it.0 == *node);
        let promoted = self.site_given_up_by(dead);
        for (node, member) in self.nodes().filter(|(node, _)| dead.contains(node)) {
            facts.push(Fact::Node(node, Member { standing: Standing::Removed, ..member.clone() }));
        }
        for (kernel, &Group { ref wanted, size, pinned, .. }) in self.groups() {
            let wanted = wanted.iter().copied().filter(is_alive).collect();
            facts.push(Fact::Group(kernel, Group { wanted, size, pinned, ..Group::default() }));
            // The standbys are founders too, so that no request is confirmed without them.
            let standbys = self.standbys(kernel);
            let (mut nodes, max_lag_ms) = (standbys.wanted(), standbys.max_lag_ms);
            nodes.retain(|node| is_alive(node) && promoted.is_none());
            let max_lag_ms = max_lag_ms.filter(|_| !nodes.is_empty());
            facts.push(StandbyGroup { nodes, max_lag_ms, ..Default::default() }.into_fact(kernel));
        }
        // Whatever nodes the other site gets from now on are to have the standbys.
        if let Some(lost) = promoted {
            let mut policy = SitePolicy { standby: Some(lost), ..self.site_policy() };
            policy.lost.clear();
            facts.push(policy.into_fact());
        }
        let mut map = self.clone();
        map.apply(map.propose(facts));

        let mut layout = Layout::new(&map, Role::Voter, |_| true);
        for (kernel, group) in map.groups() {
            for _ in group.wanted.len()..group.size {
                // A node that drains will do for a kernel that has no other.
                let any = || {
                    map.nodes()
                        .map(|it| it.0)
                        .next()
                        .filter(|_| layout.group(kernel).wanted.is_empty())
                };
                let home = layout.best_home(kernel, None).map(|it| it.node).or_else(any);
                layout.edit(kernel, |group| group.wanted.extend(home));
            }
            layout.order_by_site(kernel);
        }
        let note = postcard::to_allocvec(&generation).expect("it is plain data");
        let facts = map.since(Version::default()).into_facts();
        let facts = facts
            .chain(layout.changes())
            .chain([Fact::Note(Self::GENERATION.into(), Some(note.into()))]);
        Self::of_facts(self.charter().clone(), Version(map.version().0 + VERSIONS_SKIPPED), facts)
    }
}
