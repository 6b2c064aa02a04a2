//! Whether an export lacks more than the last few seconds.
//!
//! The cut is consistent, so one kernel whose history ends early holds back all that have heard from it.
//! Such an export is still the best that can be had, but nobody must take it for the whole.

use std::time::{Duration, Instant};

use crank_kernel::{Batch, BatchIndex, KernelId, Time};
use crank_storage::{MARK_LAG_MAX_MS, Summary};

use crate::source::Source;
use crate::{ExportError, Origin};

/// Says for each kernel why its history is short, if it is.
pub(crate) fn shortfalls(
    sources: &[Source<'_>],
    cut: &[Summary],
    origin: &dyn Origin,
) -> Result<Vec<String>, ExportError> {
    let damaged = sources.iter().filter(|source| source.has_lost_tail).map(|source| {
        let (kernel, end) = (source.kernel, source.end());
        format!("the tail of kernel {kernel} is damaged or missing, with any batches after {end}")
    });
    let leaderless = sources.iter().filter(|source| source.may_be_behind()).map(|source| {
        let (kernel, end) = (source.kernel, source.end());
        format!("no replica of kernel {kernel} hears a leader, so there may be batches after {end}")
    });
    let gaps = sources.iter().filter_map(|source| {
        let (kernel, gap) = (source.kernel, source.gap?);
        Some(format!(
            "the store lacks batch {gap} of kernel {kernel}, so its later batches are left out"
        ))
    });
    let mut shortfalls: Vec<_> = gaps.chain(damaged).chain(leaderless).collect();
    let Some(lag_max_ms) = origin.lag_max_ms() else { return Ok(shortfalls) };
    let ends = sources.iter().map(Source::latest).collect::<Result<Vec<_>, _>>()?;
    for (kernel, end) in sources.iter().map(|it| it.kernel).zip(&ends) {
        let mut heard = ends.iter().filter_map(|it| Some(it.heard.get(&kernel)?.0));
        if heard.any(|era| era > end.era) {
            shortfalls.push(format!(
                "the history of kernel {kernel} ends before its forced recovery, so its last batches may have been given up"
            ));
        }
    }
    for (source, kept) in sources.iter().zip(cut).filter(|(it, kept)| kept.batch < it.end()) {
        let (kernel, first, last) = (source.kernel, kept.batch.next(), source.end());
        let lost_ms = time_near(source, last)?.0.saturating_sub(time_near(source, first)?.0);
        if lost_ms > lag_max_ms {
            let awaited = awaited(source, first, cut)?.map(|it| it.to_string()).unwrap_or_default();
            shortfalls.push(format!(
                "batches {first} to {last} of kernel {kernel}, which took {} s, are left out, \
                 since they follow from batches of kernel {awaited} that cannot be exported",
                lost_ms / 1000
            ));
        }
    }
    Ok(shortfalls)
}

/// Reads the kernels' marks, and says when it began to. After a quiet spell one mark leaps, so the others get time to follow.
pub(crate) fn settled_marks(
    read: impl Fn() -> Result<Vec<Option<Time>>, ExportError>,
) -> Result<(Instant, Vec<Option<Time>>), ExportError> {
    let deadline = Instant::now() + Duration::from_millis(MARK_LAG_MAX_MS);
    loop {
        let (began, marks) = (Instant::now(), read()?);
        let newest = marks.iter().flatten().max().copied().unwrap_or_default();
        if began > deadline || marks.iter().flatten().all(|it| newest.0 - it.0 <= MARK_LAG_MAX_MS) {
            return Ok((began, marks));
        }
        std::thread::sleep(Duration::from_millis(500));
    }
}

/// Names the kernels of which a copy has had no news for longer than of the others.
/// The marks were read first, as the survey began.
pub(crate) fn stale_kernels(
    origin: &dyn Origin,
    sources: &[Source<'_>],
    began: Instant,
    marks: &[Option<Time>],
) -> Result<Vec<String>, ExportError> {
    // Without any mark, an idle kernel cannot be told from one that could not upload.
    let Some(lag_max_ms) = origin.lag_max_ms().filter(|_| marks.iter().any(Option::is_some)) else {
        return Ok(Vec::new());
    };
    let allowed_ms = lag_max_ms + MARK_LAG_MAX_MS + began.elapsed().as_millis() as u64;
    let latest = |(source, mark): (&Source<'_>, &Option<Time>)| {
        let last = (source.end().0 > 0).then(|| time_near(source, source.end())).transpose()?;
        Ok(last.max(*mark).unwrap_or_default().0)
    };
    let times = sources.iter().zip(marks).map(latest).collect::<Result<Vec<_>, ExportError>>()?;
    let newest = times.iter().copied().max().unwrap_or_default();
    let stale = sources.iter().zip(times).filter(|(_, time)| newest - time > allowed_ms);
    let words = stale.map(|(source, _)| {
        let (kernel, end) = (source.kernel, source.end());
        format!(
            "kernel {kernel} stopped writing to the store before others did, so there may be \
             batches after {end}"
        )
    });
    Ok(words.collect())
}

/// The time of a batch. One that only changes the group has none, and takes its neighbour's.
fn time_near(source: &Source<'_>, batch: BatchIndex) -> Result<Time, ExportError> {
    let mut batches = source.segment(batch)?.batches().map_err(|_| source.missing(batch))?;
    batches.sort_by_key(|it| it.index.0.abs_diff(batch.0));
    let mut times = batches.iter().flat_map(|it| Batch::decode(&it.batch)).map(|it| it.time);
    Ok(times.find(|&time| time > Time(0)).unwrap_or_default())
}

/// A kernel from beyond whose end in the cut this batch has heard.
fn awaited(
    source: &Source<'_>,
    batch: BatchIndex,
    cut: &[Summary],
) -> Result<Option<KernelId>, ExportError> {
    let heard = source.segment(batch)?.summary(batch).map_err(|_| source.missing(batch))?.heard;
    let end = |kernel: KernelId| cut.get(kernel.0 as usize).map(Summary::moment);
    Ok(heard.into_iter().find(|&(kernel, heard)| end(kernel) < Some(heard)).map(|it| it.0))
}

#[test]
fn the_marks_of_idle_kernels_are_waited_for() {
    let (old, new, reads) = (Some(Time(1)), Some(Time(3_600_000)), std::cell::Cell::new(0));
    let read = || Ok(vec![new, if reads.replace(1) == 0 { old } else { new }]);
    assert_eq!(settled_marks(read).unwrap().1, [new, new]);
}
