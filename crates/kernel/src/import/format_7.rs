//! The records that format 7 laid out otherwise.
//!
//! A field that was added since is marked with [`added`], and has its default in a converted kernel. Any other change needs
//! the old layout here, and an arm in [`convert`].

use std::borrow::Cow;
use std::cell::Cell;

use serde::{Deserialize, Deserializer};

use crate::checkpoint::Section;
use crate::collections::encoding::Reader;
use crate::outside::restores::Withholding;
use crate::{BatchIndex, Era, Fault, KeyDigest, Time};

thread_local! {
    /// Serde gives a field's reader no context, so this says which format is being read.
    static IS_READING: Cell<bool> = const { Cell::new(false) };
}

/// The sections that today's kernel does without.
const DROPPED_SECTIONS: [u8; 4] = [74, 90, 160, 177];

/// Does some work in which all that is decoded is in format 7.
pub(super) fn reading<T>(work: impl FnOnce() -> T) -> T {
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

/// Gives what a record's value becomes, unless the record is dropped. The result is still read without the [`added`] fields.
pub(super) fn convert<'a>(key: &[u8], value: &'a [u8]) -> Result<Option<Cow<'a, [u8]>>, Fault> {
    Ok(match key.first() {
        Some(section) if DROPPED_SECTIONS.contains(section) => None,
        Some(&section) if section == Section::Restores as u8 => Some(restores(value)?.into()),
        _ => Some(value.into()),
    })
}

/// Leaves out the two tables that only a redo of format 7 filled.
fn restores(value: &[u8]) -> Result<Vec<u8>, Fault> {
    type Before =
        (Era, Time, u32, Time, Withholding, BatchIndex, bool, Vec<(KeyDigest, BatchIndex)>);
    type Dropped = (Vec<(u64, (Time, u64))>, Vec<KeyDigest>);
    let (mut rest, damaged) = (Reader(value), || Fault::Damaged("not a record of restores".into()));
    rest.value::<Before>().ok_or_else(damaged)?;
    let before = &value[..value.len() - rest.0.len()];
    rest.value::<Dropped>().ok_or_else(damaged)?;
    Ok([before, rest.0].concat())
}
