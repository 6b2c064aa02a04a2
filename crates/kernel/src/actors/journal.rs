//! The writes of the crank under way, so that they can be hashed, shown or taken back.
//!
//! Each is noted once, in the bytes that the [transcript](crate::inspect::transcript) gives it. So a commit is one copy,
//! and only a crank that fails or is observed reads them again.

use std::ops::Range;

use serde_bytes::Bytes;

use super::page::Value;
use super::place::{ActorName, Place, Sought, are_equal};
use super::store::Held;
use crate::checkpoint::chain::Link;
use crate::checkpoint::stored::Stored;
use crate::collections::encoding::{append, take};

/// One write of the crank under way.
pub(crate) struct Written<'a> {
    pub actor: ActorName,
    pub place: Place,
    pub before: Option<Value<'a>>,
    pub after: Option<Value<'a>>,
}

#[derive(Default)]
pub(super) struct Journal {
    /// For each write: its link; its actor, unless that is the same as before; its place; its value.
    steps: Vec<u8>,
    changes: Vec<Change>,
    /// The small values that were overwritten, end to end.
    copies: Vec<u8>,
    /// Where the last actor's name is in `steps`.
    actor: Range<usize>,
}

struct Change {
    /// Where its step begins, and the last step that names an actor.
    at: usize,
    actor: Range<usize>,
    before: Option<Before>,
}

enum Before {
    Copied { checksum: u32, at: Range<usize> },
    Large(Stored),
}

impl Journal {
    pub fn len(&self) -> usize {
        self.changes.len()
    }

    pub fn steps(&self) -> &[u8] {
        &self.steps
    }

    #[inline]
    pub fn note(
        &mut self,
        actor: &ActorName,
        place: Sought<'_>,
        before: Option<Held<'_>>,
        after: Option<&[u8]>,
    ) {
        let at = self.steps.len();
        if at > 0 && are_equal(&self.steps[self.actor.clone()], actor.bytes()) {
            self.steps.extend_from_slice(&[Link::Write as u8, 0]);
        } else {
            self.name(actor);
        }
        place.spell(&mut self.steps);
        append(&mut self.steps, &after.map(Bytes::new));
        let before = before.map(|held| match held {
            Held::Paged(Value { checksum, bytes }) => {
                let from = self.copies.len();
                self.copies.extend_from_slice(bytes);
                Before::Copied { checksum, at: from..self.copies.len() }
            }
            Held::Large(stored) => Before::Large(stored.clone()),
        });
        self.changes.push(Change { at, actor: self.actor.clone(), before });
    }

    fn name(&mut self, actor: &ActorName) {
        if self.changes.capacity() == 0 {
            self.changes.reserve(8);
            self.steps.reserve(1024);
            self.copies.reserve(512);
        }
        append(&mut self.steps, &(Link::Write as u8, Some(actor)));
        self.actor = self.steps.len() - actor.bytes().len()..self.steps.len();
    }

    /// What the nth write has replaced.
    #[inline]
    pub fn before(&self, nth: usize) -> Option<Held<'_>> {
        Some(match self.changes[nth].before.as_ref()? {
            Before::Copied { checksum, at } => {
                Held::Paged(Value { checksum: *checksum, bytes: &self.copies[at.clone()] })
            }
            Before::Large(stored) => Held::Large(stored),
        })
    }

    pub fn written(&self, nth: usize) -> Written<'_> {
        type Step<'a> = (u8, Option<&'a [u8]>, Place, Option<&'a [u8]>);
        let Change { at, actor, .. } = &self.changes[nth];
        let ((_, _, place, after), _) = take::<Step<'_>>(&self.steps[*at..]).expect("we wrote it");
        Written {
            actor: ActorName::of(&self.steps[actor.clone()]),
            place,
            before: self.before(nth).map(Held::value),
            after: after.map(Value::new),
        }
    }

    /// Forgets all, but keeps the buffers.
    pub fn clear(&mut self) {
        self.steps.clear();
        self.changes.clear();
        self.copies.clear();
    }
}
