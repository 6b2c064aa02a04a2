//! What a TypeScript delivery costs in the sandbox: `cargo bench -p crank-typescript`.
//!
//! Each figure is the best of many short rounds, which is the least disturbed by other work.

#[path = "../tests/typescript/rig.rs"]
mod rig;

use std::time::Instant;

use crank_sandbox::{End, Optimize};
use serde_json::{Value, json};

use crate::rig::Delivery;

const RUNS_PER_ROUND: u32 = 20;

fn main() {
    let wasm = rig::probe();
    let start = Instant::now();
    let module = crank_code_cache::sandbox(Optimize::Speed).unwrap().load(&wasm).unwrap();
    println!("a module of {} KiB, compiled in {:.1?}", wasm.len() >> 10, start.elapsed());

    let (none, account) = (&Value::Null, &json!({"sent": 3, "cash": 1000}));
    let transfer =
        || Delivery::start("account.transfer", account, &json!({"to": "two", "amount": 5}));
    let nap = || Delivery::start("clock.nap", &json!({"rung": []}), &json!(10));
    let labels = json!({"rung": vec!["a label of twenty-six bytes"; 200]});
    let resumed = Delivery::resume("account", account, &transfer().run(&module), &json!(5));
    for (name, delivery) in [
        ("no state, no argument", Delivery::start("teller.nothing", none, none)),
        ("add to a field", Delivery::start("account.add", account, &json!(5))),
        ("a field and a row", Delivery::start("account.receive", account, &json!(5))),
        ("read and write 200 strings", Delivery::start("clock.ring", &labels, &json!("one more"))),
        ("sleep", nap()),
        ("sleep, with 200 strings", Delivery::start("clock.nap", &labels, &json!(10))),
        ("write, undo, call, wait", transfer()),
        ("resume, write, answer", resumed),
    ] {
        let round = |_| {
            let start = Instant::now();
            (0..RUNS_PER_ROUND).for_each(|_| drop(delivery.run(&module)));
            start.elapsed() / RUNS_PER_ROUND
        };
        let (best, outcome) = ((0..500).map(round).min().unwrap(), delivery.run(&module));
        let end = match &outcome.run.end {
            End::Waiting(image) => format!("a task of {} bytes", image.0.len()),
            _ => format!("answers {}", outcome.result().unwrap()),
        };
        println!("{name:26} {best:>8.1?} {:>8} fuel  {end}", outcome.run.fuel_used);
    }
}
