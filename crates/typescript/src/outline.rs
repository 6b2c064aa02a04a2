//! As much of a module as linking needs. Both modules are known ones, so this is no general reader.

use std::collections::BTreeMap;

use wasmparser::{
    ConstExpr, DataKind, ElementItems, ElementKind, FuncType, FunctionBody, Operator, Parser,
    Payload, TypeRef,
};

use crate::Error;

/// A module's sections, decoded no further than they have to be.
#[derive(Default)]
pub struct Outline<'a> {
    pub type_count: u32,
    /// The types, still encoded.
    pub types: &'a [u8],
    /// The same, decoded.
    pub signatures: Vec<FuncType>,
    /// The module and name of each imported function.
    pub imports: Vec<(&'a str, &'a str)>,
    /// The type of each function, imported ones first.
    pub function_types: Vec<u32>,
    pub bodies: Vec<FunctionBody<'a>>,
    /// The instruction that gives each global its first value.
    pub globals: Vec<Operator<'a>>,
    pub exports: BTreeMap<&'a str, u32>,
    /// The function at each place in the table.
    pub table: BTreeMap<u32, u32>,
    pub data: Vec<(u32, &'a [u8])>,
    pub pages: u64,
}

impl From<wasmparser::BinaryReaderError> for Error {
    fn from(error: wasmparser::BinaryReaderError) -> Self {
        Self::Unexpected(format!("the engine: {error}"))
    }
}

impl<'a> Outline<'a> {
    pub fn read(wasm: &'a [u8]) -> Result<Self, Error> {
        let mut outline = Self::default();
        for payload in Parser::new(0).parse_all(wasm) {
            outline.add(wasm, payload?)?;
        }
        Ok(outline)
    }

    pub fn signature(&self, function: usize) -> &FuncType {
        &self.signatures[self.function_types[function] as usize]
    }

    fn add(&mut self, wasm: &'a [u8], payload: Payload<'a>) -> Result<(), Error> {
        match payload {
            Payload::TypeSection(types) => {
                self.type_count = types.count();
                self.types = &wasm[types.original_position()..types.range().end];
                for function in types.into_iter_err_on_gc_types() {
                    self.signatures.push(function?);
                }
            }
            Payload::ImportSection(imports) => {
                for import in imports.into_imports() {
                    let import = import?;
                    if let TypeRef::Func(index) = import.ty {
                        self.imports.push((import.module, import.name));
                        self.function_types.push(index);
                    }
                }
            }
            Payload::FunctionSection(functions) => {
                self.function_types.extend(functions.into_iter().collect::<Result<Vec<_>, _>>()?);
            }
            Payload::MemorySection(memories) => {
                self.pages = memories.into_iter().next().transpose()?.map_or(0, |it| it.initial);
            }
            Payload::GlobalSection(globals) => {
                for global in globals {
                    self.globals.push(global?.init_expr.get_operators_reader().read()?);
                }
            }
            Payload::ExportSection(exports) => {
                for export in exports {
                    self.exports.extend([export.map(|export| (export.name, export.index))?]);
                }
            }
            Payload::ElementSection(elements) => {
                for element in elements {
                    let element = element?;
                    if let ElementKind::Active { offset_expr, .. } = element.kind
                        && let ElementItems::Functions(functions) = element.items
                    {
                        for (place, function) in (offset(&offset_expr)?..).zip(functions) {
                            self.table.insert(place, function?);
                        }
                    }
                }
            }
            Payload::DataSection(segments) => {
                for segment in segments {
                    let segment = segment?;
                    if let DataKind::Active { offset_expr, .. } = segment.kind {
                        self.data.push((offset(&offset_expr)?, segment.data));
                    }
                }
            }
            Payload::CodeSectionEntry(body) => self.bodies.push(body),
            _ => {}
        }
        Ok(())
    }
}

fn offset(expression: &ConstExpr<'_>) -> Result<u32, Error> {
    match expression.get_operators_reader().read()? {
        Operator::I32Const { value } => Ok(value.cast_unsigned()),
        other => Err(Error::Unexpected(format!("the engine has an offset of {other:?}"))),
    }
}
