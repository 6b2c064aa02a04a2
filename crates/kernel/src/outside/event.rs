//! The rules for an event that an actor emits.

use bytes::Bytes;
use crank_abi::{Address, home_id};

use crate::api::rules::{BYTE_FUEL, RECIPIENTS_MAX};
use crate::guest::{Halt, check_size};
use crate::{ActorId, DeliveryId, Event, NAME_BYTES_MAX, VALUE_BYTES_MAX};

// Readers and their tokens know a split actor only by its own name, so no event names a branch.
impl Event {
    /// The actors whose feeds it is in.
    pub fn feeds(&self) -> &[ActorId] {
        if self.recipients.is_empty() {
            std::slice::from_ref(&self.actor)
        } else {
            &self.recipients
        }
    }

    pub(crate) fn new(
        delivery: DeliveryId,
        emitter: Address<'_>,
        topic: &str,
        data: &[u8],
    ) -> Result<Self, Halt> {
        check_size("an event's topic", topic, NAME_BYTES_MAX)?;
        check_size("an event", data, VALUE_BYTES_MAX)?;
        Ok(Self {
            actor: ActorId::new(emitter.actor_type, home_id(emitter.id)),
            topic: topic.into(),
            data: Bytes::copy_from_slice(data),
            recipients: Vec::new(),
            crank: delivery.position,
            request: None,
        })
    }

    /// An actor that is named twice gets it once.
    pub(crate) fn addressed_to(mut self, actor_type: &str, ids: &[&str]) -> Result<Self, Halt> {
        if !(1..=RECIPIENTS_MAX).contains(&ids.len()) {
            let count = ids.len();
            return Err(Halt::violation(format!(
                "an event is addressed to {count} actors; it may have 1 to {RECIPIENTS_MAX}"
            )));
        }
        check_size("an actor's type", actor_type, NAME_BYTES_MAX)?;
        self.recipients.reserve_exact(ids.len());
        for id in ids {
            check_size("an actor's id", id, NAME_BYTES_MAX)?;
            let id = home_id(id);
            if self.recipients.iter().all(|earlier| earlier.id != id) {
                self.recipients.push(ActorId::new(actor_type, id));
            }
        }
        Ok(self)
    }

    /// Each feed stores its own copy, and the ask has paid for one.
    pub(crate) fn fuel_for_copies(&self) -> u64 {
        BYTE_FUEL * (self.recipients.len().saturating_sub(1) * self.data.len()) as u64
    }
}
