//! The WebAssembly that a guest may use: a fixed set, whatever the engine has since learned.
//!
//! It is what compilers emit by default. It leaves out every way to keep state that is not a byte
//! of memory or a global (writing to tables, dropping segments), and every source of chance.

use wasmparser::{Validator, WasmFeatures};

use crate::refusal::Refusal;

pub const ALLOWED: WasmFeatures = WasmFeatures::WASM1
    .union(WasmFeatures::SIGN_EXTENSION)
    .union(WasmFeatures::SATURATING_FLOAT_TO_INT)
    .union(WasmFeatures::BULK_MEMORY_OPT)
    .union(WasmFeatures::CALL_INDIRECT_OVERLONG);

/// What a refusal can name. Each may build on those before it.
const REFUSED: &[(WasmFeatures, &str)] = &[
    (WasmFeatures::MULTI_VALUE, "multiple results (multivalue)"),
    (WasmFeatures::EXTENDED_CONST, "computed constants (extended-const)"),
    (
        WasmFeatures::BULK_MEMORY,
        "passive segments or table copies (memory.init, data.drop, table.init, table.copy, elem.drop)",
    ),
    (WasmFeatures::REFERENCE_TYPES, "references or changing tables (table.set, table.grow)"),
    (WasmFeatures::SIMD, "SIMD (simd128)"),
    (WasmFeatures::RELAXED_SIMD, "relaxed SIMD"),
    (WasmFeatures::THREADS, "threads (atomics, shared memory)"),
    (WasmFeatures::TAIL_CALL, "tail calls"),
    (WasmFeatures::MULTI_MEMORY, "more than one memory"),
    (WasmFeatures::MEMORY64, "64-bit memory"),
    (WasmFeatures::EXCEPTIONS.union(WasmFeatures::LEGACY_EXCEPTIONS), "exceptions"),
    (WasmFeatures::FUNCTION_REFERENCES.union(WasmFeatures::GC), "garbage collection"),
];

/// Checks that a module is valid within the allowed set, or names a feature that it needs.
pub fn validate(wasm: &[u8]) -> Result<(), Refusal> {
    let valid = |features| Validator::new_with_features(features).validate_all(wasm).is_ok();
    if valid(ALLOWED) {
        return Ok(());
    }
    let mut features = ALLOWED;
    for (feature, name) in REFUSED {
        features |= *feature;
        if valid(features) {
            return Err(Refusal(format!(
                "the module uses {name}, which actors may not; build it without that feature"
            )));
        }
    }
    Err(Refusal::malformed())
}
