//! How a call inside a transaction has ended.

use crank_abi::Failure;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::messages::message::Handover;
use crate::messages::txn::Returned;

pub(crate) type Outcome = Result<Success, Failure>;
pub(crate) type Outcomes = SmallVec<[Outcome; 1]>;

/// What a callee that has succeeded gives its caller.
#[derive(Debug, Clone)]
pub(crate) struct Success {
    pub result: SmallVec<[u8; 32]>,
    /// Nothing unless a workflow has begun the transaction. Its undos are apart.
    handover: Option<Box<(Handover<'static>, Vec<u8>)>>,
}

impl Success {
    #[inline(always)]
    pub fn new(result: &[u8], handover: Handover<'_>) -> Self {
        let Handover { has_effects, is_marked, has_changed_escrow, undos } = handover;
        let is_blank = !(has_effects | is_marked | has_changed_escrow) && undos.is_empty();
        let own = || Box::new((Handover { undos: &[], ..handover }, undos.to_vec()));
        Self { result: SmallVec::from_slice(result), handover: (!is_blank).then(own) }
    }

    pub fn handover(&self) -> Handover<'_> {
        let lend = self.handover.as_deref().map(|(flags, undos)| Handover { undos, ..*flags });
        lend.unwrap_or_default()
    }
}

impl Serialize for Success {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Returned { result: &self.result, handover: self.handover() }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Success {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Returned::deserialize(deserializer).map(|it| Self::new(it.result, it.handover))
    }
}
