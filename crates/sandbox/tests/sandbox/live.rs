//! A task that keeps its instance behaves like one that resumes from its image.

use crank_abi::FailureKind::Violation;
use crank_sandbox::{End, Module, Paused};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::guest::{Echo, FUEL, Guest, on_a_fresh_thread};

/// Runs a guest that must wait. Returns the task, its questions and its fuel.
fn step(module: &Module, length: usize, task: Option<Paused>) -> (Paused, Vec<Vec<u8>>, u64) {
    let mut host = Echo::default();
    let run = module.run_live(&vec![0xee; length], task, FUEL, &mut host).unwrap();
    let End::Waiting(task) = run.end else { panic!("not waiting: {run:?}") };
    (task, host.0, run.fuel_used)
}

/// Shows all its memory, dead stack included. Then it writes all over it, moves its stack pointer and sometimes grows.
fn scribbler() -> Guest {
    Guest::new(
        r#"(global $__stack_pointer (mut i32) (i32.const 8192)) (global $state (mut i32) (i32.const 1))
           (memory (export "memory") 1) (data (i32.const 8192) "some data")
           (func $draw (param i32) (result i32)
             (global.set $state (i32.add (i32.mul (global.get $state) (i32.const 1664525)) (i32.const 1013904223)))
             (i32.rem_u (i32.shr_u (global.get $state) (i32.const 8)) (local.get 0)))
           (func $bytes (result i32) (i32.mul (memory.size) (i32.const 65536)))"#,
        "(global.set $state (i32.add (global.get $state) (local.get $length)))
         (call $take (call $draw (i32.const 20000)))
         (drop (call $ask (i32.const 0) (call $bytes)))
         (drop (memory.grow (i32.eqz (call $draw (i32.const 20)))))
         (loop (i32.store offset=511 (call $draw (i32.const 9000)) (global.get $state))
               (i32.store (call $draw (i32.sub (call $bytes) (i32.const 3))) (global.get $state))
               (br_if 0 (call $draw (i32.const 8))))
         (global.set $__stack_pointer (call $draw (i32.const 9000)))
         (return (i32.const 1))",
    )
}

#[test]
fn tasks_see_the_same_memory_and_leave_the_same_images_whenever_they_give_up_their_instances() {
    let (guest, mut random) = (scribbler(), SmallRng::seed_from_u64(0));
    let (mut tasks, mut images) = ([const { None }; 6], [const { None }; 6]);
    for _ in 0..2000 {
        let (number, length) = (random.random_range(0..6), random.random_range(0..1500));
        let expected = guest.run_with(&vec![0xee; length], images[number].as_ref(), FUEL);
        let was_live = tasks[number].as_ref().is_some_and(Paused::is_live);
        let (task, asks, fuel) = step(&guest.0[number % 2], length, tasks[number].take());
        assert!(asks == expected.asks);
        assert_eq!(fuel.cmp(&expected.run.fuel_used), false.cmp(&was_live));
        assert!(task.is_live() && task.image_bytes_max() >= expected.image().0.len());

        images[number] = Some(expected.image().clone());
        match random.random_range(0..10) {
            0 => images[number] = None,
            1..4 => {
                let image = task.into_image();
                assert!(image == *expected.image());
                tasks[number] = Some(image.into());
            }
            _ => tasks[number] = Some(task),
        }
    }
}

#[test]
fn a_live_task_resumes_on_another_thread_but_not_on_another_module() {
    let (guest, stranger) = (scribbler(), Guest::new("", ""));
    let (task, ..) = on_a_fresh_thread(|| step(&guest.0[1], 1, None));
    let (task, asks, _) = step(&guest.0[1], 2, Some(task));
    assert!(asks == guest.resume(2, guest.run(1).image()).asks);
    assert!(stranger.0[1].run_live(b"", Some(task), FUEL, &mut Echo::default()).is_err());
}

/// Its first run fills as much as its entry is long, and each run goes on from there.
fn filler() -> Guest {
    Guest::new(
        r#"(memory (export "memory") 100) (global $filled (mut i32) (i32.const 0))"#,
        "(memory.fill (global.get $filled) (i32.const 1) (local.get $length))
         (global.set $filled (i32.add (global.get $filled) (local.get $length))) (return (i32.const 1))",
    )
}

#[test]
fn resuming_a_live_task_costs_the_same_however_much_it_holds() {
    let module = &filler().0[1];
    let fuel = |held| step(module, 8, Some(step(module, held, None).0)).2;
    assert_eq!(fuel(3 << 20), fuel(512));
}

#[test]
fn a_live_task_fails_in_the_run_that_takes_it_over_the_limit_of_an_image() {
    let (guest, mut task) = (filler(), None);
    for _ in 0..4 {
        task = Some(step(&guest.0[1], 1_000_000, task).0);
    }
    let run = guest.0[1].run_live(&[0; 100_000], task, FUEL, &mut Echo::default()).unwrap();
    assert!(matches!(run.end, End::Failed(failure) if failure.kind == Violation));
}
