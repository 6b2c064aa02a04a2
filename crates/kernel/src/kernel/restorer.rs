//! Building a kernel from the records of a checkpoint.

use std::sync::Arc;

use crank_sandbox::Sandbox;

use crate::actors::Actors;
use crate::checkpoint::Saved;
use crate::state::State;
use crate::{Fault, Files, Kernel, KernelId, Settings};

/// Takes a checkpoint's records one by one, in the order of their keys.
///
/// Actors' values go straight to their pages, so a restore needs little more memory than the kernel that it gives.
/// A node that is nearly full must be able to start again.
#[derive(Default)]
pub struct Restorer {
    actors: Actors,
    others: Saved,
}

impl Restorer {
    /// For a kernel that reads its files from here, so that they need be neither among the records nor in memory.
    pub fn with_files(files: Arc<dyn Files>) -> Self {
        Self { actors: Actors::default(), others: Saved::with_files(files) }
    }

    /// Takes the next record.
    pub fn add(&mut self, key: &[u8], value: &[u8]) -> Result<(), Fault> {
        if !self.actors.restore_record(key, value)? {
            self.others.add(key, value);
        }
        Ok(())
    }

    /// The kernel, once all records have been added.
    pub fn finish(
        self,
        id: KernelId,
        settings: &Settings,
        sandbox: Sandbox,
    ) -> Result<Kernel, Fault> {
        let Self { mut actors, others } = self;
        actors.finish_restoring();
        State::restore(id, settings, sandbox, actors, others).map(|state| Kernel { state })
    }
}
