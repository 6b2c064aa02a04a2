//! The engine, and the modules that it has compiled.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use wasmtime::{Config, Engine, OptLevel, ProfilingStrategy};

use crate::warm::GUEST_STACK_BYTES;
use crate::{Fault, LoadError, Module};

/// How many modules are remembered. One that is forgotten lives on for as long as it is held.
const MAX_MODULES: usize = 64;

/// Compiles modules and remembers them by hash. Clones share one cache.
#[derive(Clone)]
pub struct Sandbox {
    engine: Engine,
    optimize: Optimize,
    /// The most recently asked for comes last.
    loads: Arc<Mutex<VecDeque<Arc<Load>>>>,
}

/// One module's loading, which the first thread to want it performs while the others wait.
struct Load {
    hash: [u8; 32],
    outcome: OnceLock<Result<Module, LoadError>>,
}

/// How hard the compiler works. It never changes a result.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Optimize {
    /// Compile quickly, and mark a card at every store.
    None,
    /// Run quickly.
    Speed,
}

impl Sandbox {
    /// A sandbox with an empty cache.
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
        // Built with this set, a process tells `perf` where each guest function lies.
        if option_env!("CRANK_PERF_MAP").is_some() {
            config.profiler(ProfilingStrategy::PerfMap);
        }
        Ok(Self { engine: Engine::new(&config)?, optimize, loads: Arc::default() })
    }

    /// Checks, rewrites and compiles a module, or finds it in the cache.
    pub fn load(&self, wasm: &[u8]) -> Result<Module, LoadError> {
        let load = self.find_or_begin(blake3::hash(wasm).into());
        let outcome = load
            .outcome
            .get_or_init(|| Module::compile(&self.engine, self.optimize, wasm, load.hash));
        if outcome.is_err() {
            // A fault may pass, and refusals should not crowd out modules that work.
            self.loads().retain(|other| !Arc::ptr_eq(other, &load));
        }
        outcome.clone()
    }

    /// Has `token` load as `module`, for as long as the cache remembers it. A simulator deploys a few
    /// bytes in place of a module that it would otherwise copy, hash and compress all day.
    pub fn alias(&self, token: &[u8], module: &Module) {
        let load = self.find_or_begin(blake3::hash(token).into());
        load.outcome.get_or_init(|| Ok(module.renamed(load.hash)));
    }

    fn find_or_begin(&self, hash: [u8; 32]) -> Arc<Load> {
        let mut loads = self.loads();
        let known = loads.iter().position(|load| load.hash == hash);
        let load = known
            .and_then(|position| loads.remove(position))
            .unwrap_or_else(|| Arc::new(Load { hash, outcome: OnceLock::new() }));
        if loads.len() == MAX_MODULES {
            loads.pop_front();
        }
        loads.push_back(Arc::clone(&load));
        load
    }

    fn loads(&self) -> MutexGuard<'_, VecDeque<Arc<Load>>> {
        self.loads.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    fn numbered(number: usize) -> Vec<u8> {
        let text = format!(
            r#"(module (memory (export "memory") 1)
                 (func (export "crank_run") (param i32) (result i32) i32.const {number}))"#
        );
        wat::parse_str(text).unwrap()
    }

    #[test]
    #[expect(clippy::disallowed_methods, reason = "it is about threads")]
    fn threads_that_load_one_module_at_once_share_one_compilation() {
        let sandbox = Sandbox::new(Optimize::None).unwrap();
        let barrier = Barrier::new(8);
        let load = || {
            let wasm = numbered(0);
            barrier.wait();
            sandbox.load(&wasm).unwrap()
        };
        let modules = std::thread::scope(|scope| {
            [(); 8].map(|()| scope.spawn(load)).map(|thread| thread.join().unwrap())
        });
        assert!(modules.iter().all(|module| Arc::ptr_eq(&module.0, &modules[0].0)));
    }

    #[test]
    fn the_cache_is_bounded_and_keeps_what_is_in_demand() {
        let sandbox = Sandbox::new(Optimize::None).unwrap();
        let favourite = sandbox.load(&numbered(0)).unwrap();
        for number in 1..MAX_MODULES + 8 {
            sandbox.load(&numbered(number)).unwrap();
            assert!(Arc::ptr_eq(&sandbox.load(&numbered(0)).unwrap().0, &favourite.0));
        }
        assert_eq!(sandbox.loads().len(), MAX_MODULES);
    }
}
