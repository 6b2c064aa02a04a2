//! Lets an operator take back what a task that was given up has done to an escrow.
//!
//! Such a task sends no undo, and lost batches may have sent some to other kernels. So its undos are not retried as a whole.
//! The operator names one actor, whose home makes the sum of their changes to it, once.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

use crate::collections::encoding::encode;
use crate::escrow::Message;
use crate::parts::{ESCROW, to_cbor};
use crate::{ActorId, Code, Incident, Invocation, Problem};

impl Incident {
    /// The call that carries out an operator's call to an escrow, which must have that sum by asset.
    pub(crate) fn unsent_change_for(&self, call: &Invocation) -> Result<Invocation, Problem> {
        let mut sums = BTreeMap::<String, i64>::new();
        for (asset, change) in self.undos.iter().flat_map(|it| changes_to(&call.actor, it)) {
            let sum = sums.entry(asset).or_default();
            *sum = sum.saturating_add(change);
        }
        sums.retain(|_, sum| *sum != 0);
        if sums.is_empty() {
            return Err(Problem::new(Code::Forbidden, "its undos change nothing in that escrow"));
        }
        if serde_cbor_2::from_slice(&call.argument).ok().as_ref() != Some(&sums) {
            let advice = format!("give {sums:?} to make what its undos change in that escrow");
            return Err(Problem::new(Code::Forbidden, advice));
        }
        let name = xxh3_64(encode(&mut Vec::new(), &("undos", self.origin.account, self.lineage)));
        let message = Message::Mend { changes: Vec::from_iter(sums), name };
        Ok(Invocation { argument: to_cbor(&message).into(), ..call.clone() })
    }
}

fn changes_to(actor: &ActorId, undo: &Invocation) -> Vec<(String, i64)> {
    match serde_cbor_2::from_slice(&undo.argument).ok().filter(|_| undo.method == ESCROW) {
        Some(Message::Revert { changes, .. }) if undo.actor == *actor => changes,
        Some(Message::Transfer(transfer)) => {
            let mut parties = transfer.parties.into_iter();
            let party = parties.find(|it| ActorId::new(&*it.actor_type, &*it.id) == *actor);
            party.map(|it| it.changes).unwrap_or_default()
        }
        _ => Vec::new(),
    }
}
