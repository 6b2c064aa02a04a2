//! The engine computes what the language says: a case for each result that it once got wrong, and random programs.

use std::process::Command;

use crank_sandbox::{Module, Optimize};
use serde_json::{Value, json};

use crate::deliveries::load;
use crate::rig::{Delivery, probe};

fn run(module: &Module, body: &str) -> Value {
    let outcome = Delivery::start("script.run", &Value::Null, &json!(body)).run(module);
    outcome.result().unwrap_or_else(|failure| panic!("{failure:?} in\n{body}"))
}

fn check(cases: &[(&str, &str)]) {
    let module = load(&probe(), Optimize::Speed);
    let opening = r#""use strict"; const kept = [], all = () => kept.map((it) => it()), long = "9".repeat(600);"#;
    for (body, expected) in cases {
        assert_eq!(run(&module, &format!("{opening} {body}")), *expected, "{body}");
    }
}

#[test]
fn a_round_that_ends_with_continue_keeps_its_own_variables() {
    check(&[
        ("for (let i = 0; i < 3; i++) { kept.push(() => i); continue; } return all()", "0,1,2"),
        ("for (let i = 0; i++ < 2; ) { kept.push(() => i); continue; } return all()", "1,2"),
        (
            "a: for (let i = 0; i < 2; i++) for (;;) { kept.push(() => i); continue a; } return all()",
            "0,1",
        ),
    ]);
}

#[test]
fn a_block_that_an_exception_leaves_keeps_its_own_variables() {
    check(&[
        (
            "for (const i of [1, 2]) try { const j = i; kept.push(() => j); throw 0; } catch {} return all()",
            "1,2",
        ),
        (
            "for (const i of [1, 2]) try { for (const j of [i]) throw kept.push(() => j); } catch {} return all()",
            "1,2",
        ),
        (
            "for (const i of [1, 2]) try { try { throw i; } catch (j) { throw kept.push(() => j); } } catch {} return all()",
            "1,2",
        ),
    ]);
}

#[test]
fn a_negative_bigint_is_ordered_among_floats() {
    check(&[(
        "return [-5n >= -5e9, -9000000000000n >= -5e9, -0.5 < -1n, 5n < 5e9]",
        "true,false,false,true",
    )]);
}

#[test]
fn a_joined_string_equals_the_same_in_one_piece() {
    check(&[(
        "return [long + 9 == '9'.repeat(601), '9'.repeat(601) != 9 + long, long + 8 == '9'.repeat(601)]",
        "true,false,false",
    )]);
}

#[test]
fn a_joined_string_is_ordered_exactly_among_bigints() {
    check(&[("return [1 + long < BigInt(2 + long), BigInt(2 + long) <= 1 + long]", "true,false")]);
}

#[test]
fn a_set_finds_a_joined_string() {
    check(&[(
        "const names = [...'abcdefghijklmnopqrst']; return new Set(names.flatMap((it) => [it + long, [it, long].join('')])).size",
        "20",
    )]);
}

#[test]
fn a_record_finds_a_key_that_began_as_the_name_of_a_deleted_member() {
    let body = "function account() { const name = ['account', '-12'].join(''), busy = {}; busy[name] = true; delete busy[name]; return name; }
        const totals = {}; totals[account() + 'b'] = 100; return totals[['account', '-12', 'b'].join('')]";
    check(&[(body, "100")]);
}

#[test]
fn a_computed_key_is_converted_before_its_value_is_evaluated() {
    check(&[("const path = ['a', 'b']; return Object.keys({ [path]: path.pop() })[0]", "a,b")]);
}

#[test]
fn a_date_with_a_month_or_a_day_of_zero_is_invalid() {
    check(&[
        (
            "return ['2023-00-01', '2023-01-00', '2023-00', '0001-00-01'].map(Date.parse)",
            "NaN,NaN,NaN,NaN",
        ),
        ("return ['2023-00-01T10:00Z', '1970-01-02'].map((it) => +new Date(it))", "NaN,86400000"),
    ]);
}

/// The first `await` lets the handler that runs this body await it, which is a look-up too.
#[test]
fn a_loop_with_await_looks_up_constructors_as_often_as_the_language_says() {
    let body = "return (async () => { await 0; const one = Promise.resolve(0);
        Object.defineProperty(Promise.prototype, 'constructor', { get: () => (kept.push('look'), Promise) });
        for await (const _ of [one]) kept.push('loop'); return kept.join() })()";
    check(&[(body, "look,look,loop,look")]);
}

#[test]
fn random_programs_give_what_they_give_in_node() {
    const PROGRAMS: usize = 600;
    let generator = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/random-programs.mjs");
    let output =
        Command::new("node").args([generator, "0", &PROGRAMS.to_string()]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let cases: Vec<(String, String)> = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(cases.len(), PROGRAMS);
    let module = load(&probe(), Optimize::Speed);
    for (seed, (body, expected)) in cases.iter().enumerate() {
        assert_eq!(run(&module, body), *expected, "seed {seed}:\n{body}");
    }
}
