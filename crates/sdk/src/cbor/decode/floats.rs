//! Finds the floats that serde would change in silence.

use std::cell::Cell;
use std::iter;

use serde::Serialize;

use super::keys::start;
use super::{Error, Item, Result};
use crate::cbor::encode_onto;

thread_local! {
    /// Whether a float has been read that an `f32` would take as infinity.
    static HAS_READ_LARGE: Cell<bool> = const { Cell::new(false) };
}

pub fn note(number: f64) {
    if (number as f32).is_infinite() {
        HAS_READ_LARGE.set(true);
    }
}

/// Refuses a value in which a number has become infinite. Inside `tag` or `flatten`, the decoder is not told that an `f32` is wanted.
pub fn check_range<T: Serialize>(bytes: &[u8], value: T) -> Result<T> {
    if HAS_READ_LARGE.take() && count_not_finite(&value) > count_in(bytes) {
        return Err(Error::new("a number is too large for an `f32`"));
    }
    Ok(value)
}

/// How many of a value's floats are infinite or NaN.
#[cold]
#[inline(never)]
pub fn count_not_finite(value: &impl Serialize) -> usize {
    let mut bytes = Vec::new();
    encode_onto(&mut bytes, value).map_or(0, |()| count_in(&bytes))
}

#[cold]
fn count_in(bytes: &[u8]) -> usize {
    let mut from = start(bytes);
    let items = iter::from_fn(|| if from.rest.is_empty() { None } else { from.item().ok() });
    items.filter(|item| matches!(item, Item::Float(number) if !number.is_finite())).count()
}
