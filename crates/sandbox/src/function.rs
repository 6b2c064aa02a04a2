//! One function's measurements: what its frame may weigh, and what it would cost to compile.

use wasmparser::{FuncType, FunctionBody, Operator, ValType};

use crate::joins::values_at_joins;
use crate::refusal::{Refusal, at_most};
use crate::rules::{
    MAX_FUNCTION_BYTES, MAX_FUNCTION_COMPLEXITY, MAX_LOOP_NESTING, complexity, frame_weight,
};

/// One function that the module defines.
pub struct Function<'a> {
    pub body: FunctionBody<'a>,
    pub result: Option<ValType>,
    /// Parameters included.
    pub locals: u32,
    pub weight: u64,
    /// How many values meet at each `loop` and each `end`.
    pub joins: Vec<u32>,
    /// Whether it calls anything. One that does not cannot recurse.
    pub calls: bool,
    pub complexity: u64,
}

impl<'a> Function<'a> {
    /// Measures a valid function, and refuses one that is too large.
    pub fn measure(body: FunctionBody<'a>, signature: &FuncType) -> Result<Self, Refusal> {
        at_most("bytes in one function", body.range().len() as u64, MAX_FUNCTION_BYTES as u64)?;
        let mut locals = signature.params().len() as u32;
        for group in body.get_locals_reader()? {
            locals += group?.0;
        }
        let (mut instructions, mut branches, mut calls) = (0, 1, false);
        // For each block that is open, how many loops it is within, itself included.
        let mut loops = vec![0];
        for operator in body.get_operators_reader()? {
            let operator = operator?;
            instructions += 1;
            branches += branches_in(&operator);
            calls |= matches!(operator, Operator::Call { .. } | Operator::CallIndirect { .. });
            let within = loops.last().copied().unwrap_or(0);
            match operator {
                Operator::Block { .. } | Operator::If { .. } => loops.push(within),
                Operator::Loop { .. } => loops.push(within + 1),
                Operator::End => _ = loops.pop(),
                _ => {}
            }
            at_most("loops within one another", within, MAX_LOOP_NESTING)?;
        }
        let complexity = complexity(branches, locals.into(), instructions);
        at_most(
            "complexity (branches times values) in one function",
            complexity,
            MAX_FUNCTION_COMPLEXITY,
        )?;
        let result = signature.results().first().copied();
        let joins = values_at_joins(&body, locals)?;
        let joined = joins.iter().copied().map(u64::from).sum();
        let weight = frame_weight(locals.into(), instructions, joined);
        Ok(Self { body, result, locals, weight, joins, calls, complexity })
    }
}

/// About how many branches an instruction becomes, with our checks and the engine's.
fn branches_in(operator: &Operator<'_>) -> u64 {
    use Operator::*;
    match operator {
        BrTable { targets } => u64::from(targets.len()) + 1,
        MemoryCopy { .. } | MemoryFill { .. } | MemoryGrow { .. } => 6,
        If { .. } | Loop { .. } | CallIndirect { .. } => 3,
        Block { .. } | BrIf { .. } | Br { .. } => 1,
        _ => nan_type(operator).is_some().into(),
    }
}

/// The type of the result, if this is arithmetic that may make a NaN of the processor's choosing.
/// The other operations on floats move bits exactly, or do not make floats from floats.
pub fn nan_type(operator: &Operator<'_>) -> Option<ValType> {
    use Operator::*;
    match operator {
        F32Add | F32Sub | F32Mul | F32Div | F32Min | F32Max | F32Sqrt | F32Ceil | F32Floor
        | F32Trunc | F32Nearest | F32DemoteF64 => Some(ValType::F32),
        F64Add | F64Sub | F64Mul | F64Div | F64Min | F64Max | F64Sqrt | F64Ceil | F64Floor
        | F64Trunc | F64Nearest | F64PromoteF32 => Some(ValType::F64),
        _ => None,
    }
}

pub fn is_load(operator: &Operator<'_>) -> bool {
    load_offset(operator).is_some()
}

/// What it adds to its address, if it is a load.
pub fn load_offset(operator: &Operator<'_>) -> Option<u64> {
    use Operator::*;
    match operator {
        I32Load { memarg }
        | I32Load8S { memarg }
        | I32Load8U { memarg }
        | I32Load16S { memarg }
        | I32Load16U { memarg }
        | I64Load { memarg }
        | I64Load8S { memarg }
        | I64Load8U { memarg }
        | I64Load16S { memarg }
        | I64Load16U { memarg }
        | I64Load32S { memarg }
        | I64Load32U { memarg }
        | F32Load { memarg }
        | F64Load { memarg } => Some(memarg.offset),
        _ => None,
    }
}

pub fn is_store(operator: &Operator<'_>) -> bool {
    use Operator::*;
    matches!(
        operator,
        I32Store { .. }
            | I32Store8 { .. }
            | I32Store16 { .. }
            | I64Store { .. }
            | I64Store8 { .. }
            | I64Store16 { .. }
            | I64Store32 { .. }
            | F32Store { .. }
            | F64Store { .. }
    )
}
