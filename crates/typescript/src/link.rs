//! Merges QuickJS with `glue.wat` into one module that imports only what the sandbox offers.
//!
//! Each side's imports are bound to the other's exports. Functions are numbered anew in the order in which
//! they are reached from the entry points and the table, which leaves out those that nothing calls.

use std::collections::BTreeMap;

use crank_abi::{EXPORT_MEMORY, EXPORT_RUN, IMPORT_MODULE};
use wasm_encoder::{
    CodeSection, ConstExpr, DataSection, ElementSection, Elements, Encode, EntityType, ExportKind,
    ExportSection, FunctionSection, GlobalSection, GlobalType, ImportSection, Instruction,
    MemorySection, MemoryType, Module, RawSection, RefType, SectionId, TableSection, TableType,
    ValType,
};
use wasmparser::Operator;

use crate::hot::HOT;
use crate::inline::{Function, encoded, inline};
use crate::outline::Outline;
use crate::shortcuts::{self, Shortcuts};
use crate::{Error, patches};

const GLUE: &str = concat!(
    "(module\n",
    include_str!("glue.wat"),
    include_str!("plain.wat"),
    include_str!("copies.wat"),
    include_str!("wire.wat"),
    ")"
);
const EXPORT_BOOT: &str = "crank_boot";

const PAGE_BYTES: usize = 64 << 10;
/// Heap beyond the snapshot's: enough that an ordinary crank never grows memory, which is dear to undo.
const SPARE_PAGES: usize = 24;
/// Memory is saved in pieces of this size, and those that are all zeros are left out.
const PIECE_BYTES: usize = 256;

/// No locals, `unreachable`, `end`.
const TRAP: [u8; 3] = [0x00, 0x00, 0x0b];

/// QuickJS and the glue as one module, but for the contents of its memory.
pub struct Engine {
    types: Vec<u8>,
    imports: ImportSection,
    functions: FunctionSection,
    code: CodeSection,
    table: BTreeMap<u32, u32>,
    run: u32,
    boot: u32,
    /// The stack grows down from here.
    stack_top: i32,
    pages: u64,
    data: DataSection,
}

/// A function, by its number in the module that it came from.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    QuickJs(u32),
    Glue(u32),
}

struct Linker<'a> {
    quickjs: Outline<'a>,
    glue: Outline<'a>,
    /// Every function that has been reached, in its new order.
    reached: Vec<Source>,
    numbers: BTreeMap<Source, u32>,
}

impl Engine {
    pub fn link(quickjs: &[u8]) -> Result<Self, Error> {
        patches::check_fit(quickjs)?;
        let glue = wat::parse_str(GLUE).expect("the glue is well formed");
        let mut linker = Linker {
            quickjs: Outline::read(quickjs)?,
            glue: Outline::read(&glue)?,
            reached: Vec::new(),
            numbers: BTreeMap::new(),
        };
        let mut imports = ImportSection::new();
        for (index, (module, name)) in (0..).zip(linker.glue.imports.clone()) {
            if module == IMPORT_MODULE {
                linker.number(Source::Glue(index))?;
                imports.import(
                    module,
                    name,
                    EntityType::Function(linker.type_of(Source::Glue(index))),
                );
            }
        }
        let run = linker.number(Source::Glue(linker.glue.exports[EXPORT_RUN]))?;
        let boot = linker.number(Source::Glue(linker.glue.exports[EXPORT_BOOT]))?;
        let table = linker.table()?;

        let mut linked = Vec::new();
        while let Some(&source) = linker.reached.get(linked.len()) {
            linked.push(linker.function(source)?);
        }
        inline(&mut linked)?;
        let (mut functions, mut code) = (FunctionSection::new(), CodeSection::new());
        for (source, function) in linker.reached.iter().zip(linked).skip(imports.len() as usize) {
            functions.function(linker.type_of(*source));
            code.raw(&function.body);
        }

        let Linker { quickjs, glue, .. } = linker;
        let [Operator::I32Const { value: stack_top }] = &quickjs.globals[..] else {
            return Err(Error::Unexpected("this is not the QuickJS that the glue fits".into()));
        };
        let mut types = Vec::new();
        (quickjs.type_count + glue.type_count).encode(&mut types);
        types.extend([quickjs.types, glue.types].concat());
        let mut data = DataSection::new();
        for (address, bytes) in &quickjs.data {
            data.active(0, &ConstExpr::i32_const(address.cast_signed()), bytes.iter().copied());
        }
        // The glue keeps its variables in the page after the engine's.
        let (pages, stack_top) = (quickjs.pages + 1, *stack_top);
        Ok(Self { types, imports, functions, code, table, run, boot, stack_top, pages, data })
    }

    /// The module that runs an app's script, to make a snapshot.
    pub fn unbooted(&self) -> Vec<u8> {
        self.module((EXPORT_BOOT, self.boot), self.pages, &self.data)
    }

    /// The app: a module that starts with the memory that its script left.
    pub fn booted(&self, memory: &[u8]) -> Vec<u8> {
        let mut address = self.stack_top as usize;
        let pieces: Vec<_> = memory[address..].chunks(PIECE_BYTES).collect();
        let is_blank = |piece: &[u8]| piece.iter().all(|&byte| byte == 0);
        let mut data = DataSection::new();
        for run in pieces.chunk_by(|left, right| is_blank(left) == is_blank(right)) {
            if !is_blank(run[0]) {
                data.active(0, &ConstExpr::i32_const(address as i32), run.concat());
            }
            address += run.len() * PIECE_BYTES;
        }
        self.module((EXPORT_RUN, self.run), (memory.len() / PAGE_BYTES + SPARE_PAGES) as u64, &data)
    }

    fn module(&self, (name, entry): (&str, u32), pages: u64, data: &DataSection) -> Vec<u8> {
        let places = self.table.keys().last().map_or(0, |last| u64::from(*last) + 1);
        let table = TableType {
            element_type: RefType::FUNCREF,
            table64: false,
            minimum: places,
            maximum: Some(places),
            shared: false,
        };
        let memory = MemoryType {
            minimum: pages,
            maximum: None,
            memory64: false,
            shared: false,
            page_size_log2: None,
        };
        let stack_pointer = GlobalType { val_type: ValType::I32, mutable: true, shared: false };
        let mut exports = ExportSection::new();
        exports.export(name, ExportKind::Func, entry).export(EXPORT_MEMORY, ExportKind::Memory, 0);
        exports.export("__stack_pointer", ExportKind::Global, 0);
        let mut elements = ElementSection::new();
        for (place, function) in &self.table {
            let place = ConstExpr::i32_const(place.cast_signed());
            elements.active(None, &place, Elements::Functions([*function][..].into()));
        }

        let mut module = Module::new();
        module.section(&RawSection { id: SectionId::Type.into(), data: &self.types });
        module.section(&self.imports).section(&self.functions);
        module
            .section(TableSection::new().table(table))
            .section(MemorySection::new().memory(memory));
        module.section(
            GlobalSection::new().global(stack_pointer, &ConstExpr::i32_const(self.stack_top)),
        );
        module.section(&exports).section(&elements).section(&self.code).section(data);
        module.finish()
    }
}

impl<'a> Linker<'a> {
    /// A function's new number. An import stands for the function that it is bound to.
    fn number(&mut self, source: Source) -> Result<u32, Error> {
        let (outline, index) = self.home(source);
        let source = match (source, outline.imports.get(index)) {
            (Source::QuickJs(_), Some((_, name))) => {
                self.glue.exports.get(name).map_or(source, |&index| Source::Glue(index))
            }
            (Source::Glue(_), Some(&(module, name))) if module != IMPORT_MODULE => {
                Source::QuickJs(self.engine_export(name)?)
            }
            _ => source,
        };
        Ok(*self.numbers.entry(source).or_insert_with(|| {
            self.reached.push(source);
            self.reached.len() as u32 - 1
        }))
    }

    fn table(&mut self) -> Result<BTreeMap<u32, u32>, Error> {
        let quickjs =
            self.quickjs.table.iter().map(|(&place, &index)| (place, Source::QuickJs(index)));
        let glue = self.glue.table.iter().map(|(&place, &index)| (place, Source::Glue(index)));
        let entries: Vec<_> = quickjs.chain(glue).collect();
        entries.into_iter().map(|(place, source)| Ok((place, self.number(source)?))).collect()
    }

    fn function(&mut self, source: Source) -> Result<Function, Error> {
        let (outline, index) = self.home(source);
        let signature = outline.signature(index);
        Ok(Function {
            parameters: signature.params().iter().copied().map(encoded).collect(),
            result: signature.results().first().copied().map(encoded),
            is_hot: match source {
                Source::QuickJs(index) => HOT.contains(&index),
                Source::Glue(_) => index >= outline.imports.len(),
            },
            body: self.body(source)?,
        })
    }

    /// A function's code, with its patches and shortcuts made, its calls numbered anew and the glue's named constants written out.
    fn body(&mut self, source: Source) -> Result<Vec<u8>, Error> {
        let (outline, function) = self.home(source);
        let Some(index) = function.checked_sub(outline.imports.len()) else {
            return Ok(TRAP.into());
        };
        let body = outline.bodies[index].clone();
        let (bytes, start) = (body.as_bytes(), body.range().start);
        let mut reader = body.get_operators_reader()?;
        let (mut operators, mut places) = (Vec::new(), Vec::new());
        while !reader.eof() {
            places.push(reader.original_position());
            operators.push(reader.read()?);
        }
        places.push(reader.original_position());

        let is_engine = matches!(source, Source::QuickJs(_));
        let has_more_locals = is_engine && operators.iter().any(shortcuts::needs_locals);
        let added = if has_more_locals { &shortcuts::LOCALS[..] } else { &[] };
        let mut locals = body.get_locals_reader()?;
        let mut out = Vec::new();
        (locals.get_count() + added.len() as u32).encode(&mut out);
        out.extend(&bytes[locals.original_position() - start..places[0] - start]);
        for (count, value_type) in added {
            count.encode(&mut out);
            value_type.encode(&mut out);
        }
        let mut first_local = outline.signature(function).params().len() as u32;
        for _ in 0..locals.get_count() {
            first_local += locals.read()?.0;
        }
        let data = self.quickjs.data.clone();
        let shortcuts = Shortcuts { first_local, data: &data };

        let mut next = 0;
        while let Some(operator) = operators.get(next) {
            let at = places[next];
            let patch = || Some((1, patches::replacement(at)?));
            if is_engine
                && let Some((length, code)) = patch().or_else(|| shortcuts.find(&operators[next..]))
            {
                for mut instruction in code {
                    if let Instruction::Call(function) = &mut instruction {
                        *function = self.number(Source::QuickJs(*function))?;
                    }
                    instruction.encode(&mut out);
                }
                next += length;
                continue;
            }
            next += 1;
            let replacement = match (source, operator.clone()) {
                (Source::QuickJs(_), Operator::Call { function_index }) => {
                    Instruction::Call(self.number(Source::QuickJs(function_index))?)
                }
                (Source::Glue(_), Operator::Call { function_index }) => {
                    Instruction::Call(self.number(Source::Glue(function_index))?)
                }
                (Source::Glue(_), Operator::GlobalGet { global_index }) => {
                    match self.glue.globals[global_index as usize] {
                        Operator::I32Const { value } => Instruction::I32Const(value),
                        Operator::I64Const { value } => Instruction::I64Const(value),
                        _ => unreachable!("the glue's constants are integers"),
                    }
                }
                // The C library's allocator is never called, and would take pages from under ours.
                (Source::QuickJs(_), Operator::MemoryGrow { .. }) => Instruction::Unreachable,
                _ => {
                    out.extend(&bytes[at - start..places[next] - start]);
                    continue;
                }
            };
            replacement.encode(&mut out);
        }
        Ok(out)
    }

    fn engine_export(&self, name: &str) -> Result<u32, Error> {
        let missing = || Error::Unexpected(format!("the engine has no `{name}`"));
        self.quickjs.exports.get(name).copied().ok_or_else(missing)
    }

    fn type_of(&self, source: Source) -> u32 {
        let (outline, index) = self.home(source);
        let first = if let Source::Glue(_) = source { self.quickjs.type_count } else { 0 };
        first + outline.function_types[index]
    }

    fn home(&self, source: Source) -> (&Outline<'a>, usize) {
        match source {
            Source::QuickJs(index) => (&self.quickjs, index as usize),
            Source::Glue(index) => (&self.glue, index as usize),
        }
    }
}
