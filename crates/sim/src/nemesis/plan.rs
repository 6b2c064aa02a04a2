//! What the nemesis puts on its agenda.

use std::collections::BTreeSet;
use std::time::Duration;

use crank_node::{NodeId, Stop};

pub(super) enum Move {
    Strike,
    Review,
    Start(NodeId),
    Kill(NodeId),
    /// The next step of a clean stop, for a process that has drained.
    Stop(NodeId, Stop),
    Resume(NodeId),
    Mend(BTreeSet<(NodeId, NodeId)>),
    Clog(NodeId, Duration),
    /// Back to its usual pace.
    Hurry(NodeId),
    Unstick(NodeId),
    MakeRoom(NodeId),
    /// Tell it the placement.
    Inform(NodeId),
    /// Let its other machine run.
    ChangePlaces(NodeId),
    EndDouble(NodeId),
}
