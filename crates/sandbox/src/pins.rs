//! Finds the values that must be computed where they stand, so that the optimiser cannot make fuel last.
//!
//! The optimiser computes a value where it is used, and not where the guest wrote it and paid for it. So it may compute one
//! anew in each of many branches, or at every turn of a loop. A value's *weight* is how much work that can repeat: all the
//! arithmetic that leads to it from parameters, results of calls and the like.
//!
//! A *pinned* value goes through memory in a way that the optimiser cannot see through, and so weighs nothing. Values are
//! pinned until those that leave any straight run of instructions weigh at most [`MAX_WEIGHT`] together. Each run then does at
//! most that much unpaid work. Pins cost no fuel and change no result.
//!
//! This does not stop the optimiser from lifting code out of a loop's untaken branch. That is switched off in the engine.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use wasmparser::{FuncValidator, FunctionBody, Operator, ValType, ValidatorResources};

use crate::function::{is_load, is_store, nan_type};
use crate::liveness::{Locals, find_liveness};
use crate::refusal::Refusal;

/// A lower limit pins more ordinary code, and a higher one lets a guest's fuel last longer. See `journal/the-optimiser.md`.
const MAX_WEIGHT: u32 = 64;

/// The types of the results to pin, by the offsets of the instructions that make them.
pub type Pins = BTreeMap<usize, ValType>;

/// Finds a valid function's pins.
///
/// The work is about branches times locals, so the function's complexity must have been checked.
pub fn find_pins(
    body: &FunctionBody<'_>,
    mut validator: FuncValidator<ValidatorResources>,
) -> Result<Pins, Refusal> {
    validator.read_locals(&mut body.get_binary_reader())?;
    let slots = vec![FIXED; FIRST_LOCAL + validator.len_locals() as usize];
    let liveness = find_liveness(body, validator.len_locals())?;
    let mut walk = Walk {
        validator,
        values: Values { all: vec![Value { weight: 0, source: None }], pins: Pins::new() },
        slots: Some(slots),
        operands: Vec::new(),
        blocks: vec![Block::default()],
    };
    for operator in body.get_operators_reader()?.into_iter_with_offsets() {
        let (operator, offset) = operator?;
        if let Some(live) = liveness.get(&offset) {
            walk.forget_dead_locals(live);
        }
        walk.step(&operator, offset)?;
    }
    Ok(walk.values.pins)
}

/// A place in [`Values::all`].
type ValueId = usize;
/// Stands for every value that the optimiser cannot compute anew.
const FIXED: ValueId = 0;

struct Value {
    weight: u32,
    /// Nothing once it is pinned.
    source: Option<Source>,
}

enum Source {
    Instruction(usize, ValType),
    /// Two paths meet. That usually fixes a value, but the engine may know that one of them is never taken.
    Either(ValueId, ValueId),
}

struct Values {
    all: Vec<Value>,
    pins: Pins,
}

impl Values {
    fn add(&mut self, weight: u32, source: Source) -> ValueId {
        self.all.push(Value { weight: weight.min(MAX_WEIGHT + 1), source: Some(source) });
        self.all.len() - 1
    }

    fn weight(&self, value: ValueId) -> u32 {
        self.all[value].weight
    }

    fn either(&mut self, one: ValueId, other: ValueId) -> ValueId {
        match (self.weight(one), self.weight(other)) {
            (0, _) => other,
            (_, 0) => one,
            _ if one == other => one,
            (first, second) => self.add(first.max(second), Source::Either(one, other)),
        }
    }

    /// Pins the heaviest of these, until the rest are within the limit.
    fn limit(&mut self, values: impl Iterator<Item = ValueId>) {
        let mut values = Vec::from_iter(values.filter(|&value| self.weight(value) > 0));
        values.sort_unstable_by_key(|&value| (self.weight(value), Reverse(value)));
        values.dedup();
        let mut total = 0;
        for value in values {
            total += self.weight(value);
            if total > MAX_WEIGHT {
                self.pin(value);
            }
        }
    }

    fn pin(&mut self, value: ValueId) {
        let mut unpinned = vec![value];
        while let Some(value) = unpinned.pop() {
            self.all[value].weight = 0;
            match self.all[value].source.take() {
                Some(Source::Instruction(offset, result)) => _ = self.pins.insert(offset, result),
                Some(Source::Either(one, other)) => unpinned.extend([one, other]),
                None => {}
            }
        }
    }
}

/// The values that one path through the function holds, or nothing if no path leads here.
type Slots = Option<Vec<ValueId>>;
/// The slot of what a branch gives its block as a result.
const RESULT: usize = 0;
/// The slots of the values that were last stored in memory and in a global. The optimiser may use those in place of a load.
const LAST_STORED: usize = 1;
const LAST_GLOBAL: usize = 2;
const FIRST_LOCAL: usize = 3;

/// A block, an `if`, a loop or the function's body, which has not yet ended.
#[derive(Default)]
struct Block {
    is_loop: bool,
    operands_below: usize,
    /// The path that passes over the first arm of an `if`.
    otherwise: Slots,
    /// All paths to its end so far.
    at_end: Slots,
}

/// One pass over a function, in the order of its instructions.
struct Walk {
    validator: FuncValidator<ValidatorResources>,
    values: Values,
    slots: Slots,
    operands: Vec<ValueId>,
    blocks: Vec<Block>,
}

impl Walk {
    fn step(&mut self, operator: &Operator<'_>, offset: usize) -> Result<(), Refusal> {
        let arity = operator.operator_arity(&self.validator.visitor(offset));
        let operand_type = self.top_type();
        self.validator.op(offset, operator)?;
        match *operator {
            Operator::Block { .. } => self.open(false, None),
            Operator::Loop { .. } => {
                self.end_run();
                self.open(true, None);
            }
            Operator::If { .. } => {
                self.pop();
                self.end_run();
                self.open(false, self.slots.clone());
            }
            Operator::Else => {
                self.branch([0]);
                let block = self.blocks.last_mut().expect("it is valid");
                self.slots = block.otherwise.take();
            }
            Operator::End => self.close(),
            Operator::Br { relative_depth } => {
                self.branch([relative_depth]);
                self.slots = None;
            }
            Operator::BrIf { relative_depth } => {
                self.pop();
                self.branch([relative_depth]);
            }
            Operator::BrTable { ref targets } => {
                self.pop();
                let depths = targets.targets().chain([Ok(targets.default())]);
                self.branch(depths.collect::<Result<Vec<_>, _>>()?);
                self.slots = None;
            }
            Operator::Return | Operator::Unreachable => self.slots = None,
            _ => self.compute(operator, offset, arity.expect("it is valid"), operand_type),
        }
        self.operands.resize(self.validator.operand_stack_height() as usize, FIXED);
        Ok(())
    }

    /// Steps over an instruction that does not branch.
    fn compute(
        &mut self,
        operator: &Operator<'_>,
        offset: usize,
        (taken, given): (u32, u32),
        operand_type: Option<ValType>,
    ) {
        use Operator::*;
        let result_type = self.top_type().filter(|_| given > 0);
        let Some(slots) = &mut self.slots else { return };
        let top = self.operands.last().copied().unwrap_or(FIXED);
        let taken = self.operands.drain(self.operands.len() - taken as usize..);
        let inherited: u32 = taken.map(|value| self.values.weight(value)).sum();
        match *operator {
            LocalGet { local_index } => {
                self.operands.push(slots[FIRST_LOCAL + local_index as usize])
            }
            LocalSet { local_index } => slots[FIRST_LOCAL + local_index as usize] = top,
            LocalTee { local_index } => {
                slots[FIRST_LOCAL + local_index as usize] = top;
                self.operands.push(top);
            }
            Call { .. } | CallIndirect { .. } => slots[LAST_STORED..=LAST_GLOBAL].fill(FIXED),
            GlobalSet { .. } => slots[LAST_GLOBAL] = top,
            _ if is_store(operator) => slots[LAST_STORED] = top,
            GlobalGet { .. } => {
                // It may be a constant.
                let weight = self.values.weight(slots[LAST_GLOBAL]).max(1);
                let source = Source::Instruction(offset, result_type.expect("it is valid"));
                self.operands.push(self.values.add(weight, source));
            }
            _ if is_load(operator) => self.operands.push(slots[LAST_STORED]),
            _ => {
                let Some(result) = result_type else { return };
                let weight = inherited + own_weight(operator, operand_type, result);
                self.operands.push(self.values.add(weight, Source::Instruction(offset, result)));
            }
        }
    }

    /// A value that will not be read is never computed, so it does not leave its run.
    fn forget_dead_locals(&mut self, live: &Locals) {
        let Some(slots) = &mut self.slots else { return };
        for (local, value) in slots[FIRST_LOCAL..].iter_mut().enumerate() {
            if !live.contains(local) {
                *value = FIXED;
            }
        }
    }

    fn end_run(&mut self) {
        if let Some(slots) = &self.slots {
            self.values.limit(slots.iter().chain(&self.operands).copied());
        }
    }

    fn open(&mut self, is_loop: bool, otherwise: Slots) {
        let operands_below = self.validator.operand_stack_height() as usize;
        self.blocks.push(Block { is_loop, operands_below, otherwise, at_end: None });
    }

    /// Ends the run with a branch to any of these blocks. What goes back to the head of a loop is fixed there.
    fn branch(&mut self, depths: impl IntoIterator<Item = u32>) {
        self.end_run();
        for depth in depths {
            let target = self.blocks.len() - 1 - depth as usize;
            if !self.blocks[target].is_loop {
                self.reach_end_of(target);
            }
        }
    }

    fn close(&mut self) {
        let innermost = self.blocks.len() - 1;
        if innermost == 0 {
            return;
        }
        self.end_run();
        self.reach_end_of(innermost);
        self.slots = self.blocks[innermost].otherwise.take();
        self.reach_end_of(innermost);
        let block = self.blocks.pop().expect("it is valid");
        self.slots = block.at_end;
        self.operands.truncate(block.operands_below);
        // If the block has no result, `step` takes this off again.
        self.operands
            .extend(self.slots.as_mut().map(|it| std::mem::replace(&mut it[RESULT], FIXED)));
    }

    fn reach_end_of(&mut self, block: usize) {
        let Some(mut slots) = self.slots.clone() else { return };
        slots[RESULT] = self.operands.last().copied().unwrap_or(FIXED);
        let at_end = &mut self.blocks[block].at_end;
        for (value, &other) in slots.iter_mut().zip(at_end.iter().flatten()) {
            *value = self.values.either(*value, other);
        }
        *at_end = Some(slots);
    }

    /// Code that no path leads to may take operands that are not there.
    fn pop(&mut self) {
        self.operands.pop_if(|_| self.slots.is_some());
    }

    fn top_type(&self) -> Option<ValType> {
        self.validator.get_operand_type(0).flatten()
    }
}

/// What one instruction weighs, given the types of its last operand and of its result.
fn own_weight(operator: &Operator<'_>, operand: Option<ValType>, result: ValType) -> u32 {
    use Operator::*;
    let is_float = |it| matches!(it, ValType::F32 | ValType::F64);
    match operator {
        // Arithmetic on a denormal float is so slow that none may be repeated.
        _ if nan_type(operator).is_some() => MAX_WEIGHT + 1,
        I32Const { .. } | I64Const { .. } | F32Const { .. } | F64Const { .. } => 1,
        I32DivS | I32DivU | I32RemS | I32RemU | I64DivS | I64DivU | I64RemS | I64RemU => 16,
        _ if is_float(result) || operand.is_some_and(is_float) => 16,
        _ => 1,
    }
}
