//! A bare Raft replica, wired to a real [`Rejoin`] as that asks its caller to do.
//!
//! An entry is only its term, an append carries the log from its start, and writes are saved at
//! once. Only leaders learn of commits. There is no pre-vote, as that only makes elections rarer.

use crank_kernel::BatchIndex;

use super::rule::{self, Rule};
use crate::rejoin::{Boot, Directive, Disk, Hello, Log, Rejoin, Stamp};
use crate::{NodeId, Position};

/// A replica's place in its group, from 0.
pub type Seat = usize;

/// The term of each entry.
pub type Entries = Vec<u8>;

/// What outlasts a restart.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct Saved {
    pub term: u8,
    pub vote: Option<Seat>,
    pub entries: Entries,
    pub committed: usize,
    pub disk: Disk,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Role {
    Follower,
    Candidate { votes: Vec<bool> },
    Leader { matched: Vec<usize> },
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Raft {
    Solicit {
        last: Position,
    },
    Vote,
    /// `matched` is how much the leader believes the receiver to hold.
    Append {
        entries: Entries,
        matched: usize,
    },
    Appended {
        length: usize,
    },
    Refusal,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Message {
    Hello(Hello),
    Raft { stamp: Stamp, term: u8, body: Raft },
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Replica {
    seat: Seat,
    members: usize,
    boots: u64,
    broken: Option<Rule>,
    pub saved: Saved,
    pub role: Role,
    pub rejoin: Rejoin,
    /// Its disk has lost something, and it has not caught up since.
    pub is_bad: bool,
    /// It has heeded a leader that believed it to hold more than it does. raft-rs would panic.
    pub was_overrated: bool,
}

pub fn node(seat: Seat) -> NodeId {
    NodeId(seat as u64 + 1)
}

pub fn end_of(entries: &[u8]) -> Position {
    let term = entries.last().copied().unwrap_or_default().into();
    Position { term, index: BatchIndex(entries.len() as u64) }
}

impl Replica {
    pub fn new(seat: Seat, members: usize, broken: Option<Rule>) -> Self {
        Self::boot(seat, members, broken, 0, Saved::default())
    }

    /// Starts again, from its own disk or from `swapped`.
    pub fn restart(&mut self, swapped: Option<Saved>) {
        let is_bad = self.is_bad || swapped.is_some();
        let saved = swapped.unwrap_or_else(|| self.saved.clone());
        let booted = Self::boot(self.seat, self.members, self.broken, self.boots + 1, saved);
        *self = Self { is_bad, ..booted };
    }

    fn boot(seat: Seat, members: usize, broken: Option<Rule>, boots: u64, saved: Saved) -> Self {
        let peers: Vec<NodeId> = (0..members).filter(|&peer| peer != seat).map(node).collect();
        let rejoin = Rejoin::new(node(seat), &peers, Boot(boots * 10 + seat as u64), saved.disk);
        let role = Role::Follower;
        Self {
            seat,
            members,
            boots,
            broken,
            saved,
            role,
            rejoin,
            is_bad: false,
            was_overrated: false,
        }
    }

    /// Lets time pass until it has no patience left. Whatever it says meanwhile is lost.
    pub fn wait(&mut self) {
        while !self.rejoin.is_caught_up() {
            self.ask(self.seat);
            if self.rejoin.patience_ticks == 0 {
                break;
            }
        }
    }

    /// One tick. Of the messages that follow, only the one for `to` is kept.
    pub fn ask(&mut self, to: Seat) -> Option<Message> {
        self.rejoin.tick(self.log());
        self.obey(to)
    }

    pub fn leads(&self) -> bool {
        matches!(self.role, Role::Leader { .. })
    }

    pub fn may_campaign(&self) -> bool {
        self.rejoin.may_campaign(self.log().last) || self.overlooks(Rule::CampaignByFloor)
    }

    pub fn campaign(&mut self) {
        self.follow(self.saved.term + 1);
        self.saved.vote = Some(self.seat);
        self.role = Role::Candidate { votes: vec![false; self.members] };
        self.count_vote(self.seat);
    }

    pub fn propose(&mut self) {
        self.saved.entries.push(self.saved.term);
        self.count_append(self.seat, self.saved.entries.len());
    }

    /// What it has to say to `to` in its role. A leader sends the first `length` of its entries.
    pub fn address(&self, to: Seat, length: usize) -> Option<Message> {
        let body = match &self.role {
            Role::Follower => return None,
            Role::Candidate { .. } => Raft::Solicit { last: self.log().last },
            Role::Leader { matched } => Raft::Append {
                entries: self.saved.entries[..length].to_vec(),
                matched: matched[to],
            },
        };
        Some(self.stamped(to, body))
    }

    /// Takes a message, and gives the answer to its sender.
    pub fn receive(&mut self, from: Seat, message: Message) -> Option<Message> {
        match message {
            Message::Hello(hello) => {
                let log = self.log();
                rule::handle(self.broken, &mut self.rejoin, node(from), hello, log);
                self.obey(from)
            }
            Message::Raft { stamp, term, body } => {
                let is_heard =
                    self.rejoin.accepts(node(from), stamp) || self.overlooks(Rule::CheckStamps);
                let hello = self.obey(from);
                if !is_heard {
                    return hello;
                }
                self.step(from, term, body).map(|answer| self.stamped(from, answer))
            }
        }
    }

    fn step(&mut self, from: Seat, term: u8, body: Raft) -> Option<Raft> {
        if let Raft::Solicit { last } = body
            && !self.rejoin.may_vote_for(last)
            && !self.overlooks(Rule::VoteByFloor)
        {
            return None;
        }
        if term > self.saved.term {
            self.follow(term);
        }
        match body {
            Raft::Solicit { .. } | Raft::Append { .. } if term < self.saved.term => {
                return Some(Raft::Refusal);
            }
            _ if term < self.saved.term => {}
            Raft::Solicit { last } => {
                if last >= self.log().last && *self.saved.vote.get_or_insert(from) == from {
                    return Some(Raft::Vote);
                }
            }
            Raft::Append { entries, matched } => {
                self.role = Role::Follower;
                self.was_overrated |= matched > self.saved.entries.len();
                let length = entries.len();
                if !self.saved.entries.starts_with(&entries) {
                    self.saved.entries = entries;
                }
                self.saved.committed = self.saved.committed.min(self.saved.entries.len());
                return Some(Raft::Appended { length });
            }
            Raft::Vote => self.count_vote(from),
            Raft::Appended { length } => self.count_append(from, length),
            Raft::Refusal => {}
        }
        None
    }

    /// Carries out the directives, and gives the hello for `partner`, if there is one.
    fn obey(&mut self, partner: Seat) -> Option<Message> {
        while let Some(directive) = self.rejoin.poll_directive() {
            match directive {
                Directive::MarkWhole => {
                    self.saved.disk = Disk::Whole;
                    self.rejoin.marked(self.log());
                }
                Directive::Join { .. } if self.breaks(Rule::AdoptTerm) => {}
                Directive::Join { term } => {
                    self.follow(term as u8);
                    self.saved.vote = Some(self.seat).filter(|_| !self.breaks(Rule::CountAsVoted));
                }
                Directive::Resume(_) => unreachable!("there are no checkpoints"),
                Directive::Forget(peer) => {
                    let met = peer == node(partner);
                    if !self.breaks(if met { Rule::ForgetOnMeeting } else { Rule::ForgetOnHearsay })
                    {
                        self.forget(peer.0 as Seat - 1);
                    }
                }
            }
        }
        self.is_bad &= !self.rejoin.is_caught_up();
        let log = self.log();
        let hellos = std::iter::from_fn(|| self.rejoin.poll_hello(log));
        hellos.filter(|(to, _)| *to == node(partner)).last().map(|(_, hello)| Message::Hello(hello))
    }

    fn forget(&mut self, peer: Seat) {
        match &mut self.role {
            Role::Follower => {}
            Role::Candidate { votes } => votes[peer] = false,
            Role::Leader { matched } => matched[peer] = 0,
        }
    }

    fn follow(&mut self, term: u8) {
        self.role = Role::Follower;
        self.saved.term = term;
        self.saved.vote = None;
    }

    fn count_vote(&mut self, from: Seat) {
        let Role::Candidate { votes } = &mut self.role else { return };
        votes[from] = true;
        if votes.iter().filter(|&&granted| granted).count() > self.members / 2 {
            self.role = Role::Leader { matched: vec![0; self.members] };
            self.propose();
        }
    }

    fn count_append(&mut self, from: Seat, length: usize) {
        let Role::Leader { matched } = &mut self.role else { return };
        matched[from] = matched[from].max(length);
        let holders = matched.iter().filter(|&&held| held >= length).count();
        if holders > self.members / 2
            && self.saved.entries.get(length - 1) == Some(&self.saved.term)
        {
            self.saved.committed = self.saved.committed.max(length);
        }
    }

    fn stamped(&self, to: Seat, body: Raft) -> Message {
        Message::Raft { stamp: self.rejoin.stamp(node(to)), term: self.saved.term, body }
    }

    fn log(&self) -> Log {
        let Saved { term, entries, committed, .. } = &self.saved;
        Log {
            term: (*term).into(),
            last: end_of(entries),
            committed: end_of(&entries[..*committed]),
            checkpoint: Some(BatchIndex(0)),
        }
    }

    fn breaks(&self, rule: Rule) -> bool {
        self.broken == Some(rule)
    }

    /// Whether it goes ahead although `rule`, one of those that hold it back, says no.
    fn overlooks(&self, rule: Rule) -> bool {
        self.breaks(Rule::Abstain) || (self.breaks(rule) && self.rejoin.has_joined())
    }
}
