//! The first-in, first-out list inside a lane.

use std::collections::{LinkedList, VecDeque};

/// The most items in one chunk.
const CHUNK: usize = 128;

/// Most lanes only ever hold one message, which then costs no allocation. The others lie in linked
/// chunks, since a flood would make one array stop the kernel to double, and then keep the room.
///
/// Invariant: if there is no `first`, there is no `rest`, and no chunk is empty.
pub(crate) struct Fifo<T> {
    first: Option<T>,
    rest: LinkedList<VecDeque<T>>,
    len: usize,
}

impl<T> Fifo<T> {
    pub fn new() -> Self {
        Self { first: None, rest: LinkedList::new(), len: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.first.is_none()
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn front(&self) -> Option<&T> {
        self.first.as_ref()
    }

    pub fn back(&self) -> Option<&T> {
        self.rest.back().and_then(VecDeque::back).or(self.front())
    }

    pub fn push_back(&mut self, item: T) {
        self.len += 1;
        if self.first.is_none() {
            return self.first = Some(item);
        }
        match self.rest.back_mut() {
            Some(chunk) if chunk.len() < CHUNK => chunk.push_back(item),
            _ => {
                let mut chunk = VecDeque::with_capacity((2 * self.len).min(CHUNK));
                chunk.push_back(item);
                self.rest.push_back(chunk);
            }
        }
    }

    pub fn pop_front(&mut self) -> Option<T> {
        let item = self.first.take()?;
        self.len -= 1;
        if let Some(chunk) = self.rest.front_mut() {
            self.first = chunk.pop_front();
            if chunk.is_empty() {
                self.rest.pop_front();
            }
        }
        Some(item)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.first.iter().chain(self.rest.iter().flatten())
    }

    pub fn iter_mut(&mut self) -> impl DoubleEndedIterator<Item = &mut T> {
        self.first.iter_mut().chain(self.rest.iter_mut().flatten())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_keep_their_order_across_chunks() {
        let (mut fifo, mut model, mut next) = (Fifo::new(), VecDeque::new(), 0..);
        for (pushed, popped) in [(1, 2), (3, 1), (3 * CHUNK, CHUNK + 1), (CHUNK, 4 * CHUNK), (2, 0)]
        {
            for item in next.by_ref().take(pushed) {
                fifo.push_back(item);
                model.push_back(item);
            }
            assert!(fifo.iter().eq(&model));
            assert!(fifo.iter_mut().rev().eq(model.iter_mut().rev()));
            for _ in 0..popped {
                assert_eq!(fifo.pop_front(), model.pop_front());
                assert_eq!((fifo.len(), fifo.back()), (model.len(), model.back()));
            }
        }
    }
}
