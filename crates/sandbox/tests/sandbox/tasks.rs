//! A waiting task is its image, and nothing else.

use crank_abi::FailureKind::Violation;
use crank_sandbox::Image;

use crate::guest::{Echo, FUEL, Guest, on_a_fresh_thread};

/// Adds the entry's length to a global and to a static, says both, and waits.
fn counter() -> Guest {
    Guest::new(
        r#"(global $sum (mut i64) (i64.const 100)) (data (i32.const 4096) "\c8")"#,
        "(global.set $sum (i64.add (global.get $sum) (i64.extend_i32_u (local.get $length))))
         (i32.store (i32.const 4096) (i32.add (i32.load (i32.const 4096)) (local.get $length)))
         (call $say (global.get $sum)) (call $say (i64.load (i32.const 4096)))
         (return (i32.const 1))",
    )
}

#[test]
fn tasks_interleave_and_resume_on_any_thread_any_number_of_times() {
    let guest = counter();
    let (one, other) = (guest.run(1), guest.run(10));
    let resumed = guest.resume(2, one.image());
    assert_eq!(resumed.said(), [103, 203]);
    assert_eq!(guest.resume(20, other.image()).said(), [130, 230]);
    assert_eq!(on_a_fresh_thread(|| guest.resume(2, one.image())), resumed);
    assert_eq!(resumed.image(), guest.run(3).image(), "an image depends on contents alone");
}

#[test]
fn what_a_resumed_task_does_not_touch_is_carried_on() {
    let guest = Guest::new(
        "",
        "(if (local.get $length) (then (call $take (i32.const 70000))))
         (call $say (i64.load (i32.const 70000))) (return (i32.const 1))",
    );
    let mut seen = guest.run(1);
    for _ in 0..3 {
        seen = guest.resume(0, seen.image());
        assert_eq!(seen.said(), [0xee]);
    }
}

#[test]
fn another_module_refuses_the_image() {
    let (task, stranger) = (counter().run(0), Guest::new("(global (mut i64) (i64.const 0))", ""));
    assert!(stranger.0[0].run(b"", Some(task.image()), FUEL, &mut Echo::default()).is_err());
}

#[test]
fn memory_put_back_as_it_was_is_not_in_the_image() {
    let guest = Guest::new(
        "",
        "(memory.fill (i32.const 0) (i32.const 1) (local.get $length))
         (memory.fill (i32.const 0) (i32.const 0) (local.get $length)) (return (i32.const 1))",
    );
    assert_eq!(guest.run(100_000).image(), guest.run(0).image());
    assert_eq!(guest.run(0).image().0.len(), 11);
}

#[test]
fn the_dead_stack_is_left_out_only_where_it_is_known() {
    let named = "(global $__stack_pointer (mut i32) (i32.const 4096))";
    let exported = r#"(global (export "__stack_pointer") (mut i32) (i32.const 4096))"#;
    let unnamed = "(global (mut i32) (i32.const 4096))";
    // What survives at 1000, 3000 and 5000, when the guest waits with its stack pointer as given.
    for (global, data_at, pointer, survivors) in [
        (named, 4096, 4096, [0, 0, 1]),
        (exported, 4096, 4096, [0, 0, 1]),
        (named, 4096, 2000, [0, 1, 1]),
        (named, 4096, -1, [0, 0, 1]),
        (named, 512, 4096, [1, 1, 1]),
        (unnamed, 4096, 4096, [1, 1, 1]),
    ] {
        let probe = |at| {
            format!(
                "(call $say (i64.load (i32.const {at}))) (i64.store (i32.const {at}) (i64.const 1))"
            )
        };
        let probes = [1000, 3000, 5000].map(probe).concat();
        let guest = Guest::new(
            &format!(r#"{global} (data (i32.const {data_at}) "data")"#),
            &format!("{probes} (global.set 0 (i32.const {pointer})) (return (i32.const 1))"),
        );
        assert_eq!(guest.resume(0, guest.run(0).image()).said(), survivors);
        assert_eq!(guest.run(0).said(), [0, 0, 0]);
    }
}

#[test]
fn an_image_has_a_limit() {
    let guest = Guest::new(
        r#"(memory (export "memory") 80)"#,
        "(memory.fill (i32.const 0) (i32.const 1) (i32.const 5000000)) (return (i32.const 1))",
    );
    guest.run(0).assert_failed(Violation, "while it waits");
}

#[test]
fn a_damaged_image_is_a_fault_and_spoils_nothing() {
    let guest = counter();
    let first = guest.run(1);
    let bytes = &first.image().0;
    for position in 0..bytes.len() {
        let mut flipped = bytes.to_vec();
        flipped[position] ^= 1;
        for damaged in [&flipped, &bytes[..position]] {
            let image = Image(damaged.into());
            let fault = guest.0[1].run(b"", Some(&image), FUEL, &mut Echo::default()).unwrap_err();
            assert!(fault.to_string().contains("damaged"));
        }
    }
    assert_eq!(guest.run(1), first);
}
