//! The lanes that get no turns, since a message from each is still being delivered.
//!
//! A message whose [transaction](crate::txn) is open has left its lane, but has not taken effect. Those behind it stay where they are,
//! and so count towards every limit as before.

use crank_abi::VatId;

use super::Queue;
use crate::messages::message::{Lane, Sender};
use crate::messages::txn::LogicalTime;
use crate::queue::rotation::Turn;

impl Queue {
    /// Blocks a lane for a message that was sent at this time or, with none, lets it go on. Not to be called during a turn.
    pub fn set_blocked(&mut self, lane: Lane, sent: Option<LogicalTime>) {
        let was_blocked = self.blocked.set(&(self.kernel, lane), sent).is_some();
        let Some(&vat) = self.vat_places.get(&lane.to) else { return };
        let Some(place) = self.place_of(vat, lane) else { return };
        if was_blocked == sent.is_some() || self.lane_rests.contains(lane) {
            return;
        }
        if was_blocked {
            return self.line_up_lane(lane, Turn::after);
        }
        self.vats[vat].rotation.leave(place);
        if self.vats[vat].rotation.len() == 0 {
            self.rotation.leave(vat);
        }
    }

    #[inline]
    pub fn is_blocked(&self, lane: Lane) -> bool {
        self.blocked.len() > 0 && self.blocked.contains(&(self.kernel, lane))
    }

    /// The blocked lanes to this vat and to all later ones, in order.
    pub fn blocked_lanes(&self, from: VatId) -> impl Iterator<Item = Lane> {
        let first = Lane { to: from, from: Sender::Client(0) };
        self.blocked.range((self.kernel, first)..).map(|((_, lane), _)| *lane)
    }

    /// When the oldest message of a lane was sent that has yet to take effect.
    #[inline]
    pub fn oldest_in(&self, lane: Lane) -> Option<LogicalTime> {
        let blocker = self.blocked.get(&(self.kernel, lane)).copied();
        blocker.or_else(|| self.lane(lane).next().map(|first| first.sent()))
    }
}
