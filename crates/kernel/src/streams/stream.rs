//! The numbered, acknowledged channels to and from other kernels.
//!
//! A frame gets its number as it enters the window. At the end of the batch a peer's frames are
//! encoded, once, into a parcel, which is kept until it is acknowledged. The receiver takes only the
//! next number. Nothing here has a timer: sending again is the node's job.

use std::collections::VecDeque;
use std::mem;

use bytes::Bytes;
use crank_abi::Caller;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::api::id::InVat;
use crate::api::per_kernel::PerKernel;
use crate::api::rules::FORMAT;
use crate::api::slots::Slots;
use crate::checkpoint::changes::{Changes, Register, Tracked};
use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::collections::encoding::{Reader, encode};
use crate::collections::prefetch::prefetch;
use crate::messages::cancel::Cancel;
use crate::messages::message::{Body, Letter, Manner, Message, Start, Waiter};
use crate::messages::needs::Needs;
use crate::messages::txn::wire::{first_callee, resumed_by};
use crate::messages::txn::{TxnMessage, side_vat};
use crate::streams::parcel::{Frame, Parcel};
use crate::{Era, Fault, KernelId, PACKET_BYTES_MAX, Packet, Quotas, StreamPosition};

/// More than a message takes in a packet besides its letter.
const FRAME_HEAD_BYTES: u64 = 32;

/// The frames of a packet, which are mostly one or two.
type Frames = SmallVec<[Frame; 2]>;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Position {
    sent: u64,
    acked: u64,
    received: u64,
    unacknowledged_bytes: u64,
}

/// What the batch under way owes a peer.
#[derive(Default)]
struct Owed {
    /// How many frames were numbered.
    frames: u64,
    ack: bool,
    /// The highest number that the peer is known to have sent.
    heard_of: u64,
}

/// Both directions between this kernel and one other.
///
/// Invariant: between batches nothing is owed, and `parcels` are those that end after `acked`.
struct Stream {
    position: Register<KernelId, Position>,
    parcels: VecDeque<Tracked<Parcel>>,
    owed: Option<Owed>,
}

pub(crate) struct Streams {
    id: KernelId,
    slots: Slots,
    streams: PerKernel<Stream>,
    /// A window bounds the parcels, so they can stay young until a checkpoint.
    parcels: Changes<(KernelId, u64), Parcel>,
    /// The peers to which the batch under way owes something, and the frames that it has numbered.
    creditors: Vec<KernelId>,
    outgoing: Vec<(KernelId, Frame)>,
    /// Derived: the frames that are sent and not acknowledged, on all streams.
    unacknowledged: u64,
}

impl Stream {
    fn new(peer: KernelId, saved: Option<Position>) -> Self {
        let position = Register::new(Section::Streams, peer, saved);
        Self { position, parcels: VecDeque::new(), owed: None }
    }
}

impl Streams {
    pub fn restore(id: KernelId, slots: Slots, saved: &mut Saved) -> Result<Self, Fault> {
        let damaged = || Fault::Damaged("a stream leads to no kernel of this cluster".into());
        let positions = saved.take::<KernelId, Position>(Section::Streams)?;
        let unacknowledged = positions.values().map(|at| at.sent.saturating_sub(at.acked)).sum();
        let mut streams = PerKernel::new(slots.kernels);
        for (peer, position) in positions {
            streams.is_kernel(peer).then_some(()).ok_or_else(damaged)?;
            streams.get_or_insert_with(peer, || Stream::new(peer, Some(position)));
        }
        for ((peer, _), parcel) in saved.take::<(KernelId, u64), Parcel>(Section::Unacknowledged)? {
            streams.is_kernel(peer).then_some(()).ok_or_else(damaged)?;
            let stream = streams.get_or_insert_with(peer, || Stream::new(peer, None));
            stream.parcels.push_back(Tracked::saved(parcel));
        }
        let (parcels, creditors, outgoing) =
            (Changes::new(Section::Unacknowledged), vec![], vec![]);
        Ok(Self { id, slots, streams, parcels, creditors, outgoing, unacknowledged })
    }

    /// Fetches the streams that these packets came on. A batch of many messages will send on most others.
    pub fn prefetch<'a>(&self, packets: impl Iterator<Item = &'a Packet>, messages: usize) {
        if self.streams.kernels() <= 4 * messages {
            return self.streams.iter().for_each(|(_, stream)| prefetch(stream));
        }
        packets.filter_map(|packet| self.streams.get(packet.from)).for_each(prefetch);
    }

    /// Then the first few of the parcels that their acks will drop.
    pub fn prefetch_acknowledged<'a>(&self, packets: impl Iterator<Item = &'a Packet> + Clone) {
        let parcels = |packet: &Packet| {
            let stream = self.streams.get(packet.from);
            let acked = stream.map_or(0, |it| packet.ack.saturating_sub(it.position.acked).min(3));
            stream.into_iter().flat_map(|it| &it.parcels).take(acked as usize)
        };
        packets.clone().flat_map(parcels).for_each(prefetch);
        packets.flat_map(parcels).for_each(|parcel| parcel.frames.prefetch());
    }

    /// Whether the stream to a peer has filled less than one `share`th of its window.
    pub fn has_room(&self, peer: KernelId, quotas: &Quotas, share: u64) -> bool {
        let position = self.position(peer);
        position.sent - position.acked < quotas.window_messages.div_ceil(share)
            && position.unacknowledged_bytes < quotas.window_bytes.div_ceil(share)
    }

    /// Numbers a frame. It leaves at the end of the batch.
    pub fn send(&mut self, peer: KernelId, frame: Frame) {
        let position = &mut self.stream(peer).position;
        position.sent += 1;
        position.unacknowledged_bytes += frame.len();
        self.unacknowledged += 1;
        self.owed(peer).frames += 1;
        if self.outgoing.capacity() == 0 {
            self.outgoing.reserve(64);
        }
        self.outgoing.push((peer, frame));
    }

    /// Takes in a packet's ack, and returns those of its frames that come next. A packet that no
    /// kernel of this cluster could have written is ignored, as if it had been lost.
    pub fn receive(&mut self, packet: &Packet, needs: &mut Needs) -> Option<Frames> {
        let peer = packet.from;
        let Position { sent, received, .. } = self.position(peer);
        let addressed = packet.to == self.id && peer != self.id && self.streams.is_kernel(peer);
        let last = packet.first.checked_add(packet.count.into())?.saturating_sub(1);
        let owed = self.streams.get(peer).and_then(|stream| stream.owed.as_ref());
        let has_left = sent - owed.map_or(0, |owed| owed.frames);
        if !addressed || packet.ack > has_left || (packet.first == 0 && packet.count > 0) {
            return None;
        }
        let mut frames = Frames::new();
        if packet.first <= received + 1 && received < last {
            self.unpack(packet, received + 1 - packet.first, &mut frames, needs)?;
            self.stream(peer).position.received = last;
        }
        self.acknowledge(peer, packet.ack);
        let owed = self.owed(peer);
        owed.ack |= packet.count > 0 || packet.probe;
        owed.heard_of = owed.heard_of.max(last);
        Some(frames)
    }

    /// The packets that end a batch.
    pub fn flush(&mut self) -> Result<Vec<Packet>, Fault> {
        let bytes: u64 =
            self.outgoing.iter().map(|(_, frame)| frame.len() + FRAME_HEAD_BYTES).sum();
        let scratch = &mut Vec::with_capacity((bytes as usize).min(PACKET_BYTES_MAX + 1024));
        self.outgoing.sort_by_key(|(peer, _)| *peer);
        let (mut creditors, outgoing) =
            (mem::take(&mut self.creditors), mem::take(&mut self.outgoing));
        creditors.sort_unstable();
        let (mut frames, mut packets) = (&outgoing[..], Vec::with_capacity(creditors.len()));
        for peer in creditors {
            let stream = self.stream(peer);
            let (owed, position) =
                (stream.owed.take().expect("it is a creditor"), *stream.position);
            let gap = owed.heard_of > position.received;
            let first = packets.len();
            let mut due = frames.split_off(..owed.frames as usize).expect("they were counted");
            if due.is_empty() && (owed.ack || gap) {
                packets.push(self.packet(peer, position.sent + 1, 0, Bytes::new()));
            }
            while !due.is_empty() {
                let next = position.sent + 1 - due.len() as u64;
                encode(scratch, &(FORMAT, self.slots.epoch));
                let parcel = Parcel::wrap(next, &mut due, scratch)?;
                packets.push(self.packet(
                    peer,
                    next,
                    parcel.count,
                    Bytes::copy_from_slice(scratch),
                ));
                self.stream(peer).parcels.push_back(Tracked::young(parcel));
            }
            if gap {
                packets[first].resend = true;
            }
        }
        Ok(packets)
    }

    /// The unacknowledged frames after the given number, in as few packets as will hold them.
    pub fn pack(&self, peer: KernelId, after: u64) -> Result<Vec<Packet>, Fault> {
        let mut parcels =
            self.parcels_to(peer).map(|parcel| &**parcel).filter(|it| it.last > after).peekable();
        let mut packets = Vec::new();
        while let Some(first) = parcels.next() {
            let (mut load, mut bytes) = (vec![first], first.frames.len());
            while let Some(next) = parcels.next_if(|it| bytes + it.frames.len() <= PACKET_BYTES_MAX)
            {
                bytes += next.frames.len();
                load.push(next);
            }
            packets.push(self.packet_of(peer, &load)?);
        }
        Ok(packets)
    }

    /// The messages that a peer has not acknowledged, with their numbers.
    pub fn unacknowledged_messages(&self, peer: KernelId) -> Result<Vec<(u64, Message)>, Fault> {
        let message = |(number, frame): (_, Frame)| Some((number, frame.message()?.clone()));
        Ok(self.unacknowledged_frames(peer)?.into_iter().filter_map(message).collect())
    }

    pub fn unacknowledged_frames(&self, peer: KernelId) -> Result<Vec<(u64, Frame)>, Fault> {
        let mut frames = Vec::new();
        self.parcels_to(peer).try_for_each(|it| it.open().map(|own| frames.extend(own)))?;
        Ok(frames)
    }

    pub fn positions(&self) -> Vec<StreamPosition> {
        self.used().collect()
    }

    /// The streams on which anything was ever sent or received.
    pub fn used(&self) -> impl Iterator<Item = StreamPosition> {
        let positions = self.streams.iter().map(|(peer, stream)| {
            let Position { sent, acked, received, .. } = *stream.position;
            StreamPosition { peer, sent, acked, received }
        });
        positions.filter(|position| position.sent > 0 || position.received > 0)
    }

    /// Those of them on which the batch under way may have sent or received anything.
    pub fn moved(&self) -> impl Iterator<Item = StreamPosition> {
        let positions = self.creditors.iter().map(|peer| self.position_with(*peer));
        positions.filter(|position| position.sent > 0 || position.received > 0)
    }

    pub fn position_with(&self, peer: KernelId) -> StreamPosition {
        let Position { sent, acked, received, .. } = self.position(peer);
        StreamPosition { peer, sent, acked, received }
    }

    pub fn unacknowledged(&self) -> u64 {
        self.unacknowledged
    }

    pub fn unacknowledged_by(&self, peer: KernelId) -> u64 {
        let position = self.position(peer);
        position.sent - position.acked
    }

    fn position(&self, peer: KernelId) -> Position {
        self.streams.get(peer).map(|stream| *stream.position).unwrap_or_default()
    }

    fn parcels_to(&self, peer: KernelId) -> impl Iterator<Item = &Tracked<Parcel>> {
        self.streams.get(peer).into_iter().flat_map(|stream| &stream.parcels)
    }

    fn stream(&mut self, peer: KernelId) -> &mut Stream {
        self.streams.get_or_insert_with(peer, || Stream::new(peer, None))
    }

    fn owed(&mut self, peer: KernelId) -> &mut Owed {
        let stream = self.streams.get_or_insert_with(peer, || Stream::new(peer, None));
        stream.owed.get_or_insert_with(|| {
            self.creditors.reserve(if self.creditors.is_empty() { 64 } else { 1 });
            self.creditors.push(peer);
            Owed::default()
        })
    }

    fn acknowledge(&mut self, peer: KernelId, ack: u64) {
        let Stream { position, parcels, .. } =
            self.streams.get_or_insert_with(peer, || Stream::new(peer, None));
        if ack <= position.acked {
            return;
        }
        self.unacknowledged -= ack - mem::replace(&mut position.acked, ack);
        while let Some(parcel) = parcels.pop_front_if(|parcel| parcel.last <= ack) {
            position.unacknowledged_bytes -= parcel.letter_bytes;
            self.parcels.remove(&(peer, parcel.last), parcel);
        }
    }

    /// Its era, batch, hash and cut are filled in as it leaves the kernel.
    pub fn packet(&self, to: KernelId, first: u64, count: u32, messages: Bytes) -> Packet {
        let (from, ack) = (self.id, self.position(to).received);
        let (era, batch, cut) = <(Era, _, _)>::default();
        Packet {
            from,
            to,
            era,
            batch,
            hash: 0,
            cut,
            ack,
            first,
            count,
            messages,
            probe: false,
            resend: false,
        }
    }

    /// A packet of one or more parcels that follow each other.
    fn packet_of(&self, to: KernelId, parcels: &[&Parcel]) -> Result<Packet, Fault> {
        let scratch = &mut Vec::new();
        encode(scratch, &(FORMAT, self.slots.epoch));
        for parcel in parcels {
            scratch.extend_from_slice(parcel.frames.read()?);
        }
        let first = parcels[0].first();
        let count = parcels.iter().map(|parcel| parcel.count).sum();
        Ok(self.packet(to, first, count, Bytes::copy_from_slice(scratch)))
    }

    /// Reads and checks all of a packet's frames, and keeps those after the first so many.
    fn unpack(
        &self,
        packet: &Packet,
        repeated: u64,
        frames: &mut Frames,
        needs: &mut Needs,
    ) -> Option<()> {
        let rest = &mut Reader(&packet.messages);
        let header = rest.value::<(u8, u64)>()?;
        for number in 0..u64::from(packet.count) {
            let frame = Frame::read(rest)?;
            self.may_come_from(packet.from, &frame, needs).then_some(())?;
            if number >= repeated {
                frames.push(frame);
            }
        }
        (header == (FORMAT, self.slots.epoch) && rest.0.is_empty()).then_some(())
    }

    fn may_come_from(&self, peer: KernelId, frame: &Frame, needs: &mut Needs) -> bool {
        let message = match frame {
            Frame::Limits(_) | Frame::Flush(_) | Frame::Flushed(_) => return true,
            Frame::Backpressure(..) | Frame::Ping | Frame::Ceiling(_) => return true,
            Frame::Ended(..) | Frame::Border(_) => return true,
            Frame::Pause(pause) => return self.slots.owner(pause.vat.id) == self.id,
            Frame::IsLaneEmpty(lane, _) => return self.slots.owner(lane.to) == self.id,
            Frame::LaneIsEmpty(lane, _) => return self.slots.owner(lane.to) == peer,
            Frame::Resume(vat) => return self.slots.owner(*vat) == self.id,
            Frame::Release(app, _) => return app.len() <= crate::NAME_BYTES_MAX,
            Frame::Message(message) | Frame::Prompt(message) => message,
        };
        let (vat, letter) = (message.lane.to, message.letter.unchecked());
        if message.lane.from.kernel(self.slots) != Some(peer) || self.slots.owner(vat) != self.id {
            return false;
        }
        if let Frame::Prompt(_) = frame {
            let bytes = Letter::txn_message(letter);
            bytes.and_then(resumed_by).into_iter().for_each(|txn| needs.note_transaction(txn));
            return bytes.is_some_and(TxnMessage::is_prompt_in);
        }
        if let Some(bytes) = Letter::txn_message(letter) {
            resumed_by(bytes).into_iter().for_each(|txn| needs.note_transaction(txn));
            first_callee(bytes)
                .into_iter()
                .for_each(|callee| needs.note_actor(side_vat(vat), callee));
            return true;
        }
        if let Some(start) = &Start::read(letter) {
            needs.note_actor(vat, start.envelope.to);
            return matches!(start.caller, Caller::Actor(_))
                && matches!(
                    start.manner,
                    Manner::Call(_) | Manner::OneWay | Manner::BranchTimer(_)
                );
        }
        match &Letter::read(letter) {
            Some(Letter { body: Body::Reply(Waiter::Task(task, _), _), .. }) => {
                needs.note_task(InVat(*task, vat))
            }
            Some(Letter { body: Body::Reply(..) | Body::Cancel(Cancel::Step(..)), .. }) => {}
            _ => return false,
        }
        true
    }
}

impl Part for Streams {
    fn checkpoint(&mut self, delta: &mut Delta) {
        for (peer, stream) in self.streams.iter_mut() {
            stream.position.checkpoint(delta);
            for parcel in stream.parcels.iter_mut().rev().take_while(|parcel| parcel.is_young()) {
                self.parcels.adopt((peer, parcel.last), parcel);
            }
        }
        self.parcels.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        // `parcels` is the list of changes. The id and the slots are those of the mail.
        let Self { id: _, slots: _, streams, parcels: _, creditors, outgoing, unacknowledged } =
            self;
        for (peer, Stream { position, parcels, owed }) in streams.iter() {
            position.list(listing);
            for parcel in parcels {
                listing.push(Section::Unacknowledged, &(peer, parcel.last), &**parcel);
            }
            // A stream that was never used has no records, and must be like none.
            if owed.is_some() {
                listing.unsaved("Stream::owed", || peer);
            }
        }
        listing.unsaved("Streams::outgoing", || (creditors, outgoing));
        listing.unsaved("Streams::unacknowledged", || unacknowledged);
    }
}
