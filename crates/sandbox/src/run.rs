//! What goes into a run, and what comes out.

use crate::Image;

/// Answers the guest's asks during one run.
pub trait Host {
    /// Writes the answer to `question` into the empty `answer`, and returns the fuel that it cost.
    fn ask(&mut self, question: &[u8], answer: &mut Vec<u8>) -> Result<u64, Stop>;
}

/// The host ends the run. It keeps the reason to itself.
#[derive(Debug)]
pub struct Stop;

/// What a run came to.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Run {
    /// The fuel spent, however it ended. Never more than was given.
    pub fuel_used: u64,
    /// How it ended.
    pub end: End,
}

/// The ends of a run. Each is the same on every machine.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum End {
    /// The guest is finished.
    Done,
    /// The guest waits, and resumes from this image.
    Waiting(Image),
    /// The host stopped it.
    Stopped,
    /// It trapped, broke a rule or ran out of fuel.
    Failed(crank_abi::Failure),
}

/// This machine could not run the guest. It is never the guest's result: the replica must stop.
#[derive(Debug, Clone, thiserror::Error)]
#[error("the sandbox failed: {0}")]
pub struct Fault(pub String);

impl From<wasmtime::Error> for Fault {
    fn from(error: wasmtime::Error) -> Self {
        Self(format!("{error:#}"))
    }
}
