//! What a forced recovery learns from one replica, besides its history.

use std::collections::BTreeMap;

use crank_kernel::{BatchIndex, Members, NodeId};
use serde::{Deserialize, Serialize};

use crate::Entry;

/// One replica's log, and what it knows of that. The default is that of an empty disk.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Remnant {
    /// The last few may never have been committed.
    pub entries: Vec<Entry>,
    /// They were committed up to this one.
    pub committed: BatchIndex,
    /// The last members that they name.
    pub members: Members,
    /// Whether nothing is known against its disk, or against its group's.
    pub is_intact: bool,
}

impl Remnant {
    /// Whether these nodes' remnants of one kernel hold every batch that it has committed, since any majority includes one of them.
    pub fn are_whole<'a>(remnants: impl IntoIterator<Item = (NodeId, &'a Self)>) -> bool {
        let intact = BTreeMap::from_iter(remnants.into_iter().filter(|it| it.1.is_intact));
        let members = intact.values().map(|it| &it.members).max_by_key(|it| it.since);
        members.is_some_and(|it| it.is_quorum(|node| intact.contains_key(&node)))
    }
}
