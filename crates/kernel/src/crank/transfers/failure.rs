//! What a task that fails owes to the transfers that it has a part in.

use crank_abi::{Address, Caller, ChangeKind, Envelope};

use crate::Fault;
use crate::actors::ActorName;
use crate::crank::Crank;
use crate::crank::commit::Run;
use crate::crank::parts::asks::Part;
use crate::crank::writer::Writer;
use crate::escrow::{Message, borrow_all};
use crate::messages::message::{Manner, Start};
use crate::parts::{ESCROW, wire};
use crate::tasks::task::{Phase, Task, open_start};

impl Crank<'_> {
    /// A coordinator has its sides abort.
    pub fn leave_transfers(&mut self, task: &mut Task) -> Result<(), Fault> {
        match &mut task.phase {
            Phase::Coordinating(it) => self.send_orders(it.withdraw(), task.origin.account),
            _ => self.withdraw_from_transfers(task),
        }
    }

    /// A caller tells its coordinators, and a side leaves its lines.
    fn withdraw_from_transfers(&mut self, task: &mut Task) -> Result<(), Fault> {
        let has_succeeded = self.has_succeeded(task);
        let unwanted =
            task.claims.transfers().filter(|it| !has_succeeded || it.1 == ChangeKind::Hold);
        for (_, _, birth) in unwanted.filter(|it| task.find_call(it.0).is_some()) {
            self.tell(task, open_start(&task.start)?.envelope.to, &Message::Withdraw { birth })?;
        }
        if matches!(task.phase, Phase::Deciding { .. }) { self.leave_lines(task) } else { Ok(()) }
    }

    fn leave_lines(&mut self, task: &mut Task) -> Result<(), Fault> {
        let start = task.start.clone();
        let Envelope { to: actor, argument, .. } = open_start(&start)?.envelope;
        let (Some(Message::Side(proposal)), Some(program)) =
            (wire::read(argument), &self.state.apps.with_escrow(actor.actor_type).cloned())
        else {
            return Ok(());
        };
        let name = &ActorName::new(self.vat, actor);
        let mut writer = Writer { crank: self, task, program, actor, name };
        let mut part = Part::new(&mut writer).expect("its program has an escrow");
        part.side(&borrow_all(&proposal.changes), proposal.birth_in_line()).leave_lines();
        // It may be no delivery, and so takes no fuel. It has paid as much to get into those lines.
        part.finish()?;
        self.conclude(task, Run::without_guest(actor, name, program, Ok(())))
    }

    fn tell(&mut self, task: &Task, to: Address<'_>, news: &Message) -> Result<(), Fault> {
        let envelope = Envelope { to, method: ESCROW, argument: &wire::write(news) };
        let start = Start::new(Caller::Actor(to), envelope, Manner::OneWay);
        let message = self.address(Start { origin: task.origin, ..start });
        self.post(message)
    }
}

/// What a part of a transfer answers to a step that the protocol rules out.
pub(super) fn out_of_step() -> crank_abi::Failure {
    crank_abi::Failure::new(
        crank_abi::FailureKind::Stalled,
        "the parts of this transfer disagree on how far it has got",
    )
}
