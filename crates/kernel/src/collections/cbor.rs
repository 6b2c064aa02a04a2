//! Takes CBOR apart without decoding it.

use minicbor::Decoder;
use minicbor::data::Type;

/// A key and its value, as CBOR.
pub(crate) type Member<'v> = [&'v [u8]; 2];

pub(crate) fn members(object: &[u8]) -> Option<Vec<Member<'_>>> {
    let (mut from, mut members) = (Decoder::new(object), Vec::new());
    let mut left = from.map().ok()?;
    while has_next(&mut from, &mut left)? {
        members.push([take(&mut from)?, take(&mut from)?]);
    }
    Some(members)
}

/// Whether a map or an array goes on. One that does not say how much is `left` ends with a mark.
pub(crate) fn has_next(from: &mut Decoder<'_>, left: &mut Option<u64>) -> Option<bool> {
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

pub(crate) fn take<'v>(from: &mut Decoder<'v>) -> Option<&'v [u8]> {
    let start = from.position();
    from.skip().ok()?;
    from.input().get(start..from.position())
}
