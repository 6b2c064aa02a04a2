//! From a checked module to machine code, which a cache may have already.

use std::hash::Hash;
use std::sync::Arc;

use rayon::{ThreadBuilder, ThreadPoolBuilder};
use wasmtime::{Config, Engine, OptLevel, ProfilingStrategy};
use xxhash_rust::xxh3::Xxh3Default;

use crate::inspect::Outline;
use crate::rewrite::rewrite;
use crate::stack::GUEST_STACK_BYTES;
use crate::{Fault, LoadError};

/// How many functions of a module are compiled at once. It is the same on every machine, so a module that
/// was tried on one takes about as much memory on all.
const COMPILER_THREADS: usize = 4;

/// How hard the rewriting and the compiler work. It never changes a result.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Optimize {
    /// Compile quickly, and mark a card at every store.
    None,
    /// Run the compiler's optimiser, and leave out the marks that are certainly made already.
    Speed,
}

/// Keeps machine code for longer than a process lives.
///
/// # Safety
/// The bytes are run unchecked. They must be exactly what `compile` returned for this key, in this build of the program.
#[allow(unsafe_code, reason = "machine code cannot be checked")]
pub unsafe trait CodeCache: Send + Sync {
    /// Returns what is kept under `key`, which covers the module, the settings and the processor. Otherwise it calls `compile`.
    fn get_or_compile(
        &self,
        key: &[u8; 32],
        compile: &dyn Fn() -> Result<Vec<u8>, LoadError>,
    ) -> Result<Vec<u8>, LoadError>;
}

/// Compiles somewhere else than in this process's heap.
///
/// # Safety
/// The bytes are run unchecked. They must be exactly what [`Sandbox::machine_code`](crate::Sandbox::machine_code) returned for this
/// module, with the same settings, on this machine and in this build of the program.
#[allow(unsafe_code, reason = "machine code cannot be checked")]
pub unsafe trait Delegate: Send + Sync {
    /// Nothing if that fails for any reason. The module is then compiled here.
    fn machine_code(&self, wasm: &[u8]) -> Option<Vec<u8>>;
}

/// The engine and its settings.
#[derive(Clone)]
pub struct Compiler {
    engine: Engine,
    optimize: Optimize,
    cache: Option<Arc<dyn CodeCache>>,
    delegate: Option<Arc<dyn Delegate>>,
}

impl Compiler {
    pub fn new(optimize: Optimize) -> Result<Self, Fault> {
        let mut config = Config::new();
        config
            .cranelift_opt_level(match optimize {
                Optimize::None => OptLevel::None,
                Optimize::Speed => OptLevel::Speed,
            })
            .wasm_multi_memory(true)
            .memory_may_move(false)
            .max_wasm_stack(GUEST_STACK_BYTES)
            // Unused, but the engine insists that it is no smaller.
            .async_stack_size(GUEST_STACK_BYTES)
            // Walking a deep stack would make a trap cost more than its price.
            .wasm_backtrace_max_frames(None)
            .generate_address_map(false);
        // The optimiser would lift code out of a loop even from a branch that is never taken, and so run it unpaid.
        // `pins` bounds what else it moves. See journal/the-optimiser.md.
        #[allow(unsafe_code, reason = "the engine has no safe way to set this flag")]
        // SAFETY: the flag only leaves out an optimisation. The engine sets it too, when it counts fuel itself.
        unsafe {
            config.cranelift_flag_set("enable_licm", "false");
        }
        // Built with this set, a process tells `perf` where each guest function lies.
        // Turn it on to profile guests. No gain was measured, no reason for the default is
        // recorded, and there is no journal entry.
        if option_env!("CRANK_PERF_MAP").is_some() {
            config.profiler(ProfilingStrategy::PerfMap);
        }
        Ok(Self { engine: Engine::new(&config)?, optimize, cache: None, delegate: None })
    }

    pub fn with_cache(self, cache: Arc<dyn CodeCache>) -> Self {
        Self { cache: Some(cache), ..self }
    }

    pub fn with_delegate(self, delegate: Arc<dyn Delegate>) -> Self {
        Self { delegate: Some(delegate), ..self }
    }

    /// Rewrites and compiles a module that has passed inspection, and has this hash.
    pub fn compile(
        &self,
        wasm: &[u8],
        outline: &Outline<'_>,
        hash: &[u8; 32],
    ) -> Result<wasmtime::Module, LoadError> {
        let compile = || match self.delegate.as_ref().and_then(|it| it.machine_code(wasm)) {
            Some(code) => Ok(code),
            None => self.compile_here(wasm, outline),
        };
        let code = match &self.cache {
            Some(cache) => cache.get_or_compile(&self.key(hash), &compile)?,
            None => compile()?,
        };
        #[allow(unsafe_code, reason = "the engine has no other way to take another's module")]
        // SAFETY: an engine with the same settings made these bytes, either just now or as the cache or delegate promises.
        let module = unsafe { wasmtime::Module::deserialize(&self.engine, code) };
        Ok(module.map_err(Fault::shortage)?)
    }

    pub fn compile_here(&self, wasm: &[u8], outline: &Outline<'_>) -> Result<Vec<u8>, LoadError> {
        on_compiler_threads(|| self.machine_code(wasm, outline))
    }

    fn machine_code(&self, wasm: &[u8], outline: &Outline<'_>) -> Result<Vec<u8>, LoadError> {
        let rewritten = rewrite(wasm, outline, self.optimize)?;
        // An engine keeps its compiler's working memory for as long as it lives, so another one compiles.
        let engine = Engine::new(self.engine.config());
        Ok(engine.and_then(|it| it.precompile_module(&rewritten)).map_err(Fault::from)?)
    }

    fn key(&self, module_hash: &[u8; 32]) -> [u8; 32] {
        let mut settings = Xxh3Default::new();
        (self.optimize, self.engine.precompile_compatibility_hash()).hash(&mut settings);
        blake3::keyed_hash(module_hash, &settings.digest128().to_le_bytes()).into()
    }
}

/// Runs a compilation on threads that run nothing else, and blocks until it ends. They end with it,
/// and so give back the memory that they have used.
///
/// The engine spreads its work with rayon. In the caller's pool that could deadlock in two ways: every
/// thread may be waiting for this module, and a thread that waits for a part of the work takes up another
/// job, which may load the same module. A rayon thread takes up jobs even while it waits for another
/// pool, so a plain thread does that waiting.
#[expect(clippy::disallowed_methods, reason = "the result does not depend on the thread")]
fn on_compiler_threads(
    compile: impl FnOnce() -> Result<Vec<u8>, LoadError> + Send,
) -> Result<Vec<u8>, LoadError> {
    let in_pool = || {
        let pool = ThreadPoolBuilder::new().num_threads(COMPILER_THREADS);
        let pool = pool.thread_name(|number| format!("compiler-{number}"));
        pool.build_scoped(ThreadBuilder::run, |pool| pool.install(compile))
    };
    let shortage = |error| Fault::Shortage(format!("the compiler's threads cannot start: {error}"));
    let compiled = std::thread::scope(|scope| {
        std::thread::Builder::new().spawn_scoped(scope, in_pool).map(|thread| thread.join())
    });
    let compiled = compiled.map_err(|error| shortage(error.to_string()))?;
    let compiled = compiled.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    compiled.map_err(|error| shortage(error.to_string()))?
}

#[cfg(test)]
mod tests {
    use std::sync::OnceLock;

    use super::*;

    #[test]
    fn few_threads_compile_a_module_and_they_end_with_it() {
        thread_local!(static HELD: OnceLock<Arc<()>> = const { OnceLock::new() });
        let (alive, compiler) = (Arc::new(()), Compiler::new(Optimize::None).unwrap());
        let text = r#"(module (memory (export "memory") 1)
                        (func (export "crank_run") (param i32) (result i32) i32.const 0))"#;
        let wasm = wat::parse_str(text).unwrap();
        let compile = || {
            let threads = rayon::broadcast(|_| HELD.with(|held| held.set(Arc::clone(&alive))));
            assert_eq!(threads.len(), COMPILER_THREADS);
            compiler.machine_code(&wasm, &crate::inspect::inspect(&wasm)?)
        };
        on_compiler_threads(compile).unwrap();
        // A thread drops its own values a moment after it has been joined.
        while Arc::strong_count(&alive) > 1 {
            std::thread::yield_now();
        }
    }
}
