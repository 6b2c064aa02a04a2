//! The public keys that an auditor trusts. They must reach it by another way than the history does.

use std::collections::BTreeSet;

use crank_kernel::Members;
use crank_node::NodeId;
use crank_storage::{PublicKey, Signature};
use serde::{Deserialize, Serialize};

use crate::index::text;

/// Whose word counts, and how many it takes.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Keyring {
    /// How many replicas a kernel has, at least. A history names its own members, so without this one
    /// stolen key could sign for a group of one.
    pub replicas: usize,
    /// Every key that a node has had. One that was stolen is to be taken out.
    pub keys: BTreeSet<NodeKey>,
}

/// One key of one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeKey {
    /// The node.
    pub node: NodeId,
    /// Its public key.
    #[serde(with = "text")]
    pub key: PublicKey,
}

impl Keyring {
    /// Whether a signature claims to be made with one of these keys.
    pub(crate) fn knows(&self, signature: &Signature) -> bool {
        self.keys.contains(&NodeKey { node: signature.node, key: signature.key })
    }

    /// Whether these nodes speak for a group. A kernel that has never had a leader names no members.
    pub(crate) fn is_majority(&self, signers: &BTreeSet<NodeId>, members: &Members) -> bool {
        signers.len() > self.replicas / 2
            && (members.voters.is_empty() || members.is_quorum(|node| signers.contains(&node)))
    }
}
