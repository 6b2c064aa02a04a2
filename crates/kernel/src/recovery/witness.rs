//! Gives a reopened kernel its [evidence](crate::streams::evidence), and chooses what its peers must search for.

use std::collections::BTreeMap;

use crate::messages::message::Body;
use crate::recovery::roll_call::handle_in;
use crate::state::State;
use crate::streams::evidence::{ENTRIES_MAX, Evidence, Sign, Testimony};
use crate::streams::recent::Way;
use crate::{Fault, KernelId, StreamPosition, Time};

impl State {
    /// Answers a reopened kernel whose streams with this one stand as given.
    pub fn testify(&self, peer: KernelId, theirs: StreamPosition) -> Result<Testimony, Fault> {
        let streams = &self.mail.streams;
        let mut missing = streams.recent.missing_from(peer);
        let (mut checksums, mut sent) = (BTreeMap::new(), BTreeMap::new());
        for (number, frame) in streams.recent.frames(peer, Way::In, theirs.acked)?.iter().rev() {
            if *number <= theirs.sent && checksums.len() < ENTRIES_MAX {
                checksums.insert(*number, frame.checksum());
            }
            let undo = Sign::of_undo_in(frame)?.filter(|_| self.repeats_need_consent());
            for sign in Sign::of_frame(frame)?.into_iter().chain(undo) {
                if sent.len() < ENTRIES_MAX {
                    sent.entry(sign).or_insert(*number);
                } else if !sent.contains_key(&sign) && *number > missing.0 {
                    missing = (*number, Time(u64::MAX));
                }
            }
        }

        let mut answered = Vec::new();
        for message in streams.sent_to(peer, theirs.received)? {
            let handle = handle_in(&message)?.filter(|it| self.mail.slots.owner(it.vat) == peer);
            answered.extend(handle.as_ref().map(Sign::of_call));
        }
        let is_whole = answered.len() <= ENTRIES_MAX
            && streams.recent.last_forgotten(peer, Way::Out) <= theirs.received;
        let (sent, answered) = (sent.into_iter().collect(), is_whole.then_some(answered));
        let (skipped, mut lost) = (streams.recent.last_skipped(peer), Vec::new());
        let frames = streams.recent.frames(peer, Way::Out, theirs.received)?;
        for (number, frame) in frames.iter().rev().take(ENTRIES_MAX) {
            lost.push((*number, Sign::of_frame(frame)?));
        }
        Ok(Testimony { checksums, sent, missing, skipped, lost, answered })
    }

    /// The requests of the messages that a peer has not acknowledged.
    pub fn requests_under_way(&self, peer: KernelId) -> Result<Vec<Sign>, Fault> {
        let (streams, mut signs) = (&self.mail.streams, Vec::new());
        for message in streams.sent_to(peer, streams.position_with(peer).acked)? {
            if let Body::Start(start) = message.open()?.body {
                signs.push(Sign::of_request(start.origin.account));
            }
        }
        Ok(signs)
    }

    /// A page of the requests that may reach a reopened kernel again from here, also by way of others that have lost batches.
    pub fn requests_to_expect(&self, after: Option<Sign>) -> Result<Vec<Sign>, Fault> {
        let mut signs = self.eras.repeated.clone();
        for peer in self.peers() {
            signs.extend(self.requests_under_way(peer)?);
        }
        if self.eras.is_reconciling() {
            let mut unknown = Evidence::default();
            unknown.lacks_answers = true;
            let requests = self.requests_in_reach(&unknown, self.head.time)?;
            signs.extend(requests.into_keys().map(Sign::of_request));
        }
        Ok(signs.into_iter().filter(|it| Some(*it) > after).take(ENTRIES_MAX).collect())
    }

    /// Chooses what the histories are to be searched for next, and says whether there is anything.
    pub fn choose_suspects(&mut self) -> Result<bool, Fault> {
        let evidence = &mut self.eras.evidence;
        evidence.searched.append(&mut evidence.suspects);
        // Alarms that fall due from now on would keep the search from ending.
        evidence.unnamed.values_mut().for_each(|it| it.1 = it.1.min(self.head.time));
        let evidence = &self.eras.evidence;
        let Some(until) = evidence.unnamed.values().map(|it| it.1).max() else { return Ok(false) };
        let requests = self.requests_in_reach(evidence, until)?;
        let untraced = requests.iter().filter(|it| !evidence.has_trace_of(*it.0, it.1));
        let signs = untraced.flat_map(|it| Sign::all_of(*it.0, it.1));
        let signs = signs.chain(evidence.expected_and_unsent());
        let suspects = signs.filter(|it| !evidence.searched.contains(it)).take(3 * ENTRIES_MAX);
        self.eras.evidence.suspects = suspects.collect();
        Ok(!self.eras.evidence.suspects.is_empty())
    }
}
