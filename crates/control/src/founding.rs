//! A cluster's first map.

use std::fmt;

use crank_kernel::{KernelId, Settings};
use serde::{Deserialize, Serialize};

use crate::layout::Layout;
use crate::role::Role;
use crate::{Fact, Group, Map, Member, Policy, Profile, Sites, Standing, balance};

/// What can never change, since every hash or every disk depends on it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    /// For people, and to keep a node from joining the wrong cluster.
    pub name: String,
    /// Drawn at the founding. It tells the cluster from any other, even one founded by the same command.
    pub id: u64,
    /// What every kernel is born with.
    pub kernel: Settings,
}

/// Why so many nodes cannot hold so many replicas of a kernel, if they cannot.
pub fn check_replicas(replicas: usize, nodes: usize) -> Result<(), String> {
    if ![1, 3, 5].contains(&replicas) {
        Err(format!("a kernel has 1, 3 or 5 replicas, not {replicas}"))
    } else if replicas > nodes {
        Err(format!("{replicas} replicas need as many nodes, and there are {nodes}"))
    } else {
        Ok(())
    }
}

/// The control kernel costs next to nothing, so it has as many replicas as it can, unless fewer would outlast a site.
pub(crate) fn control_size(nodes: usize, sites: &Sites) -> usize {
    let fits =
        |size| sites.is_empty() || (size <= sites.room() && sites.check_spread(size).is_ok());
    [5, 3].into_iter().find(|&size| size <= nodes && (size == 3 || fits(size))).unwrap_or(1)
}

impl Map {
    /// Numbers the founders from 1, in this order, and deals the replicas out among them. The cluster
    /// runs under the latest rules that they all know.
    ///
    /// # Panics
    /// If there are fewer founders than replicas.
    pub fn found(charter: Charter, founders: Vec<Profile>, replicas: usize) -> Self {
        let (mut map, control) = (Self::empty(charter.clone()), charter.kernel.control());
        let rules = founders.iter().map(|founder| founder.rules).min().expect("it has founders");
        let mut facts = vec![Fact::Policy(Policy { rules, ..Policy::default() })];
        let control_size = control_size(founders.len(), &Sites::of_founders(&founders));
        for kernel in (0..=control.0).map(KernelId) {
            let size = if kernel == control { control_size } else { replicas };
            facts.push(Fact::Group(kernel, Group { size, ..Group::default() }));
        }
        for (node, profile) in (1..).map(crank_node::NodeId).zip(founders) {
            facts.push(Fact::Node(node, Member { profile, standing: Standing::Active }));
        }
        map.apply(map.propose(facts.clone()));

        let mut layout = Layout::new(&map, Role::Voter, |_| true);
        for (kernel, Group { size, .. }) in map.groups() {
            for _ in 0..*size {
                let home = layout.best_home(kernel, None).expect("each replica has a node");
                layout.edit(kernel, |group| group.wanted.push(home.node));
            }
            let members = layout.group(kernel).wanted.iter().copied();
            let idlest = members.enumerate().min_by_key(|&(seat, node)| {
                layout.leads(node) - usize::from(seat == 0 && kernel != control)
            });
            layout.edit(kernel, |group| group.prefer(idlest.expect("it has members").1));
            layout.order_by_site(kernel);
        }
        // Dealing in turn leaves little to even out, and now that costs nothing.
        while balance::even_out(&mut layout, |_| true, usize::MAX) {
            layout.groups().for_each(|kernel| layout.edit(kernel, Group::settle));
        }
        layout.groups().for_each(|kernel| layout.order_by_site(kernel));
        facts.retain(|fact| !matches!(fact, Fact::Group(..)));
        facts.extend(layout.changes());

        let mut map = Self::empty(charter);
        map.apply(map.propose(facts));
        map
    }
}

impl fmt::Display for Charter {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} ({:016x})", self.name, self.id)
    }
}
