//! No guest can make its fuel last.

use crank_abi::FailureKind;

use crate::guest::Guest;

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
