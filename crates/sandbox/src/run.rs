//! What goes into a run, and what comes out.

use crate::Image;

/// Answers the guest's asks during one run.
pub trait Host {
    /// Writes the answer to `question` into the empty `answer`, and returns the fuel that it cost.
    fn ask(&mut self, question: &[u8], answer: &mut Vec<u8>) -> Result<u64, Stop>;

    /// The same, for a host that wants to know what the guest has used.
    fn ask_with_usage(
        &mut self,
        question: &[u8],
        answer: &mut Vec<u8>,
        _usage: Usage,
    ) -> Result<u64, Stop> {
        self.ask(question, answer)
    }

    /// Whether the run pays for [misses of the cache](crate::rules::MISS_FUEL).
    fn counts_misses(&self) -> bool {
        false
    }

    /// Whether the ask at which it has just stopped a [`Resumable`](crate::Resumable) is to be put again later.
    fn is_pausing(&self) -> bool {
        false
    }
}

/// Where a guest stands as it asks. It is the same on every machine.
#[derive(Debug, Clone, Copy)]
pub struct Usage {
    /// What it may still spend.
    pub fuel_left: u64,
    /// What its memory has grown by, and the weight of its frames.
    pub bytes: u64,
}

/// The host ends the run. It keeps the reason to itself.
#[derive(Debug)]
pub struct Stop;

/// What a run came to.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Run<Task = Image> {
    /// The fuel spent, however it ended. Never more than was given.
    pub fuel_used: u64,
    /// How it ended.
    pub end: End<Task>,
}

/// The ends of a run. Each is the same on every machine.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum End<Task = Image> {
    /// The guest is finished.
    Done,
    /// The guest waits, and resumes from this.
    Waiting(Task),
    /// The host stopped it.
    Stopped,
    /// It trapped, broke a rule or ran out of fuel.
    Failed(crank_abi::Failure),
}

impl<Task> Run<Task> {
    /// The same run, with its waiting task in another form.
    pub fn map_task<Other>(self, convert: impl FnOnce(Task) -> Other) -> Run<Other> {
        let end = match self.end {
            End::Done => End::Done,
            End::Waiting(task) => End::Waiting(convert(task)),
            End::Stopped => End::Stopped,
            End::Failed(failure) => End::Failed(failure),
        };
        Run { fuel_used: self.fuel_used, end }
    }
}

/// This machine could not run the guest. It is never the guest's result: the replica must stop.
#[derive(Debug, Clone, thiserror::Error)]
pub enum Fault {
    /// The system would not give it memory or a thread. The same run may succeed later.
    #[error("the sandbox lacks memory: {0}")]
    Shortage(String),
    /// Anything else.
    #[error("the sandbox failed: {0}")]
    Broken(String),
}

impl Fault {
    /// For the engine's steps that only map memory, once a module has been checked.
    pub(crate) fn shortage(error: wasmtime::Error) -> Self {
        Self::Shortage(format!("{error:#}"))
    }
}

impl From<wasmtime::Error> for Fault {
    fn from(error: wasmtime::Error) -> Self {
        Self::Broken(format!("{error:#}"))
    }
}
