//! Finds the stores that need not mark their card, because an earlier one certainly has.
//!
//! Most stores go through a few locals, above all the pointer to the function's frame. Marks are
//! only cleared between runs, so once a store through a local has marked its card, later ones can
//! leave that out for as long as the local keeps its value. Statics have a constant for their address, which counts as a
//! local that is never set.
//!
//! A mistake here would let one actor's bytes reach the next. So whatever is in doubt is forgotten,
//! and [`Optimize::None`](crate::Optimize) leaves out nothing, which lets tests compare the two.

use std::collections::VecDeque;

use wasmparser::{
    BlockType, ContType, FrameKind, FuncType, ModuleArity, Operator, RefType, SubType,
};

use crate::ledger::CARD_BYTES;

/// How many operands and marks are remembered. It bounds the work for each instruction.
const REMEMBERED: usize = 16;

/// What is certain at one point of a function.
#[derive(Default)]
pub struct Marked {
    /// The top of the operand stack: for each operand, a local that has the same value now.
    operands: VecDeque<Option<u32>>,
    /// Invariant: every way to this point has made each of these since it last set its local.
    marks: VecDeque<Mark>,
}

struct Mark {
    local: u32,
    /// How many cards beyond that of the local's value.
    cards: usize,
    /// How many blocks were open.
    nesting: u32,
}

impl Marked {
    /// Whether the store that comes next has its mark already. If not, the caller must make it.
    pub fn covers_store(&mut self, cards: usize, nesting: u32) -> bool {
        let Some(&Some(local)) = self.operands.iter().nth_back(1) else { return false };
        let covered = self.marks.iter().any(|mark| (mark.local, mark.cards) == (local, cards));
        if !covered {
            remember(&mut self.marks, Mark { local, cards, nesting });
        }
        covered
    }

    /// Steps over an instruction, after which so many blocks are open.
    pub fn pass(&mut self, operator: &Operator<'_>, nesting: u32) {
        use Operator::*;
        match *operator {
            LocalGet { local_index } => return remember(&mut self.operands, Some(local_index)),
            // No function has that many locals.
            I32Const { value } => {
                let card = value.cast_unsigned() / CARD_BYTES as u32;
                return remember(&mut self.operands, Some(u32::MAX - card));
            }
            LocalSet { local_index } => return self.set(local_index),
            LocalTee { local_index } => {
                self.set(local_index);
                return remember(&mut self.operands, Some(local_index));
            }
            // The way round again may set any local.
            Loop { .. } => self.marks.clear(),
            // A branch may have passed over what the block, or the first arm, has marked.
            End => self.marks.retain(|mark| mark.nesting <= nesting),
            Else => self.marks.retain(|mark| mark.nesting < nesting),
            _ => {}
        }
        let is_structure = matches!(operator, Block { .. } | Loop { .. } | If { .. } | Else | End);
        match operator.operator_arity(&NoContext).filter(|_| !is_structure) {
            Some((taken, given)) => {
                self.operands.truncate(self.operands.len().saturating_sub(taken as usize));
                (0..given).for_each(|_| remember(&mut self.operands, None));
            }
            None => self.operands.clear(),
        }
    }

    fn set(&mut self, local: u32) {
        self.operands.pop_back();
        self.operands.iter_mut().for_each(|operand| _ = operand.take_if(|it| *it == local));
        self.marks.retain(|mark| mark.local != local);
    }
}

fn remember<T>(latest: &mut VecDeque<T>, item: T) {
    if latest.len() == REMEMBERED {
        latest.pop_front();
    }
    latest.push_back(item);
}

/// Knows nothing of the module, so that calls and branches have no arity, and end what is known
/// of the operands.
struct NoContext;

impl ModuleArity for NoContext {
    fn sub_type_at(&self, _: u32) -> Option<&SubType> {
        None
    }

    fn tag_type_arity(&self, _: u32) -> Option<(u32, u32)> {
        None
    }

    fn type_index_of_function(&self, _: u32) -> Option<u32> {
        None
    }

    fn func_type_of_cont_type(&self, _: &ContType) -> Option<&FuncType> {
        None
    }

    fn sub_type_of_ref_type(&self, _: &RefType) -> Option<&SubType> {
        None
    }

    fn control_stack_height(&self) -> u32 {
        0
    }

    fn label_block(&self, _: u32) -> Option<(BlockType, FrameKind)> {
        None
    }
}
