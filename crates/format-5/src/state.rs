//! Where a kernel stands, its modules, and the names of its actors' values.

use crank_abi::{Address, CallId, Slot, TimerId};
use serde::{Deserialize, Serialize};

use crate::id::{Account, BatchIndex, Hash, TaskId, Time};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Head {
    pub adopted: u8,
    pub batch: BatchIndex,
    pub hash: Hash,
    pub time: Time,
    pub deliveries: u64,
    pub epoch: u64,
    pub number: u64,
    pub favour: Option<Favour>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Favour {
    pub account: Account,
    pub since: Time,
    pub waiting: Option<(Waker, Time)>,
    pub is_wanted: bool,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Waker {
    Timer(TimerId),
    Call(TaskId, CallId),
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Career {
    pub release: u64,
    pub time: Time,
    pub offered: Option<Time>,
}

/// An actor's slot in two bytes, its type after its length, and its id.
#[derive(Debug, Clone, Copy, Deserialize)]
pub struct ActorName<'a>(&'a [u8]);

/// A map's name after its length, and a key.
#[derive(Debug, Clone, Copy, Deserialize)]
pub struct RowName<'a>(&'a [u8]);

#[derive(Debug, Clone, Copy, Deserialize)]
pub enum Place<'a> {
    Root,
    Row(#[serde(borrow)] RowName<'a>),
    Timer(TimerId),
}

impl<'a> ActorName<'a> {
    pub fn parts(self) -> Option<(Slot, Address<'a>)> {
        let (slot, names) = self.0.split_first_chunk()?;
        let (actor_type, id) = split_name(names)?;
        Some((
            Slot(u16::from_be_bytes(*slot)),
            Address { actor_type, id: str::from_utf8(id).ok()? },
        ))
    }
}

impl<'a> RowName<'a> {
    pub fn map_and_key(self) -> Option<(&'a str, &'a [u8])> {
        split_name(self.0)
    }
}

fn split_name(bytes: &[u8]) -> Option<(&str, &[u8])> {
    let (length, rest) = bytes.split_first()?;
    let (name, rest) = rest.split_at_checked(usize::from(*length))?;
    Some((str::from_utf8(name).ok()?, rest))
}
