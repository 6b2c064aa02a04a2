//! A group of replicas, the network between them, and a record of all that they have decided.

use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use xxhash_rust::xxh3::Xxh3Default;

use super::plan::Plan;
use super::replica::{Entries, Message, Replica, Seat, last_of, node};
use super::rule::Rule;
use crate::rejoin::roster::counters::Reading;

/// No exchange takes more messages than this. One that did would be taken for endless.
const LONGEST_EXCHANGE: usize = 12;

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Letter {
    pub from: Seat,
    pub to: Seat,
    pub message: Message,
}

#[derive(Debug, Clone)]
pub struct Group {
    /// Shared between states until one of them is changed.
    replicas: Vec<Arc<Described>>,
    /// Messages that were held up. Each may arrive at any time, any number of times, or never.
    pub strays: Vec<Letter>,
    /// The log of each term's leader, as it last was. Empty if the term has had none.
    pub written: Vec<Entries>,
    /// The longest log ever committed.
    pub committed: Entries,
    pub had_rival_leaders: bool,
    had_rival_commits: bool,
}

/// A replica, and its part of the group's hash: its counters, and a digest of all the rest.
#[derive(Debug, Clone)]
struct Described(Replica, OnceLock<(u64, Vec<Reading>)>);

impl Group {
    pub fn blank(plan: &Plan, broken: Option<Rule>) -> Self {
        let replica = |seat| Described(Replica::new(seat, plan, broken), OnceLock::new());
        Self {
            replicas: (0..plan.seats()).map(replica).map(Arc::new).collect(),
            strays: Vec::new(),
            written: Vec::new(),
            committed: Entries::new(),
            had_rival_leaders: false,
            had_rival_commits: false,
        }
    }

    pub fn seats(&self) -> std::ops::Range<Seat> {
        0..self.replicas.len()
    }

    pub fn replica(&self, seat: Seat) -> &Replica {
        &self.replicas[seat].0
    }

    pub fn replicas(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.iter().map(|described| &described.0)
    }

    /// Lets one replica act, and records what it decides.
    pub fn act<T>(&mut self, seat: Seat, action: impl FnOnce(&mut Replica) -> T) -> T {
        let Described(replica, description) = Arc::make_mut(&mut self.replicas[seat]);
        description.take();
        let led_before = replica.leads().then_some(replica.saved.term);
        let result = action(replica);

        let saved = &replica.saved;
        if replica.leads() {
            let term = usize::from(saved.term);
            self.written.resize(self.written.len().max(term + 1), Entries::new());
            let is_new = led_before != Some(saved.term);
            self.had_rival_leaders |= is_new && !self.written[term].is_empty();
            self.written[term].clone_from(&saved.entries);

            let committed = &saved.entries[..saved.committed];
            if committed.starts_with(&self.committed) {
                self.committed = committed.to_vec();
            }
            self.had_rival_commits |= !self.committed.starts_with(committed);
        }
        result
    }

    /// Passes a message and its answers to and fro until one side has nothing to add, or until
    /// message number `held_up` goes astray. Returns how many were sent.
    pub fn exchange(&mut self, mut letter: Letter, held_up: Option<usize>) -> usize {
        let pair = [letter.from, letter.to];
        let mut sent = 0;
        loop {
            assert!(sent < LONGEST_EXCHANGE, "two replicas talk without end");
            sent += 1;
            if held_up == Some(sent) {
                self.strays.push(letter);
                break;
            }
            let Letter { from, to, message } = letter;
            match self.act(to, |replica| replica.receive(from, message)) {
                Some(message) => letter = Letter { from: to, to: from, message },
                None => break,
            }
        }
        for seat in pair {
            if !self.replica(seat).rejoin.is_caught_up() {
                self.act(seat, Replica::wait);
            }
        }
        sent
    }

    /// Whether a replica's disk is good, and has every commit and the latest term.
    pub fn holds_all_that_was_decided(&self, seat: Seat) -> bool {
        let Replica { saved, is_bad, .. } = self.replica(seat);
        !is_bad
            && saved.entries.starts_with(&self.committed)
            && self.replicas().all(|other| other.saved.term <= saved.term)
    }

    /// Whether every commit agrees with every other, and with the log of every later leader.
    pub fn keeps_commits(&self) -> bool {
        let term = usize::from(last_of(&self.committed).term);
        let mut later = self.written.iter().skip(term + 1).filter(|log| !log.is_empty());
        !self.had_rival_commits && later.all(|log| log.starts_with(&self.committed))
    }
}

/// The protocol only compares its counters and steps up the highest, so two groups whose counters
/// stand in the same order have the same futures. Hashing ranks makes the state space finite.
impl Hash for Group {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut readings = Vec::with_capacity(128);
        for described in &self.replicas {
            let (digest, counters) = described.1.get_or_init(|| describe(described.0.clone()));
            digest.hash(hasher);
            readings.extend_from_slice(counters);
        }
        for mut stray in self.strays.iter().cloned() {
            let (from, to) = (node(stray.from), node(stray.to));
            match &mut stray.message {
                Message::Hello(hello) => hello.greeting.take_counters((from, to), &mut readings),
                Message::Raft { stamp, .. } => stamp.take_counters(from, &mut readings),
            }
            stray.hash(hasher);
        }
        let mut ranked = readings.clone();
        ranked.sort_unstable();
        ranked.dedup();
        for reading in &readings {
            ranked.partition_point(|other| other < reading).hash(hasher);
        }
        (&self.written, &self.committed, self.had_rival_leaders, self.had_rival_commits)
            .hash(hasher);
    }
}

impl PartialEq for Group {
    fn eq(&self, other: &Self) -> bool {
        digest(self) == digest(other)
    }
}

fn describe(mut replica: Replica) -> (u64, Vec<Reading>) {
    let mut readings = Vec::new();
    replica.rejoin.roster.take_counters(&mut readings);
    (digest(&replica), readings)
}

pub fn digest(value: &impl Hash) -> u64 {
    let mut hasher = Xxh3Default::new();
    value.hash(&mut hasher);
    hasher.finish()
}
