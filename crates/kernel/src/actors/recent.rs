//! The actors and rows that were found lately, and where they lie. It changes no result.
//!
//! A row that is read is mostly written next, and a local call comes back to its caller's rows within the same turn. So most
//! uses of a value need no search.

use std::cell::{Cell, RefCell};

use super::page::Extent;
use super::place::ActorName;

const ACTORS: usize = 4;
const ROWS: usize = 32;
/// No page has that number.
const NOWHERE: Position = Position { first: u32::MAX, page: u32::MAX, extent: Extent::NONE };

/// The bytes of a value's entry.
#[derive(Clone, Copy)]
pub(super) struct Position {
    /// Its actor's first page.
    pub first: u32,
    pub page: u32,
    pub extent: Extent,
}

/// Invariants: each actor here has that first page, and each position is that of a whole entry of that actor.
pub(super) struct Recent {
    actors: RefCell<[Option<(ActorName, u32)>; ACTORS]>,
    /// Which of them was asked for last, and which is replaced next.
    last: Cell<u8>,
    oldest: Cell<u8>,
    /// Each with the [`ending`] of its key, since a wrong guess would wait for a cold page.
    rows: [Cell<(Position, u32)>; ROWS],
}

impl Default for Recent {
    fn default() -> Self {
        let (actors, last, oldest) = Default::default();
        Self { actors, last, oldest, rows: [const { Cell::new((NOWHERE, 0)) }; _] }
    }
}

impl Recent {
    /// An actor's first page, if it was the last to be asked for.
    #[inline(always)]
    pub fn last_actor(&self, actor: &ActorName) -> Option<u32> {
        let actors = self.actors.borrow();
        let (name, first) = actors[usize::from(self.last.get()) % ACTORS].as_ref()?;
        (actor == name).then_some(*first)
    }

    /// An actor's first page. If that is not known here, `search` is asked.
    #[inline(always)]
    pub fn actor(&self, actor: &ActorName, search: impl FnOnce() -> Option<u32>) -> Option<u32> {
        let mut actors = self.actors.borrow_mut();
        for (place, known) in actors.iter().enumerate() {
            if let Some((name, first)) = known
                && name == actor
            {
                self.last.set(place as u8);
                return Some(*first);
            }
        }
        let first = search()?;
        let place = self.oldest.replace(self.oldest.get().wrapping_add(1));
        actors[usize::from(place) % ACTORS] = Some((actor.clone(), first));
        self.last.set(place);
        Some(first)
    }

    /// Where some row of this actor lies, which is likely to be the one with this key.
    #[inline(always)]
    pub fn row(&self, first: u32, key: &[u8]) -> Option<Position> {
        let (position, known) = self.cell(first, key).get();
        (position.first == first && known == ending(key)).then_some(position)
    }

    #[inline(always)]
    pub fn note_row(&self, key: &[u8], position: Position) {
        self.cell(position.first, key).set((position, ending(key)));
    }

    /// Must be called when anything in a page moves.
    pub fn forget_page(&mut self, page: u32) {
        let positions = self.rows.iter_mut().map(|it| &mut it.get_mut().0);
        positions.filter(|it| it.page == page).for_each(|it| *it = NOWHERE);
    }

    /// Must be called when an actor loses its first page.
    pub fn forget_actors(&mut self) {
        self.actors.get_mut().fill(None);
    }

    /// The rows that one crank uses mostly differ in the lengths of their keys.
    #[inline(always)]
    fn cell(&self, first: u32, key: &[u8]) -> &Cell<(Position, u32)> {
        let scattered = first.wrapping_mul(0x9e37_79b9) >> (u32::BITS - ROWS.ilog2());
        &self.rows[(scattered as usize + key.len()) % ROWS]
    }
}

/// A hash of a key's last bytes, in which keys of one length mostly differ.
#[inline(always)]
fn ending(key: &[u8]) -> u32 {
    let word = key.last_chunk().map_or(0, |bytes| u64::from_le_bytes(*bytes));
    (word ^ word >> 32) as u32
}
