//! Amounts that an actor owns, kept so that the actor can split into branches when it is hot.
//!
//! Each asset is a whole number from 0 to 2^63 - 1. The *home* is the actor itself. While it is split it has
//! a *branch* on every kernel, and has given each the right to spend some of every asset. A branch that has
//! the rights to a change makes it at once. Any other change goes to the home, which recalls the branches'
//! rights if it must, and refuses only what the actor as a whole cannot afford.
//!
//! The kernel keeps the amounts, and this file only asks it. `docs/guide/splitting.md` is the guide.

use std::collections::BTreeMap;
use std::marker::PhantomData;

use crank_abi::{
    Ask, CallId, ChangeKind, EscrowAsk, FailureKind, HoldEnd, HoldId, Progress, Standing,
    amount_head, parse_branch_id, write_amount,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::bytes::append;
use crate::question::{Question, Tag};
use crate::task::Reply;
use crate::told::Told;
use crate::{Actor, Error, Result, crank, host, transaction};

/// The first bytes of the usual questions to the escrow, and of its usual answers.
const CHANGE: u64 = 0;
const END_HOLD: u64 = 1;
const STANDING: u64 = 3;
const DONE: u8 = 0;
const HELD: u8 = 1;

/// A type of actor that has an [`Escrow`]. `#[actor(split)]` implements it.
#[diagnostic::on_unimplemented(
    message = "`{Self}` has no escrow",
    note = "write `#[crankworks::actor(split)]` on its `impl` block"
)]
pub trait Splits: Actor {
    /// One of these actors splits when it makes more changes a second than this.
    const SPLIT_ABOVE: u64;
}

/// The assets of the running actor, wherever they are kept. [`Context::escrow`](crate::Context::escrow) gives it.
pub struct Escrow<A>(PhantomData<fn() -> A>);

/// An escrow whose changes wait for funds. [`Escrow::until`] gives it.
#[must_use = "it does nothing until it is given changes"]
pub struct Until<A> {
    deadline_ms: u64,
    actor: PhantomData<fn() -> A>,
}

/// What some changes need, set aside so that they cannot fail.
///
/// End it in the same handler. If the handler ends or fails first, the hold stays and the task is listed as stalled.
#[must_use = "a hold stays until it is committed or released"]
pub struct Hold<A> {
    id: HoldId,
    actor: PhantomData<fn() -> A>,
}

/// Why changes cannot be made. It is exact: the actor as a whole lacks it, counting what holds have set aside.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    /// There is too little of this asset.
    Short(String),
    /// This asset would pass 2^63 - 1.
    Overflow(String),
}

/// All that an actor owns, with what is held included.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Totals {
    /// By asset. Amounts of zero are left out.
    pub amounts: BTreeMap<String, u64>,
    /// How many holds are open.
    pub holds: u64,
}

impl Totals {
    /// The amount of one asset.
    pub fn of(&self, asset: &str) -> u64 {
        self.amounts.get(asset).copied().unwrap_or(0)
    }
}

/// # Changing amounts
///
/// Each change names an asset, and how much to add to it or, if negative, to take. All of them are made or none.
/// These wait only if this part of the actor lacks the rights. A refusal has no effect that would need an undo.
impl<A: Splits> Escrow<A> {
    /// Makes the changes: `ctx.escrow().apply([("stock", -1), ("sold", 1)]).await?`.
    ///
    /// In a transaction they commit with it. Should a workflow fail after they have committed, it stalls.
    pub async fn apply<N: Into<String>>(
        self,
        changes: impl IntoIterator<Item = (N, i64)>,
    ) -> Result<(), Refusal> {
        match change(ChangeKind::Apply, changes) {
            Stage::Done(_) => Ok(()),
            // The future of a transaction would otherwise have to be set up and dropped for this too.
            stage => Box::pin(stage.finish()).await.map(drop),
        }
    }

    /// Makes the changes, and has them taken back should this handler or one of its callers fail.
    ///
    /// Others can spend what this adds. If the actor can then no longer afford the undo, the request stalls.
    pub async fn apply_undoable<N: Into<String>>(
        self,
        changes: impl IntoIterator<Item = (N, i64)>,
    ) -> Result<(), Refusal> {
        change(ChangeKind::ApplyUndoable, changes).finish().await.map(drop)
    }

    /// In a workflow, sets aside all that the changes need, so that they can be made later whatever happens meanwhile.
    pub async fn hold<N: Into<String>>(
        self,
        changes: impl IntoIterator<Item = (N, i64)>,
    ) -> Result<Hold<A>, Refusal> {
        transaction::require_workflow("hold amounts");
        let id = change(ChangeKind::Hold, changes).finish().await?;
        Ok(Hold { id, actor: PhantomData })
    }

    /// Has a change wait for what it lacks, behind older ones that do, until the batch time reaches the deadline:
    /// `ctx.escrow().until(ctx.now_ms() + 5000).apply([("cash", -100)]).await?`. It is then refused as usual.
    ///
    /// A transaction that waits drops its changes, and runs again when it is woken.
    pub fn until(self, deadline_ms: u64) -> Until<A> {
        Until { deadline_ms, actor: PhantomData }
    }

    /// Adds to assets without ever waiting, which is how a constructor gives an actor its first.
    ///
    /// It adds all of them or none, and works only at the home. While the actor is split, it may fail above 3 x 2^61.
    pub fn deposit<N: AsRef<str>>(self, amounts: impl IntoIterator<Item = (N, u64)>) -> Result<()> {
        let mut list = Vec::new();
        for (asset, amount) in amounts {
            write_amount(&mut list, asset.as_ref(), amount.cast_signed());
        }
        ask_home(EscrowAsk::Deposit(&list)).map(drop)
    }
}

impl<A: Splits> Until<A> {
    /// Like [`Escrow::apply`].
    pub async fn apply<N: Into<String>>(
        self,
        changes: impl IntoIterator<Item = (N, i64)>,
    ) -> Result<(), Refusal> {
        self.change(ChangeKind::Apply, changes).finish().await.map(drop)
    }

    /// Like [`Escrow::apply_undoable`].
    pub async fn apply_undoable<N: Into<String>>(
        self,
        changes: impl IntoIterator<Item = (N, i64)>,
    ) -> Result<(), Refusal> {
        self.change(ChangeKind::ApplyUndoable, changes).finish().await.map(drop)
    }

    /// Like [`Escrow::hold`].
    pub async fn hold<N: Into<String>>(
        self,
        changes: impl IntoIterator<Item = (N, i64)>,
    ) -> Result<Hold<A>, Refusal> {
        transaction::require_workflow("hold amounts");
        let id = self.change(ChangeKind::Hold, changes).finish().await?;
        Ok(Hold { id, actor: PhantomData })
    }

    fn change<N: Into<String>>(
        self,
        kind: ChangeKind,
        changes: impl IntoIterator<Item = (N, i64)>,
    ) -> Stage {
        let mut list = Vec::new();
        changes.into_iter().for_each(|(asset, it)| write_amount(&mut list, &asset.into(), it));
        let ask = EscrowAsk::ChangeUntil(kind, self.deadline_ms, &list);
        Stage::read_rare(&host::ask(&Ask::Escrow(ask)))
    }
}

/// # Reading amounts
///
/// These work only in a view that a client reads, since they may need every kernel. They show what the actor as
/// a whole owned at one moment during the read.
impl<A: Splits> Escrow<A> {
    /// How much the actor owns of one asset.
    pub fn total(self, asset: &str) -> u64 {
        host::parse(&host::ask(&Ask::Escrow(EscrowAsk::Total(asset))))
    }

    /// How much it owns of each. This reads every account of every branch.
    pub fn totals(self) -> Totals {
        let mut amounts = Vec::new();
        loop {
            let answer = host::ask(&Ask::Escrow(EscrowAsk::Totals(amounts.len() as u32)));
            let page: crank_abi::Totals<'_> = host::parse(&answer);
            amounts.extend(page.amounts.iter().map(|(asset, amount)| ((*asset).into(), *amount)));
            if !page.more {
                return Totals { amounts: amounts.into_iter().collect(), holds: page.holds };
            }
        }
    }
}

/// # Splitting and merging by hand
impl<A: Splits> Escrow<A> {
    /// Whether the actor has branches.
    pub fn is_split(self) -> bool {
        standing().is_split
    }

    /// Splits the actor, which then stays split until [`merge`](Self::merge), however quiet it is.
    pub fn split(self) -> Result<()> {
        ask_home(EscrowAsk::Split).map(drop)
    }

    /// In a workflow, merges the branches into the home, and waits until they are gone. If it is still hot it splits again.
    pub async fn merge(self) -> Result<()> {
        transaction::require_workflow("wait for a merge");
        Ok(ask_home(EscrowAsk::Merge)?.finish().await.map(drop)?)
    }
}

impl<A: Splits> Escrow<A> {
    pub(crate) fn new() -> Self {
        Self(PhantomData)
    }
}

impl<A> Clone for Escrow<A> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<A> Copy for Escrow<A> {}

impl<A: Splits> Hold<A> {
    /// Makes the changes. Should the request fail after this crank, it stalls.
    pub async fn commit(self) {
        _ = end_hold(self.id, HoldEnd::Commit).finish().await;
    }

    /// Makes the changes, and has them taken back should this handler or one of its callers fail.
    pub async fn commit_undoable(self) {
        _ = end_hold(self.id, HoldEnd::CommitUndoable).finish().await;
    }

    /// Frees what was set aside, which leaves nothing to undo.
    pub async fn release(self) {
        _ = end_hold(self.id, HoldEnd::Release).finish().await;
    }
}

impl std::fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Short(asset) => write!(formatter, "there is too little {asset}"),
            Self::Overflow(asset) => write!(formatter, "{asset} would overflow"),
        }
    }
}

impl std::error::Error for Refusal {}

/// How far the kernel has come with a question.
enum Stage {
    /// The id means nothing unless a hold was asked for.
    Done(HoldId),
    Refused(Refusal),
    Waiting(CallId),
}

impl Stage {
    #[inline(always)]
    fn read(answer: &mut Told<'_>) -> Self {
        match *answer.0 {
            [DONE] => Self::Done(HoldId(0)),
            [HELD, id] => Self::Done(HoldId(id.into())),
            _ => Self::read_rare(answer.0),
        }
    }

    #[inline(never)]
    fn read_rare(answer: &[u8]) -> Self {
        match host::parse(answer) {
            Progress::Done => Self::Done(HoldId(0)),
            Progress::Held(id) => Self::Done(id),
            Progress::Wait(call) => Self::Waiting(call),
            Progress::Short(asset) => Self::Refused(Refusal::Short(asset.into())),
            Progress::Overflow(asset) => Self::Refused(Refusal::Overflow(asset.into())),
            Progress::Objection(why) => host::fail(FailureKind::Error, why),
            Progress::PartyShort(..)
            | Progress::PartyOverflow(..)
            | Progress::PartyAbsent(_)
            | Progress::Late(_) => unreachable!("only a transfer has parties"),
        }
    }

    /// Waits for as long as the kernel says.
    async fn finish(mut self) -> Result<HoldId, Refusal> {
        loop {
            let call = match self {
                Self::Done(id) => return Ok(id),
                Self::Refused(refusal) => return Err(refusal),
                Self::Waiting(call) => call,
            };
            // No handler may go on after a failure of this call, since it could not know what became of its changes.
            if let Err(error) = Reply::expect(call).await {
                host::fail(FailureKind::Error, error.message());
            }
            self = Self::read_rare(&host::ask(&Ask::Escrow(EscrowAsk::Resume(call))));
        }
    }
}

/// The list is made first, since the app's iterator may ask questions of its own.
#[inline(always)]
fn change<N: Into<String>>(kind: ChangeKind, changes: impl IntoIterator<Item = (N, i64)>) -> Stage {
    let mut question = Question::new(Tag::Escrow);
    question.number(CHANGE);
    question.number(kind as u64);
    question.measured(
        #[inline(always)]
        |list| {
            for (asset, change) in changes {
                let asset: String = asset.into();
                append(list, &amount_head(&asset, change), asset.as_bytes());
            }
        },
    );
    question.ask(Stage::read)
}

#[inline(always)]
fn end_hold(id: HoldId, end: HoldEnd) -> Stage {
    let mut question = Question::new(Tag::Escrow);
    question.number(END_HOLD);
    question.number(id.0.into());
    question.number(end as u64);
    question.ask(Stage::read)
}

/// Asks for what only a home can do.
fn ask_home(ask: EscrowAsk<'_>) -> Result<Stage> {
    let answer = host::ask(&Ask::Escrow(ask));
    if let Progress::Objection(why) = host::parse(&answer) {
        return Err(Error::new(why));
    }
    match Stage::read_rare(&answer) {
        Stage::Refused(refusal) => Err(Error::new(refusal.to_string())),
        stage => Ok(stage),
    }
}

/// What the running part knows of its actor.
pub(crate) fn standing() -> Standing {
    let mut question = Question::new(Tag::Escrow);
    question.number(STANDING);
    question.ask(|answer| {
        let [is_destroyed, is_split, has_holds] = [0, 1, 2].map(|at| answer.0[at] != 0);
        Standing { is_destroyed, is_split, has_holds }
    })
}

/// The number of the branch that is running, unless this is the home.
pub(crate) fn branch_number() -> Option<u32> {
    parse_branch_id(crank::with(|crank| crank.id)).map(|(_, number)| number)
}
