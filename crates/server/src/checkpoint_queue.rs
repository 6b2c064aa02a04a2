//! Decides when the work of a checkpoint may begin.
//!
//! To seal, write or merge takes a core and much of the disk for a tenth of a second or more. A node that
//! does one at a time hardly delays its kernels or its log, and one that does eight at once stalls both.
//! So the jobs run one after another, and more run at once only as the waits grow. Waits are measured
//! against the time between that kernel's checkpoints, so none falls behind while a thread is free.
//! A job that is alone [spreads its work](crate::runtime::pacer) over a part of that time.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crank_kernel::KernelId;

use crate::timeouts::checkpoint_queue::PATIENCE_MAX;

/// For each job that is running, another waits for this part of the time between its kernel's checkpoints, up to a limit.
const PARTS_OF_INTERVAL: u32 = 16;

/// A job that is alone may take so many times as long as that wait.
const SPREAD_FACTOR: u32 = 6;

/// Holds at most one job for each kernel, since a job owns its archive.
pub struct CheckpointQueue<J> {
    /// Each with the time at which it came.
    waiting: Vec<(KernelId, Instant, J)>,
    running: u32,
    running_max: usize,
    /// When each kernel last took a checkpoint, and how long its jobs wait for each one that is running.
    kernels: BTreeMap<KernelId, (Instant, Duration)>,
}

impl<J> CheckpointQueue<J> {
    pub fn new(running_max: usize) -> Self {
        Self { waiting: Vec::new(), running: 0, running_max, kernels: BTreeMap::new() }
    }

    /// Notes that a kernel has taken a checkpoint.
    pub fn note_checkpoint(&mut self, kernel: KernelId, now: Instant) {
        let patience = self.kernels.get(&kernel).map_or(PATIENCE_MAX, |&(last, _)| {
            (now.saturating_duration_since(last) / PARTS_OF_INTERVAL).min(PATIENCE_MAX)
        });
        self.kernels.insert(kernel, (now, patience));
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

    pub fn finish(&mut self) {
        self.running -= 1;
    }

    /// Over how long one of a kernel's jobs may spread its work.
    pub fn time_for(&self, kernel: KernelId) -> Duration {
        self.patience(kernel) * SPREAD_FACTOR
    }

    /// Whether more than one job waits or runs.
    pub fn is_crowded(&self) -> bool {
        self.waiting.len() + self.running as usize > 1
    }

    fn patience(&self, kernel: KernelId) -> Duration {
        self.kernels.get(&kernel).map_or(PATIENCE_MAX, |&(_, patience)| patience)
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
        queue.finish();
        assert_eq!(begun(&mut queue, start), [1]);
        assert_eq!(begun(&mut queue, start + PATIENCE_MAX), [2]);
        assert_eq!(begun(&mut queue, start + PATIENCE_MAX * 3), [3, 4]);
        assert_eq!(begun(&mut queue, start + PATIENCE_MAX * 9), [5]);
        queue.push(KernelId(6), start, 6);
        assert_eq!(begun(&mut queue, start + PATIENCE_MAX * 9), [0; 0]);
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
