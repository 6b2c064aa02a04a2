//! SmallBank, with the mix of procedures that H-Store gave it.

use std::cell::Cell;

use anyhow::{Result, ensure};
use crank_client::{Client, Request};
use rand::RngExt;
use serde::Deserialize;
use serde_json::json;

use crate::driver::{Driver, Pace, Report};

const OPENING: i64 = 10_000;
const HOT_CUSTOMERS: u64 = 100;
const DEPOSIT: i64 = 13;
const SAVING: i64 = 20;
/// Of a payment, and of a check.
const AMOUNT: i64 = 5;

/// A load for `examples/smallbank`.
#[derive(clap::Args)]
pub struct SmallBank {
    /// How many customers to open.
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(1..))]
    pub customers: u64,
    /// The share of all choices of a customer that fall on the first hundred.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(0..=100))]
    pub hot_percent: u32,
    /// How much to send.
    #[command(flatten)]
    pub pace: Pace,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
struct Balance {
    savings: i64,
    checking: i64,
}

struct Run<'a> {
    load: &'a SmallBank,
    driver: Driver,
    /// Each answer says what was moved, and sums do not depend on their order.
    books: Vec<Cell<Balance>>,
}

impl SmallBank {
    /// Opens the customers, makes the operations, and checks both balances of every customer.
    pub async fn run(&self, client: &Client) -> Result<Report> {
        let opening = Cell::new(Balance { savings: OPENING, checking: OPENING });
        let books = vec![opening; self.customers as usize];
        let run = Run { load: self, driver: Driver::new(client, &self.pace)?, books };
        let open =
            async |customer| run.driver.require(&run.call(customer, "open").args(&OPENING)?).await;
        run.driver.for_each(self.customers, open).await?;
        let report = run.driver.measure(async |_| run.operate().await).await?;
        run.driver.for_each(self.customers, async |customer| run.check(customer).await).await?;
        Ok(report)
    }
}

impl Run<'_> {
    async fn operate(&self) -> Result<()> {
        let (driver, from, to) = (&self.driver, self.draw_customer(), self.draw_customer());
        let procedure = driver.random().random_range(0..100);
        match procedure {
            0..15 => {
                let request = self.call(from, "amalgamate").args(&driver.id(to))?;
                if let Some(Balance { savings, checking }) = driver.attempt(&request, &[]).await? {
                    self.book(from, -savings, -checking);
                    self.book(to, 0, savings + checking);
                }
            }
            15..30 => _ = driver.attempt::<Balance>(&self.balance(from), &[]).await?,
            30..45 => {
                driver
                    .attempt::<()>(&self.call(from, "deposit_checking").args(&DEPOSIT)?, &[])
                    .await?;
                self.book(from, 0, DEPOSIT);
            }
            45..70 => {
                let payment = json!({"to": driver.id(to), "amount": AMOUNT});
                let request = self.call(from, "send_payment").args(&payment)?;
                if let Some(()) = driver.attempt(&request, &["is insufficient"]).await? {
                    self.book(from, 0, -AMOUNT);
                    self.book(to, 0, AMOUNT);
                }
            }
            70..85 => {
                driver
                    .attempt::<()>(&self.call(from, "transact_savings").args(&SAVING)?, &[])
                    .await?;
                self.book(from, SAVING, 0);
            }
            _ => {
                let request = self.call(from, "write_check").args(&AMOUNT)?;
                if let Some(cost) = driver.attempt::<i64>(&request, &[]).await? {
                    ensure!((AMOUNT..=AMOUNT + 1).contains(&cost), "a check has cost {cost}");
                    self.book(from, 0, -cost);
                }
            }
        }
        Ok(())
    }

    async fn check(&self, customer: u64) -> Result<()> {
        let found: Balance = self.driver.require(&self.balance(customer)).await?;
        let (id, due) = (self.driver.id(customer), self.books[customer as usize].get());
        ensure!(found == due, "customer/{id} has {found:?}, but its answers add up to {due:?}");
        Ok(())
    }

    fn draw_customer(&self) -> u64 {
        let SmallBank { customers, hot_percent, .. } = *self.load;
        let is_hot = self.driver.random().random_ratio(hot_percent, 100);
        let among = if is_hot { customers.min(HOT_CUSTOMERS) } else { customers };
        self.driver.random().random_range(0..among)
    }

    fn book(&self, customer: u64, savings: i64, checking: i64) {
        self.books[customer as usize].update(|it| Balance {
            savings: it.savings + savings,
            checking: it.checking + checking,
        });
    }

    fn call(&self, customer: u64, method: &str) -> Request {
        Request::call("customer", self.driver.id(customer), method)
    }

    fn balance(&self, customer: u64) -> Request {
        Request::view("customer", self.driver.id(customer), "balance")
    }
}
