//! What each run of a handler has asked for, as far as a recovery must know.
//!
//! A recovery keeps this log while it runs the old batches, and again while it redoes them. From it, it learns which requests may
//! run side by side, which have left nothing, and what time and seed each handler was given. The log changes no result,
//! but for the refusals that a rehearsal [asks for](HandlerLog::emptied).

use std::collections::BTreeSet;

use bytes::Bytes;

use crate::api::rules::TICK_BITS;
use crate::{ActorId, EventLog, FirstValues, RequestTag, Time};

/// All that was logged since its owner last emptied it.
#[derive(Debug, Default)]
pub struct HandlerLog {
    /// Every run, whether or not it was committed.
    pub runs: Vec<HandlerRun>,
    /// Every change of an amount that a handler has asked for.
    pub amounts: Vec<AmountChange>,
    /// What was given to each run of a transaction's root, and to each run outside a transaction.
    pub values: Vec<(RequestTag, FirstValues)>,
    /// The clients' transactions whose `Commit` has come, and those that have moved here and were committed.
    pub decisions: Vec<(RequestTag, Moment)>,
    /// The events that a redo has muted.
    pub muted: EventLog,
    /// The requests whose calls are to be described.
    pub sought: BTreeSet<RequestTag>,
    /// Those calls.
    pub calls: Vec<SeenCall>,
    /// The accounts that are to seem empty to these requests. A history that has run with any must be thrown away.
    pub emptied: BTreeSet<(RequestTag, u64)>,
    /// The last that was given out.
    moment: Moment,
}

/// A reading of a kernel's logical clock. If one thing can have had any effect on another, on whichever kernels, its moment is the
/// earlier. So transactions that run one by one, in the order of the moments of their decisions, do just what they did at first.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    /// What the clock's next tick would have given.
    tick: u64,
    /// How many moments of that kernel have had the same before.
    nth: u32,
}

/// One run of a handler, from its start or from an await.
#[derive(Debug, Clone, Copy, Default)]
pub struct HandlerRun {
    /// A run that is made again has the same.
    pub name: u64,
    /// The request that has caused it.
    pub request: RequestTag,
    /// A hash of its actor's name. Branches count as their actor.
    pub actor: u64,
    /// When it began.
    pub moment: Moment,
    /// What it has done with that actor.
    pub uses: Uses,
    /// Whether it is the first of its task.
    pub is_start: bool,
    /// Whether it is part of a transaction that a client or a timer has begun.
    pub is_in_clients_transaction: bool,
    /// Whether its result is its request's answer.
    pub answers_client: bool,
    /// How many calls it has made.
    pub calls: u32,
    /// The sum of what its writes have changed. Writes that take each other back add up to 0.
    pub difference: u64,
    /// Whether it has done anything that no later run takes back: moved an amount, sent, emitted, set a timer or called the outside.
    pub leaves_more: bool,
    /// When the first timer or sleep that it has begun is due.
    pub wakes_at: Option<Time>,
    /// Whether that is a sleep.
    pub sleeps: bool,
}

/// What a run has done with an actor, apart from reading its state.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Uses {
    /// It has changed its state or its timers, or has seen its amounts.
    pub is_exclusive: bool,
    /// It has asked to change its amounts.
    pub changes_amounts: bool,
    /// That was refused.
    pub is_refused: bool,
    /// It has failed or rolled back.
    pub drops_changes: bool,
}

/// A change of one actor's amount of one asset.
#[derive(Debug, Clone, Copy)]
pub struct AmountChange {
    /// The request that has caused it.
    pub request: RequestTag,
    /// A hash of the actor's and the asset's names.
    pub account: u64,
    /// What it adds. A debit is negative.
    pub amount: i64,
    /// Tells it from the request's other changes. A run that is made again gives the same.
    pub name: u32,
    /// Whether it is part of a client's transaction. Any other may be held and released, or undone.
    pub is_final: bool,
    /// Whether this account has refused it.
    pub is_refused: bool,
}

/// The start of a handler, in full.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct SeenCall {
    /// The request that has caused it.
    pub request: RequestTag,
    /// The actor that has made it, if any has.
    pub caller: Option<ActorId>,
    /// Its receiver.
    pub actor: ActorId,
    /// The method.
    pub method: String,
    /// Its argument, as CBOR.
    pub argument: Bytes,
}

impl HandlerLog {
    /// Empties the lists that every batch adds to.
    pub fn clear(&mut self) {
        self.runs.clear();
        self.amounts.clear();
        self.values.clear();
        self.decisions.clear();
    }

    pub(crate) fn next_moment(&mut self, tick: u64) -> Moment {
        let nth = if tick == self.moment.tick { self.moment.nth + 1 } else { 0 };
        self.moment = Moment { tick, nth };
        self.moment
    }
}

impl Moment {
    /// Later than any that a kernel gives.
    pub const LAST: Self = Self { tick: u64::MAX, nth: 0 };
    /// Later than any other.
    pub const NEVER: Self = Self { tick: u64::MAX, nth: u32::MAX };

    /// A decision is the last thing that its kernel does before the tick that its `Commit` has.
    pub(crate) fn of_commit(tick: u64) -> Self {
        Self { tick, nth: u32::MAX }
    }

    /// The latest batch time that any kernel had reached by then, as far as this one knew.
    pub fn time(self) -> Time {
        Time(self.tick >> TICK_BITS)
    }
}

impl Uses {
    /// All that either has done.
    pub fn and(self, other: Self) -> Self {
        Self {
            is_exclusive: self.is_exclusive || other.is_exclusive,
            changes_amounts: self.changes_amounts || other.changes_amounts,
            is_refused: self.is_refused || other.is_refused,
            drops_changes: self.drops_changes || other.drops_changes,
        }
    }
}
