//! What a leader tells operators of the requests that were refused for load.

use std::time::Duration;

use super::waiting_room::WaitingRoom;
use crate::Instant;
use crate::replica::stopwatch::Waits;

const PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Refusals {
    since: Instant,
    current: Counts,
    last: Counts,
}

#[derive(Default)]
struct Counts {
    by_leader: u64,
    by_kernel: u64,
    /// What the kernel said last.
    detail: String,
}

impl Refusals {
    pub fn count_by_leader(&mut self) {
        self.current.by_leader += 1;
    }

    pub fn count_by_kernel(&mut self, detail: &str) {
        self.current.by_kernel += 1;
        detail.clone_into(&mut self.current.detail);
    }

    pub fn are_recent(&self) -> bool {
        [&self.current, &self.last].iter().any(|it| it.by_leader + it.by_kernel > 0)
    }

    pub fn tick(&mut self, now: Instant) {
        if now - self.since >= PERIOD {
            (self.since, self.last) = (now, std::mem::take(&mut self.current));
        }
    }

    /// How many were refused in the last second and why, if any were.
    pub fn describe(&self, room: &WaitingRoom, waits: Waits) -> Option<String> {
        let Counts { by_leader, by_kernel, detail } = &self.last;
        if by_kernel > by_leader {
            let cause = detail.split(';').next().unwrap_or(detail);
            return Some(format!("it refuses {by_kernel} requests a second, as {cause}"));
        }
        let whom =
            if room.is_mostly_for_few() { "mostly for a few actors" } else { "for many actors" };
        let stages = [
            (waits.saving, "a majority's disks and links"),
            (waits.followers, "its followers to run them"),
            (waits.kernels.saturating_sub(waits.followers), "its leader to run them"),
        ];
        let (longest, stage) = stages.into_iter().max()?;
        (*by_leader > 0).then(|| {
            format!(
                "it refuses {by_leader} or more requests a second, while {} wait, {whom}; its batches wait {} ms for {stage}",
                room.len(),
                longest.as_millis()
            )
        })
    }
}
