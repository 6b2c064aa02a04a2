//! What the task of a transfer's coordinator keeps between its cranks.

use crank_abi::Failure;
use serde::{Deserialize, Serialize};

use crate::escrow::{Aim, Birth, Coordinator, Fate, Order, Orders, Ruling, Vote};
use crate::messages::message::Handle;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Coordination {
    aim: Aim,
    birth: Birth,
    coordinator: Coordinator,
    /// By side, the vote that is still to be answered.
    handles: Vec<Option<Handle>>,
    /// By side, the recovery under which it has committed.
    recoveries: Vec<u64>,
    /// That of the first side to fail.
    failure: Option<Failure>,
}

/// Orders, each with the vote that it answers.
pub(crate) type Answers = Vec<(Handle, Order)>;

impl Coordination {
    pub fn new(aim: Aim, birth: Birth, sides: usize, may_wait: bool) -> Self {
        let (coordinator, handles) = (Coordinator::new(sides, may_wait), vec![None; sides]);
        Self { aim, birth, coordinator, handles, recoveries: vec![0; sides], failure: None }
    }

    pub fn aim(&self) -> Aim {
        self.aim
    }

    pub fn birth(&self) -> Birth {
        self.birth
    }

    pub fn handles(&self) -> impl Iterator<Item = Handle> {
        self.handles.iter().flatten().copied()
    }

    /// The first side that waits for funds, and their asset.
    pub fn lack(&self) -> Option<(u32, &str)> {
        self.coordinator.lack()
    }

    pub fn has_committed(&self) -> bool {
        self.coordinator.fate() == Some(&Fate::Committed)
    }

    /// Takes a vote, which has no handle if an earlier one is still to be answered.
    pub fn hear(&mut self, (side, vote): (u32, Vote), handle: Option<Handle>) -> Answers {
        let Some(kept) = self.handles.get_mut(side as usize) else { return Vec::new() };
        *kept = handle.or(*kept);
        let orders = self.coordinator.hear(side, vote);
        self.answers(orders)
    }

    pub fn is_at_rest(&self) -> bool {
        self.coordinator.is_at_rest()
    }

    pub fn note_ready(&mut self, side: u32) -> Answers {
        self.coordinator.note_ready(side);
        Vec::new()
    }

    pub fn go_on(&mut self) -> Answers {
        let orders = self.coordinator.go_on();
        self.answers(orders)
    }

    pub fn expire(&mut self) -> Answers {
        let orders = self.coordinator.expire();
        self.answers(orders)
    }

    pub fn withdraw(&mut self) -> Answers {
        self.decide(Fate::Withdrawn)
    }

    /// Takes the last word of a side.
    pub fn end_side(&mut self, side: u32, end: Result<Option<Ruling>, Failure>) -> Answers {
        match end {
            Ok(Some(Ruling::Made(recovery))) => self.recoveries[side as usize] = recovery,
            Ok(Some(Ruling::RefusedBy { refusal, .. })) => {
                return self.decide(Fate::Refused(side, refusal));
            }
            Ok(_) => {}
            Err(failure) => _ = self.failure.get_or_insert(failure),
        }
        self.withdraw()
    }

    /// Once all sides have ended: how the transfer has, and each side's recovery.
    pub fn outcome(&self) -> Result<(Fate, Vec<u64>), Failure> {
        let fate = self.coordinator.fate().cloned().unwrap_or(Fate::Withdrawn);
        self.failure.clone().map_or_else(|| Ok((fate, self.recoveries.clone())), Err)
    }

    fn decide(&mut self, fate: Fate) -> Answers {
        let orders = self.coordinator.decide(fate);
        self.answers(orders)
    }

    fn answers(&mut self, orders: Orders) -> Answers {
        let answer = |(side, order)| Some((self.handles[side as usize].take()?, order));
        orders.into_iter().filter_map(answer).collect()
    }
}
