//! When layers are merged, and how.
//!
//! Most bytes are idempotency keys, written once and removed a quarter of an hour later. Merging gains
//! nothing until the removal meets the key, so it is done as seldom as two bounds allow:
//!
//! - **Few layers.** [`FAN_IN`] layers of one tier become one of the next, so `n` checkpoints leave at
//!   most `7 log8 n` layers.
//! - **Little garbage.** All layers become one when those above the oldest outweigh it, or have removed
//!   half as many records as it holds. Only then can removals be forgotten.
//!
//! The rule looks at the records alone, so replicas end up with the same pieces and can mend each other's.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use bytes::Bytes;
use crank_kernel::Record;

use super::layer::Cursor;
use super::{CheckpointError, Layer, Pieces};
use crate::{Damage, Store};

const FAN_IN: usize = 8;

/// If a merge is due: the first of the layers to merge with all that follow it.
pub(crate) fn due(layers: &[Layer]) -> Option<usize> {
    let (base, above) = layers.split_first()?;
    let newest = above.last()?;
    let total = |part: fn(&Layer) -> u64| above.iter().map(part).fold(0, u64::saturating_add);
    if total(|layer| layer.bytes) >= base.bytes || total(|layer| layer.removals) > base.records / 2
    {
        return Some(0);
    }
    let alike = above.iter().rev().take_while(|layer| layer.tier == newest.tier).count();
    (alike >= FAN_IN).then_some(layers.len() - alike)
}

/// Writes the layer that stands for `layers[start..]`.
pub(crate) fn merge(
    layers: &[Layer],
    start: usize,
    piece_bytes: usize,
    store: &dyn Store,
) -> Result<Layer, CheckpointError> {
    let pieces: Pieces<'_> = &|id| store.get(&id.name());
    let records = Merged::new(&layers[start..], pieces)?
        .filter(|record| start > 0 || !matches!(record, Ok(Record { value: None, .. })));
    let layer = Layer::write(records, piece_bytes, |id, file| Ok(store.put(&id.name(), file)?))?;
    Ok(Layer { tier: layers[start].tier.saturating_add(1), ..layer })
}

/// The newest record for each key in some layers, in the order of the keys.
pub(super) struct Merged<'a> {
    pieces: Pieces<'a>,
    /// Newest first.
    cursors: Vec<Cursor<'a>>,
    /// Each cursor's next record: its key, the cursor's place and its value.
    heads: BinaryHeap<Reverse<(Bytes, usize, Option<Bytes>)>>,
}

impl<'a> Merged<'a> {
    pub fn new(layers: &'a [Layer], pieces: Pieces<'a>) -> Result<Self, CheckpointError> {
        let cursors = layers.iter().rev().map(Layer::cursor).collect();
        let mut merged = Self { pieces, cursors, heads: BinaryHeap::new() };
        (0..layers.len()).try_for_each(|place| merged.advance(place, None))?;
        Ok(merged)
    }

    fn advance(&mut self, place: usize, after: Option<&Bytes>) -> Result<(), CheckpointError> {
        if let Some(Record { key, value }) = self.cursors[place].take(self.pieces)? {
            Damage::unless(after < Some(&key), "its records are out of order")?;
            self.heads.push(Reverse((key, place, value)));
        }
        Ok(())
    }

    fn take(&mut self) -> Result<Option<Record>, CheckpointError> {
        let Some(Reverse((key, place, value))) = self.heads.pop() else { return Ok(None) };
        self.advance(place, Some(&key))?;
        while let Some(&Reverse((ref next, older, _))) = self.heads.peek()
            && *next == key
        {
            self.heads.pop();
            self.advance(older, Some(&key))?;
        }
        Ok(Some(Record { key, value }))
    }
}

impl Iterator for Merged<'_> {
    type Item = Result<Record, CheckpointError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.take().transpose()
    }
}
