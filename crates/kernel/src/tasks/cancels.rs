//! Cancelling a request: all of its tasks end, or none is touched.
//!
//! A request is a tree of tasks on any kernels, and each may pass its point of no return at any moment. So a cancel is a two-phase
//! commit down that tree, in which the last to be asked decides.
//!
//! 1. A task that is asked *objects* if it is [too late](crate::messages::cancel::TooLate). Otherwise it asks its callees.
//! 2. Once each callee has agreed or returned, it *agrees*. It then stands still: its sleeps, timeouts and replies are kept back.
//!    Until then it runs as usual, unless it has made so many calls that it may never stop. A call that is still queued, or is
//!    an open transaction, agrees and stands still too.
//! 3. The request's own task may *decide*. So may the only callee that has not agreed, of a task that may. That task then stands
//!    still. So the end of a chain of calls decides alone.
//! 4. A task that may decide, and would agree, fails instead. Its callees are told to decide, and so is its caller.
//!
//! Whatever is kept back holds up its lane, so a cancel reorders no message. No step waits for the delivery of an app's message,
//! which may lie in such a lane: steps have lanes of their own, and a call or a reply that is held up is read where it lies.
//!
//! After an objection, all that have agreed are released. [`crate::crank::cancel`] takes the steps.

use std::collections::BTreeMap;
use std::sync::Arc;

use crank_abi::{CallId, FailureKind, VatId};
use serde::{Deserialize, Serialize};

use crate::api::id::{InVat, TaskId};
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::messages::cancel::{Asker, Ballot, Vote};
use crate::messages::message::{Handle, Verdict};
use crate::{ActorId, Fault, KeyDigest};

/// The cancels that are under way on one kernel.
pub(crate) struct Cancels {
    requests: Table<KeyDigest, RequestCancel>,
    tasks: Table<InVat<TaskId>, Arc<TaskCancel>>,
    /// The calls that have agreed and have no task, each with its ballot and its callee's vat.
    agreed_calls: Table<Handle, (Ballot, VatId)>,
    /// The actor and method of each running request that has forwarded. No task names those any more, and a token's scope goes by them.
    forwarded: Table<KeyDigest, (ActorId, String)>,
}

/// The cancel of one of this kernel's requests. It stands in for the client, whose only call is the request.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RequestCancel {
    pub askers: Vec<Asker>,
    pub poll: Poll,
}

/// A task that has been asked.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TaskCancel {
    /// Its caller's.
    pub ballot: Ballot,
    pub may_decide: bool,
    pub has_agreed: bool,
    pub poll: Poll,
    /// The sleeps and timeouts that have rung while it stood still.
    pub kept_back: Vec<CallId>,
}

/// What a caller has asked its callees, and has heard.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Poll {
    /// That of its ballots.
    number: u64,
    calls: BTreeMap<CallId, Progress>,
    is_decided: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Progress {
    Asked(VatId),
    /// It was not where it had been sent, and every kernel has been asked.
    Sought,
    Agreed(VatId),
    Deciding,
}

impl Poll {
    pub fn new(number: u64) -> Self {
        Self { number, calls: BTreeMap::new(), is_decided: false }
    }

    pub fn ballot(&self, call: Handle) -> Ballot {
        Ballot { call, number: self.number }
    }

    pub fn has_issued(&self, ballot: Ballot) -> bool {
        self.number == ballot.number
    }

    pub fn progress(&self, call: CallId) -> Option<Progress> {
        self.calls.get(&call).copied()
    }

    pub fn has_agreed(&self, call: CallId) -> bool {
        matches!(self.progress(call), Some(Progress::Agreed(_)))
    }

    /// Whether more than one vote is still to come. The last calls are mostly the last to vote.
    pub fn awaits_several(&self) -> bool {
        self.calls.values().rev().filter(|it| !matches!(it, Progress::Agreed(_))).nth(1).is_some()
    }

    pub fn set(&mut self, call: CallId, progress: Progress) {
        self.calls.insert(call, progress);
    }

    /// Forgets a call that has ended, or is to be asked anew.
    pub fn forget(&mut self, call: CallId) -> Option<Progress> {
        self.calls.remove(&call)
    }

    /// Whether a vote counts. A callee that has been asked to decide may still do so, whatever it has said before.
    pub fn counts(&self, call: CallId, decided: bool, vote: Vote) -> bool {
        match (self.progress(call), vote) {
            _ if self.is_decided => false,
            (None | Some(Progress::Agreed(_)), _) | (Some(Progress::Sought), Vote::NotHere) => {
                false
            }
            (Some(Progress::Deciding), Vote::Objects(_) | Vote::NotHere) => decided,
            (Some(progress), Vote::Decided) => progress == Progress::Deciding,
            (Some(_), _) => true,
        }
    }

    /// Whether the request is certain to be cancelled.
    pub fn is_decided(&self) -> bool {
        self.is_decided
    }

    pub fn decide(&mut self) {
        self.is_decided = true;
    }
}

impl TaskCancel {
    pub fn new(ballot: Ballot, poll: Poll) -> Self {
        Self { ballot, may_decide: false, has_agreed: false, poll, kept_back: Vec::new() }
    }

    /// Forgets a call that has been answered, and says whether its callee has decided the cancel.
    pub fn end_call(&mut self, call: CallId, verdict: &Verdict<'_>) -> bool {
        self.poll.forget(call) == Some(Progress::Deciding)
            && verdict.failure().is_some_and(|why| why.kind == FailureKind::Cancelled)
    }

    pub fn stands_still(&self) -> bool {
        self.has_agreed || self.poll.calls.values().any(|it| *it == Progress::Deciding)
    }
}

impl Cancels {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        Ok(Self {
            requests: Table::restore(Section::RequestCancels, saved)?,
            tasks: Table::restore(Section::TaskCancels, saved)?,
            agreed_calls: Table::restore(Section::AgreedCalls, saved)?,
            forwarded: Table::restore(Section::ForwardedRequests, saved)?,
        })
    }

    pub fn take_request(&mut self, key: KeyDigest) -> Option<RequestCancel> {
        self.requests.remove(&key)
    }

    pub fn put_request(&mut self, key: KeyDigest, cancel: RequestCancel) {
        self.requests.insert(key, cancel);
    }

    /// The requests whose cancels have yet to end.
    pub fn requests(&self) -> impl Iterator<Item = KeyDigest> {
        self.requests.range(..).map(|it| *it.0)
    }

    pub fn are_any_under_way(&self) -> bool {
        self.requests.len() + self.tasks.len() + self.agreed_calls.len() > 0
    }

    /// Gives those who wait for a notice, the tasks that have been asked, and the calls that have agreed.
    pub fn forget_requests(&mut self) -> (Vec<Asker>, Vec<InVat<TaskId>>, Vec<Handle>) {
        let askers = self.requests.range(..).flat_map(|it| it.1.askers.iter().copied()).collect();
        self.requests.remove_if(|_| true);
        let tasks = self.tasks.range(..).map(|it| *it.0).collect();
        (askers, tasks, self.agreed_calls.range(..).map(|it| *it.0).collect())
    }

    /// Whether [`Self::end_request`] could find anything.
    #[inline(always)]
    pub fn knows_requests(&self) -> bool {
        self.requests.len() | self.forwarded.len() != 0
    }

    /// Forgets a request that has ended, and gives those who wanted it cancelled.
    pub fn end_request(&mut self, key: KeyDigest) -> Vec<Asker> {
        self.forwarded.remove(&key);
        self.requests.remove(&key).map(|cancel| cancel.askers).unwrap_or_default()
    }

    pub fn note_forwarded(&mut self, key: KeyDigest, handler: (ActorId, String)) {
        self.forwarded.insert(key, handler);
    }

    pub fn forwarded(&self, key: KeyDigest) -> Option<&(ActorId, String)> {
        self.forwarded.get(&key)
    }

    #[inline(always)]
    pub fn has_tasks(&self) -> bool {
        self.tasks.len() > 0
    }

    pub fn of_task(&self, task: InVat<TaskId>) -> Option<&TaskCancel> {
        self.tasks.get(&task).map(|it| &**it)
    }

    pub fn take_task(&mut self, task: InVat<TaskId>) -> Option<TaskCancel> {
        self.tasks.remove(&task).map(Arc::unwrap_or_clone)
    }

    pub fn put_task(&mut self, task: InVat<TaskId>, cancel: TaskCancel) {
        self.tasks.insert(task, Arc::new(cancel));
    }

    /// Keeps back the end of a sleep or a timeout if its task stands still, and says whether it does.
    pub fn keep_back(&mut self, task: InVat<TaskId>, call: CallId) -> bool {
        let stands_still = self.of_task(task).is_some_and(TaskCancel::stands_still);
        if stands_still && let Some(mut cancel) = self.take_task(task) {
            cancel.kept_back.push(call);
            self.put_task(task, cancel);
        }
        stands_still
    }

    /// Has a call stand still, and says whether it does for this ballot. A later one counts for more.
    pub fn agree_for_call(&mut self, ballot: Ballot, callee: VatId) -> bool {
        let is_latest =
            self.ballot_of_call(ballot.call).is_none_or(|it| it.number <= ballot.number);
        if is_latest {
            self.agreed_calls.insert(ballot.call.key(), (ballot, callee));
        }
        is_latest
    }

    #[inline(always)]
    pub fn has_agreed_calls(&self) -> bool {
        self.agreed_calls.len() > 0
    }

    pub fn ballot_of_call(&self, call: Handle) -> Option<Ballot> {
        self.agreed_calls.get(&call.key()).map(|it| it.0)
    }

    /// Gives its callee's vat, if it has stood still.
    pub fn release_call(&mut self, call: Handle) -> Option<VatId> {
        self.agreed_calls.remove(&call.key()).map(|it| it.1)
    }
}

impl Part for Cancels {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.requests.checkpoint(delta);
        self.tasks.checkpoint(delta);
        self.agreed_calls.checkpoint(delta);
        self.forwarded.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { requests, tasks, agreed_calls, forwarded } = self;
        requests.list(listing);
        tasks.list(listing);
        agreed_calls.list(listing);
        forwarded.list(listing);
    }
}
