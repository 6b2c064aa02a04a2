//! The escrow's messages that must arrive before a conversion.

use std::collections::BTreeSet;

use crank_abi::{Caller, home_id};

use super::Obstacle;
use super::transfers::{in_mid_vote, is_of_a_vote};
use crate::escrow::Message::{Count, Counted};
use crate::messages::message::{Body, Start};
use crate::parts::wire;
use crate::state::State;
use crate::{ActorId, Fault};

pub(super) fn obstacles(state: &State) -> Result<BTreeSet<Obstacle>, Fault> {
    let mut obstacles = BTreeSet::new();
    state.visit_messages(&mut |message, _| {
        if let Body::Start(start) = message.open()?.body {
            obstacles.extend(obstacle(&start));
        }
        Ok(())
    })?;
    Ok(obstacles)
}

/// Format 6 sent the messages between an actor's parts in the app's lane. They now have their own, so a later one could overtake them.
fn obstacle(start: &Start<'_>) -> Option<Obstacle> {
    if !start.is_escrows() {
        return None;
    }
    if is_of_a_vote(start) {
        return Some(in_mid_vote(start));
    }
    let to = start.envelope.to;
    let actor = || ActorId::new(to.actor_type, home_id(to.id));
    let is_from_another_part =
        matches!(start.caller, Caller::Actor(from) if from != to) && !start.is_for_another_actor();
    match wire::read(start.envelope.argument) {
        // These only measure the load, so their order does not matter.
        Some(Count { .. } | Counted { .. }) => None,
        Some(_) => is_from_another_part.then(|| Obstacle::PartsAreTalking { actor: actor() }),
        // Only the messages of a recount and of its repairs have no successor.
        None => Some(Obstacle::ActorIsRecovering { actor: actor() }),
    }
}
