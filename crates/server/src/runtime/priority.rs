//! Which thread gets a core first.
//!
//! Niceness only divides a core's time. A thread that wakes still waits until the one that is running has used up its
//! slice of about 3 ms, unless its own slice is shorter. A request meets some thirty wake-ups, so those that it waits for ask
//! for short slices. Linux heeds that from 6.12 on. Whatever cannot be changed costs only speed.

use std::time::Duration;

/// What a thread does, from the most urgent to the least.
#[derive(Clone, Copy)]
pub enum Priority {
    /// The node's own threads, the log's and the sockets'. They do little at a time, and every request waits for them.
    Relay,
    /// Runs that a release waits for.
    Awaited,
    /// What no request waits for.
    Background,
}

impl Priority {
    /// Gives this priority to a thread that has the process's own. Threads that it starts inherit it.
    pub fn adopt(self) {
        let (niceness, slice_us) = match self {
            Self::Relay => (0, 300),
            Self::Awaited => (5, 1_000),
            Self::Background => (5, 3_000),
        };
        schedule(niceness, Duration::from_micros(slice_us));
    }
}

#[cfg(target_os = "linux")]
fn schedule(niceness: i32, slice: Duration) {
    let Ok(niceness) = rustix::process::nice(niceness) else { return };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: niceness,
        sched_priority: 0,
        sched_runtime: slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    #[allow(unsafe_code, reason = "no library of ours wraps this call")]
    // SAFETY: the call only reads the attributes, which say how large they are.
    unsafe {
        libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
    }
}

/// Only on Linux does a thread have a priority of its own.
#[cfg(not(target_os = "linux"))]
fn schedule(_: i32, _: Duration) {}
