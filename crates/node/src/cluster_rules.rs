//! The version of the rules that the cluster runs under, and when a leader has its kernel catch up with it.
//!
//! A kernel is born under the first version, since old hashes depend on that, and a forced recovery may lose its switch. So a
//! leader whose kernel is behind the cluster logs the switch before any other input of its term.

use std::time::Duration;

use crank_kernel::RULES;

use crate::Instant;

/// In mid-term, a leader leaves this much time for the operator's own command, which puts a name and a note in the logbook.
const OPERATORS_TURN: Duration = Duration::from_secs(10);

pub struct ClusterRules {
    version: u8,
    heard: Instant,
}

impl ClusterRules {
    /// A version that this build does not know is left to leaders that do.
    pub fn new(version: u8, now: Instant) -> Self {
        Self { version: version.min(RULES), heard: now }
    }

    /// The version that a leader must now log, if its kernel has this one.
    pub fn due(&self, in_force: u8, begins_term: bool, now: Instant) -> Option<u8> {
        let is_due = self.version > in_force && (begins_term || now >= self.heard + OPERATORS_TURN);
        is_due.then_some(self.version)
    }
}

#[test]
fn a_kernel_that_is_behind_switches_with_a_new_leader_or_after_the_operators_turn() {
    let heard = Instant::default();
    let rules = ClusterRules::new(RULES, heard);
    assert_eq!(rules.due(1, true, heard), Some(RULES));
    assert_eq!(rules.due(1, false, heard), None);
    assert_eq!(rules.due(1, false, heard + OPERATORS_TURN), Some(RULES));
    assert_eq!(rules.due(RULES, true, heard + OPERATORS_TURN), None);
    assert_eq!(ClusterRules::new(RULES + 1, heard).due(RULES, true, heard), None);
}
