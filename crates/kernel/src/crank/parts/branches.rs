//! Finding the nearest part of a split actor, and the steps of a combined read, which [add up the parts](crate::crank::parts::totals).
//!
//! A combined read takes three steps, which a node drives:
//!
//! 1. The actor's view asks for its branches. Its answer is [`Answer::NeedsBranches`].
//! 2. Each of those kernels but the home's answers a [`Query::Branch`](crate::Query::Branch).
//! 3. The view runs anew with their results, in a [`Query::Combine`](crate::Query::Combine). It may ask again.
//!
//! The node sees to it that all the parts are read as they were at one moment.

use std::cell::{Cell, OnceCell};
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use crank_abi::{Address, Caller, Envelope, Location, Standing, VatId, home_id};
use serde::{Deserialize, Serialize};

use crate::KernelId;
use crate::actors::ActorName;
use crate::api::rules::{CRANK_FUEL, SPLIT_VIEW_FUEL};
use crate::apps::Program;
use crate::crank::parts::books::Books;
use crate::crank::parts::totals::{OWNED, Totals};
use crate::crank::txn::reads::{Outlook, Overlay};
use crate::crank::work::Work;
use crate::escrow::{self, Heard, Status, is_predecessors};
use crate::guest::Halt;
use crate::messages::message::{Body, Lane, Letter, Manner, Message, Sender, Start};
use crate::messages::txn::{AttemptId, Dropped};
use crate::parts::rows::Rows;
use crate::parts::{ESCROW, wire};
use crate::state::State;
use crate::{Fault, Source};

/// CBOR's null, the argument whose results serve for any other.
pub(crate) const EVERYTHING: &[u8] = &[0xf6];

/// CBOR's `false`, the argument for a kernel that is asked only what it has decided.
pub(crate) const NOTHING: &[u8] = &[0xf4];

/// What a view wants to read from its actor's branches.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BranchRead {
    /// The branches are those of the kernels below this number.
    pub branches: u32,
    /// What each is to add up: one of the kernel's own views.
    pub view: String,
    /// Its argument, as CBOR.
    pub argument: Bytes,
    /// If there is a list, transactions are open at the actor, and the list has their roots. Any other kernel's result may be empty.
    pub only: Option<Vec<u32>>,
}

/// What the branches answered to a [`BranchRead`].
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BranchResults {
    /// What they were asked.
    pub read: BranchRead,
    /// Each one's result, in the order of the kernels. The home's kernel fills in its own if that is empty.
    pub results: Vec<Bytes>,
}

impl BranchRead {
    /// Whether kernels are asked only what they have decided.
    pub fn is_of_roots(&self) -> bool {
        self.argument == NOTHING
    }

    /// What a view wants that asks for this first, and has asked for more in an earlier run. The roots of that time no longer matter.
    pub fn with(&self, later: Self) -> Self {
        if later.is_of_roots() {
            return self.clone();
        }
        let is_same = self.is_of_roots() || self.argument == later.argument;
        let argument = if is_same { later.argument } else { Bytes::from_static(EVERYTHING) };
        let branches = self.branches.max(later.branches);
        let only = self.only.as_ref().or(later.only.as_ref()).map(|_| (0..branches).collect());
        Self { branches, view: later.view, argument, only }
    }

    /// Whether that kernel must be read.
    pub fn needs(&self, kernel: u32) -> bool {
        kernel < self.branches && self.only.as_ref().is_none_or(|only| only.contains(&kernel))
    }
}

/// The branches, as one run of a client's view sees them.
pub(crate) struct Branches<'a> {
    given: Option<&'a BranchResults>,
    wanted: Cell<Option<BranchRead>>,
    was_asked: Cell<bool>,
    asks_roots: bool,
    pub totals: Totals,
    pub overlay: Overlay,
    decided: OnceCell<BTreeMap<AttemptId, Dropped>>,
    fuel: u64,
}

impl<'a> Branches<'a> {
    pub fn new(given: Option<&'a BranchResults>) -> Self {
        let fuel = if given.is_some() { SPLIT_VIEW_FUEL } else { CRANK_FUEL };
        let (wanted, was_asked, totals, overlay, decided) = Default::default();
        Self { given, wanted, was_asked, asks_roots: true, totals, overlay, decided, fuel }
    }

    /// For a view that shows only the commits that have reached this kernel.
    pub fn without_roots() -> Self {
        Self { asks_roots: false, ..Self::new(None) }
    }

    pub fn asks_roots(&self) -> bool {
        self.asks_roots
    }

    /// The most that the run may spend.
    pub fn fuel(&self) -> u64 {
        self.fuel
    }

    /// Ends the run, unless the results that it asks for were given.
    pub fn read(
        &self,
        branches: u32,
        view: &str,
        argument: &[u8],
        again: bool,
    ) -> Result<(), Halt> {
        self.was_asked.set(true);
        let given = self.given.filter(|given| !again && given.read.view == view);
        let is_other =
            given.is_some_and(|it| it.read.argument != argument && it.read.argument != NOTHING);
        // A view that asks for two things would otherwise have them read in turn for ever.
        let argument = if is_other { EVERYTHING } else { argument };
        let suffices = |BranchResults { read, results }: &BranchResults| {
            read.argument == argument
                && results.len() >= branches as usize
                && (0..branches).all(|it| read.needs(it))
        };
        if branches == 0 || given.is_some_and(suffices) {
            return Ok(());
        }
        // Kernels that have been asked as roots must be asked again.
        let roots = self.given.filter(|it| it.read.only.is_some()).map(|it| it.read.branches);
        let (view, argument) = (view.into(), Bytes::copy_from_slice(argument));
        let (branches, only) = (roots.unwrap_or(branches), roots.map(|all| (0..all).collect()));
        Err(self.want(BranchRead { branches, view, argument, only }))
    }

    fn want(&self, read: BranchRead) -> Halt {
        self.wanted.set(Some(read));
        Halt::violation("other kernels must be read first")
    }

    /// Whether these kernels have said what they have decided, as far as that matters.
    pub fn has_roots(&self, state: &State, mut roots: impl Iterator<Item = KernelId>) -> bool {
        let is_given = |KernelId(root)| {
            self.given.is_some_and(|it| it.read.needs(root) && (root as usize) < it.results.len())
        };
        !self.asks_roots || roots.all(|it| it == state.id || is_given(it))
    }

    /// Ends the run, and has these kernels say what they have decided.
    pub fn want_roots(&self, state: &State, roots: impl Iterator<Item = KernelId>) -> Halt {
        let branches = state.mail.slots.kernels;
        let (argument, only) = match self.given.filter(|it| !it.read.is_of_roots()) {
            // The actor is split, and any kernel may have a part at a branch by the next time.
            Some(given) => (given.read.argument.clone(), BTreeSet::from_iter(0..branches)),
            None => (NOTHING.into(), roots.filter(|it| *it != state.id).map(|it| it.0).collect()),
        };
        let only = Some(only.into_iter().collect());
        self.want(BranchRead { branches, view: OWNED.into(), argument, only })
    }

    /// The commits of this kernel and of those that were read.
    pub fn decided(&self, state: &State) -> Result<&BTreeMap<AttemptId, Dropped>, Halt> {
        if self.decided.get().is_none() {
            let mut all = BTreeMap::from_iter(
                state.decided_for(None).into_iter().map(|it| (it.id, it.dropped.clone())),
            );
            for result in self.given.iter().flat_map(|it| &it.results) {
                let (_, outlook) = Outlook::read(result).ok_or_else(malformed_result)?;
                all.extend(outlook.decided.into_iter().map(|it| (it.id, it.dropped)));
            }
            _ = self.decided.set(all);
        }
        Ok(self.decided.get().expect("it was just set"))
    }

    /// Ends the run, since the results that were given cannot be of one moment.
    pub fn read_again(&self, branches: u32, view: &str, argument: &[u8]) -> Halt {
        let halt = self.read(branches, view, argument, true).err();
        halt.unwrap_or_else(|| Halt::violation("an actor that is whole owns a negative amount"))
    }

    pub fn result(&self, branch: u32) -> Result<&[u8], Halt> {
        let result = self.given.and_then(|given| given.results.get(branch as usize));
        Ok(result.ok_or_else(|| Halt::violation("that branch was not read"))?)
    }

    /// What the run was ended for, if it was.
    pub fn into_wanted(self) -> Option<BranchRead> {
        self.wanted.into_inner()
    }
}

impl State {
    /// Where an actor's nearest part is, and that part's vat. A branch is there while it has a status.
    /// It is not there for a sender whose messages are written for code without an escrow, or if `may_use_branch` says so of the home's vat.
    pub fn nearest(
        &self,
        sender: &Program,
        actor: Address<'_>,
        may_use_branch: impl FnOnce(VatId) -> bool,
    ) -> (Location, Option<VatId>) {
        let Some(rule) = self.apps.vat_rule(actor.actor_type) else {
            return (Location::Absent, None);
        };
        let vat = rule.vat_of(actor.id);
        if let Some(branch) = self.actors.branch(actor, self.id.0)
            && self.apps.addressee(sender, actor).is_some_and(|it| it.has_escrow(actor.actor_type))
            && Rows::new(&self.actors, &branch).has_status()
            && may_use_branch(vat)
        {
            return (Location::Branch(self.id.0), Some(branch.vat()));
        }
        let location = match self.mail.slots.owner(vat) == self.id {
            false => Location::Elsewhere,
            true if self.actors.exists(&ActorName::new(vat, actor)) => Location::Here,
            true => Location::Absent,
        };
        (location, Some(vat))
    }

    /// The status of a part on this kernel, if it has one.
    pub fn escrow_status(&self, part: Address<'_>) -> Result<Option<Status>, Fault> {
        let Some(vat) = self.apps.vat_of(part) else { return Ok(None) };
        Rows::new(&self.actors, &ActorName::new(vat, part)).status()
    }

    /// Whether an actor's type has an escrow, in any module that is kept.
    pub fn has_escrow(&self, actor: Address<'_>) -> bool {
        self.apps.with_escrow(actor.actor_type).is_some()
    }

    /// Code without an escrow cannot see an actor's amounts, branches or holds, so it may not drop them.
    pub fn check_destroy(&self, actor: Address<'_>) -> Result<(), Halt> {
        let books = Books::open(self, actor, 0)?;
        if books.status().has_split() || books.status().holds() != 0 || books.owns_any()? {
            return Err(Halt::violation(
                "this version of the app has no escrow, so it cannot destroy an actor that has \
                 ever split, or has amounts or an open hold; use a version with `split`",
            ));
        }
        Ok(())
    }

    /// Such a message, unless the type has no escrow.
    pub(super) fn message_to_part(
        &self,
        to: Address<'_>,
        message: &escrow::Message,
        source: Source,
        work: &mut Work,
    ) -> Option<Message> {
        let vat = self.apps.vat_of(to).filter(|_| self.has_escrow(to))?;
        let envelope = Envelope { to, method: ESCROW, argument: &wire::write(message) };
        let start = Start::new(Caller::Actor(to), envelope, Manner::OneWay);
        let letter = Letter { source, body: Body::Start(start) };
        Some(Message::new(Lane { to: vat, from: Sender::Clock }, &letter, &mut work.scratch))
    }
}

/// What a part knows of its actor.
pub(crate) fn standing(rows: Rows<'_>, id: &str) -> Result<Standing, Fault> {
    if home_id(id) != id {
        let Heard { split, ended } = rows.heard()?;
        let is_destroyed = is_predecessors(split, ended);
        return Ok(Standing { is_destroyed, is_split: true, has_holds: false });
    }
    let status = rows.status()?.unwrap_or_default();
    Ok(Standing {
        is_destroyed: false,
        is_split: status.branches() > 0,
        has_holds: status.holds() != 0,
    })
}

/// Why an id that comes from outside the runtime may not be used, if it is a branch's.
#[inline(always)]
pub(crate) fn refuse_branch(Address { actor_type, id }: Address<'_>) -> Option<String> {
    let home = home_id(id);
    (home.len() != id.len()).then(|| {
        std::hint::cold_path();
        format!("{actor_type}/{id} is the name of a branch; address {actor_type}/{home} instead")
    })
}

pub(crate) fn malformed_result() -> Halt {
    Halt::violation("a branch's result is malformed")
}
