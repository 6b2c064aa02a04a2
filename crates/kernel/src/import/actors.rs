//! The actors' root values, rows and timers. An app's own values keep their bytes and their shapes.

use crank_abi::Address;
use crank_format_5::state::{ActorName as OldName, Place as OldPlace};
use crank_format_5::{self as old, section};

use super::Obstacles;
use super::message::MessageConverter;
use super::records::{OldRecords, damaged};
use crate::actors::{ActorName, Place};
use crate::api::fault::decode_own;
use crate::api::id::Due;
use crate::collections::encoding::encode;
use crate::crank::parts::old_rows;
use crate::parts::rows::is_escrows;
use crate::state::State;
use crate::{Fault, Time};

pub(super) fn import(
    state: &mut State,
    records: &OldRecords,
    messages: &MessageConverter,
    _: &mut Obstacles,
) -> Result<(), Fault> {
    // What an account means depends on its actor's status, so those go first.
    for is_first_pass in [true, false] {
        for value in values(records) {
            let (name, place, value) = value?;
            let row = match place {
                OldPlace::Row(row) => {
                    Some(row.map_and_key().ok_or_else(|| damaged("a row has no name"))?)
                }
                OldPlace::Root | OldPlace::Timer(_) => None,
            };
            if is_first_pass != matches!(row, Some((old::escrow::STATUS, _))) {
                continue;
            }
            let (actor, name) = rename(state, name)?;
            match (row, place) {
                (Some(row @ (map, _)), _)
                    if old::escrow::MAPS.contains(&map) && messages.had_escrow(actor) =>
                {
                    old_rows::write(&mut state.actors, &name, actor, row, Some(value))?;
                }
                (Some((map, _)), _) if is_escrows(map) => {
                    return Err(damaged("a map's name begins with `/`"));
                }
                (Some(row), _) => state.actors.write_row(&name, row, Some(value)),
                (None, OldPlace::Timer(timer)) => {
                    let (time, number): old::id::Due = decode_own(value)?;
                    let due: Due = (Time(time), number);
                    state.actors.write(
                        &name,
                        Place::Timer(timer),
                        Some(encode(&mut Vec::new(), &due)),
                    );
                }
                (None, _) => _ = state.actors.write(&name, Place::Root, Some(value)),
            }
            state.actors.commit();
        }
    }
    Ok(())
}

/// Every value, wherever format 5 kept it.
fn values(
    records: &OldRecords,
) -> impl Iterator<Item = Result<(OldName<'_>, OldPlace<'_>, &[u8]), Fault>> {
    let roots = records
        .each(section::ROOTS)
        .map(|it| it.map(|(name, value)| (name, OldPlace::Root, value)));
    let rows = records
        .each(section::ROWS)
        .map(|it| it.map(|((name, row), value)| (name, OldPlace::Row(row), value)));
    let timers = records
        .each(section::TIMERS)
        .map(|it| it.map(|((name, id), value)| (name, OldPlace::Timer(id), value)));
    let large = records
        .each(section::LARGE_VALUES)
        .map(|it| it.map(|((name, place), value)| (name, place, value)));
    roots.chain(rows).chain(timers).chain(large)
}

/// Format 5 gave an actor's slot. Its vat follows from its type's rule.
fn rename<'a>(state: &State, name: OldName<'a>) -> Result<(Address<'a>, ActorName), Fault> {
    let (slot, actor) = name.parts().ok_or_else(|| damaged("an actor has no name"))?;
    let vat = state
        .apps
        .vat_of(actor)
        .filter(|vat| vat.slot() == slot && state.mail.slots.owner(*vat) == state.id);
    let misplaced = || {
        damaged(&format!(
            "no module places {}/{} on kernel {}",
            actor.actor_type, actor.id, state.id
        ))
    };
    Ok((actor, ActorName::new(vat.ok_or_else(misplaced)?, actor)))
}
