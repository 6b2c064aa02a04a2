//! Reassembles a module around its instrumented functions.
//!
//! No function, type or global is added, so every index keeps its meaning and most sections are
//! copied as they are. The result gains the ledger, and loses its other exports and its debugging
//! sections.

use crank_abi::{EXPORT_MEMORY, EXPORT_RUN};
use wasm_encoder::{CodeSection, ExportKind, ExportSection, MemorySection, MemoryType, RawSection};
use wasmparser::{
    FuncValidator, FunctionBody, Parser, Payload, ValidPayload, Validator, ValidatorResources,
};

use crate::chases::{Chases, find_chases};
use crate::inspect::Outline;
use crate::instrument::instrument;
use crate::pins::{Pins, find_pins};
use crate::refusal::{Refusal, at_most};
use crate::{Optimize, features, ledger};

/// Safely under the 7.6 MB at which engines refuse a function, even with a pin after each instruction.
const MAX_INSTRUMENTED_BYTES: u64 = 2 << 20;

/// Rewrites a module that has passed inspection.
pub fn rewrite(wasm: &[u8], outline: &Outline<'_>, optimize: Optimize) -> Result<Vec<u8>, Refusal> {
    let mut module = wasm_encoder::Module::new();
    for payload in Parser::new(0).parse_all(wasm) {
        match payload? {
            Payload::MemorySection(_) => {
                let mut memories = MemorySection::new();
                memories.memory(memory(outline.initial_pages, outline.maximum_pages));
                memories.memory(memory(ledger::PAGES, ledger::PAGES));
                module.section(&memories);
            }
            Payload::ExportSection(_) => {
                let mut exports = ExportSection::new();
                exports.export(EXPORT_RUN, ExportKind::Func, outline.run);
                exports.export(EXPORT_MEMORY, ExportKind::Memory, 0);
                exports.export(ledger::EXPORT, ExportKind::Memory, ledger::MEMORY);
                module.section(&exports);
            }
            Payload::CodeSectionStart { .. } => {
                let mut code = CodeSection::new();
                let pins = (optimize == Optimize::Speed).then(|| of_each_function(wasm, find_pins));
                let mut pins = pins.transpose()?.into_iter().flatten();
                let chases = of_each_function(wasm, find_chases)?;
                for (function, chases) in outline.functions.iter().zip(chases) {
                    // Measured without either, since no refusal may depend on `optimize`, or differ from an earlier release's.
                    let neither = (&Pins::new(), &Chases::new());
                    let size = instrument(wasm, outline, function, Optimize::None, neither)?.len();
                    at_most(
                        "bytes in one instrumented function",
                        size as u64,
                        MAX_INSTRUMENTED_BYTES,
                    )?;
                    let pins = pins.next().unwrap_or_default();
                    code.raw(&instrument(wasm, outline, function, optimize, (&pins, &chases))?);
                }
                module.section(&code);
            }
            Payload::CustomSection(_) => {}
            other => {
                if let Some((id, range)) = other.as_section() {
                    module.section(&RawSection { id, data: &wasm[range] });
                }
            }
        }
    }
    Ok(module.finish())
}

fn of_each_function<T>(
    wasm: &[u8],
    find: fn(&FunctionBody<'_>, FuncValidator<ValidatorResources>) -> Result<T, Refusal>,
) -> Result<Vec<T>, Refusal> {
    let (mut validator, mut found) = (Validator::new_with_features(features::ALLOWED), Vec::new());
    for payload in Parser::new(0).parse_all(wasm) {
        if let ValidPayload::Func(function, body) = validator.payload(&payload?)? {
            found.push(find(&body, function.into_validator(Default::default()))?);
        }
    }
    Ok(found)
}

fn memory(minimum: u64, maximum: u64) -> MemoryType {
    MemoryType {
        minimum,
        maximum: Some(maximum),
        memory64: false,
        shared: false,
        page_size_log2: None,
    }
}
