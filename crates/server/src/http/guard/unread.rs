//! The bound on what all clients of a node together leave unread.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The part of a node's memory that they may take.
const MEMORY_PART: u64 = 16;
/// Room for two of the largest answers.
const ROOM_BYTES_MIN: u64 = 32 << 20;
/// Whoever has no more than this unread is not refused for others.
const LITTLE_BYTES: u64 = 64 << 10;

/// This node's.
pub static UNREAD: Unread = Unread::new();

pub struct Unread {
    bytes: AtomicU64,
    room_bytes: AtomicU64,
}

impl Unread {
    const fn new() -> Self {
        Self { bytes: AtomicU64::new(0), room_bytes: AtomicU64::new(u64::MAX) }
    }

    pub fn fit_to(&self, memory_bytes: u64) {
        self.room_bytes.store(ROOM_BYTES_MIN.max(memory_bytes / MEMORY_PART), Relaxed);
    }

    /// Whether one client may have so much unread. It may have what is left free, so the largest are refused first.
    pub(super) fn allows(&self, own_bytes: u64) -> bool {
        let free = self.room_bytes.load(Relaxed).saturating_sub(self.bytes.load(Relaxed));
        own_bytes <= free.max(LITTLE_BYTES)
    }

    pub(super) fn add(&self, bytes: u32) {
        self.bytes.fetch_add(bytes.into(), Relaxed);
    }

    pub(super) fn remove(&self, bytes: u32) {
        self.bytes.fetch_sub(bytes.into(), Relaxed);
    }
}

#[test]
fn many_clients_together_leave_only_a_part_of_the_memory_unread() {
    use super::allowance::{Allowance, Places};

    UNREAD.fit_to(16 << 30);
    let hold = |bytes| {
        let mut held = Places::default();
        Allowance::new(None).hold_unread(bytes, &Default::default(), &mut held).then_some(held)
    };
    let held = Vec::from_iter((0..1000).filter_map(|_| hold(2 << 20)));
    assert!(held.len() <= 512 && hold(1000).is_some());
    drop(held);
    assert!(hold(16 << 20).is_some());
}
