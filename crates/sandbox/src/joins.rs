//! How many values may have to be copied at each place where a function's branches meet.
//!
//! Where two paths meet, the compiler gives each local that may differ between them a new value. Each
//! can take a place in the frame and a copy on the way there, which no instruction shows. Only a local
//! that is set within a block can differ at its end, or within a loop at its head.

use wasmparser::{FunctionBody, Operator};

use crate::refusal::Refusal;

/// A block, an `if` or a loop that has not yet ended.
struct Open {
    /// Which instruction opened it.
    since: usize,
    /// For a loop, the place of its head in the list.
    head: Option<usize>,
    is_join: bool,
    locals_set: u32,
}

/// One count for each `loop` and each `end` of a valid function, in their order.
///
/// The work is at most blocks times locals, so the function's complexity must have been checked.
pub fn values_at_joins(body: &FunctionBody<'_>, locals: u32) -> Result<Vec<u32>, Refusal> {
    let (mut counts, mut open) = (Vec::new(), Vec::<Open>::new());
    let mut last_set = vec![0; locals as usize];
    for (now, operator) in (1..).zip(body.get_operators_reader()?) {
        let new = |head, is_join| Open { since: now, head, is_join, locals_set: 0 };
        match operator? {
            Operator::Block { .. } => open.push(new(None, false)),
            Operator::If { .. } => open.push(new(None, true)),
            Operator::Loop { .. } => {
                open.push(new(Some(counts.len()), false));
                counts.push(0);
            }
            Operator::Br { relative_depth } | Operator::BrIf { relative_depth } => {
                branch_to(&mut open, relative_depth);
            }
            Operator::BrTable { targets } => {
                for depth in targets.targets().chain([Ok(targets.default())]) {
                    branch_to(&mut open, depth?);
                }
            }
            Operator::LocalSet { local_index } | Operator::LocalTee { local_index } => {
                let before = std::mem::replace(&mut last_set[local_index as usize], now);
                let newer = open.iter_mut().rev().take_while(|block| block.since > before);
                newer.for_each(|block| block.locals_set += 1);
            }
            Operator::End => {
                let end = counts.len();
                counts.push(0);
                if let Some(block) = open.pop().filter(|block| block.is_join) {
                    counts[block.head.unwrap_or(end)] = block.locals_set;
                }
            }
            _ => {}
        }
    }
    Ok(counts)
}

/// A branch out of the function itself meets no other, since its locals end there.
fn branch_to(open: &mut [Open], depth: u32) {
    if let Some(block) = open.iter_mut().nth_back(depth as usize) {
        block.is_join = true;
    }
}
