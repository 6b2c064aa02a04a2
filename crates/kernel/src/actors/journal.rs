//! The writes of the crank under way, so that they can be hashed, shown or taken back.
//!
//! Each is noted once, in the bytes that the [transcript](crate::inspect::transcript) gives it. So a commit is one copy,
//! and only a crank that fails or is observed reads them again.

use std::ops::Range;

use super::page::Value;
use super::place::{ActorName, Path, Place, map_and_key};
use super::store::{Cursor, Held};
use crate::api::rules::VALUE_ENTRY_BYTES;
use crate::checkpoint::chain::Link;
use crate::checkpoint::stored::Stored;
use crate::collections::encoding::{NUMBER_BYTES_MAX, Reader, take, write_within};
use crate::collections::name::are_equal_inline;

/// One write of the crank under way.
pub(crate) struct Written<'a> {
    pub actor: ActorName,
    pub place: Place,
    pub before: Option<Value<'a>>,
    pub after: Option<Value<'a>>,
}

#[derive(Default)]
pub(crate) struct Journal {
    /// For each write: its link; its actor, unless that is the same as before; its place; its value.
    steps: Vec<u8>,
    changes: Vec<Change>,
    /// The values that were overwritten: the small ones end to end, and the large ones.
    copies: Vec<u8>,
    large: Vec<Stored>,
    /// Where in `steps` the name is of the actor that the last step is for. No name is empty.
    actor: Range<usize>,
    /// How many writes came before the running handler's latest stretch.
    stretch: usize,
}

struct Change {
    /// Where its step begins, and the last step that names an actor.
    at: usize,
    actor: Range<usize>,
    before: Before,
    /// Where it was made, if it has overwritten a value in place.
    cursor: Cursor,
    growth: i32,
    is_timer: bool,
}

enum Before {
    Nothing,
    Copied { checksum: u32, at: Range<usize> },
    Large(usize),
}

impl Journal {
    pub(super) fn len(&self) -> usize {
        self.changes.len()
    }

    pub(super) fn steps(&self) -> &[u8] {
        &self.steps
    }

    /// About how much memory it keeps for later cranks.
    pub fn room_bytes(&self) -> usize {
        self.steps.capacity()
            + self.copies.capacity()
            + self.changes.capacity() * size_of::<Change>()
    }

    #[inline(always)]
    pub(super) fn note(
        &mut self,
        actor: &ActorName,
        (path, cursor): (Path<'_>, Cursor),
        before: Option<Held<'_>>,
        after: Option<&[u8]>,
    ) {
        let at = self.steps.len();
        let is_named = are_equal_inline(&self.steps[self.actor.clone()], actor.bytes());
        if !is_named {
            self.name(actor);
        }
        // No slice is so long that this could wrap around.
        let bytes = path.name.len().wrapping_add(after.map_or(0, <[u8]>::len));
        write_within(
            &mut self.steps,
            bytes.wrapping_add(4 + 2 * NUMBER_BYTES_MAX),
            #[inline(always)]
            |pen| {
                let pen = if is_named { pen.raw(&[Link::Write as u8, 0]) } else { pen };
                path.spell(pen).optional(after)
            },
        );
        let weight =
            |size: Option<usize>| size.map_or(0, |size| VALUE_ENTRY_BYTES as i32 + size as i32);
        let growth = weight(after.map(<[u8]>::len)) - weight(before.map(|it| it.value().size()));
        let before = match before {
            None => Before::Nothing,
            Some(Held::Paged(Value { checksum, bytes })) => {
                let from = self.copies.len();
                self.copies.extend_from_slice(bytes);
                Before::Copied { checksum, at: from..self.copies.len() }
            }
            Some(Held::Large(stored)) => {
                self.large.push(stored.clone());
                Before::Large(self.large.len() - 1)
            }
        };
        let is_timer = path.is_timer();
        self.changes.push(Change {
            at,
            actor: self.actor.clone(),
            before,
            cursor,
            growth,
            is_timer,
        });
    }

    #[inline(never)]
    fn name(&mut self, actor: &ActorName) {
        let name = actor.bytes();
        write_within(&mut self.steps, 2 + NUMBER_BYTES_MAX + name.len(), |pen| {
            pen.byte(Link::Write as u8).optional(Some(name))
        });
        self.actor = self.steps.len() - name.len()..self.steps.len();
    }

    pub(super) fn growths(&self) -> impl Iterator<Item = (i64, bool)> {
        self.changes.iter().map(|it| (it.growth.into(), it.is_timer))
    }

    pub(super) fn cursor(&self, nth: usize) -> Cursor {
        self.changes[nth].cursor
    }

    /// What the nth write has replaced.
    pub(super) fn before(&self, nth: usize) -> Option<Held<'_>> {
        match &self.changes[nth].before {
            Before::Nothing => None,
            Before::Copied { checksum, at } => {
                Some(Held::Paged(Value { checksum: *checksum, bytes: &self.copies[at.clone()] }))
            }
            Before::Large(place) => Some(Held::Large(&self.large[*place])),
        }
    }

    /// The map that the nth write is to, if it is to a row.
    #[inline]
    pub(super) fn map(&self, nth: usize) -> Option<&[u8]> {
        let Change { at, actor, .. } = &self.changes[nth];
        let place = &self.steps[actor.end.max(at + 2)..];
        Some(map_and_key(Reader(place.strip_prefix(&[1])?).bytes().ok()?).0)
    }

    pub(super) fn written(&self, nth: usize) -> Written<'_> {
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
    pub(super) fn clear(&mut self) {
        self.steps.clear();
        self.changes.clear();
        self.copies.clear();
        self.large.clear();
        (self.actor, self.stretch) = (0..0, 0);
    }

    /// Forgets all but the first so many writes.
    pub(super) fn truncate(&mut self, count: usize) {
        if count == 0 {
            return self.clear();
        }
        if let Some(first_gone) = self.changes.get(count) {
            self.steps.truncate(first_gone.at);
            self.actor = 0..0;
            self.changes.truncate(count);
        }
        self.stretch = self.stretch.min(count);
    }

    pub(super) fn begin_stretch(&mut self) {
        self.stretch = self.len();
    }

    pub(super) fn stretch(&self) -> usize {
        self.stretch
    }
}
