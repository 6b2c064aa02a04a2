//! Decides when the work of a checkpoint may begin.
//!
//! To seal, write or merge takes a core and much of the disk for a tenth of a second or more. A node that
//! does one at a time hardly delays its kernels or its log, and one that does eight at once stalls both.
//! So the jobs run one after another, and more run at once only as the waits grow. Waits are measured
//! against the time between that kernel's checkpoints, so none falls behind while a thread is free.
//! Each job has a [`Budget`] of a little more than the CPU that checkpoints need on average, so that none comes as a burst.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crank_kernel::KernelId;

use crate::runtime::pacer::Budget;
use crate::timeouts::checkpoint_queue::{INTERVAL_MAX, PATIENCE_MAX};

/// For each job that is running, another waits for this part of the time between its kernel's checkpoints, up to a limit.
const PARTS_OF_INTERVAL: u32 = 16;

/// By how much the budget exceeds what checkpoints need on average. With more, a restart would have less to replay, but a
/// small machine that leads has no more to spare.
const HEADROOM: f64 = 1.5;

/// The mean work is that of about so many checkpoints, of which one has a merge.
const CHECKPOINTS_AVERAGED: f64 = 8.0;

/// Holds at most one job for each kernel, since a job owns its archive.
pub struct CheckpointQueue<J> {
    /// Each with the time at which it came.
    waiting: Vec<(KernelId, Instant, J)>,
    running: u32,
    running_max: usize,
    /// When each kernel last took a checkpoint, and how long after the one before.
    kernels: BTreeMap<KernelId, (Instant, Duration)>,
    /// The seconds of CPU that recent jobs took, and their number. Both fade with each job.
    recent: (f64, f64),
}

impl<J> CheckpointQueue<J> {
    pub fn new(running_max: usize) -> Self {
        Self {
            waiting: Vec::new(),
            running: 0,
            running_max,
            kernels: BTreeMap::new(),
            recent: (0.0, 0.0),
        }
    }

    /// Notes that a kernel has taken a checkpoint.
    pub fn note_checkpoint(&mut self, kernel: KernelId, now: Instant) {
        let since = self.kernels.get(&kernel).map(|&(last, _)| now.saturating_duration_since(last));
        self.kernels.insert(kernel, (now, since.unwrap_or(INTERVAL_MAX).min(INTERVAL_MAX)));
    }

    pub fn push(&mut self, kernel: KernelId, now: Instant, job: J) {
        self.waiting.push((kernel, now, job));
    }

    /// The next job that may begin now. It counts as running until [`finish`](Self::finish).
    pub fn begin(&mut self, now: Instant) -> Option<J> {
        let due = |(place, (kernel, came, _)): (usize, &(KernelId, Instant, J))| {
            (*came + self.patience(*kernel) * self.running, place)
        };
        let (due, place) = self.waiting.iter().enumerate().map(due).min()?;
        if (self.running > 0 && now < due) || self.running as usize >= self.running_max {
            return None;
        }
        self.running += 1;
        Some(self.waiting.remove(place).2)
    }

    /// A job has ended, after so much CPU time.
    pub fn finish(&mut self, work: Duration) {
        self.running -= 1;
        let ((seconds, jobs), kept) = (self.recent, 1.0 - 0.5 / CHECKPOINTS_AVERAGED);
        self.recent = (seconds * kept + work.as_secs_f64(), jobs * kept + 1.0);
    }

    /// How fast one of a kernel's jobs may work.
    pub fn budget(&self, kernel: KernelId, now: Instant) -> Budget {
        let per_second = |&(last, interval): &(Instant, Duration)| {
            1.0 / interval.max(now.saturating_duration_since(last)).as_secs_f64()
        };
        // One job seals a checkpoint, and another writes it.
        let jobs_per_second = 2.0 * self.kernels.values().map(per_second).sum::<f64>();
        let usual_share = jobs_per_second * self.recent.0 / self.recent.1.max(1.0);
        Budget { share: usual_share * HEADROOM, time: self.interval(kernel) / 2 }
    }

    fn patience(&self, kernel: KernelId) -> Duration {
        (self.interval(kernel) / PARTS_OF_INTERVAL).min(PATIENCE_MAX)
    }

    fn interval(&self, kernel: KernelId) -> Duration {
        self.kernels.get(&kernel).map_or(INTERVAL_MAX, |&(_, interval)| interval)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn begun(queue: &mut CheckpointQueue<u32>, now: Instant) -> Vec<u32> {
        std::iter::from_fn(|| queue.begin(now)).collect()
    }

    #[test]
    fn jobs_run_one_at_a_time_and_more_join_in_as_they_wait() {
        let (mut queue, start) = (CheckpointQueue::new(5), Instant::now());
        (0..6).for_each(|kernel| queue.push(KernelId(kernel), start, kernel));
        assert_eq!(begun(&mut queue, start), [0]);
        queue.finish(Duration::ZERO);
        assert_eq!(begun(&mut queue, start), [1]);
        assert_eq!(begun(&mut queue, start + PATIENCE_MAX), [2]);
        assert_eq!(begun(&mut queue, start + PATIENCE_MAX * 3), [3, 4]);
        assert_eq!(begun(&mut queue, start + PATIENCE_MAX * 9), [5]);
        queue.push(KernelId(6), start, 6);
        assert_eq!(begun(&mut queue, start + PATIENCE_MAX * 9), [0; 0]);
    }

    #[test]
    fn the_budget_follows_the_load_up_and_down() {
        let (mut queue, mut now) = (CheckpointQueue::new(1), Instant::now());
        let percents = [30, 30, 3, 30].map(|interval_s| {
            now += Duration::from_secs(interval_s);
            queue.note_checkpoint(KernelId(0), now);
            let share = queue.budget(KernelId(0), now).share;
            for _ in 0..2 {
                queue.push(KernelId(0), now, 0);
                assert_eq!(begun(&mut queue, now), [0]);
                queue.finish(Duration::from_millis(300));
            }
            (100.0 * share).round()
        });
        assert_eq!(percents, [0.0, 3.0, 30.0, 3.0]);
    }

    #[test]
    fn a_kernel_with_frequent_checkpoints_does_not_wait_for_a_long_merge() {
        let (mut queue, start) = (CheckpointQueue::new(5), Instant::now());
        (0..2).for_each(|kernel| queue.push(KernelId(kernel), start, kernel));
        assert_eq!(begun(&mut queue, start), [0]);
        let interval = Duration::from_millis(80);
        queue.note_checkpoint(KernelId(2), start);
        queue.note_checkpoint(KernelId(2), start + interval);
        queue.push(KernelId(2), start + interval, 2);
        assert_eq!(begun(&mut queue, start + interval * 2), [2]);
    }
}
