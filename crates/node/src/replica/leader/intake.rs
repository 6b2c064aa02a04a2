//! A leader's inputs, from their arrival to the last word on them.

use std::collections::VecDeque;
use std::time::Duration;

use crank_kernel::{
    Attempt, BatchIndex, Code, Finished, Hash, Input, Notice, Outputs, Packet, Query, Request,
    RequestId,
};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::attempts::Attempts;
use super::budget::{Budget, Inputs};
use super::hold::Hold;
use super::refusals::Refusals;
use super::sender::{SAMPLE, Sender, majority};
use super::waiting_room::{Queued, WaitingRoom};
use crate::date::Date;
use crate::message::Slip;
use crate::replica::stopwatch::Waits;
use crate::sizes::encoded_bytes;
use crate::{Freshness, Instant, Limits, NodeId, Operation, Overload, Reply, Until};

/// What an input costs beyond its encoding, roughly.
const INPUT_OVERHEAD_BYTES: usize = 48;

/// A door is told that its call is saved after this long, or after a quarter of its wait.
const UNTOLD_MAX: Duration = Duration::from_secs(1);

/// Where to send the response to one try.
#[derive(Debug, Clone, Copy)]
pub struct Origin {
    pub node: NodeId,
    pub slip: Slip,
    /// By then its door has sent another try, or given up.
    pub until: Instant,
}

/// A door that waits on an input.
#[derive(Debug, Clone, Copy)]
pub struct Waiter {
    pub origin: Origin,
    pub until: Until,
    pub since: Instant,
    /// An input without one is not logged.
    pub date: Option<Date>,
    /// Its principal and method.
    pub method: Sender,
    /// A hash of its whole request, taken only while repeats are about.
    pub mark: Option<Hash>,
}

/// A door that waits for a saved request to end.
struct Watcher {
    origin: Origin,
    /// When to tell it that the request is saved, unless it knows. Most requests end long before.
    tell_at: Option<Instant>,
}

/// Invariant: a waiter is in exactly one of the collections.
pub struct Intake {
    /// Not yet in a batch. Packets and answers from outside carry on what was admitted before, so they never wait behind clients.
    packets: VecDeque<(Input, usize)>,
    packet_bytes: usize,
    hold: Option<Hold>,
    room: WaitingRoom,
    budget: Budget,
    /// How many clients' inputs the last batch took, if it had no room for more.
    full_batch: Option<usize>,
    refusals: Refusals,
    attempts: Attempts,
    /// Saved, and running.
    running: FxHashMap<RequestId, SmallVec<[Watcher; 1]>>,
    /// When the last repeat came, unless its waiter would be forgotten by now.
    last_repeat: Option<Instant>,
    /// By mark: requests that were repeated, and their receipts. Some have ended since the last tick.
    repeated: FxHashMap<Hash, (RequestId, BatchIndex, Hash)>,
}

impl Intake {
    pub fn new(limits: &Limits) -> Self {
        Self {
            packets: VecDeque::new(),
            packet_bytes: 0,
            hold: None,
            room: WaitingRoom::default(),
            budget: Budget::new(limits),
            full_batch: None,
            refusals: Refusals::default(),
            attempts: Attempts::default(),
            running: FxHashMap::default(),
            last_repeat: None,
            repeated: FxHashMap::default(),
        }
    }

    /// Whether it has nothing for a batch just now.
    pub fn is_empty(&self) -> bool {
        self.packets.is_empty() && (self.room.len() == 0 || self.for_batch(0) == 0)
    }

    /// How many clients' inputs a batch may take now, beside so many messages.
    fn for_batch(&self, messages: usize) -> usize {
        self.budget.for_batch(self.room.flows(), messages)
    }

    /// Whether any wait for a batch, whether or not the next has room for them.
    pub fn has_clients_waiting(&self) -> bool {
        self.room.len() > 0
    }

    pub fn queued_bytes(&self) -> usize {
        self.packet_bytes + self.room.bytes()
    }

    /// Fails unless an operation may come in, whose client waits for so long.
    pub fn admit(
        &mut self,
        operation: &Operation,
        patience: Duration,
        limits: &Limits,
        now: Instant,
    ) -> Result<(), Overload> {
        // A client's view takes the kernel's time as a call does. Other reads are an operator's, or carry on what was admitted.
        let is_new_work = match operation {
            Operation::Read(query, freshness) => {
                matches!((query, freshness), (Query::View { .. }, Freshness::Linearizable))
            }
            _ => true,
        };
        let next_batch = self.full_batch.unwrap_or(self.budget.for_full_batch(self.room.flows()));
        let admission = if !is_new_work {
            Ok(())
        } else if self.has_filled_kernel(operation, limits) {
            Err(Overload::Sender)
        } else {
            self.room.admit(operation, patience, (next_batch, &mut self.budget), limits, now)
        };
        admission.inspect_err(|_| self.refusals.count_by_leader())
    }

    /// Whether more wait than a batch takes.
    pub fn is_crowded(&self) -> bool {
        self.room.is_crowded()
    }

    /// Whether its kernel has more work than it can do, and not only what one stall has left.
    pub fn is_full(&self, now: Instant) -> bool {
        self.is_refusing() || self.room.has_long_been_crowded(now)
    }

    /// Whether it would [join](Self::join) a request that is running.
    pub fn is_known_repeat(&self, operation: &Operation) -> bool {
        let Operation::Call(request, until) = operation else { return false };
        !self.repeated.is_empty()
            && self.mark(request, *until).is_some_and(|mark| self.repeated.contains_key(&mark))
    }

    /// Costly calls rest in the kernel, where the budget does not see them. They must not fill it, or it would refuse all others.
    fn has_filled_kernel(&self, operation: &Operation, limits: &Limits) -> bool {
        let Operation::Call(request, _) = operation else { return false };
        let sample = self.attempts.waiters().take(SAMPLE).map(|it| it.method);
        self.attempts.len() >= 3 * limits.queued_requests
            && majority(sample) == Some(Sender::of_method(request))
    }

    /// Whether it has refused requests for load in about the last second.
    pub fn is_refusing(&self) -> bool {
        self.refusals.are_recent()
    }

    /// Why requests are being refused for load, if any are.
    pub fn overload(&self, waits: Waits) -> Option<String> {
        self.refusals.describe(&self.room, waits)
    }

    /// The batches up to this one are released, which waited so long for the kernels.
    pub fn released(&mut self, through: BatchIndex, waited: Duration) {
        self.budget.released(through, waited, self.room.is_mostly_for_few());
    }

    pub fn ran(&mut self, outputs: &Outputs) {
        self.budget.ran(outputs);
    }

    /// The numbers of a door's tries that will yet be answered.
    pub fn held_for(&self, door: Origin) -> Vec<u64> {
        let name = |it: Origin| (it.node, it.slip.boot, it.slip.shard);
        let mut held = Vec::new();
        let mut note = |origin: Origin| {
            held.extend((name(origin) == name(door)).then_some(origin.slip.number))
        };
        self.room.for_each(|it| note(it.waiter.origin));
        self.hold.iter().flat_map(Hold::waiting).for_each(|it| note(it.waiter.origin));
        self.attempts.waiters().for_each(|it| note(it.origin));
        self.running.values().flatten().for_each(|it| note(it.origin));
        held.sort_unstable();
        held
    }

    /// What tells a request from all others, if it may be a repeat of one that is running.
    pub fn mark(&self, request: &Request, until: Until) -> Option<Hash> {
        let encode = || postcard::to_extend(request, Vec::new()).expect("a request encodes");
        self.last_repeat.filter(|_| until == Until::Finished).map(|_| Hash::of(&encode()))
    }

    /// Lets a repeat wait for a request that is known to be running, and returns the word that this is saved.
    ///
    /// All that wait for a kernel that is down are repeated every few seconds. To log each would crowd out other work.
    pub fn join(&mut self, waiter: Waiter) -> Option<Reply> {
        let &(request, batch, hash) = self.repeated.get(&waiter.mark?)?;
        self.running.get_mut(&request)?.push(Watcher { origin: waiter.origin, tell_at: None });
        self.last_repeat = Some(waiter.since);
        Some(Reply::Saved(request, batch, hash))
    }

    pub fn push(&mut self, input: Input, waiter: Waiter) {
        let queued = Queued { bytes: size(&input), input, waiter };
        let passed = if let Some(hold) = &mut self.hold { hold.keep(queued) } else { Some(queued) };
        passed.into_iter().for_each(|queued| self.room.push(queued));
    }

    /// Begins a [`Hold`], unless there is one. With no time, it ends that.
    pub fn hold_for(&mut self, span: Duration, now: Instant, limits: &Limits) {
        match span {
            Duration::ZERO => self.end_hold_if(|_| true),
            _ => _ = self.hold.get_or_insert_with(|| Hold::new(now, span, limits)),
        }
    }

    pub fn hold_deadline(&self) -> Option<Instant> {
        self.hold.as_ref().map(Hold::deadline)
    }

    pub fn end_hold_if(&mut self, is_over: impl FnOnce(&mut Hold) -> bool) {
        if let Some(hold) = self.hold.take_if(is_over) {
            hold.into_waiting().into_iter().for_each(|queued| self.room.push(queued));
        }
    }

    pub fn push_packet(&mut self, packet: Packet) {
        self.push_sequel(Input::Packet(packet));
    }

    /// Queues what carries on work that was admitted before, and has no door waiting on it.
    pub fn push_sequel(&mut self, input: Input) {
        let bytes = size(&input);
        self.packet_bytes += bytes;
        self.packets.push_back((input, bytes));
    }

    /// Takes the inputs of the batch that will have this index. However many packets there are, one
    /// client's input comes along if the budget allows. One that `accept` does not accept is dropped, and so is a call whose door has given up.
    /// Also returns those who are refused, because their turn came too late.
    pub fn take(
        &mut self,
        batch: BatchIndex,
        max_bytes: usize,
        now: Instant,
        mut accept: impl FnMut(&Input, &Waiter) -> bool,
    ) -> (Vec<Input>, Vec<(Origin, Overload)>) {
        let mut refused = Vec::new();
        let (mut inputs, mut bytes) =
            (Vec::with_capacity(self.packets.len() + self.room.len().min(64)), 0);
        while bytes < max_bytes
            && let Some((packet, packet_bytes)) = self.packets.pop_front()
        {
            bytes += packet_bytes;
            inputs.push(packet);
        }
        self.packet_bytes -= bytes;
        let packets = inputs.len();
        let messages = inputs.iter().map(messages_in).sum::<u64>() as usize;
        let most = self.for_batch(messages);
        while inputs.len() - packets < most
            && let Some(turn) = self.room.pop(now)
        {
            let Queued { input, bytes: input_bytes, waiter } = match turn {
                Ok(queued) => queued,
                Err(refusal) => {
                    self.refusals.count_by_leader();
                    refused.push(refusal);
                    continue;
                }
            };
            let is_late = waiter.origin.until < now && matches!(input, Input::Request(_));
            if is_late || !accept(&input, &waiter) {
                continue;
            }
            self.attempts.push(Attempt { batch, position: inputs.len() as u32 }, waiter);
            bytes += input_bytes;
            inputs.push(input);
            if bytes >= max_bytes {
                break;
            }
        }
        let clients = inputs.len() - packets;
        self.budget.cut(batch, Inputs { clients, messages }, self.room.len(), now);
        self.full_batch = (bytes >= max_bytes).then_some(clients.max(1));
        (inputs, refused)
    }

    /// Passes the notices of a released batch on to whoever waits for them, with their receipts. `hash_of` gives an earlier batch's hash.
    pub fn notify(
        &mut self,
        notices: Vec<Notice>,
        (released, hash): (BatchIndex, Hash),
        hash_of: impl Fn(BatchIndex) -> Option<Hash>,
        mut reply: impl FnMut(Origin, Reply),
    ) {
        self.attempts.end_batch(BatchIndex(released.0 - 1));
        let mut notices = notices.into_iter();
        while let Some(notice) = notices.next() {
            let (attempt, last_word) = match notice {
                Notice::Refused(attempt, problem) => {
                    if problem.code == Code::Overloaded {
                        self.refusals.count_by_kernel(&problem.detail);
                    }
                    (attempt, Reply::Refused(problem))
                }
                Notice::Done(attempt) => (attempt, Reply::Done(released)),
                Notice::Saved(attempt, request) => {
                    // A repeat gets the first attempt's receipt, while that batch's hash is at hand.
                    let first = Some(request.batch).filter(|&batch| batch < released);
                    let first = first.and_then(|batch| Some((batch, hash_of(batch)?)));
                    let (batch, hash) = first.unwrap_or((released, hash));
                    (attempt, Reply::Saved(request, batch, hash))
                }
                Notice::Finished(finished) => {
                    self.tell_watchers(&finished, &mut reply);
                    continue;
                }
            };
            match (self.attempts.remove(attempt), last_word) {
                (Some(waiter), Reply::Saved(request, batch, hash))
                    if waiter.until == Until::Finished =>
                {
                    let is_repeat = request.batch < released;
                    let is_its_end =
                        |it: &Notice| matches!(it, Notice::Finished(it) if it.request == request);
                    // Most requests end in their first crank, and need never be watched.
                    if !is_repeat
                        && notices.as_slice().first().is_some_and(is_its_end)
                        && let Some(Notice::Finished(finished)) = notices.next()
                    {
                        self.tell_watchers(&finished, &mut reply);
                        reply(waiter.origin, Reply::Finished(finished));
                        continue;
                    }
                    // Its door may need the place, and a request that is repeated can take long yet.
                    if is_repeat {
                        reply(waiter.origin, Reply::Saved(request, batch, hash));
                        self.last_repeat = Some(waiter.since);
                        self.repeated
                            .extend(waiter.mark.map(|mark| (mark, (request, batch, hash))));
                    }
                    let Waiter { origin, since, .. } = waiter;
                    let tell_at =
                        (!is_repeat).then(|| since + UNTOLD_MAX.min((origin.until - since) / 4));
                    self.running.entry(request).or_default().push(Watcher { origin, tell_at });
                }
                (Some(waiter), last_word) => reply(waiter.origin, last_word),
                (None, _) => {}
            }
        }
        self.attempts.end_batch(released);
    }

    fn tell_watchers(&mut self, finished: &Finished, reply: &mut impl FnMut(Origin, Reply)) {
        for watcher in self.running.remove(&finished.request).unwrap_or_default() {
            reply(watcher.origin, Reply::Finished(finished.clone()));
        }
    }

    /// The word, for each door that is due it, that its call is saved. `hash_of` gives a released batch's hash.
    pub fn take_saved(
        &mut self,
        now: Instant,
        hash_of: impl Fn(BatchIndex) -> Option<Hash>,
    ) -> Vec<(Origin, Reply)> {
        let mut replies = Vec::new();
        for (&request, watchers) in &mut self.running {
            for Watcher { origin, tell_at } in watchers {
                if tell_at.take_if(|due| *due <= now).is_some()
                    && let Some(hash) = hash_of(request.batch)
                {
                    replies.push((*origin, Reply::Saved(request, request.batch, hash)));
                }
            }
        }
        replies
    }

    /// Forgets waiters whose try ended over `grace` ago. A door that still cares has tried again since.
    pub fn tick(&mut self, now: Instant, grace: Duration) {
        self.refusals.tick(now);
        let moment = Instant(now.0.saturating_sub(grace));
        self.attempts.retain(|waiter| waiter.origin.until >= moment);
        self.running.retain(|_, waiters| {
            waiters.retain(|waiter| waiter.origin.until >= moment);
            !waiters.is_empty()
        });
        self.last_repeat.take_if(|since| *since < moment);
        self.repeated.retain(|_, (request, ..)| self.running.contains_key(request));
    }

    /// Drops the clients' inputs that are in no batch, and returns who sent them. Packets stay: their
    /// acks have been heard, so nobody would ask for them again.
    pub fn drop_queued(&mut self) -> impl Iterator<Item = Origin> {
        self.end_hold_if(|_| true);
        std::mem::take(&mut self.room).into_waiters().map(|waiter| waiter.origin)
    }

    /// Everyone whose input is in a batch.
    pub fn into_batched(self) -> impl Iterator<Item = Origin> {
        let watchers = self.running.into_values().flatten().map(|it| it.origin);
        Vec::from_iter(self.attempts.waiters().map(|it| it.origin)).into_iter().chain(watchers)
    }
}

/// What an input counts for in the queue and in a batch. It is never less than it takes in the log.
fn size(input: &Input) -> usize {
    INPUT_OVERHEAD_BYTES + encoded_bytes(input)
}

/// How many deliveries an input starts.
pub fn messages_in(input: &Input) -> u64 {
    if let Input::Packet(packet) = input { packet.count.into() } else { 1 }
}
