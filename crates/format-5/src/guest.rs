//! Where version 3 of the guest ABI differs from the next.

use crank_abi::{Cause, Envelope, Map, Method, Migration, Scene, Vats};
use serde::{Deserialize, Serialize};

/// The version of the ABI.
pub const VERSION: u8 = 3;

/// The asks whose first byte is below this have kept their numbers and layouts.
pub const KEPT_ASKS: u8 = 24;

/// The others, once [`KEPT_ASKS`] is taken from their first byte. Only the escrow library made them.
#[derive(Debug, Deserialize)]
pub enum LibraryAsk<'a> {
    /// Answer: how many kernels there are.
    Kernels,
    Interlude,
    Revert(#[serde(borrow)] Envelope<'a>),
    /// Answer: a new name for a hold, of 32 hex digits. The first 16 are the task's number.
    Name,
    Total(&'a str),
    Totals(u32),
}

#[derive(Debug, Serialize)]
pub enum Entry<'a> {
    Describe,
    Deliver {
        scene: Scene<'a>,
        cause: Cause<'a>,
    },
    Migrate {
        actor_type: &'a str,
        migration: u32,
        #[serde(with = "serde_bytes")]
        value: &'a [u8],
        direction: Direction<'a>,
    },
}

#[derive(Debug, Serialize)]
pub enum Direction<'a> {
    Up {
        #[serde(with = "serde_bytes")]
        replaced: Option<&'a [u8]>,
    },
    Down,
}

#[derive(Debug, Deserialize)]
pub struct Manifest {
    pub name: String,
    pub version: String,
    pub types: Vec<ActorType>,
}

/// One that has an [escrow](crate::escrow) lists its method, its view and its maps.
#[derive(Debug, Deserialize)]
pub struct ActorType {
    pub name: String,
    pub docs: String,
    pub vats: Vats,
    pub beside: Option<String>,
    pub state_schema: String,
    pub methods: Vec<Method>,
    pub maps: Vec<Map>,
    pub migrations: Vec<Migration>,
    pub retired: Vec<String>,
}
