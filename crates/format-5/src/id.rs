//! The names of things.

use crank_abi::VatId;
use serde::{Deserialize, Serialize};

pub type KernelId = u32;
pub type BatchIndex = u64;
pub type Time = u64;
pub type Era = u32;
pub type TaskId = u64;
pub type Hash = [u8; 32];
pub type KeyDigest = [u8; 16];
pub type ModuleTag = [u8; 8];
pub type Lineage = [u8; 8];
pub type Stamp = [u8; 4];
pub type Owner = u64;
pub type Due = (Time, u64);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ActorId {
    pub actor_type: String,
    pub id: String,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Vat {
    pub id: VatId,
    pub name: String,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Attempt {
    pub batch: BatchIndex,
    pub position: u32,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct RequestId {
    pub kernel: KernelId,
    pub batch: BatchIndex,
    pub key: KeyDigest,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct DeliveryId {
    pub kernel: KernelId,
    pub batch: BatchIndex,
    pub position: u64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Source {
    Request(Attempt),
    Delivery(DeliveryId),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Account {
    pub principal: [u8; 4],
    pub method: [u8; 2],
    pub actor: [u8; 2],
    pub request: [u8; 4],
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Origin {
    pub account: Account,
    pub is_undo: bool,
    pub trail: Option<Trail>,
    pub mark: u32,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Trail {
    pub kernel: KernelId,
    pub method: [u8; 4],
    pub principal: [u8; 4],
    pub actor: [u8; 4],
    pub argument: [u8; 4],
}
