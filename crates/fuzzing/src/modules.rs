//! Modules into the sandbox. A module may be refused, but is never this machine's fault; and a run comes
//! out the same at both levels of optimisation, and the same again on the instance that it has used.

use std::sync::LazyLock;

use arbitrary::{Result, Unstructured};
use crank_sandbox::{End, Host, LoadError, Optimize, Sandbox, Stop};

use crate::bend;

const FUEL: u64 = 200_000;

const IMPORTS: &str = r#"(import "crank" "ask" (func $ask (param i32 i32) (result i32)))
                         (import "crank" "take" (func $take (param i32)))"#;
const EXPORTS: &str = r#"(memory (export "memory") 1)
                         (func (export "crank_run") (param i32) (result i32) (local.get 0))"#;

static SANDBOXES: LazyLock<[Sandbox; 2]> =
    LazyLock::new(|| [Optimize::None, Optimize::Speed].map(|level| Sandbox::new(level).unwrap()));

/// Remembers each question, and answers with it.
#[derive(Default, Debug, PartialEq)]
struct Echo(Vec<Vec<u8>>);

impl Host for Echo {
    fn ask(&mut self, question: &[u8], answer: &mut Vec<u8>) -> std::result::Result<u64, Stop> {
        self.0.push(question.to_vec());
        answer.extend_from_slice(question);
        Ok(1)
    }
}

pub fn run_generated(choices: &mut Unstructured<'_>) -> Result<()> {
    check(&generate(choices)?);
    Ok(())
}

pub fn load_bent(choices: &mut Unstructured<'_>) -> Result<()> {
    let mut bends = Unstructured::new(choices.bytes(choices.len().min(24))?);
    check(&bend::bytes(&generate(choices)?, &mut bends)?);
    Ok(())
}

fn generate(choices: &mut Unstructured<'_>) -> Result<Vec<u8>> {
    let module = |items| Some(wat::parse_str(format!("(module {items})")).unwrap());
    let config = wasm_smith::Config {
        available_imports: module(IMPORTS),
        exports: module(EXPORTS),
        disallow_traps: choices.arbitrary()?,
        bulk_memory_enabled: choices.arbitrary()?,
        allow_start_export: false,
        max_memories: 0,
        max_memory32_bytes: 4 << 16,
        max_table_elements: 64,
        max_exports: 0,
        exceptions_enabled: false,
        extended_const_enabled: false,
        gc_enabled: false,
        memory64_enabled: false,
        multi_value_enabled: false,
        reference_types_enabled: false,
        relaxed_simd_enabled: false,
        simd_enabled: false,
        tail_call_enabled: false,
        threads_enabled: false,
        wide_arithmetic_enabled: false,
        ..wasm_smith::Config::default()
    };
    Ok(wasm_smith::Module::new(config, choices)?.to_bytes())
}

fn check(wasm: &[u8]) {
    let seen = SANDBOXES.each_ref().map(|sandbox| {
        let module = match sandbox.load(wasm) {
            Ok(module) => module,
            Err(LoadError::Refused(why)) => return Err(why),
            Err(LoadError::Fault(fault)) => panic!("{fault}"),
        };
        // An entry's length is the argument, so these take different ways through the code.
        let deliver = |length: usize| {
            let (mut echo, entry) = (Echo::default(), vec![7; length]);
            let first = module.run(&entry, None, FUEL, &mut echo).unwrap();
            let End::Waiting(image) = &first.end else { return (first, None, echo) };
            let resumed = module.run(&entry, Some(image), FUEL, &mut echo).unwrap();
            (first, Some(resumed), echo)
        };
        let runs = [0, 1, 300].map(deliver);
        assert_eq!(runs, [0, 1, 300].map(deliver), "something outlived a crank");
        Ok(runs)
    });
    assert_eq!(seen[0], seen[1]);
}

#[test]
fn most_generated_modules_are_run_and_not_refused() {
    let load = |seed| {
        let mut input = [0; 1024];
        fastrand::Rng::with_seed(seed).fill(&mut input);
        let wasm = generate(&mut Unstructured::new(&input)).unwrap();
        SANDBOXES[0].load(&wasm).inspect_err(|why| println!("{why}")).ok()
    };
    assert!((0..40).filter_map(load).count() > 20);
}
