//! A fair queue made of lanes.
//!
//! It rotates over receiving vats, and within a vat's turn over that vat's lanes. A vat or lane
//! exists only while it holds messages. The run queue is one of these, and so is the outbox in
//! which messages for another kernel wait for room in the stream.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use crate::changes::{Changes, Register, Tracked};
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::message::{Lane, Message, Sender};
use crate::rotation::{Rotation, Turn};
use crate::table::Table;
use crate::{Fault, KernelId};

/// Invariants: no vat or lane here is empty; `rotation` holds the vats that are not suspended.
pub(crate) struct Queue {
    /// The kernel that these messages are for.
    kernel: KernelId,
    clock: Register<KernelId, Clock>,
    rotation: Rotation<VatId>,
    vats: BTreeMap<VatId, VatQueue>,
    lanes: BTreeMap<Lane, LaneQueue>,
    /// Vats that take messages but get no turns.
    suspended: Table<(KernelId, VatId), ()>,
    vat_turns: Changes<(KernelId, VatId), VatTurn>,
    lane_turns: Changes<(KernelId, Lane), Turn>,
    messages: Changes<(KernelId, u64), Message>,
    /// The most that one vat adds to `spread_backlog`.
    vat_backlog_max: u64,
    spread_backlog: u64,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Clock {
    round: u64,
    /// The last ticket. Messages are numbered from the same count.
    ticket: u64,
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
    place: Tracked<VatTurn>,
    rotation: Rotation<Sender>,
    backlog: u64,
}

struct LaneQueue {
    turn: Tracked<Turn>,
    messages: VecDeque<(u64, Tracked<Message>)>,
}

impl Queue {
    pub fn new(kernel: KernelId, vat_backlog_max: u64) -> Self {
        Self {
            kernel,
            clock: Register::new(Section::Queues, kernel, None),
            rotation: Rotation::new(),
            vats: BTreeMap::new(),
            lanes: BTreeMap::new(),
            suspended: Table::of(Section::SuspendedVats, []),
            vat_turns: Changes::new(Section::VatTurns),
            lane_turns: Changes::new(Section::LaneTurns),
            messages: Changes::new(Section::Messages),
            vat_backlog_max,
            spread_backlog: 0,
        }
    }

    /// Adds a message at the end of its lane, and returns its vat's backlog.
    pub fn push(&mut self, message: Message) -> u64 {
        let (kernel, lane, weight) = (self.kernel, message.lane, message.weight());
        let ticket = self.clock.next_ticket();
        let vat = self.vats.entry(lane.to).or_insert_with(|| {
            let turn = Turn::after(self.clock.round, ticket);
            if !self.suspended.contains(&(kernel, lane.to)) {
                self.rotation.join(lane.to, turn);
            }
            let place = self.vat_turns.insert((kernel, lane.to), VatTurn { turn, lane_round: 0 });
            VatQueue { place, rotation: Rotation::new(), backlog: 0 }
        });
        let queue = self.lanes.entry(lane).or_insert_with(|| {
            let turn = Turn::after(vat.place.lane_round, ticket);
            vat.rotation.join(lane.from, turn);
            let turn = self.lane_turns.insert((kernel, lane), turn);
            LaneQueue { turn, messages: VecDeque::new() }
        });
        queue.messages.push_back((ticket, self.messages.insert((kernel, ticket), message)));
        self.spread_backlog += weight.min(self.vat_backlog_max.saturating_sub(vat.backlog));
        vat.backlog += weight;
        vat.backlog
    }

    /// The message whose turn it is. It stays in front, whatever is pushed, until [`Self::pop`].
    pub fn front(&mut self) -> Option<&Message> {
        let (turn, to) = self.rotation.front()?;
        self.clock.round = turn.round;
        let vat = self.vats.get_mut(&to).expect("a vat in line has messages");
        let (lane_turn, from) = vat.rotation.front().expect("a vat has a lane");
        if vat.place.lane_round != lane_turn.round {
            let place = VatTurn { turn, lane_round: lane_turn.round };
            self.vat_turns.replace(&(self.kernel, to), &mut vat.place, place);
        }
        Some(&self.lanes[&Lane { to, from }].messages[0].1)
    }

    /// Removes the message that [`Self::front`] gave, and charges its vat and lane for it.
    /// Returns it, and the backlog that its vat is left with.
    pub fn pop(&mut self, fuel: u64) -> (Message, u64) {
        let (kernel, ticket) = (self.kernel, self.clock.next_ticket());
        let (turn, to) = self.rotation.front().expect("a message is in front");
        let Entry::Occupied(mut vat_entry) = self.vats.entry(to) else { unreachable!() };
        let vat = vat_entry.get_mut();
        let (lane_turn, from) = vat.rotation.front().expect("a vat has a lane");
        let lane = Lane { to, from };
        let Entry::Occupied(mut lane_entry) = self.lanes.entry(lane) else { unreachable!() };

        let (number, message) = lane_entry.get_mut().messages.pop_front().expect("not empty");
        let message = self.messages.remove(&(kernel, number), message);
        vat.backlog -= message.weight();
        let backlog = vat.backlog;
        self.spread_backlog -= message.weight().min(self.vat_backlog_max.saturating_sub(backlog));

        if lane_entry.get().messages.is_empty() {
            vat.rotation.remove_front();
            self.lane_turns.remove(&(kernel, lane), lane_entry.remove().turn);
        } else {
            let lane_turn = lane_turn.charged(fuel, ticket);
            vat.rotation.move_front(lane_turn);
            self.lane_turns.replace(&(kernel, lane), &mut lane_entry.get_mut().turn, lane_turn);
        }
        if backlog == 0 {
            self.rotation.remove_front();
            self.vat_turns.remove(&(kernel, to), vat_entry.remove().place);
        } else {
            let place = VatTurn { turn: turn.charged(fuel, ticket), ..*vat.place };
            self.rotation.move_front(place.turn);
            self.vat_turns.replace(&(kernel, to), &mut vat.place, place);
        }
        (message, backlog)
    }

    /// Gives a vat no more turns. Not to be called between `front` and `pop`.
    pub fn suspend(&mut self, vat: VatId) {
        if self.suspended.insert((self.kernel, vat), ()).is_none() {
            self.rotation.leave(vat);
        }
    }

    /// Lets a suspended vat line up again, as a newcomer.
    pub fn resume(&mut self, id: VatId) {
        let key = (self.kernel, id);
        if self.suspended.remove(&key).is_some()
            && let Some(vat) = self.vats.get_mut(&id)
        {
            let turn = Turn::after(self.clock.round, self.clock.next_ticket());
            self.rotation.join(id, turn);
            let place = VatTurn { turn, ..*vat.place };
            self.vat_turns.replace(&key, &mut vat.place, place);
        }
    }

    pub fn is_suspended(&self, vat: VatId) -> bool {
        self.suspended.contains(&(self.kernel, vat))
    }

    pub fn suspended(&self) -> impl Iterator<Item = VatId> {
        self.suspended.range(..).map(|((_, vat), ())| *vat)
    }

    /// How many vats wait for a turn.
    pub fn vats_in_line(&self) -> usize {
        self.rotation.len()
    }

    /// The backlog of the vat whose turn it is.
    pub fn front_backlog(&self) -> u64 {
        self.rotation.front().map_or(0, |(_, vat)| self.backlog(vat))
    }

    /// The weight of the messages that wait for a vat.
    pub fn backlog(&self, vat: VatId) -> u64 {
        self.vats.get(&vat).map_or(0, |vat| vat.backlog)
    }

    /// The whole backlog, but counting no vat for more than its own limit. One flooded vat thus
    /// closes the door to itself alone, and it takes many to close it to their kernel.
    pub fn spread_backlog(&self) -> u64 {
        self.spread_backlog
    }

    pub fn messages(&self) -> impl Iterator<Item = &Message> {
        self.lanes.values().flat_map(|lane| &lane.messages).map(|(_, message)| &**message)
    }

    /// Every queue of a checkpoint, by the kernel that it is for.
    pub fn restore_all(
        saved: &mut Saved,
        vat_backlog_max: u64,
    ) -> Result<BTreeMap<KernelId, Self>, Fault> {
        let damaged = || Fault::Damaged("the records of a queue do not fit together".into());
        let mut suspended = BTreeMap::<KernelId, Vec<_>>::new();
        for (key, ()) in saved.take::<(KernelId, VatId), ()>(Section::SuspendedVats)? {
            suspended.entry(key.0).or_default().push((key, ()));
        }
        let mut clocks = saved.take::<KernelId, Clock>(Section::Queues)?;
        let kernels: Vec<_> = clocks.keys().chain(suspended.keys()).copied().collect();
        let mut queues = BTreeMap::new();
        for kernel in kernels {
            queues.entry(kernel).or_insert_with(|| Self {
                clock: Register::new(Section::Queues, kernel, clocks.remove(&kernel)),
                suspended: Table::of(
                    Section::SuspendedVats,
                    suspended.remove(&kernel).unwrap_or_default(),
                ),
                ..Self::new(kernel, vat_backlog_max)
            });
        }

        for ((kernel, id), place) in saved.take::<(KernelId, VatId), VatTurn>(Section::VatTurns)? {
            let queue = queues.get_mut(&kernel).ok_or_else(damaged)?;
            if !queue.is_suspended(id) {
                queue.rotation.join(id, place.turn);
            }
            let place = Tracked::saved(place);
            queue.vats.insert(id, VatQueue { place, rotation: Rotation::new(), backlog: 0 });
        }
        for ((kernel, lane), turn) in saved.take::<(KernelId, Lane), Turn>(Section::LaneTurns)? {
            let queue = queues.get_mut(&kernel).ok_or_else(damaged)?;
            queue.vats.get_mut(&lane.to).ok_or_else(damaged)?.rotation.join(lane.from, turn);
            let turn = Tracked::saved(turn);
            queue.lanes.insert(lane, LaneQueue { turn, messages: VecDeque::new() });
        }
        for ((kernel, number), message) in
            saved.take::<(KernelId, u64), Message>(Section::Messages)?
        {
            let queue = queues.get_mut(&kernel).ok_or_else(damaged)?;
            queue.vats.get_mut(&message.lane.to).ok_or_else(damaged)?.backlog += message.weight();
            let lane = queue.lanes.get_mut(&message.lane).ok_or_else(damaged)?;
            lane.messages.push_back((number, Tracked::saved(message)));
        }
        for queue in queues.values_mut() {
            let backlogs = || queue.vats.values().map(|vat| vat.backlog);
            let empty_lane = queue.lanes.values().any(|lane| lane.messages.is_empty());
            if empty_lane || backlogs().any(|backlog| backlog == 0) {
                return Err(damaged());
            }
            queue.spread_backlog = backlogs().map(|backlog| backlog.min(vat_backlog_max)).sum();
        }
        Ok(queues)
    }
}

impl Part for Queue {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.clock.checkpoint(delta);
        self.suspended.checkpoint(delta);
        self.vat_turns.checkpoint(delta);
        self.lane_turns.checkpoint(delta);
        self.messages.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        self.clock.list(listing);
        self.suspended.list(listing);
        for (id, vat) in &self.vats {
            listing.push(Section::VatTurns, &(self.kernel, id), &*vat.place);
        }
        for (lane, queue) in &self.lanes {
            listing.push(Section::LaneTurns, &(self.kernel, lane), &*queue.turn);
            for (number, message) in &queue.messages {
                listing.push(Section::Messages, &(self.kernel, number), &**message);
            }
        }
    }
}

#[cfg(test)]
mod tests;
