//! A member of the exchange.

use std::collections::BTreeMap;
use std::hint::black_box;

use crankworks::{Context, Error, Map, Result, ensure};

use crate::account::{Account, Refusal};
use crate::party::{require_exchange, require_firm};
use crate::{Amount, Contract, Drill};

/// A firm's books. All that grows is in maps, so a large firm's deliveries cost what a small one's do.
#[crankworks::state]
#[derive(Default)]
pub struct Firm {
    cash: Account,
    shares: Map<String, Account>,
    /// By contract and ticket, so that no contract can touch another's hold.
    holds: Map<(String, Ticket), Leg>,
    open_holds: u64,
    /// The number that each drill's next notice should have.
    next_notice: Map<String, u64>,
    notices: u64,
    notices_out_of_order: u64,
}

/// What a firm starts with.
#[crankworks::data]
#[serde(deny_unknown_fields)]
pub struct Opening {
    /// Its cash.
    pub cash: Amount,
    /// Its shares, by symbol.
    #[serde(default)]
    pub holdings: BTreeMap<String, Amount>,
}

/// What a firm owns, with what is held included.
#[crankworks::data]
#[derive(Debug, PartialEq, Eq)]
pub struct Balance {
    /// Its cash.
    pub cash: Amount,
    /// Its shares, by symbol. Holdings of zero are left out.
    pub holdings: BTreeMap<String, Amount>,
    /// How many holds wait for a commit or a release.
    pub open_holds: u64,
    /// How many notices it has had from drills.
    pub notices: u64,
    /// How many of those were not their drill's next.
    pub notices_out_of_order: u64,
}

/// Names a hold among those of one contract. The contract picks it.
pub type Ticket = u64;

/// One firm's side of a trade: how its cash and its shares of one symbol are to change.
#[crankworks::data]
pub struct Leg {
    pub symbol: String,
    pub cash: i64,
    pub shares: i64,
}

/// A request to set a leg aside.
#[crankworks::data]
pub struct Hold {
    pub ticket: Ticket,
    pub leg: Leg,
}

/// One message of a flood.
#[crankworks::data]
pub struct Notice {
    pub number: u64,
    pub spin: u64,
}

/// Owns cash and shares, and sets them aside for contracts.
#[crankworks::actor]
impl Firm {
    /// Opens the firm. Fails if it is already open.
    #[public]
    fn open(ctx: Context<Self>, opening: Opening) -> Self {
        require_exchange(ctx.caller());
        let mut firm = Self { cash: Account::new(opening.cash), ..Self::default() };
        for (symbol, shares) in &opening.holdings {
            firm.set_shares(symbol, Account::new(*shares));
        }
        firm
    }

    /// What the firm owns.
    #[view]
    fn balance(&self, ctx: Context<Self>) -> Balance {
        require_firm(ctx.caller(), &[&ctx.id()]);
        let holdings = self.shares.iter().map(|(symbol, account)| (symbol, account.owned()));
        Balance {
            cash: self.cash.owned(),
            holdings: holdings.filter(|(_, owned)| *owned != Amount::ZERO).collect(),
            open_holds: self.open_holds,
            notices: self.notices,
            notices_out_of_order: self.notices_out_of_order,
        }
    }

    /// Sets aside all that a leg needs: what goes out, and room for what comes in.
    #[internal(Contract)]
    fn hold(&mut self, ctx: Context<Self>, Hold { ticket, leg }: Hold) -> Result<()> {
        let refuse = |refusal, asset: &str| match refusal {
            Refusal::Short => Error::new(format!("firm/{} is short of {asset}", ctx.id())),
            Refusal::Overflow => Error::new(format!("firm/{}'s {asset} would overflow", ctx.id())),
        };
        let mut shares = self.shares.get(&leg.symbol).unwrap_or_default();
        self.cash.hold(leg.cash).map_err(|refusal| refuse(refusal, "cash"))?;
        shares.hold(leg.shares).map_err(|refusal| refuse(refusal, &leg.symbol))?;
        self.set_shares(&leg.symbol, shares);

        let key = (ctx.caller().id_of::<Contract>()?, ticket);
        self.holds.insert(&key, &leg);
        self.open_holds += 1;
        ctx.undo_by(ctx.me().cancel(key));
        Ok(())
    }

    /// Makes the changes that a hold set aside.
    #[internal(Contract)]
    fn commit(&mut self, ctx: Context<Self>, ticket: Ticket) -> Result<()> {
        let key = (ctx.caller().id_of::<Contract>()?, ticket);
        ensure!(self.close_hold(&key, Account::commit), "there is no hold {ticket} to commit");
        Ok(())
    }

    /// Frees what a hold set aside.
    #[internal(Contract)]
    fn release(&mut self, ctx: Context<Self>, ticket: Ticket) -> Result<()> {
        self.close_hold(&(ctx.caller().id_of::<Contract>()?, ticket), Account::release);
        Ok(())
    }

    /// A hold's undo. It may follow a release that has already succeeded, so it does nothing if there is no hold.
    #[internal(Firm)]
    fn cancel(&mut self, key: (String, Ticket)) {
        self.close_hold(&key, Account::release);
    }

    /// Counts a notice, after working for as long as it asks.
    #[internal(Drill)]
    fn notice(&mut self, ctx: Context<Self>, notice: Notice) -> Result<()> {
        for turn in 0..notice.spin {
            black_box(turn);
        }
        let drill = ctx.caller().id_of::<Drill>()?;
        if notice.number != self.next_notice.get(&drill).unwrap_or(0) {
            self.notices_out_of_order += 1;
        }
        self.next_notice.insert(&drill, &(notice.number + 1));
        self.notices += 1;
        Ok(())
    }

    /// Commits or releases a hold in both of its accounts, and says whether there was one.
    fn close_hold(&mut self, key: &(String, Ticket), close: fn(&mut Account, i64)) -> bool {
        let Some(leg) = self.holds.take(key) else { return false };
        let mut shares = self.shares.get(&leg.symbol).unwrap_or_default();
        close(&mut self.cash, leg.cash);
        close(&mut shares, leg.shares);
        self.set_shares(&leg.symbol, shares);
        self.open_holds -= 1;
        true
    }

    /// An empty account takes no row.
    fn set_shares(&mut self, symbol: &str, account: Account) {
        if account == Account::default() {
            self.shares.remove(symbol);
        } else {
            self.shares.insert(symbol, &account);
        }
    }
}
