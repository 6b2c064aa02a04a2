//! The waiting tasks, and how many of them each module has.

pub mod alarms;
pub mod calls;
pub mod cancels;
pub mod conditions;
pub mod crank_undos;
pub mod effects;
pub mod format_6;
pub mod isolation;
pub mod joint_undo;
pub mod list_key;
pub mod live;
pub mod lives;
pub mod overdue;
pub mod step;
pub mod task;
pub mod turnover;
pub mod undo;
pub mod unwinding;

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::ops::RangeInclusive;
use std::sync::Arc;

use crank_abi::VatId;
use crank_sandbox::Image;
use smallvec::SmallVec;

use crate::actors::ActorName;
use crate::admission::usage::Usage;
use crate::api::id::{InVat, TaskId};
use crate::api::origin::{Account, Origin};
use crate::checkpoint::table::HashedTable;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::collections::lazy_index::LazyIndex;
use crate::messages::message::{Body, Handle, Message, Waiter};
use crate::tasks::isolation::WriteCounters;
use crate::tasks::list_key::ListKey;
use crate::tasks::lives::{CrankLife, Lives, Making};
use crate::tasks::task::{Phase, Task, open_start};
use crate::{Fault, Hash, Time};

/// A few dozen tasks.
const UNCOUNTED_BYTES: u64 = 64 << 10;

type Counts = SmallVec<[(Hash, u64); 1]>;

pub(crate) struct Tasks {
    table: HashedTable<InVat<TaskId>, Arc<Task>>,
    write_counters: WriteCounters,
    lives: Lives,
    /// Derived. There are seldom more than two.
    counts: Counts,
    /// Derived: the sum of their weights.
    bytes: u64,
    /// What that was at the last checkpoint. It changes no result.
    saved_bytes: u64,
    /// Derived: the same by account. Only a kernel that holds much asks for it, so it is worked out when that first happens,
    /// and kept up until little is left.
    usage: OnceCell<Box<Usage>>,
    /// Derived. By vat, those that [wait for an escrow](Task::awaits_escrow).
    undecided: BTreeMap<VatId, u64>,
    /// Derived, when they are needed.
    by_handle: LazyIndex<(Handle, InVat<TaskId>)>,
    by_actor: LazyIndex<(ActorName, TaskId)>,
    by_age: LazyIndex<ListKey>,
}

impl Tasks {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let table = HashedTable::<InVat<TaskId>, Arc<Task>>::restore(Section::Tasks, saved)?;
        let (mut counts, mut bytes, mut undecided) = (Counts::new(), 0, BTreeMap::new());
        for (_, task) in table.sorted() {
            count(&mut counts, task, 1);
            count_undecided(&mut undecided, task, 1);
            bytes += task.weight();
        }
        let (write_counters, usage) = (WriteCounters::restore(saved)?, OnceCell::new());
        Ok(Self {
            table,
            write_counters,
            counts,
            bytes,
            saved_bytes: bytes,
            usage,
            undecided,
            by_handle: LazyIndex::default(),
            by_actor: LazyIndex::default(),
            by_age: LazyIndex::default(),
            lives: Lives::restore(saved)?,
        })
    }

    /// Adds a task that is new, or was removed to run.
    pub fn insert(&mut self, mut task: Arc<Task>) {
        if let Some(actor) = watched_by(&task) {
            Arc::make_mut(&mut task).isolation = self.write_counters.begin_wait(actor);
        }
        count(&mut self.counts, &task, 1);
        count_undecided(&mut self.undecided, &task, 1);
        self.weigh(task.origin, task.weight().cast_signed());
        self.note(&task, true);
        self.table.add(&task.name(), task);
    }

    pub fn remove(&mut self, id: &InVat<TaskId>) -> Option<Arc<Task>> {
        let mut task = self.table.remove(id)?;
        if let Some(actor) = watched_by(&task) {
            Arc::make_mut(&mut task).isolation =
                self.write_counters.end_wait(actor, task.isolation);
        }
        count(&mut self.counts, &task, -1);
        count_undecided(&mut self.undecided, &task, -1);
        self.weigh(task.origin, -task.weight().cast_signed());
        self.note(&task, false);
        Some(task)
    }

    #[inline(always)]
    fn note(&mut self, task: &Task, has_entered: bool) {
        self.by_handle.note(has_entered, || handle_key(task));
        self.by_actor.note(has_entered, || actor_key(task));
        self.by_age.note(has_entered, || list_keys(task));
    }

    /// The task that is to answer a call, if it is on this kernel.
    pub fn holder_of(&self, handle: Handle) -> Option<InVat<TaskId>> {
        self.holders_of(handle.key()..=handle.key()).next()
    }

    pub fn holders_of(
        &self,
        handles: RangeInclusive<Handle>,
    ) -> impl Iterator<Item = InVat<TaskId>> {
        let keys = self.by_handle.get(self.table.values().map(|it| handle_key(it)));
        let rest = keys.range((*handles.start(), InVat(TaskId(0), VatId(0)))..);
        rest.take_while(move |it| handles.contains(&it.0)).map(|it| it.1)
    }

    /// The tasks of one actor, oldest first.
    pub fn at(&self, actor: &ActorName) -> impl Iterator<Item = InVat<TaskId>> {
        let keys = self.by_actor.get(self.table.values().map(|it| actor_key(it)));
        let its = (actor.clone(), TaskId(0))..=(actor.clone(), TaskId(u64::MAX));
        keys.range(its).map(|(actor, id)| InVat(*id, actor.vat()))
    }

    /// Those of them whose handlers wait.
    fn handlers_at(&self, actor: &ActorName) -> Vec<TaskId> {
        let waits =
            |id: &_| self.get(id).is_some_and(|it| matches!(it.phase, Phase::Waiting { .. }));
        self.at(actor).filter(waits).map(|it| it.0).collect()
    }

    /// [One of the lists](ListKey::list).
    pub fn listed(
        &self,
        principal: Option<&str>,
        from: (Time, u64),
    ) -> impl Iterator<Item = &Task> {
        let keys = self.by_age.get(self.table.values().map(|it| list_keys(it)));
        ListKey::list(keys, principal, from)
            .filter_map(|it| self.get(&InVat(TaskId(it.number), it.vat)))
            .map(|it| &**it)
    }

    pub fn write_counters(&self) -> &WriteCounters {
        &self.write_counters
    }

    pub fn write_counters_mut(&mut self) -> &mut WriteCounters {
        &mut self.write_counters
    }

    pub fn lives(&self) -> &Lives {
        &self.lives
    }

    pub fn lives_mut(&mut self) -> &mut Lives {
        &mut self.lives
    }

    /// Takes over from a crank that is being committed. If it has destroyed its actor, the handlers that wait there outlive that.
    #[inline]
    pub fn commit_life(&mut self, actor: &ActorName, crank: &CrankLife) {
        self.lives.commit(actor, crank);
        if crank.has_destroyed() || crank.making() == Some(Making::ByConstructor) {
            for id in self.handlers_at(actor) {
                if crank.has_destroyed() || self.lives.turnover().is_from_before(id.0) {
                    let mut task = self.remove(&InVat(id, actor.vat())).expect("just listed");
                    Arc::make_mut(&mut task).isolation.outlive();
                    self.insert(task);
                }
            }
        }
    }

    /// The first and the last of the handlers that wait at an actor, and are not a predecessor's.
    pub fn present_handlers(&self, actor: &ActorName) -> Option<(TaskId, TaskId)> {
        let all = self.handlers_at(actor);
        let first =
            all.iter().rev().take_while(|id| !self.is_outlived(InVat(**id, actor.vat()))).last();
        Some((*first?, *all.last()?))
    }

    /// Lets those go on with their actor, whose `destroy` has been undone.
    pub fn revive_handlers(&mut self, actor: &ActorName, ids: RangeInclusive<TaskId>) {
        for id in self.handlers_at(actor) {
            if ids.contains(&id) && self.is_outlived(InVat(id, actor.vat())) {
                let mut task = self.remove(&InVat(id, actor.vat())).expect("it was just listed");
                Arc::make_mut(&mut task).isolation.revive();
                self.insert(task);
            }
        }
    }

    fn is_outlived(&self, id: InVat<TaskId>) -> bool {
        self.get(&id).is_some_and(|task| task.isolation.is_outlived())
    }

    /// Saves what a [live](crate::tasks::live) task waits in.
    pub fn give_image(&mut self, id: InVat<TaskId>, image: Image) {
        let mut task = self.table.remove(&id).expect("a live task is in the table");
        self.weigh(task.origin, image.0.len() as i64);
        Arc::make_mut(&mut task).set_image(image);
        self.table.insert(&id, task);
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// By how much that has grown since the last checkpoint.
    pub fn grown_bytes(&self) -> u64 {
        self.bytes.saturating_sub(self.saved_bytes)
    }

    pub fn usage(&self) -> &Usage {
        self.usage.get_or_init(|| {
            let mut usage = Box::new(Usage::new());
            self.table.values().for_each(|task| usage.add(task.origin, task.weight()));
            usage
        })
    }

    /// Stops counting by account, if there is so little that to begin again is cheap.
    pub fn end_batch(&mut self) {
        if self.bytes < UNCOUNTED_BYTES {
            self.usage.take();
        }
    }

    #[inline]
    fn weigh(&mut self, origin: Origin, bytes: i64) {
        self.bytes = self.bytes.strict_add_signed(bytes);
        if let Some(usage) = self.usage.get_mut() {
            usage.change(origin.account, bytes);
        }
    }

    /// The request for which a message would run a handler, or the default. Damage is reported by its delivery.
    pub fn account_of(&self, message: &Message) -> Account {
        match message.open().map(|letter| letter.body) {
            Ok(Body::Start(start)) => start.origin.account,
            Ok(Body::Txn(account, _)) => account,
            Ok(Body::Reply(Waiter::Task(id, _), _) | Body::Wake(id, _)) => self
                .table
                .get(&InVat(id, message.lane.to))
                .map(|task| task.origin.account)
                .unwrap_or_default(),
            _ => Account::default(),
        }
    }

    /// How many would resume on a module. One that has failed runs no more code.
    pub fn waiting_on(&self, module: Hash) -> u64 {
        self.counts.iter().find(|(other, _)| *other == module).map_or(0, |(_, count)| *count)
    }

    /// How many changes wait in a vat for their actor's other parts.
    pub fn undecided_in(&self, vat: VatId) -> u64 {
        self.undecided.get(&vat).copied().unwrap_or(0)
    }

    pub fn scrub(&mut self, budget: &mut usize) -> Result<bool, Fault> {
        self.table.scrub(budget, |task| task.check())
    }
}

fn handle_key(task: &Task) -> Option<(Handle, InVat<TaskId>)> {
    Some((task.handle?.key(), task.name()))
}

/// Damage is reported by the task's next crank.
fn actor_key(task: &Task) -> Option<(ActorName, TaskId)> {
    let actor = match &task.phase {
        Phase::Waiting { actor, .. } => actor.clone(),
        _ => ActorName::new(task.start.lane.to, open_start(&task.start).ok()?.envelope.to),
    };
    Some((actor, task.id))
}

fn list_keys(task: &Task) -> impl Iterator<Item = ListKey> {
    let start = open_start(&task.start).into_iter();
    start.flat_map(|it| ListKey::all_of(it.caller, task.began, (task.start.lane.to, task.id.0)))
}

fn watched_by(task: &Task) -> Option<&ActorName> {
    match &task.phase {
        Phase::Waiting { actor, .. } if task.isolation.is_watching() => Some(actor),
        _ => None,
    }
}

fn count(counts: &mut Counts, task: &Task, change: i64) {
    let Phase::Waiting { module, .. } = &task.phase else { return };
    match counts.iter().position(|(other, _)| other == module) {
        Some(place) if counts[place].1 == 1 && change < 0 => _ = counts.swap_remove(place),
        Some(place) => counts[place].1 = counts[place].1.strict_add_signed(change),
        None => counts.push((*module, 1)),
    }
}

#[inline(always)]
fn count_undecided(undecided: &mut BTreeMap<VatId, u64>, task: &Task, change: i64) {
    if task.awaits_escrow() {
        std::hint::cold_path();
        let vat = task.start.lane.to;
        let count = undecided.remove(&vat).unwrap_or(0).strict_add_signed(change);
        undecided.extend((count > 0).then_some((vat, count)));
    }
}

impl Deref for Tasks {
    type Target = HashedTable<InVat<TaskId>, Arc<Task>>;

    fn deref(&self) -> &Self::Target {
        &self.table
    }
}

impl Part for Tasks {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.saved_bytes = self.bytes;
        self.table.checkpoint(delta);
        self.write_counters.checkpoint(delta);
        self.lives.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self {
            table,
            write_counters,
            counts,
            bytes,
            saved_bytes: _,
            usage: _,
            undecided,
            by_handle: _,
            by_actor: _,
            by_age: _,
            lives,
        } = self;
        table.list(listing);
        write_counters.list(listing);
        lives.list(listing);
        listing.unsaved("Tasks::usage", || (bytes, self.usage().describe()));
        listing.unsaved("Tasks::undecided", || undecided);
        listing.unsaved("Tasks::counts", || BTreeSet::from_iter(counts));
    }
}
