//! Which peers have stopped acknowledging.
//!
//! A kernel that is paused or cut off cannot say that it is [full](super::backpressure). All others would go on admitting
//! requests for it, and on its return it would need longer for those than it was away. So its senders judge it themselves.
//!
//! Only a peer for which much waits is timed, by the batches' own clock.

use serde::{Deserialize, Serialize};

use crate::api::rules::SILENCE_MS;
use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::{Fault, KernelId, Time};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Watch {
    /// The peer has acknowledged up to this frame since then.
    acked: u64,
    since: Time,
    is_silent: bool,
}

pub(crate) struct Silence {
    watches: Table<KernelId, Watch>,
}

impl Silence {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        Ok(Self { watches: Table::restore(Section::Silence, saved)? })
    }

    #[inline]
    pub fn is_silent(&self, peer: KernelId) -> bool {
        self.watches.len() > 0 && self.watches.get(&peer).is_some_and(|watch| watch.is_silent)
    }

    pub fn watched(&self) -> Vec<KernelId> {
        self.watches.range(..).map(|(peer, _)| *peer).collect()
    }

    /// Notes how far a peer has acknowledged or, with nothing, that little waits for it.
    pub fn review(&mut self, peer: KernelId, acked: Option<u64>, now: Time) {
        let before = self.watches.get(&peer).copied();
        let after = acked.map(|acked| {
            let since = before.filter(|it| it.acked == acked).map_or(now, |it| it.since);
            Watch { acked, since, is_silent: now.0.saturating_sub(since.0) >= SILENCE_MS }
        });
        if after != before {
            self.watches.set(&peer, after);
        }
    }
}

impl Part for Silence {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.watches.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        self.watches.list(listing);
    }
}
