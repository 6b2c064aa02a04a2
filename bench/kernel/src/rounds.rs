//! Loads whose limit is locks. Time is counted in *rounds*, in each of which every kernel runs one batch, and a packet takes one.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use crank_kernel::{Code, Notice, Outcome};

use crate::exchange::{Exchange, Spent};

const ROUND_MS: u64 = 4;

#[derive(Clone, Copy)]
pub enum Load {
    /// So many requests, of which so many are open at a time. One that is refused is replaced.
    Open { all: usize, open: usize },
    /// So many in each of so many rounds.
    Offered { each: usize, rounds: usize },
}

/// Runs a load to its end, prints its figures, and gives the results of the requests that have succeeded.
pub fn run(
    exchange: &mut Exchange,
    load: Load,
    mut send: impl FnMut(&mut Exchange) -> Result<()>,
) -> Result<Vec<bytes::Bytes>> {
    let (mut sent, mut ended, mut refused, mut round, mut longest) = (0, 0, 0, 0, 0);
    let (mut admitted, mut results) = (BTreeMap::new(), Vec::new());
    exchange.spent = Spent::default();
    loop {
        let due = match load {
            Load::Open { all, open } => all.min(ended + open) + refused,
            Load::Offered { each, rounds } => each * rounds.min(round + 1),
        };
        if ended + refused == due {
            break;
        }
        (sent..due).try_for_each(|_| send(exchange))?;
        (sent, round) = (due, round + 1);
        for notice in exchange.round(ROUND_MS)? {
            match notice {
                Notice::Saved(_, request) => _ = admitted.insert(request, round),
                Notice::Refused(_, problem) if problem.code == Code::Overloaded => refused += 1,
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
