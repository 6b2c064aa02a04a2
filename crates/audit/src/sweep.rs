//! Shares a stretch of history among threads.
//!
//! History is cut at its checkpoints into *legs*, any of which can be run on its own. To begin one costs
//! a restore, which for a large kernel is as much as the leg itself; to go on into the next costs
//! nothing. So a thread goes on for as long as the next leg is free. Only then does it begin elsewhere,
//! where it will last longest: in the middle of the longest row that another thread is working along.

use std::collections::BTreeMap;
use std::sync::Mutex;

use crank_kernel::{BatchIndex, KernelId};

use crate::{Auditor, Finding, Period};

/// The batches of one kernel that come after a checkpoint, up to the next or to where the work ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Leg {
    pub kernel: KernelId,
    pub from: BatchIndex,
    pub until: BatchIndex,
}

/// The legs that one thread runs in a row. Each is claimed only as it is asked for.
pub(crate) struct Stint<'a> {
    /// The first.
    pub start: Leg,
    board: &'a Board<'a>,
    place: usize,
    has_begun: bool,
}

struct Board<'a> {
    legs: &'a [Leg],
    /// The rows of legs that nobody has claimed, by their first.
    free: Mutex<BTreeMap<usize, Row>>,
}

#[derive(Clone, Copy)]
struct Row {
    end: usize,
    /// A thread is on the leg before it.
    is_approached: bool,
}

impl Auditor<'_> {
    /// The legs that cover a period, in order. The first may begin before the period does.
    pub(crate) fn legs(&self, kernel: KernelId, period: Period) -> Result<Vec<Leg>, Finding> {
        let outline = self.history.outline(kernel)?;
        let until = period.until.map_or(outline.end(), |until| until.min(outline.end()));
        let until = until.max(outline.seam);
        let mut from = outline.checkpoint_by(period.after.min(until));
        let inner = from.0 + 1..until.0;
        let ends =
            outline.checkpoints.into_iter().filter(|it| inner.contains(&it.0)).chain([until]);
        Ok(ends
            .map(|until| Leg { kernel, from: std::mem::replace(&mut from, until), until })
            .collect())
    }

    /// Has every leg run, and returns what came of each stint, in the order of their legs.
    pub(crate) fn sweep<T: Send>(
        &self,
        legs: &[Leg],
        work: impl Fn(&mut Stint<'_>) -> T + Sync,
    ) -> Vec<T> {
        self.progress.expect(legs.iter().map(|leg| leg.until.0 - leg.from.0).sum());
        let board = Board::new(legs);
        let newest = legs.chunk_by(Leg::leads_to).filter_map(<[Leg]>::last);
        let seats = newest.map(|leg| self.seats(leg.kernel, leg.from)).min().unwrap_or(0);
        let worker = || {
            let stints = std::iter::from_fn(|| board.begin());
            stints.map(|mut stint| (stint.start, work(&mut stint))).collect::<Vec<_>>()
        };
        let results = side_by_side(0..seats.min(legs.len()), |_| worker());
        let mut results: Vec<_> = results.into_iter().flatten().collect();
        results.sort_by_key(|(start, _)| *start);
        results.into_iter().map(|(_, result)| result).collect()
    }
}

/// Gives each item a thread.
pub(crate) fn side_by_side<I: Send, T: Send>(
    items: impl IntoIterator<Item = I>,
    work: impl Fn(I) -> T + Sync,
) -> Vec<T> {
    let mut items = items.into_iter();
    let Some(first) = items.next() else { return Vec::new() };
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.map(|item| scope.spawn(|| work(item))).collect();
        let others = threads
            .into_iter()
            .map(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        [work(first)].into_iter().chain(others).collect()
    })
}

/// Works through some items on so many threads, and returns the results in the items' order.
pub(crate) fn in_turns<I: Sync, T: Send>(
    items: &[I],
    threads: usize,
    work: impl Fn(&I) -> T + Sync,
) -> Vec<T> {
    let queue = Mutex::new(items.iter().enumerate());
    let next = || queue.lock().expect("nothing panics under it").next();
    let worker =
        |_| std::iter::from_fn(next).map(|(at, item)| (at, work(item))).collect::<Vec<_>>();
    let results = side_by_side(0..threads.min(items.len()), worker).into_iter().flatten();
    results.collect::<BTreeMap<_, _>>().into_values().collect()
}

impl Leg {
    fn leads_to(&self, next: &Self) -> bool {
        (self.kernel, self.until) == (next.kernel, next.from)
    }
}

impl<'a> Board<'a> {
    fn new(legs: &'a [Leg]) -> Self {
        let mut end = 0;
        let rows = legs.chunk_by(Leg::leads_to).map(|row| {
            end += row.len();
            (end - row.len(), Row { end, is_approached: false })
        });
        Self { legs, free: Mutex::new(rows.collect()) }
    }

    fn begin(&self) -> Option<Stint<'_>> {
        let mut free = self.free.lock().expect("nothing panics under it");
        let entry = |(&first, row): (&usize, &Row)| {
            let place = if row.is_approached { first.midpoint(row.end) } else { first };
            (first, place, *row)
        };
        let (first, place, row) = free.iter().map(entry).max_by_key(|(_, at, row)| row.end - at)?;
        free.insert(first, Row { end: place, ..row });
        free.insert(place + 1, Row { is_approached: true, ..row });
        free.retain(|first, row| *first < row.end);
        Some(Stint { start: self.legs[place], board: self, place, has_begun: false })
    }
}

impl Iterator for Stint<'_> {
    type Item = Leg;

    fn next(&mut self) -> Option<Leg> {
        if std::mem::replace(&mut self.has_begun, true) {
            let mut free = self.board.free.lock().expect("nothing panics under it");
            let (legs, next) = (self.board.legs, self.place + 1);
            legs.get(next).filter(|next| legs[self.place].leads_to(next))?;
            let row = free.remove(&next)?;
            if next + 1 < row.end {
                free.insert(next + 1, row);
            }
            self.place = next;
        }
        Some(self.board.legs[self.place])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_leg_is_claimed_once_and_stints_are_few() {
        let leg = |kernel, at| Leg { kernel, from: BatchIndex(at), until: BatchIndex(at + 1) };
        let row = |(kernel, length)| (0..length).map(move |at| leg(KernelId(kernel), at));
        let legs: Vec<_> = [(0, 1000), (1, 1), (2, 37)].into_iter().flat_map(row).collect();
        for threads in [1, 2, 7, 32] {
            let (board, mut random) = (Board::new(&legs), fastrand::Rng::with_seed(threads));
            let mut stints: Vec<_> = (0..threads).filter_map(|_| board.begin()).collect();
            let (mut claimed, mut begun) = (Vec::new(), threads);
            while !stints.is_empty() {
                let turn = random.usize(..stints.len());
                if let Some(leg) = stints[turn].next() {
                    claimed.push(leg);
                } else {
                    stints.swap_remove(turn);
                    stints.extend(board.begin().inspect(|_| begun += 1));
                }
            }
            claimed.sort();
            assert_eq!(claimed, legs);
            assert!(begun <= 8 * threads, "{threads} threads restored {begun} times");
        }
    }
}
