//! Which requests have caused the work that waits here. A recovery names those whose work lost batches may have done.

use crank_abi::CallId;

use crate::api::id::{InVat, TaskId};
use crate::crank::steps::name_of_resumption;
use crate::messages::message::{Body, Handle, Manner, Message, Start, Waiter};
use crate::outside::turns;
use crate::tasks::task::{Task, open_start};
use crate::{ActorId, Fault, Kernel, KernelId, RequestTag, Time};

/// A handler that waits or is to run, and what it belongs to.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct CausedTask {
    /// The request that has caused it, perhaps through messages and timers. It may have been answered long ago.
    pub request: RequestTag,
    /// Its actor and method.
    pub handler: (ActorId, String),
}

/// A task's call, as its callee knows it.
#[derive(Debug, Clone, Copy)]
pub struct CallOfTask {
    /// Where the task waits.
    pub kernel: KernelId,
    task: InVat<TaskId>,
    call: CallId,
}

impl Kernel {
    /// One for each task here, wherever its request was admitted.
    pub fn causes_of_tasks(&self) -> Result<Vec<CausedTask>, Fault> {
        self.state.tasks.values().map(|it| CausedTask::of_task(it)).collect()
    }

    /// One for each call and message that waits here, and for each timer that is due by some time. Each has its receiver's kernel.
    pub fn causes_of_messages(&self, due_by: Time) -> Result<Vec<(KernelId, CausedTask)>, Fault> {
        let state = &self.state;
        let roots = state.txns.unordered().filter_map(|it| Some(&it.root.as_ref()?.message));
        let due = state.alarms.range(..).take_while(|(InVat(due, _), _)| due.0 <= due_by);
        let mut causes = Vec::new();
        for message in state.mail.waiting().chain(roots).chain(due.map(|it| it.1)) {
            if let Body::Start(start) = message.open()?.body
                && !start.is_escrows()
                && !matches!(start.manner, Manner::Request(..))
            {
                causes.push((state.mail.slots.owner(message.lane.to), CausedTask::of(&start)));
            }
        }
        Ok(causes)
    }

    /// The handler of a step that waits for its turn in a redo, and the call that it is to answer.
    pub fn cause_of_step(
        &self,
        step: u64,
    ) -> Result<Option<(CausedTask, Option<CallOfTask>)>, Fault> {
        let message = match self.state.turns.waiter(step) {
            Some(turns::Waiter::Message(message)) => Some(message),
            Some(&turns::Waiter::Root(txn)) => {
                self.state.txns.get(txn).and_then(|it| Some(&it.root.as_ref()?.message))
            }
            None => None,
        };
        message.map_or(Ok(None), |it| self.cause_of(it))
    }

    /// The name of the step that will bring one of this kernel's tasks its reply.
    pub fn step_of_reply(&self, CallOfTask { task, call, .. }: CallOfTask) -> Option<u64> {
        Some(name_of_resumption(self.state.tasks.get(&task)?, call, (false, true)))
    }

    /// The call that such a task is itself to answer.
    pub fn call_above(&self, CallOfTask { task, .. }: CallOfTask) -> Option<CallOfTask> {
        self.call_of(self.state.tasks.get(&task)?.handle?)
    }

    fn call_of(&self, Handle { vat, waiter }: Handle) -> Option<CallOfTask> {
        let Waiter::Task(task, call) = waiter else { return None };
        let kernel = self.state.mail.slots.owner(vat);
        Some(CallOfTask { kernel, task: InVat(task, vat), call: call.id })
    }

    fn cause_of(
        &self,
        message: &Message,
    ) -> Result<Option<(CausedTask, Option<CallOfTask>)>, Fault> {
        let (cause, handle) = match message.open()?.body {
            Body::Start(start) => {
                let handle = if let Manner::Call(it) = start.manner { Some(it) } else { None };
                (CausedTask::of(&start), handle)
            }
            Body::Reply(Waiter::Task(id, _), _) | Body::Wake(id, _) => {
                let task = self.state.tasks.get(&InVat(id, message.lane.to));
                let Some(task) = task else { return Ok(None) };
                (CausedTask::of_task(task)?, task.handle)
            }
            _ => return Ok(None),
        };
        Ok(Some((cause, handle.and_then(|it| self.call_of(it)))))
    }
}

impl CausedTask {
    fn of(Start { envelope, origin, .. }: &Start<'_>) -> Self {
        let actor = ActorId::new(envelope.to.actor_type, envelope.to.id);
        Self { request: origin.account.tag(), handler: (actor, envelope.method.into()) }
    }

    fn of_task(task: &Task) -> Result<Self, Fault> {
        Ok(Self { request: task.origin.account.tag(), ..Self::of(&open_start(&task.start)?) })
    }
}
