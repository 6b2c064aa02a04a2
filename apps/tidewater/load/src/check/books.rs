//! The client's own books: every firm's accounts and every contract's totals, as far as the answers
//! so far pin them down.

use std::collections::BTreeMap;

use parking_lot::{Mutex, MutexGuard};

use super::account::Account;
use super::contract::ContractBook;
use super::firm::{Amounts, FirmBook, Place};
use super::prefetch::prefetch;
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
    contracts: Vec<Contract>,
}

struct Contract {
    book: Mutex<ContractBook>,
    /// The buyer and the seller, and where each has the account of its symbol.
    firms: [u32; 2],
    places: [Place; 2],
}

/// A trade that has been offered.
pub(crate) struct Offer {
    contract: u32,
    moved: Amounts,
    /// The buyer and the seller.
    sides: [Side; 2],
}

#[derive(Clone, Copy)]
struct Side {
    firm: u32,
    place: Place,
    /// Of the account that it gives from, when the trade was offered.
    cover: u64,
}

impl<'a> Books<'a> {
    pub fn new(market: &'a Market, complete: bool) -> Self {
        let firm = |firm| FirmBook::opened_with(market.endowment(firm));
        let mut firms: Vec<_> = (0..market.firms()).map(firm).collect();
        // Every account is opened now, so that the books do not grow while they are timed.
        let contract = |contract| {
            let Terms { buyer, seller, symbol } = market.terms(contract);
            let places = [buyer, seller].map(|firm| firms[firm as usize].place_of(symbol));
            Contract { book: Mutex::default(), firms: [buyer, seller], places }
        };
        let contracts = (0..market.contracts()).map(contract).collect();
        Self { market, complete, firms: firms.into_iter().map(Mutex::new).collect(), contracts }
    }

    /// Has the accounts that trades on these contracts need fetched from memory. Each step fetches what leads to the next.
    pub fn prefetch(&self, contracts: impl Iterator<Item = u32> + Clone) {
        contracts.clone().for_each(|contract| prefetch(&self.contracts[contract as usize]));
        let sides = contracts.flat_map(|contract| {
            let Contract { firms, places, .. } = &self.contracts[contract as usize];
            [0, 1].map(|side| (&self.firms[firms[side] as usize], places[side]))
        });
        sides.clone().for_each(|(firm, _)| prefetch(firm));
        sides.for_each(|(firm, place)| prefetch(firm.lock().shares_at(place)));
    }

    /// Records a trade before it is first sent.
    pub fn offer(&self, contract: u32, trade: Trade) -> Offer {
        let Contract { ref book, firms: [buyer, seller], places: [bought, sold] } =
            self.contracts[contract as usize];
        book.lock().record(trade.qty, None);

        let moved = Amounts { cost: trade.qty * trade.price, qty: trade.qty };
        let cash = self.lock(buyer).buy(bought, moved, None).cover();
        let shares = self.lock(seller).sell(sold, moved, None).cover();
        let buyer = Side { firm: buyer, place: bought, cover: cash };
        Offer { contract, moved, sides: [buyer, Side { firm: seller, place: sold, cover: shares }] }
    }

    /// Records a trade's end, and checks that it could have ended so.
    pub fn end(&self, offer: Offer, end: End) -> Verdict {
        let Offer { contract, moved, sides: [buyer, seller] } = offer;
        self.contracts[contract as usize].book.lock().record(moved.qty, Some(end));
        let cash = *self.lock(buyer.firm).buy(buyer.place, moved, Some(end));
        let shares = *self.lock(seller.firm).sell(seller.place, moved, Some(end));
        let can_be_short = |now: &Account, side: Side| match self.complete {
            true => now.can_have_been_short(side.cover),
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
                let short = can_be_short(&cash, buyer) || can_be_short(&shares, seller);
                require!(short, "rejected, but neither side can have been short");
            }
            End::Settled | End::Refused => {}
        }
        Ok(())
    }

    /// The snapshot to take before asking for a summary.
    pub fn contract(&self, contract: u32) -> ContractBook {
        *self.contracts[contract as usize].book.lock()
    }

    pub fn check_summary(&self, contract: u32, before: &ContractBook, read: &Summary) -> Verdict {
        let Terms { buyer, seller, symbol } = self.market.terms(contract);
        let terms = [self.market.firm_id(buyer), self.market.firm_id(seller), symbol_name(symbol)];
        let shown = [&read.buyer, &read.seller, &read.symbol];
        require!(shown == terms.each_ref(), "the terms are {shown:?}, not {terms:?}");
        self.contracts[contract as usize].book.lock().check(before, read)
    }

    /// The snapshot to take before asking for a balance.
    pub fn firm(&self, firm: u32) -> FirmBook {
        self.lock(firm).clone()
    }

    pub fn check_balance(&self, firm: u32, before: &FirmBook, read: &Balance) -> Verdict {
        let mut owned = owned(read)?;
        let notices = (read.notices, read.notices_out_of_order);
        require!(notices == (0, 0), "it counts notices, but none was sent");
        if !self.complete {
            return Ok(());
        }
        let now = self.lock(firm);
        let mut take = |asset: Asset, account: &Account, before: &Account| {
            let (amount, possible) = (owned.remove(&asset).unwrap_or(0), account.possible(before));
            require!(possible.contains(&amount), "{asset:?} is {amount}, not in {possible:?}");
            Ok(amount)
        };
        take(Asset::Cash, now.cash(), before.cash())?;
        let (mut least, mut most) =
            (i128::from(now.cash().opening), i128::from(now.cash().opening));
        for (symbol, place, account) in now.shares() {
            let before = before.shares_at(place);
            let amount = take(Asset::Shares(symbol), account, before)?;
            let change = account.cash_change(before, amount);
            (least, most) = (least + change.0, most + change.1);
        }
        owned.retain(|_, amount| *amount > 0);
        require!(owned.is_empty(), "it owns {owned:?}, which it never bought");
        let (cash, whole) = (i128::from(read.cash), least..=most);
        require!(
            whole.contains(&cash),
            "half a leg shows: its shares need cash in {whole:?}, not {cash}"
        );
        let (holds, legs) = (read.open_holds, now.legs().overlapping(before.legs()));
        require!(holds <= legs, "{holds} holds are open, with {legs} legs in flight");
        Ok(())
    }

    /// The snapshot to take before asking for a firm's cash.
    pub fn cash(&self, firm: u32) -> Account {
        *self.lock(firm).cash()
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
        let book = self.lock(firm);
        let shares =
            book.shares().map(|(symbol, _, account)| (Asset::Shares(symbol), account.net()));
        shares.chain([(Asset::Cash, book.cash().net())]).collect::<Vec<_>>().into_iter()
    }

    fn lock(&self, firm: u32) -> MutexGuard<'_, FirmBook> {
        self.firms[firm as usize].lock()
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
