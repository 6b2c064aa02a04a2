//! Linearizable reads, while they wait for a majority to confirm that the leader still leads.
//!
//! A read must not share a round that began before it arrived: another leader may have answered a
//! write in between. So reads gather while a round is out, and go together in the next.
//!
//! A batch that is cut after a read has arrived is as good as a round, and costs nothing: whatever was
//! answered before the read began is earlier in the log. So a busy kernel needs no rounds at all.

use std::collections::VecDeque;

use crank_kernel::Query;

use super::leader::intake::Origin;

/// More rounds at once would shorten a read's wait by less than each costs in heartbeats.
const ROUNDS_IN_FLIGHT: usize = 2;

type Read = (Query, Origin);

#[derive(Default)]
pub struct Reads {
    gathering: Vec<Read>,
    /// Oldest first.
    rounds: VecDeque<(u64, Vec<Read>)>,
    last_round: u64,
}

impl Reads {
    pub fn len(&self) -> usize {
        self.gathering.len() + self.rounds.iter().map(|(_, reads)| reads.len()).sum::<usize>()
    }

    pub fn push(&mut self, query: Query, origin: Origin) {
        self.gathering.push((query, origin));
    }

    /// The reads that a batch which is cut now will confirm.
    pub fn ride(&mut self) -> impl Iterator<Item = Read> {
        self.gathering.drain(..)
    }

    pub fn wants_round(&self) -> bool {
        !self.gathering.is_empty() && self.rounds.len() < ROUNDS_IN_FLIGHT
    }

    /// Gives the number of the new round.
    pub fn start_round(&mut self) -> u64 {
        self.last_round += 1;
        self.rounds.push_back((self.last_round, std::mem::take(&mut self.gathering)));
        self.last_round
    }

    /// The reads that a confirmed round frees.
    pub fn confirm(&mut self, round: u64) -> impl Iterator<Item = Read> {
        let count = self.rounds.partition_point(|(number, _)| *number <= round);
        self.rounds.drain(..count).flat_map(|(_, reads)| reads)
    }

    pub fn into_origins(self) -> impl Iterator<Item = Origin> {
        let rounds = self.rounds.into_iter().flat_map(|(_, reads)| reads);
        rounds.chain(self.gathering).map(|(_, origin)| origin)
    }
}
