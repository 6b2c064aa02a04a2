//! No guest can make its fuel last.

use crank_abi::FailureKind;
use crank_sandbox::{End, Host, Run, Stop};

use crate::guest::{FUEL, Guest};

/// The fuel of one more turn of a loop, after `first`.
fn fuel_of_a_turn(pages: u32, first: &str, turn: &str) -> u64 {
    let again = "(br_if 0 (local.tee $length (i32.sub (local.get $length) (i32.const 1))))";
    let memory = format!(r#"(memory (export "memory") {pages})"#);
    let guest = Guest::new(&memory, &format!("{first} (loop {turn} {again})"));
    // So many that growth is no longer the greater part.
    let [few, more] = [20_000, 20_001].map(|turns| guest.run_with(&vec![0; turns], None, 1 << 30));
    more.run.fuel_used - few.run.fuel_used
}

#[test]
fn loads_cost_more_where_they_can_miss_the_cache() {
    let chase = format!("i32.const 0 {} drop", "i32.load ".repeat(100));
    let small = fuel_of_a_turn(7, "", &chase);
    assert!(small < 110, "{small}");
    for (pages, price) in [(16, 2), (50, 6), (1024, 10)] {
        let grow = format!("(drop (memory.grow (i32.const {})))", pages - 1);
        let turns = [fuel_of_a_turn(pages, "", &chase), fuel_of_a_turn(1, &grow, &chase)];
        assert_eq!(turns, [100 * price; 2]);
    }
    let guest = Guest::new(
        r#"(memory (export "memory") 1024)"#,
        &format!(
            "(loop {chase} (br_if 0 (local.tee $length (i32.sub (local.get $length) (i32.const 1)))))"
        ),
    );
    guest.run(100_000).assert_failed(FailureKind::OutOfFuel, "fuel");
}

#[test]
fn code_that_does_more_than_load_pays_nothing_for_a_large_memory() {
    let turn = "(drop (i32.load (i32.const 0))) (drop (i32.add (i32.const 1) (i32.const 2)))";
    assert_eq!(fuel_of_a_turn(1024, "", turn), fuel_of_a_turn(1, "", turn));
}

#[test]
fn a_task_that_has_grown_pays_as_much_for_its_loads_when_it_resumes() {
    let guest = Guest::new(
        "",
        "(if (i32.eqz (local.get $length))
           (then (drop (memory.grow (i32.const 1022))) (return (i32.const 1))))
         (loop (drop (i32.load (i32.load (i32.load (i32.const 0)))))
           (br_if 0 (local.tee $length (i32.sub (local.get $length) (i32.const 1)))))",
    );
    let waiting = guest.run(0);
    let [one, two] =
        [900_000, 900_001].map(|turns| guest.resume(turns, waiting.image()).run.fuel_used);
    assert_eq!(two - one, 30);
}

#[test]
fn each_load_costs_what_it_did_when_it_was_made_and_the_last_unit_counts() {
    let chase = format!("i32.const 0 {} drop", "i32.load ".repeat(100));
    let items = format!(
        r#"(memory (export "memory") 47)
           (func $chase (param i32)
             (loop {chase} (br_if 0 (local.tee 0 (i32.sub (local.get 0) (i32.const 1))))))"#
    );
    let million = "(call $chase (i32.const 10000))";
    let guest =
        Guest::new(&items, &format!("{million} (drop (memory.grow (i32.const 9))) {million}"));
    let price = 5_000_000 + 7_000_000;
    assert_eq!(guest.run_with(&[], None, price).run.end, End::Done);
    guest.run_with(&[], None, price - 1).assert_failed(FailureKind::OutOfFuel, "fuel");
    let used = [0, 1, 13].map(|more| guest.run_with(&[], None, 2 * price + more).run.fuel_used);
    assert_eq!(used, [used[0]; 3]);
}

struct CountingMisses;

impl Host for CountingMisses {
    fn ask(&mut self, _: &[u8], _: &mut Vec<u8>) -> Result<u64, Stop> {
        Err(Stop)
    }

    fn counts_misses(&self) -> bool {
        true
    }
}

#[test]
fn a_chase_of_links_pays_for_its_misses_and_only_for_those() {
    // It takes 400,000 steps round so many lines, high up in a large memory.
    let runs = |lines: u32| -> (Run, Run) {
        let items = format!(
            r#"(memory (export "memory") 1024)
               (func $chase (param $steps i32) (local $at i32)
                 (loop
                   (local.set $at (i32.and (i32.const {mask})
                     (i32.add (i32.add (local.get $at) (i32.const 4160)) (i32.load offset=16777216 (local.get $at)))))
                   (br_if 0 (local.tee $steps (i32.sub (local.get $steps) (i32.const 1))))))"#,
            mask = 64 * lines - 1
        );
        let guest = Guest::new(&items, "(call $chase (i32.const 400000))");
        let counted =
            [0, 1, 0, 1].map(|it| guest.0[it].run(&[], None, FUEL, &mut CountingMisses).unwrap());
        assert!(counted.iter().all(|run| *run == counted[0]), "{counted:?}");
        (guest.run(0).run, counted[0].clone())
    };
    let (uncounted, counted) = runs(1 << 13);
    assert_eq!((&counted, &counted.end), (&uncounted, &End::Done));
    let (uncounted, counted) = runs(1 << 19);
    assert_eq!(uncounted.end, End::Done);
    assert!(matches!(counted.end, End::Failed(it) if it.kind == FailureKind::OutOfFuel));
}

/// Takes 400,000 steps round 32 MiB, and keeps its place in memory.
fn chase_through_memory() -> Run {
    let items = r#"(memory (export "memory") 1024)
        (func $chase (param $steps i32)
          (loop
            (i32.store (i32.const 64) (i32.and (i32.const 33554431)
              (i32.add (i32.add (i32.load (i32.const 64)) (i32.const 4160))
                (i32.load offset=16777216 (i32.load (i32.const 64))))))
            (br_if 0 (local.tee $steps (i32.sub (local.get $steps) (i32.const 1))))))"#;
    let guest = Guest::new(items, "(call $chase (i32.const 400000))");
    guest.0[0].run(&[], None, FUEL, &mut CountingMisses).unwrap()
}

#[test]
fn a_hidden_chase_is_bounded_by_the_price_of_its_loads() {
    assert!(chase_through_memory().fuel_used >= 400_000 * 30);
}

/// This is what is left of the known issue K45, so the test is expected to fail.
#[test]
#[should_panic(expected = "its misses were free")]
fn a_hidden_chase_pays_for_its_misses() {
    assert_ne!(chase_through_memory().end, End::Done, "its misses were free");
}

#[test]
fn two_lists_that_are_read_side_by_side_miss_each_line_once() {
    let items = r#"(memory (export "memory") 1024)
        (func $merge (local $at i32)
          (loop
            (local.set $at (i32.add (i32.add (local.get $at) (i32.const 4))
              (i32.add (i32.load offset=8388608 (local.get $at)) (i32.load offset=16777216 (local.get $at)))))
            (br_if 0 (i32.lt_u (local.get $at) (i32.const 2000000)))))"#;
    for module in Guest::new(items, "(call $merge)").0 {
        assert_eq!(module.run(&[], None, FUEL, &mut CountingMisses).unwrap().end, End::Done);
    }
}

#[test]
fn arithmetic_on_floats_is_priced_for_denormal_numbers() {
    let products = format!("f64.const 1e-310 {} drop", "f64.const 1 f64.mul ".repeat(100));
    assert!(fuel_of_a_turn(1, "", &products) >= 1600);
}

/// An optimiser would lift the chain out of the inner loop, and so run it at every turn of the outer one, for nothing.
/// This test would then last for many minutes.
#[test]
fn code_that_is_never_reached_is_never_run() {
    let chain = "local.get $x i64.mul i64.popcnt ".repeat(20_000);
    let never = "(i32.load (i32.const 60000))";
    let items = format!(
        "(func $f (local $x i64)
           (loop
             (local.set $x (i64.add (local.get $x) (i64.const 1)))
             (loop
               (if {never} (then i32.const 0 local.get $x {chain} i64.store))
               (br_if 0 {never}))
             (br 0)))"
    );
    let seen = Guest::new(&items, "(call $f)").run_with(&[], None, 500_000_000);
    seen.assert_failed(FailureKind::OutOfFuel, "fuel");
}

/// Spends a crank's fuel in a function with so many `i64` locals. If the optimiser could move its arithmetic into its loop,
/// that would last for many minutes.
fn assert_runs_out_of_fuel(locals: usize, body: &str) {
    let items = format!(
        "(global $g (mut i64) (i64.const 0)) (func $f (local {}) {body})",
        "i64 ".repeat(locals)
    );
    let seen = Guest::new(&items, "(call $f)").run_with(&[], None, 500_000_000);
    seen.assert_failed(FailureKind::OutOfFuel, "fuel");
}

const UNKNOWN: &str = "(i64.load (i32.const 50000))";
const NEVER: &str = "(i32.load (i32.const 60000))";

#[test]
fn a_value_is_not_computed_anew_wherever_it_is_used() {
    let link = "local.get 0 i64.mul i64.popcnt ".repeat(10);
    let store = "(loop (i64.store (i32.const 0) (local.get 1)) (br 0))";
    let beyond_memory = "(local.set 1 (i64.load offset=4294967295 (i32.const 0)))";
    for (before, link, after) in [
        ("local.get 0", link.clone(), "local.set 1"),
        ("local.get 0", format!("{link} (block (br_if 0 {NEVER}))"), "local.set 1"),
        ("", format!("(local.set 1 (block (result i64) local.get 1 {link} br 0))"), ""),
        ("", format!("local.get 1 {link} local.set 1 (if {NEVER} (then {beyond_memory}))"), ""),
    ] {
        let chain = link.repeat(600);
        let first = format!("(local.set 1 (local.tee 0 {UNKNOWN}))");
        assert_runs_out_of_fuel(2, &format!("{first} {before} {chain} {after} {store}"));
    }
}

/// The optimiser can follow a value through a store and a load, and work out its low half by a chain of its own.
#[test]
fn nor_is_a_part_of_one_that_was_stored() {
    let link =
        "(global.set $g (i64.xor (i64.mul (global.get $g) (i64.const 12345)) (i64.const 77)))
                (drop (i32.wrap_i64 (global.get $g)))";
    assert_runs_out_of_fuel(
        1,
        &format!(
            "(global.set $g (i64.extend_i32_u {NEVER})) {} (local.set 0 (global.get $g))
         (loop (i32.store (i32.const 0) (i32.wrap_i64 (local.get 0))) (br 0))",
            link.repeat(5_000)
        ),
    );
}

#[test]
fn nor_are_the_many_small_values_of_a_branch_that_is_never_taken() {
    let each = |code: fn(usize) -> String| (1..=2_000).map(code).collect::<String>();
    let make =
        each(|n| format!("(local.set {n} (i64.popcnt (i64.mul (local.get 0) (i64.const {n}))))"));
    let clear = each(|n| format!("(local.set {n} (i64.const 0))"));
    let store = each(|n| format!("(i64.store offset={n} (i32.const 0) (local.get {n}))"));
    assert_runs_out_of_fuel(
        2_001,
        &format!(
            "(local.set 0 {UNKNOWN}) {make}
         (block (loop (br_if 1 {NEVER}) (br_if 0 (i64.eqz {UNKNOWN}))) {clear}) {store}"
        ),
    );
}

#[test]
fn a_pinned_value_keeps_its_bits() {
    for (kind, start, step, to_bits, bits) in [
        ("i32", "-201", "i32.const 1 i32.add", "i64.extend_i32_u", 0xffff_ffff),
        ("i64", "-201", "i64.const 1 i64.add", "", u64::MAX),
        ("f32", "nan:0x1", "f32.neg", "i32.reinterpret_f32 i64.extend_i32_u", 0x7f80_0001),
        ("f64", "nan:0x1", "f64.neg", "i64.reinterpret_f64", 0x7ff0_0000_0000_0001),
    ] {
        let chain = format!("{step} ").repeat(200);
        let guest =
            Guest::new("", &format!("{kind}.const {start} {chain} (loop) {to_bits} call $say"));
        assert_eq!(guest.run(0).said(), [bits]);
    }
}
