//! The oracle's app, compiled once for all kernels, seeds and threads.

use std::collections::BTreeMap;
use std::path::Path;

use bytes::Bytes;
use crank_kernel::{Command, Hash, Kernel, KernelId, Optimize, Sandbox, Settings};

/// Each stands for the module, which would outweigh the rest of a kernel's state. The sandbox takes them for two versions.
const TOKENS: [&[u8]; 2] = [b"the oracle's app", b"its next version"];

/// All that a kernel saves.
pub(crate) type Records = BTreeMap<Bytes, Bytes>;

/// A sandbox that has the app.
pub struct App(Sandbox);

impl App {
    /// Builds and compiles it.
    pub fn build() -> Self {
        Self::of(&crank_forge::app("oracle"))
    }

    /// The same app in TypeScript.
    pub fn build_typescript() -> Self {
        let project = Path::new(env!("CARGO_MANIFEST_DIR")).join("typescript");
        let module = crank_typescript::build(&project).unwrap_or_else(|error| panic!("{error}"));
        Self::of(&std::fs::read(module).expect("the module was just written"))
    }

    fn of(module: &[u8]) -> Self {
        let sandbox =
            crank_code_cache::sandbox(Optimize::Speed).expect("this machine can run WebAssembly");
        let module = sandbox.load(module).expect("the module loads");
        TOKENS.iter().for_each(|token| sandbox.alias(token, &module));
        Self(sandbox)
    }

    /// The only one in which a story's batches can run.
    pub fn sandbox(&self) -> &Sandbox {
        &self.0
    }

    /// The two steps of the deploy that has so many before it.
    pub(crate) fn deploy(number: usize) -> [Command; 2] {
        let module = Bytes::from_static(TOKENS[number % TOKENS.len()]);
        [
            Command::Install { module: module.clone() },
            Command::Activate { module: Hash::of(&module) },
        ]
    }

    pub(crate) fn kernel(&self, id: usize, kernels: usize) -> Kernel {
        Kernel::new(KernelId(id as u32), Settings::new(kernels as u32), self.0.clone())
    }

    pub(crate) fn restore(&self, records: Records, id: usize, kernels: usize) -> Kernel {
        let (id, settings) = (KernelId(id as u32), Settings::new(kernels as u32));
        Kernel::restore(id, settings, self.0.clone(), records.into_iter())
            .expect("a kernel can be restored")
    }
}
