//! The actors that were found lately, and their first pages. It changes no result.

use std::cell::{Cell, RefCell};

use super::place::ActorName;

const ACTORS: usize = 4;

/// Invariant: each actor here has that first page.
#[derive(Default)]
pub(super) struct Recent {
    actors: RefCell<[Option<(ActorName, u32)>; ACTORS]>,
    /// Which of them was asked for last, and which is replaced next.
    last: Cell<u8>,
    oldest: Cell<u8>,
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

    /// Must be called when an actor loses its first page.
    pub fn forget_actors(&mut self) {
        self.actors.get_mut().fill(None);
    }
}
