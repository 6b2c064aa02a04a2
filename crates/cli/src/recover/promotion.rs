//! What a promotion of standbys may lose beyond their bound.
//!
//! `crank sites lost` lets the voters go on without their standbys. Those that are cut off see just what they would see had the
//! voters died. So the loss is part of every promotion's report, which must be accepted.

use std::collections::BTreeSet;

use crank_control::{Map, StandbyGroup};
use crank_node::NodeId;

/// A recovery that gives up all voters.
pub struct Promotion {
    /// The voters' site.
    pub site: String,
    /// The kernels whose standbys are known not to have been waited for.
    pub unbounded: Vec<u32>,
}

impl Promotion {
    /// Nothing if some voter is left.
    pub fn of(map: &Map, dead: &BTreeSet<NodeId>) -> Option<Self> {
        let (site, policy) = (map.site_given_up_by(dead)?, map.site_policy());
        let were_given_up = policy.standby.is_some_and(|it| policy.lost.contains(&it));
        let kernels = map.groups().map(|it| it.0).filter(|&it| it != map.control());
        let unbounded = kernels.filter(|&kernel| {
            let StandbyGroup { nodes, max_lag_ms, .. } = map.standbys(kernel);
            were_given_up || nodes.is_empty() || max_lag_ms.is_none()
        });
        Some(Self { site, unbounded: unbounded.map(|it| it.0).collect() })
    }

    /// What the report says.
    pub fn words(&self) -> String {
        let Self { site, unbounded } = self;
        let kernels = Vec::from_iter(unbounded.iter().map(u32::to_string)).join(", ");
        let cause = match kernels.is_empty() {
            true => format!(
                "Standbys cannot know whether `crank sites lost` has given them up, so compare those times with when site {site} stopped"
            ),
            false => format!(
                "It did not wait for the standbys of kernels {kernels}, which were given up, new, or had no bound"
            ),
        };
        format!(
            "All that site {site} confirmed after the times above is LOST, whatever the bound. {cause}."
        )
    }
}
