//! The rules for an event that an actor emits.
//!
//! Readers and their tokens know a split actor only by its own name, so no event names a branch.

use crank_abi::{Address, home_id};
use smallvec::SmallVec;

use crate::api::rules::{BYTE_FUEL, RECIPIENTS_MAX};
use crate::guest::{Halt, check_size};
use crate::state::State;
use crate::tasks::effects::Effects;
use crate::{DeliveryId, EventStamp, NAME_BYTES_MAX, RETRACTED, VALUE_BYTES_MAX};

/// Adds an event to a crank's effects.
pub(crate) fn emit(
    effects: &mut Effects,
    (delivery, emitter): (DeliveryId, Address<'_>),
    (topic, data): (&str, &[u8]),
    recipients: &[Address<'_>],
    stamp: Option<EventStamp>,
) -> Result<(), Halt> {
    check_size("an event's topic", topic, NAME_BYTES_MAX)?;
    check_size("an event", data, VALUE_BYTES_MAX)?;
    if topic.starts_with(RETRACTED) {
        return Err(Halt::violation(format!(
            "an event's topic cannot begin with `{RETRACTED}`, which tells readers to take an event back"
        )));
    }
    effects.undos.note_event();
    let emitter = Address { id: home_id(emitter.id), ..emitter };
    effects.events.add_stamped((delivery.position, stamp), emitter, (topic, data), recipients);
    // Another handler's end lies before this one's savepoint, and nothing may move across that.
    if let Some(end) = effects.own_end.as_mut().filter(|it| **it + 2 == effects.events.len()) {
        effects.events.keep_end_last();
        *end += 1;
    }
    Ok(())
}

/// Each feed stores its own copy, with the emitter and all recipients. This is the fuel for all but the first.
pub(crate) fn copies_fuel(
    emitter: Address<'_>,
    (topic, data): (&str, &[u8]),
    recipients: &[Address<'_>],
) -> u64 {
    let names = recipients.iter().chain([&emitter]).map(|it| it.actor_type.len() + it.id.len());
    let bytes =
        recipients.len().saturating_sub(1) * (topic.len() + data.len() + names.sum::<usize>());
    BYTE_FUEL * bytes as u64
}

/// Fails unless both types are of one app. A recipient's code does not run, so it could not refuse another app's event.
pub(crate) fn check_app(state: &State, emitter: &str, recipient: &str) -> Result<(), Halt> {
    if state.apps.app_of(emitter) == state.apps.app_of(recipient) {
        return Ok(());
    }
    Err(Halt::violation(format!(
        "a `{emitter}` may not emit to a `{recipient}`, which is not of its app; call a method that emits the event"
    )))
}

/// An actor that is named twice gets the event once.
pub(crate) fn recipients<'a>(
    actor_type: &'a str,
    ids: &[&'a str],
) -> Result<SmallVec<[Address<'a>; 2]>, Halt> {
    if !(1..=RECIPIENTS_MAX).contains(&ids.len()) {
        let count = ids.len();
        return Err(Halt::violation(format!(
            "an event is addressed to {count} actors; it may have 1 to {RECIPIENTS_MAX}"
        )));
    }
    check_size("an actor's type", actor_type, NAME_BYTES_MAX)?;
    let mut recipients = SmallVec::<[Address<'a>; 2]>::new();
    for id in ids {
        check_size("an actor's id", id, NAME_BYTES_MAX)?;
        let id = home_id(id);
        if recipients.iter().all(|earlier| earlier.id != id) {
            recipients.push(Address { actor_type, id });
        }
    }
    Ok(recipients)
}

#[test]
fn an_actor_cannot_emit_a_retraction() {
    let delivery =
        DeliveryId { kernel: crate::KernelId(0), batch: crate::BatchIndex(1), position: 0 };
    let from = (delivery, Address { actor_type: "desk", id: "d" });
    let emits = |topic| emit(&mut Effects::default(), from, (topic, &[0xf6]), &[], None).is_ok();
    assert_eq!(["retracted", "retracted:settled", "retracted:*"].map(emits), [true, false, false]);
}
