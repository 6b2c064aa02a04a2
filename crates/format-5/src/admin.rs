//! Incidents, and what operators have done.

use std::collections::BTreeMap;

use bytes::Bytes;
use crank_abi::{Failure, VatId};
use serde::{Deserialize, Serialize};

use crate::id::{
    ActorId, Attempt, BatchIndex, DeliveryId, Era, Hash, Lineage, ModuleTag, Origin, Owner,
    RequestId, Stamp, Time, Vat,
};
use crate::keys::Outcome;
use crate::recovery::FirstRun;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Incident {
    pub number: u64,
    pub delivery: DeliveryId,
    pub time: Time,
    pub invocation: Option<Invocation>,
    pub failure: Failure,
    pub undos: Vec<Invocation>,
    pub failed_undos: Vec<Invocation>,
    pub sender: Option<ActorId>,
    pub request: Option<RequestId>,
    pub repairs: Vec<Repair>,
    /// Each one's name, and its row.
    pub holds: Vec<(String, Bytes)>,
    pub dropped: u64,
    pub origin: Origin,
    pub first_run: Option<FirstRun>,
    pub lost_run: Option<Lineage>,
    pub has_delivery: bool,
    pub is_timer: bool,
    pub lineage: Lineage,
    pub attempts: BTreeMap<u64, u64>,
    pub owner: Owner,
    pub vat: VatId,
    pub written_for: ModuleTag,
    pub undos_written_for: Vec<ModuleTag>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Invocation {
    pub actor: ActorId,
    pub method: String,
    pub argument: Bytes,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Repair {
    pub principal: String,
    pub invocation: Invocation,
    pub outcome: Option<Outcome>,
    pub stamp: Stamp,
    pub command: Hash,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Pause {
    pub vat: Vat,
    pub time: Time,
    pub principal: Option<String>,
    pub note: String,
    pub branches: u32,
    pub is_inherited: bool,
}

/// In a command, each is optional.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Quotas<N = u64> {
    pub vat_backlog: N,
    pub kernel_backlog: N,
    pub runaway_backlog: N,
    pub window_messages: N,
    pub window_bytes: N,
    pub result_bytes: N,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Release {
    pub module: Hash,
    pub number: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LogbookEntry {
    pub attempt: Attempt,
    pub time: Time,
    pub principal: String,
    pub note: String,
    pub command: Command,
    pub decision: Option<Decision>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Decision {
    pub owner: Owner,
    pub request: RequestId,
    pub batch: BatchIndex,
    pub hash: Hash,
    pub outcome: Outcome,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Command {
    Install {
        module: Bytes,
    },
    Activate {
        module: Hash,
    },
    Follow(Release),
    Pause(Vat),
    Resume(Vat),
    SetQuotas(Quotas<Option<u64>>),
    LimitVat(Vat, Option<u64>),
    Resolve {
        incident: u64,
        key: u64,
        remedy: Remedy,
    },
    AdoptRules {
        rules: u8,
    },
    Reopen {
        era: Era,
    },
    /// The version that it starts from, and the key, version and content of each value.
    Revise(u64, Vec<(Bytes, u64, Bytes)>),
    Restored {
        mark: u32,
    },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Remedy {
    Retry,
    Call(Invocation),
    Decide(Outcome),
    Discard,
}
