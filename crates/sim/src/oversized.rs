//! Requests that no kernel may admit, because one of their parts is far too large.

use crank_kernel::{Key, NAME_BYTES_MAX, RequestParts, VALUE_BYTES_MAX};

use crate::Chance;
use crate::workload::encode;

/// The size of the largest part. It is a little more than the body of an HTTP request may hold.
const PART_BYTES_MAX: u64 = VALUE_BYTES_MAX as u64 + 1024;

/// Swells one part of a request, and says how many copies of it to send at once. Some bursts hold more
/// than a frame between nodes can.
pub(crate) fn swell(chance: &mut Chance, request: &mut RequestParts) -> u64 {
    let (bytes, copies) = if chance.one_in(4) {
        (PART_BYTES_MAX - chance.between(0..=2048), chance.between(30..=120))
    } else {
        (chance.scale(NAME_BYTES_MAX as u64 + 1..=PART_BYTES_MAX), chance.scale(1..=15))
    };
    let text = "x".repeat(bytes as usize);
    match chance.index(6) {
        0 => request.actor.id = text,
        1 => request.actor.actor_type = text,
        2 => request.method = text,
        3 => request.principal = text,
        4 => request.key = Key::Text(text),
        // One that is within its limit is logged, and then does not fit the method.
        _ => request.argument = encode(&text.into()),
    }
    copies
}
