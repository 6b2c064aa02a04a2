//! What a [stream](crate::streams::stream) carries: frames, wrapped once into parcels.

use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use crate::admission::backpressure::{Queue, Report};
use crate::admission::limits::{Culprits, Limits};
use crate::checkpoint::stored::Stored;
use crate::collections::encoding::{append, take};
use crate::messages::message::{Lane, Message};
use crate::{BatchIndex, Fault, KernelId, PACKET_BYTES_MAX, Packet, Pause, Release};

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
}

impl Frame {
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
            append(scratch, frame);
            (count, letter_bytes) = (count + 1, letter_bytes + frame.len());
        }
        let last = first + u64::from(count) - 1;
        Ok(Self { last, count, letter_bytes, frames: Stored::new(&scratch[start..]) })
    }

    /// Its frames with their numbers.
    pub fn open(&self) -> Result<impl Iterator<Item = (u64, Frame)>, Fault> {
        let mut rest = &self.frames.read()?[..];
        Ok((self.first()..=self.last).map(move |number| {
            let frame;
            (frame, rest) = take(rest).expect("its checksum is right");
            (number, frame)
        }))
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
            let (_, after) = postcard::take_from_bytes::<Frame>(rest).ok()?;
            Some((number, rest.split_off(..rest.len() - after.len())?))
        })
    }
}
