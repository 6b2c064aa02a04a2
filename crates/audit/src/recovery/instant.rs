//! The logs of a cluster that still serves, as they may have stood at one instant.
//!
//! They are read one after another, so a kernel may have heard from batches that its sender made after its own log was read.
//! Those are not lost. The batches that rest on them are left out instead.

use crank_kernel::BatchIndex;
use crank_redo::Surviving;
use rayon::prelude::*;

use super::Tail;

/// Shortens the tails until none has heard from beyond the end of one that is whole. A kernel that is not whole does not serve.
pub fn trim(tails: &mut [Tail], floors: &[BatchIndex]) {
    let of_tail = |tail: &Tail| Vec::from_iter(tail.batches.iter().map(Surviving::heard));
    let heard: Vec<_> = tails.par_iter().map(of_tail).collect();
    loop {
        let end = |(tail, floor): (&Tail, &BatchIndex)| {
            tail.is_whole.then_some(BatchIndex(floor.0 + tail.batches.len() as u64))
        };
        let (ends, mut has_trimmed) = (Vec::from_iter(tails.iter().zip(floors).map(end)), false);
        for (tail, heard) in tails.iter_mut().zip(&heard).filter(|it| it.0.is_whole) {
            let first = heard[..tail.batches.len()].iter().position(|senders| {
                let mut ends = senders.iter().map(|it| (it.batch, ends.get(it.from.0 as usize)));
                ends.any(|(batch, end)| end.copied().flatten().is_some_and(|end| batch > end))
            });
            first.into_iter().for_each(|it| tail.batches.truncate(it));
            has_trimmed |= first.is_some();
        }
        if !has_trimmed {
            return;
        }
    }
}

#[test]
fn what_rests_on_batches_that_were_made_after_a_reading_is_left_out() {
    use crank_kernel::{Batch, Input};

    let batch = |heard: &Option<(u32, u64)>| {
        let packet = |(from, batch)| {
            let (from, batch) = (crank_kernel::KernelId(from), BatchIndex(batch));
            let (to, (era, hash, cut, ack, first, count, messages, probe, resend)) =
                (from, Default::default());
            let packet = crank_kernel::Packet {
                from,
                to,
                era,
                batch,
                hash,
                cut,
                ack,
                first,
                count,
                messages,
                probe,
                resend,
            };
            Input::Packet(packet)
        };
        let batch = Batch { inputs: heard.map(packet).into_iter().collect(), ..Batch::default() };
        Surviving { batch: batch.encode(), hash: None, is_committed: true }
    };
    let tail = |is_whole, heard: &[_]| Tail {
        batches: heard.iter().map(batch).collect(),
        stranded: Vec::new(),
        is_whole,
    };
    // The last kernel is shut, and what the first has heard of it is truly lost.
    let mut tails = [
        tail(true, &[Some((2, 9)), Some((1, 2))]),
        tail(true, &[Some((0, 1)), Some((0, 3))]),
        tail(false, &[None]),
    ];
    trim(&mut tails, &[BatchIndex(0); 3]);
    assert_eq!(tails.map(|it| it.batches.len()), [1, 1, 1]);
}
