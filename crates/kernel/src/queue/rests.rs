//! The vats and lanes that sit out whole batches, after a crank that cost more than one.
//!
//! Rounds are not enough for that. They pass in no time once the others have nothing to do, so every batch
//! would end with such a crank, and the others would get one batch's inputs in for each.

use std::collections::BTreeMap;
use std::fmt::Debug;

use crank_abi::VatId;

use super::{Queue, VatTurn};
use crate::KernelId;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Field, Listing, Part, Section};
use crate::messages::message::{Lane, Message};
use crate::queue::rotation::Turn;

/// The batch with which a vat's rest ends, or a lane's group. And a ticket, which orders those that have the same.
pub(super) type End = (u64, u64);

/// A vat rests whether or not it has messages, and a lane only while it has.
pub(super) struct Rests<T> {
    kernel: KernelId,
    ends: Table<(KernelId, T), End>,
    /// Derived: the same, in order.
    order: BTreeMap<End, T>,
}

impl Queue {
    /// The time by which rests end.
    pub fn batches(&self) -> u64 {
        self.clock.batches
    }

    /// Gives a vat no turns for so many batches, and as many again for each other vat that rests. So all that rest have
    /// one share of the batches between them. Returns when that ends. Not to be called between `front` and `pop`.
    pub fn rest(&mut self, vat: VatId, batches: u64) -> u64 {
        let end = self.clock.batches + batches * (self.rests.len() + 1);
        self.rests.begin(vat, (end, self.clock.next_ticket()));
        if let Some(&place) = self.vat_places.get(&vat) {
            self.rotation.leave(place);
        }
        end
    }

    /// The first and the last message of the lane whose turn it is.
    pub fn front_lane_ends(&self) -> Option<[&Message; 2]> {
        let (_, lane) = self.vats[self.rotation.front()?.1].rotation.front()?;
        let messages = &self.lanes[lane].messages;
        Some([&messages.front()?.1, &messages.back()?.1])
    }

    /// Has that lane rest in a group, in line by the age of its first message. A further message ends its rest.
    pub fn rest_front_lane(&mut self, group: u64) {
        let vat = &mut self.vats[self.rotation.front().expect("a vat is in front").1];
        let (_, place) = vat.rotation.front().expect("a lane is in front");
        let (number, first) = self.lanes[place].messages.front().expect("a lane has a message");
        self.lane_rests.begin(first.lane, (group, *number));
        vat.rotation.remove_front();
        if vat.rotation.len() == 0 {
            self.rotation.remove_front();
        }
    }

    /// Ends the rest of the first lane of each chosen group, and says whether there was any. Those have spent nothing, and
    /// go before the lanes that have come meanwhile. The others stay, since the first may have them all rest again.
    #[inline]
    pub fn wake_lanes(&mut self, is_chosen: impl Fn(u64) -> bool) -> bool {
        let (mut from, mut has_woken) = (Some(0), false);
        while let Some((group, lane)) = from.and_then(|from| self.lane_rests.first_from(from)) {
            if is_chosen(group) && self.lane_rests.end(lane) {
                self.line_up_lane(lane, Turn::during);
                has_woken = true;
            }
            from = group.checked_add(1);
        }
        has_woken
    }

    /// Lets so many batches pass for the vats that rest.
    pub fn pass_batches(&mut self, batches: u64) {
        if self.has_rests() {
            self.clock.batches += batches;
            self.end_rests(self.clock.batches);
        }
    }

    /// Ends the vats' rests that would last until then at most. Each still owes the rounds that it overspent.
    fn end_rests(&mut self, until: u64) {
        while let Some((_, vat)) = self.rests.first_from(0).filter(|(end, _)| *end <= until) {
            self.rests.end(vat);
            self.line_up(vat, Turn::max);
        }
    }

    pub fn has_rests(&self) -> bool {
        self.rests.len() + self.lane_rests.len() > 0
    }

    /// Puts a lane whose rest is over back in its vat's rotation, and that vat in the queue's if it had no other.
    #[cold]
    pub(super) fn line_up_lane(&mut self, lane: Lane, turn: fn(u64, u64) -> Turn) {
        if self.is_blocked(lane) {
            return;
        }
        let vat = *self.vat_places.get(&lane.to).expect("a resting lane has messages");
        let place = self.place_of(vat, lane).expect("a resting lane has messages");
        let VatTurn { lane_round, .. } = *self.vats[vat].turn;
        let lane_turn = turn(lane_round, self.clock.next_ticket());
        self.vats[vat].rotation.join(place, lane_turn);
        self.lane_turns.replace(&(self.kernel, lane), &mut self.lanes[place].turn, lane_turn);
        if self.vats[vat].rotation.len() == 1 {
            let turn = turn(self.clock.round, self.clock.next_ticket());
            self.line_up(lane.to, |owed, _| owed.max(turn));
        }
    }
}

impl<T: Field + Copy + Ord> Rests<T> {
    /// Those that the last checkpoint holds.
    pub fn of(section: Section, kernel: KernelId, saved: Vec<(T, End)>) -> Self {
        let order = saved.iter().map(|&(who, end)| (end, who)).collect();
        let ends = saved.into_iter().map(|(who, end)| ((kernel, who), end));
        Self { kernel, ends: Table::of(section, ends), order }
    }

    pub fn len(&self) -> u64 {
        self.order.len() as u64
    }

    pub fn contains(&self, who: T) -> bool {
        self.ends.contains(&(self.kernel, who))
    }

    fn begin(&mut self, who: T, end: End) {
        assert!(self.ends.insert((self.kernel, who), end).is_none(), "who rests has no turns");
        self.order.insert(end, who);
    }

    /// Ends a rest early, and says whether there was one.
    #[inline]
    pub fn end(&mut self, who: T) -> bool {
        self.len() > 0
            && self
                .ends
                .remove(&(self.kernel, who))
                .is_some_and(|end| self.order.remove(&end).is_some())
    }

    /// The first whose end or group is at least this, with that.
    fn first_from(&self, least: u64) -> Option<(u64, T)> {
        self.order.range((least, 0)..).next().map(|(&(end, _), &who)| (end, who))
    }
}

impl<T: Field + Copy + Ord + Debug> Part for Rests<T> {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.ends.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { kernel, ends, order } = self;
        ends.list(listing);
        listing.unsaved("Rests::order", || (kernel, order));
    }
}
