//! Money, of which some is set aside for bids.

use crankworks::{Context, Map, Result, ensure};

use crate::auction::Auction;

/// One person's money.
#[crankworks::state]
#[derive(Default)]
pub struct Wallet {
    funds: Funds,
    /// What is set aside for each bid.
    holds: Map<String, u64>,
}

#[crankworks::data]
#[derive(Default, Clone, Copy)]
pub struct Funds {
    free: u64,
    held: u64,
}

#[crankworks::data]
pub struct Hold {
    /// Names the bid.
    pub name: String,
    pub amount: u64,
}

#[crankworks::data]
pub struct Payment {
    pub hold: String,
    pub to: String,
}

#[crankworks::actor(vats = 256)]
impl Wallet {
    /// Adds money.
    #[public]
    fn deposit(&mut self, amount: u64) {
        self.funds.free += amount;
    }

    #[internal(Auction)]
    fn hold(&mut self, Hold { name, amount }: Hold) -> Result<()> {
        ensure!(amount <= self.funds.free, "the wallet has only {}", self.funds.free);
        self.funds.free -= amount;
        self.funds.held += amount;
        self.holds.insert(&name, &amount);
        Ok(())
    }

    /// Frees a hold, when its bid is beaten.
    #[internal(Auction)]
    fn release(&mut self, hold: String) {
        self.funds.free += self.take(&hold);
    }

    #[internal(Auction)]
    fn pay(&mut self, ctx: Context<Self>, Payment { hold, to }: Payment) {
        ctx.actor::<Wallet>(&to).deposit(self.take(&hold)).send();
    }

    /// What is free to bid with, and what is held.
    #[view]
    fn funds(&self) -> Funds {
        self.funds
    }

    fn take(&mut self, hold: &str) -> u64 {
        let amount = self.holds.take(hold).unwrap_or(0);
        self.funds.held -= amount;
        amount
    }
}
