//! No token that was revoked works again after a recovery.

use anyhow::Result;
use crank_audit::SharedStore;
use crank_control::{Fact, Map};

use super::members::Members;

/// What a recovery does about tokens.
#[derive(Default, serde::Serialize)]
pub struct Tokens {
    /// The revocations that only a shared store has.
    stored: Vec<Fact>,
    /// If all tokens must be revoked: the id of the one with which the operator is at work.
    spared: Option<String>,
}

impl Tokens {
    /// `is_promotion` says that the standbys take over.
    pub fn of(
        members: &Members<'_>,
        (stores, map): (&[SharedStore], &Map),
        is_promotion: bool,
    ) -> Result<Self> {
        let Some(own) = members.token_id()? else { return Ok(Self::default()) };
        let mut stored = Vec::new();
        for store in stores {
            stored.extend(crank_server::stored_revocations(&store.root(), map)?);
        }
        let are_known = !stores.is_empty() || is_promotion || members.have_all_of(map.control())?;
        Ok(Self { stored, spared: (!are_known).then_some(own) })
    }

    /// What the report says of them.
    pub fn warning(&self) -> Option<String> {
        let words = "most of the control kernel's disks are lost, and no shared store says which \
                     tokens were revoked, so all tokens but yours are revoked";
        self.spared.as_ref().map(|_| words.to_owned())
    }

    pub fn facts(&self, now_ms: u64) -> Vec<Fact> {
        let all = self.spared.iter().flat_map(|id| crank_server::revocation_of_all_but(id, now_ms));
        self.stored.iter().cloned().chain(all).collect()
    }
}
