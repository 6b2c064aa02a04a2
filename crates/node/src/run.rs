//! Work for a kernel, done away from the node's own thread.

/// A kernel together with its next batches and queries. Owning the kernel is what guarantees one
/// crank at a time, whichever thread it lands on.
#[derive(Debug)]
pub struct Run {}

/// The kernel coming back, with what it produced.
#[derive(Debug)]
pub struct Ran {}

impl Run {
    /// Does the work. Usually takes about a millisecond, but seconds if a module must be compiled.
    pub fn perform(self) -> Ran {
        Ran {}
    }
}
