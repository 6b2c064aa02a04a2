//! Everything that clients asked and were told.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crank_kernel::{BatchIndex, Code, KernelId};
use crank_node::{Freshness, Instant, NodeId, Operation, Reply, Ticket, Until};

use super::replay::{Admission, Replay};
use crate::Probes;
use crate::probe::Probe;
use crate::shape::ms;
use crate::world::true_time;

/// How long past its patience an operation may go unanswered, in a node that is being polled.
const OVERTIME_MAX: Duration = Duration::from_millis(500);

/// The record of operations, by ticket.
#[derive(Default)]
pub(crate) struct Attempts {
    attempts: Vec<Attempt>,
    open: BTreeMap<NodeId, BTreeSet<Ticket>>,
    /// When newcomers last found a node full, and for how many of them no call has made room.
    crowded: BTreeMap<NodeId, (Instant, usize)>,
    /// Each batch that was the latest of its kernel that any client had been shown, and since when.
    shown: BTreeMap<KernelId, BTreeMap<BatchIndex, Duration>>,
    /// The same for the answers to calls alone.
    confirmed: BTreeMap<KernelId, BTreeMap<BatchIndex, Duration>>,
}

/// One operation, sent to one node once.
pub(crate) struct Attempt {
    pub kernel: KernelId,
    pub operation: Operation,
    /// When its node took it, on that node's clock.
    pub taken_at: Instant,
    due: Option<Instant>,
    pub sent_at: Duration,
    /// How much the calendar had skipped by then.
    skipped: Duration,
    /// When its node gives up on it, by the simulator's clock.
    pub given_up_at: Duration,
    /// The latest batch of each kernel that any client had been shown when it was sent.
    shown: BTreeMap<KernelId, BatchIndex>,
    pub fate: Fate,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Fate {
    Unknown,
    Refused(Code),
    Answered,
}

impl Attempts {
    pub fn asked(
        &mut self,
        (sent_at, skipped): (Duration, Duration),
        node: NodeId,
        kernel: KernelId,
        operation: Operation,
    ) -> Ticket {
        let ticket = Ticket(self.attempts.len() as u64);
        let shown = self.shown.keys().map(|&kernel| (kernel, self.shown(kernel))).collect();
        let (taken_at, given_up_at) = (Instant::default(), sent_at);
        let (due, fate) = (None, Fate::Unknown);
        self.attempts.push(Attempt {
            kernel,
            operation,
            taken_at,
            due,
            sent_at,
            skipped,
            given_up_at,
            shown,
            fate,
        });
        self.open.entry(node).or_default().insert(ticket);
        ticket
    }

    /// The latest batch of a kernel that any client has been shown.
    pub fn shown(&self, kernel: KernelId) -> BatchIndex {
        self.shown.get(&kernel).and_then(|all| all.keys().last()).copied().unwrap_or_default()
    }

    /// When a client was first shown a batch, or a later one.
    pub fn first_shown(&self, kernel: KernelId, batch: BatchIndex) -> Option<Duration> {
        self.shown.get(&kernel)?.range(batch..).next().map(|(_, at)| *at)
    }

    /// When a call was first answered from a later batch than this.
    pub fn first_confirmed_after(&self, kernel: KernelId, batch: BatchIndex) -> Option<Duration> {
        self.confirmed.get(&kernel)?.range(batch.next()..).next().map(|(_, at)| *at)
    }

    pub fn all(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter()
    }

    /// The attempts that may have taken effect.
    pub fn not_refused(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter().filter(|attempt| !matches!(attempt.fate, Fate::Refused(_)))
    }

    /// When an operation was sent.
    pub fn sent_at(&self, ticket: Ticket) -> Duration {
        self.attempts[ticket.0 as usize].sent_at
    }

    pub fn taken(&mut self, at: Duration, ticket: Ticket, now: Instant, patience: Duration) {
        let attempt = &mut self.attempts[ticket.0 as usize];
        attempt.given_up_at = at + patience;
        (attempt.taken_at, attempt.due) = (now, Some(now + patience + OVERTIME_MAX));
    }

    /// Checks that a node's poll at the given time, whose replies are all in, left nothing overdue.
    pub fn polled(&self, node: NodeId, time: Instant) {
        for ticket in self.open.get(&node).into_iter().flatten() {
            let due = self.attempts[ticket.0 as usize].due;
            assert!(due.is_none_or(|due| time <= due), "n{node} lets #{} wait for ever", ticket.0);
        }
    }

    /// The operations that die with a node.
    pub fn orphan(&mut self, node: NodeId) -> BTreeSet<Ticket> {
        self.open.remove(&node).unwrap_or_default()
    }

    /// Makes these the operations that a node has to answer, and returns those that were.
    pub fn replace_open(&mut self, node: NodeId, open: BTreeSet<Ticket>) -> BTreeSet<Ticket> {
        self.open.insert(node, open).unwrap_or_default()
    }

    /// An operation is about to reach the door of some of a node's kernels, where combined reads leave so many places to clients.
    pub fn arriving(
        &mut self,
        node: NodeId,
        time: Instant,
        places: usize,
        shares_door: impl Fn(KernelId) -> bool,
    ) {
        let Some(open) = self.open.get(&node).filter(|open| open.len() >= places) else { return };
        let attempts = open.iter().map(|ticket| &self.attempts[ticket.0 as usize]);
        if attempts.filter(|it| it.due.is_some() && shares_door(it.kernel)).count() >= places {
            let (when, count) = self.crowded.entry(node).or_default();
            (*when, *count) = (time, if *when == time { *count + 1 } else { 1 });
        }
    }

    /// Checks that a call which wants its result is told less only when its node's clock says that its time is up, or to give
    /// its place to a newcomer that has just found them all taken.
    pub fn check_wait(&mut self, time: Instant, node: NodeId, ticket: Ticket, reply: &Reply) {
        let Attempt { operation, due, .. } = &self.attempts[ticket.0 as usize];
        if let (Operation::Call(_, Until::Finished), Reply::Saved(..)) = (operation, reply)
            && due.is_none_or(|due| time + OVERTIME_MAX < due)
        {
            let (when, count) = self.crowded.entry(node).or_default();
            assert!(*when == time && *count > 0, "#{} is not finished", ticket.0);
            *count -= 1;
        }
    }

    /// Checks that an operation is answered only once, and by the node that was asked.
    pub fn close(&mut self, node: NodeId, ticket: Ticket) {
        let open = self.open.entry(node).or_default().remove(&ticket);
        assert!(open, "n{node} answers #{} again, or never had it", ticket.0);
    }

    pub fn answered(&mut self, ticket: Ticket, reply: &Reply, probes: &mut Probes) -> &Attempt {
        let attempt = &mut self.attempts[ticket.0 as usize];
        attempt.fate = match reply {
            Reply::Refused(problem) => Fate::Refused(problem.code),
            Reply::Unknown(_) => Fate::Unknown,
            _ => Fate::Answered,
        };
        let waits = matches!(attempt.operation, Operation::Call(_, Until::Finished));
        probes.reach_if(waits && matches!(reply, Reply::Saved(..)), Probe::WaitEndedAsSaved);
        probes.reach_if(attempt.fate == Fate::Refused(Code::Overloaded), Probe::RefusedOverloaded);
        probes.reach_if(attempt.fate == Fate::Refused(Code::Paused), Probe::RefusedPaused);
        probes.reach_if(attempt.fate == Fate::Refused(Code::TooLarge), Probe::RefusedTooLarge);
        attempt
    }

    /// Notes the batch that an answer reflects, and checks that a read is as fresh as it asked.
    ///
    /// The log is one order and every answer names its place in it, so linearizability needs no
    /// search: a read must be no earlier than anything that anyone was shown before it was sent.
    pub fn reflected(
        &mut self,
        now: Duration,
        ticket: Ticket,
        (kernel, batch): (KernelId, BatchIndex),
        probes: &mut Probes,
    ) {
        let Attempt { kernel: home, operation, shown, .. } = &self.attempts[ticket.0 as usize];
        let shown = shown.get(&kernel).copied().unwrap_or_default();
        if let Operation::Read(_, freshness) = operation {
            let least = match freshness {
                Freshness::AtLeast(least) if kernel == *home => *least,
                _ => shown,
            };
            assert!(
                batch >= least,
                "promise 4: read #{} ({freshness:?}) reflects batch {batch} of kernel {kernel}, \
                 though it needs {least}",
                ticket.0,
            );
            probes.reach_if(batch < shown, Probe::ReadBehindLatest);
        }
        let confirmed = self.confirmed.entry(kernel).or_default();
        if matches!(operation, Operation::Call(..)) && confirmed.range(batch..).next().is_none() {
            confirmed.insert(batch, now);
        }
        if batch > self.shown(kernel) {
            self.shown.entry(kernel).or_default().insert(batch, now);
        }
    }

    /// Checks that refused means absent: every admitted request is owed to an attempt that was sent
    /// in time and was not refused. If its key had been used before, that attempt must have been sent more than
    /// the window after the first request ended, since one that is held up at a paused node or beyond may not run again.
    pub fn audit(&self, replays: &[Replay], key_window_ms: u64, probes: &mut Probes) {
        let mut explained = BTreeSet::new();
        for (ticket, attempt) in self.attempts.iter().enumerate() {
            let Operation::Call(request, _) = &attempt.operation else { continue };
            let replay = &replays[attempt.kernel.0 as usize];
            let admissions = replay.admissions_of(request);
            let is_late = |earlier: &Admission| {
                if earlier.is_redone {
                    let sent = true_time(attempt.sent_at, attempt.skipped);
                    return earlier.ended_at.is_some_and(|end| sent.0 > end.0 + key_window_ms);
                }
                let end = replay.finished(earlier.id).map(|it| replay.cut_at(it.batch));
                end.is_some_and(|end| attempt.sent_at > end + ms(key_window_ms))
            };
            let may_cause = admissions.iter().take_while(|it| is_late(it)).count() + 1;
            let is_absent = admissions.is_empty();
            let mine = admissions.iter().take(may_cause).filter(|it| it.request == *request);
            let mut mine = mine.filter(|admission| attempt.sent_at <= admission.cut_at);
            match attempt.fate {
                Fate::Refused(Code::KeyConflict) => {
                    probes.reach(Probe::RefusedKeyConflict);
                    let rival = admissions.iter().any(|admission| admission.request != *request);
                    assert!(rival, "#{ticket} was refused for a conflict that is not in the log");
                }
                Fate::Refused(_) => probes.reach_if(is_absent, Probe::RefusalNotRetried),
                Fate::Unknown | Fate::Answered => {
                    explained.extend(mine.clone().map(|admission| admission.id));
                    let unknown = attempt.fate == Fate::Unknown;
                    probes.reach_if(unknown && mine.next().is_some(), Probe::UnknownWasAdmitted);
                    probes.reach_if(is_absent, Probe::UnknownWasNotAdmitted);
                }
            }
        }
        for admission in replays.iter().flat_map(Replay::admissions).filter(|it| !it.is_inherited) {
            assert!(
                explained.contains(&admission.id),
                "promise 1: every attempt so far was refused or a timely repeat, yet this is admitted as {}: {:?}",
                admission.id,
                admission.request,
            );
        }
    }
}
