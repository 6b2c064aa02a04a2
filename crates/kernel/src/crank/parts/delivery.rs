//! Delivering a message from one part of an actor to another. No guest runs, but it is a crank like any other: it has a
//! task, which may wait, and it is committed or taken back in the same way.

use crank_abi::{Ask, Caller, Failure, FailureKind, HoldEnd, parse_branch_id};

use crate::actors::ActorName;
use crate::apps::unknown_type;
use crate::collections::encoding::encode;
use crate::crank::Crank;
use crate::crank::commit::Run;
use crate::crank::conflicts::outlived;
use crate::crank::parts::asks::Part;
use crate::crank::writer::Writer;
use crate::escrow::{
    Action, Branch, Decision, Heard, Held, Message, Request, Ruling, Store, borrow_all,
    is_predecessors,
};
use crate::guest::Halt;
use crate::messages::message::Start;
use crate::parts::rows::{LEFT_HOLDS, Rows, key_of};
use crate::parts::wire;
use crate::tasks::task::{Phase, Purpose, Task, open_start};
use crate::{Fault, Time};

/// One try at a message.
#[derive(Clone, Copy)]
struct Try {
    /// The branch that has sent it, if one has.
    from: Option<u32>,
    /// When it was first tried, and the part's last `destroy` at that time, unless this is the first try.
    first: Option<(Time, u64)>,
}

impl Try {
    fn waited_ms(self, now_ms: u64) -> u64 {
        self.first.map_or(0, |(since, _)| now_ms.saturating_sub(since.0))
    }
}

impl Crank<'_> {
    /// Tries a message. If it must wait, its task is left [deciding](Phase::Deciding).
    pub fn deliver_to_part(&mut self, task: &mut Task, start: &Start<'_>) -> Result<(), Fault> {
        let (actor, apps) = (start.envelope.to, &self.state.apps);
        let program = apps.with_escrow(actor.actor_type).cloned();
        let is_here =
            actor.id.len() <= crate::NAME_BYTES_MAX && apps.vat_of(actor) == Some(self.vat);
        let (message, program) =
            match (wire::read(start.envelope.argument).filter(|_| is_here), program) {
                (Some(Message::Transfer(transfer)), _) => {
                    return self.run_transfer(task, start, *transfer);
                }
                (Some(message), Some(program)) => (message, program),
                _ => return self.fail(task, unknown_type(actor.actor_type)),
            };
        let name = &ActorName::new(self.vat, actor);
        let from = match start.caller {
            Caller::Actor(sender) => parse_branch_id(sender.id).map(|(_, number)| number),
            Caller::Client(_) => None,
        };
        let first = if let Phase::Deciding { since, ended } = task.phase {
            Some((since, ended))
        } else {
            None
        };
        if let Err(halt) = self.lock_for_message(name, &message) {
            return halt.into_failure().map(drop);
        }
        self.work.account = task.origin.account;
        self.work.effects.has_no_guest = true;
        let mut writer = Writer { crank: self, task, program: &program, actor, name };
        let mut part = Part::new(&mut writer).expect("its program has an escrow");
        let ruling = part.receive(message, Try { from, first });
        self.fuel += part.finish()?;
        if self.is_taken_back() {
            return Ok(());
        }
        let (end, waits) = match ruling {
            Ok(Some(ruling)) => {
                encode(&mut self.work.effects.answer, &Ask::Return(&wire::write_ruling(&ruling)));
                (Ok(()), false)
            }
            Ok(None) => (Ok(()), true),
            Err(halt) => (Err(halt.into_failure()?), false),
        };
        self.conclude(task, Run::without_guest(actor, name, &program, end))?;
        if waits {
            let status = Rows::new(&self.state.actors, name).status()?.unwrap_or_default();
            let (since, ended) = first.unwrap_or((self.state.head.time, status.ended()));
            task.phase = Phase::Deciding { since, ended };
        }
        Ok(())
    }

    /// Goes on with such a task, whose wait or whose call to the home has ended.
    pub fn resume_part(
        &mut self,
        task: &mut Task,
        ended: Result<&[u8], Failure>,
    ) -> Result<(), Fault> {
        let start = task.start.clone();
        match ended {
            Ok(_) => self.deliver_to_part(task, &open_start(&start)?),
            Err(failure) => self.fail(task, Failure { kind: FailureKind::Error, ..failure }),
        }
    }
}

impl Part<'_, '_, '_> {
    /// Gives nothing if the message must wait.
    fn receive(&mut self, message: Message, this: Try) -> Result<Option<Ruling>, Halt> {
        match (message, self.branch()) {
            (Message::Abandon { name, commits }, _) => return self.abandon(&name, commits, this),
            (Message::Destroyed { ended }, Some(_)) => self.clear(ended)?,
            (message, Some(number)) => Branch::load(self.store(), number).receive(message),
            (Message::Change { action, changes, wants, recovery, split }, None) => {
                let wants = this.from.zip(wants.as_deref());
                let request =
                    Request { action, changes: &borrow_all(&changes), wants, waited_ms: 0 };
                return self.change_for_branch(request, (recovery, split), this);
            }
            (Message::Revert { changes, recovery }, None) => {
                let (action, changes) = (Action::Apply, &borrow_all(&changes));
                return self.revert(
                    Request { action, changes, wants: None, waited_ms: 0 },
                    recovery,
                    this,
                );
            }
            (Message::EndHold { changes, commits, recovery }, None) => {
                self.end_hold(&borrow_all(&changes), end_of(commits), recovery)?;
            }
            (Message::CommitUndoable { changes, recovery }, None) => {
                self.end_hold(&borrow_all(&changes), HoldEnd::CommitUndoable, recovery)?;
            }
            (Message::Absorb { .. }, None)
                if self.store().status().unwrap_or_default().branches() == 0 =>
            {
                return Err(
                    Fault::Damaged("a branch merges into a home that has none".into()).into()
                );
            }
            // A transaction's split comes after its commit, and so perhaps after a `destroy`.
            (Message::Split, None) if !self.exists()? => {}
            (message, None) => self.home().receive(message),
        }
        Ok(Some(Ruling::Done))
    }

    /// Decides what a branch has asked for under this recovery, and after it had heard of this split.
    fn change_for_branch(
        &mut self,
        request: Request<'_, '_>,
        (recovery, split): (u64, u64),
        this: Try,
    ) -> Result<Option<Ruling>, Halt> {
        let (status, destroyed) =
            (self.store().status().unwrap_or_default(), "the actor was destroyed");
        if this.first.is_none() && is_predecessors(split, status.ended()) {
            return Err(error(destroyed));
        }
        let ruling = match status.recovery() == recovery {
            true => self.decide(request, this)?,
            false => Some(Ruling::AskAgain(status.recovery())),
        };
        // It may have gone while the change waited, and a recovery gives even its own branches a later number.
        let ended = this.first.map_or(status.ended(), |(_, ended)| ended);
        if ruling.is_some() && (ended != status.ended() || ended > 0 && !self.exists()?) {
            return Err(error(destroyed));
        }
        if ruling == Some(Ruling::Done) {
            self.register_undo(request.action, request.changes, recovery)?;
        }
        Ok(ruling)
    }

    /// Takes back changes that were made under this recovery. That fails if their actor was destroyed.
    fn revert(
        &mut self,
        request: Request<'_, '_>,
        recovery: u64,
        this: Try,
    ) -> Result<Option<Ruling>, Halt> {
        if is_predecessors(recovery, self.store().status().unwrap_or_default().ended()) {
            return Err(outlived());
        }
        match self.decide(request, this)? {
            Some(Ruling::Refused(refusal)) => return Err(error(refusal.to_string())),
            Some(_) => self.store().writer().crank.work.effects.undos.note_effect(),
            None => return Ok(None),
        }
        Ok(Some(Ruling::Done))
    }

    fn decide(&mut self, request: Request<'_, '_>, this: Try) -> Result<Option<Ruling>, Halt> {
        let waited_ms = this.waited_ms(self.store().now_ms());
        Ok(match self.home().attempt(Request { waited_ms, ..request }) {
            Decision::Done => Some(Ruling::Done),
            Decision::Refused(refusal) => {
                self.check_refusal(refusal, request.changes, false);
                Some(Ruling::Refused(refusal.into_owned()))
            }
            Decision::Wait(change) => self.wait(change, Purpose::EscrowChange).map(|_| None)?,
        })
    }

    /// Ends a hold that a task has left. To end it is to remove its row, so none is ended twice.
    fn abandon(&mut self, name: &str, commits: bool, this: Try) -> Result<Option<Ruling>, Halt> {
        let (key, writer) = (key_of(&[], name), self.store().writer());
        let held = Rows::new(&writer.crank.state.actors, writer.name).value(LEFT_HOLDS, &key)?;
        let (Some(Held { changes, recovery }), None) = (held, this.first) else {
            return Ok(Some(Ruling::Done));
        };
        self.store().put_value(LEFT_HOLDS, &key, None::<&Held>);
        let call = self.end_hold(&borrow_all(&changes), end_of(commits), recovery)?;
        Ok(call.is_none().then_some(Ruling::Done))
    }

    /// At a former branch: drops the timers and rows of an actor that is gone. One that has a status has lost its merge,
    /// and a recovery will need its accounts.
    fn clear(&mut self, ended: u64) -> Result<(), Halt> {
        if self.store().status().is_none() {
            let fuel = self.store().writer().remove_all()?;
            self.store().charge(fuel);
            self.store().set_heard(Heard { split: ended, ended });
        }
        Ok(())
    }

    pub fn exists(&mut self) -> Result<bool, Fault> {
        let Writer { crank, program, actor, name, .. } = self.store().writer();
        let needs_root = program.splitting(actor.actor_type).is_some_and(|it| it.has_constructor);
        Ok(!needs_root || crank.state.actors.root(name)?.is_some())
    }
}

fn end_of(commits: bool) -> HoldEnd {
    if commits { HoldEnd::Commit } else { HoldEnd::Release }
}

fn error(words: impl Into<String>) -> Halt {
    Halt::failure(Failure::new(FailureKind::Error, words))
}
