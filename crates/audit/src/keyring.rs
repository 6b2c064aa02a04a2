//! The public keys that an auditor trusts. They must reach it by another way than the history does.
//!
//! So must the word on who holds each kernel, since a forger can name any members whose keys it has.

use std::collections::BTreeSet;

use crank_kernel::{KernelId, Members, Time};
use crank_node::NodeId;
use crank_storage::{PublicKey, Signature};
use serde::{Deserialize, Serialize};

use crate::index::text;

/// Whose word counts, and how many it takes.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Keyring {
    /// How many replicas a kernel has, at least. A history names its own members, so without this one
    /// stolen key could sign for a group of one.
    pub replicas: usize,
    /// Every key that a node has had. One that was stolen is to be taken out.
    pub keys: BTreeSet<NodeKey>,
    /// Every group that the auditor has seen hold a kernel.
    #[serde(default)]
    pub groups: BTreeSet<Holders>,
    /// The keys whose nodes the auditor has since seen with another, as after a restore or on a new disk.
    #[serde(default)]
    pub replaced: BTreeSet<ReplacedKey>,
}

/// A key that its node no longer has.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReplacedKey {
    #[serde(flatten)]
    key: NodeKey,
    /// When the auditor saw its successor. It cannot sign for an export that is as late as this.
    until_ms: u64,
}

/// The nodes that held a kernel.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holders {
    /// The kernel.
    pub kernel: KernelId,
    /// Its voters.
    pub nodes: BTreeSet<NodeId>,
    /// A version of the cluster map that had them.
    pub version: u64,
    /// When the auditor saw another version. They cannot sign for an export that is as late as this.
    pub until_ms: Option<u64>,
}

/// The groups that may sign for one kernel: those that the auditor has seen, and those that they handed it to.
pub(crate) struct Succession(BTreeSet<Holders>);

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
    /// Notes who holds the kernels now. Those that were noted before can sign only for earlier exports.
    pub fn note(&mut self, present: BTreeSet<Holders>, now: Time) {
        let end = |it: Holders| Holders { until_ms: it.until_ms.or(Some(now.0)), ..it };
        self.groups = self.groups.difference(&present).cloned().map(end).collect();
        self.groups.extend(present);
    }

    /// Notes the key that a node has now. Those that it had before can sign only for earlier exports.
    pub fn note_key(&mut self, present: NodeKey, now: Time) {
        self.replaced.retain(|it| it.key != present);
        for &key in self.keys.iter().filter(|&&it| it.node == present.node && it != present) {
            if self.replaced.iter().all(|it| it.key != key) {
                self.replaced.insert(ReplacedKey { key, until_ms: now.0 });
            }
        }
        self.keys.insert(present);
    }

    /// When the key of a signature was seen to be replaced, if it was.
    pub(crate) fn replaced_at(&self, signature: &Signature) -> Option<Time> {
        let key = NodeKey { node: signature.node, key: signature.key };
        self.replaced.iter().find(|it| it.key == key).map(|it| Time(it.until_ms))
    }

    /// Where a kernel's succession begins.
    pub(crate) fn succession(&self, kernel: KernelId) -> Succession {
        Succession(self.groups.iter().filter(|it| it.kernel == kernel).cloned().collect())
    }

    /// Whether a signature claims to be made with one of these keys.
    pub(crate) fn knows(&self, signature: &Signature) -> bool {
        self.keys.contains(&NodeKey { node: signature.node, key: signature.key })
    }

    /// Whether these nodes speak for a group. A kernel that has never had a leader names no members.
    pub(crate) fn is_majority(&self, signers: &BTreeSet<NodeId>, members: &Members) -> bool {
        signers.len() > self.replicas / 2
            && (members.voters.is_empty()
                || members.is_majority_of_seats(|node| signers.contains(&node)))
    }
}

impl Succession {
    /// Takes in a checkpoint that names these members. Returns whether its signers had the right to sign.
    pub fn follow(&mut self, signers: &BTreeSet<NodeId>, members: &Members) -> bool {
        let signing: Vec<_> =
            self.0.iter().filter(|it| it.have_majority_in(signers)).cloned().collect();
        // Only forwards, or a true checkpoint from long ago would bring its members back.
        let handing = signing.iter().filter(|it| it.version < members.epoch);
        self.0.extend(handing.map(|it| Holders {
            nodes: members.seats().into_iter().collect(),
            version: members.epoch,
            ..*it
        }));
        !signing.is_empty()
    }

    /// The version of the latest group for which these nodes may sign an export that is so late.
    pub fn version_of(&self, signers: &BTreeSet<NodeId>, as_of: Time) -> Option<u64> {
        let in_time = |it: &&Holders| it.until_ms.is_none_or(|until_ms| as_of.0 < until_ms);
        let signing = self.0.iter().filter(in_time).filter(|it| it.have_majority_in(signers));
        signing.map(|it| it.version).max()
    }
}

impl Holders {
    fn have_majority_in(&self, signers: &BTreeSet<NodeId>) -> bool {
        self.nodes.intersection(signers).count() > self.nodes.len() / 2
    }
}
