//! Loads whose limit is locks. Time is counted in *rounds*, in each of which every kernel runs one batch, and a packet takes one.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use crank_kernel::{ActorId, Code, Notice, Outcome};
use serde_json::Value;

use crate::exchange::{Exchange, Spent};

const ROUND_MS: u64 = 4;
/// As on three local nodes, where a client pauses for about 200 ms after a refusal.
const LOCAL_ROUND_MS: u64 = 2;
const PAUSE_ROUNDS: usize = 100;

#[derive(Clone, Copy)]
pub enum Load {
    /// So many requests, of which so many are open at a time. One that is refused is replaced.
    Open { all: usize, open: usize },
    /// The same from the clients of local nodes. One that is refused is sent again after a pause.
    Clients { all: usize, open: usize },
    /// So many in each of so many rounds. One that is refused is given up.
    Offered { each: usize, rounds: usize },
}

pub struct Call {
    pub actor_type: &'static str,
    pub id: String,
    pub method: &'static str,
    pub argument: Value,
}

/// Runs a load to its end, prints its figures, and gives the results of the requests that have succeeded.
pub fn run(
    exchange: &mut Exchange,
    load: Load,
    mut draw: impl FnMut() -> Call,
) -> Result<Vec<bytes::Bytes>> {
    let (mut drawn, mut ended, mut refused, mut round, mut longest) = (0, 0, 0, 0, 0);
    let (mut attempts, mut admitted, mut results) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
    let mut paused = BTreeMap::<usize, Vec<Call>>::new();
    let are_clients = matches!(load, Load::Clients { .. });
    exchange.spent = Spent::default();
    loop {
        let (due, given_up) = match load {
            Load::Open { all, open } => (all.min(ended + open) + refused, refused),
            Load::Clients { all, open } => (all.min(ended + open), 0),
            Load::Offered { each, rounds } => (each * rounds.min(round + 1), refused),
        };
        if ended + given_up == due {
            break;
        }
        for call in paused.remove(&round).into_iter().flatten().chain((drawn..due).map(|_| draw()))
        {
            exchange.call(call.actor_type, &call.id, call.method, &call.argument)?;
            attempts.insert(exchange.last_attempt(&ActorId::new(call.actor_type, &call.id)), call);
        }
        (drawn, round) = (due, round + 1);
        for (kernel, notice) in
            exchange.round(if are_clients { LOCAL_ROUND_MS } else { ROUND_MS })?
        {
            match notice {
                Notice::Saved(attempt, request) => {
                    attempts.remove(&(kernel, attempt));
                    admitted.insert(request, round);
                }
                Notice::Refused(attempt, problem) if problem.code == Code::Overloaded => {
                    let call = attempts.remove(&(kernel, attempt)).context("no such attempt")?;
                    if are_clients {
                        paused.entry(round + PAUSE_ROUNDS).or_default().push(call);
                    }
                    refused += 1;
                }
                Notice::Finished(end) => {
                    longest = longest.max(round - admitted.remove(&end.request).unwrap_or(round));
                    ended += 1;
                    match end.outcome {
                        Outcome::Returned(result) => results.push(result),
                        Outcome::Failed(why) if why.message.ends_with("is insufficient") => {}
                        other => bail!("a wrong answer: {other:?}"),
                    }
                }
                other => bail!("a wrong answer: {other:?}"),
            }
        }
    }
    exchange.drain()?;
    let Spent { cpu, deliveries, .. } = exchange.spent;
    println!(
        "{:6.2} a round; {:5.1} deliveries and {:6.1} us each; {refused} refused; the longest took {longest} rounds",
        ended as f64 / round as f64,
        deliveries as f64 / ended as f64,
        cpu.as_secs_f64() * 1e6 / ended as f64,
    );
    Ok(results)
}
