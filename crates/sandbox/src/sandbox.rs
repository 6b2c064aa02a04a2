//! The modules that are loaded.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use crate::compiler::Compiler;
use crate::{CodeCache, Delegate, Fault, LoadError, Module, Optimize};

/// How many modules are remembered. One that is forgotten lives on for as long as it is held.
const MAX_MODULES: usize = 64;

/// How much machine code and data is remembered that nobody holds. A module in TypeScript has 13 MiB.
const IDLE_BYTES_MAX: usize = 28 << 20;

/// Compiles modules and remembers them by hash. Clones share one cache.
#[derive(Clone)]
pub struct Sandbox {
    compiler: Compiler,
    /// The most recently asked for comes last.
    loads: Arc<Mutex<VecDeque<Arc<Load>>>>,
    idle_bytes_max: usize,
}

/// One module's loading, which the first thread to want it performs while the others wait.
struct Load {
    hash: [u8; 32],
    outcome: OnceLock<Result<Module, LoadError>>,
}

impl Load {
    /// The memory that forgetting it would free.
    fn idle_bytes(&self) -> usize {
        match self.outcome.get() {
            Some(Ok(module)) if module.0.holders() == 1 => module.0.bytes,
            _ => 0,
        }
    }
}

impl Sandbox {
    /// A sandbox with an empty cache.
    pub fn new(optimize: Optimize) -> Result<Self, Fault> {
        Ok(Self {
            compiler: Compiler::new(optimize)?,
            loads: Arc::default(),
            idle_bytes_max: IDLE_BYTES_MAX,
        })
    }

    /// Looks there for a module's machine code before compiling it.
    pub fn with_code_cache(self, cache: Arc<dyn CodeCache>) -> Self {
        Self { compiler: self.compiler.with_cache(cache), ..self }
    }

    /// Has that compile whatever no cache has.
    pub fn with_delegate(self, delegate: Arc<dyn Delegate>) -> Self {
        Self { compiler: self.compiler.with_delegate(delegate), ..self }
    }

    /// Checks, rewrites and compiles a module for another process, whose [`Delegate`] this one is.
    pub fn machine_code(&self, wasm: &[u8]) -> Result<Vec<u8>, LoadError> {
        self.compiler.compile_here(wasm, &crate::inspect::inspect(wasm)?)
    }

    /// Checks, rewrites and compiles a module, or finds it in the cache. Any thread may call
    /// this, including one of rayon's.
    pub fn load(&self, wasm: &[u8]) -> Result<Module, LoadError> {
        let load = self.find_or_begin(blake3::hash(wasm).into());
        let outcome = load.outcome.get_or_init(|| Module::load(&self.compiler, wasm, load.hash));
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
        if known.is_none() {
            self.forget_idle(&mut loads);
        }
        loads.push_back(Arc::clone(&load));
        load
    }

    /// Forgets the oldest modules that nobody holds, until the rest of those are within the bound.
    fn forget_idle(&self, loads: &mut VecDeque<Arc<Load>>) {
        let mut total: usize = loads.iter().map(|load| load.idle_bytes()).sum();
        loads.retain(|load| {
            let bytes = if total > self.idle_bytes_max { load.idle_bytes() } else { 0 };
            total = total.saturating_sub(bytes);
            bytes == 0
        });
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
    fn a_module_that_no_cache_has_is_compiled_by_the_delegate_unless_that_fails() {
        struct Other(Sandbox, Mutex<Vec<bool>>);
        #[allow(unsafe_code, reason = "the trait demands it")]
        // SAFETY: it is this process, with the same settings.
        unsafe impl Delegate for Other {
            fn machine_code(&self, wasm: &[u8]) -> Option<Vec<u8>> {
                let code = self.0.machine_code(wasm).ok().filter(|_| wasm == numbered(1));
                self.1.lock().unwrap().push(code.is_some());
                code
            }
        }
        let other = Arc::new(Other(Sandbox::new(Optimize::None).unwrap(), Mutex::default()));
        let sandbox = Sandbox::new(Optimize::None).unwrap().with_delegate(other.clone());
        assert!([1, 2, 1].iter().all(|&number| sandbox.load(&numbered(number)).is_ok()));
        assert_eq!(*other.1.lock().unwrap(), [true, false]);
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

    /// There are more jobs than threads, so a thread that waits inside rayon has one to take up.
    #[test]
    fn rayon_jobs_that_all_load_one_module_do_not_deadlock() {
        let functions = "(func (result i32) i32.const 1)".repeat(200);
        let (done, finished) = std::sync::mpsc::channel();
        rayon::spawn(move || {
            for round in 0..20 {
                let text = format!(
                    r#"(module (memory (export "memory") 1) {functions}
                         (func (export "crank_run") (param i32) (result i32) i32.const {round}))"#
                );
                let (sandbox, wasm) = (Sandbox::new(Optimize::None), wat::parse_str(text));
                let (sandbox, wasm) = (sandbox.unwrap(), wasm.unwrap());
                let others = numbered(0);
                // The jobs that load the other module leave their threads free to help with this one.
                rayon::scope(|scope| {
                    for job in 0..256 {
                        let wasm = if job % 64 == 0 { &wasm } else { &others };
                        scope.spawn(|_| drop(sandbox.load(wasm).unwrap()));
                    }
                });
            }
            done.send(()).unwrap();
        });
        finished.recv_timeout(std::time::Duration::from_secs(60)).expect("the jobs are stuck");
    }

    #[test]
    fn modules_that_nobody_holds_are_freed_beyond_a_bound_in_bytes_though_they_have_run() {
        let sandbox = Sandbox::new(Optimize::None).unwrap();
        let held = sandbox.load(&numbered(0)).unwrap();
        let sandbox = Sandbox { idle_bytes_max: held.0.bytes * 5 / 2, ..sandbox };
        let run_once = |number| {
            let module = sandbox.load(&numbered(number)).unwrap();
            crate::warm::give_back(crate::warm::take(&module.0).unwrap());
            Arc::downgrade(&module.0)
        };
        let modules = [1, 2, 3, 4, 5, 6].map(run_once);
        assert_eq!(
            modules.map(|it| it.strong_count() > 0),
            [false, false, false, true, true, true]
        );
        assert!(Arc::ptr_eq(&sandbox.load(&numbered(0)).unwrap().0, &held.0));
    }

    #[test]
    #[expect(clippy::disallowed_methods, reason = "it is about threads")]
    fn a_thread_that_is_idle_does_not_keep_a_module_that_is_forgotten() {
        let sandbox = Sandbox { idle_bytes_max: 0, ..Sandbox::new(Optimize::None).unwrap() };
        let run_once = |number| {
            let module = sandbox.load(&numbered(number)).unwrap();
            crate::warm::give_back(crate::warm::take(&module.0).unwrap());
            Arc::downgrade(&module.0)
        };
        let (first, turn) = (OnceLock::new(), Barrier::new(2));
        let is_kept = std::thread::scope(|scope| {
            scope.spawn(|| (first.set(run_once(1)), turn.wait(), turn.wait()));
            turn.wait();
            run_once(2);
            let is_kept = first.wait().strong_count() > 0;
            turn.wait();
            is_kept
        });
        assert!(!is_kept);
    }

    #[test]
    fn a_thread_uses_one_instance_with_and_without_a_lease_and_frees_forgotten_modules_under_one() {
        let sandbox = Sandbox { idle_bytes_max: 0, ..Sandbox::new(Optimize::None).unwrap() };
        let run_once = |number| {
            let module = sandbox.load(&numbered(number)).unwrap();
            let instance = crate::warm::take(&module.0).unwrap();
            // Each instance holds its module, as do the cache and this function.
            let instances = Arc::strong_count(&module.0) - 2;
            crate::warm::give_back(instance);
            (instances, Arc::downgrade(&module.0))
        };
        run_once(1);
        let leases = [(); 2].map(|()| crate::Lease::take());
        assert_eq!(run_once(1).0, 1);
        drop(leases);
        let (instances, first) = run_once(1);
        assert_eq!(instances, 1);

        let _lease = crate::Lease::take();
        run_once(2);
        assert_eq!(first.strong_count(), 0);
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
