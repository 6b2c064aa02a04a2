//! Reads a record of format 7 as today's type, which has more fields.

use std::cell::Cell;

use serde::{Deserialize, Deserializer};

thread_local! {
    /// Serde gives a field's reader no context, so this says which format is being read.
    static IS_READING: Cell<bool> = const { Cell::new(false) };
}

/// Does some work in which all that is decoded is in format 7.
pub(crate) fn reading<T>(work: impl FnOnce() -> T) -> T {
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            IS_READING.set(self.0);
        }
    }
    let _restore = Restore(IS_READING.replace(true));
    work()
}

/// Reads a field that format 7 lacks: `#[serde(deserialize_with = "format_7::added")]`.
///
/// It reaches only what a restore decodes. Bytes that are kept encoded, such as letters and frames, are left as they are.
pub(crate) fn added<'de, T: Default + Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    if IS_READING.get() { Ok(T::default()) } else { T::deserialize(deserializer) }
}
