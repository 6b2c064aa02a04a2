//! How a stored value says which migrations it has been through. Shape 0 is stored bare.

use std::borrow::Cow;

use bytes::Bytes;

/// Leads a value that names its shape. No CBOR begins with it.
const MARK: u8 = 0xff;

/// How many migrations a value has been through.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Shape(pub u8);

/// A stored value's shape, and the value itself.
#[inline]
pub(crate) fn unmark(stored: &[u8]) -> (Shape, &[u8]) {
    match stored {
        [MARK, shape, value @ ..] => (Shape(*shape), value),
        value => (Shape(0), value),
    }
}

/// A stored value for people to read, in whichever shape it has.
pub(crate) fn bare(stored: &[u8]) -> Bytes {
    Bytes::copy_from_slice(unmark(stored).1)
}

/// A value as it is stored.
#[inline]
pub(crate) fn mark(shape: Shape, value: &[u8]) -> Cow<'_, [u8]> {
    if shape == Shape(0) && value.first() != Some(&MARK) {
        return value.into();
    }
    [&[MARK, shape.0], value].concat().into()
}
