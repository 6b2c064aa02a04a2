//! What nodes say to each other.

use serde::{Deserialize, Serialize};

/// One message about one kernel. Drivers encode and carry it without looking inside.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Message {}

impl Message {
    /// Whether it belongs on the connection for bulk transfer, where it delays nothing urgent.
    pub fn is_bulk(&self) -> bool {
        false
    }
}
