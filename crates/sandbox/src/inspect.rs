//! Decides whether a module may be loaded, and learns what the rewriter needs to know of it.
//!
//! Every refusal is made here, before the engine sees the module. Whatever the engine then objects
//! to is a fault of the machine.

use crank_abi::{EXPORT_MEMORY, EXPORT_RUN};
use wasmparser::{
    ConstExpr, DataKind, ElementItems, ElementKind, ExternalKind, FuncType, KnownCustom, Name,
    Operator, Parser, Payload, SectionLimited, TypeRef, ValType,
};

use crate::function::Function;
use crate::image::LINE_BYTES;
use crate::ledger::CARD_BYTES;
use crate::refusal::{Refusal, at_most};
use crate::rules::{
    MAX_CODE_BYTES, MAX_ITEMS, MAX_MEMORY_BYTES, MAX_MODULE_BYTES, MAX_MODULE_COMPLEXITY,
    MAX_MUTABLE_GLOBALS, PAGE_BYTES,
};
use crate::{features, imports};

/// What linkers call the global that points into the guest's own stack.
const STACK_POINTER: &str = "__stack_pointer";

/// The facts about an acceptable module.
#[derive(Default)]
pub struct Outline<'a> {
    types: Vec<FuncType>,
    /// The type of each function, imported ones first.
    function_types: Vec<u32>,
    imported_functions: usize,
    /// The functions that the module defines.
    pub functions: Vec<Function<'a>>,
    /// The function exported as `crank_run`.
    pub run: u32,
    pub initial_pages: u64,
    /// The module's own limit or ours, whichever is lower.
    pub maximum_pages: u64,
    /// In the order of their indices, which is also that of their words in the ledger.
    pub mutable_globals: Vec<MutableGlobal>,
    table_elements: u64,
    data: Vec<(usize, &'a [u8])>,
    stack_pointer: Option<u32>,
}

/// A global that the guest can change.
pub struct MutableGlobal {
    pub index: u32,
    pub value_type: ValType,
    initial_bits: u64,
}

/// The state in which every delivery finds the guest.
pub(crate) struct Pristine {
    /// Up to the end of the last card that has data. All beyond is zero.
    pub memory: Vec<u8>,
    /// How much memory the guest starts with.
    pub memory_bytes: usize,
    /// How much it may have.
    pub memory_bytes_max: usize,
    /// All of `memory` before this is zero.
    pub data_start: usize,
    /// The mutable globals, one word each, and zeros to the end of a line.
    pub globals: Vec<u8>,
    /// Which of those is the pointer of a stack that grows down to address zero, if any.
    pub stack_pointer: Option<usize>,
}

/// Checks a module against every rule.
pub fn inspect(wasm: &[u8]) -> Result<Outline<'_>, Refusal> {
    at_most("bytes", wasm.len() as u64, MAX_MODULE_BYTES as u64)?;
    features::validate(wasm)?;

    let mut outline = Outline::default();
    let (mut run, mut exports_memory) = (None, false);
    for payload in Parser::new(0).parse_all(wasm) {
        let payload = payload?;
        if let Payload::ExportSection(exports) = &payload {
            for export in exports.clone() {
                let export = export?;
                match (export.name, export.kind) {
                    (EXPORT_RUN, ExternalKind::Func) => run = Some(export.index),
                    (EXPORT_MEMORY, ExternalKind::Memory) => exports_memory = true,
                    (STACK_POINTER, ExternalKind::Global) => {
                        outline.stack_pointer = Some(export.index);
                    }
                    _ => {}
                }
            }
        }
        outline.read(payload)?;
    }

    let complexity = outline.functions.iter().map(|function| function.complexity).sum();
    at_most("complexity (branches times values)", complexity, MAX_MODULE_COMPLEXITY)?;
    let run_type = FuncType::new([ValType::I32], [ValType::I32]);
    outline.run = run
        .filter(|&index| *outline.type_of(index as usize) == run_type)
        .ok_or_else(|| missing_export(&format!("a function `{EXPORT_RUN}(i32) -> i32`")))?;
    if !exports_memory {
        return Err(missing_export(&format!("its memory as `{EXPORT_MEMORY}`")));
    }
    Ok(outline)
}

impl<'a> Outline<'a> {
    /// The state in which the module starts.
    pub fn pristine(&self) -> Pristine {
        let data_end = self.data.iter().map(|&(address, bytes)| address + bytes.len()).max();
        let mut memory = vec![0; data_end.unwrap_or(0).next_multiple_of(CARD_BYTES)];
        for &(address, bytes) in &self.data {
            memory[address..][..bytes.len()].copy_from_slice(bytes);
        }
        let globals = self.mutable_globals.iter();
        // Unless the stack comes first, we cannot tell where it ends and zeroed statics begin.
        let lowest_data = self.data.iter().map(|&(address, _)| address as u64).min();
        let stack_pointer = globals.clone().position(|global| {
            Some(global.index) == self.stack_pointer
                && global.value_type == ValType::I32
                && lowest_data.is_some_and(|lowest| global.initial_bits <= lowest)
        });
        let mut globals: Vec<_> =
            globals.flat_map(|global| global.initial_bits.to_le_bytes()).collect();
        globals.resize(globals.len().next_multiple_of(LINE_BYTES), 0);
        Pristine {
            memory,
            memory_bytes: self.initial_pages as usize * PAGE_BYTES,
            memory_bytes_max: self.maximum_pages as usize * PAGE_BYTES,
            data_start: lowest_data.unwrap_or(0) as usize,
            globals,
            stack_pointer,
        }
    }

    fn type_of(&self, function: usize) -> &FuncType {
        &self.types[self.function_types[function] as usize]
    }

    fn read(&mut self, payload: Payload<'a>) -> Result<(), Refusal> {
        match payload {
            Payload::TypeSection(types) => {
                let types = few("types", types)?.into_iter_err_on_gc_types();
                self.types = types.collect::<Result<_, _>>()?;
            }
            Payload::ImportSection(section) => {
                for import in few("imports", section)?.into_imports() {
                    let import = import?;
                    let TypeRef::Func(index) = import.ty else {
                        return Err(imports::refuse(import.module, import.name));
                    };
                    imports::check(import.module, import.name, &self.types[index as usize])?;
                    self.function_types.push(index);
                    self.imported_functions += 1;
                }
            }
            Payload::FunctionSection(functions) => {
                for index in few("functions", functions)? {
                    self.function_types.push(index?);
                }
            }
            Payload::TableSection(tables) => {
                for table in tables {
                    self.table_elements = table?.ty.initial;
                    at_most("table elements", self.table_elements, MAX_ITEMS.into())?;
                }
            }
            Payload::MemorySection(memories) => {
                for memory in memories {
                    let (memory, limit) = (memory?, (MAX_MEMORY_BYTES / PAGE_BYTES) as u64);
                    at_most("pages of memory", memory.initial, limit)?;
                    self.initial_pages = memory.initial;
                    self.maximum_pages = memory.maximum.unwrap_or(limit).min(limit);
                }
            }
            Payload::GlobalSection(globals) => {
                for (index, global) in (0..).zip(few("globals", globals)?) {
                    let global = global?;
                    if global.ty.mutable {
                        let value_type = global.ty.content_type;
                        let initial_bits = constant_bits(&global.init_expr)?;
                        self.mutable_globals.push(MutableGlobal {
                            index,
                            value_type,
                            initial_bits,
                        });
                    }
                }
                let count = self.mutable_globals.len() as u64;
                at_most("mutable globals", count, MAX_MUTABLE_GLOBALS as u64)?;
            }
            Payload::StartSection { .. } => {
                return Err(Refusal(format!(
                    "the module has a start function; do that work in `{EXPORT_RUN}`, \
                     or when the module is built"
                )));
            }
            Payload::ElementSection(elements) => {
                for element in few("element segments", elements)? {
                    let element = element?;
                    let (ElementKind::Active { offset_expr, .. }, ElementItems::Functions(items)) =
                        (element.kind, element.items)
                    else {
                        return Err(passive_segment());
                    };
                    let end = constant_bits(&offset_expr)? + u64::from(items.count());
                    if end > self.table_elements {
                        return Err(Refusal("the module's elements do not fit its table".into()));
                    }
                }
            }
            Payload::DataSection(segments) => {
                for segment in few("data segments", segments)? {
                    let segment = segment?;
                    let DataKind::Active { offset_expr, .. } = segment.kind else {
                        return Err(passive_segment());
                    };
                    let address = constant_bits(&offset_expr)?;
                    if address + segment.data.len() as u64 > self.initial_pages * PAGE_BYTES as u64
                    {
                        return Err(Refusal("the module's data does not fit its memory".into()));
                    }
                    self.data.push((address as usize, segment.data));
                }
            }
            Payload::CodeSectionStart { size, .. } => {
                at_most("bytes of code", size.into(), MAX_CODE_BYTES as u64)?;
            }
            Payload::CodeSectionEntry(body) => {
                let signature = self.type_of(self.imported_functions + self.functions.len());
                self.functions.push(Function::measure(body, signature)?);
            }
            Payload::CustomSection(section) => {
                self.stack_pointer = self.stack_pointer.or_else(|| named_stack_pointer(&section));
            }
            _ => {}
        }
        Ok(())
    }
}

fn constant_bits(expression: &ConstExpr<'_>) -> Result<u64, Refusal> {
    match expression.get_operators_reader().read()? {
        Operator::I32Const { value } => Ok(value.cast_unsigned().into()),
        Operator::I64Const { value } => Ok(value.cast_unsigned()),
        Operator::F32Const { value } => Ok(value.bits().into()),
        Operator::F64Const { value } => Ok(value.bits()),
        _ => Err(Refusal::malformed()),
    }
}

/// Looks in a name section, which nothing validates: whatever cannot be read is not there.
fn named_stack_pointer(section: &wasmparser::CustomSectionReader<'_>) -> Option<u32> {
    let KnownCustom::Name(subsections) = section.as_known() else { return None };
    subsections.into_iter().map_while(Result::ok).find_map(|subsection| {
        let Name::Global(names) = subsection else { return None };
        let mut names = names.into_iter().map_while(Result::ok);
        names.find(|naming| naming.name == STACK_POINTER).map(|naming| naming.index)
    })
}

fn few<'a, T>(what: &str, items: SectionLimited<'a, T>) -> Result<SectionLimited<'a, T>, Refusal> {
    at_most(what, items.count().into(), MAX_ITEMS.into()).map(|()| items)
}

fn missing_export(what: &str) -> Refusal {
    Refusal(format!("the module does not export {what}; build it with the Crankworks SDK"))
}

fn passive_segment() -> Refusal {
    Refusal("the module has passive segments; build it without threads or bulk table use".into())
}
