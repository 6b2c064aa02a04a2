//! A module that is ready to run.

use std::fmt;
use std::sync::{Arc, Weak};

use wasmtime::InstancePre;

use crate::compiler::Compiler;
use crate::imports::{self, Link};
use crate::inspect::{Pristine, inspect};
use crate::instance::Instance;
use crate::refusal::Refusal;
use crate::{Fault, Host, Image, Paused, Run, warm};

/// A module that was checked, rewritten and compiled. Cheap to clone, and usable from any thread.
#[derive(Clone)]
pub struct Module(
    pub(crate) Arc<Compiled>,
    #[expect(dead_code, reason = "it is only counted")] Arc<Holders>,
);

/// Counts the clones of a [`Module`], apart from its instances.
struct Holders;

/// What all instances of a module share.
pub(crate) struct Compiled {
    pub hash: [u8; 32],
    pub linked: InstancePre<Link>,
    pub pristine: Arc<Pristine>,
    /// The size of its machine code and data, unless those are another module's.
    pub bytes: usize,
    holders: Weak<Holders>,
}

impl Compiled {
    /// How many clones of its [`Module`] there are. With none, nobody can ask for an instance again.
    pub fn holders(&self) -> usize {
        self.holders.strong_count()
    }
}

/// Why a module cannot be loaded.
#[derive(Debug, Clone, thiserror::Error)]
pub enum LoadError {
    /// The module is at fault, and every machine says so in the same words.
    #[error("{0}")]
    Refused(String),
    /// This machine is at fault.
    #[error(transparent)]
    Fault(#[from] Fault),
}

impl From<Refusal> for LoadError {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal.0)
    }
}

impl Module {
    pub(crate) fn load(
        compiler: &Compiler,
        wasm: &[u8],
        hash: [u8; 32],
    ) -> Result<Self, LoadError> {
        let outline = inspect(wasm)?;
        let linked = imports::link(&compiler.compile(wasm, &outline, &hash)?)?;
        let image = linked.module().image_range();
        let pristine = outline.pristine();
        let bytes = image.end.addr() - image.start.addr() + pristine.memory.len();
        Ok(Self::new(hash, linked, pristine.into(), bytes))
    }

    fn new(
        hash: [u8; 32],
        linked: InstancePre<Link>,
        pristine: Arc<Pristine>,
        bytes: usize,
    ) -> Self {
        let count = Arc::new(Holders);
        let holders = Arc::downgrade(&count);
        Self(Arc::new(Compiled { hash, linked, pristine, bytes, holders }), count)
    }

    /// The same code under another hash.
    pub(crate) fn renamed(&self, hash: [u8; 32]) -> Self {
        let Compiled { linked, pristine, .. } = &*self.0;
        Self::new(hash, linked.clone(), Arc::clone(pristine), 0)
    }

    /// The BLAKE3 hash of the module as it was given.
    pub fn hash(&self) -> &[u8; 32] {
        &self.0.hash
    }

    /// Runs one crank on this thread's warm instance, from pristine memory or from a task's image.
    ///
    /// An image that is damaged, or was taken from another module, is a fault.
    pub fn run(
        &self,
        entry: &[u8],
        task: Option<&Image>,
        fuel: u64,
        host: &mut dyn Host,
    ) -> Result<Run, Fault> {
        let run = self.instance_for(task)?.run(entry, task, fuel, host)?;
        Ok(run.map_task(Paused::into_image))
    }

    /// The same, except that a task which waits keeps its instance, so that it can resume without an image.
    pub fn run_live(
        &self,
        entry: &[u8],
        task: Option<Paused>,
        fuel: u64,
        host: &mut dyn Host,
    ) -> Result<Run<Paused>, Fault> {
        match task.map_or((None, None), Paused::into_parts) {
            (Some(instance), _) if instance.module_hash() != self.hash() => {
                Err(Fault::Broken("a waiting task belongs to another module".into()))
            }
            (Some(instance), _) => instance.run(entry, None, fuel, host),
            (None, image) => {
                self.instance_for(image.as_ref())?.run(entry, image.as_ref(), fuel, host)
            }
        }
    }

    fn instance_for(&self, image: Option<&Image>) -> Result<Box<Instance>, Fault> {
        image.map_or_else(|| warm::take(&self.0), |it| warm::take_for(&self.0, it.pages_grown()))
    }
}

impl fmt::Debug for Module {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Module({})", blake3::Hash::from_bytes(self.0.hash))
    }
}
