//! What a leader's batches say of its group's memory.

use crank_kernel::{Members, Memory};

use super::lead::Lead;
use crate::context::Context;

impl Lead {
    /// Growth stops as soon as one live member is short, since every replica holds the whole state. But one follower
    /// that is full, perhaps for a reason of its own, does not stop all requests while the others make a majority.
    pub(super) fn memory(&self, cx: &Context, members: &Members) -> Memory {
        let is_at = |node, level| match node == cx.config.me {
            true => cx.memory >= level,
            false => self.has(cx, node, |follower| follower.said.memory >= level),
        };
        if cx.memory == Memory::Full || !members.is_quorum(|node| !is_at(node, Memory::Full)) {
            Memory::Full
        } else if members.all().any(|node| is_at(node, Memory::Short)) {
            Memory::Short
        } else {
            Memory::Enough
        }
    }
}
