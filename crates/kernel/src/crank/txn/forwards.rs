//! A forward in a transaction is its last call.
//!
//! No transaction can call a workflow. But a [forwarder](crank_abi::MethodKind::Forwarder) has no mark, and only its run shows
//! where it leads. So it begins as a transaction. If its forwards end at a workflow, that attempt is dropped, and it runs again
//! as the workflow's first step, with the same time and the same random values. So does each further forwarder, with those values.
//! If they end at a transaction, it has that one's fuel.

use std::{mem, slice};

use crank_abi::{
    Address, Ask, Caller, Envelope, FUEL_FACTOR_MAX, Failure, FailureKind, MethodKind,
};

use crate::Fault;
use crate::apps::Program;
use crate::collections::encoding::decode;
use crate::crank::Crank;
use crate::crank::writer::Writer;
use crate::guest::Halt;
use crate::messages::lineage::Lineage;
use crate::messages::message::{Premise, Start};
use crate::tasks::task::Task;
use crate::txn::scope::{Interrupt, Role};

/// How a forward to a workflow fails. Forwarders pass this on as it is, on any kernel.
const ENDS_AT_WORKFLOW: &str = "a transaction cannot call a method that forwards to one which is a workflow; \
                                send it a message, or make the caller a workflow too";

impl Writer<'_, '_> {
    /// Makes the call that the handler has answered with.
    #[inline(never)]
    pub(super) fn pass_on_forward(&mut self) -> Result<(), Halt> {
        let answer = mem::take(&mut self.crank.work.effects.answer);
        let Some(Ask::Forward(envelope)) = decode(&answer) else {
            return Err(Halt::violation("a transaction must return a result or forward"));
        };
        let frame = &self.crank.work.scope.run.frame;
        let (is_forwarder, is_root) = (frame.role == Role::Plain, frame.depth == 0);
        let from = (self.program, self.actor);
        let target = is_forwarder.then(|| self.crank.kind_of_target(from, envelope)).flatten();
        if let Some(MethodKind::Transaction { fuel_factor }) = target {
            let thread = &mut self.crank.work.scope.run.thread;
            thread.fuel_factor = thread.fuel_factor.max(fuel_factor.min(FUEL_FACTOR_MAX));
        }
        let is_to_workflow = target == Some(MethodKind::Workflow);
        let ends_at_workflow = || Failure::new(FailureKind::Violation, ENDS_AT_WORKFLOW);
        // A workflow's call can be withdrawn only while its forwarders have committed nothing. So they wait here for a target that is paused or down.
        let outcome = if is_to_workflow && !self.crank.work.scope.record.terms.keeps_undos {
            Err(ends_at_workflow())
        } else {
            self.leave_for_guests()?;
            let outcome = self.call_one(envelope)?;
            self.return_from_guests(slice::from_ref(&outcome));
            outcome.map_err(|it| if is_to_workflow { ends_at_workflow() } else { it })
        };
        match outcome {
            Ok(success) => self.crank.answer_instead(&success.result),
            Err(it) if is_forwarder && is_root && it.message == ENDS_AT_WORKFLOW => {
                // The workflow's step will be told the same time, so that must be right.
                self.crank.check_time();
                self.crank.pass_on_interrupt()?;
                self.crank.work.scope.run.ends_at_workflow = true;
                return Err(self.crank.interrupt(Interrupt::Again));
            }
            Err(failure) => return Err(Halt::failure(failure)),
        }
        Ok(())
    }
}

impl Crank<'_> {
    /// All methods of format 5 count as workflows.
    fn kind_of_target(
        &mut self,
        (program, actor): (&Program, Address<'_>),
        envelope: Envelope<'_>,
    ) -> Option<MethodKind> {
        let written_for = self.state.apps.written_for(program, envelope.to);
        let start = Start::nested(Caller::Actor(actor), envelope, written_for);
        let target = self.state.route(&start, &mut self.fuel);
        target.ok().map(|it| if it.program.is_old { MethodKind::Workflow } else { it.kind })
    }

    /// What has the next forwarder of a chain draw the values that it has drawn in the dropped attempt.
    pub(in crate::crank) fn repeat_forward(
        &mut self,
        task: &Task,
        from: (&Program, Address<'_>),
        envelope: Envelope<'_>,
    ) -> Option<(Lineage, Premise)> {
        let is_chain = self.work.scope.run.ends_at_workflow
            && self.kind_of_target(from, envelope) == Some(MethodKind::Forwarder);
        let lineage =
            || task.lineage.next_message(envelope.method, task.offspring, &mut Default::default());
        is_chain.then(|| (lineage(), Premise::DrawsFrom(self.work.scope.record.terms.seed)))
    }

    /// Readies the root in the scope to run again at once.
    pub(super) fn prepare_next_run(&mut self) -> Result<(), Fault> {
        let ends_at_workflow = self.work.scope.run.ends_at_workflow;
        if ends_at_workflow && self.work.scope.run.is_atomic {
            if !self.work.scope.run.rests_on_time() {
                self.work.scope.record.terms.now = self.time_of_step();
            }
            self.end_attempt()?;
            let terms = &mut self.work.scope.record.terms;
            (terms.id.attempt, terms.keeps_undos) = (terms.id.attempt.saturating_add(1), false);
        }
        let run = &mut self.work.scope.run;
        run.clear();
        (run.ends_at_workflow, run.is_used) = (ends_at_workflow, ends_at_workflow);
        Ok(())
    }
}
