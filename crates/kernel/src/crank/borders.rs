//! Finds the [borders](crate::Border) of this kernel's ends with its peers.

use crate::collections::encoding::append;
use crate::state::State;
use crate::streams::parcel::Frame;
use crate::{Batch, BatchIndex, Border, Event, EventLog, Input, KernelId, Time};

impl State {
    /// Tells all peers of a batch that has published an end. A recovery [dates](crate::Backdate) its ends itself.
    #[cold]
    pub fn announce_ends(&mut self, batch: &Batch) {
        if batch.inputs.iter().any(|it| matches!(it, Input::Recovery(_))) {
            return;
        }
        let frame = Frame::Ended(self.feed_time(), self.head.batch);
        // A peer with no room is far behind or down, so its answer would say nothing about its clock.
        self.peers().for_each(|peer| self.mail.send_if_room(peer, frame.clone()));
    }

    /// Answers a peer that has done so.
    pub fn hear_of_ends(&mut self, peer: KernelId, ended: (Time, BatchIndex)) {
        if !self.restores.is_redoing {
            let heard = (self.feed_time(), self.head.batch);
            self.mail.streams.send(peer, Frame::Border(Box::new(Border { ended, heard })));
        }
    }

    /// Publishes a peer's answer, unless its time lies after the end, and not after the present.
    pub fn take_border(&self, peer: KernelId, border: &Border, events: &mut EventLog) {
        let do_clocks_agree = border.ended.0 < border.heard.0 && border.heard.0 <= self.feed_time();
        if !do_clocks_agree && !self.restores.is_redoing {
            let mut data = Vec::new();
            append(&mut data, border);
            events.add_end((Event::NO_CRANK, None), Border::name(peer).address(), &data);
        }
    }
}
