//! Lets the model take the counters out of a roster or a message, to compare them by rank alone.

use std::mem::take;

use super::{Greeting, Roster, Stamp};
use crate::NodeId;

/// A value of one counter. The counter is named by the boot that owns it, and by the holder of the
/// passes that it numbers, if it numbers passes and not editions.
pub type Reading = ((u64, Option<NodeId>), u64);

impl Roster {
    pub fn take_counters(&mut self, readings: &mut Vec<Reading>) {
        readings.push(((self.boot.0, None), take(&mut self.edition)));
        for (&peer, link) in &mut self.links {
            readings.push(((self.boot.0, Some(peer)), take(&mut link.issued)));
            if let Some(held) = &mut link.held {
                readings.push(((held.issuer.0, Some(self.me)), take(&mut held.serial)));
            }
            if let Some((edition, _)) = &mut link.read {
                readings.push(((self.met[&peer].0, None), take(edition)));
            }
        }
    }
}

impl Stamp {
    pub(in crate::rejoin) fn take_counters(&mut self, from: NodeId, readings: &mut Vec<Reading>) {
        readings.push(((self.sender.0, None), take(&mut self.edition)));
        if let Some(pass) = &mut self.pass {
            readings.push(((pass.issuer.0, Some(from)), take(&mut pass.serial)));
        }
    }
}

impl Greeting {
    pub(in crate::rejoin) fn take_counters(
        &mut self,
        (from, to): (NodeId, NodeId),
        readings: &mut Vec<Reading>,
    ) {
        readings.push(((self.stamp.sender.0, Some(to)), take(&mut self.issued)));
        self.stamp.take_counters(from, readings);
    }
}
