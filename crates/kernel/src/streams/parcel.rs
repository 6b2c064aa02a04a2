//! What a [stream](crate::streams::stream) carries: frames, wrapped once into parcels.

use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use crate::admission::backpressure::{Queue, Report};
use crate::admission::limits::{Culprits, Limits};
use crate::checkpoint::stored::Stored;
use crate::collections::encoding::{NUMBER_BYTES_MAX, Reader, append, write_within};
use crate::messages::message::{Lane, Letter, Message, Sender};
use crate::messages::txn::{TxnMessage, side_vat};
use crate::{BatchIndex, Border, Fault, KernelId, PACKET_BYTES_MAX, Packet, Pause, Release, Time};

/// One numbered item of a stream.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Frame {
    Message(Message),
    /// News of one of the sender's queues.
    Backpressure(Queue, Report),
    /// Whatever follows may come from this release of the named app.
    Release(String, Release),
    /// An operator has paused the home of this branch, which lives on the receiver.
    Pause(Box<Pause>),
    /// An operator has resumed it.
    Resume(VatId),
    /// The sender's limits, from now on.
    Limits(Box<Limits>),
    /// It says nothing. Its acknowledgement shows that the receiver is up.
    Ping,
    /// The calls whose messages are at the sender's [ceiling](crate::admission::ceilings), from now on.
    Ceiling(Box<Culprits>),
    /// A transaction's message that waits in no lane, and for no room in the window.
    Prompt(Message),
    /// Asks for [a flush](crate::txn::flushes), in this batch of the sender.
    Flush(BatchIndex),
    /// Answers that.
    Flushed(BatchIndex),
    /// Asks whether all that the sender has put in a lane up to this batch has been delivered. There is no answer if not.
    IsLaneEmpty(Lane, BatchIndex),
    /// Answers that.
    LaneIsEmpty(Lane, BatchIndex),
    /// This batch of the sender has published an actor's end.
    Ended(Time, BatchIndex),
    /// Answers that.
    Border(Box<Border>),
}

/// In the first byte of a frame with a short layout. Any other begins with its variant's number.
const IS_SHORT: u8 = 0x40;
const IS_PROMPT: u8 = 1;
/// Which end of its lane is the side vat of its transaction's root, and so is left out.
const IS_FROM_ROOT: u8 = 2;
/// The other end stands for a kernel, and is a short number.
const IS_FOR_KERNEL: u8 = 4;

impl Frame {
    /// Most frames are a transaction's usual messages to or from its root. Those are a byte of flags, the lane's other end, and the letter.
    /// All others are postcard.
    #[inline]
    fn write(&self, bytes: &mut Vec<u8>) {
        let Some((Message { letter, .. }, is_from_root, other)) = self.message().and_then(ends_of)
        else {
            return append(bytes, self);
        };
        let kernel = u32::try_from(side_vat(other).0).ok();
        let flags = IS_SHORT
            | (IS_PROMPT * u8::from(matches!(self, Self::Prompt(_))))
            | (IS_FROM_ROOT * u8::from(is_from_root))
            | (IS_FOR_KERNEL * u8::from(kernel.is_some()));
        write_within(bytes, 1 + 2 * NUMBER_BYTES_MAX + letter.len(), |pen| {
            let pen = match kernel {
                Some(kernel) => pen.byte(flags).number(kernel.into()),
                None => pen.byte(flags).raw(&other.0.to_le_bytes()),
            };
            pen.bytes(letter.unchecked())
        });
    }

    /// Reads the next one, and trusts none of its bytes.
    #[inline]
    pub fn read(rest: &mut Reader<'_>) -> Option<Self> {
        if rest.0.first()? & IS_SHORT == 0 {
            return rest.value();
        }
        let [flags] = rest.fixed()?;
        let other = match flags & IS_FOR_KERNEL {
            0 => VatId(u64::from_le_bytes(rest.fixed()?)),
            _ => side_vat(VatId(rest.value()?)),
        };
        let letter = rest.bytes().ok()?;
        let root = root_in(letter)?;
        let (from, to) = if flags & IS_FROM_ROOT == 0 { (other, root) } else { (root, other) };
        let lane = Lane { to, from: Sender::Vat(from) };
        let message = Message { lane, letter: Stored::new(letter), is_urgent: false };
        Some(if flags & IS_PROMPT == 0 { Self::Message(message) } else { Self::Prompt(message) })
    }

    pub fn len(&self) -> u64 {
        match self {
            Self::Message(message) => message.letter.len() as u64,
            _ => 0,
        }
    }

    pub fn message(&self) -> Option<&Message> {
        if let Self::Message(message) | Self::Prompt(message) = self { Some(message) } else { None }
    }
}

/// The side vat of the root of the transaction whose letter this is.
#[inline(always)]
fn root_in(letter: &[u8]) -> Option<VatId> {
    TxnMessage::root_in(Letter::txn_message(letter)?).map(side_vat)
}

/// For a message that can have the short layout: whether it is from its root, and its lane's other end.
#[inline(always)]
fn ends_of(message: &Message) -> Option<(&Message, bool, VatId)> {
    let root = root_in(message.letter.unchecked()).filter(|_| !message.is_urgent)?;
    let Lane { to, from: Sender::Vat(from) } = message.lane else { return None };
    if from == root {
        Some((message, true, to))
    } else {
        (to == root).then_some((message, false, from))
    }
}

/// Frames that left together. A receiver takes in a whole packet, so acks fall between parcels.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Parcel {
    /// The number of the last of them.
    pub last: u64,
    pub count: u32,
    /// What they take of the window.
    pub letter_bytes: u64,
    pub frames: Stored,
}

impl Parcel {
    /// Takes frames, of which the first has the given number, until they fill a packet. It leaves their bytes at the end of `scratch`.
    pub fn wrap(
        first: u64,
        frames: &mut &[(KernelId, Frame)],
        scratch: &mut Vec<u8>,
    ) -> Result<Self, Fault> {
        let (mut count, mut letter_bytes, start) = (0, 0, scratch.len());
        while scratch.len() - start < PACKET_BYTES_MAX
            && let Some((_, frame)) = frames.split_off_first()
        {
            if let Frame::Message(message) | Frame::Prompt(message) = frame {
                message.letter.check()?;
            }
            frame.write(scratch);
            (count, letter_bytes) = (count + 1, letter_bytes + frame.len());
        }
        let last = first + u64::from(count) - 1;
        Ok(Self { last, count, letter_bytes, frames: Stored::new(&scratch[start..]) })
    }

    /// Its frames with their numbers.
    pub fn open(&self) -> Result<impl Iterator<Item = (u64, Frame)>, Fault> {
        if self.last.checked_add(1).is_none_or(|end| end < self.count.into()) {
            return Err(Fault::Damaged("a parcel has more frames than numbers".into()));
        }
        let mut rest = Reader(self.frames.read()?);
        let next = move |number| (number, Frame::read(&mut rest).expect("its checksum is right"));
        Ok((self.first()..=self.last).map(next))
    }

    pub fn first(&self) -> u64 {
        self.last + 1 - u64::from(self.count)
    }
}

impl Packet {
    /// Its numbered items, each as it is encoded. They end early in a packet that no kernel wrote.
    pub fn frames(&self) -> impl Iterator<Item = (u64, &[u8])> {
        let mut rest = postcard::take_from_bytes::<(u8, u64)>(&self.messages).unwrap_or_default().1;
        (self.first..).take(self.count as usize).map_while(move |number| {
            let after = &mut Reader(rest);
            Frame::read(after)?;
            Some((number, rest.split_off(..rest.len() - after.0.len())?))
        })
    }
}
