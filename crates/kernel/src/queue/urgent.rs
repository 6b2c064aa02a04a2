//! Letting urgent messages pass a vat's backlog.
//!
//! A lane whose first message is urgent goes before the other lanes of its vat, and such lanes take turns. No message
//! passes another of its own lane, and the vat gets no more turns than it would have had.
//!
//! Urgent messages may never stop coming. So now and then the lane that has waited longest joins them, for one message.

use super::Queue;
use crate::messages::message::Lane;
use crate::queue::rotation::Turn;

/// A lane may join the urgent ones once the queue has given out so many tickets since it lined up.
const PATIENCE_TICKETS: u64 = 1024;
/// One does after about one urgent message in so many.
const URGENT_PER_OTHER: u64 = 16;
/// 2^64 over the golden ratio. Its multiples are spread evenly, whatever the step between two tickets.
const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;

impl Queue {
    /// From now until [`Self::end_turn`], the message in front stays there even if an urgent one is pushed.
    pub fn begin_turn(&mut self) {
        self.late_lanes = Some(Vec::new());
    }

    #[inline]
    pub fn is_in_turn(&self) -> bool {
        self.late_lanes.is_some()
    }

    /// Lets the lanes go first that had to wait for that. It does nothing if no turn is under way.
    #[inline]
    pub fn end_turn(&mut self) {
        for lane in self.late_lanes.take().into_iter().flatten() {
            if let Some(&vat) = self.vat_places.get(&lane.to)
                && let Some(place) = self.place_of(vat, lane)
                && !self.is_blocked(lane)
            {
                self.make_urgent(vat, place);
            }
        }
    }

    /// Follows an urgent message that was popped with this ticket. That stands in for a count, which would have to be saved.
    pub(super) fn relieve_others(&mut self, vat: usize, ticket: u64) {
        if ticket.wrapping_mul(SPREAD) < u64::MAX / URGENT_PER_OTHER
            && let Some((since, place)) = self.vats[vat].rotation.longest_waiting()
            && ticket - since >= PATIENCE_TICKETS
        {
            self.make_urgent(vat, place);
        }
    }

    fn make_urgent(&mut self, vat: usize, place: usize) {
        let (vat, queue) = (&mut self.vats[vat], &mut self.lanes[place]);
        let lane = queue.messages.front().expect("a lane has a message").1.lane;
        let turn = Turn::urgent(vat.turn.lane_round, self.clock.next_ticket());
        vat.rotation.leave(place);
        vat.rotation.join(place, turn);
        self.lane_turns.replace(&(self.kernel, lane), &mut queue.turn, turn);
    }

    /// Whether a new lane with an urgent message can go first at once. If not, it will when the turn ends.
    pub(super) fn may_go_first(&mut self, vat: usize, lane: Lane) -> bool {
        let is_in_front = self.rotation.front().is_some_and(|(_, front)| front == vat);
        let late_lanes = self.late_lanes.as_mut().filter(|_| is_in_front);
        late_lanes.map(|lanes| lanes.push(lane)).is_none()
    }
}
