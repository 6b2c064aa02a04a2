//! Reads what an uploader has written to a kernel's `beside/`, because the store held another history.
//!
//! Only an operator can say which of the two is the true one, and does so by moving the other's files away.
//! Until then nothing is read from that kernel's folder, so that no restore takes a clone's history in silence.

use crank_kernel::KernelId;

use crate::segment::{Segment, Span};
use crate::tail::Tail;
use crate::uploader::BESIDE;
use crate::{Store, StoreError};

/// That history, if it goes on from the store's segments and tail. Fails if it contradicts them.
pub(crate) fn if_further(
    store: &dyn Store,
    kernel: KernelId,
    spans: &[Span],
    tail: Option<&Segment>,
) -> Result<Option<Segment>, StoreError> {
    let Some(second) = read(store, kernel)? else { return Ok(None) };
    let mut first_rival = tail.filter(|it| differ(it, &second)).map(|it| it.span().first);
    for span in spans.iter().filter(|it| it.last.next() >= second.span().first) {
        let file = store.get(&span.name())?.unwrap_or_default();
        if Segment::decode(kernel, &file).is_ok_and(|it| differ(&it, &second)) {
            first_rival = Some(span.first);
            break;
        }
    }
    if let Some(batch) = first_rival {
        return Err(StoreError::Failed(format!(
            "it holds two histories of kernel {kernel}, as after a cluster was cloned. To read the \
             one that came first, move kernels/{kernel}/{BESIDE} away. To read the other, move \
             away that kernel's tail, tails/ and has-tails, and its segments from batch {batch} on"
        )));
    }
    let ends = spans.last().copied().into_iter().chain(tail.map(Segment::span));
    let is_further = ends.map(|it| it.last).all(|end| end < second.span().last);
    Ok(is_further.then_some(second))
}

/// The names of the files sort by their first batches.
fn read(store: &dyn Store, kernel: KernelId) -> Result<Option<Segment>, StoreError> {
    let mut joined = Tail::default();
    for name in store.list(BESIDE)? {
        let file = store.get(&name)?.unwrap_or_default();
        Segment::decode(kernel, &file).and_then(|part| joined.join(&part)).map_err(|damage| {
            StoreError::Failed(format!("kernels/{kernel}/{name} cannot be used: {damage}"))
        })?;
    }
    Ok(joined.into_segment(kernel))
}

/// Whether they have other digests at the last batch that both know of.
fn differ(one: &Segment, other: &Segment) -> bool {
    let batch = one.span().last.min(other.span().last);
    let digest = |it: &Segment| match it.before() {
        before if before.batch == batch => Some(before.digest),
        _ if it.span().contains(batch) => it.summary(batch).ok().map(|summary| summary.digest),
        _ => None,
    };
    digest(one).zip(digest(other)).is_some_and(|(one, other)| one != other)
}
