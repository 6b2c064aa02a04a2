//! Listing the tasks that wait, and finding what each waits for.
//!
//! A task does not record whom it has called. Whoever is to answer holds its handle, so every kernel is asked for those.

use std::collections::BTreeSet;

use crank_abi::{CallId, Caller, Envelope, VatId};
use serde::{Deserialize, Serialize};

use crate::crank::transfers::transaction::transaction_of;
use crate::messages::message::{Body, Handle, Manner, Start, Waiter};
use crate::messages::txn::{Calls, Deadline, TxnMessage};
use crate::state::State;
use crate::tasks::task::{OpenCall, Purpose, Task, Wait, open_start};
use crate::txn::record::{Record, Wait as TxnWait};
use crate::{ActorId, Answer, Fault, KernelId, RequestId, RequestState, Time};

/// Which tasks to list.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskFilter {
    /// Only those that this principal's requests have started.
    pub principal: Option<String>,
    /// Only those that began at this time or later, and of those that began at just this time only from this number on.
    pub from: (Time, u64),
    /// How many.
    pub most: u16,
}

/// Names a task in the whole cluster, by its vat and its number.
pub type TaskName = (VatId, u64);

/// A handler that waits.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedTask {
    /// Its name.
    pub name: TaskName,
    /// Its actor and method.
    pub handler: (ActorId, String),
    /// The request that it is to answer, if that is one of this kernel's.
    pub request: Option<RequestId>,
    /// When it had its first crank.
    pub began: Time,
    /// When it had its last.
    pub last_ran: Time,
    /// Whether it has failed, and is being undone.
    pub is_failing: bool,
    /// Whether a cancel of its request has reached it, and has not been refused.
    pub is_cancelling: bool,
    /// The first of its open calls and sleeps, each with the time at which it will end or time out.
    pub waits: Vec<(Awaited, Option<Time>)>,
    /// How many it has in all.
    pub wait_count: u64,
}

/// One thing that a task waits for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Awaited {
    /// The end of a sleep.
    Sleep,
    /// The other parts of its actor, for a change to the escrow.
    Escrow,
    /// The parties to a transfer.
    Transfer,
    /// Enough of this asset at this actor.
    Funds(ActorId, String),
    /// The reply to a call.
    Reply(CallId),
    /// A change to its actor that makes a condition hold.
    Condition,
    /// A transaction waits for another's lock, or for a message that is ahead of its call.
    Lock,
    /// It waits for replies from these kernels.
    Kernels(Vec<KernelId>),
    /// It has let go of everything, until an actor that it calls is resumed or its kernel is up.
    Callee,
    /// A part keeps its locks and holds until this kernel, its root, has decided.
    Decision(KernelId),
}

/// Who owes a task the reply to one call.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Callee {
    /// The task and its call.
    pub call: (TaskName, CallId),
    /// The actor and method, unless the call is to the outside.
    pub handler: Option<(ActorId, String)>,
    /// How far the call has got.
    pub stage: CallStage,
}

/// How far a call has got. A later stage is the newer news.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CallStage {
    /// The receiver's kernel has not acknowledged it.
    InTransit,
    /// It waits for its turn.
    Queued,
    /// Its receiver is paused.
    Paused,
    /// Its handler has begun, and waits in turn.
    Running,
    /// It is a request to a server outside.
    Outside,
}

/// How many of a task's open calls are listed.
const WAITS_MAX: usize = 8;
/// What a look at one task or message counts for among a reader's views.
const LOOK_FUEL: u64 = 3_000;

impl State {
    /// The oldest tasks first.
    pub fn list_tasks(
        &self,
        filter: &TaskFilter,
        fuel: &mut u64,
    ) -> Result<Vec<ListedTask>, Fault> {
        let (all, mut tasks) = (self.tasks.values().inspect(|_| *fuel += LOOK_FUEL), Vec::new());
        for task in all.filter(|task| (task.began, task.id.0) >= filter.from) {
            let is_wanted = match &filter.principal {
                Some(principal) => open_start(&task.start)?.caller == Caller::Client(principal),
                None => true,
            };
            tasks.extend(is_wanted.then_some(task));
        }
        tasks.sort_unstable_by_key(|task| (task.began, task.id));
        let tasks = tasks.into_iter().take(filter.most.into()).map(|task| self.list_task(task));
        let mut listed = tasks.collect::<Result<Vec<_>, _>>()?;
        for record in self.txns.unordered().inspect(|_| *fuel += LOOK_FUEL) {
            let own = self.list_transaction(record, filter.principal.as_deref())?;
            listed.extend(own.filter(|it| (it.began, it.name.1) >= filter.from));
        }
        listed.sort_unstable_by_key(|it| (it.began, it.name.1, it.name.0));
        listed.truncate(filter.most.into());
        Ok(listed)
    }

    /// A root goes by the handler that has begun it, and any other part by the first that was called there.
    fn list_transaction(
        &self,
        record: &Record,
        principal: Option<&str>,
    ) -> Result<Option<ListedTask>, Fault> {
        let root = record.root.as_ref();
        let Some(first) = root.map(|it| &it.message).or(record.tape.first_arrival()) else {
            return Ok(None);
        };
        let (caller, envelope) = match first.open()?.body {
            // The workflow that has asked for it is listed with those funds.
            Body::Start(start) if start.is_escrows() && awaited_funds(record).is_some() => {
                return Ok(None);
            }
            Body::Start(start) => (start.caller, start.envelope),
            Body::Txn(_, bytes) => {
                let Some(TxnMessage::Calls(Calls { calls, .. })) = TxnMessage::read(bytes) else {
                    return Ok(None);
                };
                let Some(call) = calls.first() else { return Ok(None) };
                (call.caller, call.envelope)
            }
            // A workflow's crank waits for a lock, and its task is listed.
            _ => return Ok(None),
        };
        if principal.is_some_and(|it| caller != Caller::Client(it)) {
            return Ok(None);
        }
        let deadline = record.deadline.as_deref();
        let awaited = match &record.wait {
            TxnWait::Wake => awaited_funds(record).map_or(Awaited::Callee, |it| it.0),
            TxnWait::Replies { missing, .. } => Awaited::Kernels(missing.to_vec()),
            TxnWait::Moved(vat) => Awaited::Decision(self.mail.slots.owner(*vat)),
            TxnWait::Decision => Awaited::Decision(self.mail.slots.owner(record.id().vat)),
            TxnWait::Lock { .. }
            | TxnWait::Messages(_)
            | TxnWait::Lane(..)
            | TxnWait::Turn
            | TxnWait::Time(_) => Awaited::Lock,
            TxnWait::Flush { .. } | TxnWait::Rights { .. } | TxnWait::Debits { .. } => {
                Awaited::Escrow
            }
        };
        let began = record.terms.began.time();
        Ok(Some(ListedTask {
            name: (record.id().vat, record.id().number),
            handler: handler(envelope),
            request: root.and_then(|it| self.request_of(it.handle)),
            began,
            last_ran: record.terms.now.max(began),
            is_failing: root.is_some_and(|it| it.doom.is_some()),
            is_cancelling: false,
            waits: vec![(awaited, deadline.map(|it| it.at))],
            wait_count: 1,
        }))
    }

    fn list_task(&self, task: &Task) -> Result<ListedTask, Fault> {
        let awaited = |call: &OpenCall| match call.wait {
            _ if call.purpose.is_transfers() => Awaited::Transfer,
            _ if call.purpose.is_escrows() || call.is_ended_by_escrow() => Awaited::Escrow,
            Wait::Sleep if call.purpose == Purpose::Condition => Awaited::Condition,
            Wait::Sleep => Awaited::Sleep,
            Wait::Reply | Wait::LateReply => Awaited::Reply(call.id),
        };
        let waits = task.calls.iter().map(|call| {
            let transfer = task.claims.transfers().find(|it| it.0 == call.id);
            let record = transfer.and_then(|it| self.txns.get(transaction_of(it.2)));
            record.and_then(awaited_funds).unwrap_or((awaited(call), call.alarm.map(|due| due.0)))
        });
        Ok(ListedTask {
            name: (task.start.lane.to, task.id.0),
            handler: handler(open_start(&task.start)?.envelope),
            request: self.request_answered_by(task),
            began: task.began,
            last_ran: task.last_ran,
            is_failing: task.phase.has_failed(),
            is_cancelling: self.cancels.of_task(task.name()).is_some(),
            waits: waits.take(WAITS_MAX).collect(),
            wait_count: task.calls.len() as u64,
        })
    }

    /// The actor and method of a principal's request if that runs, and otherwise its state.
    pub fn find_handler(&self, request: RequestId, principal: &str) -> Result<Answer, Fault> {
        let state = self.request_state(request, principal)?;
        let mut found = self.cancels.forwarded(request.key).cloned();
        if state == RequestState::Running && found.is_none() {
            let call = Handle { vat: VatId(0), waiter: Waiter::Client(request.key) };
            let task = self.tasks.holder_of(call).and_then(|name| self.tasks.get(&name));
            let root = || self.txns.get(self.txns.answering(call)?)?.root.as_ref();
            let start = task.map(|it| &it.start).or_else(|| Some(&root()?.message));
            found = start.map(open_start).transpose()?.map(|it| handler(it.envelope));
        }
        Ok(match (state, found) {
            (RequestState::Running, Some((actor, method))) => Answer::Handler(actor, method),
            (state, _) => Answer::Request(state),
        })
    }

    /// Those of these calls that this kernel has the handle of.
    pub fn find_callees(
        &self,
        calls: &BTreeSet<(TaskName, CallId)>,
        fuel: &mut u64,
    ) -> Result<Vec<Callee>, Fault> {
        let wanted = |Handle { vat, waiter }| match waiter {
            Waiter::Task(task, call) => calls.get(&((vat, task.0), call.id)).copied(),
            Waiter::Client(_) | Waiter::Repair(..) => None,
        };
        let outside = |call| Callee { call, handler: None, stage: CallStage::Outside };
        let mut found =
            Vec::from_iter(self.fetches.handles()?.into_iter().filter_map(wanted).map(outside));
        for task in self.tasks.values() {
            *fuel += LOOK_FUEL;
            if let Some(call) = task.handle.and_then(wanted) {
                let handler = Some(handler(open_start(&task.start)?.envelope));
                found.push(Callee { call, handler, stage: CallStage::Running });
            }
        }
        self.visit_messages(&mut |message, _| {
            *fuel += LOOK_FUEL;
            if let Body::Start(Start { manner: Manner::Call(handle), envelope, .. }) =
                message.open()?.body
                && let Some(call) = wanted(handle)
            {
                let stage = match message.lane.to {
                    vat if self.mail.slots.owner(vat) != self.id => CallStage::InTransit,
                    vat if self.mail.is_paused(vat) => CallStage::Paused,
                    _ => CallStage::Queued,
                };
                found.push(Callee { call, handler: Some(handler(envelope)), stage });
            }
            Ok(())
        })?;
        Ok(found)
    }
}

/// What a transaction stands in line for, if anything, and until when.
fn awaited_funds(record: &Record) -> Option<(Awaited, Option<Time>)> {
    let Deadline { party, lacks, at, .. } = record.deadline.as_deref()?;
    let funds = Awaited::Funds(party.clone(), lacks.clone()?);
    matches!(record.wait, TxnWait::Wake).then_some((funds, Some(*at)))
}

fn handler(Envelope { to, method, .. }: Envelope<'_>) -> (ActorId, String) {
    (ActorId::new(to.actor_type, to.id), method.into())
}
