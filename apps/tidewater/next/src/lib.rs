//! A later Tidewater, for the simulator and the chaos run to upgrade to, and roll back from.
//!
//! It trades as the first does, so every check of the books holds across an upgrade. But all that a
//! settlement touches has another shape: the contract, the firm's root value and the rows of its shares.
//! Code that met a value in the wrong shape would panic.

use crankworks::{Migration, Result};

include!(concat!(env!("OUT_DIR"), "/lib.rs"));

#[crankworks::data]
struct OldAccount {
    owned: i64,
    outgoing: i64,
    incoming: i64,
}

#[crankworks::data]
struct NewAccount {
    balance: i64,
    outgoing: i64,
    incoming: i64,
}

struct ShareBalances;

impl Migration for ShareBalances {
    const MAP: Option<&str> = Some("shares");
    type Before = OldAccount;
    type After = NewAccount;

    fn up(old: OldAccount, _: Option<NewAccount>) -> Result<NewAccount> {
        Ok(NewAccount { balance: old.owned, outgoing: old.outgoing, incoming: old.incoming })
    }

    fn down(new: NewAccount) -> Result<OldAccount> {
        Ok(OldAccount { owned: new.balance, outgoing: new.outgoing, incoming: new.incoming })
    }
}

#[crankworks::data]
struct Books<Account> {
    cash: Account,
    open_holds: u64,
    notices: u64,
    notices_out_of_order: u64,
}

impl<A> Books<A> {
    fn with_cash<B>(self, change: impl FnOnce(A) -> Result<B>) -> Result<Books<B>> {
        let Self { cash, open_holds, notices, notices_out_of_order } = self;
        Ok(Books { cash: change(cash)?, open_holds, notices, notices_out_of_order })
    }
}

struct CashBalance;

impl Migration for CashBalance {
    type Before = Books<OldAccount>;
    type After = Books<NewAccount>;

    fn up(old: Self::Before, _: Option<Self::After>) -> Result<Self::After> {
        old.with_cash(|cash| ShareBalances::up(cash, None))
    }

    fn down(new: Self::After) -> Result<Self::Before> {
        new.with_cash(ShareBalances::down)
    }
}

#[crankworks::data]
struct OldContract {
    terms: Terms,
    count: u64,
    qty: Amount,
}

#[crankworks::data]
struct NewContract {
    terms: Terms,
    trades: u64,
    qty: Amount,
}

struct CountTrades;

impl Migration for CountTrades {
    type Before = OldContract;
    type After = NewContract;

    fn up(old: OldContract, _: Option<NewContract>) -> Result<NewContract> {
        Ok(NewContract { terms: old.terms, trades: old.count, qty: old.qty })
    }

    fn down(new: NewContract) -> Result<OldContract> {
        Ok(OldContract { terms: new.terms, count: new.trades, qty: new.qty })
    }
}
