//! Finding out which calls will never be answered, after a kernel has lost batches.
//!
//! Whoever waits for an answer has one [`Handle`] somewhere: in a message, or with the task that is to answer. A call can
//! be forwarded anywhere, so the lost batches may have taken any handle with them. To wait for ever is wrong, and so is to
//! give up on a call that is only slow, which would be carried out after all. So the kernels count their handles, with
//! Chandy and Lamport's snapshot:
//!
//! 1. A kernel that hears of a roll call notes who waits there and which handles it has, and tells all peers.
//! 2. It also notes the handles that come from each peer until that peer has told it the same.
//! 3. Then it names each handle to the kernel that waits for it. Whoever nobody has named is told that its call stalled.
//!
//! A further loss begins a roll call with a higher number, which replaces this one. No clock has a part in it.

use std::collections::{BTreeMap, BTreeSet};

use crank_abi::{Failure, FailureKind};

use crate::crank::work::Work;
use crate::messages::message::{
    Body, Handle, Lane, Letter, Manner, Message, Sender, Start, Verdict, Waiter,
};
use crate::state::State;
use crate::streams::loss::{Roll, RollCall};
use crate::streams::parcel::Frame;
use crate::{Attempt, Fault, KernelId, Source};

/// How many waiters one frame names.
const WAITERS_PER_FRAME: usize = 1000;

impl State {
    /// Begins this kernel's part.
    pub fn begin_roll_call(&mut self, number: u32, loser: KernelId) -> Result<(), Fault> {
        let mut missing = BTreeMap::new();
        let any_vat = self.mail.slots.vat_on(self.id);
        missing.extend(self.keys.running().map(|key| (Waiter::Client(key), any_vat)));
        missing.extend(self.incidents.open_repairs());
        let mut handles = self.fetches.handles()?;
        for (_, task) in self.tasks.sorted() {
            missing.extend(task.waiters().map(|waiter| (waiter, task.start.lane.to)));
            handles.extend(task.owed());
        }
        for message in self.mail.waiting() {
            handles.extend(handle_in(message)?);
        }
        let peers: BTreeSet<_> = self.peers().collect();
        for &peer in &peers {
            self.mail.streams.send(peer, Frame::Roll(Box::new(Roll::Begun { number, loser })));
        }
        let (unbegun, unfinished, found) = (peers.clone(), peers, BTreeMap::new());
        self.eras.roll_number = number;
        self.eras.roll_call = Some(RollCall { loser, unbegun, unfinished, missing, found });
        self.note_handles(handles);
        Ok(())
    }

    /// Takes what one packet has brought: its messages, if it was listened to, and its part in the roll call.
    pub fn hear_roll_call(
        &mut self,
        (peer, messages, rolls): (KernelId, Vec<Message>, Vec<Roll>),
        at: Attempt,
        work: &mut Work,
    ) -> Result<(), Fault> {
        for message in &messages {
            self.note_handles(handle_in(message)?);
        }
        for roll in rolls {
            let (Roll::Begun { number, .. } | Roll::Found { number, .. }) = roll;
            if let Roll::Begun { loser, .. } = roll
                && number > self.eras.roll_number
            {
                self.call_cancels_off(at, work);
                self.begin_roll_call(number, loser)?;
            }
            let is_current = number == self.eras.roll_number;
            let Some(call) = self.eras.roll_call.as_mut().filter(|_| is_current) else { continue };
            match roll {
                Roll::Begun { .. } => {
                    if call.unbegun.remove(&peer) && call.unbegun.is_empty() {
                        self.name_found();
                    }
                }
                Roll::Found { waiters, is_last, .. } => {
                    waiters.iter().for_each(|waiter| _ = call.missing.remove(waiter));
                    call.unfinished.retain(|&other| other != peer || !is_last);
                }
            }
            let is_over = |it: &mut RollCall| it.unbegun.is_empty() && it.unfinished.is_empty();
            if let Some(call) = self.eras.roll_call.take_if(is_over) {
                self.stall_missing(call, at, work)?;
            }
        }
        Ok(())
    }

    fn note_handles(&mut self, handles: impl IntoIterator<Item = Handle>) {
        let Some(call) = &mut self.eras.roll_call else { return };
        for Handle { vat, waiter } in handles {
            match self.mail.slots.owner(vat) {
                owner if owner == self.id => _ = call.missing.remove(&waiter),
                owner => _ = call.found.entry(owner).or_default().insert(waiter),
            }
        }
    }

    fn name_found(&mut self) {
        let number = self.eras.roll_number;
        for peer in self.peers() {
            let found = self.eras.roll_call.as_mut().and_then(|call| call.found.remove(&peer));
            let found = Vec::from_iter(found.into_iter().flatten());
            let frames = found.chunks(WAITERS_PER_FRAME).map(|some| (some.to_vec(), false));
            for (waiters, is_last) in frames.chain([(Vec::new(), true)]) {
                let roll = Roll::Found { number, waiters, is_last };
                self.mail.streams.send(peer, Frame::Roll(Box::new(roll)));
            }
        }
    }

    fn stall_missing(&mut self, call: RollCall, at: Attempt, work: &mut Work) -> Result<(), Fault> {
        let words =
            format!("kernel {} lost batches, and with them a call or its reply", call.loser);
        let failure = Failure::new(FailureKind::Stalled, words);
        for (waiter, vat) in call.missing {
            // A request that was forwarded has no task to make its incident.
            if let Waiter::Client(key) = waiter {
                self.crank_without_guest(vat, work).list_as_stalled(Some(key), failure.clone())?;
            }
            let body = Body::Reply(waiter, Verdict::Stalled(failure.clone()));
            let letter = Letter { source: Source::Request(at), body };
            let lane = Lane { to: vat, from: Sender::Clock };
            self.mail.post(Message::new(lane, &letter, &mut work.scratch));
        }
        Ok(())
    }
}

pub(crate) fn handle_in(message: &Message) -> Result<Option<Handle>, Fault> {
    Ok(match message.open()?.body {
        Body::Start(Start { manner: Manner::Call(handle), .. }) => Some(handle),
        Body::Reply(waiter, _) => Some(Handle { vat: message.lane.to, waiter }),
        Body::Start(_) | Body::Wake(..) | Body::Cancel(_) => None,
    })
}
