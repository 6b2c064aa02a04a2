//! The records that format 6 laid out otherwise. Nearly all that they lose was for a kernel's own forced recovery.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use crank_abi::{Failure, VatId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{LAST_RULES_OF_FORMAT_6, Obstacle};
use crate::admin::incident::{OpenHold, Repair};
use crate::admission::backpressure::{Queue, Report};
use crate::admission::limits::{Culprits, Limits};
use crate::api::fault::decode_own;
use crate::api::origin::{Account, Origin};
use crate::checkpoint::Section;
use crate::checkpoint::stored::Stored;
use crate::collections::encoding::{append, decode, take};
use crate::messages::lineage::Lineage;
use crate::messages::message::Message;
use crate::outside::restores::{Restores, Withholding};
use crate::state::Head;
use crate::streams::parcel::{self, Parcel};
use crate::{
    ActorId, BatchIndex, DeliveryId, Era, Fault, Invocation, KernelId, Pause, Release, RequestId,
    Source, Time,
};

const HEAD: u8 = Section::Head as u8;
const UNACKNOWLEDGED: u8 = 17;
const DEAD_LETTERS: u8 = 19;
const STALLED: u8 = 20;
const ERAS: u8 = 22;
const RECENT_FRAMES: u8 = 35;
const RECENT_MARKS: u8 = 36;
const TRACES: u8 = 64;
const RETRIES: u8 = 122;
const ROWS_IN_HAND: u8 = 142;
const ROWS_IN_HAND_WEIGHTS: u8 = 143;

/// Gives what a record becomes, if anything. The control kernel runs no actor, so its rules do not matter.
pub(super) fn convert(
    key: &[u8],
    value: &[u8],
    is_control: bool,
) -> Result<Result<Option<(Bytes, Bytes)>, Obstacle>, Fault> {
    let value = match key.first().copied().unwrap_or(HEAD) {
        RECENT_FRAMES | RECENT_MARKS | TRACES | ROWS_IN_HAND | ROWS_IN_HAND_WEIGHTS => {
            return Ok(Ok(None));
        }
        RETRIES => Err(Obstacle::RetryUnderWay),
        HEAD => match decode_own::<Head>(value)? {
            mut head if is_control => {
                head.adopted = LAST_RULES_OF_FORMAT_6;
                Ok(encoded(&head))
            }
            head if head.adopted == LAST_RULES_OF_FORMAT_6 => Ok(value.to_vec()),
            _ => Err(Obstacle::EarlierRules),
        },
        ERAS => {
            let key = Bytes::from_static(&[Section::Restores as u8]);
            return Ok(restores(value).map(|it| Some((key, encoded(&it).into()))));
        }
        UNACKNOWLEDGED => frames(decode_own(value)?)?.map(|it| encoded(&it)),
        DEAD_LETTERS | STALLED => Ok(incident(value)?),
        _ => Ok(value.to_vec()),
    };
    Ok(value.map(|value| Some((Bytes::copy_from_slice(key), value.into()))))
}

fn encoded(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    append(&mut bytes, value);
    bytes
}

/// Stands for whatever is there only while a recovery is under way. No such record decodes.
#[derive(Deserialize)]
enum Unfinished {}

type Loss = (Option<BatchIndex>, Range<u64>, Range<u64>);
/// Its batch and time, the peers that it awaits, its gaps, and how much it wrote off.
type Recovery = (BatchIndex, Time, Vec<Unfinished>, Vec<(KernelId, u64, u64, u64)>, u64);
type Signs = Vec<u64>;
type Evidence =
    (Signs, Signs, bool, Era, Vec<Unfinished>, Signs, Signs, Signs, Option<Time>, Vec<Unfinished>);

#[derive(Deserialize)]
struct Eras {
    own: Era,
    _peers: BTreeMap<KernelId, Era>,
    _peer_reopened_in: BatchIndex,
    _recoveries: Vec<Recovery>,
    _ask_at: Option<Unfinished>,
    keys_lost_until: Time,
    mark: u32,
    restored_by: Time,
    _branched: Vec<Unfinished>,
    _orphans: Vec<Unfinished>,
    _evidence: Evidence,
    _doubts: Vec<(Account, [bool; 3])>,
    _losses: Vec<Unfinished>,
    _told: BTreeMap<KernelId, Vec<(u64, Loss)>>,
    _missed: Vec<Unfinished>,
    _spent: Vec<Unfinished>,
    _spent_requests: Signs,
    _repeated: Signs,
    _unacknowledged: BTreeMap<KernelId, u64>,
    _roll_numbers: [u32; 2],
    _roll_call: Option<Unfinished>,
    withholding: Withholding,
}

fn restores(value: &[u8]) -> Result<Restores, Obstacle> {
    let Eras { own: era, keys_lost_until, mark, restored_by, withholding, .. } =
        decode(value).ok_or(Obstacle::RecoveryUnderWay)?;
    Ok(Restores { era, keys_lost_until, mark, restored_by, withholding, ..Restores::default() })
}

#[derive(Deserialize)]
enum Frame {
    Message(Message),
    Backpressure(Queue, Report),
    Loss(Unfinished),
    Release(String, Release),
    Pause(Box<Pause>),
    Resume(VatId),
    NotPaused(Unfinished),
    Limits(Box<Limits>),
    Roll(Unfinished),
    Taken { _time: Time, _taken: Vec<u64> },
    Ping,
    Ceiling(Box<Culprits>),
}

/// A frame that has lost its purpose becomes a ping, so that the others keep their numbers.
fn frames(old: Parcel) -> Result<Result<Parcel, Obstacle>, Fault> {
    let (mut rest, mut bytes) = (&old.frames.read()?[..], Vec::new());
    for _ in 0..old.count {
        let Some((frame, after)) = take(rest) else { return Ok(Err(Obstacle::RecoveryUnderWay)) };
        let frame = match frame {
            Frame::Message(message) => parcel::Frame::Message(message),
            Frame::Backpressure(queue, report) => parcel::Frame::Backpressure(queue, report),
            Frame::Release(app, release) => parcel::Frame::Release(app, release),
            Frame::Pause(pause) => parcel::Frame::Pause(pause),
            Frame::Resume(vat) => parcel::Frame::Resume(vat),
            Frame::Limits(limits) => parcel::Frame::Limits(limits),
            Frame::Ceiling(culprits) => parcel::Frame::Ceiling(culprits),
            Frame::Taken { .. } | Frame::Ping => parcel::Frame::Ping,
            Frame::Loss(never) | Frame::NotPaused(never) | Frame::Roll(never) => match never {},
        };
        append(&mut bytes, &frame);
        rest = after;
    }
    Ok(Ok(Parcel { frames: Stored::new(&bytes[..]), ..old }))
}

/// An incident's fields, up to the two that it has lost.
type IncidentStart = (
    (u64, DeliveryId, Time, Option<Invocation>, Failure),
    (Vec<Invocation>, Vec<Invocation>, bool),
    (Option<ActorId>, Option<RequestId>, Vec<Repair>, Vec<OpenHold>, u64, Origin),
);
/// What a lost message's first run had done, and that run's lineage.
type LostRun =
    (Option<(KernelId, Option<Lineage>, Option<Bytes>, bool, (Source, u64))>, Option<Lineage>);

fn incident(value: &[u8]) -> Result<Vec<u8>, Fault> {
    let lost = skip::<IncidentStart>(value)?;
    Ok([&value[..value.len() - lost.len()], skip::<LostRun>(lost)?].concat())
}

/// What follows a value of this type.
fn skip<T: DeserializeOwned>(bytes: &[u8]) -> Result<&[u8], Fault> {
    let (_, rest) =
        take::<T>(bytes).ok_or_else(|| Fault::Damaged("an incident of format 6".into()))?;
    Ok(rest)
}
