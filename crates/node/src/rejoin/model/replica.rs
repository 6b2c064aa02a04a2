//! A bare Raft replica, wired to a real [`Rejoin`] as that asks its caller to do.
//!
//! An entry is only its term and members, an append carries the log from its start, and writes are saved at
//! once. Only leaders learn of commits. There is no pre-vote, as that only makes elections rarer.

use std::sync::Arc;

use crank_kernel::BatchIndex;

use super::plan::Plan;
use super::rule::{self, Rule};
use crate::rejoin::{Boot, Directive, Disk, Hello, Log, Rejoin, Stamp};
use crate::{Members, NodeId, Position};

/// A replica's place in its group, from 0.
pub type Seat = usize;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Entry {
    pub term: u8,
    /// The members by then, as a stage of the [`Plan`].
    pub stage: u8,
}

pub type Entries = Vec<Entry>;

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
    pub plan: Plan,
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

pub fn seat(node: NodeId) -> Seat {
    node.0 as Seat - 1
}

pub fn last_of(entries: &[Entry]) -> Entry {
    entries.last().copied().unwrap_or_default()
}

pub fn end_of(entries: &[Entry]) -> Position {
    let term = last_of(entries).term.into();
    Position { term, index: BatchIndex(entries.len() as u64) }
}

impl Replica {
    pub fn new(seat: Seat, plan: &Plan, broken: Option<Rule>) -> Self {
        Self::boot(seat, plan, broken, 0, Saved::default())
    }

    /// Starts again, from its own disk or from `swapped`.
    pub fn restart(&mut self, swapped: Option<Saved>) {
        let is_bad = self.is_bad || swapped.is_some();
        let saved = swapped.unwrap_or_else(|| self.saved.clone());
        let booted = Self::boot(self.seat, &self.plan, self.broken, self.boots + 1, saved);
        *self = Self { is_bad, ..booted };
    }

    fn boot(seat: Seat, plan: &Plan, broken: Option<Rule>, boots: u64, saved: Saved) -> Self {
        let mut rejoin = Rejoin::new(node(seat), Boot(boots * 10 + seat as u64), saved.disk);
        // The worst placement that it could have: the first.
        rejoin.hint(&plan.stage(0).expect("there are founders").voters);
        let role = Role::Follower;
        Self {
            seat,
            plan: plan.clone(),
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
        self.rejoin.tick(&self.log());
        self.obey(to)
    }

    pub fn leads(&self) -> bool {
        matches!(self.role, Role::Leader { .. })
    }

    pub fn may_campaign(&self) -> bool {
        let is_free =
            self.rejoin.may_campaign(self.log().last) || self.overlooks(Rule::CampaignByFloor);
        is_free && self.members().is_known()
    }

    /// The last that its log names. A blank disk knows the founders only if no later placement exists.
    pub fn members(&self) -> Arc<Members> {
        let is_founder = self.plan.is_founder(self.seat)
            && (self.plan.is_fixed() || self.saved.disk == Disk::Whole || self.boots == 0);
        let members = self.plan.stage(last_of(&self.saved.entries).stage);
        members
            .filter(|_| is_founder || !self.saved.entries.is_empty())
            .cloned()
            .unwrap_or_default()
    }

    /// Whether it leads, has committed in its own term the last change, and has another to make.
    pub fn may_change(&self) -> bool {
        let Saved { term, entries, committed, .. } = &self.saved;
        let stage = last_of(entries).stage;
        self.leads()
            && last_of(&entries[..*committed]) == Entry { term: *term, stage }
            && self.plan.stage(stage + 1).is_some_and(|next| next.is_voter(node(self.seat)))
    }

    pub fn campaign(&mut self) {
        self.follow(self.saved.term + 1);
        self.saved.vote = Some(self.seat);
        self.role = Role::Candidate { votes: vec![false; self.plan.seats()] };
        self.count_vote(self.seat);
    }

    pub fn propose(&mut self) {
        self.append(last_of(&self.saved.entries).stage);
    }

    pub fn change(&mut self) {
        assert!(self.may_change());
        self.append(last_of(&self.saved.entries).stage + 1);
    }

    fn append(&mut self, stage: u8) {
        self.saved.entries.push(Entry { term: self.saved.term, stage });
        self.count_append(self.seat, self.saved.entries.len());
    }

    /// What it has to say to `to` in its role. A leader sends the first `length` of its entries.
    pub fn address(&self, to: Seat, length: usize) -> Option<Message> {
        let body = match &self.role {
            _ if !self.members().contains(node(to)) => return None,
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
                    self.rejoin.marked(&self.log());
                }
                Directive::Join { .. } if self.breaks(Rule::AdoptTerm) => {}
                Directive::Join { term } => {
                    self.follow(term as u8);
                    self.saved.vote = Some(self.seat).filter(|_| !self.breaks(Rule::CountAsVoted));
                }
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
        let hellos = std::iter::from_fn(|| self.rejoin.poll_hello(&log));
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
        let members = self.members();
        let Role::Candidate { votes } = &mut self.role else { return };
        votes[from] = true;
        if members.is_quorum(|voter| votes[voter.0 as Seat - 1]) {
            self.role = Role::Leader { matched: vec![0; self.plan.seats()] };
            self.propose();
        }
    }

    fn count_append(&mut self, from: Seat, length: usize) {
        let members = self.members();
        let Role::Leader { matched } = &mut self.role else { return };
        matched[from] = matched[from].max(length);
        if members.is_quorum(|voter| matched[voter.0 as Seat - 1] >= length)
            && self.saved.entries.get(length - 1).is_some_and(|entry| entry.term == self.saved.term)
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
            members: rule::members(self.broken, self.members()),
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
