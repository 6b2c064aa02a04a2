//! The records that format 7 laid out otherwise.
//!
//! A field that was added since is marked with [`added`](crate::collections::format_7::added), and has its default in a converted kernel. Any other change needs
//! the old layout here, and an arm in [`convert`].

use std::borrow::Cow;

use crate::checkpoint::Section;
use crate::collections::encoding::Reader;
use crate::outside::restores::Withholding;
use crate::{BatchIndex, Era, Fault, KeyDigest, Time};

/// The sections that today's kernel does without.
const DROPPED_SECTIONS: [u8; 4] = [74, 90, 160, 177];

/// Gives what a record's value becomes, unless the record is dropped. The result is still read without the added fields.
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
