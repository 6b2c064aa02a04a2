//! Measures how much of the native stack a guest has taken when it meets the limit on depth.

use crank_abi::FailureKind;
use crank_sandbox::rules::MAX_DEPTH_WEIGHT;
use crank_sandbox::{End, Host, Stop};

use crate::guest::Guest;

/// The host answers on the guest's stack, so the address of a local says how deep that is.
#[derive(Default)]
struct Gauge {
    top: Option<usize>,
    depth: usize,
}

impl Host for Gauge {
    fn ask(&mut self, _: &[u8], _: &mut Vec<u8>) -> Result<u64, Stop> {
        let local = 0_u8;
        let here = std::ptr::from_ref(std::hint::black_box(&local)).addr();
        self.depth = *self.top.get_or_insert(here) - here;
        Ok(0)
    }
}

/// Each function has the compiler keep as many values across its recursion as the fewest instructions can make.
#[test]
fn the_largest_frames_take_under_half_of_the_guests_stack() {
    let each = |code: &dyn Fn(usize) -> String| (1..=300).map(code).collect::<String>();
    let computed_twice = |kind: &str, step: &str| {
        let link = format!(
            "local.get ${kind} {step} local.set ${kind} (call $use_{kind} (local.get ${kind})) "
        );
        let chain = format!("(local.set ${kind} (local.get $first_{kind})) {}", link.repeat(300));
        format!("{chain} RECURSE {chain}")
    };
    let on_the_stack = format!(
        "{} RECURSE {} call $use_f64",
        "call $make ".repeat(300),
        "f64.copysign ".repeat(299)
    );
    let rotate = each(&|n| format!("(local.set {} (local.get {}))", n + 3, n % 300 + 4));
    let through_loops = format!(
        "{} {} {rotate} RECURSE {} {}",
        each(&|n| format!("(local.set {} (call $make))", n + 3)),
        "(loop ".repeat(8),
        "(br_if 0 (i32.load (i32.const 0))))".repeat(8),
        each(&|n| format!("(call $use_f64 (local.get {}))", n + 3)),
    );
    for (body, locals) in [
        (computed_twice("f64", "f64.sqrt"), 0),
        (computed_twice("i64", "i64.popcnt"), 0),
        (on_the_stack, 0),
        (through_loops, 300),
    ] {
        let recurse = "(drop (call $ask (i32.const 0) (i32.const 0)))
                       (call $f (local.get $first_i64) (local.get $first_f64))";
        let items = format!(
            "(func $use_i64 (param i64)) (func $use_f64 (param f64)) (func $make (result f64) f64.const 1)
             (func $f (param $first_i64 i64) (param $first_f64 f64) (local $i64 i64) (local $f64 f64) (local {}) {})",
            "f64 ".repeat(locals),
            body.replace("RECURSE", recurse)
        );
        for module in Guest::new(&items, "(call $f (i64.const 1) (f64.const 1))").0 {
            let mut gauge = Gauge::default();
            let end = module.run(&[], None, 1 << 30, &mut gauge).unwrap().end;
            assert!(matches!(&end, End::Failed(it) if it.kind == FailureKind::Trap), "{end:?}");
            assert!(gauge.depth < 2 * MAX_DEPTH_WEIGHT as usize, "{} MiB", gauge.depth >> 20);
        }
    }
}
