//! Writes small functions out where they are called.
//!
//! In the sandbox a call takes about 45 instructions, since it counts fuel and depth, and the engine is compiled for size.
//! To inline everywhere would make each node compile far longer, so only the functions that every crank uses take part.

use std::collections::BTreeMap;

use wasm_encoder::{BlockType, Encode, InstructionSink, ValType};
use wasmparser::{BinaryReader, FunctionBody, Operator};

use crate::Error;

/// The most instructions in a function that is inlined, with all that is inlined in it.
const INSTRUCTIONS_MAX: usize = 120;
/// The most that all copies of one function may add to a caller. Where it has many calls, most are on rare paths.
const GROWTH_MAX: usize = 700;

/// One function of the linked module.
pub struct Function {
    pub parameters: Vec<ValType>,
    pub result: Option<ValType>,
    /// Its locals and its code, encoded. An import has none.
    pub body: Vec<u8>,
    /// Whether it takes part, as a caller and as a callee.
    pub is_hot: bool,
}

/// Inlines among a module's functions, which are given by their numbers.
pub fn inline(functions: &mut [Function]) -> Result<(), Error> {
    let mut is_begun = vec![false; functions.len()];
    (0..functions.len()).try_for_each(|number| expand(functions, &mut is_begun, number))
}

/// Callees come first. One that is under way, since it recurses, is inlined as it was.
fn expand(functions: &mut [Function], is_begun: &mut [bool], number: usize) -> Result<(), Error> {
    if !functions[number].is_hot || std::mem::replace(&mut is_begun[number], true) {
        return Ok(());
    }
    let mut calls = BTreeMap::<_, usize>::new();
    for other in Code::read(&functions[number])?.steps.iter().filter_map(callee) {
        *calls.entry(other).or_default() += 1;
    }
    calls.retain(|other, _| *other != number && functions[*other].is_hot);
    calls.keys().try_for_each(|other| expand(functions, is_begun, *other))?;
    let mut small = BTreeMap::new();
    for (other, count) in calls {
        let code = Code::read(&functions[other])?;
        if code.steps.len() <= INSTRUCTIONS_MAX && count * code.steps.len() <= GROWTH_MAX {
            small.insert(other, code);
        }
    }

    let own = Code::read(&functions[number])?;
    let (mut locals, mut code) = (own.locals.clone(), Vec::new());
    for step in &own.steps {
        match callee(step).and_then(|it| small.get(&it)) {
            Some(callee) => callee.write(&mut code, &callee.borrow(&mut locals, own.locals.len())),
            None => code.extend(step.1),
        }
    }
    let groups = Vec::from_iter(locals[own.function.parameters.len()..].chunk_by(|a, b| a == b));
    let mut body = Vec::new();
    groups.len().encode(&mut body);
    for group in groups {
        group.len().encode(&mut body);
        group[0].encode(&mut body);
    }
    body.extend(code);
    functions[number].body = body;
    Ok(())
}

/// An instruction, and its bytes.
type Step<'a> = (Operator<'a>, &'a [u8]);

fn callee(step: &Step<'_>) -> Option<usize> {
    let Operator::Call { function_index } = step.0 else { return None };
    Some(function_index as usize)
}

struct Code<'a> {
    function: &'a Function,
    /// Parameters included.
    locals: Vec<ValType>,
    steps: Vec<Step<'a>>,
}

impl<'a> Code<'a> {
    fn read(function: &'a Function) -> Result<Self, Error> {
        let body = FunctionBody::new(BinaryReader::new(&function.body, 0));
        let (mut locals, mut steps) = (function.parameters.clone(), Vec::new());
        for group in body.get_locals_reader()? {
            let (count, value_type) = group?;
            locals.extend((0..count).map(|_| encoded(value_type)));
        }
        let mut reader = body.get_operators_reader()?;
        while !reader.eof() {
            let (operator, start) = reader.read_with_offset()?;
            steps.push((operator, &function.body[start..reader.original_position()]));
        }
        Ok(Self { function, locals, steps })
    }

    /// Finds a place for each of its locals among a caller's, from `first` on. All callees share those.
    fn borrow(&self, locals: &mut Vec<ValType>, first: usize) -> Vec<u32> {
        let mut places = Vec::new();
        for &wanted in &self.locals {
            let is_free = |it: &usize| locals[*it] == wanted && !places.contains(&(*it as u32));
            let place = (first..locals.len()).find(is_free).unwrap_or_else(|| {
                locals.push(wanted);
                locals.len() - 1
            });
            places.push(place as u32);
        }
        places
    }

    /// Writes what takes the place of a call. Its own last `end` closes the block that this opens.
    fn write(&self, code: &mut Vec<u8>, places: &[u32]) {
        let (mut sink, parameters) = (InstructionSink::new(code), self.function.parameters.len());
        places[..parameters].iter().rev().for_each(|place| _ = sink.local_set(*place));
        for local in (parameters..places.len()).filter(|it| self.may_read_unset(*it as u32)) {
            match self.locals[local] {
                ValType::I32 => sink.i32_const(0),
                ValType::I64 => sink.i64_const(0),
                ValType::F32 => sink.f32_const(0.0.into()),
                _ => sink.f64_const(0.0.into()),
            }
            .local_set(places[local]);
        }
        sink.block(self.function.result.map_or(BlockType::Empty, BlockType::Result));
        let mut depth = 0_u32;
        for (operator, bytes) in &self.steps {
            depth = depth.saturating_add_signed(nesting(operator));
            let mut sink = InstructionSink::new(code);
            match *operator {
                Operator::LocalGet { local_index } => {
                    _ = sink.local_get(places[local_index as usize])
                }
                Operator::LocalSet { local_index } => {
                    _ = sink.local_set(places[local_index as usize])
                }
                Operator::LocalTee { local_index } => {
                    _ = sink.local_tee(places[local_index as usize])
                }
                Operator::Return => _ = sink.br(depth),
                _ => code.extend(*bytes),
            }
        }
    }

    /// Whether it may count on a local's first value. It does not if each read follows a write in a block that is still open.
    fn may_read_unset(&self, local: u32) -> bool {
        let (mut depth, mut set_at) = (0, None);
        self.steps.iter().any(|(operator, _)| {
            match *operator {
                Operator::LocalGet { local_index } if local_index == local => {
                    return set_at.is_none();
                }
                Operator::LocalSet { local_index } | Operator::LocalTee { local_index }
                    if local_index == local =>
                {
                    set_at.get_or_insert(depth);
                }
                Operator::End | Operator::Else if set_at == Some(depth) => set_at = None,
                _ => {}
            }
            depth += nesting(operator);
            false
        })
    }
}

/// How many blocks an instruction opens.
fn nesting(operator: &Operator<'_>) -> i32 {
    match operator {
        Operator::Block { .. } | Operator::Loop { .. } | Operator::If { .. } => 1,
        Operator::End => -1,
        _ => 0,
    }
}

/// The engine and the glue have only numbers.
pub fn encoded(value_type: wasmparser::ValType) -> ValType {
    match value_type {
        wasmparser::ValType::I32 => ValType::I32,
        wasmparser::ValType::I64 => ValType::I64,
        wasmparser::ValType::F32 => ValType::F32,
        _ => ValType::F64,
    }
}
