//! How far a replica has got with rejoining its group, as reports show it.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::verdict::{self, Loss};
use crate::{NodeId, Position};

/// What an operator does about a member that is needed and does not come back. It bars the old disk.
pub const REMEDY: &str = "if a node is gone for good, run `crank nodes lost N`, which loses \
                          nothing so long as the other disks are intact";

/// Where a replica stands. It prints as a sentence for the operator.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It abstains until it has heard from enough peers.
    Waiting {
        /// Those that have not answered.
        unheard: Vec<NodeId>,
    },
    /// Its disk is blank, and so far so is every other. Either the members have yet to find it, or all is lost.
    Unclaimed,
    /// Too much is lost. Only `crank recover` helps.
    Shut(Loss),
    /// It takes part, but its log may lack entries that it once acknowledged.
    Behind {
        /// Where its log must get to.
        floor: Position,
        /// A demoted member that has not answered, if no other log gets so far.
        demoted: Option<NodeId>,
    },
    /// Its log has reached the floor, but may not all be synced.
    Saving,
    /// It is an ordinary Raft replica.
    CaughtUp,
    /// All members have restarted, so it asks the rest of the cluster.
    Inquiring,
}

impl fmt::Display for Standing {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Waiting { unheard } if unheard.is_empty() => {
                write!(formatter, "abstains until every member of the new group is ready")
            }
            Self::Waiting { unheard } => write!(
                formatter,
                "abstains, as its disk may be old: has not heard from {}; {REMEDY}",
                verdict::name_nodes(unheard)
            ),
            Self::Unclaimed => {
                write!(
                    formatter,
                    "is blank, and has not heard from any replica that knows the group"
                )
            }
            Self::Shut(loss) => write!(formatter, "shut: {loss}"),
            Self::Behind { floor, demoted } => {
                write!(formatter, "catching up to batch {} of term {}", floor.index, floor.term)?;
                demoted.iter().try_for_each(|node| {
                    write!(formatter, ", which only node {node} may hold; {REMEDY}")
                })
            }
            Self::Saving => {
                write!(formatter, "waiting for its disk to save what it has caught up on")
            }
            Self::Inquiring => write!(
                formatter,
                "asks the other nodes and the shared store how far its kernel had got"
            ),
            Self::CaughtUp => write!(formatter, "caught up"),
        }
    }
}
