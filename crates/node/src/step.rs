//! The names of the steps of a combined read, and what leaders say to them ahead of their gates.

use bytes::Bytes;

use crate::Position;

/// One read of one kernel, within a pass.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// The plain view, beside the branches. It says which branches are needed now, if any.
    Check,
    Branch(u32),
    Combine,
    /// Lifts a fence, and proves that it was still standing. At the home, it proves that the leader still led. Its answer waits for the fences of others.
    Lift,
    /// Lifts a fence that is not needed. Nothing waits for this.
    Tidy,
}

/// Names a step in its reply.
#[derive(Debug, Clone, Copy)]
pub struct StepId {
    pub pass: u64,
    pub step: Step,
}

/// A leader's word on a batch that may not have passed its gate. It counts once a [`Step::Lift`] has been answered in the same term.
#[derive(Debug, Clone, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Unproven {
    /// A branch's result, as of the batch behind which its fence stands. That ends the step.
    Branch(Position, Bytes),
    /// The home's view runs on this batch. Its answer follows.
    Home(Position),
}
