//! How requests are refused when what they set off piles up some hops later.
//!
//! A request's first crank shows only its first hop. So a kernel whose cranks keep adding to a queue that is over its
//! limit tells all kernels of that *jam*, and again when half of it has gone. Two kinds of request are refused meanwhile.
//!
//! - One that locates an actor behind the jam, and sends to the kernel that has it. It has said where it is going.
//! - One that is like a request that has ended up in the jam. While a kernel knows of any jam, the messages of its new
//!   requests carry a [`Trail`], by which the jammed kernel can tell it so.
//!
//! At first, to be alike is to have the same principal, actor, method and argument. If ever new requests of a method
//! arrive all the same, the argument no longer counts, and at last neither does the actor. So the jam is bounded
//! whatever the app does, and requests that go elsewhere are refused only when nothing else tells them apart.

use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use crate::api::origin::{Likeness, Trail};
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::{Fault, KernelId, Quotas, Request};

/// What the messages that pile up are for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Jam {
    Vat(VatId),
    Kernel(KernelId),
}

/// What a kernel says of one of its jams.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Report {
    Began,
    /// Such requests of the receiver's add to it.
    FedBy(Likeness),
    Ended,
}

/// Invariant: every jam in `feeders` and `counts` is in `own`.
pub(crate) struct Jams {
    /// This kernel's, and whether all kernels still know of each.
    own: Table<Jam, bool>,
    /// The requests that have been reported, and how many of them each method has.
    feeders: Table<(Jam, Likeness), ()>,
    counts: Table<(Jam, Likeness), u64>,
    /// What each kernel, this one too, has reported: its jams, and then the requests that feed them.
    heard: Table<(Option<Likeness>, KernelId, Jam), ()>,
}

impl Jams {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        Ok(Self {
            own: Table::restore(Section::Jams, saved)?,
            feeders: Table::restore(Section::JamFeeders, saved)?,
            counts: Table::restore(Section::JamCounts, saved)?,
            heard: Table::restore(Section::HeardJams, saved)?,
        })
    }

    pub fn own(&self) -> impl Iterator<Item = Jam> {
        self.own.range(..).map(|(jam, _)| *jam)
    }

    /// Notes a jam of this kernel's. Says whether all kernels must be told of it.
    pub fn begin(&mut self, jam: Jam) -> bool {
        let is_news = self.own.get(&jam) != Some(&true);
        if is_news {
            self.own.insert(jam, true);
        }
        is_news
    }

    /// A request has added to a jam that has begun. Returns which requests its kernel is to refuse, unless it has been told.
    pub fn blame(&mut self, jam: Jam, trail: Trail, quotas: &Quotas) -> Option<Likeness> {
        if self.feeders.contains(&(jam, trail.argument)) {
            return None;
        }
        self.feeders.insert((jam, trail.argument), ());
        let count = self.counts.get(&(jam, trail.method)).map_or(1, |count| count + 1);
        self.counts.insert((jam, trail.method), count);
        // As many as a window holds may have been on their way, and would have been refused for where they were going.
        Some(if count > (quotas.kernel_backlog / 2).max(quotas.window_messages) {
            trail.principal
        } else if count > quotas.vat_backlog.min(quotas.kernel_backlog) / 4 {
            trail.actor
        } else {
            trail.argument
        })
    }

    pub fn end(&mut self, jam: Jam) {
        self.own.remove(&jam);
        self.feeders.remove_if(|(its, _)| *its == jam);
        self.counts.remove_if(|(its, _)| *its == jam);
    }

    pub fn hear(&mut self, teller: KernelId, jam: Jam, report: Report) {
        match report {
            Report::Began => _ = self.heard.insert((None, teller, jam), ()),
            Report::FedBy(likeness) => _ = self.heard.insert((Some(likeness), teller, jam), ()),
            Report::Ended => self.heard.remove_if(|(_, by, its)| (*by, *its) == (teller, jam)),
        }
    }

    /// Reports to or from a peer may have been lost. Forgets the peer's, and makes this kernel's again as they come up.
    pub fn forget(&mut self, peer: KernelId) {
        self.heard.remove_if(|(_, teller, _)| *teller == peer);
        self.feeders.remove_if(|_| true);
        self.counts.remove_if(|_| true);
        self.own().collect::<Vec<_>>().into_iter().for_each(|jam| _ = self.own.insert(jam, false));
    }

    pub fn has_heard_of(&self, teller: KernelId, jam: Jam) -> bool {
        self.heard.contains(&(None, teller, jam))
    }

    /// What the messages of a request that comes in at this kernel are to carry.
    pub fn trail(&self, kernel: KernelId, request: &Request) -> Option<Trail> {
        (self.heard.len() > 0).then(|| Trail::of(kernel, request))
    }

    /// Whether a request is like one that has fed a jam which still lasts.
    pub fn suspects(&self, Trail { principal, actor, argument, .. }: Trail) -> bool {
        [principal, actor, argument].into_iter().map(Some).any(|likeness| {
            let mut from = self.heard.range((likeness, KernelId(0), Jam::Vat(VatId(0)))..);
            from.next().is_some_and(|((found, ..), ())| *found == likeness)
        })
    }
}

impl Part for Jams {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.own.checkpoint(delta);
        self.feeders.checkpoint(delta);
        self.counts.checkpoint(delta);
        self.heard.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { own, feeders, counts, heard } = self;
        own.list(listing);
        feeders.list(listing);
        counts.list(listing);
        heard.list(listing);
    }
}
