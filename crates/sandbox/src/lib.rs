//! Rewrites and runs WebAssembly, so that a run is a function of its inputs alone.

use std::sync::Arc;

/// Compiles modules and remembers them by hash. Clones share one cache.
#[derive(Clone)]
pub struct Sandbox;

/// How hard the compiler works. It never changes a result.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Optimize {
    /// Compile quickly.
    None,
    /// Run quickly.
    Speed,
}

/// A module that was checked, rewritten and compiled. Cheap to clone, and usable from any thread.
#[derive(Clone)]
pub struct Module;

/// A waiting task: how the guest's memory and globals differ from the module's pristine image.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Image(pub Arc<[u8]>);

/// Answers the guest's asks during one run.
pub trait Host {
    /// Writes the answer to `question` into the empty `answer`, and returns the fuel that it cost.
    fn ask(&mut self, question: &[u8], answer: &mut Vec<u8>) -> Result<u64, Stop>;
}

/// The host ends the run. It keeps the reason to itself.
#[derive(Debug)]
pub struct Stop;

/// What a run came to.
#[derive(Debug)]
pub struct Run {
    /// The fuel spent, however it ended.
    pub fuel_used: u64,
    /// How it ended.
    pub end: End,
}

/// The ends of a run. Each is the same on every machine.
#[derive(Debug)]
pub enum End {
    /// The guest is finished.
    Done,
    /// The guest waits, and resumes from this image.
    Waiting(Image),
    /// The host stopped it.
    Stopped,
    /// It trapped or ran out of fuel.
    Failed(crank_abi::Failure),
}

/// Why a module cannot be loaded.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    /// The module is at fault, and every machine says so in the same words.
    #[error("{0}")]
    Refused(String),
    /// This machine is at fault.
    #[error(transparent)]
    Fault(#[from] Fault),
}

/// This machine could not run the guest. It is never the guest's result: the replica must stop.
#[derive(Debug, thiserror::Error)]
#[error("the sandbox failed: {0}")]
pub struct Fault(pub String);

impl Sandbox {
    /// A sandbox with an empty cache.
    pub fn new(_optimize: Optimize) -> Result<Self, Fault> {
        todo!()
    }

    /// Checks, rewrites and compiles a module, or finds it in the cache.
    pub fn load(&self, _wasm: &[u8]) -> Result<Module, LoadError> {
        todo!()
    }
}

impl Module {
    /// Runs one crank on this thread's warm instance, from pristine memory or from a task's image.
    pub fn run(
        &self,
        _entry: &[u8],
        _task: Option<&Image>,
        _fuel: u64,
        _host: &mut dyn Host,
    ) -> Result<Run, Fault> {
        todo!()
    }
}
