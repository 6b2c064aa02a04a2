//! A write to the registry, which holds the cluster map.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// What takes the registry from one version to a later one.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// The version that it starts from. An empty registry is at 0.
    pub after: u64,
    /// The values that have been written since.
    pub values: Vec<Versioned>,
}

/// One value in the registry.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versioned {
    /// Its name.
    pub key: Bytes,
    /// The version that wrote it.
    pub version: u64,
    /// Its content.
    pub value: Bytes,
}
