//! Taking turns by fuel.
//!
//! Time passes in rounds. In each, every member that is due gets one turn, in the order in which
//! they lined up, and keeps it until it has spent [`TURN_FUEL`]. A crank cannot be interrupted, so
//! a member may overspend; it then sits out as many rounds as it overspent. A newcomer lines up for
//! the next round, which gives the two guarantees: it waits for at most one turn of each other
//! member, and no crowd of newcomers can keep the current round from ending.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::{iter, mem};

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
    /// The place of a newcomer during the given round. Tickets begin at 1, and must only ever grow.
    pub fn after(round: u64, ticket: u64) -> Self {
        Self { round: round + 1, ticket, spent: 0 }
    }

    /// The last place in the given round itself.
    pub fn during(round: u64, ticket: u64) -> Self {
        Self { round, ticket, spent: 0 }
    }

    /// The place before all others during the given round, which is kept whatever is spent. Only one member may have it.
    pub fn first(round: u64) -> Self {
        Self { round, ticket: 0, spent: 0 }
    }

    /// The place after that one and before all others, during the given round. A member keeps it for one message.
    pub fn urgent(round: u64, ticket: u64) -> Self {
        Self { round, ticket: 0, spent: ticket }
    }

    pub fn is_urgent(self) -> bool {
        self.ticket == 0 && self.spent > 0
    }

    /// The place after spending some fuel. The ticket is used if that ends the turn.
    pub fn charged(self, fuel: u64, ticket: u64) -> Self {
        let spent = if self.ticket == 0 { 0 } else { self.spent + fuel };
        match spent / TURN_FUEL {
            0 => Self { spent, ..self },
            rounds => Self { round: self.round + rounds, ticket, spent: spent % TURN_FUEL },
        }
    }
}

/// Members in line. This is only an index: the saved state is each member's [`Turn`]. No two have
/// the same ticket, so the numbers that stand for them here never decide the order.
///
/// Invariant: `front` comes before all others, and is absent only if they are. `line` is sorted.
#[derive(Clone)]
pub(crate) struct Rotation {
    /// Kept apart, since most vats have one lane, and then need no allocation.
    front: Option<(Turn, usize)>,
    /// Those who came last in the order when they joined, as nearly all do.
    line: VecDeque<(Turn, usize)>,
    rest: BinaryHeap<Reverse<(Turn, usize)>>,
}

impl Rotation {
    pub fn new() -> Self {
        Self::with_room_for(0)
    }

    pub fn with_room_for(members: usize) -> Self {
        Self { front: None, line: VecDeque::with_capacity(members), rest: BinaryHeap::new() }
    }

    pub fn len(&self) -> usize {
        usize::from(self.front.is_some()) + self.line.len() + self.rest.len()
    }

    pub fn join(&mut self, member: usize, turn: Turn) {
        let newcomer = (turn, member);
        let Some(front) = &mut self.front else { return self.front = Some(newcomer) };
        let behind = if newcomer < *front { mem::replace(front, newcomer) } else { newcomer };
        if self.line.back().is_none_or(|last| *last < behind) {
            self.line.push_back(behind);
        } else {
            self.rest.push(Reverse(behind));
        }
    }

    pub fn leave(&mut self, member: usize) {
        match self.front {
            Some((_, front)) if front == member => self.remove_front(),
            _ => {
                self.line.retain(|(_, other)| *other != member);
                self.rest.retain(|Reverse((_, other))| *other != member);
            }
        }
    }

    /// The whole line, with each member by its name.
    pub fn order<'a, T>(&self, names: &'a BTreeMap<usize, T>) -> Vec<(Turn, Option<&'a T>)> {
        let mut rest = self.clone();
        let members = iter::from_fn(|| rest.front.inspect(|_| rest.remove_front()));
        members.map(|(turn, member)| (turn, names.get(&member))).collect()
    }

    /// The member that lined up first, apart from those that go before all others, and its ticket.
    pub fn longest_waiting(&self) -> Option<(u64, usize)> {
        let all = self.front.iter().chain(&self.line).chain(self.rest.iter().map(|it| &it.0));
        all.map(|(turn, member)| (turn.ticket, *member)).filter(|(ticket, _)| *ticket > 0).min()
    }

    /// Whose turn it is.
    pub fn front(&self) -> Option<(Turn, usize)> {
        self.front
    }

    /// Gives the front member the place that [`Turn::charged`] has made of its own.
    pub fn move_front(&mut self, turn: Turn) {
        let front = self.front.as_mut().expect("a member is at the front");
        let (before, member) = (mem::replace(&mut front.0, turn), front.1);
        if turn.round != before.round {
            self.remove_front();
            self.join(member, turn);
        }
    }

    pub fn remove_front(&mut self) {
        let is_next = |first: &mut (Turn, usize)| {
            self.rest.peek().is_none_or(|Reverse(other)| *first < *other)
        };
        self.front = self.line.pop_front_if(is_next).or_else(|| Some(self.rest.pop()?.0));
    }
}
