//! Times a leader's batches on their way to the gate, by the clock readings that the node is given anyway.

use std::collections::VecDeque;

use crank_kernel::BatchIndex;

use super::leader::credits::Credits;
use crate::beat::Beat;
use crate::{Instant, Tally};

/// Invariant: laps are in the order of their batches, none of which is released. So there are at most
/// `batches_in_flight`.
#[derive(Default)]
pub struct Stopwatch(VecDeque<Lap>);

struct Lap {
    batch: BatchIndex,
    inputs: u32,
    requests: usize,
    cut: Instant,
    saved: Option<Instant>,
    ran: Option<Instant>,
}

/// The last batch that has got through each stage.
pub struct Progress {
    pub saved: BatchIndex,
    pub ran: BatchIndex,
    pub released: BatchIndex,
}

impl Stopwatch {
    pub fn cut(&mut self, batch: BatchIndex, inputs: usize, requests: usize, now: Instant) {
        self.0.push_back(Lap {
            batch,
            inputs: inputs as u32,
            requests,
            cut: now,
            saved: None,
            ran: None,
        });
    }

    /// Notes how far the batches have got, and counts those that are through.
    pub fn note(
        &mut self,
        progress: Progress,
        now: Instant,
        tally: &mut Tally,
        beat: &mut Beat,
        credits: &mut Credits,
    ) {
        for lap in &mut self.0 {
            lap.saved = lap.saved.or((lap.batch <= progress.saved).then_some(now));
            lap.ran = lap.ran.or((lap.batch <= progress.ran).then_some(now));
        }
        while let Some(lap) = self.0.pop_front_if(|lap| lap.batch <= progress.released) {
            let (saved, ran) = (lap.saved.unwrap_or(now), lap.ran.unwrap_or(now));
            beat.saved(lap.inputs, saved - lap.cut);
            credits.released(lap.requests, now - saved);
            tally.saving.count(saved - lap.cut, lap.inputs);
            tally.running.count(ran - lap.cut, lap.inputs);
            tally.gate.count(now - saved.max(ran), lap.inputs);
        }
    }
}

#[test]
fn the_gate_is_timed_from_the_later_of_saving_and_running() {
    let ms = std::time::Duration::from_millis;
    let (mut stopwatch, mut tally) = (Stopwatch::default(), Tally::default());
    stopwatch.cut(BatchIndex(1), 2, 0, Instant(ms(10)));
    stopwatch.cut(BatchIndex(2), 9, 0, Instant(ms(10)));
    for (at_ms, reached) in [(11, [0, 2, 0]), (14, [1, 2, 0]), (15, [1, 2, 0]), (19, [2, 2, 1])] {
        let [saved, ran, released] = reached.map(BatchIndex);
        stopwatch.note(
            Progress { saved, ran, released },
            Instant(ms(at_ms)),
            &mut tally,
            &mut Beat::default(),
            &mut Credits::default(),
        );
    }
    assert_eq!(
        [tally.running.sum, tally.saving.sum, tally.gate.sum],
        [1, 4, 5].map(|it| ms(2 * it))
    );
    assert_eq!((tally.gate.counts.iter().sum::<u64>(), stopwatch.0.len()), (2, 1));
}
