//! What stops a replica.

use serde::Deserialize;

use crate::collections::encoding::decode;
use crate::{Hash, RULES};

/// Something is wrong with this replica, not with any actor. The kernel must not be used again.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    /// A stored value, a record or a batch is not what was written.
    #[error("damaged state: {0}")]
    Damaged(String),
    /// One of the kernel's [files](crate::Files) is missing or damaged. With another copy, it could be restored and go on.
    #[error("the file {0} of its checkpoint is missing or damaged")]
    Unreadable(Hash),
    /// The log has switched to rules that this build does not know.
    #[error("the kernel now runs under rules {0}, and this build knows only {RULES}; upgrade it")]
    UnknownRules(u8),
    /// This machine could not run the guest.
    #[error(transparent)]
    Sandbox(#[from] crank_sandbox::Fault),
}

impl Fault {
    /// Whether the machine only lacked memory, so that a kernel which is loaded again may do better.
    pub fn is_shortage(&self) -> bool {
        matches!(self, Self::Sandbox(crank_sandbox::Fault::Shortage(_)))
    }
}

/// Reads what a kernel wrote itself, so that a failure means damage.
pub(crate) fn decode_own<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Fault> {
    decode(bytes)
        .ok_or_else(|| Fault::Damaged(format!("not a valid {}", std::any::type_name::<T>())))
}
