//! Where one kernel's standbys should be. They run every batch in a second site, and have no vote.

use crank_kernel::{Code, KernelId, Problem};
use crank_node::NodeId;
use serde::{Deserialize, Serialize};

use crate::layout::Layout;
use crate::{Fact, Group, Map, Sites, Survey};

/// Invariant: `joining` is among `nodes`, and none of `nodes` is wanted by the kernel's [`Group`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyGroup {
    /// The nodes that should have one.
    pub nodes: Vec<NodeId>,
    /// Those of them that have yet to catch up.
    pub joining: Vec<NodeId>,
    /// The policy's bound on their lag, from when most of them have first caught up.
    pub max_lag_ms: Option<u32>,
}

impl StandbyGroup {
    /// The name of the map's note that holds a kernel's.
    pub(crate) fn note(kernel: KernelId) -> String {
        format!("standbys/{kernel}")
    }

    /// What makes it a kernel's.
    pub(crate) fn into_fact(self, kernel: KernelId) -> Fact {
        let note = postcard::to_allocvec(&self).expect("it is plain data");
        Fact::Note(Self::note(kernel), (self != Self::default()).then(|| note.into()))
    }
}

impl Map {
    /// One kernel's standbys.
    pub fn standbys(&self, kernel: KernelId) -> StandbyGroup {
        let note = self.note(&StandbyGroup::note(kernel));
        note.and_then(|it| postcard::from_bytes(it).ok()).unwrap_or_default()
    }

    /// What has every kernel's voters and standbys change places, so that this site serves.
    pub fn switch_to(&self, name: &str, survey: &Survey) -> Result<Vec<Fact>, Problem> {
        self.switch(name, survey).map_err(|why| Problem::new(Code::Conflict, why))
    }

    fn switch(&self, name: &str, survey: &Survey) -> Result<Vec<Fact>, String> {
        let (sites, mut policy) = (Sites::of(self), self.site_policy());
        let site = sites.named(name)?;
        let others = Vec::from_iter(sites.iter().filter(|it| it.name != name));
        match others[..] {
            [other] if other.is_standby => return Ok(vec![policy.into_fact()]),
            _ if site.is_lost => return Err(format!("site {name} is lost; take it back first")),
            [other] if site.is_standby => policy.standby = Some(other.name.clone()),
            _ => {
                return Err(
                    "a switch takes two sites, of which `crank policy --standby` names one".into(),
                );
            }
        }
        let (mut layout, mut facts) = (Layout::new(self, |_| true), vec![policy.into_fact()]);
        for (kernel, group) in self.groups() {
            let standbys = self.standbys(kernel);
            if let Some(why) = obstacle(kernel, group, &standbys, survey) {
                return Err(format!("kernel {kernel} {why}; `crank status` says more"));
            }
            let mut wanted = standbys.nodes.clone();
            wanted.sort_by_key(|&node| layout.leads(node));
            let (joining, leaving) = (wanted.clone(), group.wanted.clone());
            facts.push(StandbyGroup { nodes: leaving.clone(), ..standbys }.into_fact(kernel));
            layout.edit(kernel, |it| *it = Group { wanted, joining, leaving, ..group.clone() });
        }
        facts.extend(layout.changes());
        Ok(facts)
    }
}

/// No standby gets its vote until all are ready, so a switch that began now might hang.
fn obstacle(
    kernel: KernelId,
    group: &Group,
    standbys: &StandbyGroup,
    survey: &Survey,
) -> Option<String> {
    let is_unready =
        |node: &&NodeId| standbys.joining.contains(node) || !survey.serves(**node, kernel);
    if !survey.members.contains_key(&kernel) {
        Some("has no leader, so only `crank recover` could promote its standbys".to_owned())
    } else if group.is_moving() || group.wanted.len() != group.size {
        Some("is moving".to_owned())
    } else if standbys.nodes.len() != group.size {
        Some(format!("has {} of its {} standbys", standbys.nodes.len(), group.size))
    } else {
        standbys
            .nodes
            .iter()
            .find(is_unready)
            .map(|it| format!("has a standby on node {it} that is not ready"))
    }
}
