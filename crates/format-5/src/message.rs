//! Messages, and the streams that carry them between kernels.

use crank_abi::{CallId, Caller, Envelope, Failure, TimerId, VatId};
use serde::{Deserialize, Serialize};

use crate::admin::{Pause, Release};
use crate::id::{
    Account, Attempt, KernelId, KeyDigest, Lineage, ModuleTag, Origin, Source, Stamp, TaskId, Time,
};
use crate::keys::Claim;
use crate::recovery::{Loss, Progress, Roll};

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Message<'a> {
    pub to: VatId,
    pub from: Sender,
    /// An encoded [`Letter`].
    #[serde(with = "serde_bytes")]
    pub letter: &'a [u8],
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Sender {
    Client(u64),
    Vat(VatId),
    Clock,
    Kernel,
}

#[derive(Debug, Deserialize)]
pub struct Letter<'a> {
    pub source: Source,
    #[serde(borrow)]
    pub body: Body<'a>,
}

#[derive(Debug, Deserialize)]
pub enum Body<'a> {
    Start(#[serde(borrow)] Start<'a>),
    Reply(Waiter, #[serde(borrow)] Verdict<'a>),
    Wake(TaskId, CallId),
}

#[derive(Debug, Deserialize)]
pub struct Start<'a> {
    #[serde(borrow)]
    pub caller: Caller<'a>,
    #[serde(borrow)]
    pub envelope: Envelope<'a>,
    pub manner: Manner,
    pub lineage: Lineage,
    pub after_effects: bool,
    pub written_for: ModuleTag,
    pub origin: Origin,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Manner {
    Request(Attempt, Claim, Time),
    Call(Handle),
    OneWay,
    Timer(TimerId, u64),
    BranchTimer(u64),
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Handle {
    pub vat: VatId,
    pub waiter: Waiter,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Waiter {
    Client(KeyDigest),
    Task(TaskId, CallId, Stamp),
    Repair(u64, u32, Stamp),
    /// A task that has an undo for a one-way message. Only its kernel heard how that ended.
    Receipt(TaskId, CallId, Stamp),
}

#[derive(Debug, Deserialize)]
pub enum Verdict<'a> {
    Returned { result: &'a [u8], effects: bool, account: Account },
    Failed(Failure),
    Stalled(Failure),
    FailedAtOnce(Failure, Lineage),
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Position {
    pub sent: u64,
    pub acked: u64,
    pub received: u64,
    pub unacknowledged_bytes: u64,
}

#[derive(Debug, Deserialize)]
pub struct Parcel<'a> {
    pub last: u64,
    pub count: u32,
    pub letter_bytes: u64,
    /// Encoded [`Frame`]s, end to end.
    pub frames: &'a [u8],
}

#[derive(Debug, Deserialize)]
pub enum Frame<'a> {
    Message(#[serde(borrow)] Message<'a>),
    Load(VatId, Load),
    Loss(Loss),
    Release(String, Release),
    Pause(Pause),
    Resume(VatId),
    NotPaused(VatId),
    Limits(Box<Limits>),
    Roll(Roll),
    Taken(Progress),
    Jam(Jam, Report),
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Load {
    Clear,
    Busy,
    Full,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Limits {
    pub result_bytes: Option<u64>,
    pub refused: Culprits,
    pub stopped: Culprits,
    pub backlogged: [Culprits; 2],
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Culprits {
    pub methods: Vec<([u8; 4], [u8; 2])>,
    pub targets: Vec<Account>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Jam {
    Vat(VatId),
    Kernel(KernelId),
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Report {
    Began,
    FedBy([u8; 4]),
    Ended,
}
