//! Learning all the requests that lost batches passed on, where the peers have forgotten some.
//!
//! A [search](crate::streams::search) settles only the requests that have work here. But a request that began and ended in lost
//! batches can come again under its key, and a task that only sleeps may have been cancelled in them. So each peer's history is then
//! asked what the forgotten frames were for, a page at a time and the latest first. The answers become [traces](crate::streams::traces).

use std::collections::BTreeSet;

use crate::KernelId;
use crate::state::State;
use crate::streams::evidence::{ENTRIES_MAX, Sign};
use crate::streams::search::Unnamed;

/// Each frame gives up to two signs, and a page's must fit into one packet.
const PAGE_FRAMES: u64 = 2 * ENTRIES_MAX as u64;

/// A census ends once the kernel has so many traces, which take about 100 MB.
const TRACES_MAX: usize = 1 << 21;

impl State {
    /// Begins the next page, and returns the peers that are to be asked for it.
    pub fn go_on_with_census(&mut self) -> Vec<KernelId> {
        if !self.repeats_need_consent() || self.traces.len() >= TRACES_MAX {
            return Vec::new();
        }
        let evidence = &mut self.eras.evidence;
        let has_more = |peer: &KernelId| !evidence.searched.contains(&Sign::of_census(*peer));
        let peers = Vec::from_iter(evidence.unnamed.keys().copied().filter(has_more));
        evidence.suspects.extend(peers.first().map(|_| Sign::ANY));
        peers
    }

    /// The frames about which a peer's history is being asked, if it is.
    pub fn frames_in_question(&self, peer: KernelId) -> Option<Unnamed> {
        let evidence = &self.eras.evidence;
        let mut frames =
            evidence.unnamed.get(&peer).filter(|_| !evidence.suspects.is_empty())?.0.clone();
        if evidence.suspects.contains(&Sign::ANY) {
            frames.after = start_of_page(&frames);
        }
        Some(frames)
    }

    /// Takes the answer of a peer's history.
    pub fn take_finding(&mut self, peer: KernelId, found: Option<BTreeSet<Sign>>) {
        let evidence = &mut self.eras.evidence;
        let frames = evidence.unnamed.get_mut(&peer);
        let Some((frames, _)) = frames.filter(|_| evidence.suspects.contains(&Sign::ANY)) else {
            return evidence.add_finding(peer, found);
        };
        let mut found = found.unwrap_or_else(|| [Sign::ANY].into());
        let is_whole = !found.remove(&Sign::ANY);
        if is_whole {
            frames.last = start_of_page(frames);
        } else {
            evidence.searched.insert(Sign::of_census(peer));
        }
        evidence.unnamed.retain(|_, (frames, _)| frames.after < frames.last);
        self.traces.note(found, self.head.time);
    }
}

/// The number of the last frame before the latest page of these.
fn start_of_page(frames: &Unnamed) -> u64 {
    frames.last.saturating_sub(PAGE_FRAMES).max(frames.after)
}
