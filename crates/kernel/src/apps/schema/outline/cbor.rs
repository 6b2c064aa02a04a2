//! Taking stored values apart, and putting them together, without a schema.

use minicbor::Decoder;
use minicbor::data::Type;

use super::DEPTH_MAX;
use crate::Hash;

/// Below this depth, only the same bytes are the same value. Each level above it is copied once more.
const SORT_DEPTH_MAX: u64 = 16;

const NULL: u8 = 0xf6;

/// A key and its value, as CBOR.
pub(super) type Member<'v> = [&'v [u8]; 2];

pub(crate) fn members(object: &[u8]) -> Option<Vec<Member<'_>>> {
    let (mut from, mut members) = (Decoder::new(object), Vec::new());
    let mut left = from.map().ok()?;
    while has_next(&mut from, &mut left)? {
        members.push([take(&mut from)?, take(&mut from)?]);
    }
    Some(members)
}

pub(super) fn name_in(key: &[u8]) -> Option<&str> {
    Decoder::new(key).str().ok()
}

/// Whether a map or an array goes on. One that does not say how much is `left` ends with a mark.
pub(super) fn has_next(from: &mut Decoder<'_>, left: &mut Option<u64>) -> Option<bool> {
    match left {
        Some(0) => return Some(false),
        Some(left) => *left -= 1,
        None if from.datatype().ok()? == Type::Break => {
            from.set_position(from.position() + 1);
            return Some(false);
        }
        None => {}
    }
    Some(true)
}

pub(super) fn take<'v>(from: &mut Decoder<'v>) -> Option<&'v [u8]> {
    let start = from.position();
    from.skip().ok()?;
    from.input().get(start..from.position())
}

pub(super) fn items(array: &[u8]) -> Option<Vec<&[u8]>> {
    let (mut from, mut items) = (Decoder::new(array), Vec::new());
    let mut left = from.array().ok()?;
    while has_next(&mut from, &mut left)? {
        items.push(take(&mut from)?);
    }
    Some(items)
}

pub(super) fn is_nothing(value: &[u8]) -> bool {
    matches!(Decoder::new(value).datatype(), Ok(Type::Null | Type::Undefined))
}

/// A map of these members, each of which is a key and its value, or an array of these items.
pub(super) fn join(kind: Type, parts: &[Vec<u8>]) -> Option<Vec<u8>> {
    let mut head = minicbor::Encoder::new(minicbor::encode::write::Cursor::new([0; 9]));
    let length = parts.len() as u64;
    let head = if kind == Type::Map { head.map(length) } else { head.array(length) };
    let head = head.ok()?.writer();
    Some([&head.get_ref()[..head.position()], &parts.concat()].concat())
}

/// A hash of each map and array in a value, with the value's own last. The order of members does not count, nor do null ones.
pub(crate) fn fingerprints(value: &[u8]) -> Vec<Hash> {
    let mut all = Vec::new();
    fingerprint(&mut Decoder::new(value), 0, &mut all).map_or_else(Vec::new, |_| all)
}

fn fingerprint(from: &mut Decoder<'_>, depth: usize, all: &mut Vec<Hash>) -> Option<Vec<u8>> {
    (depth < DEPTH_MAX).then_some(())?;
    let (mut left, is_map) = match from.datatype().ok()? {
        Type::Map | Type::MapIndef => (from.map().ok()?, true),
        Type::Array | Type::ArrayIndef => (from.array().ok()?, false),
        _ => return take(from).map(Vec::from),
    };
    let mut parts = Vec::new();
    while has_next(from, &mut left)? {
        let key = if is_map { fingerprint(from, depth + 1, all)? } else { Vec::new() };
        let value = fingerprint(from, depth + 1, all)?;
        if !(is_map && is_nothing(&value)) {
            parts.push([key, value].concat());
        }
    }
    if is_map {
        parts.sort_unstable();
    }
    let hash = Hash::of(&join(if is_map { Type::Map } else { Type::Array }, &parts)?);
    all.push(hash);
    Some(hash.0.to_vec())
}

/// Whether two values may differ only in the order of their maps' members, and in further members of the second that are null.
pub(super) fn may_be_equal(one: &[u8], other: &[u8]) -> bool {
    let sum = |value: &[u8]| value.iter().map(|it| u64::from(*it).pow(2)).sum::<u64>();
    let nulls = |value: &[u8]| value.iter().filter(|it| **it == NULL).count();
    let looks_so = one.len() == other.len() && sum(one) == sum(other)
        || one.len() < other.len() && nulls(one) < nulls(other);
    looks_so && fingerprints(one).pop().is_some_and(|it| Some(it) == fingerprints(other).pop())
}

/// A value with the members of its maps sorted.
pub(crate) fn sorted(value: &[u8]) -> Option<Vec<u8>> {
    sort_members(&mut Decoder::new(value), 0)
}

fn sort_members(decoder: &mut Decoder<'_>, depth: u64) -> Option<Vec<u8>> {
    let start = decoder.position();
    let (count, is_map) = match decoder.datatype().ok()? {
        Type::Map if depth < SORT_DEPTH_MAX => (decoder.map().ok()??, true),
        Type::Array if depth < SORT_DEPTH_MAX => (decoder.array().ok()??, false),
        _ => decoder.skip().ok().map(|()| (0, false))?,
    };
    let mut bytes = decoder.input().get(start..decoder.position())?.to_vec();
    let mut members = Vec::new();
    for _ in 0..count {
        let mut member = sort_members(decoder, depth + 1)?;
        if is_map {
            member.extend(sort_members(decoder, depth + 1)?);
        }
        members.push(member);
    }
    if is_map {
        members.sort_unstable();
    }
    bytes.extend(members.concat());
    Some(bytes)
}
