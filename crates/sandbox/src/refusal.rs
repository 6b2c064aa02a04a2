//! Saying no to a module, in the same words on every machine.

use wasmparser::BinaryReaderError;

/// Why a module may not be loaded. The words are ours, never a library's, as they may be hashed.
pub struct Refusal(pub String);

impl Refusal {
    pub fn malformed() -> Self {
        Self("the module is not valid WebAssembly; `wasm-tools validate` can say where".into())
    }
}

impl From<BinaryReaderError> for Refusal {
    fn from(_: BinaryReaderError) -> Self {
        Self::malformed()
    }
}

pub fn at_most(what: &str, count: u64, limit: u64) -> Result<(), Refusal> {
    if count <= limit {
        return Ok(());
    }
    Err(Refusal(format!("the module is too large: it has {count} {what}, and may have {limit}")))
}
