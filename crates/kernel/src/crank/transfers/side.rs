//! The task that is one escrow's side of a transfer. It lasts until its coordinator says `Commit` or `Abort`, unless it refuses for good.

use crank_abi::{Address, Caller, Envelope, Failure, FailureKind, home_id, write_amount};

use super::failure::out_of_step;
use crate::apps::Program;
use crate::crank::parts::asks::Part;
use crate::crank::parts::delivery::Try;
use crate::crank::writer::Writer;
use crate::escrow::{
    Aim, Birth, Change, Decision, Message, Order, Proposal, Refusal, Ruling, Store, Vote,
    borrow_all, is_predecessors, note_undo,
};
use crate::guest::Halt;
use crate::messages::message::{Manner, Stamp};
use crate::parts::claims::Stage;
use crate::parts::{ESCROW, wire};
use crate::tasks::task::{Purpose, Wait};

impl Proposal {
    /// What it goes by in lines, unless it passes them.
    pub(super) fn birth_in_line(&self) -> Option<Birth> {
        self.has_deadline.then_some(self.birth)
    }
}

impl Part<'_, '_, '_> {
    /// Takes one step, and gives the side's last word if it has ended.
    pub fn take_side(
        &mut self,
        proposal: &Proposal,
        this: Try<'_>,
    ) -> Result<Option<Ruling>, Halt> {
        let (changes, birth) = (&borrow_all(&proposal.changes), proposal.birth_in_line());
        match this.first.and_then(|_| wire::read_ruling(this.result)) {
            // Only in a line does it sleep with a vote open.
            None if !self.store().writer().task.calls.is_empty() => {
                if let Some(asset) = self.side(changes, birth).sleeps_for() {
                    return self.sleep_in_line((changes, birth), asset, this).map(|()| None);
                }
                self.side(changes, birth).wake_others();
                let vote = Vote::WokenAt(self.store().now_ms());
                self.vote(proposal, vote, this)
            }
            None | Some(Ruling::Order(Order::Try)) => self.try_side(proposal, changes, this),
            Some(Ruling::Order(Order::Release)) => {
                self.take_hold().inspect(|recovery| self.side(changes, birth).release(*recovery));
                self.vote(proposal, Vote::Ready, this)
            }
            Some(order) => {
                let (commits, hold) = (order == Ruling::Order(Order::Commit), self.take_hold());
                if let Some(recovery) = hold.filter(|_| !(commits && proposal.aim == Aim::Hold)) {
                    self.home().end_hold(changes, commits, recovery);
                }
                self.side(changes, birth).leave_lines();
                if !commits {
                    return Ok(Some(Ruling::Done));
                }
                let recovery = hold.ok_or_else(|| Halt::Failure(out_of_step()))?;
                self.store().writer().crank.work.effects.undos.note_escrow_change(true, None);
                Ok(Some(Ruling::Made(recovery)))
            }
        }
    }

    fn try_side(
        &mut self,
        proposal: &Proposal,
        changes: &[Change<'_>],
        this: Try<'_>,
    ) -> Result<Option<Ruling>, Halt> {
        let birth = proposal.birth_in_line();
        let Writer { crank, program, actor, .. } = self.store().writer();
        if let (Aim::Move, None, Caller::Actor(mover)) =
            (proposal.aim, this.first, this.start.caller)
        {
            let active = crank.state.apps.active_for(actor.actor_type);
            check_consent(active.unwrap_or(program), mover, *actor)?;
        }
        if self.is_gone(proposal, this)? {
            return Ok(Some(self.refuse_side(changes, birth, None)));
        }
        let waited_ms = this.waited_ms(self.store().now_ms());
        let vote = match self.side(changes, birth).attempt(waited_ms) {
            Decision::Done => {
                let (mut list, recovery) = (Vec::new(), self.home().recovery());
                changes.iter().for_each(|(asset, change)| write_amount(&mut list, asset, *change));
                self.claims().add_hold(&list, recovery);
                Vote::Held
            }
            Decision::Refused(Refusal::Short(asset)) if birth.is_some() => {
                self.sleep_in_line((changes, birth), asset, this)?;
                Vote::Short(asset.into())
            }
            Decision::Refused(refusal) => {
                return Ok(Some(self.refuse_side(changes, birth, Some(refusal.into_owned()))));
            }
            Decision::Wait(change) => {
                return self.wait(change, Purpose::EscrowChange).map(|_| None);
            }
        };
        // A `destroy` must now be remembered.
        note_undo(self.store());
        self.vote(proposal, vote, this)
    }

    /// Sleeps until its turn comes for the asset that it is short of, or until the home knows more about its others.
    fn sleep_in_line(
        &mut self,
        (changes, birth): (&[Change<'_>], Option<Birth>),
        asset: &str,
        this: Try<'_>,
    ) -> Result<(), Halt> {
        let waited_ms = this.waited_ms(self.store().now_ms());
        let others = self.side(changes, birth).reserve_others(asset, waited_ms);
        let writer = self.store().writer();
        let sleep = writer.open_call((Wait::Sleep, Purpose::Plain), Stamp::default(), None)?;
        if let Decision::Wait(change) = others {
            self.store().add_waiter(change, sleep);
        }
        self.side(changes, birth).join_line(asset);
        Ok(())
    }

    /// Whether the actor that was meant does not exist.
    fn is_gone(&mut self, proposal: &Proposal, this: Try<'_>) -> Result<bool, Halt> {
        let ended = self.store().status().unwrap_or_default().ended();

        Ok(this.first.is_some_and(|(_, then)| then != ended)
            || proposal.known_by.is_some_and(|number| is_predecessors(number, ended))
            || !self.exists()?)
    }

    fn refuse_side(
        &mut self,
        changes: &[Change<'_>],
        birth: Option<Birth>,
        refusal: Option<Refusal>,
    ) -> Ruling {
        self.side(changes, birth).leave_lines();
        let Address { actor_type, id } = self.store().writer().actor;
        Ruling::RefusedBy { actor_type: actor_type.into(), id: id.into(), refusal }
    }

    /// Takes its hold from its task, and gives the recovery under which that counts.
    fn take_hold(&mut self) -> Option<u64> {
        let claim = self.claims().take(|_| true)?;
        if let Stage::Held { recovery, .. } = claim.stage { Some(recovery) } else { None }
    }

    fn vote(
        &mut self,
        proposal: &Proposal,
        vote: Vote,
        this: Try<'_>,
    ) -> Result<Option<Ruling>, Halt> {
        let (&Proposal { birth, side, .. }, writer) = (proposal, self.store().writer());
        let Caller::Actor(to) = this.start.caller else {
            return Err(Halt::violation("a side has no coordinator"));
        };
        let argument = &writer.write_message(&Message::Vote { birth, side, vote });
        let envelope = Envelope { to, method: ESCROW, argument };
        match writer.task.calls.is_empty() {
            true => _ = writer.call(envelope, Purpose::Plain, None)?,
            false => writer.send(envelope, Manner::OneWay),
        }
        Ok(None)
    }
}

/// Fails unless a module lets one actor move another's amounts. Its manifest can name only the types of its own app.
pub(in crate::crank) fn check_consent(
    program: &Program,
    mover: Address<'_>,
    party: Address<'_>,
) -> Result<(), Halt> {
    let (name, by) = (party.actor_type, mover.actor_type);
    let is_own = (by, home_id(mover.id)) == (name, party.id);
    let why = match program.manifest.actor_type(name) {
        None => "it is no type of this app".to_owned(),
        Some(it) if it.escrow.is_none() => "it has no escrow".to_owned(),
        Some(it) if is_own || it.moved_by.iter().any(|it| it == by) => return Ok(()),
        Some(_) => format!("its `moved_by` does not list `{by}`"),
    };
    let words = format!("a `{by}` may not move the amounts of a `{name}`: {why}");
    Err(Halt::Failure(Failure::new(FailureKind::Violation, words)))
}
