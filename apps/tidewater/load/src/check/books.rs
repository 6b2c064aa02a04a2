//! The client's own books: every firm's accounts and every contract's totals, as far as the answers
//! so far pin them down.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use super::account::{Account, Flow};
use super::contract::ContractBook;
use super::{Verdict, require};
use crate::actors::{Balance, Summary, Trade};
use crate::market::{Asset, Funding, Market, PLENTY, Terms, symbol_name, symbol_named};

/// A larger amount is a negative one that has wrapped round.
const AMOUNT_MAX: u64 = i64::MAX.cast_unsigned();

/// How a trade ended, once that is certain. One whose end is unknown simply stays in flight.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum End {
    Settled,
    Rejected,
    Refused,
}

pub(crate) struct Books<'a> {
    market: &'a Market,
    /// Whether every trade passes through these books. If other copies trade too, only contracts
    /// are ours alone, and firms are checked together at the close.
    complete: bool,
    firms: Vec<Mutex<FirmBook>>,
    contracts: Vec<Mutex<ContractBook>>,
}

#[derive(Debug, Clone, Default)]
pub(crate) struct FirmBook {
    accounts: BTreeMap<Asset, Account>,
    /// Counts the legs that this firm gives, each of which may be a hold.
    legs: Flow,
}

/// A trade that has been offered, with its two givers' accounts as they were then.
pub(crate) struct Offer {
    contract: u32,
    trade: Trade,
    before: [Account; 2],
}

/// Half of a trade.
#[derive(Clone, Copy)]
struct Leg {
    from: u32,
    to: u32,
    asset: Asset,
    amount: u64,
    /// The amount of the other half.
    in_exchange: u64,
}

impl<'a> Books<'a> {
    pub fn new(market: &'a Market, complete: bool) -> Self {
        let firms = (0..market.firms()).map(|firm| {
            let opened = |(asset, opening)| (asset, Account { opening, ..Account::default() });
            let accounts = market.endowment(firm).map(opened).collect();
            Mutex::new(FirmBook { accounts, legs: Flow::default() })
        });
        let contracts = (0..market.contracts()).map(|_| Mutex::default()).collect();
        Self { market, complete, firms: firms.collect(), contracts }
    }

    /// Records a trade before it is first sent.
    pub fn offer(&self, contract: u32, trade: Trade) -> Offer {
        Offer { contract, trade, before: self.record(contract, trade, None) }
    }

    /// Records a trade's end, and checks that it could have ended so.
    pub fn end(&self, offer: Offer, end: End) -> Verdict {
        let [cash, shares] = self.record(offer.contract, offer.trade, Some(end));
        let [cash_before, shares_before] = &offer.before;
        let can_be_short = |now: &Account, before: &Account| match self.complete {
            true => now.can_have_been_short(before),
            false => now.opening < PLENTY,
        };
        match end {
            End::Settled if self.complete => {
                require!(!cash.is_overdrawn(), "settled, but the buyer lacked the cash");
                require!(!shares.is_overdrawn(), "settled, but the seller lacked the shares");
            }
            End::Rejected => {
                let is_funded = self.market.funding() == Funding::Exact;
                require!(!is_funded, "rejected, but both sides are funded for the whole run");
                let short =
                    can_be_short(&cash, cash_before) || can_be_short(&shares, shares_before);
                require!(short, "rejected, but neither side can have been short");
            }
            End::Settled | End::Refused => {}
        }
        Ok(())
    }

    /// The snapshot to take before asking for a summary.
    pub fn contract(&self, contract: u32) -> ContractBook {
        *self.contracts[contract as usize].lock()
    }

    pub fn check_summary(&self, contract: u32, before: &ContractBook, read: &Summary) -> Verdict {
        let Terms { buyer, seller, symbol } = self.market.terms(contract);
        let terms = [self.market.firm_id(buyer), self.market.firm_id(seller), symbol_name(symbol)];
        let shown = [&read.buyer, &read.seller, &read.symbol];
        require!(shown == terms.each_ref(), "the terms are {shown:?}, not {terms:?}");
        self.contracts[contract as usize].lock().check(before, read)
    }

    /// The snapshot to take before asking for a balance.
    pub fn firm(&self, firm: u32) -> FirmBook {
        self.firms[firm as usize].lock().clone()
    }

    pub fn check_balance(&self, firm: u32, before: &FirmBook, read: &Balance) -> Verdict {
        let mut owned = owned(read)?;
        let notices = (read.notices, read.notices_out_of_order);
        require!(notices == (0, 0), "it counts notices, but none was sent");
        if !self.complete {
            return Ok(());
        }
        let now = self.firms[firm as usize].lock();
        let opening_cash = now.accounts.get(&Asset::Cash).map_or(0, |cash| cash.opening);
        let (mut least, mut most) = (i128::from(opening_cash), i128::from(opening_cash));
        for (asset, account) in &now.accounts {
            let amount = owned.remove(asset).unwrap_or(0);
            let before = before.accounts.get(asset).copied().unwrap_or_default();
            let possible = account.possible(&before);
            require!(possible.contains(&amount), "{asset:?} is {amount}, not in {possible:?}");
            if *asset != Asset::Cash {
                let change = account.cash_change(&before, amount);
                (least, most) = (least + change.0, most + change.1);
            }
        }
        owned.retain(|_, amount| *amount > 0);
        require!(owned.is_empty(), "it owns {owned:?}, which it never bought");
        let (cash, whole) = (i128::from(read.cash), least..=most);
        require!(
            whole.contains(&cash),
            "half a leg shows: its shares need cash in {whole:?}, not {cash}"
        );
        let (holds, legs) = (read.open_holds, now.legs.overlapping(&before.legs));
        require!(holds <= legs, "{holds} holds are open, with {legs} legs in flight");
        Ok(())
    }

    /// The snapshot to take before asking for a firm's cash.
    pub fn cash(&self, firm: u32) -> Account {
        self.firms[firm as usize].lock().accounts.get(&Asset::Cash).copied().unwrap_or_default()
    }

    pub fn check_cash(&self, firm: u32, before: &Account, read: u64) -> Verdict {
        let possible =
            if self.complete { self.cash(firm).possible(before) } else { 0..=AMOUNT_MAX };
        require!(possible.contains(&read), "its cash is {read}, not in {possible:?}");
        Ok(())
    }

    /// The contracts that were offered any trade.
    pub fn touched_contracts(&self) -> Vec<u32> {
        (0..self.market.contracts()).filter(|&number| self.contract(number).is_touched()).collect()
    }

    /// By how much our settled trades have changed what a firm owns.
    pub fn changes(&self, firm: u32) -> impl Iterator<Item = (Asset, i128)> + use<> {
        self.firm(firm).accounts.into_iter().map(|(asset, account)| (asset, account.net()))
    }

    /// Enters a trade everywhere. Returns the accounts that its cash and its shares leave.
    fn record(&self, contract: u32, trade: Trade, end: Option<End>) -> [Account; 2] {
        self.contracts[contract as usize].lock().record(trade.qty, end);
        let Terms { buyer, seller, symbol } = self.market.terms(contract);
        let (cost, qty, shares) = (trade.qty * trade.price, trade.qty, Asset::Shares(symbol));
        let legs = [
            Leg { from: buyer, to: seller, asset: Asset::Cash, amount: cost, in_exchange: qty },
            Leg { from: seller, to: buyer, asset: shares, amount: qty, in_exchange: cost },
        ];
        legs.map(|Leg { from, to, asset, amount, in_exchange }| {
            let mut taker = self.firms[to as usize].lock();
            let account = taker.accounts.entry(asset).or_default();
            account.incoming.record(amount, end);
            account.paid.record(in_exchange, end);
            drop(taker);
            let mut giver = self.firms[from as usize].lock();
            giver.legs.record(1, end);
            let account = giver.accounts.entry(asset).or_default();
            account.outgoing.record(amount, end);
            account.received.record(in_exchange, end);
            *account
        })
    }
}

/// What a balance says that its firm owns, if it is well formed.
pub(crate) fn owned(balance: &Balance) -> Verdict<BTreeMap<Asset, u64>> {
    let largest = balance.holdings.values().fold(balance.cash, |most, &amount| most.max(amount));
    require!(largest <= AMOUNT_MAX, "{largest} is not an amount");
    let holdings = balance.holdings.iter().map(|(name, &amount)| {
        require!(amount > 0, "a holding of zero {name} is listed");
        let symbol = symbol_named(name).ok_or_else(|| format!("no symbol is named {name}"))?;
        Ok((Asset::Shares(symbol), amount))
    });
    holdings.chain([Ok((Asset::Cash, balance.cash))]).collect()
}
