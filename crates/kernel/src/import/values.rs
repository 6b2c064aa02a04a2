//! The small values that many kinds of record contain.

use crank_format_5 as old;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::api::fault::decode_own;
use crate::api::origin::{Account, Origin};
use crate::checkpoint::{Saved, Section};
use crate::collections::encoding::encode;
use crate::{
    ActorId, Attempt, BatchIndex, DeliveryId, Fault, KernelId, KeyDigest, Outcome, Pause,
    RequestId, Source, Time, Vat,
};

/// Today's type for a value whose layout has not changed. It is for types with private fields: the compiler cannot check it.
pub(super) fn unchanged<T: DeserializeOwned>(value: &impl Serialize) -> Result<T, Fault> {
    decode_own(encode(&mut Vec::new(), value))
}

/// Adds a record in today's format, for a part that can only be restored to where it stood.
pub(super) fn save(
    saved: &mut Saved,
    section: Section,
    key: &impl Serialize,
    value: &impl Serialize,
) {
    saved.add(encode(&mut Vec::new(), &(section as u8, key)), encode(&mut Vec::new(), value));
}

pub(super) fn origin(
    old::id::Origin { account, is_undo, trail, mark }: old::id::Origin,
) -> Result<Origin, Fault> {
    Ok(Origin { account: account.into(), is_undo, trail: unchanged(&trail)?, mark })
}

impl From<old::id::Account> for Account {
    fn from(old::id::Account { principal, method, actor, request }: old::id::Account) -> Self {
        Self { principal, method, actor, request }
    }
}

impl From<old::id::ActorId> for ActorId {
    fn from(old::id::ActorId { actor_type, id }: old::id::ActorId) -> Self {
        Self::new(actor_type, id)
    }
}

impl From<old::id::Vat> for Vat {
    fn from(old::id::Vat { id, name }: old::id::Vat) -> Self {
        Self { id, name }
    }
}

impl From<old::id::Attempt> for Attempt {
    fn from(old::id::Attempt { batch, position }: old::id::Attempt) -> Self {
        Self { batch: BatchIndex(batch), position }
    }
}

impl From<old::id::RequestId> for RequestId {
    fn from(old::id::RequestId { kernel, batch, key }: old::id::RequestId) -> Self {
        Self { kernel: KernelId(kernel), batch: BatchIndex(batch), key: KeyDigest(key) }
    }
}

impl From<old::id::DeliveryId> for DeliveryId {
    fn from(old::id::DeliveryId { kernel, batch, position }: old::id::DeliveryId) -> Self {
        Self { kernel: KernelId(kernel), batch: BatchIndex(batch), position }
    }
}

impl From<old::id::Source> for Source {
    fn from(source: old::id::Source) -> Self {
        match source {
            old::id::Source::Request(attempt) => Self::Request(attempt.into()),
            old::id::Source::Delivery(delivery) => Self::Delivery(delivery.into()),
        }
    }
}

impl From<old::keys::Outcome> for Outcome {
    fn from(outcome: old::keys::Outcome) -> Self {
        match outcome {
            old::keys::Outcome::Returned(result) => Self::Returned(result),
            old::keys::Outcome::Failed(failure) => Self::Failed(failure),
            old::keys::Outcome::Stalled(failure) => Self::Stalled(failure),
        }
    }
}

impl From<old::admin::Pause> for Pause {
    fn from(pause: old::admin::Pause) -> Self {
        let old::admin::Pause { vat, time, principal, note, branches, is_inherited } = pause;
        Self { vat: vat.into(), time: Time(time), principal, note, branches, is_inherited }
    }
}
