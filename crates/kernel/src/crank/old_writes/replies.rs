//! Rows that old code hears of in a reply.
//!
//! To return a row loses nothing, so that stops nobody. But the handler that awaits it must not [copy](super::copies) it any more
//! than a row of its own. If newer code has returned the row, the reply has members that the handler passes over. If old code has,
//! those are gone already, so *notes* follow the result that say which of its parts are such rows. No guest sees them.

use std::collections::{BTreeMap, BTreeSet};

use crank_abi::{Address, Cause, Failure, FailureKind};
use minicbor::Decoder;

use super::copies::Read;
use super::{ALLOW_REMOVAL, Check, OUTLINE_BYTE_FUEL, outline_of};
use crate::actors::shape::Shape;
use crate::actors::{Place, RowName};
use crate::api::rules::CRANK_FUEL;
use crate::apps::{OutdatedMap, containers, fingerprints};
use crate::collections::encoding::{append, decode, encode};
use crate::crank::lens::Lens;
use crate::guest::Halt;
use crate::tasks::shown::ReadRows;
use crate::{Hash, VALUE_BYTES_MAX};

/// Ends the notes. It spares all other replies a search for the end of their result.
const END_OF_NOTES: &[u8] = b"\xffrows\xff";
/// The rows that a handler has heard of are noted as if they were in this map, under their type's and their own map's names.
const HEARD: &str = "";

/// The fingerprints of rows, by their type and map.
type Notes<'a> = BTreeMap<(&'a str, &'a str), BTreeSet<Hash>>;

/// A reply's result, and its encoded notes.
#[inline]
pub(crate) fn split_notes(reply: &[u8]) -> (&[u8], &[u8]) {
    let Some(both) = reply.strip_suffix(END_OF_NOTES) else { return (reply, &[]) };
    let mut result = Decoder::new(both);
    if result.skip().is_ok() { both.split_at(result.position()) } else { (reply, &[]) }
}

/// What a guest is told, if that is not the cause itself.
#[inline]
pub(crate) fn without_notes<'a>(cause: &Cause<'a>) -> Option<Cause<'a>> {
    let bare = |reply: &Result<&'a [u8], Failure>| reply.clone().map(|it| split_notes(it).0);
    let has_notes =
        |reply: &Result<&[u8], _>| matches!(reply, Ok(it) if it.ends_with(END_OF_NOTES));
    match cause {
        Cause::Resume { call, reply } if has_notes(reply) => {
            Some(Cause::Resume { call: *call, reply: bare(reply) })
        }
        Cause::ResumeAll(all) if all.iter().any(|it| has_notes(&it.1)) => {
            Some(Cause::ResumeAll(all.iter().map(|(call, reply)| (*call, bare(reply))).collect()))
        }
        _ => None,
    }
}

/// The rows in these replies of which the code sees only a part.
pub(super) fn rows_in(lens: Lens<'_>, cause: &Cause<'_>, fuel: &mut u64) -> Result<ReadRows, Halt> {
    let replies = match cause {
        Cause::Start { .. } => Vec::new(),
        Cause::Resume { reply, .. } => vec![reply],
        Cause::ResumeAll(all) => all.iter().map(|it| &it.1).collect(),
    };
    let mut rows = ReadRows::new();
    for (result, notes) in replies.into_iter().flatten().map(|it| split_notes(it)) {
        let mut notes = decode::<Notes<'_>>(notes).unwrap_or_default();
        for map in lens.state.apps.outdated_maps(lens.program) {
            for value in containers(result) {
                let seen = part_of_row(lens, map, value, fuel)?;
                notes.entry((&map.actor_type, &map.name)).or_default().extend(seen);
            }
        }
        for (map, all) in notes {
            let place = Place::Row(RowName::new(HEARD, encode(&mut Vec::new(), &map)));
            all.into_iter().for_each(|it| _ = rows.entry(it).or_default().insert(place.clone()));
        }
    }
    Ok(rows)
}

/// The fingerprint of what the code sees of a value, if that looks like a newer row of this map which it could not remove.
fn part_of_row(
    lens: Lens<'_>,
    OutdatedMap { actor_type, name, own, newer }: &OutdatedMap,
    value: &[u8],
    fuel: &mut u64,
) -> Result<Option<Hash>, Halt> {
    *fuel += OUTLINE_BYTE_FUEL * value.len() as u64;
    let fitting = || newer.iter().find(|(_, outline)| outline.unknown_in(value).is_empty());
    if !own.unknown_in(value).is_empty()
        && let Some(seen) = own.without_unknown(value).filter(|it| it.len() > 1)
        && let Some(&(shape, _)) = fitting()
    {
        let lens = Lens { actor: Address { actor_type, ..lens.actor }, ..lens };
        // A long reply must not run migrations without end. Its further rows count as ones that have their new fields in use.
        let has_fuel = *fuel < CRANK_FUEL;
        let mut check = Check { lens, fuel, allows_removal: BTreeMap::new() };
        let mut remove =
            || check.remove(Some(name), outline_of(lens, Some(name)), (shape, value), "");
        if !has_fuel || is_refused(remove())? {
            return Ok(fingerprints(&seen).pop());
        }
    }
    Ok(None)
}

fn is_refused(verdict: Result<(), Halt>) -> Result<bool, Halt> {
    Ok(verdict.err().map(Halt::into_failure).transpose()?.is_some())
}

/// The type and the map of a row that was heard of.
pub(super) fn heard_from(row: &RowName) -> Option<(&str, &str)> {
    decode(Some(row.map_and_key().1).filter(|_| row.map() == HEARD)?)
}

impl<'a> Check<'a, '_> {
    /// A result for an actor with its notes, if it needs any.
    pub(super) fn annotate(
        &mut self,
        read: Read<'a>,
        result: &[u8],
    ) -> Result<Option<Vec<u8>>, Halt> {
        if read.is_empty() {
            return Ok(None);
        }
        *self.fuel += OUTLINE_BYTE_FUEL * result.len() as u64;
        let (before, mut notes) = (self.before_writes(), Notes::new());
        for fingerprint in BTreeSet::from_iter(fingerprints(result)) {
            for place in read.sources(fingerprint) {
                if let Place::Row(row) = place
                    && (heard_from(row).is_some() || is_refused(self.copy(place, &before))?)
                {
                    let map = heard_from(row).unwrap_or((self.lens.actor.actor_type, row.map()));
                    notes.entry(map).or_default().insert(fingerprint);
                }
            }
        }
        let Some(&first) = notes.keys().next() else { return Ok(None) };
        let mut reply = result.to_vec();
        append(&mut reply, &notes);
        reply.extend(END_OF_NOTES);
        if reply.len() > VALUE_BYTES_MAX {
            return Err(self.refusal_for_reply(first, "returns more rows than can be followed"));
        }
        Ok(Some(reply))
    }

    /// Fails unless the code may copy a row of this map that it has heard of. A deploy may have allowed that since.
    pub(super) fn copy_heard(
        &mut self,
        from @ (actor_type, map): (&str, &str),
    ) -> Result<(), Halt> {
        let lens = Lens { actor: Address { actor_type, ..self.lens.actor }, ..self.lens };
        let own = lens.own_shape(Some(map));
        let latest = lens.state.apps.latest_shape(actor_type, map).unwrap_or(own);
        // Another app is given a result as a client is.
        if !lens.program.has_map(actor_type, map) {
            return Ok(());
        }
        let mut is_allowed = own < latest || outline_of(lens, Some(map)).is_none();
        for shape in (own.0..latest.0).map(Shape) {
            is_allowed = is_allowed && super::allows_removal(lens, Some(map), shape, self.fuel)?;
        }
        let refusal = || self.refusal_for_reply(from, "copies a row that was returned to it");
        if is_allowed { Ok(()) } else { Err(refusal()) }
    }

    fn refusal_for_reply(&self, (owner, map): (&str, &str), action: &str) -> Halt {
        let Address { actor_type, id } = self.lens.actor;
        let message = format!(
            "old code of {actor_type}/{id} {action}, and would lose what a newer version has stored in \
             the map `{map}` of a `{owner}`; deploy a version whose next migrations of that map have {ALLOW_REMOVAL}"
        );
        Halt::Failure(Failure::new(FailureKind::Migration, message))
    }
}

#[test]
fn a_result_that_only_looks_as_if_it_had_notes_stays_whole() {
    let bytes = [&[0x47, 0], END_OF_NOTES].concat();
    assert_eq!(split_notes(&bytes), (&bytes[..], &[][..]));
    assert_eq!(split_notes(&[&bytes, &[0][..], END_OF_NOTES].concat()), (&bytes[..], &[0][..]));
}
