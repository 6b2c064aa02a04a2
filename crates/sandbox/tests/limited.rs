//! This limits its process's memory, so it is the only test in it.

#![cfg(target_os = "linux")]

use crank_sandbox::{End, Fault, Host, Module, Optimize, Sandbox, Stop};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Runs its module again within each ask, so many times.
struct Nesting<'a>(&'a Module, u32);

impl Host for Nesting<'_> {
    fn ask(&mut self, _: &[u8], _: &mut Vec<u8>) -> Result<u64, Stop> {
        if let Some(more) = self.1.checked_sub(1) {
            let run = self.0.run(&[], None, 1 << 20, &mut Nesting(self.0, more));
            assert_eq!(run.unwrap().end, End::Done);
        }
        Ok(0)
    }
}

/// Lets the process have so many more MiB of data than it has now.
fn limit_data(more_mib: u64) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmData:")).unwrap();
    let kib: u64 = line.trim_end_matches("kB").trim().parse().unwrap();
    let current = Some((kib << 10) + (more_mib << 20));
    setrlimit(Resource::Data, Rlimit { current, ..getrlimit(Resource::Data) }).unwrap();
}

#[test]
fn nested_runs_fit_a_small_limit_on_data_and_a_lack_of_memory_passes() {
    let sandbox = Sandbox::new(Optimize::None).unwrap();
    let [small, large] = [1, 1000].map(|pages| {
        let text = format!(
            r#"(module (import "crank" "ask" (func $ask (param i32 i32) (result i32)))
                 (memory (export "memory") {pages})
                 (func (export "crank_run") (param i32) (result i32)
                   (call $ask (i32.const 0) (i32.const 0))))"#
        );
        sandbox.load(&wat::parse_str(text).unwrap()).unwrap()
    });
    let run = |module, depth| module_run(module, depth).map(|end| assert_eq!(end, End::Done));
    limit_data(40);
    run(&small, 64).unwrap();
    assert!(matches!(run(&large, 0), Err(Fault::Shortage(_))));
    limit_data(200);
    run(&large, 0).unwrap();
}

fn module_run(module: &Module, depth: u32) -> Result<End, Fault> {
    module.run(&[], None, 1 << 20, &mut Nesting(module, depth)).map(|run| run.end)
}
