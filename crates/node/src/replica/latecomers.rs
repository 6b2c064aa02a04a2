//! Entries that came late, and wait until it is known why.
//!
//! One message cannot show whether its sender had slept or the link was slow. A sleeper's entries must not be saved.
//! But an entry that takes seconds to cross is late every time that it is sent, so it must not be dropped either.
//! The sender's next timely message tells: if its steady clock has counted all the time between the two, it had not slept.

use super::clock::Clock;
use crate::consensus::APPENDS_IN_FLIGHT;
use crate::message::{Reading, Speech};
use crate::rejoin::Stamp;
use crate::{NodeId, Now};

/// Those of the last peer that sent any, and no more than a leader sends ahead of its acks.
#[derive(Default)]
pub struct Latecomers {
    sender: Option<(NodeId, Stamp)>,
    held: Vec<(Reading, Speech)>,
}

impl Latecomers {
    /// Keeps a late message if it has entries. Any other is small, and is soon sent again.
    ///
    /// A resignation is not. Without it, the entries before it would make their sender the leader for another election timeout.
    pub fn hold(&mut self, sender: (NodeId, Stamp), reading: Reading, speech: Speech) {
        let has_entries = match &speech {
            Speech::Raft(message) => !message.entries().is_empty(),
            other => matches!(other, Speech::Entry(_)),
        };
        if has_entries && self.sender.replace(sender) != Some(sender) {
            self.held.clear();
        }
        let resigns = matches!(speech, Speech::Resigned { .. }) && self.sender == Some(sender);
        if (has_entries || resigns) && self.held.len() < APPENDS_IN_FLIGHT + usize::from(resigns) {
            self.held.push((reading, speech));
        }
    }

    /// A peer's message has come in time. Gives those before it that were only slow, and drops the rest.
    pub fn release(
        &mut self,
        sender: (NodeId, Stamp),
        timely: Reading,
        (clock, now): (&Clock, Now),
    ) -> Vec<Speech> {
        let Some(held_for) = self.sender.take_if(|(node, _)| *node == sender.0) else {
            return Vec::new();
        };
        let held = std::mem::take(&mut self.held).into_iter().filter(|_| held_for == sender);
        held.filter(|(late, _)| clock.was_only_slow(*late, timely, now)).map(|it| it.1).collect()
    }
}
