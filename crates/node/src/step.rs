//! The names of the steps of a round of combined reads.

use crank_kernel::KernelId;

use crate::Position;

/// One read of one kernel.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// The view of one of the round's passes, which fences the home. It says which other kernels it needs, if any.
    Check(usize),
    /// One of the round's questions for another kernel, which fences that.
    Branch(usize),
    /// The view of a pass again, with those kernels' results.
    Combine(usize),
    /// Proves that the leader which answered as of this batch still leads. At another kernel it also lifts the fence,
    /// and proves that it was still standing.
    Proof(Position),
    /// Lifts a fence on which nothing rests any more.
    Tidy,
    /// Asks whether a silent kernel answers again. It raises no fence, and is of no round.
    Probe,
}

/// Names a step in its reply.
#[derive(Debug, Clone, Copy)]
pub struct StepId {
    pub round: u64,
    pub kernel: KernelId,
    pub step: Step,
}
