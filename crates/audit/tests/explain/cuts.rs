//! Exports of kernels that were caught at different moments.

use std::sync::Arc;

use crank_audit::{History, Progress, SharedStore, export};
use crank_kernel::{Answer, BatchIndex, Kernel, KernelId, Query, Settings, StreamPosition};
use crank_storage::MemoryStore;
use crank_storage::segment::Span;

use crate::cluster::SANDBOX;
use crate::network::Weather;
use crate::record::{Record, logs, tangle};

#[test]
fn nothing_is_received_that_was_not_sent_nor_acknowledged_that_was_not_received() {
    let (settings, mut random) = (Settings::new(3), fastrand::Rng::with_seed(1));
    let cluster = tangle(&settings, Weather::Stormy, 1);
    let record = Record::of(&cluster);
    let positions = |(id, log): (KernelId, &Vec<_>)| {
        let mut kernel = Kernel::new(id, settings.clone(), SANDBOX.clone());
        let after = log.iter().map(|batch| {
            kernel.run(batch).unwrap();
            let Ok(Answer::Streams(positions)) = kernel.query(&Query::Streams) else { panic!() };
            positions
        });
        std::iter::once(Vec::new()).chain(after).collect::<Vec<Vec<StreamPosition>>>()
    };
    let positions: Vec<_> = (0..).map(KernelId).zip(&logs(&cluster)).map(positions).collect();
    let is_consistent = |ends: &[usize]| {
        (0..3).all(|me| {
            positions[me][ends[me]].iter().all(|ours| {
                let peer = ours.peer.0 as usize;
                let theirs = positions[peer][ends[peer]].iter().find(|it| it.peer.0 == me as u32);
                let (sent, received) = theirs.map_or((0, 0), |it| (it.sent, it.received));
                ours.received <= sent && ours.acked <= received
            })
        })
    };
    let cut = |reached: &[usize]| -> Vec<usize> {
        let origin =
            SharedStore::new(Arc::new(MemoryStore::default()), "it".into(), settings.clone());
        origin.claim().unwrap();
        for (id, &end) in (0..).map(KernelId).zip(reached) {
            let end = BatchIndex(end as u64);
            for span in record.outline(id).unwrap().spans.into_iter().filter(|it| it.first <= end) {
                let part = Span { last: span.last.min(end), ..span };
                let segment = record.segment(id, span).unwrap().part(part).unwrap();
                origin.kernel(id).put(&part.name(), segment.encode()).unwrap();
            }
        }
        let exported = export(&origin, &MemoryStore::default(), &Progress::default()).unwrap();
        exported.kernels.iter().map(|end| end.batch.0 as usize).collect()
    };

    // The kernels as they stood at one moment are left as they are.
    let whole: Vec<_> = positions.iter().map(|kernel| kernel.len() - 1).collect();
    assert_eq!(cut(&whole), whole);
    let mut mended = 0;
    for _ in 0..60 {
        let reached: Vec<_> = whole.iter().map(|&end| random.usize(end / 2..=end)).collect();
        let ends = cut(&reached);
        assert!(is_consistent(&ends), "{reached:?} is cut at {ends:?}");
        assert!(ends.iter().zip(&whole).all(|(end, whole)| end * 3 > *whole), "{ends:?}");
        mended += u32::from(!is_consistent(&reached));
    }
    assert!(mended > 20, "only {mended} needed cutting");
}
