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
use crate::market::{self, Action, Actor, CONTRACTS, DRILLS, FIRMS, Round, TRADES, Trades};
use crate::record::{Reply, Request};

const REQUESTS_A_ROUND: usize = 120;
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
struct Table {
    owed: Owed,
    /// The last batch in which each firm and contract was seen.
    batches: BTreeMap<Actor, u64>,
    trades: [u32; CONTRACTS],
    keys: u32,
}

impl Desk {
    pub fn new(wire: Arc<Wire>, dice: Rng) -> Self {
        Self { wire, dice, answered: VecDeque::new() }
    }

    pub async fn work(mut self, stopping: Arc<AtomicBool>) -> Vec<Owed> {
        let mut rounds = Vec::new();
        while !stopping.load(Relaxed) {
            // Not from the seed, since the cluster may have seen that before.
            let Some(table) = self.open(Round(fastrand::u64(..1 << 53))).await else { break };
            rounds.push(self.play(table).await);
        }
        rounds
    }

    async fn open(&self, round: Round) -> Option<Table> {
        let owed = Owed { round, trades: Trades::default(), notices: [0; FIRMS] };
        let mut table = Table { owed, batches: BTreeMap::new(), trades: [0; CONTRACTS], keys: 0 };
        let opens = market::bookkeepers().map(|actor| table.call(actor, Action::Open));
        let replies = join_all(opens.map(|open| self.wire.insist(open))).await;
        for (actor, reply) in market::bookkeepers().zip(replies) {
            table.batches.insert(actor, reply?.receipt()?.batch);
        }
        Some(table)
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
            0..35 if table.trades[contract] < TRADES => {
                let trade = table.trades[contract];
                table.trades[contract] += 1;
                let action = if dice.u8(..8) == 0 { Action::Overdraw } else { Action::Settle };
                let call = table.call(Actor::Contract(contract), action(trade));
                return (Request { until_saved: dice.u8(..6) == 0, ..call }, dice.u8(..3) == 0);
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
        match (request.actor, request.action) {
            (_, Action::Read { .. }) => return,
            (Actor::Contract(it), Action::Settle(trade)) => table.owed.trades[it] |= 1 << trade,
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
    fn call(&mut self, actor: Actor, action: Action) -> Request {
        self.keys += 1;
        Request { round: self.owed.round, actor, action, key: Some(self.keys), until_saved: false }
    }
}
