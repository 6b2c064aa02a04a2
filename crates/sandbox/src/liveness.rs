//! Which of a function's locals may still be read, at each place where a straight run of instructions ends.
//!
//! Two passes go backwards over the function. The first takes no branch back to the head of a loop. What such a branch
//! keeps live is then at most what the first pass found at that head and at those of the loops around it.

use std::collections::BTreeMap;

use wasmparser::{FunctionBody, Operator};

use crate::refusal::Refusal;

/// A set of locals, one bit each.
#[derive(Clone)]
pub struct Locals(Vec<u64>);

impl Locals {
    pub fn contains(&self, local: usize) -> bool {
        self.0[local / 64] >> (local % 64) & 1 == 1
    }

    fn set(&mut self, local: u32, is_member: bool) {
        let (word, bit) = (&mut self.0[local as usize / 64], local % 64);
        *word = *word & !(1 << bit) | u64::from(is_member) << bit;
    }

    fn add_all(&mut self, others: &Self) {
        self.0.iter_mut().zip(&others.0).for_each(|(word, other)| *word |= other);
    }
}

/// What may be read from each `loop`, `if`, `else`, `end` and branch on, by the instruction's offset.
pub type Liveness = BTreeMap<usize, Locals>;

/// The work is about branches times locals, so the valid function's complexity must have been checked.
pub fn find_liveness(body: &FunctionBody<'_>, locals: u32) -> Result<Liveness, Refusal> {
    let (mut operators, mut open) = (Vec::new(), Vec::new());
    for operator in body.get_operators_reader()?.into_iter_with_offsets() {
        let (operator, offset) = operator?;
        let mut ended_loop = None;
        match operator {
            Operator::Block { .. } | Operator::If { .. } => open.push(None),
            Operator::Loop { .. } => open.push(Some(offset)),
            Operator::End => ended_loop = open.pop().flatten(),
            _ => {}
        }
        operators.push(Step { operator, offset, ended_loop });
    }
    let none = Locals(vec![0; locals.div_ceil(64) as usize]);
    pass(&operators, &none, &pass(&operators, &none, &Liveness::new())?)
}

struct Step<'a> {
    operator: Operator<'a>,
    offset: usize,
    /// For the `end` of a loop, the offset of its head.
    ended_loop: Option<usize>,
}

/// A block, an `if`, a loop or the function's body, whose end has been passed.
struct Block {
    is_loop: bool,
    /// What a branch to it keeps live.
    at_label: Locals,
    /// What is live where an `if` goes when its condition is false.
    otherwise: Locals,
}

fn pass(steps: &[Step<'_>], none: &Locals, earlier: &Liveness) -> Result<Liveness, Refusal> {
    let (mut found, mut live, mut blocks) = (Liveness::new(), none.clone(), Vec::<Block>::new());
    for Step { operator, offset, ended_loop } in steps.iter().rev() {
        let label = |depth: u32| &blocks[blocks.len() - 1 - depth as usize].at_label;
        match *operator {
            Operator::End => {
                let mut at_label = live.clone();
                if let Some(head) = ended_loop {
                    let outer = blocks.iter().rfind(|block| block.is_loop);
                    at_label.clone_from(earlier.get(head).unwrap_or(none));
                    at_label.add_all(outer.map_or(none, |outer| &outer.at_label));
                }
                blocks.push(Block {
                    is_loop: ended_loop.is_some(),
                    at_label,
                    otherwise: live.clone(),
                });
            }
            Operator::Else => {
                let block = blocks.last_mut().expect("it is valid");
                block.otherwise = std::mem::replace(&mut live, block.at_label.clone());
            }
            Operator::If { .. } => live.add_all(&blocks.pop().expect("it is valid").otherwise),
            Operator::Block { .. } | Operator::Loop { .. } => _ = blocks.pop(),
            Operator::Br { relative_depth } => live.clone_from(label(relative_depth)),
            Operator::BrIf { relative_depth } => live.add_all(label(relative_depth)),
            Operator::BrTable { ref targets } => {
                live.clone_from(label(targets.default()));
                for depth in targets.targets() {
                    live.add_all(label(depth?));
                }
            }
            _ => {
                match *operator {
                    Operator::LocalGet { local_index } => live.set(local_index, true),
                    Operator::LocalSet { local_index } | Operator::LocalTee { local_index } => {
                        live.set(local_index, false);
                    }
                    Operator::Return | Operator::Unreachable => live.clone_from(none),
                    _ => {}
                }
                continue;
            }
        }
        found.insert(*offset, live.clone());
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use wasmparser::{Parser, Payload};

    use super::*;

    /// Whether local 1 is live at the one `br_table` in this code, for which `HERE` stands.
    fn is_live(code: &str) -> bool {
        let code = code
            .replace("HERE", "(block (br_table 0 (i32.const 0)))")
            .replace("READ", "(drop (local.get 1))")
            .replace("WRITE", "(local.set 1 (i32.const 0))")
            .replace("MAYBE", "(local.get 0)");
        let wasm = wat::parse_str(format!("(module (func (param i32 i32) {code}))")).unwrap();
        let body = Parser::new(0).parse_all(&wasm).find_map(|payload| match payload.unwrap() {
            Payload::CodeSectionEntry(body) => Some(body),
            _ => None,
        });
        let body = body.unwrap();
        let mut operators = body.get_operators_reader().unwrap().into_iter_with_offsets().flatten();
        let (_, here) = operators.find(|it| matches!(it.0, Operator::BrTable { .. })).unwrap();
        find_liveness(&body, 2).ok().unwrap()[&here].contains(1)
    }

    #[test]
    fn a_local_is_live_if_any_path_reads_it_before_writing_it() {
        for code in [
            "HERE READ",
            "HERE (if MAYBE (then WRITE)) READ",
            "HERE (if MAYBE (then WRITE) (else READ))",
            "HERE (if MAYBE (then READ) (else WRITE))",
            "(if MAYBE (then HERE) (else WRITE)) READ",
            "HERE (block (br_if 0 MAYBE) WRITE) READ",
            "HERE (block (block (br_table 1 0 MAYBE)) WRITE) READ",
            "HERE (block (block (br_table 0 1 MAYBE)) WRITE) READ",
            "(loop READ HERE (br 0))",
            "(loop READ (loop (br_if 1 MAYBE) HERE (br 0)))",
            "(loop READ (loop (br_if 1 MAYBE) (loop (br_if 1 MAYBE) HERE (br 0))))",
        ] {
            assert!(is_live(code), "{code}");
        }
        for code in [
            "READ HERE",
            "HERE WRITE READ",
            "HERE (if MAYBE (then WRITE) (else (return))) READ",
            "(if MAYBE (then HERE) (else READ))",
            "(block HERE (br 0) READ)",
            "(loop WRITE READ HERE (br 0))",
        ] {
            assert!(!is_live(code), "{code}");
        }
    }
}
