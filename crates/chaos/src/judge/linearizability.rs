//! Each firm and each contract is a linearizable set of trades, as Porcupine sees it.
//!
//! A settlement is not atomic across its three parties, and is not promised to be. At each of them
//! it takes effect at one instant: after its first attempt that was not refused, and before its first
//! final answer. That goes for a firm that is split too.

use std::time::Duration;

use porcupine_rs::{CheckResult, Model, Operation, check_operations_timeout};

use super::story::Story;
use super::{Check, Verdict};
use crate::market::{self, Trades};
use crate::record::Moment;

/// A search that has not ended by then counts as a failure. They take microseconds.
const SEARCH_LIMIT: Duration = Duration::from_secs(60);

#[derive(Clone)]
struct TradeSet;

#[derive(Debug, Clone)]
enum Step {
    Add { contract: usize, trade: u64 },
    Read(Trades),
}

impl Model for TradeSet {
    type State = Trades;
    type Op = Step;
    type Metadata = ();

    fn init() -> Trades {
        Trades::default()
    }

    fn step(trades: &Trades, step: &Step) -> (bool, Trades) {
        let mut trades = *trades;
        match *step {
            Step::Add { contract, trade } => trades[contract] |= trade,
            Step::Read(seen) if seen == trades => {}
            Step::Read(_) => return (false, trades),
        }
        (true, trades)
    }
}

pub fn check(story: &Story, verdict: &mut Verdict) {
    for (actor, reads) in &story.reads {
        let reads: Vec<_> = reads.iter().filter(|read| read.is_fresh()).collect();
        let mut history = Vec::new();
        for read in &reads {
            let (sent, ended) = (read.attempt.sent, read.attempt.ended);
            history.push(operation(sent, ended, Step::Read(read.sight.trades)));
        }
        for (call, contract, trade) in story.trades() {
            // A trade with no answer would stay open for ever, and double the search. But it had
            // happened when a read first showed it, and if none did it may as well be left out.
            let showing = reads.iter().filter(|read| read.sight.trades[contract] & trade != 0);
            let shown = showing.map(|read| read.attempt.ended);
            let latest = shown.chain(call.ending().map(|(ended, _)| ended)).min();
            if let (Some(earliest), Some(latest)) = (call.earliest(), latest)
                && market::parties(contract).contains(actor)
            {
                history.push(operation(
                    earliest,
                    latest.max(earliest),
                    Step::Add { contract, trade },
                ));
            }
        }
        let result = check_operations_timeout(&history, SEARCH_LIMIT);
        verdict.count("operations linearized", "at firms and contracts", history.len() as u64);
        verdict.demand(Check::Linearizability, result == CheckResult::Ok, || {
            format!("{}: {actor:?} is {result:?}", story.round)
        });
    }
}

fn operation(from: Moment, until: Moment, op: Step) -> Operation<TradeSet> {
    Operation { client_id: None, call_time: from.0, return_time: until.0, op, metadata: None }
}
