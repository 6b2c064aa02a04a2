//! The numbered, acknowledged channels to and from other kernels.
//!
//! A frame gets its number as it enters the window, and is kept until it is acknowledged. The
//! receiver takes only the next number. Nothing here has a timer: sending again is the node's job.

use std::collections::BTreeMap;
use std::mem;

use crank_abi::{Caller, VatId};
use serde::{Deserialize, Serialize};

use crate::checkpoint::{Delta, Listing, Part, Saved, Section};
use crate::congestion::Load;
use crate::encoding::append;
use crate::message::{Body, Manner, Message, Sender, Start};
use crate::slots::Slots;
use crate::table::Table;
use crate::{Fault, KernelId, PACKET_BYTES_MAX, Packet, Quotas, RULES, StreamPosition};

/// One numbered item of a stream.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Frame {
    Message(Message),
    /// News of one of the sender's vats.
    Load(VatId, Load),
}

impl Frame {
    fn len(&self) -> u64 {
        match self {
            Self::Message(message) => message.letter.len() as u64,
            Self::Load(..) => 0,
        }
    }
}

/// Invariant: `unacknowledged` holds exactly the frames after `acked` and up to `sent`.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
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

pub(crate) struct Streams {
    id: KernelId,
    slots: Slots,
    positions: Table<KernelId, Position>,
    unacknowledged: Table<(KernelId, u64), Frame>,
    /// Empty between batches.
    owed: BTreeMap<KernelId, Owed>,
}

impl Streams {
    pub fn restore(id: KernelId, slots: Slots, saved: &mut Saved) -> Result<Self, Fault> {
        Ok(Self {
            id,
            slots,
            positions: Table::restore(Section::Streams, saved)?,
            unacknowledged: Table::restore(Section::Unacknowledged, saved)?,
            owed: BTreeMap::new(),
        })
    }

    /// Whether the stream to a peer has filled less than one `share`th of its window.
    pub fn has_room(&self, peer: KernelId, quotas: &Quotas, share: u64) -> bool {
        let position = self.position(peer);
        position.sent - position.acked < quotas.window_messages.div_ceil(share)
            && position.unacknowledged_bytes < quotas.window_bytes.div_ceil(share)
    }

    /// Numbers a frame. It leaves at the end of the batch.
    pub fn send(&mut self, peer: KernelId, frame: Frame) {
        let mut position = self.position(peer);
        position.sent += 1;
        position.unacknowledged_bytes += frame.len();
        self.unacknowledged.insert((peer, position.sent), frame);
        self.positions.insert(peer, position);
        self.owed.entry(peer).or_default().frames += 1;
    }

    /// Takes in a packet's ack, and returns those of its frames that come next. A packet that no
    /// kernel of this cluster could have written is ignored, as if it had been lost.
    pub fn receive(&mut self, packet: &Packet) -> Option<Vec<Frame>> {
        let peer = packet.from;
        let mut position = self.position(peer);
        let addressed = packet.to == self.id && peer != self.id && peer.0 < self.slots.kernels;
        let last = packet.first.checked_add(packet.count.into())?.saturating_sub(1);
        let has_left = position.sent - self.owed.get(&peer).map_or(0, |owed| owed.frames);
        if !addressed || packet.ack > has_left || (packet.first == 0 && packet.count > 0) {
            return None;
        }
        let is_next = packet.first <= position.received + 1 && position.received < last;
        let mut frames = Vec::new();
        if is_next {
            frames = self.unpack(packet)?;
            frames.drain(..(position.received + 1 - packet.first) as usize);
            position.received = last;
        }
        if is_next || packet.ack > position.acked {
            for number in position.acked + 1..=packet.ack {
                let frame = self.unacknowledged.remove(&(peer, number));
                position.unacknowledged_bytes -= frame.expect("kept until acknowledged").len();
            }
            position.acked = position.acked.max(packet.ack);
            self.positions.insert(peer, position);
        }
        let owed = self.owed.entry(peer).or_default();
        owed.ack |= packet.count > 0 || packet.probe;
        owed.heard_of = owed.heard_of.max(last);
        Some(frames)
    }

    /// The packets that end a batch.
    pub fn flush(&mut self) -> Result<Vec<Packet>, Fault> {
        let mut packets = Vec::new();
        for (peer, owed) in mem::take(&mut self.owed) {
            let position = self.position(peer);
            let gap = owed.heard_of > position.received;
            let first = packets.len();
            if owed.frames > 0 {
                packets.extend(self.pack(peer, position.sent - owed.frames)?);
            } else if owed.ack || gap {
                packets.push(self.empty_packet(peer, position.sent + 1));
            }
            if gap {
                packets[first].resend = true;
            }
        }
        Ok(packets)
    }

    /// The unacknowledged frames after the given number.
    pub fn pack(&self, peer: KernelId, after: u64) -> Result<Vec<Packet>, Fault> {
        let frames = (peer, after.saturating_add(1))..=(peer, u64::MAX);
        let mut frames = self.unacknowledged.range(frames).peekable();
        let mut packets = Vec::new();
        while let Some(&(&(_, first), _)) = frames.peek() {
            let (mut bytes, mut count) = (Vec::with_capacity(512), 0);
            append(&mut bytes, &(RULES, self.slots.epoch));
            while let Some((_, frame)) = frames.next_if(|_| bytes.len() < PACKET_BYTES_MAX) {
                if let Frame::Message(message) = frame {
                    message.letter.check()?;
                }
                append(&mut bytes, frame);
                count += 1;
            }
            packets.push(Packet {
                count,
                messages: bytes.into(),
                ..self.empty_packet(peer, first)
            });
        }
        Ok(packets)
    }

    pub fn positions(&self) -> Vec<StreamPosition> {
        let describe = |(&peer, &Position { sent, acked, received, .. })| StreamPosition {
            peer,
            sent,
            acked,
            received,
        };
        self.positions.range(..).map(describe).collect()
    }

    pub fn unacknowledged(&self) -> u64 {
        self.unacknowledged.len() as u64
    }

    pub fn unacknowledged_by(&self, peer: KernelId) -> u64 {
        let position = self.position(peer);
        position.sent - position.acked
    }

    fn position(&self, peer: KernelId) -> Position {
        self.positions.get(&peer).copied().unwrap_or_default()
    }

    fn empty_packet(&self, to: KernelId, first: u64) -> Packet {
        let (from, ack, messages) = (self.id, self.position(to).received, bytes::Bytes::new());
        Packet { from, to, ack, first, count: 0, messages, probe: false, resend: false }
    }

    fn unpack(&self, packet: &Packet) -> Option<Vec<Frame>> {
        let (header, mut rest) = postcard::take_from_bytes::<(u8, u64)>(&packet.messages).ok()?;
        let mut frames = Vec::with_capacity(rest.len().min(packet.count as usize).min(4096));
        while !rest.is_empty() {
            let frame;
            (frame, rest) = postcard::take_from_bytes(rest).ok()?;
            frames.push(self.may_come_from(packet.from, &frame).then_some(frame)?);
        }
        let whole = header == (RULES, self.slots.epoch) && frames.len() == packet.count as usize;
        whole.then_some(frames)
    }

    fn may_come_from(&self, peer: KernelId, frame: &Frame) -> bool {
        let message = match frame {
            Frame::Load(vat, _) => return self.slots.owner(*vat) == peer,
            Frame::Message(message) => message,
        };
        matches!(message.lane.from, Sender::Vat(from) if self.slots.owner(from) == peer)
            && self.slots.owner(message.lane.to) == self.id
            && matches!(
                message.open().map(|letter| letter.body),
                Ok(Body::Reply(..)
                    | Body::Start(Start {
                        caller: Caller::Actor(_),
                        manner: Manner::Call(_) | Manner::OneWay,
                        ..
                    }))
            )
    }
}

impl Part for Streams {
    fn checkpoint(&mut self, delta: &mut Delta) {
        self.positions.checkpoint(delta);
        self.unacknowledged.checkpoint(delta);
    }

    fn list(&self, listing: &mut Listing) {
        self.positions.list(listing);
        self.unacknowledged.list(listing);
    }
}
