//! Which method each of a batch's new requests calls. A kernel forgets that when the request ends, so the index keeps it.

use crank_abi::Address;

use crate::collections::encoding::{NUMBER_BYTES_MAX, write_within};
use crate::{ActorId, KeyDigest};

/// The requests that a batch has admitted, in order.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Admissions {
    /// Each key, and where its handler ends in `handlers`.
    keys: Vec<(KeyDigest, usize)>,
    handlers: Vec<u8>,
}

impl Admissions {
    pub(crate) fn clear(&mut self) {
        self.keys.clear();
        self.handlers.clear();
    }

    pub(crate) fn room_bytes(&self) -> usize {
        self.keys.capacity() * size_of::<(KeyDigest, usize)>() + self.handlers.capacity()
    }

    /// Adds the next.
    pub fn add(&mut self, key: KeyDigest, actor: Address<'_>, method: &str) {
        let bytes = 3 * NUMBER_BYTES_MAX + actor.actor_type.len() + actor.id.len() + method.len();
        write_within(&mut self.handlers, bytes, |pen| {
            pen.text(actor.actor_type).text(actor.id).text(method)
        });
        self.keys.push((key, self.handlers.len()));
    }

    /// Each key, with its handler for [`decode`](Self::decode).
    pub fn iter(&self) -> impl Iterator<Item = (KeyDigest, &[u8])> {
        self.keys.iter().scan(0, |start, &(key, end)| {
            Some((key, &self.handlers[std::mem::replace(start, end)..end]))
        })
    }

    /// A handler's actor and method.
    pub fn decode(handler: &[u8]) -> Option<(ActorId, String)> {
        let (actor_type, id, method) = postcard::from_bytes(handler).ok()?;
        Some((ActorId { actor_type, id }, method))
    }
}
