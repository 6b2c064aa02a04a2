//! SmallBank, a benchmark for databases. A customer is one actor, with a savings and a checking account.
//!
//! ```text
//! curl -d 100 localhost:7401/v1/actors/customer/ada/open
//! curl -d 100 localhost:7401/v1/actors/customer/bob/open
//! curl -d '{"to": "bob", "amount": 30}' localhost:7401/v1/actors/customer/ada/send_payment
//! curl -d '"ada"' localhost:7401/v1/actors/customer/bob/amalgamate
//! curl localhost:7401/v1/actors/customer/ada/balance
//! ```
//!
//! Each of its six procedures is one transaction. `example-loads smallbank` loads it, and checks its books.

use crankworks::{Context, Result, ensure};

/// What a check costs on top, if both accounts together do not cover it.
const PENALTY: i64 = 1;

/// One customer's two accounts.
#[crankworks::state]
pub struct Customer {
    savings: i64,
    checking: i64,
}

/// An amount for each account.
#[crankworks::data]
pub struct Balance {
    savings: i64,
    checking: i64,
}

/// An amount for another customer.
#[crankworks::data]
pub struct Payment {
    to: String,
    amount: u32,
}

#[crankworks::actor(vats = 4096)]
impl Customer {
    /// Opens both accounts, with this much in each.
    #[public]
    fn open(each: u32) -> Self {
        Self { savings: each.into(), checking: each.into() }
    }

    /// What is in each account.
    #[view]
    fn balance(&self) -> Balance {
        Balance { savings: self.savings, checking: self.checking }
    }

    /// Pays into the checking account.
    #[public]
    fn deposit_checking(&mut self, amount: u32) {
        self.credit(amount.into());
    }

    /// Pays into the savings account, or out of it if the amount is negative.
    #[public]
    fn transact_savings(&mut self, amount: i32) -> Result<()> {
        self.savings += i64::from(amount);
        ensure!(self.savings >= 0, "the savings are insufficient");
        Ok(())
    }

    /// Pays out of the checking account, even into debt. Answers what that has cost.
    #[public]
    fn write_check(&mut self, amount: u32) -> i64 {
        let is_covered = self.savings + self.checking >= amount.into();
        let cost = i64::from(amount) + if is_covered { 0 } else { PENALTY };
        self.checking -= cost;
        cost
    }

    /// Pays from this checking account into another.
    #[public]
    async fn send_payment(ctx: Context<Self>, Payment { to, amount }: Payment) -> Result<()> {
        let left = ctx.with(|customer| {
            customer.checking -= i64::from(amount);
            customer.checking
        })?;
        ensure!(left >= 0, "the checking account is insufficient");
        ctx.actor::<Customer>(&to).credit(amount.into()).await
    }

    /// Moves both accounts into another customer's checking account. Answers what they held.
    #[public]
    async fn amalgamate(ctx: Context<Self>, to: String) -> Result<Balance> {
        let moved = ctx.read(Self::balance)?;
        ctx.with(|customer| *customer = Self { savings: 0, checking: 0 })?;
        ctx.actor::<Customer>(&to).credit(moved.savings + moved.checking).await?;
        Ok(moved)
    }

    #[internal(Customer)]
    fn credit(&mut self, amount: i64) {
        self.checking += amount;
    }
}

crankworks::app!("smallbank": Customer);
