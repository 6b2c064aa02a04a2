//! Mending an escrow's change that a loss has cut in two, such as one side of a transfer.
//!
//! No method of the app has made that change, so there may be none that can mend it. Nor can the escrow's message be sent
//! again, since the task that it would answer is gone. So an operator may have the change itself made or taken back, but no other.

use std::collections::BTreeMap;

use crank_abi::home_id;

use crate::admin::incident::Incidents;
use crate::escrow::{Action, Aim, Message};
use crate::parts::{ESCROW, to_cbor};
use crate::{ActorId, Code, Incident, Invocation, Outcome, Problem};

type Amounts = BTreeMap<String, i64>;

impl Incident {
    /// The call that carries out an operator's call to an escrow. That is the incident's own, or has amounts by asset.
    pub(super) fn change_for(
        &self,
        call: &Invocation,
        incidents: &Incidents,
    ) -> Result<Invocation, Problem> {
        let own = self.invocation.as_ref().filter(|own| own.method == ESCROW);
        let Some(changes) = own.and_then(|own| changes_of(own, &call.actor)) else {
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
        // Like any call that an operator has written, it is for whoever has the name now.
        let message = Message::Revert { changes: Vec::from_iter(changes), recovery: u64::MAX };
        let change = Invocation { argument: to_cbor(&message).into(), ..call.clone() };
        // One change may be listed more than once.
        let mut related =
            incidents.all_stalled().filter(|it| it.origin.account == self.origin.account);
        if let Some(Incident { number, .. }) = related.find(|it| it.has_made(&change)) {
            let advice =
                format!("a repair of incident {number} has made this change for this request");
            return Err(Problem::new(Code::Conflict, advice));
        }
        Ok(change)
    }

    /// Whether a change is the last that its repairs have made to that actor.
    fn has_made(&self, change: &Invocation) -> bool {
        let made = self.repairs.iter().filter(|it| !matches!(it.outcome, Some(Outcome::Failed(_))));
        made.map(|it| &it.invocation).rfind(|it| it.actor == change.actor) == Some(change)
    }
}

/// What an escrow's message was to change for good at an actor's home.
fn changes_of(message: &Invocation, actor: &ActorId) -> Option<Amounts> {
    let to = actor.address();
    let changes = match serde_cbor_2::from_slice(&message.argument).ok()? {
        Message::Transfer(it) if it.aim != Aim::Hold => {
            it.parties
                .into_iter()
                .find(|it| (&*it.actor_type, &*it.id) == (to.actor_type, to.id))?
                .changes
        }
        _ if message.actor != *actor || home_id(to.id) != to.id => return None,
        Message::Side(it) if it.aim != Aim::Hold => it.changes,
        Message::Change { action: Action::Apply, changes, .. }
        | Message::Revert { changes, .. }
        | Message::EndHold { commits: true, changes, .. }
        | Message::CommitUndoable { changes, .. } => changes,
        _ => return None,
    };
    Some(changes.into_iter().collect())
}
