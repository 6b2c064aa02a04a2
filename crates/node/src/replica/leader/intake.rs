//! A leader's inputs, from their arrival to the last word on them.

use std::collections::VecDeque;
use std::time::Duration;

use crank_kernel::{Attempt, BatchIndex, Hash, Input, Notice, Packet, Request, RequestId};
use rustc_hash::FxHashMap;

use super::hog::{SAMPLE, Sender};
use crate::date::Date;
use crate::message::Slip;
use crate::replica::census::Census;
use crate::sizes::encoded_bytes;
use crate::{Instant, NodeId, Reply, Until};

/// What an input costs beyond its encoding, roughly.
const INPUT_OVERHEAD_BYTES: usize = 48;
/// In the search for a hog an input counts once more for each so many bytes, since a queue can be full of either.
const BYTES_PER_WEIGHT: usize = 1024;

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
    /// How many were queued when it came.
    pub ahead: usize,
    /// An input without one is not logged.
    pub date: Option<Date>,
    pub sender: Sender,
    /// The actor and the method.
    pub callee: [Sender; 2],
    /// A hash of its whole request, taken only while repeats are about.
    pub mark: Option<Hash>,
    /// Whether it came to a full queue, and took a place in the reserve.
    pub is_in_reserve: bool,
}

/// Invariant: a waiter is in exactly one of the three collections.
#[derive(Default)]
pub struct Intake {
    /// Not yet in a batch. Packets and answers from outside carry on what was admitted before, so they never wait behind clients.
    packets: VecDeque<Input>,
    /// Each with its size, so that a refusal encodes nothing.
    queue: VecDeque<(Input, usize, Waiter)>,
    queued_bytes: usize,
    /// In a batch, and neither saved nor refused yet.
    attempts: FxHashMap<Attempt, Waiter>,
    /// Of those two, by actor and by method. A queued input has its weight, and one in a batch counts once.
    callees: [Census; 2],
    /// Their weight when the last input came that needed no reserve.
    full_weight: u64,
    /// Saved, and running.
    running: FxHashMap<RequestId, Vec<Waiter>>,
    /// When the last repeat came, unless its waiter would be forgotten by now.
    last_repeat: Option<Instant>,
    /// By mark: requests that were repeated, and their receipts. Some have ended since the last tick.
    repeated: FxHashMap<Hash, (RequestId, BatchIndex, Hash)>,
}

impl Intake {
    pub fn is_empty(&self) -> bool {
        self.packets.is_empty() && self.queue.is_empty()
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Clients' inputs that have yet to be admitted or refused.
    pub fn undecided(&self) -> usize {
        self.queue.len() + self.attempts.len()
    }

    /// The client that has waited longest for a batch.
    pub fn first_queued(&self) -> Option<&Waiter> {
        self.queue.front().map(|(.., waiter)| waiter)
    }

    /// Clients' inputs that are in no batch yet.
    pub fn queued(&self) -> usize {
        self.queue.len()
    }

    /// How long a newcomer would wait for a batch, at the pace at which the queue has moved since its
    /// first input came. The next batch takes up to `credits`.
    pub fn expected_wait(&self, now: Instant, credits: usize) -> Duration {
        let Some(first) = self.first_queued() else { return Duration::ZERO };
        let moved = first.ahead + credits;
        (now - first.since) * self.queued().max(moved) as u32 / moved as u32
    }

    /// The principals of some of what is undecided, each with the weight that it stands for.
    pub fn sample(&self) -> impl Iterator<Item = (Sender, usize)> + Clone {
        let stride = |length: usize| length.div_ceil(SAMPLE).max(1);
        let (of_queued, of_batched) = (stride(self.queue.len()), stride(self.attempts.len()));
        let queued = self.queue.iter().step_by(of_queued);
        let queued = queued.map(move |(_, bytes, it)| (it.sender, of_queued * weight(*bytes)));
        // The order of a hashed table is as good as a shuffle.
        let batched = self.attempts.values().take(SAMPLE).map(move |it| (it.sender, of_batched));
        queued.chain(batched)
    }

    /// Whether it is other actors or other methods that have filled the queue, which with its reserve holds `most`.
    pub fn is_crowded_out(&self, callee: [Sender; 2], most: usize) -> bool {
        let left = most.saturating_sub(self.undecided());
        self.callees.iter().zip(callee).any(|(census, whose)| census.is_crowded_out(whose, left))
    }

    /// What tells a request from all others, if it may be a repeat of one that is running.
    pub fn mark(&self, request: &Request) -> Option<Hash> {
        let encode = || postcard::to_extend(request, Vec::new()).expect("a request encodes");
        self.last_repeat.map(|_| Hash::of(&encode()))
    }

    /// Lets a repeat wait for a request that is known to be running, and returns the word that this is saved.
    ///
    /// All that wait for a kernel that is down are repeated every few seconds. To log each would crowd out other work.
    pub fn join(&mut self, waiter: Waiter) -> Option<Reply> {
        let &(request, batch, hash) = self.repeated.get(&waiter.mark?)?;
        self.running.get_mut(&request)?.push(waiter);
        self.last_repeat = Some(waiter.since);
        Some(Reply::Saved(request, batch, hash))
    }

    pub fn push(&mut self, input: Input, waiter: Waiter) {
        let bytes = size(&input);
        self.queued_bytes += bytes;
        count(&mut self.callees, &waiter, weight(bytes) as i64);
        if !waiter.is_in_reserve {
            self.full_weight = self.callees[0].weight();
        }
        self.queue.push_back((input, bytes, waiter));
    }

    /// Whether the reserve has added so many quarters to what was undecided when the queue became full.
    pub fn has_grown_by(&self, quarters: usize) -> bool {
        4 * self.callees[0].weight() >= self.full_weight * (4 + quarters as u64)
    }

    pub fn push_packet(&mut self, packet: Packet) {
        self.push_sequel(Input::Packet(packet));
    }

    /// Queues what carries on work that was admitted before, and has no door waiting on it.
    pub fn push_sequel(&mut self, input: Input) {
        self.queued_bytes += size(&input);
        self.packets.push_back(input);
    }

    /// Takes the inputs of the batch that will have this index. However many packets there are, one
    /// client's input comes along. One that `accept` does not accept is dropped.
    pub fn take(
        &mut self,
        batch: BatchIndex,
        max_bytes: usize,
        max_requests: usize,
        mut accept: impl FnMut(&Input, &Waiter) -> bool,
    ) -> Vec<Input> {
        let (mut inputs, mut bytes) = (Vec::new(), 0);
        while bytes < max_bytes
            && let Some(packet) = self.packets.pop_front()
        {
            bytes += size(&packet);
            inputs.push(packet);
        }
        for _ in 0..max_requests {
            let Some((input, input_bytes, waiter)) = self.queue.pop_front() else { break };
            let is_taken = accept(&input, &waiter);
            count(&mut self.callees, &waiter, i64::from(is_taken) - weight(input_bytes) as i64);
            if !is_taken {
                self.queued_bytes -= input_bytes;
                continue;
            }
            self.attempts.insert(Attempt { batch, position: inputs.len() as u32 }, waiter);
            bytes += input_bytes;
            inputs.push(input);
            if bytes >= max_bytes {
                break;
            }
        }
        self.queued_bytes -= bytes;
        inputs
    }

    /// Passes a notice of a released batch on to whoever waits for it, with its receipt.
    pub fn notify(
        &mut self,
        notice: Notice,
        released: BatchIndex,
        (batch, hash): (BatchIndex, Hash),
        mut reply: impl FnMut(Origin, Reply),
    ) {
        let (attempt, last_word) = match notice {
            Notice::Refused(attempt, problem) => (attempt, Reply::Refused(problem)),
            Notice::Done(attempt) => (attempt, Reply::Done(batch)),
            Notice::Saved(attempt, request) => (attempt, Reply::Saved(request, batch, hash)),
            Notice::Finished(finished) => {
                for waiter in self.running.remove(&finished.request).unwrap_or_default() {
                    reply(waiter.origin, Reply::Finished(finished.clone()));
                }
                return;
            }
        };
        let waiter = self.attempts.remove(&attempt).inspect(|it| count(&mut self.callees, it, -1));
        match (waiter, last_word) {
            (Some(waiter), saved @ Reply::Saved(request, ..))
                if waiter.until == Until::Finished =>
            {
                // Its door may need the place, and a request that is repeated can take long yet.
                if request.batch < released {
                    reply(waiter.origin, saved);
                    self.last_repeat = Some(waiter.since);
                    self.repeated.extend(waiter.mark.map(|mark| (mark, (request, batch, hash))));
                }
                self.running.entry(request).or_default().push(waiter);
            }
            (Some(waiter), last_word) => reply(waiter.origin, last_word),
            (None, _) => {}
        }
    }

    /// Forgets waiters whose try ended before this moment. A door that still cares has tried again since.
    pub fn forget_before(&mut self, moment: Instant) {
        for (_, waiter) in self.attempts.extract_if(|_, waiter| waiter.origin.until < moment) {
            count(&mut self.callees, &waiter, -1);
        }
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
        self.queued_bytes = self.packets.iter().map(size).sum();
        for (_, bytes, waiter) in &self.queue {
            count(&mut self.callees, waiter, -(weight(*bytes) as i64));
        }
        self.queue.drain(..).map(|(.., waiter)| waiter.origin)
    }

    /// Everyone whose input is in a batch.
    pub fn into_batched(self) -> impl Iterator<Item = Origin> {
        let waiters = self.attempts.into_values().chain(self.running.into_values().flatten());
        waiters.map(|waiter| waiter.origin)
    }
}

fn count(callees: &mut [Census; 2], waiter: &Waiter, weight: i64) {
    callees.iter_mut().zip(waiter.callee).for_each(|(census, whose)| census.count(whose, weight));
}

fn weight(bytes: usize) -> usize {
    1 + bytes / BYTES_PER_WEIGHT
}

/// What an input counts for in the queue and in a batch. It is never less than it takes in the log.
fn size(input: &Input) -> usize {
    INPUT_OVERHEAD_BYTES + encoded_bytes(input)
}
