//! What a kernel says of its apps and modules.

use crank_abi::Manifest;
use serde::{Deserialize, Serialize};

use crate::{Hash, Release, Time};

/// A module that a kernel keeps.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// Its app.
    pub app: String,
    /// What its author calls it.
    pub version: String,
    /// Its latest release, whose number is 0 if it has had none.
    pub release: Release,
    /// When that was, or else when it was installed.
    pub time: Time,
    /// Whether no install came before that release here. Kernel 0 is sent the install of every deploy.
    pub is_rollback: bool,
    /// Why it is kept.
    pub role: Role,
    /// How many tasks wait on it.
    pub tasks: u64,
}

/// Why a module is kept. Of several reasons, the first is given.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// New deliveries start on it.
    Active,
    /// It was active before, so a rollback needs it.
    Previous,
    /// Actors may have state, or messages may be in flight, that no later module knows.
    Converter,
    /// It is installed, and waits for its release.
    Installed,
    /// Tasks that began on it have yet to end.
    Draining,
}

/// A deployed app.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct App {
    /// The hash of its `.wasm` file.
    pub module: Hash,
    /// What it says about itself.
    pub manifest: Manifest,
    /// The same of each of its other releases that has a type which this one lacks. Such actors outlive a rollback.
    pub others: Vec<Manifest>,
}
