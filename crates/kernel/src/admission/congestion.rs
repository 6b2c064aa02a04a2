//! What kernels tell each other about vats that cannot keep up.
//!
//! The news travels as frames of the stream, so it is logged, ordered and never lost. There are two
//! levels, because a busy vat must close the door on every kernel, but may hold back only the
//! traffic that is swamping it: others' settlements are halfway through, and need their turn.

use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use crate::checkpoint::table::Table;
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::{Fault, KernelId};

/// How a vat stands, as told to one peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Load {
    /// It has caught up.
    Clear,
    /// It is over its backlog limit: admit no request that feeds it.
    Busy,
    /// It is busy, and your share still grows: keep what you have for it in your outbox.
    Full,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Warning {
    load: Load,
    /// By how much the peer's share of the backlog has grown since it was first warned.
    grown: u64,
}

pub(crate) struct Congestion {
    /// What peers were told of our vats. Only a busy vat costs any bookkeeping.
    warnings: Table<(VatId, KernelId), Warning>,
    /// What we were told, and by whom.
    busy: Table<(VatId, KernelId), ()>,
}

impl Congestion {
    pub fn restore(saved: &mut Saved) -> Result<Self, Fault> {
        let warnings = Table::restore(Section::Warnings, saved)?;
        Ok(Self { warnings, busy: Table::restore(Section::BusyVats, saved)? })
    }

    /// A peer's message has raised a vat's backlog, and its share by `growth`, unless that is not to count.
    /// Returns what to tell that peer.
    pub fn arrived(
        &mut self,
        vat: VatId,
        peer: KernelId,
        growth: Option<u64>,
        (backlog, limit): (u64, u64),
    ) -> Option<Load> {
        let before = self.warnings.get(&(vat, peer)).copied();
        let after = match before {
            None if backlog < limit => return None,
            None => Warning { load: Load::Busy, grown: 0 },
            Some(Warning { load, grown }) => {
                let grown = grown + growth?;
                Warning { load: if grown >= limit / 2 { Load::Full } else { load }, grown }
            }
        };
        self.warnings.insert((vat, peer), after);
        (before.map(|warning| warning.load) != Some(after.load)).then_some(after.load)
    }

    /// A message from the given kernel has been delivered. Returns what to tell whom.
    pub fn delivered(
        &mut self,
        vat: VatId,
        from: KernelId,
        weight: u64,
        (backlog, limit): (u64, u64),
    ) -> Vec<(KernelId, Load)> {
        if self.warnings.len() == 0 {
            return Vec::new();
        }
        if backlog <= limit / 2 {
            let warned = self.warnings.range((vat, KernelId(0))..=(vat, KernelId(u32::MAX)));
            let news: Vec<_> = warned.map(|((_, peer), _)| (*peer, Load::Clear)).collect();
            for (peer, _) in &news {
                self.warnings.remove(&(vat, *peer));
            }
            return news;
        }
        let Some(&before) = self.warnings.get(&(vat, from)) else { return Vec::new() };
        let grown = before.grown.saturating_sub(weight);
        let load = if grown <= limit / 4 { Load::Busy } else { before.load };
        self.warnings.insert((vat, from), Warning { load, grown });
        (load != before.load).then_some((from, load)).into_iter().collect()
    }

    /// Starts every peer's share of a vat's backlog anew. Returns those that were keeping messages for it.
    pub fn hold_back_nobody(&mut self, vat: VatId) -> Vec<KernelId> {
        let warned = self.warnings.range((vat, KernelId(0))..=(vat, KernelId(u32::MAX)));
        let mut peers: Vec<_> = warned.map(|((_, peer), _)| *peer).collect();
        peers.retain(|peer| {
            let before = self.warnings.insert((vat, *peer), Warning { load: Load::Busy, grown: 0 });
            before.is_some_and(|before| before.load == Load::Full)
        });
        peers
    }

    /// A peer has told us of a vat.
    pub fn heard(&mut self, vat: VatId, peer: KernelId, load: Load) {
        self.busy.set(&(vat, peer), (load != Load::Clear).then_some(()));
    }

    /// The vats that were busy when a peer last told us of them.
    pub fn busy(&self, peer: KernelId) -> Vec<VatId> {
        let told = self.busy.range(..).map(|(key, ())| *key);
        told.filter(|(_, teller)| *teller == peer).map(|(vat, _)| vat).collect()
    }

    /// One of our vats is busy, whatever a peer has sent it. Says whether that is news to the peer.
    pub fn warn(&mut self, vat: VatId, peer: KernelId) -> bool {
        let is_news = !self.warnings.contains(&(vat, peer));
        if is_news {
            self.warnings.insert((vat, peer), Warning { load: Load::Busy, grown: 0 });
        }
        is_news
    }

    /// Whether a vat was busy when a peer last told us of it.
    pub fn is_busy(&self, vat: VatId, peer: KernelId) -> bool {
        self.busy.contains(&(vat, peer))
    }
}

impl Part for Congestion {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.warnings.checkpoint(delta);
        self.busy.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        let Self { warnings, busy } = self;
        warnings.list(listing);
        busy.list(listing);
    }
}
