//! Banking: a teller has accounts pay each other at random, many at a time, and then audits them.
//!
//! ```text
//! curl -d '{"accounts": 1000, "transfers": 50000}' localhost:7401/v1/actors/teller/t/run
//! ```
//!
//! Each transfer is a transaction, and two accounts that pay each other at the same moment do not deadlock. The teller
//! is a workflow, so that its transfers run side by side and each commits by itself.

use crankworks::{Context, Result, ensure, join_all};

const OPENING_BALANCE: u64 = 1_000;
const AMOUNT_MAX: u64 = 500;
const TRANSFERS_AT_ONCE: u64 = 500;

#[crankworks::state]
#[derive(Default)]
pub struct Teller {}

#[crankworks::data]
pub struct Day {
    accounts: u64,
    transfers: u64,
}

/// The books balance if `money` is 1,000 for each account, and `credited` is `confirmed`.
#[crankworks::data]
#[derive(Default)]
pub struct Audit {
    confirmed: u64,
    declined: u64,
    credited: u64,
    money: u64,
}

#[crankworks::actor]
impl Teller {
    /// Runs one day's business, for up to 4,096 accounts. A teller's accounts are its own.
    #[public]
    #[overlapping]
    async fn run(ctx: Context<Self>, Day { accounts, transfers }: Day) -> Result<Audit> {
        let name = |number| format!("{}-{number}", ctx.id());
        let anyone = || name(ctx.random() % accounts);
        let transfer = |_| {
            let transfer = Transfer { to: anyone(), amount: 1 + ctx.random() % AMOUNT_MAX };
            ctx.actor::<Account>(&anyone()).transfer(transfer)
        };

        let mut audit = Audit::default();
        for done in (0..transfers).step_by(TRANSFERS_AT_ONCE as usize) {
            let wave = done..transfers.min(done + TRANSFERS_AT_ONCE);
            for answer in join_all(wave.map(transfer)).await {
                *if answer.is_ok() { &mut audit.confirmed } else { &mut audit.declined } += 1;
            }
        }

        let statement = |number| ctx.actor::<Account>(&name(number)).statement();
        for statement in join_all((0..accounts).map(statement)).await {
            let (balance, credits) = statement?;
            audit.money += balance;
            audit.credited += credits;
        }
        Ok(audit)
    }
}

#[crankworks::state]
pub struct Account {
    balance: u64,
    credits: u64,
}

impl Default for Account {
    fn default() -> Self {
        Self { balance: OPENING_BALANCE, credits: 0 }
    }
}

#[crankworks::data]
pub struct Transfer {
    to: String,
    amount: u64,
}

#[crankworks::actor(vats = 64)]
impl Account {
    #[internal(Teller)]
    async fn transfer(ctx: Context<Self>, Transfer { to, amount }: Transfer) -> Result<()> {
        ctx.with(|account| {
            ensure!(amount <= account.balance, "the balance is only {}", account.balance);
            account.balance -= amount;
            Ok(())
        })??;
        ctx.actor::<Account>(&to).credit(amount).await
    }

    #[internal(Account)]
    fn credit(&mut self, amount: u64) {
        self.balance += amount;
        self.credits += 1;
    }

    /// The balance, and how many transfers have been credited.
    #[view]
    fn statement(&self) -> (u64, u64) {
        (self.balance, self.credits)
    }
}
