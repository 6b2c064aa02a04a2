//! A handler between its cranks.

use std::ops::Range;

use crank_abi::{CallId, Failure};
use serde::Deserialize;

use crate::id::{Due, Hash, Lineage, ModuleTag, Origin, Stamp, TaskId};
use crate::message::{Handle, Message};
use crate::state::{ActorName, RowName};

#[derive(Debug, Deserialize)]
pub struct Task<'a> {
    pub id: TaskId,
    #[serde(borrow)]
    pub start: Message<'a>,
    pub origin: Origin,
    pub phase: Phase<'a>,
    pub handle: Option<Handle>,
    pub answered: bool,
    pub calls: Vec<OpenCall>,
    pub next_call: u32,
    pub lineage: Lineage,
    pub offspring: [u64; 3],
    /// Each is an encoded [`EarlyReply`].
    pub early: Vec<&'a [u8]>,
    pub undos: Undos<'a>,
    pub taken: Taken<'a>,
    /// Whether it has changed anything, itself or through its calls.
    pub effects: bool,
    /// Whether it has ever taken a hold.
    pub has_named: bool,
}

pub type EarlyReply<'a> = (CallId, Result<&'a [u8], Failure>);

#[derive(Debug, Deserialize)]
pub enum Phase<'a> {
    New,
    Waiting { module: Hash, image: &'a [u8], actor: ActorName<'a> },
    Draining(Failure),
    Undoing(Failure, Vec<u32>),
    Done,
}

#[derive(Debug, Clone, Copy, Deserialize)]
pub struct OpenCall {
    pub id: CallId,
    pub stamp: Stamp,
    pub wait: Wait,
    pub alarm: Option<Due>,
    pub to: Receiver,
    pub covered: bool,
    pub party: CallId,
    /// Whether it may have ended in lost batches, and whether it may have timed out there.
    pub past: (bool, bool),
}

#[derive(Debug, Clone, Copy, Deserialize)]
pub enum Wait {
    Sleep,
    Reply,
    LateReply,
    Receipt,
}

#[derive(Debug, Clone, Copy, Deserialize)]
pub enum Receiver {
    Actor(u64),
    Own,
    Outside,
}

#[derive(Debug, Deserialize)]
pub struct Undos<'a> {
    #[serde(borrow)]
    pub list: Vec<Undo<'a>>,
    /// The calls that have returned with effects that no undo covers yet.
    pub just_returned: Vec<(CallId, Receiver)>,
    pub just_idle: Vec<Receiver>,
    pub guessed: Vec<CallId>,
    /// Whether there is an effect that can no longer be covered.
    pub is_beyond_undo: bool,
    pub must_have_effects: Vec<CallId>,
    pub is_in_doubt: bool,
    pub has_spare: bool,
}

/// A call to any actor, in the name of the task's own.
#[derive(Debug, Deserialize)]
pub struct Undo<'a> {
    /// An encoded [`Envelope`](crank_abi::Envelope).
    pub message: &'a [u8],
    pub written_for: ModuleTag,
    pub to: Receiver,
    pub condition: Condition,
    pub sends: Range<u32>,
}

#[derive(Debug, Clone, Copy, Deserialize)]
pub enum Condition {
    None,
    EffectOf(CallId),
    NextCommit,
    Retry,
}

/// What a task of an older version has done with rows of a newer shape.
#[derive(Debug, Deserialize)]
pub struct Taken<'a> {
    /// Those that it has removed, whole, in case it puts them back.
    #[serde(borrow)]
    pub rows: Vec<(RowName<'a>, &'a [u8])>,
    pub bytes: usize,
    pub added: Vec<(&'a str, &'a [u8])>,
    pub read: Vec<&'a str>,
    pub out: Vec<RowName<'a>>,
    pub overwritten: Overwritten<'a>,
    pub has_outlet: bool,
}

#[derive(Debug, Deserialize)]
pub struct Overwritten<'a> {
    pub left: Vec<((u64, u64), u32)>,
    #[serde(borrow)]
    pub rows: Vec<(&'a str, &'a [u8])>,
    pub came: Vec<(u64, u64)>,
    pub bytes: usize,
}
