//! What the kernel does for split actors: it finds the nearest part, and runs the steps of a combined read.
//! It also [adds up the parts](crate::escrow::totals).
//!
//! All else is ordinary messages between ordinary actors, which the SDK's escrow library sends.
//!
//! A combined read takes three steps, which a node drives:
//!
//! 1. The actor's view asks for its branches. Its answer is [`Answer::NeedsBranches`].
//! 2. Each of those kernels but the home's answers a [`Query::Branch`](crate::Query::Branch).
//! 3. The view runs anew with their results, in a [`Query::Combine`](crate::Query::Combine). It may ask again.
//!
//! The node sees to it that all the parts are read as they were at one moment.

use std::cell::Cell;

use bytes::Bytes;
use crank_abi::{Address, Caller, Envelope, Location, VatId, branch_id, home_id};
use minicbor::Decoder;
use serde::{Deserialize, Serialize};

use crate::actors::{ActorName, Place};
use crate::api::rules::{CRANK_FUEL, SPLIT_VIEW_FUEL};
use crate::apps::Program;
use crate::apps::shape::unmark;
use crate::crank::reader::Halt;
use crate::crank::work::Work;
use crate::escrow::books::Books;
use crate::escrow::sums::Split;
use crate::escrow::totals::Totals;
use crate::queue::message::{Body, Lane, Letter, Manner, Message, Sender, Start};
use crate::state::State;
use crate::{Answer, Attempt, Fault, Invocation, Source};

/// CBOR's null, the argument whose results serve for any other.
pub(crate) const EVERYTHING: &[u8] = &[0xf6];
/// The escrow library's method and view, the map and key of a part's status, and the maps of what merges have moved
/// and of how much the names of those assets take.
pub(crate) const ESCROW: &str = "escrow";
pub(crate) const ESCROW_VIEW: &str = "escrow_part";
pub(crate) const STATUS: (&str, &[u8]) = ("escrow_status", &[0]);
pub(crate) const MOVED: &str = "escrow_moved";
const NAMES: &str = "escrow_names";
/// The kernel reads a status, and what a branch has heard, for no fuel of their own. So it reads no longer row than this.
pub(crate) const STATUS_BYTES_MAX: usize = 512;

/// What a view wants to read from its actor's branches.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BranchRead {
    /// The branches are those of the kernels below this number.
    pub branches: u32,
    /// What each is to add up: one of the kernel's own views.
    pub view: String,
    /// Its argument, as CBOR.
    pub argument: Bytes,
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
    /// Whether its results serve for another read too.
    pub fn covers(&self, other: &Self) -> bool {
        self.view == other.view
            && (self.argument == other.argument || self.argument == EVERYTHING)
            && self.branches >= other.branches
    }
}

/// The branches, as one run of a client's view sees them.
pub(crate) struct Branches<'a> {
    given: Option<&'a BranchResults>,
    wanted: Cell<Option<BranchRead>>,
    was_asked: Cell<bool>,
    pub totals: Totals,
    fuel: u64,
}

impl<'a> Branches<'a> {
    pub fn new(given: Option<&'a BranchResults>) -> Self {
        let fuel = if given.is_some() { SPLIT_VIEW_FUEL } else { CRANK_FUEL };
        let (wanted, was_asked, totals) = Default::default();
        Self { given, wanted, was_asked, totals, fuel }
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
        let is_other = given.is_some_and(|given| given.read.argument != argument);
        // A view that asks for two things would otherwise have them read in turn for ever.
        let argument = if is_other { EVERYTHING } else { argument };
        let suffices = |BranchResults { read, results }: &BranchResults| {
            read.argument == argument && results.len() >= branches as usize
        };
        if branches == 0 || given.is_some_and(suffices) {
            return Ok(());
        }
        let (view, argument) = (view.into(), Bytes::copy_from_slice(argument));
        self.wanted.set(Some(BranchRead { branches, view, argument }));
        Err(Halt::violation("the branches must be read first"))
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

    /// Whether the view has used the actor's totals.
    pub fn was_asked(&self) -> bool {
        self.was_asked.get()
    }

    /// What the run was ended for, if it was.
    pub fn into_wanted(self) -> Option<BranchRead> {
        self.wanted.into_inner()
    }
}

impl State {
    /// Where an actor's nearest part is, and that part's vat. A branch is there while it has a status, until it is to recover.
    /// It is not there for a sender whose messages are written for code without an escrow.
    pub fn nearest(&self, sender: &Program, actor: Address<'_>) -> (Location, Option<VatId>) {
        let Some(rule) = self.apps.vat_rule(actor.actor_type) else {
            return (Location::Absent, None);
        };
        let name = |vat, id: &str| ActorName::new(vat, Address { id, ..actor });
        if self.actors.may_have_branch(actor)
            && self.apps.addressee(sender, actor).is_some_and(|it| it.has_escrow(actor.actor_type))
        {
            let branch = branch_id(actor.id, self.id.0);
            let vat = rule.vat_of(&branch);
            if !matches!(self.actors.row(&name(vat, &branch), STATUS.0, STATUS.1), Ok(None))
                && !self.is_to_recover(Address { id: &branch, ..actor })
            {
                return (Location::Branch(self.id.0), Some(vat));
            }
        }
        let vat = rule.vat_of(actor.id);
        let location = match self.mail.slots.owner(vat) == self.id {
            false => Location::Elsewhere,
            true if self.actors.exists(&name(vat, actor.id)) => Location::Here,
            true => Location::Absent,
        };
        (location, Some(vat))
    }

    /// Whether a branch may be open only because this kernel has lost its merge. Its actor may have been destroyed since,
    /// and the timers that it would set for a successor would be dropped.
    fn is_to_recover(&self, branch: Address<'_>) -> bool {
        let has_heard = || matches!(self.escrow_status(branch), Ok(Some(it)) if it.is_recovering);
        !self.eras.recoveries.is_empty()
            && (has_heard() || matches!(self.has_yet_to_hear_of_loss(branch), Ok(true)))
    }

    /// Whether this is the escrow's one-way message from one part of an actor to another, or to itself.
    ///
    /// It may carry rights or accounts that its sender no longer has, and later ones rely on it. So it must
    /// never become a dead letter, and is [held back](crate::apps::upgrade) if its delivery fails.
    #[cold]
    pub fn is_between_parts(&self, start: Start<'_>) -> bool {
        let Start { caller, envelope, manner, written_for, .. } = start;
        let (Caller::Actor(from), Manner::OneWay, to) = (caller, manner, envelope.to) else {
            return false;
        };
        envelope.method == ESCROW
            && (from.actor_type, home_id(from.id)) == (to.actor_type, home_id(to.id))
            && self.apps.resolve_for(written_for, None, to, ESCROW_VIEW).is_ok()
    }

    /// The status of a part on this kernel, if it has one.
    pub fn escrow_status(&self, part: Address<'_>) -> Result<Option<Status>, Fault> {
        let Some(vat) = self.apps.vat_of(part) else { return Ok(None) };
        let row = self.actors.row(&ActorName::new(vat, part), STATUS.0, STATUS.1)?;
        Ok(row.map(|row| Status::read(unmark(row).1, self.mail.slots.kernels)))
    }

    /// Whether an actor's type has an escrow, in any release that is kept.
    pub fn has_escrow(&self, actor: Address<'_>) -> bool {
        self.apps.resolve(None, actor, ESCROW_VIEW).is_ok()
    }

    /// Only the escrow library can end an actor that has split or has a hold, so that nothing of it reaches a successor.
    /// Other code cannot see the amounts either, so it may not drop them.
    pub fn check_destroy(&self, program: &Program, actor: Address<'_>) -> Result<(), Halt> {
        if program.has_escrow(actor.actor_type) {
            return Ok(());
        }
        let books = Books::open(self, actor, 0)?;
        if books.status.has_split() || books.status.holds != 0 || books.owns_any()? {
            return Err(Halt::violation(
                "this version of the app has no escrow, so it cannot destroy an actor that has \
                 ever split, or has amounts or an open hold; use a version with `split`",
            ));
        }
        Ok(())
    }

    /// Whether a call is of the method that the parts of an actor keep for each other.
    pub fn is_escrows_own(&self, call: &Invocation) -> bool {
        call.method == ESCROW && self.has_escrow(call.actor.address())
    }

    /// Sends one of the escrow library's messages to a part on this kernel, in that part's own name, ahead of all that waits for its vat.
    pub fn tell_part(&mut self, to: Address<'_>, argument: &[u8], at: Attempt, work: &mut Work) {
        if let Some(message) = self.message_to_part(to, argument, Source::Request(at), work) {
            self.mail
                .post(Message { lane: Lane { from: Sender::Kernel, ..message.lane }, ..message });
        }
    }

    /// Such a message, unless the type has no escrow.
    pub fn message_to_part(
        &self,
        to: Address<'_>,
        argument: &[u8],
        source: Source,
        work: &mut Work,
    ) -> Option<Message> {
        let target = self.apps.resolve(None, to, ESCROW).ok()?;
        let envelope = Envelope { to, method: ESCROW, argument };
        let start = Start::new(Caller::Actor(to), envelope, Manner::OneWay);
        let letter = Letter { source, body: Body::Start(start) };
        let lane = Lane { to: target.vat, from: Sender::Clock };
        Some(Message::new(lane, &letter, &mut work.scratch))
    }

    /// Runs a view for a client with the results of the branches, after it has read the one on this kernel.
    pub fn combine(
        &self,
        principal: &str,
        envelope: Envelope<'_>,
        given: &BranchResults,
        fuel: &mut u64,
    ) -> Result<Answer, Fault> {
        let mut given = given.clone();
        if let Some(own) = given.results.get_mut(self.id.0 as usize).filter(|it| it.is_empty()) {
            let BranchRead { view, argument, .. } = &given.read;
            match self.view_branch(Envelope { method: view, argument, ..envelope }, fuel)? {
                Answer::Branch(result) => *own = result,
                failed => return Ok(failed),
            }
        }
        self.view(principal, envelope, Some(&given), fuel)
    }
}

/// What the kernel needs of the status that the escrow library keeps at a part.
#[derive(Default)]
pub(crate) struct Status {
    /// The branches are on the kernels below this number.
    pub branches: u32,
    /// The number of the last split, and of the last before a `destroy`.
    pub generation: u64,
    pub ended: u64,
    /// How many pages of accounts the closing branch has sent, or how many of those have come.
    pub pages: u32,
    pub holds: i64,
    /// Whether it waits for answers from other kernels, as it does before it splits by itself.
    pub is_waiting: bool,
    pub is_recovering: bool,
}

impl Status {
    /// One that cannot be read may have a branch anywhere.
    pub fn read(row: &[u8], kernels: u32) -> Self {
        let members = || {
            (row.len() <= STATUS_BYTES_MAX).then_some(())?;
            let (mut row, mut status) = (Decoder::new(row), Self::default());
            for _ in 0..row.map().ok()?? {
                match row.str().ok()? {
                    "branches" => status.branches = row.u32().ok()?.min(kernels),
                    "generation" => status.generation = row.u64().ok()?,
                    "ended" => status.ended = row.u64().ok()?,
                    "pages" => status.pages = row.u32().ok()?,
                    "holds" => status.holds = row.i64().ok()?,
                    "awaited_counts" => status.is_waiting = row.u32().ok()? > 0,
                    "stage" => status.is_recovering = row.str().ok()? == "recovering",
                    _ => row.skip().ok()?,
                }
            }
            Some(status)
        };
        members().unwrap_or(Self { branches: kernels, ..Self::default() })
    }

    pub fn split(&self) -> Split {
        Split { generation: self.generation, branches: self.branches, pages: self.pages }
    }

    pub fn has_split(&self) -> bool {
        self.branches > 0 || self.generation > 0
    }
}

/// Whether `destroy` leaves this row of an actor with an escrow. Both ends of a merge must keep their count of it.
pub(crate) fn outlives_its_actor(place: &Place) -> bool {
    matches!(place, Place::Row(row) if [MOVED, NAMES].map(str::as_bytes).contains(&row.map_and_key().0))
}

/// Why an id that comes from outside the runtime may not be used, if it is a branch's.
pub(crate) fn refuse_branch(Address { actor_type, id }: Address<'_>) -> Option<String> {
    let home = home_id(id);
    (home.len() != id.len()).then(|| {
        format!("{actor_type}/{id} is the name of a branch; address {actor_type}/{home} instead")
    })
}
