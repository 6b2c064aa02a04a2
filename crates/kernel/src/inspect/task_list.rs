//! Listing the tasks that wait, and finding what each waits for.
//!
//! A task does not record whom it has called. Whoever is to answer holds its handle, so every kernel is asked for those.

use std::collections::BTreeSet;

use crank_abi::{CallId, Caller, Envelope, VatId};
use serde::{Deserialize, Serialize};

use crate::api::id::{InVat, TaskId};
use crate::crank::transfers::transaction::transaction_of;
use crate::messages::message::{Body, Handle, Manner, Start, Waiter};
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
        let (principal, most) = (filter.principal.as_deref(), usize::from(filter.most));
        let is_wanted = |caller| principal.is_none_or(|it| caller == Caller::Client(it));
        let (mut listed, mut transactions) = (Vec::new(), Vec::new());
        for task in self.tasks.listed(principal, filter.from) {
            if listed.len() == most {
                break;
            }
            *fuel += LOOK_FUEL;
            if is_wanted(open_start(&task.start)?.caller) {
                listed.push(self.list_task(task)?);
            }
        }
        for record in self.txns.listed(principal, filter.from) {
            if transactions.len() == most {
                break;
            }
            *fuel += LOOK_FUEL;
            let first = record.listed_handler()?.filter(|it| is_wanted(it.0));
            transactions.extend(first.map(|it| self.list_transaction(record, it.1)));
        }
        listed.append(&mut transactions);
        listed.sort_unstable_by_key(|it| (it.began, it.name.1, it.name.0));
        listed.truncate(filter.most.into());
        Ok(listed)
    }

    fn list_transaction(&self, record: &Record, envelope: Envelope<'_>) -> ListedTask {
        let root = record.root.as_ref();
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
        ListedTask {
            name: (record.id().vat, record.id().number),
            handler: handler(envelope),
            request: root.and_then(|it| self.request_of(it.handle)),
            began,
            last_ran: record.terms.now.max(began),
            is_failing: root.is_some_and(|it| it.doom.is_some()),
            is_cancelling: false,
            waits: vec![(awaited, deadline.map(|it| it.at))],
            wait_count: 1,
        }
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
        let mut messages = Vec::new();
        for &call @ ((vat, task), id) in calls {
            let handles = Handle::all_of(InVat(TaskId(task), vat), id);
            for task in self.tasks.holders_of(handles.clone()).filter_map(|it| self.tasks.get(&it))
            {
                *fuel += LOOK_FUEL;
                let handler = Some(handler(open_start(&task.start)?.envelope));
                found.push(Callee { call, handler, stage: CallStage::Running });
            }
            messages.extend(
                self.mail.calls_with(handles.clone()).chain(self.txns.calls_with(handles)).cloned(),
            );
        }
        messages.extend(self.mail.aside_messages().cloned());
        for stream in self.mail.streams.positions() {
            messages.extend(
                self.mail.streams.unacknowledged_messages(stream.peer)?.into_iter().map(|it| it.1),
            );
        }
        for message in messages {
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
        }
        Ok(found)
    }
}

/// What a transaction stands in line for, if anything, and until when.
fn awaited_funds(record: &Record) -> Option<(Awaited, Option<Time>)> {
    let (party, asset, until) = record.awaited_funds()?;
    Some((Awaited::Funds(party.clone(), asset.into()), Some(until)))
}

fn handler(Envelope { to, method, .. }: Envelope<'_>) -> (ActorId, String) {
    (ActorId::new(to.actor_type, to.id), method.into())
}
