//! What a kernel does when its batch says that [memory](Memory) is running out.
//!
//! The kernel keeps no account of its size. It only judges the *first* step of a handler, which can be taken back with
//! nothing to undo. Tasks that have begun, and undos, always go on, since their end is what frees memory.

use crank_abi::{Failure, FailureKind};

use crate::actors::Value;
use crate::api::rules::{SMALL_OUTCOME_BYTES, VALUE_ENTRY_BYTES};
use crate::crank::Crank;
use crate::crank::admit::room::{Prospect, Shortage};
use crate::tasks::task::{Phase, Task, Wait};
use crate::{Code, Memory, Problem};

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
        let is_judged = self.work.memory == Memory::Full
            && matches!(task.phase, Phase::New)
            && !task.origin.is_undo;
        (is_judged && self.grows()).then(|| {
            let message = "this kernel is out of memory, so no handler may begin by adding actors, rows, timers or sleeps";
            let failure = Failure::new(FailureKind::Violation, message);
            Shortage { failure, prospect: Prospect::Later }
        })
    }

    /// A number that gains a digit is not growth, and a new value always is.
    fn grows(&self) -> bool {
        self.added_bytes() >= VALUE_ENTRY_BYTES
            || self.work.effects.calls.iter().any(|call| call.wait == Wait::Sleep)
            || self.work.effects.claims.may_wait()
    }

    /// What the crank under way has stored, less what it has removed.
    fn added_bytes(&self) -> i64 {
        let weight = |value: Option<Value<'_>>| {
            value.map_or(0, |value| VALUE_ENTRY_BYTES + value.size() as i64)
        };
        self.state.actors.written().map(|it| weight(it.after) - weight(it.before)).sum()
    }
}
