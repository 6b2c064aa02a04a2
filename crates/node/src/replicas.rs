//! A node's replicas, and which of them something has happened to.
//!
//! A poll visits only those, so that its cost does not grow with the number of idle ones.

use std::time::Duration;

use crank_kernel::KernelId;

use crate::Instant;
use crate::replica::Replica;

/// None is ever removed: one that has left its group stays, empty, to say so.
#[derive(Default)]
pub struct Replicas {
    /// By the kernel's number.
    slots: Vec<Slot>,
    stirred: Vec<KernelId>,
}

#[derive(Default)]
struct Slot {
    replica: Option<Box<Replica>>,
    is_stirred: bool,
    /// As of its last poll. It is kept here so that a search for those that are due touches no replica.
    deadline: Instant,
}

impl Replicas {
    pub fn get(&self, kernel: KernelId) -> Option<&Replica> {
        self.slots.get(kernel.0 as usize)?.replica.as_deref()
    }

    /// For a change that needs no poll.
    pub fn get_mut(&mut self, kernel: KernelId) -> Option<&mut Replica> {
        self.slots.get_mut(kernel.0 as usize)?.replica.as_deref_mut()
    }

    /// Has a replica polled, if there is one.
    pub fn stir(&mut self, kernel: KernelId) -> Option<&mut Replica> {
        let Slot { replica: Some(replica), is_stirred, .. } =
            self.slots.get_mut(kernel.0 as usize)?
        else {
            return None;
        };
        if !std::mem::replace(is_stirred, true) {
            self.stirred.push(kernel);
            replica.prefetch();
        }
        Some(replica)
    }

    pub fn stir_all(&mut self, mut act: impl FnMut(&mut Replica)) {
        for kernel in (0..self.slots.len() as u32).map(KernelId) {
            self.stir(kernel).map(&mut act);
        }
    }

    /// Stirs those whose deadlines have come, and returns the earliest of the others.
    pub fn stir_due(&mut self, now: Instant) -> Instant {
        let mut next = Instant(Duration::MAX);
        for place in 0..self.slots.len() {
            match self.slots[place].deadline {
                deadline if deadline <= now => _ = self.stir(KernelId(place as u32)),
                deadline => next = next.min(deadline),
            }
        }
        next
    }

    /// Polls those that were stirred, in the order of their kernels. Each poll gives its replica's deadline.
    pub fn poll_stirred(&mut self, mut poll: impl FnMut(&mut Replica) -> Instant) {
        self.stirred.sort_unstable();
        for kernel in self.stirred.drain(..) {
            let slot = &mut self.slots[kernel.0 as usize];
            let replica = slot.replica.as_mut().expect("only replicas are stirred");
            (slot.deadline, slot.is_stirred) = (poll(replica), false);
        }
    }

    pub fn any_is_stirred(&self) -> bool {
        !self.stirred.is_empty()
    }

    /// Adds a replica, unless there is one.
    pub fn host(&mut self, kernel: KernelId, make: impl FnOnce() -> Replica) {
        let place = kernel.0 as usize;
        self.slots.resize_with(self.slots.len().max(place + 1), Default::default);
        self.slots[place].replica.get_or_insert_with(|| Box::new(make()));
    }

    pub fn values(&self) -> impl Iterator<Item = &Replica> {
        self.slots.iter().filter_map(|slot| slot.replica.as_deref())
    }
}
