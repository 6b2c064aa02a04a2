//! What a kernel does when its batch says that [memory](Memory) is running out.
//!
//! The kernel does not know its size, and only judges each step of a handler by what it adds. A first step can be taken
//! back with nothing to undo, so it may add nothing. A short task may add a little, and a short undo anything, since their end
//! is what frees memory. A long one may never end, so it is judged like a first step.
//!
//! Before memory is short for everybody, a node may have [those who have stored most](crate::admission::footprints) restrained.

use crank_abi::{Failure, FailureKind};

use crate::api::rules::{
    SHORT_TASK_CALLS, SMALL_OUTCOME_BYTES, SMALL_STEP_BYTES, VALUE_ENTRY_BYTES,
};
use crate::crank::Crank;
use crate::crank::admit::room::{Prospect, Shortage};
use crate::crank::commit::Run;
use crate::tasks::task::{Phase, Task, Wait};
use crate::{Code, Fault, Memory, Problem};

const RESTRAINED: &str = "this principal's calls of this method have stored too much of what a node's \
                          memory can hold; remove some of it, or have an operator add memory or nodes";

impl Crank<'_> {
    /// Why a request whose first step has just run must be refused, if it must.
    pub fn refusal_for_memory(&self, has_succeeded: bool) -> Option<Problem> {
        let refused = match self.work.memory {
            Memory::Enough => return None,
            Memory::Short => {
                let has_large_result = self.work.effects.answer.len() > SMALL_OUTCOME_BYTES;
                (has_succeeded && (self.grows() || has_large_result)).then_some(
                    "is short of memory, and refuses requests that add actors, rows, timers, sleeps or large results",
                )
            }
            // Any other request leaves at least its key.
            Memory::Full => (!has_succeeded || self.added_bytes() > -VALUE_ENTRY_BYTES).then_some(
                "is out of memory, and refuses requests unless they remove actors or rows",
            ),
        }?;
        let detail = format!(
            "kernel {} {refused}; an operator must give its nodes more memory, or add nodes",
            self.state.id
        );
        Some(Problem::new(Code::Overloaded, detail))
    }

    /// Why a run that has ended well cannot be kept, if memory is full.
    pub fn shortage_of_memory(&self, task: &Task) -> Option<Shortage> {
        if self.work.memory != Memory::Full {
            return None;
        }
        let message = if matches!(task.phase, Phase::New) && !task.origin.is_undo && self.grows() {
            "this kernel is out of memory, so no handler may begin by adding actors, rows, timers or sleeps"
        } else if self.outgrows_allowance(task) {
            "this kernel is out of memory, so no handler may go on adding rows, timers or messages"
        } else {
            return None;
        };
        let failure = Failure::new(FailureKind::Violation, message);
        Some(Shortage { failure, prospect: Prospect::Later })
    }

    /// Adds the crank that is being committed to its principal's footprint.
    pub fn count_footprint(&mut self, task: &Task) -> Result<(), Fault> {
        // Timers have a quota of their own, and are spent outside any crank.
        match self.state.actors.growths().filter(|(_, is_timer)| !is_timer).map(|it| it.0).sum() {
            0 => {}
            added => self.state.footprints.count(task.origin.account.into(), added),
        }
        Ok(())
    }

    #[inline]
    pub fn is_restrained(&self) -> bool {
        self.state.footprints.is_restrained(self.work.account, self.state.head.time)
    }

    /// Why a request whose first step has just run must be refused, if it is restrained. Its method is known to store much,
    /// so it may not leave that to a later step or to another actor either.
    pub fn refusal_for_footprint(&self, run: &Run<'_>) -> Option<Problem> {
        let effects = &self.work.effects;
        let may_grow = || match &run.end {
            Ok(waits) => {
                let sends = !effects.messages.is_empty() || effects.forwarded_to.is_some();
                let frees = self.added_bytes() <= -VALUE_ENTRY_BYTES;
                !frees && (self.grows() || waits.is_some() || sends)
            }
            Err(_) => run.prospect != Prospect::None,
        };
        (self.is_restrained() && may_grow()).then(|| Problem::new(Code::Overloaded, RESTRAINED))
    }

    /// Why a run that has ended well cannot be kept, if it is restrained.
    pub fn shortage_for_footprint(&self, task: &Task) -> Option<Shortage> {
        (self.is_restrained() && self.outgrows_allowance(task)).then(|| Shortage {
            failure: Failure::new(FailureKind::Violation, RESTRAINED),
            prospect: Prospect::Later,
        })
    }

    /// Whether work that was admitted adds more than it needs to end.
    fn outgrows_allowance(&self, task: &Task) -> bool {
        let (effects, added) = (&self.work.effects, self.added_bytes());
        let is_long = task.next_call > SHORT_TASK_CALLS;
        if task.is_awaited_undo() {
            // Its callees are undos too, and would do its growing for it.
            return is_long && (added >= VALUE_ENTRY_BYTES || !effects.messages.is_empty());
        }
        // Messages and timers that nobody waits for can follow each other, and multiply, for ever.
        let is_unawaited = matches!(task.phase, Phase::New) && task.handle.is_none();
        let multiplies = effects.has_fallible_send && (is_long || effects.messages.len() > 1);
        added + self.added_message_bytes(task).max(0) > SMALL_STEP_BYTES
            || ((is_long || is_unawaited) && (added >= VALUE_ENTRY_BYTES || multiplies))
    }

    /// A number that gains a digit is not growth, and a new value always is.
    fn grows(&self) -> bool {
        self.added_bytes() >= VALUE_ENTRY_BYTES
            || self.work.effects.calls.iter().any(|call| call.wait == Wait::Sleep)
            || self.work.effects.claims.may_wait()
    }

    /// What the crank under way has stored, less what it has removed.
    fn added_bytes(&self) -> i64 {
        self.state.actors.growths().map(|it| it.0).sum()
    }
}
