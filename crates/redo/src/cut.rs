//! The latest consistent cut.

use crank_kernel::{BatchIndex, KernelId, Moment, Recalled, Time};
use rustc_hash::FxHashMap;

use crate::first_run::{FirstRun, Heard, Ran};
use crate::{ClientRecord, Error};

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
    /// The last whose events stand. Under any later number, readers may have had those of another batch.
    pub certain: BatchIndex,
    /// The last whose events keep their places. It is the last that survives, unless that is known to be a deposed leader's.
    pub published: BatchIndex,
    /// The last that survives, or that any other kernel has heard from.
    pub known: BatchIndex,
}

impl Cut {
    /// The last batch of each kernel, such that none has taken in a packet from beyond another's.
    pub fn latest(runs: Vec<FirstRun>, by: impl Fn(KernelId) -> BatchIndex) -> Result<Self, Error> {
        let mut ends = Vec::from_iter(runs.iter().map(|run| {
            let committed = run.after(run.floor).iter().rfind(|ran| ran.is_committed);
            let certain = committed.map_or(run.floor, |ran| ran.index);
            Ends { cut: run.end(), certain, published: run.end(), known: run.end() }
        }));
        let mut is_deposed = vec![false; runs.len()];
        let heard = runs.iter().flat_map(|run| run.after(run.floor)).flat_map(|ran| &ran.heard);
        for packet in heard.chain(runs.iter().flat_map(|run| &run.heard_by_floor)) {
            let from = packet.from.0 as usize;
            let Some((run, ends)) = runs.get(from).zip(ends.get_mut(from)) else { continue };
            ends.known = ends.known.max(packet.batch);
            match run.has_sent(packet) {
                true => ends.certain = ends.certain.max(packet.batch),
                false => is_deposed[from] |= packet.batch <= run.end(),
            }
        }
        for ((ends, is_deposed), run) in ends.iter_mut().zip(is_deposed).zip(&runs) {
            // Nobody can tell where a deposed leader's batches begin, so all that are not known to be committed are given up.
            if is_deposed {
                (ends.cut, ends.published) = (ends.certain, ends.certain);
            } else if run.is_whole && ends.known == run.end() {
                ends.certain = ends.published;
            }
            if by(run.id) < ends.cut {
                ends.cut = run.outside_recoveries(by(run.id).max(run.floor));
            }
        }
        let mut cut = Self { runs, ends };
        cut.make_consistent();
        let is_too_late =
            |run: &&FirstRun| run.heard_by_floor.iter().any(|it| cut.is_from_beyond(it));
        match cut.runs.iter().find(is_too_late) {
            Some(run) => Err(Error::BeforeFloor(run.id)),
            None => Ok(cut),
        }
    }

    /// Takes note that a client has had an answer from a batch, whose number must then not be used again.
    pub fn hear_of(&mut self, ClientRecord { id, batch, .. }: &ClientRecord) -> Result<(), Error> {
        let kernel = id.kernel.0 as usize;
        let ends = self
            .ends
            .get_mut(kernel)
            .ok_or_else(|| Error::Record(*id, "this cluster has no such kernel".into()))?;
        let run = &self.runs[kernel];
        if batch.0 > run.end().0 + LOST_BATCHES_MAX || run.is_whole && *batch > ends.known {
            return Err(Error::Record(*id, "its kernel has never reached that batch".into()));
        }
        ends.known = ends.known.max(*batch);
        Ok(())
    }

    /// The time of the last batch that survives.
    pub fn time(&self) -> Time {
        self.runs.iter().map(|run| run.time).max().unwrap_or_default()
    }

    fn make_consistent(&mut self) {
        loop {
            let earlier = self.runs.iter().zip(&self.ends).map(|(run, ends)| {
                let is_too_late = |ran: &&Ran| ran.heard.iter().any(|it| self.is_from_beyond(it));
                let first = run.through(ends.cut).iter().find(is_too_late);
                first.map(|ran| run.outside_recoveries(BatchIndex(ran.index.0 - 1)))
            });
            let earlier = Vec::from_iter(earlier);
            if earlier.iter().all(Option::is_none) {
                return;
            }
            let ends = self.ends.iter_mut().zip(earlier);
            ends.for_each(|(ends, cut)| ends.cut = cut.unwrap_or(ends.cut));
        }
    }

    fn is_from_beyond(&self, packet: &Heard) -> bool {
        let sender = self.runs.get(packet.from.0 as usize);
        sender.is_some_and(|run| packet.batch > self.ends(run.id).cut || !run.has_sent(packet))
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

    /// The refusals beyond the cut in calls that were dropped, unless their transactions have made another pass since.
    pub fn dropped_refusals(&self) -> Vec<(u64, Recalled)> {
        let all = self.runs.iter().flat_map(|run| run.after(run.floor));
        let last_passes = FxHashMap::from_iter(all.flat_map(|ran| &ran.log.passes).copied());
        let refusals = self.all_beyond().flat_map(|ran| &ran.log.dropped_refusals);
        let counts = |(attempt, call): &(u64, u32)| {
            last_passes.get(attempt).is_none_or(|first| first <= call)
        };
        refusals.filter(|it| counts(&it.0)).map(|it| it.1.clone()).collect()
    }

    /// Whether all was logged that is known to have run beyond the cut, or for a transaction that was decided there.
    pub fn has_every_run(&self) -> bool {
        let mut parts = self.all_beyond().flat_map(|ran| &ran.log.decisions);
        self.ends.iter().all(|it| it.known == it.published)
            && parts.all(|it| it.voted != Moment::default())
    }

    /// When a kernel's lost batches began to run, if it may have lost any.
    pub fn lost_from(&self, kernel: KernelId) -> Option<Moment> {
        let run = self.runs.get(kernel.0 as usize)?;
        self.may_have_lost(kernel).then(|| run.moment_after(self.ends(kernel).published))
    }

    /// Whether some of a kernel's committed batches may be lost.
    pub fn may_have_lost(&self, kernel: KernelId) -> bool {
        let Ends { known, published, .. } = self.ends(kernel);
        known > published || !self.runs[kernel.0 as usize].is_whole
    }
}
