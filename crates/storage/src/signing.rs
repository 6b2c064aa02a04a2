//! A node's word for what its replicas computed: Ed25519 signatures on [`Statement`]s.
//!
//! The key is the node's own and lasts as long as its file. It is not the key of its connections, which
//! is short-lived, whereas a signature must be checked years later.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use crank_kernel::{Hash, KernelId, Settings, Time};
use crank_node::NodeId;
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};

use crate::envelope::{self, Kind};

const KIND: Kind = *b"CWSG";

/// What a replica can put its name to. Each digest is a [`Summary`](crate::Summary)'s, and so stands
/// for every batch up to some point.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub enum Statement {
    /// This history led to this state.
    Checkpoint {
        /// Of which kernel.
        kernel: KernelId,
        /// The history.
        digest: Hash,
        /// The state.
        root: Hash,
    },
    /// An export ends here, and leaves nothing out that is older than a given time.
    Cut {
        /// Of which kernel.
        kernel: KernelId,
        /// The history.
        digest: Hash,
        /// [Stands for](Self::hash_of_settings) the settings that the signer's kernel was born with.
        settings: Hash,
        /// Stands for where all kernels end. Whoever asks for the signature chooses it.
        cut: Hash,
        /// The time of the first batch that is left out or, if the signer has none, its own.
        as_of: Time,
    },
}

/// The public half of a node's key. It prints and parses as hex.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PublicKey(Hash);

/// One node's signature. It names its key only so that an unknown one can be told from a forgery.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature {
    /// Who signed.
    pub node: NodeId,
    /// With which key.
    pub key: PublicKey,
    halves: [Hash; 2],
}

/// A node, with its private key.
#[derive(Debug, Clone)]
pub struct Signer {
    node: NodeId,
    pair: Arc<Ed25519KeyPair>,
}

impl Signer {
    /// The signer whose key comes from these secret bytes.
    pub fn new(node: NodeId, seed: &[u8; 32]) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed");
        Self { node, pair: Arc::new(pair) }
    }

    /// What auditors are given.
    pub fn key(&self) -> PublicKey {
        PublicKey(Hash(self.pair.public_key().as_ref().try_into().expect("a key is 32 bytes")))
    }

    /// Signs. The same statement always gets the same signature.
    pub fn sign(&self, statement: &Statement) -> Signature {
        let signature = self.pair.sign(&statement.text(self.node));
        let (halves, _) = signature.as_ref().as_chunks();
        Signature { node: self.node, key: self.key(), halves: [Hash(halves[0]), Hash(halves[1])] }
    }
}

impl Signature {
    /// Whether it was made for this statement, with the key that it names. Whose that is, it cannot say.
    pub fn is_for(&self, statement: &Statement) -> bool {
        let key = UnparsedPublicKey::new(&ED25519, self.key.0.0);
        key.verify(&statement.text(self.node), self.halves.map(|half| half.0).as_flattened())
            .is_ok()
    }
}

impl Statement {
    /// What stands for a cluster's settings, among them how many kernels it has.
    pub fn hash_of_settings(settings: &Settings) -> Hash {
        Hash::of(&envelope::wrap_json(settings))
    }

    fn text(&self, node: NodeId) -> bytes::Bytes {
        envelope::wrap(KIND, &(node, self))
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for PublicKey {
    type Err = <Hash as FromStr>::Err;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

/// `NODE:KEY:SIGNATURE`, the last two in hex.
impl fmt::Display for Signature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}:{}{}", self.node, self.key, self.halves[0], self.halves[1])
    }
}

impl FromStr for Signature {
    type Err = crate::Damage;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (node, rest) = text.split_once(':')?;
            let (key, halves) = rest.split_once(':')?;
            let (first, second) = halves.split_at_checked(64)?;
            let halves = [first.parse().ok()?, second.parse().ok()?];
            Some(Self { node: NodeId(node.parse().ok()?), key: key.parse().ok()?, halves })
        };
        parse().ok_or_else(|| crate::Damage::new("expected NODE:KEY:SIGNATURE"))
    }
}
