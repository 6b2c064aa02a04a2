//! Leaving out repeated marks must change nothing, in whatever tangle of stores and branches.
//!
//! Only the optimised guest leaves any out. A card that it lost would show in its fuel, which
//! counts cards, and in its image.

use crank_sandbox::End;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::guest::{FUEL, Guest};

/// How many random programs share a module, and so a compilation.
const PROGRAMS: usize = 60;

/// Writes code in which three locals hold addresses, and keep being changed.
struct Tangle(SmallRng);

impl Tangle {
    fn local(&mut self) -> u32 {
        self.0.random_range(0..3)
    }

    /// Each is far from the last, so that no card is marked by chance.
    fn address(&mut self, depth: u32) -> String {
        let (local, depth) = (self.local(), depth.saturating_sub(1));
        match self.0.random_range(0..if depth == 0 { 6 } else { 12 }) {
            0..5 => format!("(local.get {local})"),
            5 => "(call $fresh)".into(),
            6 => format!("(i32.const {})", self.0.random_range(0..1000) * 2048),
            7 | 8 => format!("(local.tee {local} {})", self.address(depth)),
            9 => format!("(i32.xor {} (i32.const 0x100000))", self.address(depth)),
            10 => format!("(select {} {} (call $coin))", self.address(depth), self.address(depth)),
            _ => format!(
                "(block (result i32) {} (br_if 0 (call $coin)) drop (local.get {local}))",
                self.address(depth)
            ),
        }
    }

    fn statements(&mut self, depth: u32) -> String {
        (0..self.0.random_range(1..6)).map(|_| self.statement(depth)).collect()
    }

    fn statement(&mut self, depth: u32) -> String {
        let inner = depth.saturating_sub(1);
        match self.0.random_range(0..if depth == 0 { 8 } else { 12 }) {
            0..5 => {
                let offset = [0, 0, 8, 511, 512, 1500][self.0.random_range(0..6)];
                format!("(i32.store offset={offset} {} {})", self.address(3), self.address(3))
            }
            5 => format!("(local.set {} {})", self.local(), self.address(3)),
            6 => format!("(local.set {} (call $fresh))", self.local()),
            7 => "(br_if $out (call $coin))".into(),
            8 => format!("(block $out {})", self.statements(inner)),
            9 => format!("(if (call $coin) (then {}))", self.statements(inner)),
            10 => {
                let (first, second) = (self.statements(inner), self.statements(inner));
                format!("(if (call $coin) (then {first}) (else {second}))")
            }
            _ => format!("(loop {} (br_if 0 (call $coin)))", self.statements(inner)),
        }
    }
}

const HELPERS: &str = r#"
    (memory (export "memory") 40)
    (global $state (mut i32) (i32.const 0))
    (func $draw (result i32)
      (global.set $state
        (i32.add (i32.mul (global.get $state) (i32.const 1664525)) (i32.const 1013904223)))
      (global.get $state))
    (func $coin (result i32) (i32.shr_u (call $draw) (i32.const 31)))
    (func $fresh (result i32) (i32.shr_u (call $draw) (i32.const 11)))"#;

#[test]
fn random_programs_mark_the_same_cards_with_and_without_repeats() {
    for seed in 0..20 {
        let mut tangle = Tangle(SmallRng::seed_from_u64(seed));
        let (mut items, mut body) = (HELPERS.to_owned(), String::new());
        for number in 0..PROGRAMS {
            let code = tangle.statements(3) + &tangle.statements(3);
            items += &format!("(func $p{number} (param i32 i32 i32) (block $out {code}))");
            body += &format!(
                "(if (i32.eq (i32.rem_u (local.get $length) (i32.const {PROGRAMS})) (i32.const {number}))
                   (then (call $p{number} (call $fresh) (call $fresh) (call $fresh))))"
            );
        }
        let body = format!("(global.set $state (local.get $length)) {body} (return (i32.const 1))");
        let guest = Guest::new(&items, &body);
        // Each run compares the two guests.
        (0..20 * PROGRAMS).for_each(|length| _ = guest.run(length).image());
    }
}

/// Only the optimised guest makes short copies by itself.
#[test]
fn a_short_copy_is_the_same_whatever_it_overlaps_and_wherever_memory_ends() {
    let guest = Guest::new(
        "",
        "(call $take (i32.const 1000))
         (call $take (i32.const 130972))
         (memory.copy (i32.load (i32.const 1000)) (i32.load (i32.const 1004)) (i32.load (i32.const 1008)))
         (return (i32.const 1))",
    );
    let places = [0, 505, 1000, 1012, 1013, 1030, 131_039, 131_040, 131_060, 131_072, u32::MAX];
    for (to, from) in places.iter().flat_map(|to| places.map(|from| (*to, from))) {
        for length in 0..35 {
            let mut entry = [to, from, length].map(u32::to_le_bytes).concat();
            entry.extend(1..=88);
            let end = guest.run_with(&entry, None, FUEL).run.end;
            let fits = u64::from(to.max(from)) + u64::from(length) <= 131_072;
            assert_eq!(matches!(end, End::Waiting(_)), fits, "{length} from {from} to {to}");
        }
    }
}
