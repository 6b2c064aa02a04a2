//! The asks that nearly every crank makes, encoded by hand.
//!
//! The bytes are postcard's. Going through serde for them was a sixth of a guest's time: in the sandbox
//! every call is metered and every store marked, and serde makes several of each for every field.

use std::mem::MaybeUninit;

use crank_abi::{Ask, Envelope};

use crate::bytes::copy;

/// Holds most asks whole, on the stack, which need not be zeroed afterwards.
const ROOM_BYTES: usize = 384;
/// The most that an ask has besides the bytes of its parts: a tag, four lengths and a flag.
const FRAMING_BYTES: usize = 10;

pub type Room = [MaybeUninit<u8>; ROOM_BYTES];

/// Nothing for an ask that is long or rare. Inlined, so that the choice is made by the compiler.
#[inline(always)]
pub fn encode<'a>(ask: &Ask<'_>, room: &'a mut Room) -> Option<&'a [u8]> {
    match *ask {
        Ask::SetRoot(value) => plain(room, 0, value),
        Ask::Get { map, key } => row(room, 1, map, key, None),
        Ask::Put { map, key, value } => row(room, 2, map, key, Some(value)),
        Ask::Send(message) => envelope(room, 5, &message, false),
        Ask::Call { message, timeout_ms: None } => envelope(room, 6, &message, true),
        Ask::Undo(message) => envelope(room, 8, &message, false),
        Ask::ClearUndo => Some(&[9]),
        Ask::Random => Some(&[12]),
        Ask::Return(result) => plain(room, 15, result),
        Ask::Together(2) => Some(&[18, 2]),
        Ask::AttachUndo(message) => envelope(room, 20, &message, false),
        _ => None,
    }
}

fn plain<'a>(room: &'a mut Room, tag: u8, value: &[u8]) -> Option<&'a [u8]> {
    Some(Writer::new(room, tag, value.len())?.part(value).finish())
}

fn row<'a>(
    room: &'a mut Room,
    tag: u8,
    map: &str,
    key: &[u8],
    put: Option<Option<&[u8]>>,
) -> Option<&'a [u8]> {
    let bytes = map.len() + key.len() + put.flatten().map_or(0, <[u8]>::len);
    let writer = Writer::new(room, tag, bytes)?.part(map.as_bytes()).part(key);
    Some(match put {
        None => writer.finish(),
        Some(None) => writer.byte(0).finish(),
        Some(Some(value)) => writer.byte(1).part(value).finish(),
    })
}

fn envelope<'a>(
    room: &'a mut Room,
    tag: u8,
    &Envelope { to, method, argument }: &Envelope<'_>,
    is_call: bool,
) -> Option<&'a [u8]> {
    let bytes = to.actor_type.len() + to.id.len() + method.len() + argument.len();
    let writer = Writer::new(room, tag, bytes)?.part(to.actor_type.as_bytes());
    let writer = writer.part(to.id.as_bytes()).part(method.as_bytes()).part(argument);
    // A call goes on to say that it has no timeout.
    Some(if is_call { writer.byte(0).finish() } else { writer.finish() })
}

/// Passed by value, so that it stays out of memory.
///
/// Invariant: the first `length` bytes of `room` are written.
struct Writer<'a> {
    room: &'a mut Room,
    length: usize,
}

impl<'a> Writer<'a> {
    #[inline(always)]
    fn new(room: &'a mut Room, tag: u8, bytes: usize) -> Option<Self> {
        (bytes <= ROOM_BYTES - FRAMING_BYTES).then(|| Self { room, length: 0 }.byte(tag))
    }

    #[inline(always)]
    fn byte(self, byte: u8) -> Self {
        self.room[self.length].write(byte);
        Self { length: self.length + 1, ..self }
    }

    #[inline(always)]
    fn part(self, bytes: &[u8]) -> Self {
        let Self { room, length } = match bytes.len() {
            length @ ..0x80 => self.byte(length as u8),
            length => self.byte(length as u8 | 0x80).byte((length >> 7) as u8),
        };
        copy(&mut room[length..][..bytes.len()], bytes);
        Self { room, length: length.wrapping_add(bytes.len()) }
    }

    #[inline(always)]
    #[allow(unsafe_code, reason = "to zero the room first would be a call out of the guest")]
    fn finish(self) -> &'a [u8] {
        // SAFETY: by the invariant.
        unsafe { self.room[..self.length].assume_init_ref() }
    }
}

#[cfg(test)]
mod tests {
    use crank_abi::Address;

    use super::*;

    #[test]
    fn the_bytes_are_postcards_at_every_length() {
        let text: String = ('a'..='z').cycle().take(500).collect();
        let mut encoded = 0;
        for (short, long) in (0..130).flat_map(|short| (0..400).map(move |long| (short, long))) {
            let (name, value) = (&text[..short], &text.as_bytes()[1..=long]);
            let to = Address { actor_type: "t", id: name };
            let message = Envelope { to, method: name, argument: value };
            for ask in [
                Ask::SetRoot(value),
                Ask::Get { map: name, key: value },
                Ask::Put { map: name, key: value, value: None },
                Ask::Put { map: name, key: name.as_bytes(), value: Some(value) },
                Ask::Send(message),
                Ask::Call { message, timeout_ms: None },
                Ask::Undo(message),
                Ask::ClearUndo,
                Ask::Random,
                Ask::Return(value),
                Ask::Together(2),
                Ask::AttachUndo(message),
            ] {
                if let Some(bytes) = encode(&ask, &mut [MaybeUninit::uninit(); _]) {
                    assert_eq!(bytes, postcard::to_allocvec(&ask).unwrap(), "{ask:?}");
                    encoded += 1;
                }
            }
        }
        assert!(encoded > 400_000);
    }
}
