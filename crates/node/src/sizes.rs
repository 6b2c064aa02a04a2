//! How large anything may be on its way through a node.

/// The most that one encoded message between nodes may take. A driver drops a larger one.
pub const FRAME_BYTES_MAX: usize = 64 << 20;
