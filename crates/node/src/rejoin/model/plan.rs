//! The members that a group goes through, in order.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use crank_kernel::BatchIndex;

use super::replica::{Seat, node, seat};
use super::rule::Rule;
use crate::Members;

/// The founders, and then a joint and a settled stage for each move. The step that only names learners is
/// left out: each stage has those of the next from its start.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Plan(Arc<[Arc<Members>]>);

impl Plan {
    /// Each group in turn. One alone never changes.
    pub fn new(groups: &[&[Seat]]) -> Self {
        let nodes = |seats: &[Seat]| seats.iter().copied().map(node).collect::<Vec<_>>();
        let (mut stages, since) = (Vec::new(), BatchIndex(0));
        let mut settled = Members::founders(&nodes(groups[0]));
        for (epoch, next) in (1..).zip(&groups[1..]) {
            let aiming = settled.aim(since, epoch, &nodes(next));
            let joint = aiming.enter_joint(since);
            settled = joint.leave_joint(since);
            stages.extend([aiming, joint]);
        }
        Self(stages.into_iter().chain([settled]).map(Arc::new).collect())
    }

    /// A group that demotes its last member, and promotes it again.
    pub fn with_absence(seats: &[Seat]) -> Self {
        let (founders, since) = (Members::clone(&Self::new(&[seats]).0[0]), BatchIndex(0));
        let demoting = founders.demote(since, node(seats[seats.len() - 1]));
        let without = demoting.leave_joint(since);
        let promoting = without.promote(since);
        Self([founders.clone(), demoting, without, promoting, founders].map(Arc::new).into())
    }

    /// A group of three that demotes its last member, and then replaces it.
    pub fn with_absentee_replaced() -> Self {
        let (aiming, since) =
            (Members::clone(&Self::new(&[&[0, 1, 2], &[0, 1, 3]]).0[0]), BatchIndex(0));
        let demoting = aiming.demote(since, node(2));
        let without = demoting.leave_joint(since);
        let joint = without.enter_joint(since);
        let settled = joint.leave_joint(since);
        Self([aiming, demoting, without, joint, settled].map(Arc::new).into())
    }

    /// The same, with the `broken` rule undone.
    pub fn without(&self, broken: Option<Rule>) -> Self {
        let shrink = |stage: &Arc<Members>| match stage.demoted {
            Some(_) => {
                Members { voters: stage.voters[..3].to_vec(), ..Members::clone(stage) }.into()
            }
            None => Arc::clone(stage),
        };
        Self(match broken {
            Some(Rule::DemoteJointly) => {
                self.0.iter().filter(|it| !it.is_joint()).cloned().collect()
            }
            Some(Rule::KeepQuorum) => self.0.iter().map(shrink).collect(),
            _ => Arc::clone(&self.0),
        })
    }

    pub fn stage(&self, stage: u8) -> Option<&Arc<Members>> {
        self.0.get(usize::from(stage))
    }

    pub fn is_fixed(&self) -> bool {
        self.0.len() == 1
    }

    pub fn is_founder(&self, seat: Seat) -> bool {
        self.0[0].is_voter(node(seat))
    }

    pub fn seats(&self) -> usize {
        self.0.iter().flat_map(|stage| stage.all()).max().map_or(0, |last| last.0 as usize)
    }

    /// Every set of voters that there is at any stage. A demotion does not lower the number of disks that may be bad.
    pub fn halves(&self) -> impl Iterator<Item = Vec<Seat>> {
        self.0.iter().map(|stage| stage.seats().into_iter().map(seat).collect())
    }
}

/// It is the same in every state.
impl Hash for Plan {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}
