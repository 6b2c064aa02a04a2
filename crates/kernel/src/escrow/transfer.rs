//! Changing several escrows, all or nothing, by two-phase commit.
//!
//! A coordinator calls each escrow's home with its [side](super::side). A side then *votes* by calling the coordinator, and the
//! reply is its next [`Order`]. All commit once all hold. A change with a deadline is a transfer with one side.
//!
//! No side waits for a hold to end, and a transfer that waits for funds holds nothing, so there is no deadlock. It tries again
//! only when every side that was short has been woken. It keeps its places meanwhile, and all lines have the same order, so
//! two transfers cannot keep each other from their funds either.

use serde::{Deserialize, Serialize};

use super::line::Birth;
use super::message::{Changes, Refusal};

/// What a coordinator is asked to do.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Transfer {
    pub aim: Aim,
    /// An undo has none, since it may be sent at any time.
    pub birth: Option<Birth>,
    pub deadline_ms: Option<u64>,
    pub parties: Vec<Party>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Aim {
    /// Move amounts among actors whose types consent.
    Move,
    /// Take such a move back. A refusal is an error.
    Undo,
    /// Make the caller's own changes.
    Apply,
    /// Hold them, and leave that hold to the caller.
    Hold,
}

/// An actor, and the sum of its legs.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Party {
    pub actor_type: String,
    pub id: String,
    pub changes: Changes,
    /// The number of one of its splits or recoveries, if no later actor of the same name will do.
    pub known_by: Option<u64>,
}

/// What a coordinator asks of one home.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Proposal {
    pub aim: Aim,
    pub birth: Birth,
    /// Its place among the transfer's parties.
    pub side: u32,
    pub has_deadline: bool,
    pub changes: Changes,
    pub known_by: Option<u64>,
}

/// What a side tells its coordinator.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Vote {
    Held,
    /// It sleeps in the line for this asset.
    Short(String),
    /// It holds nothing, and can try again. After `Short` this is one-way, since that vote is still to be answered.
    Ready,
    /// It was woken at this time. That counts as `Ready`, unless it is after the deadline.
    WokenAt(u64),
}

/// What the coordinator answers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Order {
    Try,
    Release,
    Commit,
    Abort,
}

/// How a transfer has ended.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Fate {
    Committed,
    /// This side cannot make its changes or, with no refusal, its actor does not exist.
    Refused(u32, Option<Refusal>),
    Withdrawn,
}

/// The coordinator's decisions. Each method gives the orders to send, by side.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Coordinator {
    /// The vote of each side that waits for an order.
    votes: Vec<Option<Vote>>,
    /// Whether a side was short in this round, so that all must get ready for the next.
    is_waiting: bool,
    /// How many sides hold or, if it waits, are ready.
    count: usize,
    may_wait: bool,
    /// Nothing changes this once it is set.
    fate: Option<Fate>,
}

pub(crate) type Orders = Vec<(u32, Order)>;

impl Coordinator {
    /// It has just asked so many sides to try.
    pub fn new(sides: usize, may_wait: bool) -> Self {
        Self { votes: vec![None; sides], is_waiting: false, count: 0, may_wait, fate: None }
    }

    pub fn fate(&self) -> Option<&Fate> {
        self.fate.as_ref()
    }

    /// The first side that sleeps in a line, and its asset.
    pub fn lack(&self) -> Option<(u32, &str)> {
        (0..).zip(&self.votes).find_map(|(side, vote)| match vote {
            Some(Vote::Short(asset)) => Some((side, &**asset)),
            _ => None,
        })
    }

    pub fn hear(&mut self, side: u32, vote: Vote) -> Orders {
        match (&self.fate, &vote) {
            (Some(Fate::Committed), _) => return vec![(side, Order::Commit)],
            (Some(_), _) => return vec![(side, Order::Abort)],
            (None, Vote::Held) if self.is_waiting => return vec![(side, Order::Release)],
            (None, _) => {}
        }
        let is_short = matches!(vote, Vote::Short(_));
        self.votes[side as usize] = Some(vote);
        if is_short {
            return if self.may_wait { self.begin_waiting() } else { self.expire() };
        }
        self.count += 1;
        self.go_on()
    }

    /// Whether it waits for funds with no order under way. Only a side that is woken, or its deadline, can then move it on.
    pub fn is_at_rest(&self) -> bool {
        self.fate.is_none() && self.is_waiting && self.votes.iter().all(Option::is_some)
    }

    /// Hears that a side was woken, but stays at rest until [`Self::go_on`].
    pub fn note_ready(&mut self, side: u32) {
        self.votes[side as usize] = Some(Vote::Ready);
        self.count += 1;
    }

    /// Commits if all hold, and begins the next round if all are ready.
    pub fn go_on(&mut self) -> Orders {
        let awaited = Some(if self.is_waiting { Vote::Ready } else { Vote::Held });
        // After lost batches a side may have voted twice.
        if self.count < self.votes.len() || self.votes.iter().any(|vote| *vote != awaited) {
            return Vec::new();
        }
        if self.is_waiting {
            (self.is_waiting, self.count) = (false, 0);
            return self.order(Order::Try, |_| true);
        }
        self.decide(Fate::Committed)
    }

    /// Its deadline has come. A round that is under way may still succeed.
    pub fn expire(&mut self) -> Orders {
        self.may_wait = false;
        let Some((side, asset)) = self.lack() else { return Vec::new() };
        self.decide(Fate::Refused(side, Some(Refusal::Short(asset.into()))))
    }

    /// Does nothing if its fate is decided.
    pub fn decide(&mut self, fate: Fate) -> Orders {
        if self.fate.is_some() {
            return Vec::new();
        }
        let commits = *self.fate.insert(fate) == Fate::Committed;
        self.order(if commits { Order::Commit } else { Order::Abort }, |_| true)
    }

    fn begin_waiting(&mut self) -> Orders {
        if self.is_waiting {
            return Vec::new();
        }
        (self.is_waiting, self.count) = (true, 0);
        self.order(Order::Release, |vote| *vote == Vote::Held)
    }

    fn order(&mut self, order: Order, is_for: impl Fn(&Vote) -> bool) -> Orders {
        let votes = (0..).zip(&mut self.votes);
        votes
            .filter_map(|(side, vote)| vote.take_if(|it| is_for(it)).map(|_| (side, order)))
            .collect()
    }
}
