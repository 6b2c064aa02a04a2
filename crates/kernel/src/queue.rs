//! A fair queue made of lanes.
//!
//! It rotates over receiving vats, and within a vat's turn over that vat's lanes. A vat or lane
//! exists only while it holds messages. The run queue is one of these, and so is the outbox in
//! which messages for another kernel wait for room in the stream.

mod blocked;
pub mod fifo;
pub mod mail;
mod rests;
pub mod rotation;
mod saved;
mod urgent;

use crank_abi::VatId;
use serde::{Deserialize, Serialize};
use slab::Slab;

use self::rests::Rests;
use crate::KernelId;
use crate::checkpoint::Section;
use crate::checkpoint::changes::{Changes, Register, Tracked};
use crate::checkpoint::table::Table;
use crate::collections::lookup::Lookup;
use crate::messages::message::{Lane, Message, Sender};
use crate::messages::txn::LogicalTime;
use crate::queue::fifo::Fifo;
use crate::queue::rotation::{Rotation, Turn};

/// A run queue that is no longer than this leaves its messages young until a checkpoint, which then takes under a
/// millisecond for them. It is more than one flooded vat ever has waiting from another kernel.
const YOUNG_MAX: usize = 20_000;

/// Invariants: no vat or lane here is empty; a vat's rotation holds its lanes that neither rest nor are blocked; `rotation` holds the vats
/// that have such a lane, and are neither suspended nor resting.
pub(crate) struct Queue {
    /// The kernel that these messages are for.
    kernel: KernelId,
    clock: Register<KernelId, Clock>,
    /// Rotations hold places in the slabs, so that a delivery searches for nothing.
    rotation: Rotation,
    vats: Slab<VatQueue>,
    lanes: Slab<LaneQueue>,
    vat_places: Lookup<VatId, usize>,
    /// Every lane that is not its vat's `first_lane`.
    lane_places: Lookup<Lane, usize>,
    /// The places of lanes that may hold something young. Some may be vacant by now.
    young: Vec<usize>,
    /// Vats that take messages but get no turns.
    suspended: Table<(KernelId, VatId), ()>,
    /// Lanes that get none, each with the time of the message that [blocks](blocked) it.
    blocked: Table<(KernelId, Lane), LogicalTime>,
    rests: Rests<VatId>,
    lane_rests: Rests<Lane>,
    vat_turns: Changes<(KernelId, VatId), VatTurn>,
    lane_turns: Changes<(KernelId, Lane), Turn>,
    messages: Changes<(KernelId, u64), Message>,
    /// The most that one vat adds to `spread_backlog`.
    vat_backlog_max: u64,
    spread_backlog: u64,
    /// How many messages are here.
    len: usize,
    /// While a turn is under way: the lanes that its vat has gained with an urgent message. They go first once it is over.
    late_lanes: Option<Vec<Lane>>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Clock {
    round: u64,
    /// The last ticket. Messages are numbered from the same count.
    ticket: u64,
    /// The time by which rests end. It stands still while nobody rests.
    batches: u64,
}

impl Clock {
    fn next_ticket(&mut self) -> u64 {
        self.ticket += 1;
        self.ticket
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct VatTurn {
    turn: Turn,
    /// The round that the vat's own lanes are in.
    lane_round: u64,
}

struct VatQueue {
    turn: Tracked<VatTurn>,
    rotation: Rotation,
    backlog: u64,
    /// One of its lanes, with its place. Most vats have no other, and so need no second search.
    first_lane: Option<(Sender, usize)>,
}

impl VatQueue {
    fn new(turn: Tracked<VatTurn>) -> Self {
        Self { turn, rotation: Rotation::new(), backlog: 0, first_lane: None }
    }
}

struct LaneQueue {
    turn: Tracked<Turn>,
    messages: Fifo<(u64, Tracked<Message>)>,
    backlog: u64,
}

impl LaneQueue {
    fn new(turn: Tracked<Turn>) -> Self {
        Self { turn, messages: Fifo::new(), backlog: 0 }
    }
}

impl Queue {
    pub fn new(kernel: KernelId, vat_backlog_max: u64) -> Self {
        Self {
            kernel,
            clock: Register::new(Section::Queues, kernel, None),
            rotation: Rotation::new(),
            vats: Slab::new(),
            lanes: Slab::new(),
            vat_places: Lookup::new(),
            lane_places: Lookup::new(),
            young: Vec::new(),
            suspended: Table::of(Section::SuspendedVats, []),
            blocked: Table::of(Section::BlockedLanes, []),
            rests: Rests::of(Section::Rests, kernel, Vec::new()),
            lane_rests: Rests::of(Section::LaneRests, kernel, Vec::new()),
            vat_turns: Changes::new(Section::VatTurns),
            lane_turns: Changes::new(Section::LaneTurns),
            messages: Changes::new(Section::Messages),
            vat_backlog_max,
            spread_backlog: 0,
            len: 0,
            late_lanes: None,
        }
    }

    /// If the queue is empty, changes its memory for room for so many messages. It gives that back after
    /// each batch, so that the kernels of one thread use the same memory in turn, and find it warm.
    pub fn make_room(&mut self, messages: usize) {
        if self.vats.is_empty() && messages + self.vats.capacity() > 0 {
            (self.vats, self.lanes) =
                (Slab::with_capacity(messages), Slab::with_capacity(messages));
            self.vat_places = Lookup::with_room_for(messages);
            self.lane_places = Lookup::new();
            self.rotation = Rotation::with_room_for(messages);
            self.young = Vec::with_capacity(messages);
        }
    }

    /// Adds a message at the end of its lane, and returns its vat's backlog.
    pub fn push(&mut self, message: Message) -> u64 {
        let (lane, weight, ticket) = (message.lane, message.weight(), self.clock.next_ticket());
        let vat = self.vat_places.get(&lane.to).copied();
        let vat = vat.unwrap_or_else(|| self.open_vat(lane.to, ticket));
        let is_urgent = message.is_urgent;
        let place = self.place_of(vat, lane);
        let place = place.unwrap_or_else(|| self.open_lane(vat, (lane, is_urgent), ticket));
        if self.lane_rests.end(lane) {
            self.line_up_lane(lane, Turn::after);
        }
        self.lanes[place].backlog += weight;
        let (vat, messages) = (&mut self.vats[vat], &mut self.lanes[place].messages);
        if !messages.back().is_some_and(|(_, last)| last.is_young()) {
            self.young.push(place);
        }
        messages.push_back((ticket, Tracked::young(message)));
        self.len += 1;
        self.spread_backlog += weight.min(self.vat_backlog_max.saturating_sub(vat.backlog));
        vat.backlog += weight;
        vat.backlog
    }

    /// Moves the last so many messages of a lane before the others. Their numbers stay in order.
    pub fn move_to_front(&mut self, lane: Lane, count: usize) {
        let mut order = Vec::from_iter(self.lane(lane).cloned());
        order.rotate_right(count);
        let place = self.vat_places.get(&lane.to).and_then(|&vat| self.place_of(vat, lane));
        let slots = self.lanes[place.expect("the lane has messages")].messages.iter_mut();
        for ((number, slot), message) in slots.zip(order) {
            self.messages.replace(&(self.kernel, *number), slot, message);
        }
    }

    fn place_of(&self, vat: usize, lane: Lane) -> Option<usize> {
        match self.vats[vat].first_lane {
            Some((from, place)) if from == lane.from => Some(place),
            _ => self.lane_places.get(&lane).copied(),
        }
    }

    fn open_vat(&mut self, vat: VatId, ticket: u64) -> usize {
        let turn = Turn::after(self.clock.round, ticket);
        let place =
            self.vats.insert(VatQueue::new(Tracked::young(VatTurn { turn, lane_round: 0 })));
        self.vat_places.add(vat, place);
        if self.gets_turns(vat) {
            self.rotation.join(place, turn);
        }
        place
    }

    fn open_lane(&mut self, vat: usize, (lane, is_urgent): (Lane, bool), ticket: u64) -> usize {
        let round = self.vats[vat].turn.lane_round;
        let turn = if lane.from == Sender::Kernel {
            Turn::first(round)
        } else if is_urgent && self.may_go_first(vat, lane) {
            Turn::urgent(round, ticket)
        } else {
            Turn::after(round, ticket)
        };
        let place = self.lanes.insert(LaneQueue::new(Tracked::young(turn)));
        let (is_blocked, vat_place) = (self.is_blocked(lane), vat);
        let vat = &mut self.vats[vat];
        match vat.first_lane {
            None => vat.first_lane = Some((lane.from, place)),
            Some(_) => self.lane_places.add(lane, place),
        }
        if is_blocked {
            if vat.backlog == 0 {
                self.rotation.leave(vat_place);
            }
            return place;
        }
        vat.rotation.join(place, turn);
        if vat.rotation.len() == 1 && vat.backlog > 0 {
            self.line_up(lane.to, Turn::max);
        }
        place
    }

    /// Does [`Self::adopt_young`] only if that would otherwise keep a checkpoint for long.
    pub fn adopt_if_long(&mut self) {
        if self.len.max(self.young.len()) > YOUNG_MAX {
            self.adopt_young();
        }
    }

    /// Starts to track what was pushed since the last call and is still here. Done after every
    /// batch, it leaves a checkpoint nothing to do.
    pub fn adopt_young(&mut self) {
        for place in self.young.drain(..) {
            let Some(LaneQueue { turn, messages, .. }) = self.lanes.get_mut(place) else {
                continue;
            };
            let lane = messages.front().expect("a lane has a message").1.lane;
            let vat = *self.vat_places.get(&lane.to).expect("a lane has a vat");
            self.vat_turns.adopt((self.kernel, lane.to), &mut self.vats[vat].turn);
            self.lane_turns.adopt((self.kernel, lane), turn);
            for (number, message) in
                messages.iter_mut().rev().take_while(|(_, last)| last.is_young())
            {
                self.messages.adopt((self.kernel, *number), message);
            }
        }
    }

    /// The message whose turn it is. It stays in front, whatever is pushed, until [`Self::pop`].
    pub fn front(&mut self) -> Option<&Message> {
        let (turn, vat) = self.rotation.front()?;
        self.clock.round = turn.round;
        let vat = &mut self.vats[vat];
        let (lane_turn, lane) = vat.rotation.front().expect("a vat has a lane");
        let message = &self.lanes[lane].messages.front().expect("a lane has a message").1;
        if vat.turn.lane_round != lane_turn.round {
            let turn = VatTurn { turn, lane_round: lane_turn.round };
            self.vat_turns.replace(&(self.kernel, message.lane.to), &mut vat.turn, turn);
        }
        Some(message)
    }

    /// Removes the message that [`Self::front`] gave, and charges its vat and lane for it.
    /// Returns it, and the backlog that its vat is left with.
    pub fn pop(&mut self, fuel: u64) -> (Message, u64) {
        let (kernel, ticket) = (self.kernel, self.clock.next_ticket());
        let (turn, vat_place) = self.rotation.front().expect("a message is in front");
        let vat = &mut self.vats[vat_place];
        let (lane_turn, lane_place) = vat.rotation.front().expect("a vat has a lane");
        let queue = &mut self.lanes[lane_place];

        let (number, message) = queue.messages.pop_front().expect("a lane has a message");
        let message = self.messages.remove(&(kernel, number), message);
        self.len -= 1;
        vat.backlog -= message.weight();
        queue.backlog -= message.weight();
        let (lane, backlog) = (message.lane, vat.backlog);
        self.spread_backlog -= message.weight().min(self.vat_backlog_max.saturating_sub(backlog));

        queue.messages.front().inspect(|(_, next)| next.letter.prefetch());
        if queue.messages.is_empty() {
            vat.rotation.remove_front();
            if vat.first_lane.take_if(|(_, place)| *place == lane_place).is_none() {
                self.lane_places.remove(&lane);
            }
            self.lane_turns.remove(&(kernel, lane), self.lanes.remove(lane_place).turn);
        } else {
            let is_urgent = queue.messages.front().is_some_and(|(_, next)| next.is_urgent);
            let lane_turn = if (is_urgent || lane_turn.is_urgent()) && lane.from != Sender::Kernel {
                let place_of = if is_urgent { Turn::urgent } else { Turn::after };
                let lane_turn = place_of(lane_turn.round, ticket);
                vat.rotation.remove_front();
                vat.rotation.join(lane_place, lane_turn);
                lane_turn
            } else {
                let lane_turn = lane_turn.charged(fuel, ticket);
                vat.rotation.move_front(lane_turn);
                lane_turn
            };
            self.lane_turns.replace(&(kernel, lane), &mut queue.turn, lane_turn);
        }
        if backlog == 0 {
            self.rotation.remove_front();
            self.vat_places.remove(&lane.to);
            self.vat_turns.remove(&(kernel, lane.to), self.vats.remove(vat_place).turn);
        } else {
            let next = VatTurn { turn: turn.charged(fuel, ticket), ..*vat.turn };
            match vat.rotation.len() {
                0 => self.rotation.remove_front(),
                _ => self.rotation.move_front(next.turn),
            }
            self.vat_turns.replace(&(kernel, lane.to), &mut vat.turn, next);
            if lane_turn.is_urgent() {
                self.relieve_others(vat_place, ticket);
            }
        }
        (message, backlog)
    }

    /// Gives a vat no more turns. Not to be called between `front` and `pop`.
    pub fn suspend(&mut self, vat: VatId) {
        if self.suspended.insert((self.kernel, vat), ()).is_none()
            && let Some(&place) = self.vat_places.get(&vat)
        {
            self.rotation.leave(place);
        }
    }

    /// Lets a suspended vat line up again, as a newcomer.
    pub fn resume(&mut self, vat: VatId) {
        if self.suspended.remove(&(self.kernel, vat)).is_some() {
            self.line_up(vat, |_, newcomer| newcomer);
        }
    }

    /// Puts a vat back in the rotation, if it belongs there. `choose` gets its old turn and a newcomer's.
    fn line_up(&mut self, vat: VatId, choose: impl FnOnce(Turn, Turn) -> Turn) {
        if let Some(&place) = self.vat_places.get(&vat)
            && self.gets_turns(vat)
            && self.vats[place].rotation.len() > 0
        {
            let tracked = &mut self.vats[place].turn;
            let turn =
                choose(tracked.turn, Turn::after(self.clock.round, self.clock.next_ticket()));
            self.rotation.join(place, turn);
            self.vat_turns.replace(&(self.kernel, vat), tracked, VatTurn { turn, ..**tracked });
        }
    }

    /// Whether a message for this lane could be delivered in the turn under way, and be ahead of nothing in its vat but
    /// other lanes of the vat whose turn that is.
    #[inline]
    pub fn would_overtake_nobody(&self, lane: Lane) -> bool {
        if self.is_blocked(lane) {
            return false;
        }
        let Some(&vat) = self.vat_places.get(&lane.to) else { return self.gets_turns(lane.to) };
        self.is_in_turn()
            && self.rotation.front().is_some_and(|(_, front)| front == vat)
            && self.place_of(vat, lane).is_none()
    }

    fn gets_turns(&self, vat: VatId) -> bool {
        !self.is_suspended(vat) && !self.rests.contains(vat)
    }

    pub fn is_suspended(&self, vat: VatId) -> bool {
        self.suspended.contains(&(self.kernel, vat))
    }

    pub fn suspended(&self) -> impl Iterator<Item = VatId> {
        self.suspended.range(..).map(|((_, vat), ())| *vat)
    }

    /// Whether it is empty, and every vat and lane would get turns.
    pub fn is_idle(&self) -> bool {
        self.len + self.suspended.len() + self.blocked.len() == 0 && !self.has_rests()
    }

    /// How many vats wait for a turn.
    pub fn vats_in_line(&self) -> usize {
        self.rotation.len()
    }

    /// The backlog of the vat whose turn it is.
    pub fn front_backlog(&self) -> u64 {
        self.rotation.front().map_or(0, |(_, place)| self.vats[place].backlog)
    }

    /// How many messages are in the lane whose turn it is.
    pub fn front_lane_length(&self) -> usize {
        let lane = self.rotation.front().and_then(|(_, vat)| self.vats[vat].rotation.front());
        lane.map_or(0, |(_, lane)| self.lanes[lane].messages.len())
    }

    /// The weight of the messages that wait for a vat.
    pub fn backlog(&self, vat: VatId) -> u64 {
        self.vat_places.get(&vat).map_or(0, |place| self.vats[*place].backlog)
    }

    /// The average weight of a vat's lanes.
    pub fn lane_length(&self, vat: VatId) -> u64 {
        let vat = self.vat_places.get(&vat).map(|place| &self.vats[*place]);
        vat.map_or(0, |vat| vat.backlog / vat.rotation.len().max(1) as u64)
    }

    /// The weight of the messages in one lane.
    pub fn lane_backlog(&self, lane: Lane) -> u64 {
        let place = self.vat_places.get(&lane.to).and_then(|&vat| self.place_of(vat, lane));
        place.map_or(0, |place| self.lanes[place].backlog)
    }

    /// The whole backlog, but counting no vat for more than its own limit. One flooded vat thus
    /// closes the door to itself alone, and it takes many to close it to their kernel.
    pub fn spread_backlog(&self) -> u64 {
        self.spread_backlog
    }

    pub fn set_vat_backlog_max(&mut self, most: u64) {
        self.vat_backlog_max = most;
        self.spread_backlog = self.vats.iter().map(|(_, vat)| vat.backlog.min(most)).sum();
    }

    /// Each lane's first message and its length, in no order that means anything.
    pub fn lanes(&self) -> impl Iterator<Item = (&Message, u64)> {
        self.lanes.iter().filter_map(|(_, LaneQueue { messages, .. })| {
            Some((&*messages.front()?.1, messages.len() as u64))
        })
    }

    pub fn lane(&self, lane: Lane) -> impl Iterator<Item = &Message> {
        let place = self.vat_places.get(&lane.to).and_then(|&vat| self.place_of(vat, lane));
        place.into_iter().flat_map(|it| self.lanes[it].messages.iter()).map(|(_, it)| &**it)
    }

    /// By lane, since the table's own order differs between a replica that was restored and one that was not.
    pub fn messages(&self) -> impl Iterator<Item = &Message> {
        let mut lanes = Vec::from_iter(self.lanes.iter());
        lanes.sort_by_key(|(_, lane)| lane.messages.front().map(|(_, it)| it.lane));
        lanes.into_iter().flat_map(|(_, lane)| lane.messages.iter()).map(|(_, message)| &**message)
    }
}

#[cfg(test)]
mod tests;
