//! The vats that get no cranks.

use crank_abi::VatId;
use serde::{Deserialize, Serialize};

use crate::{Time, Vat};

/// Why a vat gets no cranks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pause {
    /// The vat.
    pub vat: Vat,
    /// Since when.
    pub time: Time,
    /// Who paused it. Nobody, if a delivery is held back: then the next release ends the pause.
    pub principal: Option<String>,
    /// Why.
    pub note: String,
    /// The branches of its actors are on the kernels below this number, which have been told to pause them.
    pub branches: u32,
    /// Whether this is a branch, which is paused only because its home is.
    pub is_inherited: bool,
}

/// A vat that gets no cranks, because far too much of what it has sent is still waiting.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParkedVat {
    /// The vat.
    pub vat: VatId,
    /// The backlog that it has made.
    pub sent: u64,
    /// The backlog that waits for it.
    pub waiting: u64,
}
