//! Mending an escrow's change that a loss has cut in two, such as one side of a transfer.
//!
//! No method of the app has made that change, so there may be none that can mend it. Nor can the escrow's message be sent
//! again, since the task that it would answer is gone. So an operator may have the change itself made or taken back, but no other.
//!
//! One change may be listed on several kernels, and a repair may itself be lost. So only the escrow's home can tell whether a
//! change is mended. Each repair names its change, by the lineage of the message that was to make it there.

use std::collections::BTreeMap;

use crank_abi::home_id;
use xxhash_rust::xxh3::xxh3_64;

use crate::collections::encoding::encode;
use crate::escrow::{Action, Aim, Message};
use crate::parts::{ESCROW, to_cbor};
use crate::{ActorId, Code, Incident, Invocation, Problem};

/// What an operator consents to. A request that runs again may send the same change under another lineage.
pub(super) const MAY_BE_THE_SAME: &str = "this repair may do a second time what lost batches have done; \
    the escrow mends each message once, but cannot tell two equal changes from one that was sent twice";

type Amounts = BTreeMap<String, i64>;

impl Incident {
    /// The call that carries out an operator's call to an escrow. That is the incident's own, or has amounts by asset.
    pub(super) fn change_for(&self, call: &Invocation) -> Result<Invocation, Problem> {
        let own = self.invocation.as_ref().filter(|own| own.method == ESCROW);
        let Some((name, changes)) = own.and_then(|own| self.change_at(&call.actor, own)) else {
            let advice = "this incident names no change to that escrow; to end its holds, close it";
            return Err(Problem::new(Code::Forbidden, advice));
        };
        let opposite =
            Amounts::from_iter(changes.iter().map(|it| (it.0.clone(), it.1.saturating_neg())));
        let asked = serde_cbor_2::from_slice::<Amounts>(&call.argument).ok();
        let changes = if asked.as_ref() == Some(&changes) || own == Some(self.listed(call)) {
            changes
        } else if asked.as_ref() == Some(&opposite) {
            opposite
        } else {
            let advice =
                format!("give {changes:?} to make this change, or {opposite:?} to take it back");
            return Err(Problem::new(Code::Forbidden, advice));
        };
        let message = Message::Mend { changes: Vec::from_iter(changes), name };
        Ok(Invocation { argument: to_cbor(&message).into(), ..call.clone() })
    }

    /// The name and the amounts of the change that its message was to make for good at an actor's home.
    fn change_at(&self, actor: &ActorId, message: &Invocation) -> Option<(u64, Amounts)> {
        let (to, mut lineage) = (actor.address(), self.lineage);
        let changes = match serde_cbor_2::from_slice(&message.argument).ok()? {
            Message::Transfer(it) if it.aim != Aim::Hold => {
                let (nth, party) = (1..)
                    .zip(it.parties)
                    .find(|(_, it)| (&*it.actor_type, &*it.id) == (to.actor_type, to.id))?;
                lineage = lineage.escrow_message(nth);
                party.changes
            }
            _ if message.actor != *actor || home_id(to.id) != to.id => return None,
            Message::Mend { changes, name } => return Some((name, Amounts::from_iter(changes))),
            Message::Side(it) if it.aim != Aim::Hold => it.changes,
            Message::Change { action: Action::Apply, changes, .. }
            | Message::Revert { changes, .. }
            | Message::EndHold { commits: true, changes, .. }
            | Message::CommitUndoable { changes, .. } => changes,
            _ => return None,
        };
        let changes = Amounts::from_iter(changes);
        let name = xxh3_64(encode(&mut Vec::new(), &(self.origin.account, lineage, &changes)));
        Some((name, changes))
    }
}
