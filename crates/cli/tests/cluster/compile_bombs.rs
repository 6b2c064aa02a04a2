//! A module that would exhaust the compiler is refused before it enters any log.

use crank_client::Method;
use crank_client::api::Outcome;

use crate::stage::{open_firm_on, problem, setup};

/// Well within every count. The optimiser computes the chain again for each side branch that uses it.
fn bomb() -> Vec<u8> {
    let link = "(local.set $sum (i32.mul (i32.xor (local.get $sum) (local.get $seed)) (local.get $sum)))
                (if (i32.load (local.get $seed)) (then (i32.store (local.get $seed) (local.get $sum))))";
    let function = format!(
        "(func (param $seed i32) (result i32) (local $sum i32)
           (local.set $sum (i32.load (i32.const 8))) {} (i32.const 0))",
        link.repeat(2_000)
    );
    let exports = r#"(memory (export "memory") 1) (export "crank_run" (func 0))"#;
    let text = format!("(module {exports} {})", function.repeat(12));
    wat::parse_str(text).unwrap()
}

fn is_refused(limit: [&str; 2]) {
    let mut cluster = setup(1, 1).shape(1, 1, 1).flags(limit).start().unwrap();
    let before = cluster.wait_until_serving().unwrap().kernels[0].replicas[0].committed;
    let response = cluster.http(1, (Method::POST, "/v1/apps"), &[], bomb()).unwrap();
    let problem = problem(&response, 400, Outcome::Refused);
    assert!(problem.detail.contains("did not compile within"), "{problem:?}");
    assert_eq!(cluster.describe().unwrap().kernels[0].replicas[0].committed, before);
    open_firm_on(&cluster, 0);
}

#[test]
fn one_that_takes_too_much_memory_is_refused() {
    is_refused(["--compile-bytes", "300000000"]);
}

#[test]
fn one_that_takes_too_long_is_refused() {
    is_refused(["--compile-seconds", "5"]);
}
