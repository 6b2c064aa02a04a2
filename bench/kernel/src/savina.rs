//! The Savina examples, whose answers are known.

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use crate::exchange::{Exchange, Spent};

/// An actor type, its method and argument, and what must be true of the answer.
type Program = (&'static str, &'static str, Value, fn(&Value) -> bool);

pub fn run(mut exchange: Exchange) -> Result<()> {
    let programs: [Program; 5] = [
        ("teller", "run", json!({"accounts": 100, "transfers": 2000}), |audit| {
            audit["money"] == 100_000 && audit["credited"] == audit["confirmed"]
        }),
        ("producer", "run", json!({"tally": "t", "messages": 10_000}), |count| count == 10_000),
        ("fibonacci", "of", json!(17), |number| number == 1597),
        ("link", "pass", json!({"links": 100, "hops": 3001}), |place| place == 1),
        ("sieve", "run", json!(10_000), |primes| primes["count"] == 1229),
    ];
    crate::callgrind::start();
    for (actor_type, method, argument, is_right) in programs {
        exchange.spent = Spent::default();
        let answer = exchange.answer(actor_type, "0", method, &argument)?;
        ensure!(is_right(&answer), "{actor_type}/0/{method} answered {answer}");
        let (name, spent) = (format!("{actor_type}/{method}"), exchange.spent);
        println!("{}; {:.1?} in all", crate::report(&name, spent), spent.cpu);
    }
    Ok(())
}
