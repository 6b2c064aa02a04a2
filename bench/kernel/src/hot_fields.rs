//! How many trades of the clearing example end in one round, in which every kernel runs one batch. Its money is in fields, and
//! its firms are drawn by Zipf's law, so locks are the limit. Postgres would commit one in each round.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, bail, ensure};
use crank_kernel::{Code, Notice, Outcome};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use crate::exchange::{Exchange, Spent};

const FIRMS: usize = 200;
const CASH: i64 = 1_000_000_000;
/// What each side of a trade pays the house.
const FEE: i64 = 3;
const ROUND_MS: u64 = 4;
/// For so many rounds, more is offered than a few firms can take.
const OVERLOAD_ROUNDS: u64 = 750;

#[derive(Clone, Copy)]
enum Load {
    /// So many trades in all, of which so many are open at a time.
    Open(usize, usize),
    /// So many in each round.
    Offered(usize),
}

struct Market {
    exchange: Exchange,
    random: SmallRng,
    /// Each trade's buyer and seller.
    trades: Vec<[usize; 2]>,
    made: usize,
}

pub fn run(mut exchange: Exchange, trades: usize) -> Result<()> {
    let opening = json!({"cash": CASH, "limit": 0, "holdings": {"S": CASH}});
    for firm in 0..FIRMS + 3 {
        exchange.answer("account", &format!("f{firm}"), "open", &opening)?;
    }
    let mut market =
        Market { exchange, random: SmallRng::seed_from_u64(1), trades: Vec::new(), made: 0 };
    crate::callgrind::start();
    for open in [8, 64, 200, 800] {
        print!("{FIRMS:3} firms, {open:4} open:    ");
        market.trade(0..FIRMS, Load::Open(trades, open))?;
    }
    for open in [8, 64] {
        print!("  3 firms, {open:4} open:    ");
        market.trade(FIRMS..FIRMS + 3, Load::Open(trades / 4, open))?;
    }
    print!("  3 firms,   16 a round: ");
    market.trade(FIRMS..FIRMS + 3, Load::Offered(16))?;
    market.check_books()
}

impl Market {
    /// Runs a load on these firms to its end, and prints its figures.
    fn trade(&mut self, firms: Range<usize>, load: Load) -> Result<()> {
        let weights = WeightedIndex::new((1..=firms.len()).map(|rank| 1.0 / rank as f64))?;
        let (mut sent, mut made, mut refused, mut round, mut longest) = (0, 0, 0, 0, 0);
        let mut admitted = BTreeMap::new();
        self.exchange.spent = Spent::default();
        loop {
            let due = match load {
                Load::Open(all, open) => all.min(made + open) + refused,
                Load::Offered(each) => each * (round + 1).min(OVERLOAD_ROUNDS) as usize,
            };
            if made + refused == due {
                break;
            }
            for _ in sent..due {
                let (buyer, other) = (self.random.sample(&weights), self.random.sample(&weights));
                let seller = if other == buyer { (buyer + 1) % firms.len() } else { other };
                self.send([buyer, seller].map(|it| firms.start + it))?;
            }
            (sent, round) = (due, round + 1);
            for notice in self.exchange.round(ROUND_MS)? {
                match notice {
                    Notice::Saved(_, request) => _ = admitted.insert(request, round),
                    Notice::Refused(_, problem) if problem.code == Code::Overloaded => refused += 1,
                    Notice::Finished(end) if matches!(end.outcome, Outcome::Returned(_)) => {
                        longest =
                            longest.max(round - admitted.remove(&end.request).unwrap_or(round));
                        made += 1;
                    }
                    other => bail!("a wrong answer: {other:?}"),
                }
            }
        }
        self.exchange.drain()?;
        self.made += made;
        let Spent { cpu, deliveries, .. } = self.exchange.spent;
        println!(
            "{:6.2} trades a round; {:5.1} deliveries and {:6.1} us a trade; {refused} refused; the longest took {longest} rounds",
            made as f64 / round as f64,
            deliveries as f64 / made as f64,
            cpu.as_secs_f64() * 1e6 / made as f64,
        );
        Ok(())
    }

    fn send(&mut self, firms: [usize; 2]) -> Result<()> {
        let [buyer, seller] = firms.map(|firm| format!("f{firm}"));
        let terms = json!({"buyer": buyer, "seller": seller, "symbol": "S", "qty": 1, "price": 10});
        self.exchange.call("trade", &format!("t{}", self.trades.len()), "execute", &terms)?;
        self.trades.push(firms);
        Ok(())
    }

    /// Each firm must have what the trades that stand have left it.
    fn check_books(&self) -> Result<()> {
        let (mut cash, mut standing) = (vec![CASH; FIRMS + 3], 0);
        for (number, &[buyer, seller]) in self.trades.iter().enumerate() {
            if !self.exchange.view("trade", &format!("t{number}"), "terms")?.is_null() {
                (cash[buyer], cash[seller]) = (cash[buyer] - 10 - FEE, cash[seller] + 10 - FEE);
                standing += 1;
            }
        }
        ensure!(standing == self.made, "{standing} trades stand, and {} were confirmed", self.made);
        for (firm, due) in cash.into_iter().enumerate() {
            let found = self.exchange.view("account", &format!("f{firm}"), "statement")?;
            ensure!(found["cash"] == due, "account/f{firm} should have {due}, but has {found}");
        }
        Ok(())
    }
}
