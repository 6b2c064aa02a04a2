//! A leader's inputs, from their arrival to the last word on them.

use std::collections::VecDeque;

use crank_kernel::{Attempt, BatchIndex, Hash, Input, Notice, RequestId};
use rustc_hash::FxHashMap;

use crate::message::Slip;
use crate::{Instant, NodeId, Reply, Until};

/// What an input costs beyond its payload, roughly.
const INPUT_OVERHEAD_BYTES: usize = 48;

/// Where to send the response to one try.
#[derive(Debug, Clone, Copy)]
pub struct Origin {
    pub node: NodeId,
    pub slip: Slip,
}

/// A door that waits on an input.
#[derive(Debug, Clone, Copy)]
pub struct Waiter {
    pub origin: Origin,
    pub until: Until,
    pub since: Instant,
}

/// Invariant: a waiter is in exactly one of the three collections.
#[derive(Default)]
pub struct Intake {
    /// Not yet in a batch.
    queue: VecDeque<(Input, Option<Waiter>)>,
    queued_bytes: usize,
    queued_waiters: usize,
    /// In a batch, and neither saved nor refused yet.
    attempts: FxHashMap<Attempt, Waiter>,
    /// Saved, and running.
    running: FxHashMap<RequestId, Vec<Waiter>>,
}

impl Intake {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Clients' inputs that have yet to be admitted or refused.
    pub fn undecided(&self) -> usize {
        self.queued_waiters + self.attempts.len()
    }

    /// When the client that has waited longest for a batch came.
    pub fn queued_since(&self) -> Option<Instant> {
        let mut waiters = self.queue.iter().filter_map(|(_, waiter)| waiter.as_ref());
        (self.queued_waiters > 0).then(|| waiters.next()).flatten().map(|waiter| waiter.since)
    }

    pub fn push(&mut self, input: Input, waiter: Option<Waiter>) {
        self.queued_bytes += size(&input);
        self.queued_waiters += usize::from(waiter.is_some());
        self.queue.push_back((input, waiter));
    }

    /// Takes the inputs of the batch that will have this index.
    pub fn take(&mut self, batch: BatchIndex, max_bytes: usize) -> Vec<Input> {
        let (mut inputs, mut bytes) = (Vec::new(), 0);
        while bytes < max_bytes
            && let Some((input, waiter)) = self.queue.pop_front()
        {
            if let Some(waiter) = waiter {
                self.queued_waiters -= 1;
                self.attempts.insert(Attempt { batch, position: inputs.len() as u32 }, waiter);
            }
            bytes += size(&input);
            inputs.push(input);
        }
        self.queued_bytes -= bytes;
        inputs
    }

    /// Passes a released notice of the given batch on to whoever waits for it.
    pub fn notify(
        &mut self,
        notice: Notice,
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
        match (self.attempts.remove(&attempt), last_word) {
            (Some(waiter), Reply::Saved(request, ..)) if waiter.until == Until::Finished => {
                self.running.entry(request).or_default().push(waiter);
            }
            (Some(waiter), last_word) => reply(waiter.origin, last_word),
            (None, _) => {}
        }
    }

    /// Forgets waiters from before this moment. A door that still cares has tried again since.
    pub fn forget_before(&mut self, moment: Instant) {
        self.attempts.retain(|_, waiter| waiter.since >= moment);
        self.running.retain(|_, waiters| {
            waiters.retain(|waiter| waiter.since >= moment);
            !waiters.is_empty()
        });
    }

    /// Drops the inputs that are in no batch, and returns who sent them.
    pub fn drop_queued(&mut self) -> impl Iterator<Item = Origin> {
        (self.queued_bytes, self.queued_waiters) = (0, 0);
        self.queue.drain(..).filter_map(|(_, waiter)| Some(waiter?.origin))
    }

    /// Everyone whose input is in a batch.
    pub fn into_batched(self) -> impl Iterator<Item = Origin> {
        let waiters = self.attempts.into_values().chain(self.running.into_values().flatten());
        waiters.map(|waiter| waiter.origin)
    }
}

fn size(input: &Input) -> usize {
    INPUT_OVERHEAD_BYTES
        + match input {
            Input::Request(request) => request.argument.len(),
            Input::Packet(packet) => packet.messages.len(),
            Input::Command(crank_kernel::Command::Install { module }) => module.len(),
            Input::Command(_) => 0,
        }
}
