//! Finds the loads that follow links round a loop.
//!
//! A processor overlaps its misses of the cache, unless each load needs the result of the one before. Only such a chase
//! can take a hundred times as long as its fuel says, so only its loads are [watched](crate::rules::MISS_FUEL).
//!
//! A load is one of them if, within an innermost loop, its address follows from a local to which its result leads back.
//! Branches are ignored, and so is whatever passes through memory. Which loads are found is a rule of the log.

use std::collections::{BTreeMap, BTreeSet};

use wasm_encoder::{BlockType, InstructionSink};
use wasmparser::{FuncValidator, FunctionBody, Operator, ValidatorResources};

use crate::function::is_load;
use crate::instrument::account;
use crate::ledger;
use crate::refusal::Refusal;
use crate::rules::{CACHE_LINE_BYTES, CACHE_LINES, CACHE_SKEW, MISS_FUEL, NEAR_BYTES};

/// Each adds branches that the limits on a module's complexity do not count, so no more are watched in one loop or function.
const LOOP_CHASES_MAX: usize = 32;
const FUNCTION_CHASES_MAX: usize = 128;

/// The offsets of those instructions.
pub type Chases = BTreeSet<usize>;

/// What a value follows from. Both are sets, in which members that share a bit pass for each other.
#[derive(Clone, Copy, Default)]
struct Sources {
    /// As they were at the head of the loop.
    locals: u128,
    loads: u128,
}

/// One turn of a loop, so far.
#[derive(Default)]
struct Turn {
    /// How many blocks are open at its head.
    depth: u32,
    locals: BTreeMap<u32, Sources>,
    /// The offset of each load, and the locals that its address follows from.
    loads: Vec<(usize, u128)>,
    /// For each local's bit, the loads whose results have led to it.
    reached: BTreeMap<u128, u128>,
}

/// Finds a valid function's chases.
pub fn find_chases(
    body: &FunctionBody<'_>,
    mut validator: FuncValidator<ValidatorResources>,
) -> Result<Chases, Refusal> {
    validator.read_locals(&mut body.get_binary_reader())?;
    let (mut chases, mut turn, mut operands) = (Chases::new(), None::<Turn>, Vec::new());
    for operator in body.get_operators_reader()?.into_iter_with_offsets() {
        let (operator, offset) = operator?;
        let (taken, _) = operator.operator_arity(&validator.visitor(offset)).unwrap_or_default();
        validator.op(offset, &operator)?;
        let taken = operands.drain(operands.len().saturating_sub(taken as usize)..);
        let inputs = taken.fold(Sources::default(), Sources::and);
        let result = turn.as_mut().map(|turn| turn.step(&operator, offset, inputs));
        operands.resize(validator.operand_stack_height() as usize, result.unwrap_or_default());

        let depth = validator.control_stack_height();
        if let Operator::Loop { .. } = operator {
            turn = Some(Turn { depth, ..Turn::default() });
        } else if let Some(turn) = turn.take_if(|turn| depth < turn.depth) {
            let room = LOOP_CHASES_MAX.min(FUNCTION_CHASES_MAX - chases.len());
            chases.extend(turn.chases().take(room));
        }
    }
    Ok(chases)
}

/// Writes the code that takes a load's address, which stays on top of the stack, through the model of the cache.
pub fn count_miss(mut sink: InstructionSink<'_>, offset: u64, [base, address, line]: [u32; 3]) {
    let (tags, misses) = (account(ledger::TAGS), account(ledger::MISSES));
    let line_shift = CACHE_LINE_BYTES.ilog2() as i32;
    let tag_shift = line_shift + CACHE_LINES.ilog2() as i32;
    sink.local_tee(base).i32_const(offset as i32).i32_add().local_tee(address);
    sink.i32_const(NEAR_BYTES as i32).i32_ge_u().if_(BlockType::Empty);
    // line = (address / CACHE_LINE_BYTES + tag * CACHE_SKEW) % CACHE_LINES; if tags[line] != tag
    sink.local_get(address).i32_const(line_shift).i32_shr_u();
    sink.local_get(address).i32_const(tag_shift).i32_shr_u().local_tee(address);
    sink.i32_const(CACHE_SKEW as i32).i32_mul().i32_add();
    sink.i32_const(CACHE_LINES as i32 - 1).i32_and().local_tee(line).i32_load8_u(tags);
    sink.local_get(address).i32_ne().if_(BlockType::Empty);
    // tags[line] = tag; misses -= MISS_FUEL
    sink.local_get(line).local_get(address).i32_store8(tags);
    sink.i32_const(0).i32_const(0).i64_load(misses);
    sink.i64_const(MISS_FUEL.cast_signed()).i64_sub().i64_store(misses);
    sink.i32_const(0).i64_load(misses).i64_const(0).i64_lt_s();
    sink.if_(BlockType::Empty).unreachable().end();
    sink.end().end().local_get(base);
}

fn bit(member: usize) -> u128 {
    1 << (member % u128::BITS as usize)
}

impl Sources {
    fn and(self, other: Self) -> Self {
        Self { locals: self.locals | other.locals, loads: self.loads | other.loads }
    }
}

impl Turn {
    /// Returns the sources of the instruction's result.
    fn step(&mut self, operator: &Operator<'_>, offset: usize, inputs: Sources) -> Sources {
        match *operator {
            Operator::LocalGet { local_index } => {
                let at_head = Sources { locals: bit(local_index as usize), loads: 0 };
                self.locals.get(&local_index).copied().unwrap_or(at_head)
            }
            Operator::LocalSet { local_index } | Operator::LocalTee { local_index } => {
                self.locals.insert(local_index, inputs);
                *self.reached.entry(bit(local_index as usize)).or_default() |= inputs.loads;
                inputs
            }
            _ if is_load(operator) => {
                let itself = Sources { locals: 0, loads: bit(self.loads.len()) };
                self.loads.push((offset, inputs.locals));
                inputs.and(itself)
            }
            _ => inputs,
        }
    }

    fn chases(&self) -> impl Iterator<Item = usize> {
        self.loads.iter().enumerate().filter_map(|(nth, &(offset, address))| {
            let leads_back =
                |(local, loads): (&u128, &u128)| local & address != 0 && loads & bit(nth) != 0;
            self.reached.iter().any(leads_back).then_some(offset)
        })
    }
}
