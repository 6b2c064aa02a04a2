//! The latest consistent cut, and the order of the batches beyond it.

use crank_kernel::{BatchIndex, Packet};

use crate::first_run::{FirstRun, Ran};

/// The last batch of each kernel, such that none has taken in a packet from beyond another's.
pub fn latest(runs: &[FirstRun]) -> Vec<BatchIndex> {
    let mut cut = Vec::from_iter(runs.iter().map(FirstRun::end));
    loop {
        let is_from_beyond = |packet: &Packet| {
            let from = packet.from.0 as usize;
            runs.get(from).is_some_and(|run| packet.batch > cut[from] || !run.has_sent(packet))
        };
        let end = |(run, &end): (&FirstRun, _)| {
            let first = run.through(end).iter().find(|ran| ran.packets().any(is_from_beyond));
            first.map_or(end, |ran| BatchIndex(ran.index.0 - 1))
        };
        let next = Vec::from_iter(runs.iter().zip(&cut).map(end));
        if next == cut {
            return cut;
        }
        cut = next;
    }
}

/// All batches beyond a cut. Each comes after those that it has heard from, and otherwise they go by their times.
pub fn in_causal_order<'a>(
    runs: &'a [FirstRun],
    cut: &[BatchIndex],
) -> Vec<(&'a FirstRun, &'a Ran)> {
    let (mut reached, mut order) = (cut.to_vec(), Vec::new());
    loop {
        let must_wait = |packet: &Packet| {
            let from = packet.from.0 as usize;
            runs.get(from).is_some_and(|run| packet.batch > reached[from] && run.has_sent(packet))
        };
        let heads =
            runs.iter().zip(&reached).filter_map(|(run, &at)| Some((run, run.after(at).first()?)));
        let Some((run, ran)) =
            heads.min_by_key(|(_, ran)| (ran.packets().any(must_wait), ran.time))
        else {
            return order;
        };
        reached[run.id.0 as usize] = ran.index;
        order.push((run, ran));
    }
}

/// The last batch of a kernel that survives, or that any other has heard from.
pub fn last_known(runs: &[FirstRun], of: &FirstRun) -> BatchIndex {
    let packets = runs.iter().flat_map(|run| run.after(run.floor)).flat_map(Ran::packets);
    packets.filter(|it| it.from == of.id).map(|it| it.batch).fold(of.end(), Ord::max)
}
