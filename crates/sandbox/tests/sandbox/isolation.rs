//! Nothing that one run does can be seen by the next.

use std::panic::{AssertUnwindSafe, catch_unwind};

use crank_sandbox::{End, Host, Module, Stop};

use crate::guest::{Echo, FUEL, Guest, on_a_fresh_thread};

/// Shows the host all of memory, its size, every global and the pending bytes.
const CONFESS: &str = "
    (drop (call $ask (i32.const 0) (i32.mul (memory.size) (i32.const 65536))))
    (call $say (i64.extend_i32_u (global.get $a))) (call $say (global.get $b))
    (call $say (i64.extend_i32_u (i32.reinterpret_f32 (global.get $c))))
    (call $say (i64.reinterpret_f64 (global.get $d)))";

const STATE: &str = r#"
    (global $a (mut i32) (i32.const -1)) (global $fixed i32 (i32.const 9))
    (global $b (mut i64) (i64.const 2)) (global $c (mut f32) (f32.const 3))
    (global $d (mut f64) (f64.const 4))
    (data (i32.const 500) "a static that straddles two cards") (data (i32.const 131068) "last")"#;

/// With an empty entry the guest confesses; with any other it commits the mischief.
fn suspect(mischief: &str) -> Guest {
    Guest::new(STATE, &format!("(if (local.get $length) (then {mischief}) (else {CONFESS}))"))
}

#[test]
fn statics_globals_and_leftover_memory_are_gone_however_a_run_ends() {
    let mischief = r#"
        (global.set $a (global.get $fixed)) (global.set $b (i64.const 9))
        (global.set $c (f32.const 9)) (global.set $d (f64.const 9))
        (i64.store (i32.const 508) (i64.const -1)) (call $take (i32.const 70000))
        (memory.fill (i32.const 90001) (i32.const 9) (i32.const 41071))
        (i32.store (i32.const 40) (i32.const 0x706f7473))"#;
    for ending in [
        "",
        "(return (i32.const 1))",
        "(return (i32.const 9))",
        "(unreachable)",
        "(loop (br 0))",
        "(i64.store (i32.const 131068) (i64.const -1))",
        "(drop (call $ask (i32.const 40) (i32.const 4)))",
        "(drop (memory.grow (i32.const 1))) (i32.store (i32.const 140000) (i32.const 9))",
    ] {
        let guest = suspect(&format!("{mischief} {ending}"));
        let innocent = guest.run(0);
        guest.run(3000);
        assert!(guest.run(0) == innocent, "something survived `{ending}`");
    }
}

/// Each write is alone in its run, so no other mark can cover for it.
#[test]
fn every_kind_of_write_is_undone_and_imaged_at_every_edge_of_a_card() {
    let mut writes = Vec::new();
    for offset in [0, 1, 511, 512, 1023, 4000] {
        for (store, value, bytes) in [
            ("i32.store8", "i32.const -1", 1),
            ("i32.store16", "i32.const -1", 2),
            ("i32.store", "i32.const -1", 4),
            ("i64.store8", "i64.const -1", 1),
            ("i64.store16", "i64.const -1", 2),
            ("i64.store32", "i64.const -1", 4),
            ("i64.store", "i64.const -1", 8),
            ("f32.store", "f32.const -nan:0x7fffff", 4),
            ("f64.store", "f64.const -nan:0xfffffffffffff", 8),
        ] {
            writes.push((
                format!("({store} offset={offset} (local.get $length) ({value}))"),
                offset,
                bytes,
            ));
        }
    }
    for bytes in [0, 1, 512, 513, 1024, 1025, 1535, 3000] {
        let to = "(local.get $length)";
        writes.push((format!("(memory.fill {to} (i32.const 255) (i32.const {bytes}))"), 0, bytes));
        writes.push((
            format!("(memory.copy {to} (i32.const 20000) (i32.const {bytes}))"),
            0,
            bytes,
        ));
    }

    let ones = format!(r#"(data (i32.const 20000) "{}")"#, r"\ff".repeat(3000));
    for (write, offset, bytes) in writes {
        let show = "(drop (call $ask (i32.const 0) (i32.const 16384)))";
        let body = format!("(if (local.get $length) (then {write} (return (i32.const 1)))) {show}");
        let guest = Guest::new(&ones, &body);
        for address in [1, 505, 511, 512, 1023] {
            let wrote = guest.run(address);
            assert!(guest.run(0).asks[0] == [0; 16384], "{write} at {address} survived");
            let mut expected = [0; 16384];
            expected[address + offset..][..bytes].fill(0xff);
            assert!(
                guest.resume(0, wrote.image()).asks[0] == expected,
                "{write} at {address} lost"
            );
            assert!(guest.run(0).asks[0] == [0; 16384], "the image of {write} survived");
        }
    }
}

#[test]
fn a_warm_instance_charges_what_a_new_one_does() {
    let guest = Guest::new(
        "",
        "(if (i32.eqz (local.get $length))
           (then (drop (memory.grow (i32.const 1))))
           (else (memory.fill (i32.const 0) (i32.const 1) (i32.const 131072))
                 (memory.fill (i32.const 131072) (i32.const 1) (i32.const 0))))",
    );
    guest.run(1);
    assert_eq!(guest.run(0), on_a_fresh_thread(|| guest.run(0)));
}

#[test]
fn the_last_answer_is_not_pending_in_the_next_run() {
    let guest = Guest::new(
        "",
        "(call $take (i32.const 8)) (call $say (i64.load (i32.const 8))) (call $say (i64.const 42))",
    );
    assert_eq!(guest.run(0).said(), [0, 42]);
    assert_eq!(guest.run(0).said(), [0, 42]);
}

#[test]
fn arithmetic_makes_only_one_nan() {
    for (float, bits, canonical, convert) in [
        ("f32", "(i64.extend_i32_u (i32.reinterpret_f32 X))", 0x7fc0_0000, "demote_f64 (f64.load"),
        ("f64", "(i64.reinterpret_f64 X)", 0x7ff8_0000_0000_0000, "promote_f32 (f32.load"),
    ] {
        let mut results = vec![
            format!("({float}.div ({float}.const 0) ({float}.load (i32.const 64)))"),
            format!("({float}.sqrt ({float}.const -1))"),
            format!("({float}.{convert} (i32.const 8)))"),
        ];
        for nan in [format!("({float}.load (i32.const 8))"), format!("({float}.const -nan:0x1234)")]
        {
            for operation in ["add", "sub", "mul", "div", "min", "max"] {
                results.push(format!("({float}.{operation} {nan} ({float}.const 1))"));
            }
            for operation in ["sqrt", "ceil", "floor", "trunc", "nearest"] {
                results.push(format!("({float}.{operation} {nan})"));
            }
        }
        let say = |result: &String| format!("(call $say {})", bits.replace('X', result));
        let body: String = results.iter().map(say).collect();
        let guest = Guest::new(r#"(data (i32.const 8) "\12\34\ff\ff\56\78\ff\ff")"#, &body);
        assert_eq!(guest.run(0).said(), vec![canonical; results.len()]);
    }
    let sum = "(call $say (i64.trunc_f64_s (f64.add (f64.const 1.5) (f64.const 2.5))))";
    assert_eq!(Guest::new("", sum).run(0).said(), [4]);
}

#[test]
fn a_host_that_panics_leaves_no_spoiled_instance() {
    let guest =
        suspect("(call $take (i32.const 9000)) (drop (call $ask (i32.const 9000) (i32.const 4)))");
    let innocent = guest.run(0);
    assert!(catch_unwind(AssertUnwindSafe(|| guest.run_with(b"bang", None, FUEL))).is_err());
    assert!(guest.run(0) == innocent);
}

#[test]
fn a_run_within_an_ask_has_its_own_instance() {
    struct Nesting<'a>(&'a Module, Echo);
    impl Host for Nesting<'_> {
        fn ask(&mut self, _: &[u8], _: &mut Vec<u8>) -> Result<u64, Stop> {
            Ok(self.0.run(b"", None, FUEL, &mut self.1).unwrap().fuel_used)
        }
    }
    let guest = suspect("(global.set $b (i64.const 9)) (call $say (i64.const 9))");
    let mut host = Nesting(&guest.0[1], Echo::default());
    assert_eq!(guest.0[1].run(b"x", None, FUEL, &mut host).unwrap().end, End::Done);
    assert!(host.1.0 == guest.run(0).asks);
}

#[test]
fn more_modules_than_a_thread_keeps_warm() {
    let guest = |number| Guest::new("", &format!("(call $say (i64.const {number}))"));
    let guests: Vec<_> = (0..20).map(guest).collect();
    for number in (0..20).chain(0..20) {
        assert_eq!(guests[number].run(0).said(), [number as u64]);
    }
}

#[test]
fn an_answer_is_written_by_the_ask_only_if_it_fits_and_is_put_back() {
    let guest = Guest::new(
        r#"(data (i32.const 64) "abcdefgh")"#,
        "(local.set $length (call $ask_into (i32.const 64) (i32.const 8) (i32.const 9212) (local.get $length)))
         (call $say (i64.extend_i32_u (local.get $length))) (call $say (i64.load (i32.const 9212)))",
    );
    let question = u64::from_le_bytes(*b"abcdefgh");
    assert_eq!(guest.run(8).said(), [question, 8, question]);
    assert_eq!(guest.run(7).said(), [question, 8, 0]);

    let beyond =
        "(drop (call $ask_into (i32.const 0) (i32.const 8) (i32.const 131068) (i32.const 8)))";
    Guest::new("", beyond)
        .run(0)
        .assert_failed(crank_abi::FailureKind::Violation, "outside its memory");
}
