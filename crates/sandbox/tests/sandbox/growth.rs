//! Memory grows the same way everywhere, and only for the run or task that grew it.

use crank_abi::FailureKind::{OutOfFuel, Trap};

use crate::guest::{Guest, on_a_fresh_thread};

const SAY_SIZE: &str = "(call $say (i64.extend_i32_u (memory.size)))";

#[test]
fn a_memory_bomb_meets_the_limit() {
    let guest = Guest::new("", "(loop (drop (memory.grow (local.get $length))) (br 0))");
    for pages in [1, 100, 70_000] {
        guest.run(pages).assert_failed(Trap, "out of memory: it may have 65536 KiB");
    }
    guest.run_with(&[0; 1000], None, 100_000).assert_failed(OutOfFuel, "");
    Guest::new("", "(drop (memory.grow (i32.const -1)))")
        .run(0)
        .assert_failed(Trap, "out of memory");
}

#[test]
fn memory_grows_up_to_the_lower_of_the_two_limits() {
    let body = "(call $say (i64.extend_i32_u (memory.grow (local.get $length))))
                (i64.store (i32.sub (i32.mul (memory.size) (i32.const 65536)) (i32.const 8)) (i64.const 1))";
    for (declared, limit) in [(4, 4), (65536, 1024)] {
        let guest = Guest::new(&format!(r#"(memory (export "memory") 1 {declared})"#), body);
        let fits = guest.run(limit - 1);
        assert_eq!((fits.said(), fits.run.end), (vec![1], crank_sandbox::End::Done));
        guest.run(limit).assert_failed(Trap, "out of memory");
    }
}

#[test]
fn the_next_run_finds_memory_small_again() {
    let guest = Guest::new(
        "",
        &format!(
            "{SAY_SIZE} (drop (memory.grow (local.get $length)))
             (call $say (i64.load (i32.const 140000))) (i64.store (i32.const 140000) (i64.const 9))"
        ),
    );
    assert_eq!(guest.run(1).said(), [2, 0]);
    assert_eq!(guest.run(1).said(), [2, 0]);
    guest.run(0).assert_failed(Trap, "out of bounds");
}

#[test]
fn a_task_that_grew_resumes_grown() {
    let guest = Guest::new(
        "",
        &format!(
            "(drop (memory.grow (local.get $length))) {SAY_SIZE}
             (i64.store (i32.const 300000) (i64.add (i64.load (i32.const 300000)) (i64.const 1)))
             (call $say (i64.load (i32.const 300000))) (return (i32.const 1))"
        ),
    );
    let first = guest.run(3);
    assert!(first.image().0.len() < 40, "untouched pages cost nothing");
    let second = guest.resume(2, first.image());
    assert_eq!(second.said(), [7, 2]);
    assert_eq!(on_a_fresh_thread(|| guest.resume(0, second.image())).said(), [7, 3]);
    assert_eq!(guest.run(3), first);
}

#[test]
fn a_task_that_resumes_where_another_as_large_has_waited_finds_nothing_of_that_and_pays_the_same() {
    // The length of the entry says where a task writes, in memory that it has grown.
    let guest = Guest::new(
        "",
        "(drop (memory.grow (i32.sub (i32.const 5) (memory.size))))
         (call $say (i64.load (i32.const 300000))) (call $say (i64.load (i32.const 310000)))
         (i64.store offset=300000 (i32.mul (local.get $length) (i32.const 10000)) (i64.const 7))
         (return (i32.const 1))",
    );
    let (one, other) = (guest.run(0), guest.run(1));
    for (length, task, said) in [(0, &one, [7, 0]), (1, &other, [0, 7]), (1, &other, [0, 7])] {
        let resumed = guest.resume(length, task.image());
        assert_eq!(resumed.said(), said);
        assert_eq!(on_a_fresh_thread(|| guest.resume(length, task.image())), resumed);
    }
}
