//! The file in which a replica that was outvoted leaves its side of the story.

use bytes::Bytes;
use crank_node::archive::Evidence;

use crate::envelope::{self, Damage, Kind};

/// Its name in the kernel's folder.
pub const FILE: &str = "evidence";

const KIND: Kind = *b"CWEV";

/// The file.
pub fn encode(evidence: &Evidence) -> Bytes {
    envelope::wrap(KIND, evidence)
}

/// The reverse of [`encode`].
pub fn decode(file: &[u8]) -> Result<Evidence, Damage> {
    envelope::unwrap(KIND, file)
}
