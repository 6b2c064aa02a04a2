//! The settings that hold for the whole cluster, and can change while it runs.

use crank_kernel::{Code, Problem};
use serde::{Deserialize, Serialize};

use crate::Profile;

/// How the cluster looks after itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// A node that has been down for this long has its replicas rebuilt elsewhere.
    pub heal_after_s: u32,
    /// Replicas that may be on their way at once, for every hundred nodes. Two always may.
    pub moves_percent: u8,
    /// With a greater share of the nodes down, and more than one, nothing moves unless it is told to.
    pub outage_percent: u8,
    /// Whether replicas and leaders are evened out.
    pub balance: bool,
    /// Whether a halted replica is rebuilt without waiting for an operator.
    pub repair_halted: bool,
    /// The version of the rules that every node must know, and that leaders bring their kernels to.
    pub rules: u8,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            // Longer than a reboot.
            heal_after_s: 300,
            moves_percent: 10,
            // Less than one zone in three, which is likely to come back whole.
            outage_percent: 25,
            balance: true,
            // Gains a halted replica's rebuilding with no operator. Off because a halt is a bug or
            // bad hardware, and someone should look. Turn it on where nobody can do so soon; the
            // evidence stays on the disk. No gain was measured, and there is no journal entry.
            repair_halted: false,
            // Those that kernels are born under.
            rules: crank_kernel::FIRST_RULES,
        }
    }
}

impl Policy {
    pub(crate) fn moves_max(&self, nodes: usize) -> usize {
        (nodes * usize::from(self.moves_percent) / 100).max(2)
    }

    /// Refuses a node whose program is too old for the cluster.
    pub fn check_rules(
        &self,
        Profile { peer, release, rules, .. }: &Profile,
    ) -> Result<(), Problem> {
        if *rules >= self.rules {
            return Ok(());
        }
        let detail = format!(
            "{peer} runs release {release}, which knows the rules up to version {rules}, and \
             version {} is needed; upgrade it",
            self.rules
        );
        Err(Problem::new(Code::Conflict, detail))
    }
}
