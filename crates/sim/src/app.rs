//! The app under test.

use bytes::Bytes;
use crank_abi::Manifest;
use crank_kernel::{
    ActorId, Answer, Batch, Command, Hash, Input, Kernel, KernelId, Notice, Optimize, Query,
    Sandbox, Settings, Vat,
};

/// Stands for the module in most seeds. A real one outweighs all the rest of a small kernel's state, so
/// it would take most of a seed's time, and its layer of the checkpoint would never be merged.
const TOKEN: &[u8] = b"the module under test";
const NEXT_TOKEN: &[u8] = b"its next version";

/// A module, compiled once for all nodes, seeds and threads.
#[derive(Clone)]
pub struct App {
    pub(crate) sandbox: Sandbox,
    module: Bytes,
    /// A token that no other module has.
    own_token: Bytes,
    next: Option<Bytes>,
    manifest: Manifest,
}

impl App {
    /// Compiles the contents of a `.wasm` file.
    ///
    /// # Panics
    /// If a kernel would not take it.
    pub fn new(module: Vec<u8>, optimize: Optimize) -> Self {
        let sandbox =
            crank_code_cache::sandbox(optimize).expect("this machine can run WebAssembly");
        Self::load(module, sandbox).expect("the module deploys")
    }

    /// The same for a module that may be unfit. The error says why it is.
    pub fn load(module: Vec<u8>, sandbox: Sandbox) -> Result<Self, String> {
        let loaded = sandbox.load(&module).map_err(|why| why.to_string())?;
        let own_token = Bytes::from(Hash::of(&module).to_string());
        [TOKEN, &own_token].into_iter().for_each(|token| sandbox.alias(token, &loaded));
        let module = Bytes::from(module);

        let mut kernel = Kernel::new(KernelId(0), Settings::new(1), sandbox.clone());
        let commands = [Command::AdoptRules { rules: crank_kernel::RULES }].into_iter();
        let inputs = commands.chain(deploy(&module)).map(Input::Command).collect();
        let batch = Batch { inputs, fuel: u64::from(u32::MAX), ..Batch::default() };
        for notice in kernel.run(&batch).expect("a new kernel is sound").notices {
            if let Notice::Refused(_, problem) = notice {
                return Err(problem.detail);
            }
        }
        let Ok(Answer::Apps(mut apps)) = kernel.query(&Query::Apps) else {
            panic!("a kernel lists its apps");
        };
        Ok(Self { sandbox, module, own_token, next: None, manifest: apps.remove(0).manifest })
    }

    /// What it says about itself.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Adds a later version that behaves alike. Some seeds upgrade to it and roll back, amid their faults.
    ///
    /// # Panics
    /// If it does not compile.
    pub fn with_next(self, next: Vec<u8>) -> Self {
        self.sandbox.alias(NEXT_TOKEN, &self.sandbox.load(&next).expect("the next version loads"));
        Self { next: Some(next.into()), ..self }
    }

    /// The same app, with a token in place of its module. Nothing but the sandbox can tell.
    pub(crate) fn abridged(&self) -> Self {
        let next = self.next.as_ref().map(|_| Bytes::from_static(NEXT_TOKEN));
        Self { module: Bytes::from_static(TOKEN), next, ..self.clone() }
    }

    /// The two steps of its deploy.
    pub(crate) fn deploy(&self) -> [Command; 2] {
        deploy(&self.module)
    }

    /// The same with a token, for a cluster that has other modules too.
    pub(crate) fn deploy_among_others(&self) -> [Command; 2] {
        deploy(&self.own_token)
    }

    /// Those of its next version, if it has one.
    pub(crate) fn upgrade(&self) -> Option<[Command; 2]> {
        self.next.as_ref().map(deploy)
    }

    /// The kernel on which an actor lives, in a cluster of so many.
    ///
    /// # Panics
    /// If the app has no such type of actor.
    pub fn home(&self, actor: &ActorId, kernels: u32) -> KernelId {
        KernelId(self.vat(actor).id.slot().home(kernels))
    }

    pub(crate) fn vat(&self, actor: &ActorId) -> Vat {
        let Some(actor_type) = self.manifest.actor_type(&actor.actor_type) else {
            panic!("{} has no actor like {actor}", self.manifest.name);
        };
        let (vats, address) = (self.manifest.vat_rule(actor_type), actor.address());
        Vat { id: vats.vat_of(address.id), name: vats.vat_name(address) }
    }
}

fn deploy(module: &Bytes) -> [Command; 2] {
    [Command::Install { module: module.clone() }, Command::Activate { module: Hash::of(module) }]
}
