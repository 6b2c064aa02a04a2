//! Events, and calls to the world outside.

use bytes::Bytes;
use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use crate::id::{ActorId, BatchIndex, DeliveryId, Era, Time};
use crate::message::Waiter;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Event {
    pub batch: BatchIndex,
    pub time: Time,
    pub actor: ActorId,
    pub topic: String,
    pub data: Bytes,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Extent {
    pub last: u64,
    pub weight: u64,
    /// The number of the first event of each era that has any.
    pub eras: Vec<(u64, Era)>,
    pub shift: u32,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Fetch {
    pub key: [u8; 16],
    pub delivery: DeliveryId,
    pub opened: BatchIndex,
    pub app: String,
    pub request: Bytes,
    pub may_be_repeat: bool,
    pub vat: VatId,
    pub waiter: Waiter,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Turn {
    pub is_ordinary: bool,
    pub size: u32,
    pub number: u64,
}
