//! Where one kernel's standbys should be. They run every batch in a second site, and have no vote.

use crank_kernel::KernelId;
use crank_node::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Fact, Map};

/// Invariant: `joining` and `leaving` are among `nodes`, and none of `nodes` is wanted by the kernel's [`Group`](crate::Group).
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyGroup {
    /// The nodes that should have one.
    pub nodes: Vec<NodeId>,
    /// Those of them that have yet to catch up.
    pub joining: Vec<NodeId>,
    /// The policy's bound on their lag, from when most of them have first caught up.
    pub max_lag_ms: Option<u32>,
    /// Those of them that keep theirs only until then. They are saved after the rest, since format 7 has none.
    #[serde(skip)]
    pub leaving: Vec<NodeId>,
}

impl StandbyGroup {
    /// The name of the map's note that holds a kernel's.
    pub(crate) fn note(kernel: KernelId) -> String {
        format!("standbys/{kernel}")
    }

    /// The nodes that are to keep theirs.
    pub(crate) fn wanted(&self) -> Vec<NodeId> {
        self.nodes.iter().copied().filter(|node| !self.leaving.contains(node)).collect()
    }

    /// What makes it a kernel's.
    pub(crate) fn into_fact(self, kernel: KernelId) -> Fact {
        let note = postcard::to_allocvec(&(&self, &self.leaving)).expect("it is plain data");
        Fact::Note(Self::note(kernel), (self != Self::default()).then(|| note.into()))
    }

    fn decode(note: &[u8]) -> Option<Self> {
        let (group, rest) = postcard::take_from_bytes::<Self>(note).ok()?;
        Some(Self { leaving: postcard::from_bytes(rest).unwrap_or_default(), ..group })
    }
}

impl Map {
    /// One kernel's standbys.
    pub fn standbys(&self, kernel: KernelId) -> StandbyGroup {
        let note = self.note(&StandbyGroup::note(kernel));
        note.and_then(|it| StandbyGroup::decode(it)).unwrap_or_default()
    }
}

#[test]
fn a_note_of_format_7_is_read() {
    let group = StandbyGroup::decode(&[2, 4, 6, 1, 6, 1, 0]).unwrap();
    assert_eq!((group.wanted(), group.max_lag_ms), (vec![NodeId(4), NodeId(6)], Some(0)));
}
