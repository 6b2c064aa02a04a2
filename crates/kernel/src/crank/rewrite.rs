//! Whether a write has only stored a row again in the way of another version, which is no effect.

use std::collections::BTreeSet;

use minicbor::Decoder;
use minicbor::data::Type;
use serde_json::Value;

use crate::Fault;
use crate::apps::shape::{Lens, unmark};

/// Each level is copied once more. Below this, only the same bytes are the same value.
const DEPTH_MAX: u32 = 16;
/// What each byte costs, of a schema and of the rows whose members are sorted.
const SORT_BYTE_FUEL: u64 = 64;

/// Whether two stored rows differ only by the migrations between them, and in the order of their members.
/// If that cannot be told, for a migration that fails or for want of fuel, they differ.
pub(crate) fn is_same_row(
    lens: Lens<'_>,
    map: &str,
    (before, after): (&[u8], &[u8]),
    fuel: &mut u64,
) -> Result<bool, Fault> {
    let ((was, old), (is, new)) = (unmark(before), unmark(after));
    let migrated;
    let old = if was == is {
        old
    } else if is == lens.program.shape_of(lens.actor.actor_type, Some(map)) {
        migrated = match lens.show(Some(map), before, fuel) {
            Ok(migrated) => migrated,
            Err(halt) => return halt.into_failure().map(|_| false),
        };
        &migrated
    } else {
        return Ok(false);
    };
    if old == new {
        return Ok(true);
    }
    // The escrow's rows often trade one amount for another, and no version reorders their members.
    if map.starts_with("escrow") && lens.state.has_escrow(lens.actor) {
        return Ok(false);
    }
    let sum = |bytes: &[u8]| bytes.iter().map(|&byte| u64::from(byte)).sum::<u64>();
    if old.len() != new.len() || sum(old) != sum(new) || lens.check_budget(*fuel).is_err() {
        return Ok(false);
    }
    let actor_type = lens.program.manifest.actor_type(lens.actor.actor_type);
    let Some(map) = actor_type.and_then(|it| it.maps.iter().find(|it| it.name == map)) else {
        return Ok(false);
    };
    *fuel += SORT_BYTE_FUEL * (map.value_schema.len() + 2 * new.len()) as u64;
    let schema = serde_json::from_str(&map.value_schema).unwrap_or_default();
    let mut members = BTreeSet::new();
    gather_members(&schema, &mut members);
    let [old, new] = [old, new].map(|value| {
        let mut decoder = Decoder::new(value);
        sorted(&mut decoder, &members, 0).filter(|_| decoder.position() == value.len())
    });
    Ok(old.is_some() && old == new)
}

fn gather_members<'s>(schema: &'s Value, members: &mut BTreeSet<&'s str>) {
    match schema {
        Value::Object(parts) => {
            let properties = parts.get("properties").and_then(Value::as_object);
            members.extend(properties.into_iter().flat_map(|it| it.keys()).map(String::as_str));
            parts.values().for_each(|part| gather_members(part, members));
        }
        Value::Array(parts) => parts.iter().for_each(|part| gather_members(part, members)),
        _ => {}
    }
}

/// The next value, with the members of its structs sorted. A map with other keys keeps its order, which a handler may see.
fn sorted(decoder: &mut Decoder<'_>, members: &BTreeSet<&str>, depth: u32) -> Option<Vec<u8>> {
    let start = decoder.position();
    let (count, is_map) = match decoder.datatype().ok()? {
        Type::Map if depth < DEPTH_MAX => (decoder.map().ok()??, true),
        Type::Array if depth < DEPTH_MAX => (decoder.array().ok()??, false),
        _ => decoder.skip().ok().map(|()| (0, false))?,
    };
    let mut bytes = decoder.input().get(start..decoder.position())?.to_vec();
    let (mut parts, mut is_struct) = (Vec::new(), is_map);
    for _ in 0..count {
        is_struct = is_struct && decoder.probe().str().is_ok_and(|key| members.contains(key));
        let mut part = sorted(decoder, members, depth + 1)?;
        if is_map {
            part.extend(sorted(decoder, members, depth + 1)?);
        }
        parts.push(part);
    }
    if is_struct {
        parts.sort_unstable();
    }
    bytes.extend(parts.concat());
    Some(bytes)
}
