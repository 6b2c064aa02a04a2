//! The transaction of the crank under way.

use crank_abi::TimerId;
use serde::{Deserialize, Serialize};

use crate::Time;
use crate::actors::ActorName;
use crate::messages::message::Message;
use crate::messages::txn::{Setback, Thread, TimeReaders};
use crate::tasks::lives::CrankLife;
use crate::tasks::overdue::Overdue;
use crate::tasks::undo::Undos;
use crate::txn::crowds::Crowd;
use crate::txn::holds::Sums;
use crate::txn::locks::Lock;
use crate::txn::prepared::{Served, Vats};
use crate::txn::progress::LongRun;
use crate::txn::record::{Kernels, Record, Wait};
use crate::txn::run_size::RunSize;
use crate::txn::sends::Sends;
use crate::txn::spare::Spare;

/// Invariant: between cranks it holds nothing but room.
#[derive(Default)]
pub(crate) struct Scope {
    /// A crank that begins a transaction has a blank one, whose number is 0. It is kept only if the crank is interrupted.
    pub record: Box<Record>,
    pub run: RunState,
    /// Only during a run of a long transaction.
    pub long: Option<Box<LongRun>>,
    pub spare: Spare,
}

/// What one run through the tape builds up.
#[derive(Clone, Default)]
pub(crate) struct RunState {
    /// Whether it has left anything here or in the record. Most cranks of workflows have not.
    pub is_used: bool,
    /// Whether a transaction's handler runs, which may call others. Otherwise it is one handler's crank.
    pub is_atomic: bool,
    /// Whether the root is a forwarder that has been seen to lead to a workflow, and so is no transaction.
    pub ends_at_workflow: bool,
    pub interrupt: Option<Interrupt>,
    /// Once the root has committed: whether that may be one leg of a longer trade.
    pub committed_as_leg: Option<bool>,
    /// As a part commits: when its root has decided so.
    pub decided: Option<Time>,
    /// What the root's task knows of calls that have timed out. Its callees pass that on too.
    pub overdue: Overdue,
    /// Whether the first handler has dropped its changes, and has answered all the same.
    pub has_rolled_back: bool,
    /// Whether a [candidate](crate::Candidate) plays its own actors, and all is taken back afterwards.
    pub is_rehearsal: bool,
    /// Whether any handler of that rehearsal has been the candidate's.
    pub has_tried_candidate: bool,

    /// Whether it is on its way back to where an earlier run has been, whose calls have waited for all that they must.
    pub is_repeat: bool,
    /// How many writes of earlier runs come before those in the journal.
    pub saved_writes: usize,
    /// What handlers have spent in it, on this kernel.
    pub spent: u64,

    pub frame: Frame,
    pub size: RunSize,
    /// The actors of the handlers that wait around it, and whether each has been called back.
    pub callers: Vec<(ActorName, bool)>,
    pub thread: Thread,
    /// The next entry of the tape.
    pub cursor: usize,
    /// How many of the record's locks it has taken. They are the last.
    pub new_locks: usize,
    /// How many timers it has set.
    pub timers: u64,
    /// How many asks have come whose answers may be pinned.
    pub asks: u32,
    /// The innermost calls that have left this kernel and have no reply.
    pub awaited: Option<(u32, Kernels)>,
    /// Whether other calls run beside this one, so that it may not call further.
    pub is_leaf: bool,
    /// Whether a root that takes no locks is only to answer a call. The run that commits will check that answer, so this one need not wait.
    pub is_tentative: bool,
    /// The first that it has not waited for.
    pub passed_lock: Option<Wait>,
    /// Whether the change that is being tried is [asked for again](crate::crank::txn::refusal_order) if its refusal is not certain.
    pub refuses_at_once: bool,
    /// The busiest of the crowded vats that a root has met.
    pub busiest: Option<Crowd>,
    /// What leaves if the run is interrupted.
    pub outgoing: Vec<Message>,

    pub sums: Sums,
    pub sends: Sends,
    /// What each handler has left of its actor's life, as it called or ended.
    pub lives: Vec<(ActorName, CrankLife)>,
    /// The calls from other kernels that have ended and still stand.
    pub served: Served,
    /// The branches that have asked for rights to these assets. They must remember that, though the run is rolled back.
    pub asked: Vec<(ActorName, Vec<String>)>,
    /// The vats in which a part has run handlers. One may come several times.
    pub vats: Vats,
    /// Whether a handler on this kernel has read the time.
    pub has_read_time: bool,
    /// The latest that any of their actors may have been shown before.
    pub latest_time: Time,
    /// Those of them that are shown a time which has not come here.
    pub ahead: Vec<Lock>,
    /// The number for the timer that is about to be set.
    pub timer: Option<TimerId>,
}

/// Why a run stops and is rolled back, although no handler has failed.
#[derive(Debug, Clone)]
pub(crate) enum Interrupt {
    /// Its record has changed, and it is to run again at once.
    Again,
    /// A root has read the time, which must be at least this.
    Outdated(Time),
    Wait(Wait),
    Setback(Setback),
}

/// One handler of a transaction.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Frame {
    pub role: Role,
    pub depth: u8,
    /// Those of its steps before its latest call, and those of its callees.
    pub undos: Undos,
    /// What its run began with, what it had left at its latest ask, and how much of the difference the thread has counted.
    pub fuel_given: u64,
    pub fuel_left: u64,
    pub fuel_counted: u64,
    /// The growth of its memory and the weight of its frames, at its latest ask.
    pub bytes: u64,
    /// The result with which it has dropped its changes.
    pub rolled_back: Option<Vec<u8>>,
}

/// What a handler may ask.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Role {
    /// The crank is all its own. It may wait, and cannot call within the crank.
    #[default]
    Alone,
    /// It was declared a transaction.
    Atomic,
    /// A plain method, as a callee.
    Plain,
    View,
    /// The kernel changes an escrow, with no guest.
    Escrow,
}

impl Scope {
    /// Keeps the first reason.
    pub fn interrupt(&mut self, why: Interrupt) {
        self.run.is_used = true;
        self.run.interrupt.get_or_insert(why);
    }

    #[inline(always)]
    pub fn is_interrupted(&self) -> bool {
        self.run.interrupt.is_some()
    }

    /// Whether it is interrupted, and its attempt is to go on later.
    pub fn is_waiting(&self) -> bool {
        matches!(self.run.interrupt, Some(Interrupt::Wait(_)))
    }

    pub fn long_run(&mut self) -> &mut LongRun {
        self.long.as_mut().expect("the run is long")
    }

    /// Whether changes to amounts are held until the commit. Otherwise they are made in place.
    pub fn holds_amounts(&self) -> bool {
        self.run.is_atomic && self.record.takes_locks
    }

    /// Gives its record, and leaves a blank one.
    pub fn take_record(&mut self) -> Box<Record> {
        std::mem::replace(&mut self.record, self.spare.record())
    }

    /// Puts a record in place of the blank one.
    pub fn load(&mut self, record: Box<Record>) {
        let blank = std::mem::replace(&mut self.record, record);
        self.spare.keep_blank(blank);
    }

    /// Drops its record.
    pub fn end_record(&mut self) {
        match self.record.is_stretched() {
            true => self.record = self.spare.record(),
            false => self.record.clear(),
        }
    }

    /// Sets an actor's life to the latest that a handler has left of it.
    #[inline(always)]
    pub fn restore_life(&self, actor: &ActorName, life: &mut CrankLife) {
        match self.run.lives.iter().rfind(|it| it.0 == *actor) {
            Some((_, left)) => life.clone_from(left),
            None => *life = CrankLife::default(),
        }
    }
}

impl RunState {
    /// Whether it waits for what others have sent or decided. A rehearsal begins at the start, while a long transaction
    /// goes on from its last step. It counts only if the real run has not had to wait.
    #[inline(always)]
    pub fn follows_others(&self) -> bool {
        !self.is_repeat && !self.is_rehearsal
    }

    /// Whether any handler so far has read the time, on any kernel.
    #[inline]
    pub fn rests_on_time(&self) -> bool {
        self.has_read_time || self.thread.time_readers != TimeReaders::Nobody
    }

    /// Numbers an ask whose answer may be pinned.
    #[inline]
    pub fn next_ask(&mut self) -> u32 {
        self.asks = self.asks.saturating_add(1);
        self.asks
    }

    /// Forgets everything, but keeps the buffers that most transactions need.
    pub fn clear(&mut self) {
        let Self {
            is_used,
            is_atomic,
            ends_at_workflow,
            interrupt,
            committed_as_leg,
            decided,
            overdue,
            has_rolled_back,
            is_rehearsal,
            has_tried_candidate,
            is_repeat: _,
            saved_writes: _,
            spent,
            frame,
            size,
            callers,
            thread,
            cursor,
            new_locks,
            timers,
            asks,
            awaited,
            is_leaf,
            is_tentative,
            passed_lock,
            refuses_at_once,
            busiest,
            outgoing,
            sums,
            sends,
            lives,
            served,
            asked,
            vats,
            has_read_time,
            latest_time,
            ahead,
            timer,
        } = self;
        (*is_used, *is_atomic, *has_rolled_back, *is_rehearsal) = Default::default();
        (*has_tried_candidate, *is_leaf, *is_tentative, *committed_as_leg) = Default::default();
        (*cursor, *new_locks, *asks, *busiest, *timer, *decided) = Default::default();
        (*ends_at_workflow, *refuses_at_once, *spent) = (false, false, 0);
        (*interrupt, *timers, *overdue) = (None, 0, Overdue::default());
        *awaited = None;
        *passed_lock = None;
        *frame = Frame::default();
        *size = RunSize::default();
        *thread = Thread::default();
        callers.clear();
        outgoing.clear();
        sums.clear();
        sends.roll_back_to(0, 0);
        lives.clear();
        served.clear();
        asked.clear();
        vats.clear();
        (*has_read_time, *latest_time) = Default::default();
        ahead.clear();
    }
}
