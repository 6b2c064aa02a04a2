//! The rule for awaits: an isolated task may not act on state that another delivery has since written.
//!
//! A method that is declared isolated asks to [watch](Ask::Watch) its actor when it first reads it. While such a
//! task waits, the kernel counts the deliveries that write that actor. If the count has moved when the task goes on,
//! the task is *overtaken* for good, and its next effect fails it with a conflict.
//!
//! Only tasks that wait are counted. So a task's own writes never overtake it, and an actor that no waiting task
//! watches has no counter. A counter is kept under the actor's name, apart from its state, so it outlives a `destroy`.
//! An overlapping method never asks to watch.
//!
//! A task could also store a stale value by calling its own actor. So the task that answers such a call, and any that
//! this one calls there, is *under its caller's watch*: it fails at its next crank once a delivery that is not under
//! that watch has written. It fails whatever that crank would do, since the kernel never sees a write that changes nothing.
//! A send or a forward is under no watch, as one from a method with no await is not.

use crank_abi::{Address, Ask, Envelope, Failure, FailureKind};
use serde::{Deserialize, Serialize};

use crate::Fault;
use crate::actors::ActorName;
use crate::api::id::TaskId;
use crate::api::rules::ASK_FUEL;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::collections::table::Table;
use crate::crank::reader::Halt;
use crate::crank::task::{Phase, Task, open_start};
use crate::crank::tasks::Tasks;
use crate::crank::writer::Writer;
use crate::escrow::branches::ESCROW;
use crate::queue::message::{Handle, Waiter};

/// The maps in which the escrow library keeps its books.
pub(crate) const ESCROW_MAPS: [&str; 8] = [
    "escrow",
    "escrow_empty",
    "escrow_heard",
    "escrow_holds",
    "escrow_moved",
    "escrow_names",
    "escrow_pages",
    "escrow_status",
];

/// Whether what a task has read of its actor still stands.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Isolation {
    /// The task may overlap with other deliveries, or has read nothing yet.
    #[default]
    Unwatched,
    /// The actor's counter stood here when the task last began to wait.
    Watching { writes: u64 },
    /// Another delivery has written the actor since the task first read it.
    Overtaken,
    /// Only tasks under its watch have, up to this count. They may go on, though it may not act itself.
    OvertakenByCallees { writes: u64 },
    /// It has no watch of its own, but began under its caller's.
    Callee,
}

/// What the crank under way has done with its actor's state, as far as this rule needs to know.
#[derive(Default)]
pub(crate) struct Access {
    /// Its task has begun to watch the actor.
    begins_watch: bool,
    /// It has written an actor that other tasks watch.
    overtakes: bool,
    /// The tasks under whose watch it runs.
    callers: Vec<TaskId>,
}

/// A count of writing deliveries for each actor that a waiting task watches.
///
/// Invariant: `watchers` is the number of waiting tasks of that actor that are [`Isolation::Watching`], and is never zero.
pub(crate) struct WriteCounters(Table<ActorName, Counter>);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Counter {
    writes: u64,
    watchers: u64,
}

impl Isolation {
    pub fn is_watching(self) -> bool {
        matches!(self, Self::Watching { .. } | Self::OvertakenByCallees { .. })
    }

    pub fn is_overtaken(self) -> bool {
        matches!(self, Self::Overtaken | Self::OvertakenByCallees { .. })
    }

    /// The same watch, at another count.
    fn at(self, writes: u64) -> Self {
        match self {
            Self::OvertakenByCallees { .. } => Self::OvertakenByCallees { writes },
            _ => Self::Watching { writes },
        }
    }
}

impl WriteCounters {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        Table::restore(Section::WriteCounters, saved).map(Self)
    }

    /// Counts for a watching task that begins to wait.
    pub fn begin_wait(&mut self, actor: &ActorName, before: Isolation) -> Isolation {
        let Counter { writes, watchers } = self.0.get(actor).copied().unwrap_or_default();
        self.0.insert(actor.clone(), Counter { writes, watchers: watchers + 1 });
        before.at(writes)
    }

    /// Says how that task stands as its wait ends.
    pub fn end_wait(&mut self, actor: &ActorName, before: Isolation) -> Isolation {
        let Counter { writes, watchers } = *self.0.get(actor).expect("a watcher has a counter");
        self.0.set(actor, (watchers > 1).then(|| Counter { writes, watchers: watchers - 1 }));
        if before == before.at(writes) { before } else { Isolation::Overtaken }
    }

    /// Whether a waiting task's watch has seen every write that was counted.
    fn is_current(&self, actor: &ActorName, watch: Isolation) -> bool {
        self.0.get(actor).is_some_and(|counter| watch == watch.at(counter.writes))
    }

    /// Returns the new count, if the actor is watched.
    fn count_write(&mut self, actor: &ActorName) -> Option<u64> {
        let counter = *self.0.get(actor)?;
        self.0.insert(actor.clone(), Counter { writes: counter.writes + 1, ..counter });
        Some(counter.writes + 1)
    }
}

impl Part for WriteCounters {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.0.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        self.0.list(listing);
    }
}

/// How a new task stands before its first crank.
#[inline]
pub(crate) fn at_start(
    tasks: &Tasks,
    task: &Task,
    Envelope { to, method, .. }: Envelope<'_>,
) -> Result<Isolation, Fault> {
    let is_callee = watched_caller(tasks, task, to)?.is_some() && method != ESCROW;
    Ok(if is_callee { Isolation::Callee } else { Isolation::Unwatched })
}

/// The task that waits for this one's answer, if it is of the same actor, and has a watch or began under one.
#[inline]
fn watched_caller<'t>(
    tasks: &'t Tasks,
    task: &Task,
    actor: Address<'_>,
) -> Result<Option<&'t Task>, Fault> {
    let (id, call) = match task.handle {
        Some(Handle { vat, waiter: Waiter::Task(id, call) }) if vat == task.start.lane.to => {
            (id, call)
        }
        _ => return Ok(None),
    };
    let Some(caller) = tasks.get(&id) else { return Ok(None) };
    // An undo must run whatever has been written.
    let is_watched = caller.isolation != Isolation::Unwatched
        && !matches!(caller.phase, Phase::Undoing(..))
        && caller.find_call(call.id).is_some_and(|place| caller.calls[place].name() == call)
        && match &caller.phase {
            Phase::Waiting { actor: name, .. } => name.address() == Some(actor),
            _ => open_start(&caller.start)?.envelope.to == actor,
        };
    Ok(is_watched.then_some(caller))
}

/// Applies the rule to a crank that is about to run, for each watch that its task is under. Returns the conflict, if any.
#[cold]
pub(crate) fn check_callers(writer: &mut Writer<'_, '_>) -> Result<Option<Failure>, Fault> {
    let (tasks, mut task) = (&writer.crank.state.tasks, writer.task);
    while let Some(caller) = watched_caller(tasks, task, writer.actor)? {
        writer.crank.fuel += ASK_FUEL;
        if caller.isolation != Isolation::Callee {
            // Writes are not counted for a task that has failed, so its calls must assume one.
            let is_waiting = matches!(caller.phase, Phase::Waiting { .. });
            if !(is_waiting && tasks.write_counters().is_current(writer.name, caller.isolation)) {
                return conflict(writer).into_failure().map(Some);
            }
            writer.crank.work.effects.access.callers.push(caller.id);
        }
        task = caller;
    }
    Ok(None)
}

/// Takes note of a crank that is committed, whose task stands at `task`.
#[inline]
pub(crate) fn commit(tasks: &mut Tasks, actor: &ActorName, access: &Access, task: &mut Isolation) {
    if access.overtakes
        && let Some(writes) = tasks.write_counters_mut().count_write(actor)
    {
        for caller in &access.callers {
            tasks.set_watch(*caller, Isolation::OvertakenByCallees { writes });
        }
    }
    if access.begins_watch && matches!(task, Isolation::Unwatched | Isolation::Callee) {
        // It learns the count when it begins to wait.
        *task = Isolation::Watching { writes: 0 };
    }
}

/// Applies the rule to an ask that is about to be answered.
#[inline]
pub(crate) fn check(writer: &mut Writer<'_, '_>, ask: &Ask<'_>) -> Result<(), Halt> {
    if writer.task.isolation.is_overtaken() {
        if writes_state(writer, ask) || is_other_effect(writer, ask) {
            return Err(conflict(writer));
        }
    } else if matches!(ask, Ask::Watch) {
        writer.crank.work.effects.access.begins_watch = true;
    } else if matches!(ask, Ask::SetRoot(_) | Ask::Put { .. } | Ask::Destroy)
        && writer.crank.state.tasks.write_counters().0.contains(writer.name)
        && writes_state(writer, ask)
    {
        writer.crank.work.effects.access.overtakes = true;
    }
    Ok(())
}

fn writes_state(writer: &Writer<'_, '_>, ask: &Ask<'_>) -> bool {
    match ask {
        // An SDK also stores fields that have not changed: a new actor's, and those in an older encoding.
        Ask::SetRoot(_) => !writer.crank.work.effects.undos.is_bookkeeping(),
        Ask::Put { map, .. } => !(ESCROW_MAPS.contains(map) && has_escrow(writer)),
        Ask::Destroy => true,
        _ => false,
    }
}

/// The escrow library asks for a check before it begins a change. What it then sends, and what ends a hold, always passes.
fn is_other_effect(writer: &Writer<'_, '_>, ask: &Ask<'_>) -> bool {
    match *ask {
        Ask::Send(Envelope { method, .. })
        | Ask::Call { message: Envelope { method, .. }, .. }
        | Ask::SetTimer { method, .. } => !(method == ESCROW && is_for_own_escrow(writer, ask)),
        Ask::Forward(_)
        | Ask::Fetch(_)
        | Ask::CancelTimer(_)
        | Ask::Emit { .. }
        | Ask::CheckConflict => true,
        _ => false,
    }
}

fn is_for_own_escrow(writer: &Writer<'_, '_>, ask: &Ask<'_>) -> bool {
    let to = match ask {
        Ask::Send(message) | Ask::Call { message, .. } => message.to,
        _ => writer.actor,
    };
    to.actor_type == writer.actor.actor_type && has_escrow(writer)
}

fn has_escrow(writer: &Writer<'_, '_>) -> bool {
    writer.program.has_escrow(writer.actor.actor_type)
}

#[cold]
fn conflict(writer: &Writer<'_, '_>) -> Halt {
    let message = format!(
        "conflict: another delivery wrote {}/{} after this isolated method had read it, so the \
         method may not act on what it read",
        writer.actor.actor_type, writer.actor.id
    );
    Halt::Failure(Failure::new(FailureKind::Conflict, message))
}
