//! What a kernel's steps have done, as far as a recovery must know.
//!
//! A *step* is a delivery that may run an app's code: a request, a message, a timer, or whatever resumes a workflow. A transaction
//! is one step, on however many kernels it runs. A step is named by what has caused it, so a redo gives it the same name.
//!
//! A recovery keeps this log while it runs the old batches, and again while it redoes them. From the first it learns each step's
//! place and all that the step was given. It compares the two to find what has come out otherwise. The log changes no result.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use crank_abi::{Failure, VatId};

use crate::api::rules::TICK_BITS;
use crate::{
    ActorId, DeliveryId, EventLog, Fetch, Hash, KernelId, Recalled, Release, RequestTag, Time, Turn,
};

/// What a kernel keeps for a recovery.
#[derive(Debug, Default)]
pub struct HandlerLog {
    /// All that was logged since its owner last took it.
    pub entries: LogEntries,
    /// The events that a redo has muted.
    pub muted: EventLog,
    /// The time of each one's step.
    pub muted_times: Vec<Time>,
    /// The requests whose calls are to be described.
    pub sought: BTreeSet<RequestTag>,
    /// The latest runs of each step or part that has not been committed, by [owner](HandlerRun::owner).
    pub(crate) drafts: BTreeMap<u64, Draft>,
    /// How many runs have been drafted. That numbers them.
    pub(crate) drafted: u64,
    /// The last that was given out.
    moment: Moment,
}

/// What some batches have logged. Each list is in order.
#[derive(Debug, Default)]
pub struct LogEntries {
    /// The steps that have ended.
    pub steps: Vec<LoggedStep>,
    /// The transactions that have begun elsewhere, and have been committed here.
    pub decisions: Vec<Decision>,
    /// Every run, whether or not it was committed.
    pub runs: Vec<HandlerRun>,
    /// Every change of an amount that any of those has asked for.
    pub amounts: Vec<AmountChange>,
    /// What the committed runs have done.
    pub effects: Vec<Effect>,
    /// What the kernel has chosen for those, and could choose otherwise.
    pub choices: Vec<(u64, Recalled)>,
    /// The refusals in calls that a part has dropped, and has not run again in its last crank. Their callers have seen them.
    pub dropped_refusals: Vec<(CallPlace, (u64, Recalled))>,
    /// The first call of each further pass of a transaction. Nothing that came before it counts.
    pub passes: Vec<CallPlace>,
    /// The steps that a redo has held back, since their turns had not come.
    pub held: Vec<Held>,
    /// The releases that this kernel has taken or that another has announced, each with that kernel.
    pub releases: Vec<(KernelId, Release, Moment)>,
    /// When a cancel has failed a task.
    pub cancels: Vec<(RequestTag, Moment)>,
    /// The dead letters and stalled tasks, by names that a redo gives again.
    pub incidents: Vec<(RequestTag, u64)>,
    /// The calls to the outside, whether they were sent or withheld.
    pub fetches: Vec<(RequestTag, Fetch)>,
    /// The calls of the requests that are [sought](HandlerLog::sought).
    pub calls: Vec<SeenCall>,
}

/// The name of a transaction's attempt, and the number of one of its calls between kernels.
pub type CallPlace = (u64, u32);

/// What one crank's runs will have done if they are committed.
#[derive(Debug, Default)]
pub(crate) struct Draft {
    pub crank: Option<DeliveryId>,
    pub moment: Moment,
    /// Each with the name and the number of its run.
    pub effects: Vec<(u64, Effect, u64)>,
    /// The numbers of the runs of each call from another kernel.
    pub served: Vec<(u32, std::ops::Range<u64>)>,
    pub choices: Vec<(u64, Recalled)>,
    pub dropped_refusals: Vec<(CallPlace, (u64, Recalled))>,
    pub modules: Vec<(u64, Hash)>,
    /// Of the first handler, if that has ended and has decided its request's answer.
    pub whole: Option<Digest>,
}

/// A reading of a kernel's logical clock. If one thing can have had any effect on another, on whichever kernels, its moment is the
/// earlier. So steps that run one by one, in the order of their moments, do just what they did at first.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    /// What the clock's next tick would have given.
    tick: u64,
    /// How many moments of that kernel have had the same before.
    nth: u32,
}

/// What can be told of a step before it runs.
#[derive(Debug, Clone, Copy)]
pub struct StepHead {
    /// Its name.
    pub name: u64,
    /// The request that has caused it.
    pub request: RequestTag,
    /// What is delivered.
    pub kind: StepKind,
    /// Whether that is an escrow's business. Then it depends on how an actor is split, and a redo may have other such steps.
    pub is_escrows: bool,
    /// Its receiver.
    pub vat: VatId,
    /// Its sender, unless that is a client or the clock.
    pub sender: Option<VatId>,
}

/// What a step delivers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StepKind {
    /// A client's request.
    Request,
    /// A one-way message, or a timer.
    Message,
    /// A workflow's call.
    Call,
    /// The end of a call or of a wait.
    Resumption,
}

/// A step that has ended.
#[derive(Debug, Clone)]
pub struct LoggedStep {
    /// What it was.
    pub head: StepHead,
    /// Its receiver's kernel.
    pub kernel: KernelId,
    /// When its last run began. A transaction is decided in that.
    pub moment: Moment,
    /// What has it do the same again.
    pub turn: Turn,
    /// Its transaction's name among the parts, if it has had any.
    pub transaction: Option<u64>,
    /// Its last crank, and the crank that has sent it.
    pub cranks: (DeliveryId, Option<DeliveryId>),
    /// The other kernel that has sent it, and when.
    pub sent: Option<(KernelId, Moment)>,
    /// How its callee has failed, if it brings the news of that.
    pub heard_failure: Option<Box<Failure>>,
}

/// What a part of a transaction knows of its step.
#[derive(Debug, Clone, Copy)]
pub struct Decision {
    /// The request that has caused it.
    pub request: RequestTag,
    /// Its name among the parts.
    pub transaction: u64,
    /// Where it has begun.
    pub root: (KernelId, VatId),
    /// No later than when this part last ran, and after any command before that. It is the earliest if the log began later.
    pub voted: Moment,
    /// When it was decided.
    pub moment: Moment,
    /// The time and the seed that it was given.
    pub values: (Time, u64),
    /// Whether this kernel has decided, since the request had moved here. It may have read a later time than the parts know.
    pub is_own: bool,
}

/// A step that waits for its turn.
#[derive(Debug, Clone, Copy)]
pub struct Held {
    /// What it is.
    pub head: StepHead,
    /// Whether it is a transaction that has run before: one that was open at the cut, or has waited for funds.
    pub was_open: bool,
}

/// One run of a handler, from its start or from an await.
#[derive(Debug, Clone, Copy)]
pub struct HandlerRun {
    /// The request that has caused it.
    pub request: RequestTag,
    /// The name of its step or, on any other kernel than that step's, of its [transaction](LoggedStep::transaction).
    pub owner: u64,
    /// A hash of its actor's name. Branches count as their actor.
    pub actor: u64,
    /// What it has done with that actor.
    pub uses: Uses,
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

/// All that a committed run has done, as sums of hashes. So two runs add up to one that does the work of both.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Effect {
    /// As in its [`HandlerRun`].
    pub actor: u64,
    /// What others have had of it.
    pub digest: Digest,
    /// Its changes of amounts alone.
    pub amounts: u64,
    /// Its writes and its events.
    pub stored: u64,
    /// Whether it is no handler's, but a party's share in a transfer.
    pub is_leg: bool,
    /// As in its [`HandlerRun`].
    pub owner: u64,
    /// The request that has caused it.
    pub request: RequestTag,
}

/// What a run has had to do with anything but its own actor's state.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Digest {
    /// Its argument and its result, its amounts, messages and timers, its calls and their replies.
    #[serde(with = "crank_abi::words")]
    pub dealings: u64,
    /// Where it was told that actors are, or 0. If that differs, it may reach the same end by other calls.
    pub places: u64,
}

/// A change of one actor's amount of one asset.
#[derive(Debug, Clone, Copy)]
pub struct AmountChange {
    /// The request that has caused it.
    pub request: RequestTag,
    /// As in its [`HandlerRun`].
    pub owner: u64,
    /// A hash of the actor's and the asset's names.
    pub account: u64,
    /// What it adds. A debit is negative.
    pub amount: i64,
    /// A run that is made again gives the same.
    pub name: u64,
    /// Whether its step is all there is to it. A workflow's may be held and released, or undone.
    pub is_final: bool,
    /// Whether this account has refused it.
    pub is_refused: bool,
    /// Whether that was only a [recalled](Recalled::Refusal) refusal.
    pub is_recalled: bool,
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
    /// The method. For a change of amounts with no handler, it is `#escrow`.
    pub method: String,
    /// Its argument, or the change of each asset, as CBOR.
    pub argument: Bytes,
}

impl HandlerLog {
    /// Takes all that was logged since the last call.
    pub fn take(&mut self) -> LogEntries {
        std::mem::take(&mut self.entries)
    }

    pub(crate) fn next_moment(&mut self, tick: u64) -> Moment {
        let nth = if tick == self.moment.tick { self.moment.nth + 1 } else { 0 };
        self.moment = Moment { tick, nth };
        self.moment
    }

    /// An owner's draft. Each of its cranks runs it from the beginning, so an earlier crank's is dropped.
    pub(crate) fn draft(&mut self, owner: u64, crank: DeliveryId) -> &mut Draft {
        let draft = self.drafts.entry(owner).or_default();
        if draft.crank != Some(crank) {
            let dropped_refusals = std::mem::take(&mut draft.dropped_refusals);
            *draft = Draft {
                crank: Some(crank),
                moment: self.moment,
                dropped_refusals,
                ..Draft::default()
            };
        }
        draft
    }

    /// A crank may run a handler again, and only the last time counts.
    pub(crate) fn add_run(&mut self, crank: DeliveryId, run: u64, effect: Effect) -> &mut Draft {
        let number = self.drafted;
        self.drafted += 1;
        let draft = self.draft(effect.owner, crank);
        draft.effects.retain(|it| it.0 != run);
        // A run's changes are named by counting on from its own name.
        draft.dropped_refusals.retain(|(_, (name, _))| name.wrapping_sub(run) > u32::MAX.into());
        draft.effects.push((run, effect, number));
        draft
    }

    pub(crate) fn commit(&mut self, draft: Draft) {
        self.entries.effects.extend(draft.effects.into_iter().map(|it| it.1));
        self.entries.choices.extend(draft.choices);
    }
}

impl Draft {
    /// Keeps the refusals so far for the cranks that follow, which will not make them again.
    pub fn keep_refusals(&mut self, call: CallPlace) {
        let refusals =
            self.choices.extract_if(.., |it| matches!(it.1, Recalled::Refusal | Recalled::Late(_)));
        self.dropped_refusals.extend(refusals.map(|it| (call, it)));
    }

    /// What stays of the last run if that has rolled back, and has this number or a later one. Its reply need not show that.
    pub fn mark_of_roll_back(&self, first: u64) -> Option<(u64, Effect, u64)> {
        const MARK: u64 = u64::from_le_bytes(*b"rollback");
        let &(name, run, number) = self.effects.last().filter(|it| it.2 >= first)?;
        let digest = Digest { dealings: MARK, places: 0 };
        Some((name, Effect { digest, amounts: MARK, stored: 0, is_leg: false, ..run }, number))
    }

    /// Forgets the runs of the calls whose changes are dropped.
    pub fn drop_calls(&mut self, is_dropped: impl Fn(u32) -> bool) {
        for (_, runs) in self.served.extract_if(.., |it| is_dropped(it.0)) {
            self.effects.retain(|it| !runs.contains(&it.2));
        }
    }
}

impl Moment {
    /// Later than any that a kernel gives.
    pub const LAST: Self = Self { tick: u64::MAX, nth: 0 };

    /// The first of a batch time.
    pub fn at(time: Time) -> Self {
        Self { tick: time.0.saturating_mul(1 << TICK_BITS), nth: 0 }
    }

    /// To send a message is the last thing that a kernel does before the tick that the message has.
    pub(crate) fn of_message(tick: u64) -> Self {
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
