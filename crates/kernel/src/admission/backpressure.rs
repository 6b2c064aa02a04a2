//! Who has been told that a queue is full.
//!
//! Every [`Queue`] follows one rule. **It is full once it has used up its [budget](super::budget). Whoever adds to it then is
//! told so, and told again when half of it has drained. In between, that kernel refuses the requests that would add to it.**
//! The reports are frames of the streams, so they are logged, ordered and never lost.
//!
//! A request's first crank shows only its first hop, and the actors that it locates. So while a kernel knows of any full queue,
//! the messages of its new requests carry a [`Trail`]. One that gets stuck in such a queue is reported to the kernel that admitted it,
//! which then refuses requests like it. At first, to be alike is to have the same principal, actor, method and argument. If
//! ever new requests of a method arrive all the same, the argument no longer counts, and at last neither does the actor.
//!
//! A client's transaction needs no such guess. Once one has got stuck, the requests of its method go [on trial](crate::crank::txn::overload).

use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use crate::api::origin::{Likeness, Trail};
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::{Fault, KernelId, Request};

/// Some of the messages that wait on the kernel that speaks of them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Queue {
    /// Those for a vat, wherever it is.
    Vat(VatId),
    /// Those for all the vats of a kernel.
    Kernel(KernelId),
    /// Those that a peer has sent to a vat since it was told that the vat is full. It keeps any further ones in its outbox.
    Share(VatId, KernelId),
    /// It counts as full while that vat is paused, so that other kernels can tell their clients why they refuse them.
    Pause(VatId),
}

/// What a kernel says of one of its queues.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Report {
    Full,
    /// Such requests of the receiver's add to it. Those that are alike only in their method go on trial.
    FedBy(Likeness),
    Drained,
}

/// Only a full queue costs any bookkeeping.
///
/// Invariant: every queue in `blamed` is in `told`.
pub(crate) struct Backpressure {
    /// This kernel's full queues, each kernel that knows of one, and that kernel's [share](Queue::Share) of it.
    told: Table<(Queue, KernelId), u64>,
    /// The requests that have been reported, and how many of them each method has.
    blamed: Table<(Queue, Likeness), u64>,
    /// What each kernel, this one too, has reported: its full queues, and then the requests that feed them.
    heard: Table<(Option<Likeness>, KernelId, Queue), ()>,
}

impl Backpressure {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        Ok(Self {
            told: Table::restore(Section::ToldFull, saved)?,
            blamed: Table::restore(Section::Blamed, saved)?,
            heard: Table::restore(Section::HeardFull, saved)?,
        })
    }

    /// Whether no queue is known to be full, here or elsewhere.
    #[inline]
    pub fn is_quiet(&self) -> bool {
        self.told.len() | self.heard.len() == 0
    }

    /// The queues that anyone has been told of.
    pub fn full(&self) -> Vec<Queue> {
        let after = |queue: &Queue| self.told.range((*queue, KernelId(u32::MAX))..).next();
        let first = self.told.first().map(|(queue, _)| *queue);
        std::iter::successors(first, |queue| after(queue).map(|((next, _), _)| *next)).collect()
    }

    /// Notes that a kernel is told of a full queue, and says whether that is news to it.
    pub fn tell(&mut self, queue: Queue, kernel: KernelId) -> bool {
        !self.told.contains(&(queue, kernel)) && self.told.insert((queue, kernel), 0).is_none()
    }

    /// A kernel's share of a vat's backlog, if it has been told that the vat is full.
    #[inline]
    pub fn share(&self, vat: VatId, kernel: KernelId) -> Option<u64> {
        self.told.get(&(Queue::Vat(vat), kernel)).copied()
    }

    #[inline]
    pub fn change_share(&mut self, vat: VatId, kernel: KernelId, change: impl FnOnce(u64) -> u64) {
        if let Some(share) = self.share(vat, kernel) {
            self.told.insert((Queue::Vat(vat), kernel), change(share));
        }
    }

    /// A request has added to a full queue. Returns which requests its kernel is to refuse, unless it has been told.
    /// The argument no longer counts after so many of its method, and the actor after the second number.
    pub fn blame(&mut self, queue: Queue, trail: Trail, widths: [u64; 2]) -> Option<Likeness> {
        if self.blamed.insert((queue, trail.argument), 1).is_some() {
            return None;
        }
        let count = self.blamed.get(&(queue, trail.method)).map_or(1, |count| count + 1);
        self.blamed.insert((queue, trail.method), count);
        Some(match widths.map(|width| count > width) {
            [_, true] => trail.principal,
            [true, _] => trail.actor,
            _ => trail.argument,
        })
    }

    /// Whether a kernel has said that requests of this method are to go on trial because of a queue.
    pub fn has_heard_of_trial(&self, teller: KernelId, queue: Queue, trail: Trail) -> bool {
        self.heard.contains(&(Some(trail.method), teller, queue))
    }

    /// The queues that are still full, and for which any has.
    pub fn causes_of_trial(&self, trail: Trail) -> impl Iterator<Item = Queue> {
        let first = (Some(trail.method), KernelId(0), Queue::Vat(VatId(0)));
        self.heard.range(first..).map_while(move |(it, ())| (it.0 == first.0).then_some(it.2))
    }

    /// A queue has drained. Returns the kernels that must be told.
    pub fn end(&mut self, queue: Queue) -> Vec<KernelId> {
        let told = self.told.range((queue, KernelId(0))..(queue, KernelId(u32::MAX)));
        let kernels = told.map(|((_, kernel), _)| *kernel).collect();
        self.told.remove_if(|(its, _)| *its == queue);
        self.blamed.remove_if(|(its, _)| *its == queue);
        kernels
    }

    pub fn hear(&mut self, teller: KernelId, queue: Queue, report: Report) {
        match report {
            Report::Full => _ = self.heard.insert((None, teller, queue), ()),
            Report::FedBy(likeness) => _ = self.heard.insert((Some(likeness), teller, queue), ()),
            Report::Drained => self.heard.remove_if(|(_, by, its)| (*by, *its) == (teller, queue)),
        }
    }

    #[inline]
    pub fn has_heard(&self, teller: KernelId, queue: Queue) -> bool {
        self.heard.contains(&(None, teller, queue))
    }

    /// What the messages of a request that comes in at this kernel are to carry.
    pub fn trail(&self, kernel: KernelId, request: &Request) -> Option<Trail> {
        (self.heard.len() > 0).then(|| Trail::of(kernel, request))
    }

    /// The queues that a request like this one has fed, and that are still full, with their kernels.
    pub fn blamers(&self, trail: Trail) -> impl Iterator<Item = (KernelId, Queue)> {
        [trail.principal, trail.actor, trail.argument].into_iter().map(Some).flat_map(|likeness| {
            let from = self.heard.range((likeness, KernelId(0), Queue::Vat(VatId(0)))..);
            from.map_while(move |((found, teller, queue), ())| {
                (*found == likeness).then_some((*teller, *queue))
            })
        })
    }
}

impl Part for Backpressure {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.told.checkpoint(delta);
        self.blamed.checkpoint(delta);
        self.heard.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { told, blamed, heard } = self;
        told.list(listing);
        blamed.list(listing);
        heard.list(listing);
    }
}
