//! The latest consistent cut.

use crank_kernel::{BatchIndex, KernelId, RequestId, Time};

use crate::first_run::{FirstRun, Heard, Ran};
use crate::{ClientRecord, Error};

/// How far the cut steps back for one request.
const STEP_MS_MAX: u64 = 1000;

/// About as many as a busy kernel makes in a day.
const LOST_BATCHES_MAX: u64 = 1 << 24;

/// All kernels' surviving batches, and where they are cut.
pub struct Cut {
    runs: Vec<FirstRun>,
    ends: Vec<Ends>,
}

/// Some batches of one kernel.
#[derive(Clone, Copy)]
pub struct Ends {
    /// The last that stays as it is.
    pub cut: BatchIndex,
    /// The last whose events keep their places. Readers may have had those of other batches under any later number.
    pub published: BatchIndex,
    /// The last that survives, or that any other kernel has heard from.
    pub known: BatchIndex,
}

impl Cut {
    /// The last batch of each kernel, such that none has taken in a packet from beyond another's.
    pub fn latest(runs: Vec<FirstRun>) -> Self {
        let mut ends = Vec::from_iter(runs.iter().map(|run| {
            let committed = run.after(run.floor).iter().rfind(|ran| ran.is_committed);
            let published = committed.map_or(run.floor, |ran| ran.index);
            Ends { cut: run.end(), published, known: run.end() }
        }));
        let mut is_deposed = vec![false; runs.len()];
        for packet in runs.iter().flat_map(|run| run.after(run.floor)).flat_map(|ran| &ran.heard) {
            let from = packet.from.0 as usize;
            let Some((run, ends)) = runs.get(from).zip(ends.get_mut(from)) else { continue };
            ends.known = ends.known.max(packet.batch);
            match run.has_sent(packet) {
                true => ends.published = ends.published.max(packet.batch),
                false => is_deposed[from] |= packet.batch <= run.end(),
            }
        }
        for ((ends, is_deposed), run) in ends.iter_mut().zip(is_deposed).zip(&runs) {
            // Nobody can tell where a deposed leader's batches begin, so all that are not known to be committed are given up.
            if is_deposed {
                ends.cut = ends.published;
            } else if run.is_whole {
                ends.published = ends.cut;
            } else if let Some(ran) =
                run.after(ends.published).iter().find(|it| it.events.iter().len() > 0)
            {
                // They may be a deposed leader's too. Readers take back whatever they have had, and need these events anew.
                ends.cut = BatchIndex(ran.index.0 - 1);
            }
        }
        let mut cut = Self { runs, ends };
        cut.make_consistent();
        cut
    }

    /// Takes note that a client has had an answer from a batch, whose number must then not be used again.
    pub fn hear_of(&mut self, ClientRecord { id, batch, .. }: &ClientRecord) -> Result<(), Error> {
        let kernel = id.kernel.0 as usize;
        let ends = self.ends.get_mut(kernel).ok_or(Error::Record(*id, "it has no such kernel"))?;
        let run = &self.runs[kernel];
        if batch.0 > run.end().0 + LOST_BATCHES_MAX || run.is_whole && *batch > ends.known {
            return Err(Error::Record(*id, "its kernel has never reached that batch"));
        }
        ends.known = ends.known.max(*batch);
        Ok(())
    }

    /// The time of the last batch that survives.
    pub fn time(&self) -> Time {
        self.runs.iter().map(|run| run.time).max().unwrap_or_default()
    }

    /// Moves back to before some requests were admitted, which must be after the floors.
    pub fn step_back(&mut self, requests: &[RequestId]) {
        for request in requests {
            let cut = &mut self.ends[request.kernel.0 as usize].cut;
            *cut = BatchIndex(request.batch.0 - 1).min(*cut);
        }
        self.make_consistent();
    }

    /// Whether a request was admitted after the floor, and so shortly before the cut that little more is redone with it.
    pub fn is_just_after(&self, request: RequestId) -> bool {
        let (run, cut) = (&self.runs[request.kernel.0 as usize], self.ends(request.kernel).cut);
        request.batch > run.floor
            && run.time_of(cut).0 <= run.time_of(request.batch).0 + STEP_MS_MAX
    }

    fn make_consistent(&mut self) {
        let Self { runs, ends } = self;
        loop {
            let is_from_beyond = |packet: &Heard| {
                let from = packet.from.0 as usize;
                runs.get(from)
                    .is_some_and(|run| packet.batch > ends[from].cut || !run.has_sent(packet))
            };
            let earlier = runs.iter().zip(&*ends).map(|(run, ends)| {
                let first =
                    run.through(ends.cut).iter().find(|ran| ran.heard.iter().any(is_from_beyond));
                first.map(|ran| BatchIndex(ran.index.0 - 1))
            });
            let earlier = Vec::from_iter(earlier);
            if earlier.iter().all(Option::is_none) {
                return;
            }
            ends.iter_mut().zip(earlier).for_each(|(ends, cut)| ends.cut = cut.unwrap_or(ends.cut));
        }
    }

    pub fn runs(&self) -> &[FirstRun] {
        &self.runs
    }

    pub fn ends(&self, kernel: KernelId) -> Ends {
        self.ends[kernel.0 as usize]
    }

    /// A kernel's batches beyond the cut.
    pub fn beyond(&self, kernel: KernelId) -> &[Ran] {
        self.runs[kernel.0 as usize].after(self.ends(kernel).cut)
    }

    /// Those of all kernels.
    pub fn all_beyond(&self) -> impl Iterator<Item = &Ran> {
        self.runs.iter().flat_map(|run| self.beyond(run.id))
    }

    /// Whether some of a kernel's committed batches may be lost.
    pub fn may_have_lost(&self, kernel: KernelId) -> bool {
        let Ends { known, published, .. } = self.ends(kernel);
        known > published || !self.runs[kernel.0 as usize].is_whole
    }
}
