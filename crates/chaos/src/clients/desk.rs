//! One client that plays round after round.
//!
//! Requests go in bursts, so that they overlap on the same few actors. Only a few are unanswered at
//! a time, which keeps the search for a linearization small however long an outage lasts.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use fastrand::Rng;
use futures_util::future::join_all;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Wire;
use crate::market::{
    self, Action, Actor, CONTRACTS, DRILLS, FIRMS, Funding, Round, SPLIT_FIRMS, TRADES, Trades,
};
use crate::record::{Reply, Request};

const REQUESTS_A_ROUND: usize = 120;
/// Each desk plays these in turn: the funding, and whether firms are split.
const ROUNDS: [(Funding, bool); 6] = [
    (Funding::Plenty, false),
    (Funding::Exact, true),
    (Funding::Thin, true),
    (Funding::Plenty, true),
    (Funding::Exact, true),
    (Funding::Thin, true),
];
const UNANSWERED: usize = 8;
/// How long a request that is sent only once is waited for.
const GLANCE: Duration = Duration::from_millis(250);
/// Answered calls that a desk remembers, to ask again: about a minute's worth, so that their keys
/// must have come through checkpoints and restarts, yet are well within their window.
const REMEMBERED: usize = 1_000;

/// What a round's books must come to show. It tells the closing how long to wait, and no more.
#[derive(Clone)]
pub struct Owed {
    pub round: Round,
    pub trades: Trades,
    pub notices: [u64; FIRMS],
}

pub struct Desk {
    wire: Arc<Wire>,
    dice: Rng,
    answered: VecDeque<Request>,
}

/// A round in progress.
pub struct Table {
    pub owed: Owed,
    /// The last batch in which each firm and contract was seen.
    batches: BTreeMap<Actor, u64>,
    /// For each contract, the trades that are yet to be sent.
    unsent: [Vec<u32>; CONTRACTS],
    /// Whether each firm was last asked to split, rather than to merge. `None` if all stay whole.
    is_split: Option<[bool; SPLIT_FIRMS]>,
    keys: u32,
}

impl Desk {
    pub fn new(wire: Arc<Wire>, dice: Rng) -> Self {
        Self { wire, dice, answered: VecDeque::new() }
    }

    pub async fn work(mut self, stopping: Arc<AtomicBool>) -> Vec<Owed> {
        let mut rounds = Vec::new();
        let kinds = ROUNDS.into_iter().cycle().skip(self.dice.usize(..ROUNDS.len()));
        for (funding, splits) in kinds.take_while(|_| !stopping.load(Relaxed)) {
            let opened = Table::open(&self.wire, Round::fresh(funding), splits).await;
            let Some(mut table) = opened else { break };
            if funding != Funding::Plenty {
                // So that the last trades may be small ones, which need what is left at the branches.
                table.unsent.iter_mut().for_each(|trades| self.dice.shuffle(trades));
            }
            rounds.push(self.play(table).await);
        }
        rounds
    }

    async fn play(&mut self, mut table: Table) -> Owed {
        let mut unanswered = JoinSet::new();
        for _ in 0..REQUESTS_A_ROUND {
            if self.dice.u8(..4) == 0 {
                sleep(Duration::from_millis(self.dice.u64(..160))).await;
            }
            while let Some(ended) = match unanswered.len() < UNANSWERED {
                true => unanswered.try_join_next(),
                false => unanswered.join_next().await,
            } {
                self.note(&mut table, ended.expect("a client does not panic"));
            }
            let (request, once) = self.draw(&mut table);
            let wire = self.wire.clone();
            unanswered.spawn(async move {
                match once {
                    true => (request, wire.try_once(request, GLANCE).await),
                    false => (request, wire.insist(request).await),
                }
            });
        }
        for ended in unanswered.join_all().await {
            self.note(&mut table, ended);
        }
        table.owed
    }

    /// The next request, and whether it is sent only once. A retry would hide a refusal that took
    /// effect, and a 202 that was lost.
    fn draw(&mut self, table: &mut Table) -> (Request, bool) {
        let dice = &mut self.dice;
        let (firm, contract) = (dice.usize(..FIRMS), dice.usize(..CONTRACTS));
        let drill = Actor::Drill(dice.usize(..DRILLS));
        let (actor, action) = match dice.u8(..100) {
            0..35 if let Some(trade) = table.unsent[contract].pop() => {
                // An overdraft leaves an exact firm something to spare, and recalls the buyer's cash.
                let funding = table.owed.round.funding;
                let odds = if funding == Funding::Plenty { 8 } else { 40 };
                let action = if dice.u8(..odds) == 0 { Action::Overdraw } else { Action::Settle };
                let call = table.call(Actor::Contract(contract), action(trade));
                // A thin trade that got only a 202 could be lost, and seem to have been rejected.
                let until_saved = funding != Funding::Thin && dice.u8(..6) == 0;
                return (Request { until_saved, ..call }, dice.u8(..3) == 0);
            }
            35..45 if !self.answered.is_empty() => {
                let earlier = self.answered[dice.usize(..self.answered.len())];
                let action = match earlier.action {
                    Action::Settle(_) if dice.u8(..4) == 0 => Action::Settle(TRADES),
                    same => same,
                };
                return (Request { action, until_saved: false, ..earlier }, true);
            }
            45..49 => (drill, Action::Flood { firm, count: dice.u64(1..300) }),
            49..51 => (drill, Action::Relay { forward: dice.bool() }),
            51 => (drill, Action::Nap { ms: dice.u64(..1_000) }),
            52 => (Actor::Firm(firm), Action::Reopen),
            53..61
                if let Some(is_split) = table.is_split.as_mut().and_then(|it| it.get_mut(firm)) =>
            {
                // A split firm is merged at one turn in two. At the other it is asked to split again.
                *is_split = !*is_split || dice.bool();
                (Actor::Firm(firm), if *is_split { Action::Split } else { Action::Merge })
            }
            _ => {
                let actor = if dice.bool() { Actor::Firm(firm) } else { Actor::Contract(contract) };
                let min_batch = (dice.u8(..4) == 0).then(|| table.batches[&actor]);
                return (Request::read(table.owed.round, actor, min_batch), true);
            }
        };
        (table.call(actor, action), false)
    }

    fn note(&mut self, table: &mut Table, (request, reply): (Request, Option<Reply>)) {
        let Some((_, batch)) = reply.as_ref().and_then(Reply::position) else { return };
        if request.round != table.owed.round || self.answered.contains(&request) {
            return;
        }
        table.batches.insert(request.actor, batch);
        let is_rejected = reply.as_ref().and_then(Reply::rejection).is_some();
        match (request.actor, request.action) {
            (_, Action::Read { .. }) => return,
            (Actor::Contract(it), Action::Settle(trade)) if !is_rejected => {
                table.owed.trades[it] |= 1 << trade;
            }
            (_, Action::Flood { firm, count }) => table.owed.notices[firm] += count,
            _ => {}
        }
        if self.answered.len() == REMEMBERED {
            self.answered.pop_front();
        }
        self.answered.push_back(request);
    }
}

impl Table {
    /// Opens a round's firms and contracts, and splits the firms that are to split.
    pub async fn open(wire: &Arc<Wire>, round: Round, splits: bool) -> Option<Self> {
        let mut table = Self {
            owed: Owed { round, trades: Trades::default(), notices: [0; FIRMS] },
            batches: BTreeMap::new(),
            unsent: std::array::from_fn(|_| (0..round.trades()).rev().collect()),
            is_split: splits.then_some([true; SPLIT_FIRMS]),
            keys: 0,
        };
        let opens = market::bookkeepers().map(|actor| table.call(actor, Action::Open));
        let replies = join_all(opens.map(|open| wire.insist(open))).await;
        for (actor, reply) in market::bookkeepers().zip(replies) {
            table.batches.insert(actor, reply?.receipt()?.batch);
        }
        if splits {
            let calls = (0..SPLIT_FIRMS).map(|firm| table.call(Actor::Firm(firm), Action::Split));
            join_all(calls.map(|split| wire.insist(split))).await;
        }
        Some(table)
    }

    /// A call with the round's next key.
    pub fn call(&mut self, actor: Actor, action: Action) -> Request {
        self.keys += 1;
        Request { round: self.owed.round, actor, action, key: Some(self.keys), until_saved: false }
    }
}
