//! A module that would exhaust the compiler is refused before it enters any log.

use crank_client::Method;
use crank_client::api::Outcome;

use crate::stage::{crank, problem, setup};

/// Within every count. Each of these conversions compiles to a dozen instructions, so it takes over a gigabyte.
fn bomb() -> Vec<u8> {
    let chain = "f32.convert_i32_s i32.trunc_f32_u ".repeat(60_000);
    let function = format!("(func (param i32) (result i32) local.get 0 {chain})");
    let exports = r#"(memory (export "memory") 1) (export "crank_run" (func 0))"#;
    let text = format!("(module {exports} {})", function.repeat(28));
    wat::parse_str(text).unwrap()
}

fn is_refused(limits: &[&str], named: &str) {
    // The limits bind this app too, and Tidewater takes almost 8 s to compile on a busy machine.
    let app = crank_forge::app_path("counter");
    let mut cluster =
        setup(1, 1).shape(1, 1, 1).without_app().app(app).flags(limits).start().unwrap();
    // A new kernel logs its first placement by itself, a moment after it has begun. The call comes after that batch.
    let is_placed = |log: String| log.contains("kernel 0: takes up a new placement").then_some(());
    cluster.wait_for("the first placement", |cluster| is_placed(cluster.log(1).ok()?)).unwrap();
    crank(&cluster, &["call", "counter/earlier", "add", "1"]);
    let before = cluster.wait_until_serving().unwrap().kernels[0].replicas[0].committed;
    let response = cluster.http(1, (Method::POST, "/v1/apps"), &[], bomb()).unwrap();
    let problem = problem(&response, 400, Outcome::Refused);
    assert!(problem.detail.contains(&format!("did not compile within {named}")), "{problem:?}");
    assert_eq!(cluster.describe().unwrap().kernels[0].replicas[0].committed, before);
    assert_eq!(crank(&cluster, &["call", "counter/c", "add", "5"])["result"], 5);
}

#[test]
fn one_that_takes_too_much_memory_is_refused() {
    // In the usual time it may run out of that too, and a refusal does not say which it was.
    is_refused(&["--compile-bytes", "600000000", "--compile-seconds", "3600"], "572 MiB");
}

#[test]
fn one_that_takes_too_long_is_refused() {
    // With the usual memory it would run out of that first.
    is_refused(&["--compile-seconds", "8", "--compile-bytes", "17179869184"], "16384 MiB and 8 s");
}
