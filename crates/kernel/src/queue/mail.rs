//! Where messages go, and what happens when there are too many.
//!
//! A send never fails and a stream's messages are always taken in. Pressure travels backwards
//! instead, in three stages:
//!
//! 1. Whoever adds to a full queue [is told](crate::admission::backpressure), and refuses the requests that would add more.
//! 2. A kernel that goes on flooding a full vat keeps the rest in its outbox. A flood thus piles up where it is made.
//! 3. A vat whose own messages pile up far beyond that is [*parked*](parking): it gets no cranks until half of
//!    them have gone.
//!
//! The sum over all vats is counted by [request](backlog).

mod admission;
mod arrivals;
mod aside;
mod backlog;
mod calls;
mod direct;
mod home_lanes;
mod levers;
mod news;
mod parking;
mod rests;
mod saved;
mod suspects;
mod txn;

use std::collections::BTreeMap;

use crank_abi::VatId;

use self::arrivals::Arrivals;
use self::aside::Aside;
use self::backlog::Backlog;
use self::calls::Calls;
pub(crate) use self::calls::{Leg, Whereabouts};
use self::direct::Direct;
use self::home_lanes::HomeLanes;
use self::levers::Levers;
pub use self::levers::Standing;
use self::news::News;
use self::suspects::Suspects;
use self::txn::BetweenTurns;
use crate::admission::backpressure::Backpressure;
use crate::admission::budget::{Budget, Waiters};
use crate::admission::limits::Culprits;
use crate::admission::liveness::Liveness;
use crate::api::rules::{BACKLOG_BYTES_MAX, BACKLOG_CEILING_BYTES};
use crate::api::slots::Slots;
use crate::checkpoint::Saved;
use crate::collections::lookup::Lookup;
use crate::messages::message::{Lane, Letter, Message, Sender};
use crate::messages::needs::Needs;
use crate::queue::Queue;
use crate::streams::parcel::Frame;
use crate::streams::stream::Streams;
use crate::{Fault, KernelId, Packet, Pause, Quotas, TURN_FUEL, Time};

/// In an outbox a turn is this many small messages, or as many KiB.
const MESSAGES_PER_TURN: u64 = 4;
/// A vat with more than this waiting in an outbox is being flooded.
const FLOOD_BACKLOG: u64 = 64;

/// A flood is reported from this part of a vat's backlog limit on. That must be well under half a stream's
/// window, which is all that ever piles up at a receiver that keeps pace.
const FLOOD_PART_OF_LIMIT: u64 = 20;
/// So is a crank that sends this many messages, and one that leaves as many in the lane from one vat. A
/// receiver that keeps pace has no backlog to be known by, and a vat that is merely popular has short lanes.
const FLOOD_BURST: usize = 64;

pub(crate) struct Mail {
    id: KernelId,
    pub slots: Slots,
    /// Those in force.
    quotas: Quotas,
    levers: Levers,
    run_queue: Queue,
    arrivals: Arrivals,
    aside: Aside,
    calls: Calls,
    home_lanes: HomeLanes,
    direct: Direct,
    between_turns: BetweenTurns,
    suspects: Suspects,
    outboxes: BTreeMap<KernelId, Queue>,
    pub streams: Streams,
    pub budget: Budget,
    pub liveness: Liveness,
    pub backpressure: Backpressure,
    /// The weight of the queued messages that each of our vats has sent. Derived from the queues.
    unsettled: Lookup<VatId, u64>,
    backlog: Backlog,
    /// Derived from the run queue.
    queued_requests: u64,
    /// The most that the turn under way has raised a vat's `unsettled` to, and that vat.
    sent_up_to: (u64, VatId),
    /// How many messages it has sent, and to whom the last.
    posted: (usize, VatId),
}

impl Mail {
    pub fn restore(
        id: KernelId,
        slots: Slots,
        quotas: Quotas,
        saved: &mut Saved,
    ) -> Result<Self, Fault> {
        let levers = Levers::restore(saved)?;
        let quotas = levers.quotas().unwrap_or(quotas);
        let mut outboxes = Queue::restore_all(saved, quotas.vat_backlog)?;
        let run_queue = outboxes.remove(&id).unwrap_or_else(|| Queue::new(id, quotas.vat_backlog));
        let (mut unsettled, mut queued_requests) = (BTreeMap::new(), 0);
        let waiting = || outboxes.values().chain([&run_queue]).flat_map(Queue::messages);
        let mut backlog = Backlog::default();
        for message in waiting() {
            backlog.count(message, 1);
            match message.lane.from {
                Sender::Client(_) => queued_requests += 1,
                Sender::Vat(vat) if slots.owner(vat) == id => {
                    *unsettled.entry(vat).or_default() += message.weight();
                }
                Sender::Vat(_) | Sender::Clock | Sender::Kernel => {}
            }
        }
        backlog.review(waiting());
        Ok(Self {
            id,
            slots,
            quotas,
            levers,
            run_queue,
            arrivals: Arrivals::default(),
            aside: Aside::restore(saved)?,
            calls: Calls::restore(saved)?,
            home_lanes: HomeLanes::restore(saved)?,
            direct: Direct::default(),
            between_turns: BetweenTurns::default(),
            suspects: Suspects::restore(saved)?,
            outboxes,
            streams: Streams::restore(id, slots, saved)?,
            budget: Budget::restore(saved)?,
            liveness: Liveness::restore(saved)?,
            backpressure: Backpressure::restore(saved)?,
            unsettled: unsettled.into_iter().collect(),
            backlog,
            queued_requests,
            sent_up_to: (0, VatId(0)),
            posted: (0, VatId(0)),
        })
    }

    /// Sends a message that was made on this kernel.
    pub fn post(&mut self, message: Message) {
        self.posted = (self.posted.0 + 1, message.lane.to);
        let vat = message.lane.to;
        let kernel = self.slots.owner(vat);
        if kernel == self.id {
            return self.post_here(message);
        }
        let must_wait = |outbox: &Queue| outbox.backlog(vat) > 0 || outbox.is_suspended(vat);
        if !self.outboxes.get(&kernel).is_some_and(must_wait)
            && self.streams.has_room(kernel, &self.quotas, 2)
        {
            return self.streams.send(kernel, Frame::Message(message));
        }
        let is_full = self.outboxes.get(&kernel).is_some_and(|it| it.is_suspended(vat));
        if is_full && self.is_cancels(&message) {
            return self.streams.send(kernel, Frame::Message(message));
        }
        self.enqueue(kernel, message);
    }

    /// Sends a frame that can be done without, unless half of the window is full.
    pub fn send_if_room(&mut self, peer: KernelId, frame: Frame) {
        if self.streams.has_room(peer, &self.quotas, 2) {
            self.streams.send(peer, frame);
        }
    }

    /// Puts a message in the run queue, or in the outbox for another kernel. Returns its vat's backlog there.
    pub fn enqueue(&mut self, kernel: KernelId, message: Message) -> u64 {
        if kernel == self.id {
            self.queue_arrivals();
        }
        match message.lane.from {
            Sender::Client(_) => self.queued_requests += 1,
            Sender::Clock | Sender::Kernel => {}
            // Only our own vats are accounted for.
            Sender::Vat(sender) if self.slots.owner(sender) != self.id => {}
            Sender::Vat(sender) => {
                let sent = self.unsettled.remove(&sender).unwrap_or(0) + message.weight();
                self.unsettled.add(sender, sent);
                // Each message between a transaction's parts is awaited, so those cannot run away. To park a vat for
                // one would end the attempts of its other roots, which may be older.
                let is_awaited = || Letter::is_txn(message.letter.unchecked());
                if sent < self.quotas.runaway_backlog || !is_awaited() {
                    self.sent_up_to = self.sent_up_to.max((sent, sender));
                }
            }
        }
        self.backlog.count(&message, 1);
        self.calls.note(&message, true);
        self.queue(kernel).push(message)
    }

    /// Takes in a packet, however full this kernel is. Returns what it says beside its messages.
    pub fn receive(&mut self, packet: &Packet, needs: &mut Needs) -> News {
        let (peer, mut news) = (packet.from, News::default());
        let Some(frames) = self.streams.receive(packet, needs) else { return news };
        for frame in frames {
            match frame {
                Frame::Limits(limits) => news.limits = Some(*limits),
                Frame::Release(app, release) => news.releases.push((app, release)),
                Frame::Pause(pause) => {
                    news.paused.push(pause.vat.id);
                    self.pause(*pause)
                }
                Frame::Ping => {}
                Frame::Flush(batch) => self.streams.send(peer, Frame::Flushed(batch)),
                Frame::Flushed(batch) => news.flushed = Some(batch),
                Frame::Ended(time, batch) => news.ended.push((time, batch)),
                Frame::Border(border) => news.borders.push(*border),
                Frame::IsLaneEmpty(lane, batch) => self.answer_about_lane(peer, lane, batch),
                Frame::LaneIsEmpty(lane, batch) => self.home_lanes.clear(lane, batch),
                Frame::Prompt(message) => self.post_prompt(message),
                Frame::Ceiling(culprits) => news.ceiling = Some(*culprits),
                Frame::Resume(vat) => self.resume(vat),
                Frame::Backpressure(queue, report) => self.hear(peer, queue, report),
                Frame::Message(message) => {
                    let (vat, weight) = (message.lane.to, message.weight());
                    let backlog = self.arrive(message);
                    self.arrived(vat, peer, weight, backlog);
                }
            }
        }
        // What has waited gets the room that the ack made, before this batch's cranks can take it.
        self.fill_window(peer);
        news
    }

    /// Begins a turn, and gives its first message. [`Self::delivered`] or [`Self::hold_back`] must follow.
    pub fn next(&mut self) -> Option<Message> {
        self.forget_sends();
        let message = match self.arrivals.begin_turn() {
            Some(message) => message,
            None => {
                let message = self.run_queue.front()?.clone();
                self.run_queue.begin_turn();
                message
            }
        };
        // News of lost batches goes before all else in its vat, and there may be more of it.
        if message.lane.from != Sender::Kernel {
            self.direct.begin_turn();
        }
        Some(message)
    }

    /// Pauses the vat of a message that cannot be delivered yet, and ends the turn. That message stays the first of its lane.
    #[cold]
    pub fn hold_back(&mut self, first: Option<Message>, pause: Pause) {
        if let Some(message) = self.arrivals.end_turn().and(first) {
            let lane = message.lane;
            self.enqueue(self.id, message);
            self.run_queue.move_to_front(lane, 1);
        }
        self.end_direct();
        self.run_queue.end_turn();
        self.pause(pause);
    }

    pub fn end_batch(&mut self) {
        self.forget_sends();
        self.direct.end_batch();
    }

    /// Messages are also posted outside any crank. Those must not count towards the next, which may
    /// come after a restore.
    fn forget_sends(&mut self) {
        self.posted = (0, VatId(0));
        self.sent_up_to = (0, VatId(0));
    }

    /// Ends the turn that [`Self::next`] began. If that was part of a flood, returns the vats that are in it.
    /// Its own is if it is far behind, has sent far more than has been delivered, or sends or gets a burst.
    pub fn delivered(&mut self, fuel: u64) -> Option<[VatId; 2]> {
        self.end_direct();
        let far_behind = self.quotas.vat_backlog / FLOOD_PART_OF_LIMIT;
        let (lane, weight, backlog, piles_up) = match self.arrivals.end_turn() {
            Some(lane) => (lane, 1, 0, false),
            None => {
                let lane_length = self.run_queue.front_lane_length();
                let (message, backlog) = self.run_queue.pop(fuel);
                self.run_queue.end_turn();
                self.settle(&message);
                let is_burst =
                    lane_length > FLOOD_BURST && matches!(message.lane.from, Sender::Vat(_));
                // Each message between a transaction's parts is awaited. Short batches would only keep those waiting.
                let piles_up = (is_burst || backlog > far_behind)
                    && !Letter::is_txn(message.letter.unchecked());
                (message.lane, message.weight(), backlog, piles_up)
            }
        };
        if fuel > TURN_FUEL {
            self.queue_arrivals();
        }
        let vat = lane.to;
        let (sent, sender) = self.sent_up_to;
        self.park_if_runaway(sender, sent);
        let from = match lane.from {
            Sender::Vat(sender) => self.slots.owner(sender),
            Sender::Client(_) | Sender::Clock | Sender::Kernel => self.id,
        };
        self.budget.served(Waiters::Messages(vat), 1, backlog);
        if from != self.id {
            self.backpressure.change_share(vat, from, |it| it.saturating_sub(weight));
        }
        if self.posted.0 > FLOOD_BURST {
            return Some([vat, self.posted.1]);
        }
        (piles_up || sent > far_behind).then_some([vat; 2])
    }

    /// The packets that end a batch.
    pub fn flush(&mut self, time: Time) -> Result<Vec<Packet>, Fault> {
        let waiting = self.outboxes.iter().filter(|(_, outbox)| outbox.vats_in_line() > 0);
        for peer in waiting.map(|(peer, _)| *peer).collect::<Vec<_>>() {
            self.fill_window(peer);
        }
        self.review_streams(time);
        let reviewed = self.streams.unacknowledged();
        self.review_queues(time);
        if self.streams.unacknowledged() != reviewed {
            self.liveness.unsettle();
        }
        self.outboxes.values_mut().for_each(Queue::adopt_young);
        self.run_queue.adopt_if_long();
        self.run_queue.make_room(0);
        self.streams.flush()
    }

    /// Must end each batch, which has made so many deliveries, before [`Self::culprits`] is asked.
    pub fn review_backlog(&mut self, deliveries: u64) {
        self.queue_arrivals();
        self.budget.served(Waiters::Vats, deliveries, self.vats_in_line());
        let queues = self.outboxes.values().chain([&self.run_queue]);
        self.backlog.review(queues.flat_map(Queue::messages));
    }

    /// The calls whose waiting messages have filled each of the rooms.
    pub fn culprits(&self) -> [Culprits; 2] {
        BACKLOG_BYTES_MAX.map(|room| self.backlog.culprits(room))
    }

    /// Those whose messages have reached the [ceiling](crate::admission::ceilings).
    pub fn culprits_at_ceiling(&self) -> Culprits {
        self.backlog.culprits(BACKLOG_CEILING_BYTES)
    }

    /// What waits for one of this kernel's vats.
    pub fn backlog(&self, vat: VatId) -> u64 {
        self.run_queue.backlog(vat)
    }

    /// How many messages wait for room in the stream to a peer.
    pub fn waiting_for(&self, peer: KernelId) -> u64 {
        self.outboxes.get(&peer).into_iter().flat_map(Queue::lanes).map(|(_, length)| length).sum()
    }

    /// Every lane's first message and length.
    pub fn lanes(&self) -> impl Iterator<Item = (&Message, u64)> {
        self.outboxes.values().chain([&self.run_queue]).flat_map(Queue::lanes)
    }

    /// Every message that waits for a crank here.
    pub fn queued(&self) -> impl Iterator<Item = &Message> {
        self.aside.messages().chain(self.run_queue.messages())
    }

    /// Every message that waits for a crank here, or in an outbox.
    pub fn waiting(&self) -> impl Iterator<Item = &Message> {
        self.outboxes.values().flat_map(Queue::messages).chain(self.queued())
    }

    /// The messages that wait in one lane of the run queue.
    pub fn queued_in(&self, lane: Lane) -> impl Iterator<Item = &Message> {
        let aside = self.aside.messages_for(lane.to).filter(move |it| it.lane == lane);
        aside.chain(self.run_queue.lane(lane))
    }

    pub fn queued_requests(&self) -> u64 {
        self.queued_requests
    }

    fn queue(&mut self, kernel: KernelId) -> &mut Queue {
        if kernel == self.id {
            return &mut self.run_queue;
        }
        self.outboxes.entry(kernel).or_insert_with(|| Queue::new(kernel, self.quotas.vat_backlog))
    }

    /// Numbers waiting messages, lane by lane in turn. A flood on its own gets only half of the
    /// window, so that other traffic need not wait even for an ack.
    fn fill_window(&mut self, peer: KernelId) {
        while let Some(outbox) = self.outboxes.get_mut(&peer) {
            let flood_alone = outbox.vats_in_line() == 1 && outbox.front_backlog() > FLOOD_BACKLOG;
            if !self.streams.has_room(peer, &self.quotas, if flood_alone { 2 } else { 1 }) {
                return;
            }
            let Some(weight) = outbox.front().map(Message::weight) else { return };
            let (message, _) = outbox.pop(weight * TURN_FUEL / MESSAGES_PER_TURN);
            self.settle(&message);
            if !self.take_dropped_message(&message) {
                self.streams.send(peer, Frame::Message(message));
            }
        }
    }

    /// Accounts for a message that has left its queue.
    fn settle(&mut self, message: &Message) {
        self.backlog.count(message, -1);
        self.calls.note(message, false);
        match message.lane.from {
            Sender::Client(_) => self.queued_requests -= 1,
            Sender::Clock | Sender::Kernel => {}
            Sender::Vat(sender) => {
                // A vat of another kernel has no entry.
                let Some(unsettled) = self.unsettled.get_mut(&sender) else { return };
                *unsettled -= message.weight();
                if *unsettled == 0 {
                    self.unsettled.remove(&sender);
                }
                self.wake_if_due(sender);
            }
        }
    }
}

#[cfg(test)]
mod tests;
