//! Trading in the clearing example, with firms and symbols drawn by Zipf's law.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use crank_client::{Client, Request};
use futures_util::future::try_join;
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::driver::{Driver, Pace, Report};
use crate::ledger::{Account, Ledger, Trade};

const SYMBOLS: usize = 20;
const QTY_MAX: i64 = 20;
const TRADES_AN_ENTRY: usize = 1000;
/// How long the totals may take to follow the last trade.
const TOTALS_PATIENCE: Duration = Duration::from_secs(120);
const REASONS: [&str; 3] = ["is over its limit", "is short of", "is frozen"];

/// A load for `examples/clearing`. Nothing else may trade there meanwhile, since it checks the house's fees.
#[derive(clap::Args)]
pub struct Clearing {
    /// How many accounts to open.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(2..))]
    pub firms: u32,
    /// Give the firms little, and freeze them now and then. Otherwise no request may fail.
    #[arg(long)]
    pub thin: bool,
    /// Also net so many trades, drawn evenly over all firms, in one transaction beside the trading.
    #[arg(long, default_value_t = 0, conflicts_with = "thin")]
    pub netted: usize,
    /// How much to send. An operation is one trade, of which a tenth are then amended and a twentieth busted.
    #[command(flatten)]
    pub pace: Pace,
}

#[derive(Deserialize)]
struct Statement {
    cash: i64,
    holdings: BTreeMap<String, i64>,
}

struct Run<'a> {
    load: &'a Clearing,
    driver: Driver,
    firms: WeightedIndex<f64>,
    symbols: WeightedIndex<f64>,
    limit: i64,
    ledger: RefCell<Ledger>,
}

impl Clearing {
    /// Opens the accounts, trades, and checks every account, every symbol and the house.
    pub async fn run(&self, client: &Client) -> Result<Report> {
        let (cash, limit, shares) =
            if self.thin { (5_000, 2_000, 25) } else { (1_000_000_000, 0, 100_000_000) };
        let zipf = |count| WeightedIndex::new((1..=count).map(|rank| 1.0 / rank as f64));
        let opening = Account { cash, shares: vec![shares; SYMBOLS] };
        let run = Run {
            load: self,
            driver: Driver::new(client, &self.pace)?,
            firms: zipf(self.firms as usize)?,
            symbols: zipf(SYMBOLS)?,
            limit,
            ledger: Ledger::new(self.firms as usize, opening).into(),
        };
        let (driver, fees) = (&run.driver, Request::view("house", "main", "fees"));
        let earlier_fees: i64 = driver.require(&fees).await?;
        driver.for_each(self.firms.into(), async |firm| run.open(firm).await).await?;
        let netted = run.enter_cycle().await?;

        let trading = driver.measure(async |number| run.trade(number).await);
        let (report, netting_ms) = try_join(trading, run.settle_cycle(netted)).await?;

        driver.for_each(self.firms.into(), async |firm| run.check_account(firm).await).await?;
        for symbol in 0..SYMBOLS {
            let due = run.ledger.borrow().volume(symbol);
            run.await_total(&Request::view("symbol", run.name(symbol), "volume"), due).await?;
        }
        let due = earlier_fees + run.ledger.borrow().fees();
        run.await_total(&fees, due).await?;
        Ok(Report { netting_ms, ..report })
    }
}

impl Run<'_> {
    async fn open(&self, firm: u64) -> Result<()> {
        let account = self.ledger.borrow().account(firm as usize);
        let opening =
            json!({"cash": account.cash, "limit": self.limit, "holdings": self.holdings(&account)});
        self.driver
            .require(&Request::call("account", self.driver.id(firm), "open").args(&opening)?)
            .await
    }

    /// Takes one trade through its life, and books what stands of it.
    async fn trade(&self, number: u64) -> Result<()> {
        let mut trade = self.draw_trade(|| self.driver.random().sample(&self.firms));
        let [amends, busts, freezes] =
            [10, 20, 100].map(|it| self.driver.random().random_ratio(1, it));
        let call = |method| Request::call("trade", self.driver.id(number), method);
        if freezes && self.load.thin {
            for is_frozen in [true, false] {
                let freeze = Request::call("account", self.name(trade.seller), "freeze");
                self.driver.attempt::<()>(&freeze.args(&is_frozen)?, &[]).await?;
            }
        }
        if !self.attempt(&call("execute").args(&self.terms(trade))?).await? {
            return Ok(());
        }
        if amends {
            let Trade { qty, price, .. } =
                self.draw_trade(|| self.driver.random().sample(&self.firms));
            if self.attempt(&call("amend").args(&json!({"qty": qty, "price": price}))?).await? {
                trade = Trade { qty, price, ..trade };
            }
        }
        if !(busts && self.attempt(&call("bust")).await?) {
            self.ledger.borrow_mut().add(trade);
        }
        Ok(())
    }

    async fn attempt(&self, request: &Request) -> Result<bool> {
        let reasons = if self.load.thin { &REASONS[..] } else { &[] };
        Ok(self.driver.attempt::<()>(request, reasons).await?.is_some())
    }

    async fn enter_cycle(&self) -> Result<Vec<Trade>> {
        let any_firm = || self.driver.random().random_range(0..self.load.firms as usize);
        let trades = Vec::from_iter((0..self.load.netted).map(|_| self.draw_trade(any_firm)));
        for entry in trades.chunks(TRADES_AN_ENTRY) {
            let terms = Vec::from_iter(entry.iter().map(|trade| self.terms(*trade)));
            let enter = Request::call("cycle", self.name(0), "enter").args(&terms)?;
            self.driver.require::<u64>(&enter).await?;
        }
        Ok(trades)
    }

    /// Gives the milliseconds that it took.
    async fn settle_cycle(&self, trades: Vec<Trade>) -> Result<Option<f64>> {
        if trades.is_empty() {
            return Ok(None);
        }
        let began = Instant::now();
        let count: usize =
            self.driver.require(&Request::call("cycle", self.name(0), "settle")).await?;
        let took_ms = began.elapsed().as_secs_f64() * 1000.0;
        ensure!(count == trades.len(), "the cycle has settled {count} of {} trades", trades.len());
        trades.into_iter().for_each(|trade| self.ledger.borrow_mut().add(trade));
        Ok(Some(took_ms))
    }

    async fn check_account(&self, firm: u64) -> Result<()> {
        let (id, due) = (self.driver.id(firm), self.ledger.borrow().account(firm as usize));
        let Statement { cash, holdings } =
            self.driver.require(&Request::view("account", &id, "statement")).await?;
        let (found, due) = ((cash, holdings), (due.cash, self.holdings(&due)));
        ensure!(found == due, "account/{id} has {found:?}, but its trades add up to {due:?}");
        ensure!(cash >= -self.limit, "account/{id} is over its limit, with {cash}");
        ensure!(due.1.values().all(|qty| *qty > 0), "account/{id} has sold shares that it lacked");
        Ok(())
    }

    /// The totals follow by one-way messages.
    async fn await_total<T: DeserializeOwned + PartialEq + Debug>(
        &self,
        view: &Request,
        due: T,
    ) -> Result<()> {
        let began = Instant::now();
        loop {
            let found: T = self.driver.require(view).await?;
            if found == due {
                return Ok(());
            }
            let actor = view.actor();
            ensure!(
                began.elapsed() < TOTALS_PATIENCE,
                "{}/{} has {found:?}, but the trades add up to {due:?}",
                actor.actor_type,
                actor.id
            );
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    fn draw_trade(&self, draw_firm: impl Fn() -> usize) -> Trade {
        let (buyer, other) = (draw_firm(), draw_firm());
        let seller = if other == buyer { (buyer + 1) % self.load.firms as usize } else { other };
        let mut random = self.driver.random();
        let (qty, price) = (random.random_range(1..=QTY_MAX), random.random_range(90..=110));
        Trade { buyer, seller, symbol: random.sample(&self.symbols), qty, price }
    }

    fn terms(&self, Trade { buyer, seller, symbol, qty, price }: Trade) -> Value {
        let [buyer, seller, symbol] = [buyer, seller, symbol].map(|number| self.name(number));
        json!({"buyer": buyer, "seller": seller, "symbol": symbol, "qty": qty, "price": price})
    }

    fn holdings(&self, account: &Account) -> BTreeMap<String, i64> {
        let held = account.shares.iter().enumerate().filter(|(_, qty)| **qty != 0);
        held.map(|(symbol, qty)| (self.name(symbol), *qty)).collect()
    }

    fn name(&self, number: usize) -> String {
        self.driver.id(number as u64)
    }
}
