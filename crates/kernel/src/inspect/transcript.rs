//! What a chain hash is the hash of.
//!
//! Every replica writes these bytes in order to hash them, and they wait at the gate with the rest of
//! the batch's outputs. So a replica that is outvoted has, at no cost, an exact account of what it did:
//! the first byte that differs from a replay's lies in the first crank that went wrong.

use bytes::Bytes;
use crank_abi::{Failure, VatId};
use serde::de::DeserializeOwned;

use crate::actors::shape::bare;
use crate::actors::{ActorName, Place};
use crate::api::id::Due;
use crate::checkpoint::chain::Link;
use crate::checkpoint::stored::Stored;
use crate::{Hash, Time, Transcript};

/// One thing that a transcript says of a crank. Messages and tasks are there by their checksums.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Step {
    /// It stored a row of a map or, with no row, its root value. No value is a removal.
    Wrote { row: Option<(String, Bytes)>, value: Option<Bytes> },
    /// It set or cancelled a timer.
    Timer { set: bool },
    /// It set an alarm or, with no checksum, cancelled one.
    Alarm { due: Time, checksum: Option<u64> },
    /// It sent a message.
    Sent { to: VatId, checksum: u64 },
    /// Its handler waits.
    Waits,
    /// A handler that waits, its own or an earlier one of its turn, was saved as this image.
    Saved { checksum: u64 },
    /// It was rolled back.
    Failed(Failure),
    /// It ended, having delivered this message at this cost.
    Ended { vat: VatId, checksum: u64, fuel: u64 },
}

impl Transcript {
    /// The batch's chain hash.
    pub fn hash(&self) -> Hash {
        Hash::of(&self.0)
    }

    /// The steps of the crank that begins at an offset. They end early if no crank does.
    pub fn steps(&self, at: usize) -> Vec<Step> {
        let (mut rest, mut steps) = (self.0.get(at..).unwrap_or_default(), Vec::new());
        while !matches!(steps.last(), Some(Step::Ended { .. }))
            && let Some(step) = Step::read(&mut rest)
        {
            steps.push(step);
        }
        steps
    }
}

impl Step {
    fn read(rest: &mut &[u8]) -> Option<Self> {
        let link = *rest.split_off_first()?;
        let is = |expected: Link| link == expected as u8;
        Some(if is(Link::Write) {
            let (_, place, value): (Option<ActorName>, Place, Option<Stored>) = take(rest)?;
            let value = value.and_then(|value| Some(bare(value.read().ok()?)));
            match place {
                Place::Timer(_) => Self::Timer { set: value.is_some() },
                place => Self::Wrote { row: crate::crank::trace::row_of(&place), value },
            }
        } else if is(Link::Alarm) {
            let ((due, _), checksum): (Due, _) = take(rest)?;
            Self::Alarm { due, checksum }
        } else if is(Link::Message) {
            Self::Sent { to: take(rest)?, checksum: u64::from_le_bytes(take(rest)?) }
        } else if is(Link::Task) {
            Self::Waits
        } else if is(Link::Image) {
            Self::Saved { checksum: u64::from_le_bytes(take(rest)?) }
        } else if is(Link::Failure) {
            Self::Failed(take(rest)?)
        } else if is(Link::Crank) {
            let (vat, checksum, fuel) = take(rest)?;
            Self::Ended { vat, checksum: u64::from_le_bytes(checksum), fuel }
        } else {
            return None;
        })
    }
}

fn take<T: DeserializeOwned>(rest: &mut &[u8]) -> Option<T> {
    let value;
    (value, *rest) = postcard::take_from_bytes(rest).ok()?;
    Some(value)
}
