//! Everything that clients asked and were told.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crank_kernel::{BatchIndex, Code, KernelId};
use crank_node::{Freshness, Instant, NodeId, Operation, Reply, Ticket, Until};

use super::replay::Replay;
use crate::Probes;
use crate::probe::Probe;

/// How long past its patience an operation may go unanswered, in a node that is being polled.
const OVERTIME_MAX: Duration = Duration::from_millis(500);

/// The record of operations, by ticket.
#[derive(Default)]
pub(crate) struct Attempts {
    attempts: Vec<Attempt>,
    open: BTreeMap<NodeId, BTreeSet<Ticket>>,
    /// The latest batch of each kernel that any client has been shown.
    shown: BTreeMap<KernelId, BatchIndex>,
}

/// One operation, sent to one node once.
pub(crate) struct Attempt {
    pub kernel: KernelId,
    pub operation: Operation,
    /// When its node took it, on that node's clock.
    pub taken_at: Instant,
    due: Option<Instant>,
    pub sent_at: Duration,
    /// The latest batch that any client had been shown by then.
    shown: BatchIndex,
    fate: Fate,
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Unknown,
    Refused(Code),
    Answered,
}

impl Attempts {
    pub fn asked(
        &mut self,
        sent_at: Duration,
        node: NodeId,
        kernel: KernelId,
        operation: Operation,
    ) -> Ticket {
        let ticket = Ticket(self.attempts.len() as u64);
        let (shown, taken_at) = (self.shown(kernel), Instant::default());
        let (due, fate) = (None, Fate::Unknown);
        self.attempts.push(Attempt { kernel, operation, taken_at, due, sent_at, shown, fate });
        self.open.entry(node).or_default().insert(ticket);
        ticket
    }

    /// The latest batch of a kernel that any client has been shown.
    pub fn shown(&self, kernel: KernelId) -> BatchIndex {
        self.shown.get(&kernel).copied().unwrap_or_default()
    }

    pub fn taken(&mut self, ticket: Ticket, now: Instant, patience: Duration) {
        let attempt = &mut self.attempts[ticket.0 as usize];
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
        assert!(!(waits && matches!(reply, Reply::Saved(..))), "#{} is not finished", ticket.0);
        probes.reach_if(attempt.fate == Fate::Refused(Code::Overloaded), Probe::RefusedOverloaded);
        probes.reach_if(attempt.fate == Fate::Refused(Code::Paused), Probe::RefusedPaused);
        probes.reach_if(attempt.fate == Fate::Refused(Code::TooLarge), Probe::RefusedTooLarge);
        attempt
    }

    /// Notes the batch that an answer reflects, and checks that a read is as fresh as it asked.
    ///
    /// The log is one order and every answer names its place in it, so linearizability needs no
    /// search: a read must be no earlier than anything that anyone was shown before it was sent.
    pub fn reflected(&mut self, ticket: Ticket, batch: BatchIndex, probes: &mut Probes) {
        let Attempt { kernel, ref operation, shown, .. } = self.attempts[ticket.0 as usize];
        if let Operation::Read(_, freshness) = operation {
            let least = if let Freshness::AtLeast(least) = freshness { *least } else { shown };
            assert!(
                batch >= least,
                "promise 4: read #{} ({freshness:?}) reflects batch {batch} of kernel {kernel}, \
                 though it needs {least}",
                ticket.0,
            );
            probes.reach_if(batch < shown, Probe::ReadBehindLatest);
        }
        self.shown.insert(kernel, self.shown(kernel).max(batch));
    }

    /// Checks that refused means absent: every admitted request is owed to an attempt that was sent
    /// in time and was not refused.
    pub fn audit(&self, replays: &[Replay], probes: &mut Probes) {
        let mut explained = BTreeSet::new();
        for (ticket, attempt) in self.attempts.iter().enumerate() {
            let Operation::Call(request, _) = &attempt.operation else { continue };
            let admissions = replays[attempt.kernel.0 as usize].admissions_of(request);
            let is_absent = admissions.is_empty();
            let mine = admissions.iter().filter(|admission| admission.request == *request);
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
        for admission in replays.iter().flat_map(Replay::admissions) {
            assert!(
                explained.contains(&admission.id),
                "promise 1: every attempt so far was refused, yet this is admitted as {}: {:?}",
                admission.id,
                admission.request,
            );
        }
    }
}
