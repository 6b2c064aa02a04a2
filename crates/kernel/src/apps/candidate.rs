//! A module that is [tried out](crate::crank::rehearsal) beside the deployed ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use crank_abi::{Address, Manifest};
use crank_sandbox::{Image, Sandbox};

use crate::api::id::{InVat, TaskId};
use crate::apps::Program;

/// A module to be tried on the deliveries to the actor types that it declares.
#[derive(Clone)]
pub struct Candidate {
    program: Arc<Program>,
    /// Its own memory of each task that it has played alike so far.
    images: BTreeMap<InVat<TaskId>, Image>,
    /// It only sees those tasks to their end.
    retiring: bool,
}

impl Candidate {
    /// Compiles a module, or says why it cannot be tried.
    pub fn load(sandbox: &Sandbox, wasm: &[u8]) -> Result<Self, String> {
        let program = Arc::new(Program::load(sandbox, wasm).map_err(|fault| fault.to_string())??);
        Ok(Self { program, images: BTreeMap::new(), retiring: false })
    }

    /// What it says of itself.
    pub fn manifest(&self) -> &Manifest {
        &self.program.manifest
    }

    pub(crate) fn program(&self) -> &Arc<Program> {
        &self.program
    }

    pub(crate) fn is_retiring(&self) -> bool {
        self.retiring
    }

    /// Has it begin no more tasks, and counts those that still wait.
    pub(crate) fn retire(&mut self, waits: impl Fn(&InVat<TaskId>) -> bool) -> usize {
        self.retiring = true;
        self.images.retain(|task, _| waits(task));
        self.images.len()
    }

    pub(crate) fn image(&self, task: InVat<TaskId>) -> Option<Image> {
        self.images.get(&task).cloned()
    }

    pub(crate) fn set_image(&mut self, task: InVat<TaskId>, image: Option<Image>) {
        match image {
            Some(image) => self.images.insert(task, image),
            None => self.images.remove(&task),
        };
    }

    pub(crate) fn plays(&self, actor: Address<'_>) -> bool {
        self.program.manifest.actor_type(actor.actor_type).is_some()
    }
}
