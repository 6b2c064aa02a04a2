//! The lanes in which a one-way message from this kernel may still wait for the home of an actor that can split.
//!
//! A call to a branch would pass it, so [that goes to the home too](crate::crank::txn::order). Such a message has no reply. So now
//! and then this kernel asks about each of these lanes, and the receiver's kernel answers for those that are empty.

use super::Mail;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::messages::message::Lane;
use crate::streams::parcel::Frame;
use crate::{BatchIndex, Fault, KernelId};

/// A kernel that is busy enough to have branches takes a few hundredths of a second for so many batches.
const BATCHES_BETWEEN_QUESTIONS: u64 = 8;

/// Each lane has the last batch that has sent on it.
pub(super) struct HomeLanes(Table<Lane, BatchIndex>);

impl HomeLanes {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        Table::restore(Section::HomeLanes, saved).map(Self)
    }

    /// All that was sent on a lane up to this batch has been delivered.
    pub fn clear(&mut self, lane: Lane, through: BatchIndex) {
        if self.0.get(&lane).is_some_and(|last| *last <= through) {
            self.0.remove(&lane);
        }
    }
}

impl Mail {
    pub fn note_send_to_home(&mut self, lane: Lane, batch: BatchIndex) {
        self.home_lanes.0.insert(lane, batch);
    }

    #[inline]
    pub fn may_wait_for_home(&self, lane: Lane) -> bool {
        self.home_lanes.0.contains(&lane)
    }

    /// Must follow a batch's last crank.
    pub fn review_home_lanes(&mut self, batch: BatchIndex) {
        if self.home_lanes.0.len() == 0 || !batch.0.is_multiple_of(BATCHES_BETWEEN_QUESTIONS) {
            return;
        }
        self.queue_arrivals();
        let lanes = self.home_lanes.0.range(..).map(|(lane, _)| *lane);
        for lane in Vec::from_iter(lanes.filter(|lane| self.oldest_in(*lane).is_none())) {
            match self.slots.owner(lane.to) {
                own if own == self.id => self.home_lanes.clear(lane, batch),
                // Questions must not fill the window of a kernel that is down.
                peer if self.streams.has_room(peer, &self.quotas, 4) => {
                    self.streams.send(peer, Frame::IsLaneEmpty(lane, batch))
                }
                _ => {}
            }
        }
    }

    pub(super) fn answer_about_lane(&mut self, peer: KernelId, lane: Lane, batch: BatchIndex) {
        self.queue_arrivals();
        if self.oldest_in(lane).is_none() {
            self.streams.send(peer, Frame::LaneIsEmpty(lane, batch));
        }
    }
}

impl Part for HomeLanes {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.0.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        self.0.list(listing);
    }
}
