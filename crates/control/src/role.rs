//! A kernel has a group of voters, and may have a group of standbys. One [`Steward`](crate::Steward) tends both alike.

use std::borrow::Cow;

use crank_kernel::KernelId;

use crate::{Fact, Group, Map, StandbyGroup};

/// Which of a kernel's two groups is meant.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Voter,
    Standby,
}

impl Role {
    pub const BOTH: [Self; 2] = [Self::Voter, Self::Standby];

    /// Every kernel's group of this role.
    pub fn groups(self, map: &Map) -> impl Iterator<Item = (KernelId, Cow<'_, Group>)> {
        map.groups().map(move |(kernel, _)| (kernel, self.group(map, kernel)))
    }

    /// One kernel's. Its standbys are to be as many as its voters, and are pinned with them.
    pub fn group(self, map: &Map, kernel: KernelId) -> Cow<'_, Group> {
        let voters = map.group(kernel).expect("the kernel is in the map");
        if self == Self::Voter {
            return Cow::Borrowed(voters);
        }
        let standbys = map.standbys(kernel);
        let (wanted, StandbyGroup { joining, leaving, .. }) = (standbys.wanted(), standbys);
        let Group { size, pinned, has_run, .. } = *voters;
        Cow::Owned(Group { wanted, joining, leaving, size, pinned, has_run, ..Group::default() })
    }

    /// What makes this a kernel's group of this role, unless it is already.
    pub fn change(self, map: &Map, kernel: KernelId, group: &Group) -> Option<Fact> {
        if self == Self::Voter {
            return (map.group(kernel) != Some(group)).then(|| Fact::Group(kernel, group.clone()));
        }
        let before = map.standbys(kernel);
        let have_caught_up = before.max_lag_ms.is_some()
            || 2 * (group.wanted.len() - group.joining.len()) > group.size;
        // The control kernel is never held up, since an order to go on without the standbys must pass through it.
        let is_bounded = have_caught_up && !group.wanted.is_empty() && kernel != map.control();
        let after = StandbyGroup {
            nodes: group.holders().collect(),
            joining: group.joining.clone(),
            leaving: group.leaving.clone(),
            max_lag_ms: map.site_policy().max_lag_ms.filter(|_| is_bounded),
        };
        (after != before).then(|| after.into_fact(kernel))
    }
}
