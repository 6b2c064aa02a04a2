//! Shortcuts in QuickJS, which change no result.
//!
//! The released engine is compiled for size, with its debugging left in. So it calls a function to let go of each value, and asks
//! before each bytecode whether to print it. In the sandbox a call is dear, since it counts fuel and depth. Like the
//! [patches](crate::patches), these fit one file. `journal/typescript-costs.md` has what each gains.

use wasm_encoder::Instruction::{
    self, Block, BrIf, BrTable, Call, Drop, Else, End, I32Const, I32GtS, I32Load, I32Store, I32Sub,
    I32WrapI64, I64Const, I64Load, I64LtU, I64Store, If, LocalGet, LocalSet, LocalTee,
};
use wasm_encoder::{BlockType, MemArg, ValType};
use wasmparser::Operator;

/// The engine's functions, by their numbers.
const FREE_VALUE: u32 = 40;
const POLL_INTERRUPTS: u32 = 98;
const SET_VALUE: u32 = 115;
/// Where a runtime has the byte of its flags that says whether to print each bytecode, and the bit.
const STEP_FLAG: (u64, i32) = (849, 128);
/// Where the interpreter has, for each opcode, the number of its handler.
const HANDLERS_AT: u64 = 1_092_192;
/// No value below this counts its references.
const FIRST_COUNTED: i64 = -9 << 32;

/// The locals that the shortcuts add to a function, in groups.
pub const LOCALS: [(u32, ValType); 2] = [(3, ValType::I32), (1, ValType::I64)];

/// Whether a function with this instruction needs those.
pub fn needs_locals(operator: &Operator<'_>) -> bool {
    matches!(operator, Operator::Call { function_index: FREE_VALUE | SET_VALUE })
}

/// The shortcuts of one function.
pub struct Shortcuts<'a> {
    /// The number of the first of the [`LOCALS`].
    pub first_local: u32,
    /// The engine's data, by address.
    pub data: &'a [(u32, &'a [u8])],
}

impl Shortcuts<'_> {
    /// How many of these instructions, from the first on, have a shortcut, and that.
    pub fn find(&self, code: &[Operator<'_>]) -> Option<(usize, Vec<Instruction<'static>>)> {
        use Operator as Op;
        match code {
            [Op::Call { function_index: FREE_VALUE }, ..] => Some((1, self.free_value())),
            [Op::Call { function_index: SET_VALUE }, ..] => Some((1, self.set_value())),
            // Nothing interrupts a crank but its fuel.
            [Op::Call { function_index: POLL_INTERRUPTS }, ..] => {
                Some((1, vec![Drop, I32Const(0)]))
            }
            [Op::LocalGet { .. }, rest @ ..] => Some((1 + step_printing(rest)?, Vec::new())),
            [
                Op::I32Const { value: 2 },
                Op::I32Shl,
                Op::I32Load { memarg },
                Op::I32Const { value: first },
                Op::I32Sub,
                Op::BrTable { targets },
                ..,
            ] if memarg.offset == HANDLERS_AT => Some((6, vec![self.dispatch(*first, targets)?])),
            _ => Some((step_printing(code)?, vec![Drop])),
        }
    }

    /// Takes a context and a value. Only a value's last reference needs the call.
    fn free_value(&self) -> Vec<Instruction<'static>> {
        let [context, _, _, value] = self.locals();
        [&[LocalSet(value), LocalSet(context)][..], &self.release()].concat()
    }

    /// Takes a context, a place and its new value.
    fn set_value(&self) -> Vec<Instruction<'static>> {
        let [context, place, _, value] = self.locals();
        let word = MemArg { offset: 0, align: 3, memory_index: 0 };
        let take = [LocalSet(value), LocalSet(place), LocalSet(context)];
        let old = [LocalGet(place), I64Load(word)];
        let swap = [LocalGet(place), LocalGet(value), I64Store(word), LocalSet(value)];
        [&take[..], &old, &swap, &self.release()].concat()
    }

    /// The count is in the word before the object.
    fn release(&self) -> Vec<Instruction<'static>> {
        let [context, place, count, value] = self.locals();
        let word = MemArg { offset: 0, align: 2, memory_index: 0 };
        let is_uncounted = [LocalGet(value), I64Const(FIRST_COUNTED), I64LtU];
        let find = [LocalGet(value), I32WrapI64, I32Const(4), I32Sub, LocalTee(place)];
        let has_others = [I32Load(word), LocalTee(count), I32Const(1), I32GtS];
        let lower = [LocalGet(place), LocalGet(count), I32Const(1), I32Sub, I32Store(word)];
        let free = [LocalGet(context), LocalGet(value), Call(FREE_VALUE)];
        [
            &[Block(BlockType::Empty)][..],
            &is_uncounted,
            &[BrIf(0)],
            &find,
            &has_others,
            &[If(BlockType::Empty)],
            &lower,
            &[Else],
            &free,
            &[End, End],
        ]
        .concat()
    }

    /// Branches by the opcode itself, and not by the number that a table has for it.
    fn dispatch(
        &self,
        first: i32,
        targets: &wasmparser::BrTable<'_>,
    ) -> Option<Instruction<'static>> {
        let handlers = self.data.iter().find_map(|(address, bytes)| {
            bytes.get(HANDLERS_AT.checked_sub((*address).into())? as usize..)?.get(..4 * 256)
        })?;
        let depths: Vec<u32> = targets.targets().collect::<Result<_, _>>().ok()?;
        let depth = |handler: &[u8; 4]| {
            let nth = i32::from_le_bytes(*handler).wrapping_sub(first).cast_unsigned();
            depths.get(nth as usize).copied().unwrap_or(targets.default())
        };
        Some(BrTable(handlers.as_chunks().0.iter().map(depth).collect(), targets.default()))
    }

    fn locals(&self) -> [u32; 4] {
        [0, 1, 2, 3].map(|nth| self.first_local + nth)
    }
}

/// The length of the code that takes the address of a runtime's address, and prints a bytecode if its flag says so.
fn step_printing(code: &[Operator<'_>]) -> Option<usize> {
    use Operator as Op;
    let [
        Op::I32Load { .. },
        Op::I32Load8U { memarg },
        Op::I32Const { value },
        Op::I32And,
        Op::If { .. },
        body @ ..,
    ] = code
    else {
        return None;
    };
    let end = body.iter().position(|it| matches!(it, Op::End))?;
    let is_block =
        |it: &Op<'_>| matches!(it, Op::Block { .. } | Op::Loop { .. } | Op::If { .. } | Op::Else);
    ((memarg.offset, *value) == STEP_FLAG && !body[..end].iter().any(is_block)).then_some(6 + end)
}
