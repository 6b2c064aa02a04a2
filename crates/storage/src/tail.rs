//! A kernel's tail in the shared store: the batches since its last segment.
//!
//! It is the one file there that is ever replaced, and a deposed leader's write may arrive at any time. So
//! a tail replaces only one that ends earlier. A kernel has a blank tail from the start, so one that has
//! none has lost it.

use bytes::Bytes;
use crank_kernel::KernelId;

use crate::envelope::{self, Kind};
use crate::segment::Segment;
use crate::{Moment, Store, StoreError};

const NAME: &str = "tail";
const BLANK: Kind = *b"CWBT";

/// Gives a kernel a blank tail, unless it has one.
pub(crate) fn begin(store: &dyn Store) -> Result<(), StoreError> {
    store.put_new(NAME, envelope::wrap(BLANK, &())).map(drop)
}

/// Sees that the store's tail is intact, and ends no earlier than this one.
pub(crate) fn advance(
    store: &dyn Store,
    kernel: KernelId,
    tail: &Segment,
) -> Result<(), StoreError> {
    let is_outdated = |file: &[u8]| {
        Segment::decode(kernel, file)
            .map_or(true, |theirs| theirs.digest() != tail.digest() && end(&theirs) < end(tail))
    };
    store.replace_if(NAME, tail.encode(), &is_outdated)
}

/// The file, unless it is blank. One that is missing is given as empty, which is damaged to any reader.
pub(crate) fn read(store: &dyn Store) -> Result<Option<Bytes>, StoreError> {
    let file = store.get(NAME)?.unwrap_or_default();
    Ok(envelope::unwrap::<()>(BLANK, &file).is_err().then_some(file))
}

fn end(tail: &Segment) -> Option<Moment> {
    tail.summary(tail.span().last).ok().map(|summary| summary.moment())
}
