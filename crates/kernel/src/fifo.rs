//! The first-in, first-out list inside a lane.

use std::collections::LinkedList;

/// Most lanes only ever hold one message, which then costs no allocation. The others are linked,
/// since a flood would make an array stop the kernel to double, and then keep the room.
///
/// Invariant: if there is no `first`, there is no `rest`.
pub(crate) struct Fifo<T> {
    first: Option<T>,
    rest: LinkedList<T>,
}

impl<T> Fifo<T> {
    pub fn new() -> Self {
        Self { first: None, rest: LinkedList::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.first.is_none()
    }

    pub fn len(&self) -> usize {
        usize::from(self.first.is_some()) + self.rest.len()
    }

    pub fn front(&self) -> Option<&T> {
        self.first.as_ref()
    }

    pub fn back(&self) -> Option<&T> {
        self.rest.back().or(self.front())
    }

    pub fn push_back(&mut self, item: T) {
        match self.first {
            Some(_) => self.rest.push_back(item),
            None => self.first = Some(item),
        }
    }

    pub fn pop_front(&mut self) -> Option<T> {
        std::mem::replace(&mut self.first, self.rest.pop_front())
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.first.iter().chain(&self.rest)
    }

    pub fn iter_mut(&mut self) -> impl DoubleEndedIterator<Item = &mut T> {
        self.first.iter_mut().chain(&mut self.rest)
    }
}
