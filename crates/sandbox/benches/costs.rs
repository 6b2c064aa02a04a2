//! What the sandbox itself costs, beside the fuel that it charges: `cargo bench -p crank-sandbox`.
//!
//! Each figure is the best of several rounds, which is the least disturbed by other work.

#![expect(clippy::disallowed_types, reason = "a benchmark reads the clock")]

use std::time::Instant;

use crank_sandbox::{End, Host, Optimize, Sandbox, Stop};

struct Echo;

impl Host for Echo {
    fn ask(&mut self, question: &[u8], answer: &mut Vec<u8>) -> Result<u64, Stop> {
        answer.extend_from_slice(question);
        if question.is_empty() { Err(Stop) } else { Ok(0) }
    }
}

fn main() {
    let sandbox = Sandbox::new(Optimize::Speed).unwrap();
    let ask = "(drop (call $ask (i32.const 0) (i32.const 64))) (call $take (i32.const 0))";
    let ask_into =
        "(drop (call $ask_into (i32.const 0) (i32.const 64) (i32.const 0) (i32.const 64)))";
    let store = |at: u32| {
        format!("(i64.store (i32.const {at}) (i64.add (i64.load (i32.const {at})) (i64.const 1)))")
    };
    let scattered: String = (0..10).map(|card| store(card * 4096)).collect();
    let wait = format!("{scattered} (return (i32.const 1))");
    let large = format!(
        "(if (i32.eqz (i32.load (i32.const 65536)))
           (then (memory.fill (i32.const 65536) (i32.const 1) (i32.const 0x100000)))) {wait}"
    );
    for (name, pages, body) in [
        ("nothing", 6, String::new()),
        ("nothing, in 16 MiB", 256, String::new()),
        ("five asks and takes", 6, ask.repeat(5)),
        ("five asks into a buffer", 6, ask_into.repeat(5)),
        ("ten scattered cards", 6, scattered.clone()),
        ("resume, ten cards, wait", 6, wait.clone()),
        ("the same, kept live", 6, wait),
        ("resume a task of 1 MiB", 20, large.clone()),
        ("the same, kept live", 20, large),
        ("stopped by the host", 6, "(drop (call $ask (i32.const 0) (i32.const 0)))".into()),
        ("trap", 6, "(unreachable)".into()),
        ("grow a page", 6, format!("(drop (memory.grow (i32.const 1))) {scattered}")),
        ("recurse to the limit", 6, "(drop (call $run (i32.const 0)))".into()),
    ] {
        let text = format!(
            r#"(module
                 (import "crank" "ask" (func $ask (param i32 i32) (result i32)))
                 (import "crank" "ask_into" (func $ask_into (param i32 i32 i32 i32) (result i32)))
                 (import "crank" "take" (func $take (param i32)))
                 (memory (export "memory") {pages})
                 (func $run (export "crank_run") (param i32) (result i32) {body} (i32.const 0)))"#
        );
        let module = sandbox.load(&wat::parse_str(text).unwrap()).unwrap();
        let (mut task, mut fuel) = (None, 0);
        let round = |_| {
            let start = Instant::now();
            for _ in 0..200 {
                let run = module.run_live(&[0; 128], task.take(), 1 << 30, &mut Echo).unwrap();
                fuel = run.fuel_used;
                if let End::Waiting(paused) = run.end {
                    task = Some(if name.ends_with("live") {
                        paused
                    } else {
                        paused.into_image().into()
                    });
                }
            }
            start.elapsed().as_nanos() / 200
        };
        let best_ns = (0..30).map(round).min().unwrap();
        println!("{name:28} {best_ns:>8} ns {fuel:>9} fuel");
    }
}
