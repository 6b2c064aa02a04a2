//! Measures how much memory this node has left, and tells the node and the operator when it runs out.
//!
//! What is measured is the process itself, so nothing that takes memory can be left out of the count.

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use crank_kernel::Memory;
use crank_node::Event;
use rustix::process::{Resource, getrlimit};
use sysinfo::{MemoryRefreshKind, Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use crate::http::UNREAD;
use crate::metrics::{Metrics, process};
use crate::runtime::inbox::Inbox;

/// The percentages of use at which each level begins. The rest is for work under way, checkpoints and restarts.
const LEVELS: [(Memory, u64); 2] = [(Memory::Full, 85), (Memory::Short, 70)];
/// A level ends only so many points below its beginning.
const HYSTERESIS_PERCENT: u64 = 5;

/// The next look comes before a node that grows this fast could use up a tenth of what is left...
const GROWTH_BYTES_A_SECOND: f64 = 256e6;
/// ...within these bounds.
const PAUSES: (Duration, Duration) = (Duration::from_millis(25), Duration::from_secs(1));

/// One measurement.
#[derive(Debug, Clone, Copy, Default)]
pub struct Usage {
    resident_bytes: u64,
    /// The least that the machine, the cgroup or `ulimit -d` would still give. Other processes take from it too.
    available_bytes: u64,
}

impl Usage {
    fn measure(system: &mut System) -> Option<Self> {
        let (me, wanted) = (Pid::from_u32(std::process::id()), ProcessRefreshKind::nothing());
        system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
        let wanted = wanted.without_tasks().with_memory();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[me]), false, wanted);
        let process = system.process(me)?;
        // A cgroup's own figure for free memory counts the page cache as used.
        let in_cgroup = process.cgroup_limits().map(|it| it.total_memory.saturating_sub(it.rss));
        let under_ulimit = getrlimit(Resource::Data)
            .current
            .and_then(|limit| Some(limit.saturating_sub(process::data_bytes()?)));
        let available_bytes = [in_cgroup, under_ulimit]
            .into_iter()
            .flatten()
            .fold(system.available_memory(), u64::min);
        Some(Self { resident_bytes: process.memory(), available_bytes })
    }

    #[cfg(test)]
    pub fn of(resident_bytes: u64, limit_bytes: u64) -> Self {
        Self { resident_bytes, available_bytes: limit_bytes - resident_bytes }
    }

    pub fn resident_bytes(self) -> u64 {
        self.resident_bytes
    }

    /// By how much the process may grow before a level begins.
    pub fn room_until(self, level: Memory) -> u64 {
        let percent = LEVELS.iter().find(|it| it.0 == level).map_or(0, |(_, from)| *from);
        (self.limit_bytes() * percent / 100).saturating_sub(self.resident_bytes)
    }

    /// How large the process could become.
    pub fn limit_bytes(self) -> u64 {
        self.resident_bytes + self.available_bytes
    }

    fn level(self, before: Memory) -> Memory {
        let percent = self.resident_bytes * 100 / self.limit_bytes().max(1);
        let is_reached = |&(level, from): &(Memory, u64)| {
            percent + if before >= level { HYSTERESIS_PERCENT } else { 0 } >= from
        };
        LEVELS.into_iter().find(is_reached).map_or(Memory::Enough, |(level, _)| level)
    }

    fn pause(self) -> Duration {
        let seconds = self.available_bytes as f64 / 10.0 / GROWTH_BYTES_A_SECOND;
        Duration::from_secs_f64(seconds).clamp(PAUSES.0, PAUSES.1)
    }
}

/// Starts the thread that watches. It has one of its own, so that no backlog delays it.
pub fn watch(inbox: Inbox, metrics: Arc<Metrics>) -> io::Result<()> {
    let mut system = System::new().map_err(io::Error::other)?;
    let mut level = Memory::Enough;
    let look = move || {
        loop {
            // A process that is out of file descriptors cannot read its figures.
            let Some(usage) = Usage::measure(&mut system) else {
                thread::sleep(PAUSES.1);
                continue;
            };
            let now = usage.level(level);
            *metrics.memory.lock() = (now, usage);
            UNREAD.fit_to(usage.limit_bytes());
            if std::mem::replace(&mut level, now) != now {
                // What a burst has freed must not go on counting as used.
                crank_allocator::give_back_in_small_pieces();
                inbox.announce(|| Event::Memory(now));
                log(now, usage);
            }
            thread::sleep(usage.pause());
        }
    };
    thread::Builder::new().name("memory-watch".into()).spawn(look).map(drop)
}

fn log(level: Memory, usage: Usage) {
    let used = format!("{} MiB of {}", usage.resident_bytes >> 20, usage.limit_bytes() >> 20);
    match level {
        Memory::Enough => tracing::info!("there is enough memory again: {used}"),
        Memory::Short => tracing::error!("memory is short, so growth is refused: {used}"),
        Memory::Full => tracing::error!("memory is full, so requests are refused: {used}"),
    }
}

#[cfg(test)]
mod tests {
    use super::Memory::{Enough, Full, Short};
    use super::*;

    #[test]
    fn hovering_around_a_line_does_not_flap() {
        let mut level = Enough;
        let levels = [69, 70, 66, 84, 85, 81, 79, 64, 69, 99, 10].map(|resident_bytes| {
            level = Usage { resident_bytes, available_bytes: 100 - resident_bytes }.level(level);
            level
        });
        let expected =
            [Enough, Short, Short, Short, Full, Full, Short, Enough, Enough, Full, Enough];
        assert_eq!(levels, expected);
    }

    #[test]
    fn this_process_can_be_measured() {
        let usage = Usage::measure(&mut System::new().unwrap()).unwrap();
        assert!(usage.resident_bytes > 1 << 20 && usage.available_bytes > 0, "{usage:?}");
    }
}
