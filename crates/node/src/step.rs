//! The names of the steps of a combined read.

/// One read of one kernel, within a pass.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// The plain view, beside the branches. It says which branches are needed now, if any.
    Check,
    Branch(u32),
    Combine,
    /// Lifts a fence, and proves that it was still standing. Its answer waits for the fences of others. At the home it only waits.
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
