//! Learning all the requests that lost batches passed on, where the peers have forgotten some.
//!
//! A [search](crate::streams::search) settles only the requests that have work here. But a request that began and ended in lost
//! batches can come again under its key, and a task that only sleeps may have been cancelled in them. So each peer's history is then
//! asked what the forgotten frames were for, a page at a time and the latest first. The answers become [traces](crate::streams::traces).
//! The calls among those frames are listed here, since the peer cannot list what it has forgotten.

use std::collections::BTreeSet;

use crate::admin::incident::MAY_STAND;
use crate::crank::work::Work;
use crate::messages::message::Body;
use crate::state::State;
use crate::streams::evidence::{ENTRIES_MAX, Sign};
use crate::streams::search::{Calls, Unnamed};
use crate::{Fault, Incident, KernelId};

/// Each frame gives up to two signs, and a page's must fit into one packet.
const PAGE_FRAMES: u64 = 2 * ENTRIES_MAX as u64;

/// A census ends once the kernel has so many traces, which take about 100 MB.
const TRACES_MAX: usize = 1 << 21;

/// No more calls are asked for once their open incidents take so much. That is about 30,000 small ones.
const LISTED_BYTES_MAX: usize = 16 << 20;
/// What such an incident takes besides its call's argument.
const INCIDENT_BYTES: usize = 512;

impl State {
    /// Begins the next page, and returns the peers that are to be asked for it.
    pub fn go_on_with_census(&mut self) -> Result<Vec<KernelId>, Fault> {
        if !self.repeats_need_consent() || self.traces.len() >= TRACES_MAX {
            return Ok(Vec::new());
        }
        let listed = self.forgotten_calls().filter_map(|it| it.invocation.as_ref());
        let bytes: usize = listed.map(|it| INCIDENT_BYTES + it.argument.len()).sum();
        let wants_calls = self.head.rules()?.lists_forgotten_calls && bytes < LISTED_BYTES_MAX;
        let evidence = &mut self.eras.evidence;
        let has_more = |peer: &KernelId| !evidence.searched.contains(&Sign::of_census(*peer));
        let peers = Vec::from_iter(evidence.unnamed.keys().copied().filter(has_more));
        evidence.suspects.extend(peers.first().map(|_| Sign::ANY));
        evidence.suspects.extend(peers.first().filter(|_| wants_calls).map(|_| Sign::CALLS));
        Ok(peers)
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

    /// Takes the answer of a peer's history, which has left out the frames up to `after`.
    pub fn take_finding(&mut self, peer: KernelId, found: Option<BTreeSet<Sign>>, after: u64) {
        let evidence = &mut self.eras.evidence;
        let frames = evidence.unnamed.get_mut(&peer);
        let Some((frames, _)) = frames.filter(|_| evidence.suspects.contains(&Sign::ANY)) else {
            return evidence.add_finding(peer, found);
        };
        let mut found = found.unwrap_or_else(|| [Sign::ANY].into());
        let is_whole = !found.remove(&Sign::ANY);
        found.remove(&Sign::CALLS);
        if is_whole {
            frames.last = start_of_page(frames).max(after.min(frames.last.saturating_sub(1)));
        } else {
            evidence.searched.insert(Sign::of_census(peer));
        }
        evidence.unnamed.retain(|_, (frames, _)| frames.after < frames.last);
        self.traces.note(found, self.head.time);
    }

    /// Lists those of a history's calls that lost batches made. A further reopening asks for them again.
    pub fn list_forgotten(
        &mut self,
        peer: KernelId,
        calls: &Calls,
        work: &mut Work,
    ) -> Result<(), Fault> {
        let orphaned =
            self.eras.losses.get(&peer).map(|it| it.orphaned.clone()).unwrap_or_default();
        let listed = BTreeSet::from_iter(self.forgotten_calls().map(|it| it.lineage));
        for (_, message) in calls.by_number.iter().filter(|it| orphaned.contains(it.0)) {
            if let Body::Start(start) = message.open()?.body
                && !listed.contains(&start.lineage)
            {
                let words = format!(
                    "{MAY_STAND} on kernel {peer}, but this kernel lost the batches that sent it, and \
                     what they did; only that kernel's history says what became of it"
                );
                let incident = self.notice_of(message, &start, words, work)?;
                self.incidents.add_stalled(incident);
            }
        }
        Ok(())
    }

    fn forgotten_calls(&self) -> impl Iterator<Item = &Incident> {
        self.incidents.all_stalled().filter(|it| it.is_notice(MAY_STAND))
    }
}

/// The number of the last frame before the latest page of these.
fn start_of_page(frames: &Unnamed) -> u64 {
    frames.last.saturating_sub(PAGE_FRAMES).max(frames.after)
}
