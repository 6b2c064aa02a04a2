//! Keeps a replica's kernel busy: lends it out with work, and takes it back.

use std::collections::BTreeMap;

use bytes::Bytes;
use crank_kernel::{Answer, BatchIndex, Kernel, KernelId, Pressure, Query};

use super::fences::Wish;
use super::leader::intake::Origin;
use super::leader::sender::{SAMPLE, Sender, majority};
use crate::run::{Loss, Produce, RanBatch};
use crate::views::Answers;
use crate::{Instant, Ran, Run};

/// Stored values that are checked each second, which costs well under a percent of a core. A busy kernel does a few with each run.
const SCRUB_EACH_SECOND: usize = 256;
const SCRUB_EACH_RUN: usize = 4;
/// Waking an idle kernel's thread costs more than a second's checks, so they are saved up.
const SCRUB_WORTH_A_RUN: usize = 8 * SCRUB_EACH_SECOND;

/// Who wants a query's answer.
pub enum Asker {
    Client(Origin),
    /// A view of a combined read, which raises a fence once it has its answer.
    Fence(Origin, Box<Wish>),
    /// A combined read's question for a branch or a root, whose fence was raised when it came.
    Question(Origin),
    /// The leadership in this term, for its streams and its calls to the outside.
    Streams {
        term: u64,
    },
}

impl Asker {
    /// Whether its door has stopped waiting for this try.
    fn has_expired(&self, now: Instant) -> bool {
        self.origin().is_some_and(|origin| origin.until < now)
    }

    /// The door that waits for it.
    pub fn origin(&self) -> Option<Origin> {
        match *self {
            Self::Client(origin) | Self::Fence(origin, _) | Self::Question(origin) => Some(origin),
            Self::Streams { .. } => None,
        }
    }

    /// Whether kernels stand still until it has its answer.
    fn is_of_round(&self) -> bool {
        matches!(self, Self::Fence(..) | Self::Question(_))
    }
}

enum Seat {
    /// There is no kernel: it is being loaded, or the replica has halted.
    Empty,
    Idle(Box<Kernel>),
    /// The kernel is out on a run, for these askers.
    Lent(Vec<Asker>),
    /// The same, but it is no longer wanted.
    Disowned,
}

pub struct Executor {
    seat: Seat,
    /// What the last batch that came back left to do.
    pressure: Pressure,
    /// Each waits for the kernel to reach a batch.
    queries: Vec<(BatchIndex, Query, Asker)>,
    /// Until when the [views](crate::views) of these readers wait.
    resting: BTreeMap<Sender, Instant>,
    /// Whether the views that the present run puts off are to be asked again.
    keeps_put_off: bool,
    scrub: usize,
    diverge: Option<u64>,
    panics: bool,
}

/// What came back from a run.
pub struct Results {
    pub batches: Vec<RanBatch>,
    /// They reflect the last batch that was run.
    pub answers: Vec<(Asker, Answer)>,
    /// How many of them are copies of another.
    pub shared: u64,
    /// Those whose views were put off, and will not be asked again.
    pub dropped: Vec<Asker>,
    /// The views of a round that did not fit in the run. They must not keep its fence standing for another.
    pub left_out: Vec<Origin>,
}

impl Executor {
    pub fn new() -> Self {
        Self {
            seat: Seat::Empty,
            pressure: Pressure::default(),
            queries: Vec::new(),
            resting: BTreeMap::new(),
            keeps_put_off: false,
            scrub: 0,
            diverge: None,
            panics: false,
        }
    }

    pub fn has_kernel(&self) -> bool {
        matches!(self.seat, Seat::Idle(_) | Seat::Lent(_))
    }

    /// Whether a kernel may be seated: none is here, and none will come back.
    pub fn is_empty(&self) -> bool {
        matches!(self.seat, Seat::Empty)
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.seat, Seat::Idle(_))
    }

    pub fn pressure(&self) -> Pressure {
        self.pressure
    }

    pub fn seat(&mut self, kernel: Box<Kernel>) {
        assert!(self.is_empty());
        self.pressure = kernel.pressure();
        self.seat = Seat::Idle(kernel);
    }

    /// Drops the kernel, and returns whoever waited for an answer from it.
    pub fn unseat(&mut self) -> Vec<Asker> {
        let mut askers = self.drop_queries();
        (self.diverge, self.panics) = (None, false);
        self.seat = match std::mem::replace(&mut self.seat, Seat::Empty) {
            Seat::Empty | Seat::Idle(_) => Seat::Empty,
            Seat::Disowned => Seat::Disowned,
            Seat::Lent(lent) => {
                askers.extend(lent);
                Seat::Disowned
            }
        };
        askers
    }

    /// Drops the queries that have not gone out, and returns who asked them.
    pub fn drop_queries(&mut self) -> Vec<Asker> {
        self.keeps_put_off = false;
        self.queries.drain(..).map(|(.., asker)| asker).collect()
    }

    /// Queues a query, to be asked once the kernel has run the given batch.
    pub fn ask(&mut self, at_least: BatchIndex, query: Query, asker: Asker) {
        self.queries.push((at_least, query, asker));
    }

    pub fn queries(&self) -> usize {
        self.queries.len()
    }

    /// Whether any [question](Asker::Question) has yet to go out.
    pub fn has_questions(&self) -> bool {
        self.queries.iter().any(|(.., asker)| matches!(asker, Asker::Question(_)))
    }

    /// Who, if anyone, has asked most of the queries that wait.
    pub fn hog(&self) -> Option<Sender> {
        let sample = self.queries.iter().step_by(self.queries.len().div_ceil(SAMPLE).max(1));
        majority(sample.map(|(_, query, _)| Sender::of_view(query).unwrap_or_default()))
    }

    /// When the next reader has rested.
    pub fn deadline(&self) -> Option<Instant> {
        self.resting.values().min().copied()
    }

    /// Ends the rests that are over, and drops those readers' views for which nobody waits any more.
    pub fn end_rests(&mut self, now: Instant) {
        for (reader, _) in self.resting.extract_if(.., |_, until| *until <= now) {
            self.queries.retain(|(_, query, asker)| {
                !asker.has_expired(now) || Sender::of_view(query) != Some(reader)
            });
        }
    }

    pub fn scrub_some(&mut self) {
        self.scrub = (self.scrub + SCRUB_EACH_SECOND).min(SCRUB_WORTH_A_RUN);
    }

    /// A drill is for the kernel that is here. It does not lie in wait for the one that a repair brings.
    pub fn diverge(&mut self, salt: u64) {
        self.diverge = self.has_kernel().then_some(salt);
    }

    /// The same goes for this drill.
    pub fn panic_in_next_run(&mut self) {
        self.panics = self.has_kernel();
    }

    /// Lends the idle kernel out to run these batches and the queries that they make ready, unless
    /// that is nothing at all.
    pub fn lend(
        &mut self,
        id: KernelId,
        batches: Vec<Bytes>,
        is_leaders: bool,
        is_indexed: bool,
    ) -> Option<Run> {
        let Seat::Idle(kernel) = &self.seat else { return None };
        let reached = BatchIndex(kernel.batch().0 + batches.len() as u64);
        let rests = |query: &Query| {
            !self.resting.is_empty()
                && Sender::of_view(query).is_some_and(|reader| self.resting.contains_key(&reader))
        };
        // Rounds have a pace of their own, and go first.
        let mut ready = Vec::from_iter(self.queries.extract_if(.., |(at_least, query, asker)| {
            *at_least <= reached && (asker.is_of_round() || !rests(query))
        }));
        if ready.iter().any(|(.., asker)| asker.is_of_round()) {
            ready.sort_by_cached_key(|(.., asker)| !asker.is_of_round());
        }
        let (queries, askers): (Vec<_>, _) =
            ready.into_iter().map(|(_, query, asker)| (query, asker)).unzip();
        let is_idle = batches.is_empty() && queries.is_empty();
        if is_idle && self.scrub < SCRUB_WORTH_A_RUN {
            return None;
        }
        let Seat::Idle(kernel) = std::mem::replace(&mut self.seat, Seat::Lent(askers)) else {
            unreachable!("it was idle a moment ago")
        };
        let scrub = if is_idle { self.scrub } else { self.scrub.min(SCRUB_EACH_RUN) };
        self.scrub -= scrub;
        self.keeps_put_off = true;
        let (diverge, panics) = (self.diverge.take(), std::mem::take(&mut self.panics));
        let has_leftover = self.pressure.runnable;
        Some(Run {
            id,
            kernel,
            batches,
            queries,
            has_leftover,
            is_leaders,
            is_indexed,
            scrub,
            diverge,
            panics,
        })
    }

    /// Takes the kernel back. Gives nothing if it was disowned meanwhile. After a fault there is no
    /// kernel, and no answer for those who asked.
    pub fn take_back(
        &mut self,
        ran: Ran,
        now: Instant,
    ) -> Result<Option<Results>, (Loss, Vec<Asker>)> {
        let Seat::Lent(askers) = std::mem::replace(&mut self.seat, Seat::Empty) else {
            return Ok(None);
        };
        let Produce { kernel, batches, answers } = match ran.result {
            Ok(produce) => produce,
            Err(fault) => return Err((fault, askers)),
        };
        let (Answers { all, shared, turns }, batch) = (answers, kernel.batch());
        self.seat(kernel);
        let (mut answers, mut put_off, mut dropped) = (Vec::new(), Vec::new(), Vec::new());
        let mut left_out = Vec::new();
        for (asker, answer) in askers.into_iter().zip(all) {
            match answer {
                Ok(answer) => answers.push((asker, answer)),
                Err(_) if asker.has_expired(now) => {}
                Err(_) if let Asker::Fence(origin, _) = asker => left_out.push(origin),
                Err(query) if self.keeps_put_off => put_off.push((batch, *query, asker)),
                Err(_) => dropped.push(asker),
            }
        }
        if !put_off.is_empty() {
            // Those who have had their turn go to the back.
            self.queries.splice(..0, put_off);
            let had_turn = |reader| turns.get(&reader).is_some_and(|turn| turn.was_taken());
            self.queries
                .sort_by_cached_key(|(_, query, _)| Sender::of_view(query).is_some_and(had_turn));
        }
        let rests = turns.iter().filter_map(|(&reader, turn)| Some((reader, now + turn.rest()?)));
        self.resting.extend(rests);
        Ok(Some(Results { batches, answers, shared, dropped, left_out }))
    }
}
