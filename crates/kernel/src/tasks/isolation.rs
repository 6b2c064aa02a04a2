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
//! A task could also act on what it has read by calling its own actor. So the task that answers such a call begins with
//! its caller's watch, whatever its own mark, as it would if it were called as a plain function. A forward to its own actor
//! carries the watch, and counts as a waiting task until it is delivered.

use crank_abi::Address;
use serde::{Deserialize, Serialize};

use crate::Fault;
use crate::actors::ActorName;
use crate::api::id::InVat;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::messages::message::{Handle, Waiter};
use crate::tasks::Tasks;
use crate::tasks::task::{Phase, Task, open_start};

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
    /// The task may overlap, but its actor [has been destroyed](crate::tasks::lives).
    Outlived,
    /// It is both overtaken and outlived.
    Orphaned,
}

/// What the crank under way has done with its actor's state, as far as this rule needs to know.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Access {
    /// Its task has begun to watch the actor.
    begins_watch: bool,
    /// It has written an actor that other tasks watch.
    overtakes: bool,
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
        matches!(self, Self::Watching { .. })
    }

    pub fn is_overtaken(self) -> bool {
        matches!(self, Self::Overtaken | Self::Orphaned)
    }

    pub fn is_outlived(self) -> bool {
        matches!(self, Self::Outlived | Self::Orphaned)
    }

    /// Notes that the `destroy` has been undone.
    pub fn revive(&mut self) {
        *self = if self.is_overtaken() { Self::Overtaken } else { Self::Unwatched };
    }

    /// Notes that another delivery has destroyed the actor.
    pub fn outlive(&mut self) {
        *self = match self {
            Self::Unwatched | Self::Outlived => Self::Outlived,
            Self::Watching { .. } | Self::Overtaken | Self::Orphaned => Self::Orphaned,
        };
    }

    /// What has become of a watch, now that its actor's counter stands here.
    fn at(self, writes: u64) -> Self {
        if self == (Self::Watching { writes }) { self } else { Self::Overtaken }
    }
}

impl Access {
    pub fn begin_watch(&mut self) {
        self.begins_watch = true;
    }

    pub fn begins_watch(&self) -> bool {
        self.begins_watch
    }

    pub fn overtake(&mut self) {
        self.overtakes = true;
    }
}

impl WriteCounters {
    #[inline(always)]
    pub fn is_watched(&self, actor: &ActorName) -> bool {
        self.0.len() > 0 && self.0.contains(actor)
    }

    pub fn watch_any(&self) -> bool {
        self.0.len() > 0
    }

    /// Overtakes the tasks that watch an actor.
    pub fn count_write(&mut self, actor: &ActorName) {
        if let Some(&counter) = self.0.get(actor) {
            self.0.insert(actor.clone(), Counter { writes: counter.writes + 1, ..counter });
        }
    }

    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        Table::restore(Section::WriteCounters, saved).map(Self)
    }

    /// Counts for a watching task that begins to wait.
    pub fn begin_wait(&mut self, actor: &ActorName) -> Isolation {
        let Counter { writes, watchers } = self.0.get(actor).copied().unwrap_or_default();
        self.0.insert(actor.clone(), Counter { writes, watchers: watchers + 1 });
        Isolation::Watching { writes }
    }

    /// Says what has become of a watch that goes on.
    pub fn check(&self, actor: &ActorName, watch: Isolation) -> Isolation {
        self.0.get(actor).map_or(Isolation::Overtaken, |it| watch.at(it.writes))
    }

    /// Says how that task stands as its wait ends.
    pub fn end_wait(&mut self, actor: &ActorName, before: Isolation) -> Isolation {
        let Counter { writes, watchers } = *self.0.get(actor).expect("a watcher has a counter");
        self.0.set(actor, (watchers > 1).then(|| Counter { writes, watchers: watchers - 1 }));
        before.at(writes)
    }

    /// Takes note of a crank that is committed, whose task stands at `task`.
    #[inline]
    pub fn commit(&mut self, actor: &ActorName, access: &Access, task: &mut Isolation) {
        if access.overtakes {
            self.count_write(actor);
        }
        if access.begins_watch && *task == Isolation::Unwatched {
            // It learns the count when it begins to wait.
            *task = Isolation::Watching { writes: 0 };
        }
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

/// How a new task of this actor stands before its first crank.
#[inline]
pub(crate) fn inherit(tasks: &Tasks, task: &Task, actor: Address<'_>) -> Result<Isolation, Fault> {
    let Some(Handle { vat, waiter: Waiter::Task(id, _) }) = task.handle else {
        return Ok(Isolation::Unwatched);
    };
    let caller = if vat == task.start.lane.to { tasks.get(&InVat(id, vat)) } else { None };
    let Some(caller) = caller.filter(|it| it.isolation != Isolation::Unwatched) else {
        return Ok(Isolation::Unwatched);
    };
    Ok(match &caller.phase {
        Phase::Waiting { actor: name, .. } if name.address() == Some(actor) => {
            match caller.isolation {
                gone if gone.is_outlived() => gone,
                watch => tasks.write_counters().check(name, watch),
            }
        }
        // Writes are not counted for a task that has failed, so its call must assume one.
        Phase::Draining(_) if open_start(&caller.start)?.envelope.to == actor => {
            Isolation::Overtaken
        }
        // A call to another actor, or an undo, which must run whatever has been written.
        _ => Isolation::Unwatched,
    })
}
