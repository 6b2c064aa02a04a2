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
use tokio::time::{Instant, sleep};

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
/// must have come through checkpoints and restarts.
const REMEMBERED: usize = 1_000;
/// On a slow machine they last far longer, and a text key may run again after this. A kernel keeps
/// it for half as long again, which covers the time between the outcome and our note of it.
const KEY_WINDOW: Duration = Duration::from_mins(15);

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
    answered: Answered,
}

/// The latest calls that were answered, and when, with the oldest first.
#[derive(Default)]
struct Answered(VecDeque<(Request, Instant)>);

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
        Self { wire, dice, answered: Answered::default() }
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
            let (wire, round) = (self.wire.clone(), table.owed.round);
            rounds.push(wire.readers.following(&wire, round, self.play(table)).await);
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
            35..45 if let Some(earlier) = self.answered.draw(dice, Instant::now()) => {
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
        self.answered.add(request, Instant::now());
    }
}

impl Answered {
    fn add(&mut self, request: Request, now: Instant) {
        if self.0.len() == REMEMBERED {
            self.0.pop_front();
        }
        self.0.push_back((request, now));
    }

    fn contains(&self, request: &Request) -> bool {
        self.0.iter().any(|(it, _)| it == request)
    }

    /// Any one whose key the cluster must still know.
    fn draw(&self, dice: &mut Rng, now: Instant) -> Option<Request> {
        let expired = self.0.partition_point(|&(_, since)| now - since > KEY_WINDOW);
        (expired < self.0.len()).then(|| self.0[dice.usize(expired..self.0.len())].0)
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_call_is_repeated_for_the_whole_window_of_its_key_and_no_longer() {
        let (mut answered, mut dice, start) =
            (Answered::default(), Rng::with_seed(1), Instant::now());
        let open = Request::read(Round::fresh(Funding::Plenty), Actor::Firm(0), None);
        for key in 0..2 {
            let request = Request { action: Action::Open, key: Some(key), ..open };
            answered.add(request, start + KEY_WINDOW * key);
        }
        let drawn = [1, 2, 3].map(|windows| {
            let draws =
                (0..100).filter_map(|_| answered.draw(&mut dice, start + KEY_WINDOW * windows));
            Vec::from_iter(draws.filter_map(|it| it.key).collect::<BTreeSet<_>>())
        });
        assert_eq!(drawn, [vec![0, 1], vec![1], vec![]]);
    }
}
