//! Letting urgent messages pass a vat's backlog.
//!
//! A lane whose first message is urgent goes before the other lanes of its vat, and such lanes take turns. No message
//! passes another of its own lane, and the vat gets no more turns than it would have had.

use super::Queue;
use crate::queue::message::Lane;
use crate::queue::rotation::Turn;

impl Queue {
    /// From now until [`Self::end_turn`], the message in front stays there even if an urgent one is pushed.
    pub fn begin_turn(&mut self) {
        self.late_lanes = Some(Vec::new());
    }

    /// Lets the lanes go first that had to wait for that. It does nothing if no turn is under way.
    #[inline]
    pub fn end_turn(&mut self) {
        for lane in self.late_lanes.take().into_iter().flatten() {
            if let Some(&vat) = self.vat_places.get(&lane.to)
                && let Some(place) = self.place_of(vat, lane)
            {
                let vat = &mut self.vats[vat];
                let turn = Turn::urgent(vat.turn.lane_round, self.clock.next_ticket());
                vat.rotation.leave(place);
                vat.rotation.join(place, turn);
                self.lane_turns.replace(&(self.kernel, lane), &mut self.lanes[place].turn, turn);
            }
        }
    }

    /// Whether a new lane with an urgent message can go first at once. If not, it will when the turn ends.
    pub(super) fn may_go_first(&mut self, vat: usize, lane: Lane) -> bool {
        let is_in_front = self.rotation.front().is_some_and(|(_, front)| front == vat);
        let late_lanes = self.late_lanes.as_mut().filter(|_| is_in_front);
        late_lanes.map(|lanes| lanes.push(lane)).is_none()
    }
}
