//! Times a leader's batches on their way to the gate, by the clock readings that the node is given anyway.

use std::collections::VecDeque;
use std::time::Duration;

use crank_kernel::BatchIndex;

use crate::beat::Beat;
use crate::{Instant, Tally};

/// Invariant: laps are in the order of their batches, none of which is released. So there are at most
/// `batches_in_flight`.
#[derive(Default)]
pub struct Stopwatch {
    laps: VecDeque<Lap>,
    last: Waits,
}

/// What a released batch waited for. Of several that are released together, the first counts.
#[derive(Clone, Copy, Default)]
pub struct Waits {
    /// For a majority to save it.
    pub saving: Duration,
    /// Then for a majority's kernels, the leader's among them.
    pub kernels: Duration,
    /// The part of that after the leader's own kernel had run it.
    pub followers: Duration,
}

struct Lap {
    batch: BatchIndex,
    inputs: u32,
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
    pub fn last_waits(&self) -> Waits {
        self.last
    }

    pub fn cut(&mut self, batch: BatchIndex, inputs: usize, now: Instant) {
        self.laps.push_back(Lap { batch, inputs: inputs as u32, cut: now, saved: None, ran: None });
    }

    /// Notes how far the batches have got, and counts those that are through.
    pub fn note(&mut self, progress: Progress, now: Instant, tally: &mut Tally, beat: &mut Beat) {
        for lap in &mut self.laps {
            lap.saved = lap.saved.or((lap.batch <= progress.saved).then_some(now));
            lap.ran = lap.ran.or((lap.batch <= progress.ran).then_some(now));
        }
        let mut first = None;
        while let Some(lap) = self.laps.pop_front_if(|lap| lap.batch <= progress.released) {
            let (saved, ran) = (lap.saved.unwrap_or(now), lap.ran.unwrap_or(now));
            beat.saved(lap.inputs, saved - lap.cut);
            let (saving, followers) = (saved - lap.cut, now - saved.max(ran));
            self.last = *first.get_or_insert(Waits { saving, kernels: now - saved, followers });
            tally.saving.count(saving, lap.inputs);
            tally.running.count(ran - lap.cut, lap.inputs);
            tally.gate.count(followers, lap.inputs);
        }
    }
}

#[test]
fn the_gate_is_timed_from_the_later_of_saving_and_running() {
    let ms = std::time::Duration::from_millis;
    let (mut stopwatch, mut tally) = (Stopwatch::default(), Tally::default());
    stopwatch.cut(BatchIndex(1), 2, Instant(ms(10)));
    stopwatch.cut(BatchIndex(2), 9, Instant(ms(10)));
    for (at_ms, reached) in [(11, [0, 2, 0]), (14, [1, 2, 0]), (15, [1, 2, 0]), (19, [2, 2, 1])] {
        let [saved, ran, released] = reached.map(BatchIndex);
        stopwatch.note(
            Progress { saved, ran, released },
            Instant(ms(at_ms)),
            &mut tally,
            &mut Beat::default(),
        );
    }
    assert_eq!(
        [tally.running.sum, tally.saving.sum, tally.gate.sum],
        [1, 4, 5].map(|it| ms(2 * it))
    );
    assert_eq!((tally.gate.counts.iter().sum::<u64>(), stopwatch.laps.len()), (2, 1));
}
