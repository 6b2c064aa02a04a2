//! What firms open with, where that depends on the trades that the run will send.

use crate::actors::Trade;
use crate::market::{Amounts, Asset, Funding, Market, Terms};
use crate::traffic::{Order, Schedule, Traffic};

/// The share of all trades that thin funding aims to have rejected.
const THIN_REJECTED: f64 = 0.03;
/// How often the search for that halves its range.
const SEARCH_STEPS: u32 = 10;

/// Funds a market's firms, given every trade that the run will send, in order.
pub(crate) fn fund(market: &mut Market, funding: Funding, traffic: Traffic, schedule: Schedule) {
    let trades = traffic.scheduled(market, schedule).filter_map(|(_, order)| match order {
        Order::Settle { contract, trade } => Some((contract, trade)),
        _ => None,
    });
    let amounts = match funding {
        Funding::Plenty => return,
        Funding::Exact => exact(market, trades),
        Funding::Thin => thin(market, trades),
    };
    market.fund(funding, amounts);
}

/// All that each firm gives in these trades. What it receives does not count, so they settle in any order.
fn exact(market: &Market, trades: impl Iterator<Item = (u32, Trade)>) -> Amounts {
    let mut totals = vec![(0, 0); market.contracts() as usize];
    for (contract, Trade { qty, price }) in trades {
        let (cash, shares) = &mut totals[contract as usize];
        (*cash, *shares) = (*cash + qty * price, *shares + qty);
    }
    let mut amounts = Amounts::new();
    for (contract, (cash, shares)) in (0..).zip(totals) {
        let Terms { buyer, seller, symbol } = market.terms(contract);
        *amounts.entry((buyer, Asset::Cash)).or_default() += cash;
        *amounts.entry((seller, Asset::Shares(symbol))).or_default() += shares;
    }
    amounts
}

/// For each asset of each large firm, a fraction of its swing: of the least that would let all these
/// trades settle one after another. The one fraction is chosen so that 3% of them would be rejected.
fn thin(market: &Market, trades: impl Iterator<Item = (u32, Trade)>) -> Amounts {
    let plan = Plan::new(market, trades);
    let swings = plan.swings();
    let scaled = |fraction: f64| swings.iter().map(move |&swing| (swing as f64 * fraction) as i64);
    let (mut low, mut high) = (0.0, 1.0);
    for _ in 0..SEARCH_STEPS {
        let middle = f64::midpoint(low, high);
        match plan.rejected_share(scaled(middle).collect()) > THIN_REJECTED {
            true => low = middle,
            false => high = middle,
        }
    }
    plan.accounts.iter().copied().zip(scaled(low).map(i64::cast_unsigned)).collect()
}

/// A run's trades as the large firms' accounts see them.
struct Plan {
    accounts: Vec<(u32, Asset)>,
    /// The cash and the shares of each trade that has a large firm.
    transfers: Vec<[Transfer; 2]>,
    trades: u64,
}

/// Moves an amount between two places in `accounts`. A place past the end is any small firm's.
#[derive(Clone, Copy)]
struct Transfer {
    from: u32,
    to: u32,
    amount: u32,
}

impl Plan {
    fn new(market: &Market, trades: impl Iterator<Item = (u32, Trade)>) -> Self {
        let assets = || [Asset::Cash].into_iter().chain((0..market.symbols()).map(Asset::Shares));
        let large = market.large_firms();
        let accounts = (0..large).flat_map(|firm| assets().map(move |asset| (firm, asset)));
        let mut plan = Self { accounts: accounts.collect(), transfers: Vec::new(), trades: 0 };
        let cash_of = |firm: u32| firm.min(large) * (market.symbols() + 1);
        for (contract, Trade { qty, price }) in trades {
            plan.trades += 1;
            let Terms { buyer, seller, symbol } = market.terms(contract);
            if buyer.min(seller) < large {
                let (buyer, seller) = (cash_of(buyer), cash_of(seller));
                let (from, to) = (seller + 1 + symbol, buyer + 1 + symbol);
                plan.transfers.push([
                    Transfer { from: buyer, to: seller, amount: (qty * price) as u32 },
                    Transfer { from, to, amount: qty as u32 },
                ]);
            }
        }
        plan
    }

    fn swings(&self) -> Vec<i64> {
        let mut swings = vec![0; self.accounts.len()];
        let mut balances = swings.clone();
        for transfer in self.transfers.iter().flatten() {
            if let Some(swing) = swings.get_mut(transfer.from as usize) {
                *swing = transfer.shortfall(&balances).max(*swing);
            }
            transfer.apply(&mut balances);
        }
        swings
    }

    fn rejected_share(&self, mut balances: Vec<i64>) -> f64 {
        let mut rejected = 0u64;
        for both in &self.transfers {
            match both.iter().any(|transfer| transfer.shortfall(&balances) > 0) {
                true => rejected += 1,
                false => both.iter().for_each(|transfer| transfer.apply(&mut balances)),
            }
        }
        rejected as f64 / self.trades.max(1) as f64
    }
}

impl Transfer {
    fn shortfall(&self, balances: &[i64]) -> i64 {
        balances.get(self.from as usize).map_or(0, |balance| i64::from(self.amount) - balance)
    }

    fn apply(&self, balances: &mut [i64]) {
        for (place, sign) in [(self.from, -1), (self.to, 1)] {
            if let Some(balance) = balances.get_mut(place as usize) {
                *balance += sign * i64::from(self.amount);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::copies::Share;
    use crate::skew::Skew;
    use crate::traffic::Reads;

    const SCHEDULE: Schedule = Schedule { warmup: 2, seconds: 10, rate: 10_000.0, surge: None };

    #[test]
    fn exact_funding_is_just_what_the_copies_spend_together() {
        let mut market = Market::new("test".to_owned(), 1, 1_000, 160_000, Skew::Clearing);
        let traffic = |market: &Market, share| Traffic::new(market, share, Some(Reads::Skewed), 0);
        let whole = traffic(&market, Share::WHOLE);
        fund(&mut market, Funding::Exact, whole, SCHEDULE);
        let copy = |copy| traffic(&market, Share { copy, copies: 3 }).scheduled(&market, SCHEDULE);
        let mut spent = BTreeMap::<_, u64>::new();
        for (_, order) in (0..3).flat_map(copy) {
            let Order::Settle { contract, trade } = order else { continue };
            let Terms { buyer, seller, symbol } = market.terms(contract);
            *spent.entry((buyer, Asset::Cash)).or_default() += trade.qty * trade.price;
            *spent.entry((seller, Asset::Shares(symbol))).or_default() += trade.qty;
        }
        let owned =
            |firm| market.endowment(firm).map(move |(asset, amount)| ((firm, asset), amount));
        assert!((0..market.firms()).flat_map(owned).collect::<BTreeMap<_, _>>() == spent);
    }
}
