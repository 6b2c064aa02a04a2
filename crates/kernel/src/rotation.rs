//! Taking turns by fuel.
//!
//! Time passes in rounds. In each, every member that is due gets one turn, in the order in which
//! they lined up, and keeps it until it has spent [`TURN_FUEL`]. A crank cannot be interrupted, so
//! a member may overspend; it then sits out as many rounds as it overspent. A newcomer lines up for
//! the next round, which gives the two guarantees: it waits for at most one turn of each other
//! member, and no crowd of newcomers can keep the current round from ending.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use serde::{Deserialize, Serialize};

use crate::TURN_FUEL;

/// A member's place in line. The smallest goes first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Turn {
    pub round: u64,
    ticket: u64,
    /// Always less than [`TURN_FUEL`].
    spent: u64,
}

impl Turn {
    /// The place of a newcomer during the given round. Tickets must only ever grow.
    pub fn after(round: u64, ticket: u64) -> Self {
        Self { round: round + 1, ticket, spent: 0 }
    }

    /// The place after spending some fuel. The ticket is used if that ends the turn.
    pub fn charged(self, fuel: u64, ticket: u64) -> Self {
        let spent = self.spent + fuel;
        match spent / TURN_FUEL {
            0 => Self { spent, ..self },
            rounds => Self { round: self.round + rounds, ticket, spent: spent % TURN_FUEL },
        }
    }
}

/// Members in line. This is only an index: the saved state is each member's [`Turn`]. No two have
/// the same ticket, so the numbers that stand for them here never decide the order.
///
/// Invariant: `front` comes before all the `rest`, and is absent only if they are.
pub(crate) struct Rotation {
    /// Kept apart, since most vats have one lane, and then need no allocation.
    front: Option<(Turn, usize)>,
    rest: BinaryHeap<Reverse<(Turn, usize)>>,
}

impl Rotation {
    pub fn new() -> Self {
        Self::with_room_for(0)
    }

    pub fn with_room_for(members: usize) -> Self {
        Self { front: None, rest: BinaryHeap::with_capacity(members) }
    }

    pub fn len(&self) -> usize {
        usize::from(self.front.is_some()) + self.rest.len()
    }

    pub fn join(&mut self, member: usize, turn: Turn) {
        let newcomer = (turn, member);
        if let Some(front) = self.front {
            self.rest.push(Reverse(front.max(newcomer)));
        }
        self.front = Some(self.front.map_or(newcomer, |front| front.min(newcomer)));
    }

    pub fn leave(&mut self, member: usize) {
        match self.front {
            Some((_, front)) if front == member => self.remove_front(),
            _ => self.rest.retain(|Reverse((_, other))| *other != member),
        }
    }

    /// The whole line, with each member by its name.
    pub fn order<'a, T>(&self, names: &'a BTreeMap<usize, T>) -> Vec<(Turn, Option<&'a T>)> {
        let Self { front, rest } = self;
        let rest = rest.clone().into_sorted_vec().into_iter().rev().map(|Reverse(member)| member);
        front.iter().copied().chain(rest).map(|(turn, member)| (turn, names.get(&member))).collect()
    }

    /// Whose turn it is.
    pub fn front(&self) -> Option<(Turn, usize)> {
        self.front
    }

    /// Moves the front member to a new place.
    pub fn move_front(&mut self, turn: Turn) {
        let front = self.front.as_mut().expect("a member is at the front");
        front.0 = turn;
        if let Some(mut next) = self.rest.peek_mut().filter(|next| next.0 < *front) {
            std::mem::swap(&mut next.0, front);
        }
    }

    pub fn remove_front(&mut self) {
        self.front = self.rest.pop().map(|Reverse(next)| next);
    }
}
