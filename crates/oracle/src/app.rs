//! The oracle's app, compiled once for all kernels, seeds and threads.

use bytes::Bytes;
use crank_abi::Manifest;
use crank_kernel::{
    ActorId, Answer, Batch, Command, Hash, Input, Kernel, KernelId, Optimize, Query, Sandbox, Settings, Vat,
};

/// Each stands for the module, which would outweigh the rest of a kernel's state. The sandbox takes them for two versions.
const TOKENS: [&[u8]; 2] = [b"the oracle's app", b"its next version"];

/// The app, and a sandbox that has it.
pub struct App {
    sandbox: Sandbox,
    manifest: Manifest,
}

impl App {
    /// Builds and compiles it.
    pub fn build() -> Self {
        let sandbox = crank_code_cache::sandbox(Optimize::Speed).expect("this machine can run WebAssembly");
        let module = sandbox.load(&crank_forge::app("oracle")).expect("the module loads");
        TOKENS.iter().for_each(|token| sandbox.alias(token, &module));

        let mut kernel = Kernel::new(KernelId(0), Settings::new(1), sandbox.clone());
        let inputs = Self::deploy(0).map(Input::Command).into();
        let outputs = kernel.run(&Batch { inputs, fuel: u32::MAX.into(), ..Batch::default() });
        let apps = kernel.query(&Query::Apps);
        let manifest = match apps {
            Ok(Answer::Apps(mut apps)) if !apps.is_empty() => apps.remove(0).manifest,
            _ => panic!("the app was not deployed: {outputs:?}"),
        };
        Self { sandbox, manifest }
    }

    /// The two steps of the deploy that has so many before it.
    pub(crate) fn deploy(number: usize) -> [Command; 2] {
        let module = Bytes::from_static(TOKENS[number % TOKENS.len()]);
        [Command::Install { module: module.clone() }, Command::Activate { module: Hash::of(&module) }]
    }

    pub(crate) fn kernel(&self, id: usize, kernels: usize) -> Kernel {
        Kernel::new(KernelId(id as u32), Settings::new(kernels as u32), self.sandbox.clone())
    }

    /// A kernel that has only what this one's records hold.
    pub(crate) fn restore(&self, kernel: &Kernel, id: usize, kernels: usize) -> Kernel {
        let (settings, records) = (Settings::new(kernels as u32), kernel.records().into_iter());
        Kernel::restore(KernelId(id as u32), settings, self.sandbox.clone(), records).expect("a kernel can be restored")
    }

    /// The kernel on which an actor lives, in a cluster of so many.
    pub fn home(&self, actor: &ActorId, kernels: usize) -> usize {
        self.vat(actor).id.slot().home(kernels as u32) as usize
    }

    pub(crate) fn vat(&self, actor: &ActorId) -> Vat {
        let actor_type = self.manifest.actor_type(&actor.actor_type).expect("the app has that type");
        let rule = self.manifest.vat_rule(actor_type);
        Vat { id: rule.vat_of(&actor.id), name: rule.vat_name(actor.address()) }
    }
}
