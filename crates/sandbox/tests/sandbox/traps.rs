//! Every bad end comes at the same point, for the same fuel, in the same words.

use std::ops::Range;

use crank_abi::FailureKind::{OutOfFuel, Trap, Violation};
use crank_sandbox::End;
use crank_sandbox::rules::{CROSSING_FUEL, TRAP_FUEL};

use crate::guest::{FUEL, Guest};

#[test]
fn endless_loops_run_out_of_fuel() {
    for body in [
        "(loop (br 0))",
        "(loop (br_if 0 (i32.const 1)))",
        "(loop (br_table 0 0 (local.get $length)))",
        "(loop (block (block (br 2))))",
        "(loop (if (local.get $length) (then) (else (br 1))))",
        "(loop (call $nothing) (br 0))",
        "(loop (call $take (i32.const 0)) (br 0))",
    ] {
        let seen = Guest::new("(func $nothing (return))", body).run_with(b"", None, 1_000_000);
        seen.assert_failed(OutOfFuel, "out of fuel");
        assert_eq!(seen.run.fuel_used, 1_000_000);
    }
}

#[test]
fn a_tree_of_calls_without_a_loop_runs_out_of_fuel() {
    let level = |n| format!("(func $f{n} (call $f{m}) (call $f{m}))", m = n + 1);
    let items = (0..60).map(level).collect::<String>() + "(func $f60)";
    Guest::new(&items, "(call $f0)").run(0).assert_failed(OutOfFuel, "");
}

/// The figures are part of the rules. If this fails, recorded histories no longer replay.
#[test]
fn fuel_is_exact() {
    let guest = Guest::new(
        "(func $less (param i32) (result i32) (return (i32.sub (local.get 0) (i32.const 1))))",
        "(loop (br_if 0 (local.tee $length (call $less (local.get $length)))))",
    );
    // Each turn: 4 instructions, 4 to enter the callee and 4 in it. Once: 4 to enter, and 2 more.
    // Afterwards, 24 for the two pages, which is charged only as far as there is fuel.
    assert_eq!(guest.run(1000).run.fuel_used, 1000 * 12 + 6 + 24);
    assert_eq!(guest.run_with(&[0; 1000], None, 12_006).run.end, End::Done);
    guest.run_with(&[0; 1000], None, 12_005).assert_failed(OutOfFuel, "");
    guest.run_with(&[0], None, 0).assert_failed(OutOfFuel, "");
    assert_eq!(guest.run_with(&[0], None, u64::MAX).run.fuel_used, 18 + 24);
}

#[test]
fn work_done_before_a_trap_is_charged() {
    let guest = Guest::new(
        "",
        "(loop (drop (i32.div_u (i32.const 1) (local.get $length)))
               (local.set $length (i32.sub (local.get $length) (i32.const 1))) (br 0))",
    );
    let [short, long] = [0, 100_000].map(|turns| guest.run(turns).run.fuel_used);
    assert!(short >= TRAP_FUEL);
    assert_eq!(long - short, 100_000 * 9);
}

#[test]
fn bytes_are_charged_wherever_they_move() {
    for body in [
        "(memory.fill (i32.const 0) (i32.const 1) (local.get $length))",
        "(memory.copy (i32.const 0) (i32.const 8) (local.get $length))",
        "(call $take (i32.const 0))",
        "(drop (call $ask (i32.const 0) (local.get $length)))",
    ] {
        let guest = Guest::new("", body);
        assert_eq!(guest.run_with(&[0; 80], None, 2 * CROSSING_FUEL).run.end, End::Done);
        let seen = guest.run_with(&[0; 80_000], None, 10_000);
        seen.assert_failed(OutOfFuel, "");
        assert!(seen.asks.is_empty(), "an ask must be paid for first");
    }
}

#[test]
fn the_host_can_stop_a_run_or_make_it_too_dear() {
    let guest = Guest::new(
        "",
        "(call $take (i32.const 0)) (drop (call $ask (i32.const 0) (local.get $length)))
         (call $say (i64.const 1))",
    );
    let stopped = guest.run_with(b"stop", None, FUEL);
    assert_eq!((stopped.run.end, stopped.asks.len()), (End::Stopped, 1));
    let dear = guest.run_with(b"dear", None, FUEL);
    dear.assert_failed(OutOfFuel, "");
    assert_eq!(dear.asks.len(), 1);
}

#[test]
fn endless_recursion_meets_our_limit_before_the_native_one() {
    let many_locals = format!(
        "(local {}) {} (call $f (local.get 0)) {}",
        "f64 ".repeat(1000),
        each(0..1000, |n| format!("(local.set {} (f64.load offset={n} (local.get 0)))", n + 1)),
        each(0..1000, |n| format!("(f64.store (local.get 0) (local.get {}))", n + 1)),
    );
    let tall_operand_stack = format!(
        "(local.get 0) {} (call $f (local.get 0)) {} (f64.store)",
        each(0..1000, |n| format!("(f64.load offset={n} (local.get 0))")),
        "(f64.copysign)".repeat(999),
    );
    // One local and a flat operand stack, but an optimiser keeps all these products across the call.
    let products = each(0..1000, |n| {
        format!(
            "(i32.store offset={n} (i32.const 0) (i32.mul (local.get 0) (i32.const {})))",
            n + 77
        )
    });
    let shared_values = format!("{products} (call $f (local.get 0)) {products}");
    let indirect = "(call_indirect (param i32) (local.get 0) (i32.const 0))";

    for body in
        ["(call $f (local.get 0))", indirect, &many_locals, &tall_operand_stack, &shared_values]
    {
        let items = format!("(table funcref (elem $f)) (func $f (param i32) {body})");
        let guest = Guest::new(&items, "(call $f (local.get $length))");
        let small_stack = std::thread::Builder::new().stack_size(128 << 10);
        let seen = small_stack.spawn(move || guest.run(0)).unwrap().join().unwrap();
        seen.assert_failed(Trap, "recursed too deeply");
    }
}

/// Two tables of branches, with other values in the locals, lead to the same 400 arms. The compiler gives
/// each local a place in the frame for each arm.
#[test]
fn recursion_meets_our_limit_first_where_branches_meet_with_many_values() {
    const ARMS: usize = 400;
    let load = |locals: Range<usize>, at: usize| {
        each(locals, |n| format!("(local.set {n} (f64.load offset={} (i32.const 0)))", at + 8 * n))
    };
    let jump = |beyond: usize| {
        let arms = each(0..ARMS, |arm| format!("{} ", ARMS - 1 - arm + beyond));
        format!("(br_table {arms} (i32.load (i32.const 1024)))")
    };
    let deep = [
        format!("(func $f (local {}) {}", "f64 ".repeat(140), load(0..140, 8192)),
        format!("(if (i32.load (i32.const 1032)) (then {}))", load(0..40, 4096)),
        "block ".repeat(ARMS + 1),
        format!("(if (i32.load (i32.const 1028)) (then {}))", jump(1)),
        load(40..140, 16384),
        jump(0),
        each(0..ARMS, |arm| format!("end (call $f) (br {})", ARMS - 1 - arm)),
        format!("end {})", each(0..140, store_f64)),
    ];
    Guest::new(&deep.concat(), "(call $f)").run(0).assert_failed(Trap, "recursed too deeply");
}

/// Where branches meet, compiled code may copy every local that one of them sets, though none was taken.
#[test]
fn copies_where_branches_meet_are_charged() {
    const LOCALS: usize = 800;
    let rotate = each(1..=LOCALS, |n| format!("(local.get {n})"))
        + &each(1..=LOCALS, |n| format!("(local.set {})", n % LOCALS + 1));
    let never = "(i32.load (i32.const 60000))";
    let is_done = "(i32.eqz (local.tee 0 (i32.sub (local.get 0) (i32.const 1))))";
    let again = format!("(br_if 0 (i32.eqz {is_done}))");
    for (joins, turns) in [
        (2, format!("(loop (if {never} (then {rotate})) {again})")),
        (1, format!("(block (loop (br_if 1 {is_done}) (br_if 0 (i32.const 1)) {rotate} (br 0)))")),
        // No instruction lies between the ends of these blocks.
        (
            4,
            format!(
                "(loop (block (block (if {never} (then {rotate} (br_table 0 1 2 {never}))))) {again})"
            ),
        ),
    ] {
        let items = format!("(func $f (param i32) (local {}) {turns})", "i64 ".repeat(LOCALS));
        let guest = Guest::new(&items, "(call $f (local.get $length))");
        let [short, long] = [1, 101].map(|turns| guest.run(turns).run.fuel_used);
        assert!(long - short >= 100 * joins * LOCALS as u64 / 8, "{joins}: {}", long - short);
    }
}

fn each(numbers: impl Iterator<Item = usize>, text: impl Fn(usize) -> String) -> String {
    numbers.map(text).collect()
}

fn store_f64(local: usize) -> String {
    format!("(f64.store offset={} (i32.const 0) (local.get {local}))", 32768 + 8 * local)
}

#[test]
fn depth_is_given_back_on_every_way_out() {
    let guest = Guest::new(
        "(func $nothing)
         (func $leave (param i32) (result i32)
           (call $nothing)
           (if (i32.eq (local.get 0) (i32.const 0)) (then (loop (return (i32.const 5)))))
           (drop (br_if 0 (i32.const 5) (i32.eq (local.get 0) (i32.const 1))))
           (block (result i32) (br_table 1 0 (i32.const 5) (i32.sub (local.get 0) (i32.const 2)))))",
        "(loop
           (if (i32.ne (call $leave (i32.and (local.get $length) (i32.const 3))) (i32.const 5))
             (then (unreachable)))
           (br_if 0 (local.tee $length (i32.sub (local.get $length) (i32.const 1)))))",
    );
    assert_eq!(guest.run(400_000).run.end, End::Done);
}

#[test]
fn each_trap_has_our_words() {
    let items = "(table 2 funcref) (elem (i32.const 1) $say)";
    for (body, kind, words) in [
        ("(unreachable)", Trap, "aborted"),
        ("(drop (i32.load (i32.const 131069)))", Trap, "out of bounds"),
        ("(i64.store (i32.const 131068) (i64.const -1))", Trap, "out of bounds"),
        ("(i32.store offset=4294967295 (i32.const -1) (i32.const 1))", Trap, "out of bounds"),
        ("(memory.fill (i32.const 131000) (i32.const 1) (i32.const 100))", Trap, "out of bounds"),
        ("(memory.copy (i32.const 0) (i32.const 131000) (i32.const 999))", Trap, "out of bounds"),
        ("(memory.fill (i32.const 0) (i32.const 1) (i32.const -1))", OutOfFuel, "fuel"),
        ("(drop (i32.rem_u (i32.const 1) (local.get $length)))", Trap, "divided by zero"),
        ("(drop (i32.div_s (i32.const 0x80000000) (i32.const -1)))", Trap, "does not fit"),
        ("(drop (i32.trunc_f32_s (f32.const nan)))", Trap, "does not fit"),
        ("(call_indirect (i32.const 0))", Trap, "bad function pointer"),
        ("(call_indirect (i32.const 1))", Trap, "bad function pointer"),
        ("(call_indirect (i32.const 2))", Trap, "bad function pointer"),
        ("(drop (call $ask (i32.const 131071) (i32.const 2)))", Violation, "`ask`"),
        ("(drop (call $ask (i32.const -1) (i32.const -1)))", Violation, "`ask`"),
        ("(call $say (i64.const 1)) (call $take (i32.const 131068))", Violation, "`take`"),
        ("(return (i32.const 2))", Violation, "returned 2"),
    ] {
        Guest::new(items, body).run(0).assert_failed(kind, words);
    }
}
