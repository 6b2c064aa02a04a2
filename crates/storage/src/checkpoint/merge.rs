//! When layers are merged, and how.
//!
//! A merge costs CPU, and landmarks keep all that it writes. So it is done as seldom as two bounds allow:
//!
//! - **Few layers.** About eight layers of one tier become one of the next, so `n` checkpoints leave about
//!   `7 log8 n` layers at most.
//! - **Little garbage.** All layers become one when those above the oldest about outweigh it, or have removed
//!   about half as many records as it holds. Only then can removals be forgotten. A small state may be outweighed four times,
//!   since each checkpoint may change most of it.
//!
//! Kernels under an even load would all merge at the same checkpoint, so these bounds differ among them by
//! up to a quarter. The rule looks only at the kernel's number and the records, so replicas end up with the
//! same pieces and can mend each other's.
//!
//! A piece in whose range no other layer has a key is taken over as it is. Records that are added in the
//! order of their keys and never changed are thus not written again at every merge.

use bytes::Bytes;
use crank_kernel::KernelId;

use super::layer::Writer;
use super::merged::Merged;
use super::piece::Contents;
use super::{CheckpointError, Layer, PieceId, Pieces};
use crate::{Store, pace};

/// How many layers are merged at once, by the kernel's number. The first is their mean.
const FAN_INS: [u64; 5] = [8, 6, 9, 7, 10];

/// A piece that is under this part of the usual size is written again, to join it to its neighbours.
const SMALL_PIECE_PART: usize = 4;

/// Garbage may outweigh the state by so many times its size, and at most by so many bytes.
const SLACK_FACTOR: u64 = 3;
const SLACK_BYTES_MAX: u64 = 32 << 20;

/// If a merge is due: the first of the layers to merge with all that follow it.
pub(crate) fn due(kernel: KernelId, layers: &[Layer]) -> Option<usize> {
    let (base, above) = layers.split_first()?;
    let newest = above.last()?;
    let fan_in = FAN_INS[kernel.0 as usize % FAN_INS.len()];
    let bound = |usual: u64| usual.saturating_mul(fan_in) / FAN_INS[0];
    let total = |part: fn(&Layer) -> u64| above.iter().map(part).fold(0, u64::saturating_add);
    let slack = base.bytes.saturating_mul(SLACK_FACTOR).min(SLACK_BYTES_MAX);
    if total(|layer| layer.bytes) >= bound(base.bytes.saturating_add(slack))
        || total(|layer| layer.removals) > bound(base.records / 2)
    {
        return Some(0);
    }
    let alike = above.iter().rev().take_while(|layer| layer.tier == newest.tier).count();
    (alike as u64 >= fan_in).then_some(layers.len() - alike)
}

/// Writes the layer that stands for `layers[start..]`.
pub(crate) fn merge(
    layers: &[Layer],
    start: usize,
    piece_bytes: usize,
    store: &dyn Store,
) -> Result<Layer, CheckpointError> {
    let pieces: Pieces<'_> = &|id| store.get(&id.name());
    let put = |(id, file): (PieceId, Bytes)| store.put(&id.name(), file);
    let keeps_removals = start > 0;
    let may_stay = |piece: &Contents| {
        piece.bytes >= (piece_bytes / SMALL_PIECE_PART) as u64
            && (keeps_removals || piece.removals == 0)
    };
    let mut merged = Merged::new(&layers[start..], pieces)?;
    let mut writer = Writer::new(piece_bytes);
    loop {
        let filled = match merged.take_piece(may_stay)? {
            Some((id, contents)) => writer.push_piece(id, &contents),
            None => {
                let Some(row @ (_, value)) = merged.current() else { break };
                let filled =
                    if keeps_removals || value.is_some() { writer.push(row) } else { None };
                pace::progress(pace::RECORD_BYTES / 4);
                merged.advance()?;
                filled
            }
        };
        filled.map(put).transpose()?;
    }
    writer.cut().map(put).transpose()?;
    let (files, removed_files) = Layer::files_of(&layers[start..]);
    let tier = layers[start].tier.saturating_add(1);
    Ok(Layer { tier, files, removed_files, ..writer.finish() })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use crank_kernel::Record;

    use super::*;
    use crate::MemoryStore;

    const PIECE_BYTES: usize = 256;

    type Changes = BTreeMap<u32, Option<u64>>;

    fn records(changes: &Changes) -> Vec<Record> {
        let record = |(key, value): (&u32, &Option<u64>)| Record {
            key: key.to_be_bytes().to_vec().into(),
            value: value.map(|value| value.to_be_bytes().to_vec().into()),
        };
        changes.iter().map(record).collect()
    }

    fn write(changes: &Changes, store: &MemoryStore) -> Layer {
        let records = records(changes);
        let (layer, files) = Layer::draft(
            |add| records.iter().for_each(|it| add(&it.key, it.value.as_deref())),
            PIECE_BYTES,
        );
        files.into_iter().for_each(|(id, file)| store.put(&id.name(), file).unwrap());
        layer
    }

    #[test]
    fn records_that_are_only_added_at_the_end_are_not_written_again() {
        let store = MemoryStore::default();
        let changed_and_added = |round: u32| {
            let keys = (0..10).chain(1000 * round..1000 * (round + 1)).chain([u32::MAX]);
            write(&keys.map(|key| (key, Some(round.into()))).collect(), &store)
        };
        let layers: Vec<_> = (1..=4).map(changed_and_added).collect();
        let before = store.files().len();
        let merged = merge(&layers, 0, PIECE_BYTES, &store).unwrap();
        let written = store.files().len() - before;
        assert!(merged.pieces.len() > 200 && written <= 10, "{written} pieces were written");
    }

    #[test]
    fn a_merged_layer_holds_and_counts_the_newest_records() {
        for seed in 0..500 {
            let (mut random, store) = (fastrand::Rng::with_seed(seed), MemoryStore::default());
            let (mut layers, mut newest) = (Vec::new(), Changes::new());
            let start = random.usize(..2);
            for place in 0..5 {
                let mut changes = Changes::new();
                for _ in 0..3 {
                    let (first, removals) = (random.u32(..600), random.choice([0, 1, 20]).unwrap());
                    for key in first..first + random.u32(1..80) {
                        changes.insert(key, (random.u8(..20) >= removals).then(|| random.u64(..)));
                    }
                }
                layers.push(write(&changes, &store));
                newest.extend(changes.into_iter().filter(|_| place >= start));
            }
            newest.retain(|_, value| start > 0 || value.is_some());

            let merged = [merge(&layers, start, PIECE_BYTES, &store).unwrap()];
            let pieces: Pieces<'_> = &|id| store.get(&id.name());
            let (mut reader, mut found) = (Merged::new(&merged, pieces).unwrap(), Vec::new());
            while let Some((key, value)) = reader.current() {
                let copy = Bytes::copy_from_slice;
                found.push(Record { key: copy(key), value: value.map(copy) });
                reader.advance().unwrap();
            }
            assert_eq!(found, records(&newest), "seed {seed}");
            let counts = |layer: &Layer| (layer.bytes, layer.records, layer.removals);
            assert_eq!(counts(&merged[0]), counts(&write(&newest, &store)), "seed {seed}");
        }
    }
}
