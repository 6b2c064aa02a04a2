//! How much memory one run of a transaction takes.
//!
//! Fuel bounds what an ordinary crank can take. A transaction may have 64 times as much, and 64 handlers at once. That would pay
//! for gigabytes, which every replica would need at the same moment, and again whenever it repeats its log.

use crank_abi::Ask;

use crate::api::rules::{CALLERS_BYTES_MAX, PART_BYTES_MAX, VALUE_ENTRY_BYTES};

#[derive(Clone, Default)]
pub(crate) struct RunSize {
    /// What its handlers have asked to store, send and emit, whether or not a savepoint has dropped that since.
    pub changed_bytes: u64,
    /// The memory and the frames of the handlers that wait for a callee.
    callers_bytes: u64,
}

impl RunSize {
    /// Counts what an ask adds. The error says which limit that passes.
    #[inline(always)]
    pub fn count(&mut self, ask: &Ask<'_>) -> Result<(), String> {
        let bytes = match ask {
            Ask::SetRoot(value) => value.len(),
            Ask::Put { map, key, value } => map.len() + key.len() + value.map_or(0, <[u8]>::len),
            Ask::Send(message) => message.to.id.len() + message.argument.len(),
            Ask::SetTimer { argument, .. } => argument.len(),
            Ask::Emit { topic, data } | Ask::EmitTo { topic, data, .. } => topic.len() + data.len(),
            _ => return Ok(()),
        };
        self.changed_bytes += VALUE_ENTRY_BYTES as u64 + bytes as u64;
        if self.changed_bytes > PART_BYTES_MAX { Err(too_many_changes()) } else { Ok(()) }
    }

    /// A handler of this size begins to wait for its callees.
    #[inline(always)]
    pub fn add_caller(&mut self, bytes: u64) {
        self.callers_bytes += bytes;
    }

    #[inline(always)]
    pub fn remove_caller(&mut self, bytes: u64) {
        self.callers_bytes -= bytes;
    }

    /// Whether a further handler may begin.
    #[inline(always)]
    pub fn has_room_for_callee(&self) -> bool {
        self.callers_bytes <= CALLERS_BYTES_MAX
    }
}

#[cold]
pub(crate) fn too_many_changes() -> String {
    format!(
        "a transaction may store, send and emit at most {PART_BYTES_MAX} bytes on one kernel; spread the work over several"
    )
}
