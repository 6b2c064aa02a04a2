//! Signing each checkpoint, and gathering the peers' signatures for its segment.
//!
//! Each archive tells the others as it seals, once. By the time that the leader has counted a majority's
//! roots and said so, their signatures have as a rule come by the direct way. One that is lost is not
//! asked for again: a signature covers all batches before it, so the next makes up for it.

use std::collections::BTreeMap;

use crank_kernel::{BatchIndex, Hash};
use crank_node::NodeId;

use super::Archive;
use super::message::Message;
use crate::{Signature, Signer, Statement, Summary};

/// For how many checkpoints signatures are held. A replica that is further behind writes only its own.
const CHECKPOINTS_MAX: usize = 32;

#[derive(Default)]
pub(super) struct Attesting {
    signer: Option<Signer>,
    gathered: BTreeMap<BatchIndex, BTreeMap<NodeId, Signature>>,
}

impl Attesting {
    pub fn gather(&mut self, batch: BatchIndex, signature: Signature) {
        self.gathered.entry(batch).or_default().insert(signature.node, signature);
        if self.gathered.len() > CHECKPOINTS_MAX {
            self.gathered.pop_first();
        }
    }
}

impl Archive {
    /// Has it sign every checkpoint.
    pub fn signing(mut self, signer: Signer) -> Self {
        self.attesting.signer = Some(signer);
        self
    }

    pub(super) fn attest(&mut self, summary: &Summary, root: Hash) {
        let Some(signer) = &self.attesting.signer else { return };
        let (batch, signature) = (summary.batch, signer.sign(&self.statement(summary, root)));
        for &peer in &self.peers {
            self.handled.send(peer, &Message::Signed { batch, signature });
        }
    }

    /// Those that agree with this replica, its own among them.
    pub(super) fn signatures(&self, summary: &Summary, root: Hash) -> Vec<Signature> {
        let statement = self.statement(summary, root);
        let theirs = self.attesting.gathered.get(&summary.batch).into_iter().flatten();
        let theirs = theirs.map(|(_, &signature)| signature).filter(|it| it.is_for(&statement));
        let mut all: Vec<_> =
            theirs.chain(self.attesting.signer.iter().map(|it| it.sign(&statement))).collect();
        all.sort_by_key(|signature| signature.node);
        all
    }

    fn statement(&self, summary: &Summary, root: Hash) -> Statement {
        Statement::Checkpoint { kernel: self.config.kernel, digest: summary.digest, root }
    }
}
